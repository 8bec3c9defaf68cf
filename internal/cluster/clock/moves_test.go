package clock

import (
	"context"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/sim/world"
)

// Random faults hardly ever appoint a rival, so the replies here are made by hand.
func TestAMovingSlotCountsOnlyWithAllWhoMayHaveKeptIt(t *testing.T) {
	const last, rival, successor = 1, 8, 9
	sureFrom := func(generation uint32) memory { return memory{sureFrom: [Seats]uint32{generation}} }
	accounted := func(change func(replies map[base.NodeID]*message)) bool {
		moved := serverTable{epoch: clockEpoch{round: 2}}
		moved.holders[0], moved.former[0] = tenure{2, successor}, lineage{{1, last}}
		replies := map[base.NodeID]*message{
			successor: {servers: moved, memory: sureFrom(2)},
			last:      {servers: moved, memory: memory{inherited: [Seats]uint32{1}}},
		}
		change(replies)
		m := newMachine(base.Process{Node: 2, Incarnation: 1}, durable{serverTable: moved})
		for node, reply := range replies {
			reply.run, reply.asked, reply.isReply = 1, second, true
			m.receive(second, base.Process{Node: node}, reply)
		}
		return m.accounted(second, 0, func(r *message) bool { return r.servers.epoch == moved.epoch })
	}
	withRival := func(r map[base.NodeID]*message) { r[last].servers.former[0] = lineage{{2, rival}, {1, last}} }
	for name, change := range map[string]func(map[base.NodeID]*message){
		"a plain move": func(map[base.NodeID]*message) {},
		"a rival that answers": func(r map[base.NodeID]*message) {
			withRival(r)
			r[rival] = &message{servers: r[last].servers, memory: sureFrom(1)}
		},
	} {
		if !accounted(change) {
			t.Errorf("the slot does not count after %s", name)
		}
	}
	for name, change := range map[string]func(map[base.NodeID]*message){
		"the successor is silent":           func(r map[base.NodeID]*message) { delete(r, successor) },
		"the successor's disk is doubted":   func(r map[base.NodeID]*message) { r[successor].memory = memory{} },
		"an earlier run may have spoken":    func(r map[base.NodeID]*message) { r[successor].memory = sureFrom(3) },
		"the last holder is silent":         func(r map[base.NodeID]*message) { delete(r, last) },
		"the last holder's disk is doubted": func(r map[base.NodeID]*message) { r[last].memory = sureFrom(2) },
		"the last holder is in an old era":  func(r map[base.NodeID]*message) { r[last].servers.epoch = clockEpoch{round: 1} },
		"there was a rival":                 withRival,
	} {
		if accounted(change) {
			t.Errorf("the slot counts though %s", name)
		}
	}
}

// The seat's new holder has had no time to take it, and every process that is left restarts.
func TestTwoHoldersAreLostWhileAThirdSlotMoves(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) time.Duration {
		c := settled(t, seed, 2, 2, 2, 2, 2)
		before, absent := c.holders(), c.holderIn(world.USWest)
		c.kill(absent)
		c.within(5*second, "its slot is on its way", func() bool { return !slices.Equal(before, c.holders()) })
		c.Run(c.upTo(second))
		c.kill(c.holderIn(world.USEast), c.holderIn(world.EUWest))
		c.restart(false, append(c.up(), absent)...)
		return c.within(6*second, "time is back", c.allHaveTime)
	})
}

// Neither region can outlive the other, so a seat more in the smaller would only make its node's loss count twice.
func TestFiveNodesInTwoRegionsKeepASlotEach(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) time.Duration {
		c := settled(t, seed, 4, 1)
		c.Run(10 * second)
		if holders := slices.Sorted(slices.Values(ids(c.holders()))); len(slices.Compact(holders)) < Seats {
			c.fail("a node keeps two slots")
		}
		return 0
	})
}

// Losing that node would cost two seats their past.
func TestANodeGetsNoSlotWhileItsLastIsOnItsWay(t *testing.T) {
	var l layout
	for i, region := range []string{"a", "a", "b", "b", "c"} {
		l[i] = holding{place: place{base.NodeID(i + 1), region, true}, speaking: i >= 2}
	}
	back := []candidate{{place{9, "a", true}, true}}
	l[0].former, l[1].failed = lineage{{1, 9}}, true
	if wish := plan(l, back); wish != (moves{}) {
		t.Errorf("the plan is %v", wish)
	}
	if l[0].speaking = true; plan(l, back) != (moves{1: 9}) {
		t.Errorf("once the first has arrived, the plan is %v", plan(l, back))
	}
}

// For a while the only node that would take the seat is one that has two. If it were then lost, time would stop for good.
func TestALeaverDoesNotHurryToGiveANodeTheMajority(t *testing.T) {
	for _, othersReturn := range []bool{true, false} {
		eachSeed(t, func(t *testing.T, seed uint64) time.Duration {
			c := settled(t, seed, 1, 1, 1, 1)
			seatsOf := func(n *node) int { return Seats - len(without(c.holders(), n)) }
			i := slices.IndexFunc(c.nodes, func(n *node) bool { return seatsOf(n) == 2 })
			double, others := c.nodes[i], without(c.nodes, c.nodes[i])
			members := c.members()
			for _, n := range others[1:] {
				members[n.id-1].Live = false
			}
			for _, n := range c.nodes {
				n.noGossip, n.members = true, members
			}
			leaver, left := others[0], false
			leaver.process.Go(func() { left = leaver.GiveUpSeats(context.Background()) == nil })
			c.Run(abandonLimit / 2)
			if seatsOf(double) >= majority {
				c.fail("one node has a majority of the seats")
			}
			for _, n := range c.nodes {
				n.noGossip = !othersReturn
			}
			took := c.within(abandonLimit, "it retires", func() bool { return left })
			if othersReturn && seatsOf(double) >= majority {
				c.fail("one node has a majority of the seats, though the others are back")
			}
			return took
		})
	}
}
