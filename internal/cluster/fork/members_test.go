package fork

import (
	"errors"
	"math/rand/v2"
	"testing"

	"regionfast/internal/check/knownbug"
)

func (f *folder) introduce() Account { return f.guard.Introduce(func() error { return nil }) }

// accepts reports whether a node would take anything from another.
func (f *folder) accepts(other *folder) bool {
	theirs := other.introduce()
	verdict := f.guard.Meet(theirs)
	own := f.guard.Account()
	return verdict == SameHistory && !own.IsOutgrown(theirs) && !theirs.IsOutgrown(own)
}

// growTo has random nodes admit others. They all meet, both before and after they have had the news.
func growTo(t *testing.T, random *rand.Rand, nodes []*folder, size int) []*folder {
	t.Helper()
	for len(nodes) < size {
		joined := nodes[random.IntN(len(nodes))].admit(random, len(nodes)+1)
		nodes = append(nodes, joined)
		for range 2 {
			for _, a := range nodes {
				for _, b := range nodes {
					if a != b && (!a.accepts(b) || a.guard.Account().HasForgotten(b.introduce())) {
						t.Fatalf("node %d refuses node %d of its own history", a.self.ID, b.self.ID)
					}
				}
			}
			for _, f := range nodes {
				f.members = joined.members
			}
		}
		joined.guard.Serve()
		for _, f := range nodes {
			f.guard.NoteSpread(joined.self.ID)
		}
	}
	return nodes
}

// resumable returns a snapshot of a running node.
func (f *folder) resumable(random *rand.Rand) *folder {
	snapshot := new(*f)
	snapshot.start(random)
	snapshot.guard.history, snapshot.guard.serving = f.guard.history, true
	return snapshot
}

func TestResumedNodesNeverMixWithThoseThatJoinedLater(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes := []*folder{newFounder()}
		nodes[0].start(random)
		nodes[0].guard.Serve()
		small := 1 + random.IntN(maxSmall)
		nodes = growTo(t, random, nodes, small)
		var resumed []*folder
		for _, f := range nodes {
			resumed = append(resumed, f.resumable(random))
		}
		sound := growTo(t, random, nodes, 3+random.IntN(8))[small:]
		resumed = growTo(t, random, resumed, small+random.IntN(3)*random.IntN(5))
		for _, f := range resumed {
			if random.IntN(2) == 0 {
				f.start(random)
			}
		}
		for range 20 {
			a, b := resumed[random.IntN(len(resumed))], sound[random.IntN(len(sound))]
			if b.accepts(a) || a.accepts(b) {
				t.Fatalf("seed %d: node %d of the second history mixes with node %d", seed, a.self.ID, b.self.ID)
			} else if b.guard.Meet(a.introduce()) == SelfHasLeft {
				t.Fatalf("seed %d: node %d of the second history stops node %d", seed, a.self.ID, b.self.ID)
			}
		}
	}
}

// halfGrown returns a restarted snapshot of a lone founder, and a node that has joined since and has been given no range.
func halfGrown() (old, joined *folder) {
	random := rand.New(rand.NewPCG(0, 0))
	founder := newFounder()
	founder.start(random)
	founder.guard.Serve()
	old = founder.resumable(random)
	old.start(random)
	return old, founder.admit(random, 2)
}

func TestACopyIsOutgrownOnlyOnceEveryRangeHasSpread(t *testing.T) {
	old, joined := halfGrown()
	own := old.guard.Account()
	if _, awaits := joined.guard.Spread(); !awaits || !own.HasForgotten(joined.introduce()) || own.IsOutgrown(joined.introduce()) {
		t.Error("it is not merely behind")
	}
	joined.guard.NoteSpread(2)
	joined.start(rand.New(rand.NewPCG(1, 0)))
	if _, awaits := joined.guard.Spread(); awaits || !own.IsOutgrown(joined.introduce()) {
		t.Error("it is not outgrown")
	}
}

func TestAResumedFounderBringsNoRowsIntoAHalfGrownCluster(t *testing.T) {
	var symptom error
	if old, joined := halfGrown(); joined.accepts(old) {
		symptom = errors.New("it rejoins with whatever it has committed since it was resumed")
	}
	knownbug.Expect(t, "TL3", symptom)
}
