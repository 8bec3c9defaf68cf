package fork

import (
	"fmt"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
)

func (m *machine) process() base.Process { return base.Process{Node: m.id, Incarnation: m.incarnation} }

// serveTogether has some machines meet, and hear each other beat for a while.
func serveTogether(t *testing.T, beats int, nodes ...*machine) {
	t.Helper()
	for i, m := range nodes {
		for _, peer := range nodes[:i] {
			m.mustBe(t, Sound, peer)
		}
	}
	beatTogether(beats, nodes...)
}

// beatTogether is serveTogether for machines that have met.
func beatTogether(beats int, nodes ...*machine) {
	for range beats {
		for _, m := range nodes {
			if m.beat == 0 { // it takes a higher boot than any that has been heard of
				m.boot = max(m.boot, bootOf(m.past.Runs.of(m.id).lastBeat())) + 1 + m.rand.Uint64N(1<<20)
				m.beat = m.boot << 32
			}
			m.beat++
			m.CountBeat(m.process(), m.beat)
			leg, beat := m.Leg()
			if m.unfinalized {
				leg = 0
			}
			for _, hearer := range nodes {
				if hearer != m {
					hearer.HearBeat(m.process(), leg, beat)
				}
			}
		}
	}
}

// growTo has the first machine admit more, and has the ranges spread to all of them.
func growTo(t *testing.T, nodes []*machine, size int) []*machine {
	t.Helper()
	if len(nodes) == size {
		return nodes
	}
	nodes = slices.Clone(nodes)
	for len(nodes) < size {
		nodes = append(nodes, nodes[0].admit().serve())
	}
	for _, m := range nodes[:min(size, maxTimelines)] {
		m.step(min(size, maxTimelines))
	}
	serveTogether(t, 2*saveRunsEvery, nodes...)
	return nodes
}

// snapshotsOf returns copies of some machines with their memory, which share a list of members.
func snapshotsOf(nodes []*machine) (copies []*machine) {
	for _, m := range nodes {
		copies = append(copies, m.snapshot())
		copies[len(copies)-1].members = copies[0].members
	}
	return copies
}

// The first nodes are resumed with their memory after the cluster has grown. They serve, for longer or shorter than the
// others have, and may grow a cluster of their own, restart or be rebooted.
func TestResumedNodesNeverMixWithThoseThatJoinedLater(t *testing.T) {
	for seed := range uint64(1000) {
		nodes := []*machine{found(seed)}
		random := nodes[0].rand
		small := 1 + random.IntN(Enough)
		nodes = growTo(t, nodes, small)
		resumed := snapshotsOf(nodes[:min(small, maxPutBack)])
		sound := growTo(t, nodes, max(Enough, small+1)+random.IntN(7))[len(resumed):]
		if small < Enough {
			resumed = growTo(t, resumed, small+random.IntN(3)*random.IntN(5))
		}
		serveTogether(t, random.IntN(50), resumed...)
		for _, m := range resumed {
			switch random.IntN(3) {
			case 0:
				m.start(false)
			case 1:
				m.reboot()
			}
		}
		for range 20 {
			a, b := resumed[random.IntN(len(resumed))], sound[random.IntN(len(sound))]
			if a.id == b.id {
				continue
			}
			if own, peers := a.meet(b); own == Sound || own == PutBack || peers != Apart {
				t.Fatalf("seed %d: the verdicts on node %d of the second history and on node %d are %d and %d",
					seed, a.id, b.id, own, peers)
			}
		}
	}
}

// A side is the history whose rows a machine has.
type side string

const first, second, neither side = "first", "second", "neither"

// settle has random pairs meet and obey their verdicts, and fails if two sides exchange messages. It returns the side
// that is left, and how many machines have set their data aside.
func settle(t *testing.T, sides map[*machine]side) (left side, setAside int) {
	t.Helper()
	var nodes []*machine
	for m := range sides {
		nodes = append(nodes, m)
	}
	slices.SortFunc(nodes, func(a, b *machine) int { return int(a.id) - int(b.id) })
	random := nodes[0].rand
	for range 30 * len(nodes) * len(nodes) {
		a, b := nodes[random.IntN(len(nodes))], nodes[random.IntN(len(nodes))]
		if a == b {
			continue
		}
		told := b.Account()
		switch verdict := a.Meet(told); {
		case verdict == Overruled:
			a.inherited, a.inheritedPast, a.written, a.runs = told.Timelines, told.Past, nil, nil
			a.start(true)
			sides[a] = sides[b]
			setAside++
		case verdict == Sound && sides[a] == neither:
			sides[a] = sides[b]
		case verdict == Sound && sides[b] != neither && sides[a] != sides[b]:
			t.Fatalf("node %d of the %s history takes messages from node %d", a.id, sides[a], b.id)
		case verdict > Apart:
			t.Fatalf("the verdict on node %d is %d", a.id, verdict)
		}
	}
	for _, m := range nodes {
		if sides[m] != sides[nodes[0]] {
			t.Fatalf("nodes 1 and %d stay apart", m.id)
		}
	}
	return sides[nodes[0]], setAside
}

// Some machines are put back with their stamp pages, and are a majority by themselves, or with others that were away.
func TestTwoHistoriesOfAGrownClusterNeverMix(t *testing.T) {
	slowtest.Skip(t)
	for _, c := range []struct {
		size, putBack, away int
		want                side
		setAside            int
	}{
		{3, 2, 0, first, 2}, {3, 1, 1, second, 1}, {5, 1, 2, second, 2}, {5, 2, 2, second, 1}, {5, 2, 1, first, 3},
		{5, 4, 0, second, 1}, {9, 1, 4, second, 4},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			for seed := range uint64(30) {
				nodes := growTo(t, []*machine{found(seed)}, c.size)
				random := nodes[0].rand
				random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
				serve := func(nodes []*machine) {
					for range 1 + random.IntN(3) {
						serveTogether(t, 2*shortestLeg+random.IntN(30), nodes...)
						nodes[random.IntN(len(nodes))].start(random.IntN(4) == 0)
					}
				}
				forked := snapshotsOf(nodes[:c.putBack])
				serve(nodes[:c.size-c.away])
				for _, m := range forked {
					if random.IntN(2) == 0 { // or else it is resumed with its memory
						m.start(false)
					}
				}
				forked = append(forked, nodes[c.size-c.away:]...)
				serve(forked)
				sides := map[*machine]side{}
				for _, m := range nodes[c.putBack : c.size-c.away] {
					sides[m] = first
				}
				for _, m := range forked {
					sides[m] = second
				}
				if left, setAside := settle(t, sides); left != c.want || setAside != c.setAside {
					t.Fatalf("seed %d: the %s history goes on, and %d nodes have set their data aside", seed, left, setAside)
				}
			}
		})
	}
}

func TestASecondHistoryIsFoundThoughTheFirstWentOnAfterAReboot(t *testing.T) {
	nodes := growTo(t, []*machine{found(1)}, Enough)
	pair := snapshotsOf(nodes[:2])
	serveTogether(t, 20, nodes[0].reboot(), nodes[1].reboot(), nodes[2])
	serveTogether(t, 20, pair[0].start(false), pair[1].start(false))
	pair[0].mustBe(t, Overruled, nodes[2])
}

func TestASnapshotThatHasNotServedKeepsItsData(t *testing.T) {
	nodes := growTo(t, []*machine{found(1)}, maxTimelines)
	back, away := nodes[0].snapshot(), nodes[4]
	serveTogether(t, 20, nodes[0].start(false), nodes[1], nodes[2], nodes[3])
	back.start(false).mustBe(t, Sound, away)
	leg, beat := back.Leg()
	away.HearBeat(back.process(), leg, beat)
	away.mustBe(t, Sound, nodes[1])
	if verdict := back.Meet(away.Account()); verdict != PutBack {
		t.Errorf("the verdict is %d", verdict)
	}
	back.reboot().mustBe(t, Sound, nodes[1])
}

// Nodes restart, reboot, stay away and hear only some beats. No machine goes back, though a disk may.
func TestOneHistoryIsNeverTakenForTwo(t *testing.T) {
	slowtest.Skip(t)
	for seed := range uint64(50) {
		nodes := []*machine{found(seed)}
		random := nodes[0].rand
		nodes = growTo(t, nodes, maxTimelines)
		restored, old := nodes[0], nodes[0].runs
		for range 100 {
			random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			switch m := nodes[0]; random.IntN(8) {
			case 0:
				restored.runs = old
				restored.reboot()
			case 1:
				m.reboot()
			case 2, 3:
				m.start(false)
			default:
				// Three other nodes confirm a run. A pair may need the news of a third before it is sound.
				up := nodes[:1+Enough+random.IntN(2)]
				for i := range 2 * len(up) * len(up) {
					a, b := up[i%len(up)], up[i/len(up)%len(up)]
					if a != b && a.Hear(b.Account()) > Apart {
						t.Fatalf("seed %d: node %d is stopped by node %d", seed, a.id, b.id)
					}
				}
				serveTogether(t, random.IntN(8), up...)
			}
		}
	}
}

func TestASoleVoterWaitsForAStepThatAnotherMemberHasStored(t *testing.T) {
	founder := found(1)
	peer := founder.admit()
	if founder.Noted() < founder.AskForStep() {
		t.Error("it waits for a member that has never run")
	}
	founder.tell(t, peer)
	for range 3 {
		founder.Told(peer.id, founder.Durable())
		before := founder.snapshot()
		step := founder.AskForStep()
		founder.StepIfAsked()
		founder.store()
		founder.tell(t, peer)
		if untold, _ := founder.Untold(); founder.Noted() >= step || len(untold) == 0 {
			t.Fatal("a handshake counts, though the peer has not synced")
		}
		founder.Told(peer.id, founder.Durable())
		if founder.Noted() < step {
			t.Fatal("the step is not noted")
		}
		before.reboot().mustBe(t, Behind, peer)
	}
}

func TestARunThatALossOfPowerHasTakenFromItsOwnNodeKeepsNobodyOut(t *testing.T) {
	nodes := growTo(t, []*machine{found(1)}, maxTimelines)
	m, away := nodes[0], nodes[4]
	synced := m.runs
	serveTogether(t, 3, m.start(false), away)
	m.runs = synced
	m.reboot()
	serveTogether(t, 2*storedBeats, nodes[:4]...)
	away.mustBe(t, Sound, nodes[1])
}
