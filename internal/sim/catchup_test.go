package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/server/core"
	"regionfast/internal/sim/world"
)

// rewriteWideRows adds about 100 KB to one range's log each time, and next to nothing to its files.
func (c *cluster) rewriteWideRows(through *node, times int) {
	var keys []base.Key
	for i := range 50 {
		keys = append(keys, base.Key(fmt.Sprint("z", strings.Repeat("-", 2000), i)))
	}
	for range times {
		var k *call
		c.within(patience, "the wide rows are written", func() bool {
			if k == nil || k.ended() && k.err != nil {
				k = c.send(through, &order{statements: []statement{overwriting(keys...)}})
			}
			return k.done && k.err == nil
		})
	}
}

func total(nodes []*node, count func(core.Stats) int64) (sum int64) {
	for _, n := range nodes {
		sum += count(n.Stats())
	}
	return sum
}

func snapshotsSent(s core.Stats) int64  { return s.SnapshotsSent }
func bytesLeft(s core.Stats) int64      { return s.CatchUpBytesLeft }
func replicasBehind(s core.Stats) int64 { return s.CatchUpReplicas }

// away reboots the node that has every lease, with something happening while it is down.
func (c *cluster) away(meanwhile func(others []*node)) (back *node, others []*node) {
	back = c.pin(world.USEast)
	others = without(c.nodes, back)
	c.cutPower(back)
	meanwhile(others)
	c.start(back)
	return back, others
}

func TestANodeCatchesUpOnSplitsFromTheLog(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		var before int64
		_, others := c.away(func(others []*node) {
			before = total(others, snapshotsSent)
			c.rewriteWideRows(others[0], 3)
			c.splitAt(others[0], c.key(), c.key(), "z")
			c.rewriteWideRows(others[0], 3)
			c.pass(4 * second)
			if left := total(others, bytesLeft); left < 500e3 || left > 1500e3 {
				c.fail("about 600 KB have been missed, and the leaders count %d", left)
			}
		})
		c.settle()
		if sent := total(others, snapshotsSent) - before; sent > 0 {
			c.fail("it took %d snapshots", sent)
		}
		c.within(5*second, "nothing is counted as behind", func() bool { return total(c.nodes, bytesLeft)+total(c.nodes, replicasBehind) == 0 })
	})
}

func TestALogThatOutgrowsItsRangeGivesWayToASnapshot(t *testing.T) {
	runScenario(t, withItsOwnRanges(func(p *plan) { p.clients, p.limits.ChunkBytes = 0, 256<<10 }), func(c *cluster) {
		var before int64
		_, others := c.away(func(others []*node) {
			before = total(others, snapshotsSent)
			c.rewriteWideRows(others[0], 16)
			c.pass(4 * second)
		})
		c.settle()
		if sent := total(others, snapshotsSent) - before; sent != 1 {
			c.fail("it took %d snapshots, where one range has outgrown its log", sent)
		}
	})
}

func TestTheCapHoldsUntilAMajorityNeedsTheNode(t *testing.T) {
	// After a checkpoint the leader would see that a snapshot is smaller than the log, and have little to send.
	runScenario(t, func(p *plan) { p.clients, p.catchUpRate, p.limits.Checkpoints = 0, 4<<10, 20*second }, func(c *cluster) {
		back, others := c.away(func(others []*node) { c.rewriteWideRows(others[0], 8) })
		c.pass(15 * second)
		if left := total(others, bytesLeft); left < 400e3 || back.Stats().ReplicasInDoubt > 0 {
			c.fail("%d bytes of 800 KB are left, and %d replicas are in doubt", left, back.Stats().ReplicasInDoubt)
		}
		c.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		c.kill(others[0])
		c.kill(others[1])
		c.mustRecover(append(others[2:], back))
	})
}

func TestCommitsDoNotWaitForTheBulkClass(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		back, others := c.away(func([]*node) { c.pass(4 * second) })
		c.sever(bulk, back)
		c.within(10*second, "its replicas are vouched for", func() bool { return back.Ready() && back.Stats().ReplicasInDoubt == 0 })
		c.kill(others[0])
		c.kill(others[1])
		c.mustRecover(append(others[2:], back))
	})
}

// In a storm every follower is slow, and every range's backlog on the Live class would keep the storm going.
func TestSlowFollowersDoNotUnpaceOneThatIsBehind(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		wide := overwriting(base.Key("z" + strings.Repeat("-", 10_000)))
		back, others := c.away(func(others []*node) {
			c.pass(6 * second)
			k := c.send(others[0], &order{statements: []statement{wide}})
			c.within(patience, "the row is written", k.ended)
		})
		c.sever(bulk, back)
		c.within(10*second, "its replicas are vouched for", func() bool { return back.Ready() && back.Stats().ReplicasInDoubt == 0 })
		logEnd := func(n *node) uint64 { return n.Inspector().Reports(nil)[0].Last }
		leader, before := others[slices.IndexFunc(others, func(n *node) bool { return n.Stats().Leases > 0 })], logEnd(back)
		c.sever(replication, without(others, leader)[:2]...)
		c.send(leader, &order{statements: []statement{overwriting("z")}})
		c.pass(8 * second)
		if logEnd(back) != before {
			c.fail("it has been sent its backlog past its lane")
		}
	})
}
