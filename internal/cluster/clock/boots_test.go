package clock

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/sim/world"
)

// leftBehind is a folder on a machine that a node has left, and that still vouches for it.
type leftBehind struct {
	disk       Record
	recovering bool
}

// TestChaosWithMoves is TestChaos in a cluster of five or more, whose nodes also move to other machines and back.
func TestChaosWithMoves(t *testing.T) {
	for seed := range uint64(*chaosSeeds / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := &chaos{cluster: newCluster(t, seed), copies: map[*node][]Record{}}
			c.grow(pick(c, five, five, []int{2, 1, 2, 1, 2}, []int{8})...)
			c.within(30*second, "the seats spread", c.calm)
			c.copyDisks()
			left := map[*node][]leftBehind{}
			for range 3 {
				gap := pick(c, 500*ms, 3*second, 12*second)
				for range 16 {
					if n := c.some()[0]; c.Rand().IntN(2) == 0 {
						c.strike()
					} else {
						left[n] = c.move(n, left[n])
					}
					c.Run(c.upTo(gap))
				}
				c.recover()
			}
		})
	}
}

// move takes a node to a new machine or back to an old one, and returns what is then left behind.
func (c *chaos) move(n *node, left []leftBehind) []leftBehind {
	c.kill(n)
	here := leftBehind{n.disk, n.recovering}
	if len(left) == 0 || pick(c, true, false) || !c.mayLose(n) {
		c.restart(true, n)
		return append(left, here)
	}
	c.logEvent("n%d goes back to a former machine", n.id)
	i := c.Rand().IntN(len(left))
	n.disk = left[i].disk
	n.recovering = left[i].recovering
	left[i] = here
	c.restart(false, n)
	return left
}

// spreadSeats returns a server table in which node i+1 holds seat i.
func spreadSeats() serverTable {
	table := serverTable{epoch: clockEpoch{round: 1}, ceiling: 2 * firstTimestamp}
	for i := range table.holders {
		table.holders[i] = tenure{1, base.NodeID(i + 1)}
	}
	return table
}

// intactReply is what the holder of a seat answers, if it takes its disk to be current.
func intactReply(seat int) *message {
	reply := &message{run: 1, asked: second, isReply: true, servers: spreadSeats()}
	reply.memory.inherited[seat] = 1
	return reply
}

func TestAWitnessThatHasRunElsewhereSinceCountsForNothing(t *testing.T) {
	m := newMachine(base.Process{Node: 1, Incarnation: 1}, durable{serverTable: spreadSeats()})
	m.receive(second, base.Process{Node: 2}, intactReply(1))
	if !m.accounted(second, 1, anyServerTable) {
		t.Fatal("a sound holder does not count")
	}
	news := intactReply(2)
	news.boots = newBootTable([]nodeBoot{{2, boot{count: 1}}})
	m.receive(second, base.Process{Node: 3}, news)
	if m.accounted(second, 1, anyServerTable) {
		t.Error("a holder counts whose folder is older than its last boot")
	}
}

func TestANodeInRecoveryHasNoTimeUntilThreeSeatsHaveStoredItsBoot(t *testing.T) {
	m := newMachine(base.Process{Node: 1, Incarnation: 1}, durable{serverTable: spreadSeats()})
	m.doubtDisk()
	for stored := range 4 {
		for seat := 1; seat < Seats; seat++ {
			reply := intactReply(seat)
			reply.speaking.add(seat)
			reply.counter = firstTimestamp
			if seat <= stored {
				reply.pollerBoot = m.boot
			}
			m.receive(second, base.Process{Node: base.NodeID(seat + 1)}, reply)
		}
		if _, hasTime := m.reading.at(second); hasTime != (stored == majority) {
			t.Errorf("%d seats have stored its boot, and it has time: %t", stored, hasTime)
		}
	}
}

func TestAColdStartWaitsUntilTheHoldersBootsAreStored(t *testing.T) {
	m := newMachine(base.Process{Node: 1, Incarnation: 1}, durable{serverTable: spreadSeats()})
	m.doubtDisk()
	m.saved(second, m.durable)
	m.cold.giveUpAt = time.Hour
	for _, stored := range []bool{false, true} {
		for seat := 1; seat < Seats; seat++ {
			reply := intactReply(seat)
			if stored {
				reply.holderBoots = m.holderBoots()
			}
			m.receive(second, base.Process{Node: base.NodeID(seat + 1)}, reply)
		}
		m.startCold(second, nil)
		if goesOn := m.cold.openAt != 0; goesOn != stored {
			t.Errorf("the others have stored its boot: %t, and it goes on: %t", stored, goesOn)
		}
	}
}

// All five seats answer, but four of them from two old disks, and the fifth has heard nothing since.
func TestTwoOldDisksThatHoldFourSeatsWaitForEveryMember(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) time.Duration {
		c := settled(t, seed, 1, 1, 1)
		three := slices.Clone(c.nodes)
		slices.SortFunc(three, func(a, b *node) int { return a.m.heldBy(a.id).size() - b.m.heldBy(b.id).size() })
		absent, old := three[0], three[1:]
		copies := []Record{old[0].disk, old[1].disk}
		c.kill(absent)
		c.join(world.EUWest)
		c.join(world.EUCentral)
		c.Run(60 * second)
		c.isolate(world.Drop, three...)
		c.kill(old...)
		c.Run(second) // until their last messages, which name the later holders, are lost
		old[0].disk, old[1].disk = copies[0], copies[1]
		c.restart(true, old...)
		c.restart(false, absent)
		c.Run(15 * second)
		if slices.ContainsFunc(three, (*node).hasTime) {
			c.fail("two old disks have started time")
		}
		c.Heal()
		return c.within(20*second, "time starts with all members", c.allHaveTime)
	})
}

// A later run may have a predecessor in this clock epoch, and a later boot has not been stored by the cold quorum.
func TestAnInvitationIsForOneRunAndOneBoot(t *testing.T) {
	m := newMachine(base.Process{Node: 1, Incarnation: 1}, durable{serverTable: spreadSeats()})
	invited := base.Process{Node: 2, Incarnation: 7}
	m.receive(second, invited, intactReply(1))
	m.open(second, firstTimestamp)
	if !m.invitations(invited).has(1) {
		t.Fatal("a holder that was heard is not invited")
	}
	if m.invitations(base.Process{Node: 2, Incarnation: 8}) != 0 {
		t.Error("its next run is invited")
	}
	m.receive(second, invited, &message{boot: boot{1, 7}})
	m.saved(second, m.durable)
	if m.invitations(invited) != 0 {
		t.Error("it is still invited after its disk was found to be old")
	}
}
