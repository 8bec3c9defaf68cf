package fork

import (
	"math/rand/v2"
	"slices"
	"testing"

	"regionfast/internal/base"
)

// A folder is what a node stores. Copying the value copies the folder.
type folder struct {
	self      Node
	members   []Node
	everyone  []Node // as of its last admission
	removed   base.NodeID
	inherited []Start
	saved     []byte
	guard     *Guard // of its last run
}

func newFounder() *folder { return &folder{self: Node{ID: 1}, members: []Node{{ID: 1}}} }

func (f *folder) start(random *rand.Rand) {
	f.guard = New(Config{
		Self: f.self, Run: random.Uint32(), Members: func() []Node { return f.members }, Inherited: f.inherited,
		Saved: f.saved, Save: func(saved []byte) { f.saved = saved },
		Admitted: f.admitted, WasReady: func() bool { return true },
	})
}

func (f *folder) admitted() []Node {
	if f.removed != 0 {
		return f.everyone
	}
	return f.members
}

func (f *folder) admit(random *rand.Rand, id int) *folder {
	self := Node{base.NodeID(id), random.Uint64()}
	f.members = append(slices.Clone(f.members), self)
	f.everyone = f.members
	joined := &folder{self: self, members: f.members, inherited: f.guard.Account().Starts}
	joined.start(random)
	return joined
}

func connect(dialler, listener *folder) [2]Verdict {
	listeners := listener.guard.Meet(dialler.guard.Account())
	return [2]Verdict{dialler.guard.Meet(listener.guard.Account()), listeners}
}

func mustConnect(t *testing.T, seed uint64, some, others []*folder) {
	t.Helper()
	for _, a := range some {
		for _, b := range others {
			if a != b && connect(a, b) != [2]Verdict{} {
				t.Fatalf("seed %d: nodes %d and %d of one history refuse each other", seed, a.self.ID, b.self.ID)
			}
		}
	}
}

// grow restarts the nodes of a cluster at random as it grows to five. It returns them, and copies of all the folders
// from one moment when it was small. Only the node that admits another knows of it at first.
func grow(t *testing.T, seed uint64, random *rand.Rand) (nodes, copies []*folder) {
	nodes = []*folder{newFounder()}
	nodes[0].start(random)
	nodes[0].guard.Serve()
	for len(nodes) < 5 {
		if len(nodes) <= maxSmall && (copies == nil || random.IntN(4) == 0) {
			copies = nil
			for _, f := range nodes {
				copies = append(copies, new(*f))
			}
		}
		f := nodes[random.IntN(len(nodes))]
		if random.IntN(4) == 0 {
			f = f.admit(random, len(nodes)+1)
			nodes = append(nodes, f)
		} else {
			f.start(random)
		}
		mustConnect(t, seed, []*folder{f}, nodes)
		f.guard.Serve()
	}
	return nodes, copies
}

func TestCopiesAreRefusedExactlyIfTheyHaveServed(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes, copies := grow(t, seed, random)
		sound := nodes[len(copies):]
		served := seed%2 == 0
		for run := range 1 + random.IntN(3) {
			for _, f := range copies {
				f.start(random)
			}
			mustConnect(t, seed, copies, copies)
			for _, f := range copies {
				if served && run == 0 {
					f.guard.Serve()
				}
			}
		}
		if !served {
			mustConnect(t, seed, sound[len(sound)-1:], copies)
			copies[0].guard.Serve()
			mustConnect(t, seed, sound, copies)
			continue
		}
		for _, old := range copies {
			for _, f := range sound {
				if connect(f, old) != [2]Verdict{PeerHasLeft, SelfHasLeft} || connect(old, f) != [2]Verdict{SelfHasLeft, PeerHasLeft} {
					t.Fatalf("seed %d: node %d and the copy of node %d do not see the fork", seed, f.self.ID, old.self.ID)
				}
			}
		}
	}
}

func TestANodeIsNoForkAfterManyRestartsOfItsOnlyPeer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	first := newFounder()
	first.start(random)
	first.guard.Serve()
	nodes := []*folder{first, first.admit(random, 2)}
	for range 3 * maxStarts {
		nodes[1].start(random)
		mustConnect(t, 1, nodes, nodes)
		nodes[1].guard.Serve()
	}
	nodes = append(nodes, nodes[1].admit(random, 3))
	mustConnect(t, 1, nodes, nodes)
	if starts := len(first.guard.Account().Starts); starts != maxStarts {
		t.Errorf("it keeps %d starts", starts)
	}
}

func TestALoneFounderThatIsResumedAfterTheGrowthHasForked(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	first := newFounder()
	first.start(random)
	first.guard.Serve()
	snapshot := *first // an admission changes nothing in the guard that they share
	second := first.admit(random, 2)
	second.admit(random, 3)

	*first = snapshot
	for _, when := range []string{"once resumed", "after a restart"} {
		if verdicts := connect(second, first); verdicts != [2]Verdict{PeerHasLeft, SelfHasLeft} {
			t.Errorf("%s: %v", when, verdicts)
		}
		first.start(random)
	}
}

func TestANodeThatIsAloneAgainIsNoForkForMeetingItsFormerPeer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	first := newFounder()
	first.start(random)
	first.guard.Serve()
	nodes := []*folder{first, first.admit(random, 2)}
	first.members, first.removed = first.members[:1], 2
	mustConnect(t, 1, nodes, nodes)
}
