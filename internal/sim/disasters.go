package sim

import (
	"context"
	"math"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// These episodes take longer than the others, so few seeds have one. It is then their last.

// laggards lets followers fall far behind, in turns, while ranges split and merge. Then it takes two disks, without
// asking whether the cluster is healthy.
func laggards(c *cluster) {
	c.settle()
	if len(c.nodes) < placement.Copies || c.regions() < placement.Copies {
		storm(c)
		return
	}
	c.wiping = true
	c.powerStaysOn = true
	for _, n := range c.nodes {
		n.backup = n.disk.synced()
	}
	for range 1 + c.rand.IntN(3) {
		kind := oneOf(c.rand, replication, replication, bulk, someShards(c.rand.Uint64()))
		lift := c.sever(kind, c.victim(), oneOf(c.rand, c.nodes...))
		c.strike([]fault{split, splitUnheard, splitUnheard, dropTable, moveHome, oneOf(c.rand, c.faults...)})
		c.undo = append(c.undo, &lift)
		if c.oneIn(2) {
			once(&lift)
			c.pass(c.upTo(2 * second))
		}
	}
	lose := oneOf(c.rand, c.wipe, func(n *node) {
		c.restore(n)
		c.start(n)
	})
	first := c.victim()
	other := oneOf(c.rand, without(c.nodes, first)...)
	lose(first)
	lose(other)
	c.heal()
	c.settle()
	c.wiping = false
	c.powerStaysOn = false
}

// someShards is the replication of about half of the ranges.
func someShards(mask uint64) func(world.Message) bool {
	return func(m world.Message) bool { return replication(m) && mask>>((m.Port-host.ShardPort)%rpc.Shards)&1 != 0 }
}

// splitUnheard stops some nodes about when they have acknowledged a split.
func splitUnheard(c *cluster) {
	if c.crowded() {
		return
	}
	key := c.key()
	n := c.leaseholder(key)
	c.logEvent("a split at %q, which some will not hear the end of", key)
	n.process.Go(func() { _ = n.Cluster().Split(context.Background(), []base.Key{key}) })
	c.pass(c.upTo(120 * ms))
	if others := without(c.nodes, n); len(others) > 0 {
		c.restart(c.kill, []*node{oneOf(c.rand, others...), oneOf(c.rand, others...)})
	}
}

// disaster loses most nodes for good in a storm, and has an operator force the rest on. Commits may be lost, so it must
// have a run of its own.
func disaster(c *cluster) {
	c.settle()
	c.lossy = true
	c.faults = []fault{split, split, moveHome, killSome, pauseSome, cutTraffic, badNetwork}
	if c.oneIn(2) {
		storm(c)
	}
	nodes := slices.Clone(c.nodes)
	c.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	survivors := nodes[:1+c.rand.IntN((len(nodes)+1)/2)]
	lost := nodes[len(survivors):]
	lift := c.sever(replication, survivors[:c.rand.IntN(len(survivors)+1)]...)
	split(c)
	c.pass(c.upTo(1500 * ms))
	c.heal()
	for _, n := range lost {
		c.remove(n)
	}
	lift()
	for _, n := range survivors {
		oneOf(c.rand, func(*node) {}, c.kill, c.cutPower)(n)
		c.start(n)
	}
	c.pass(8 * second)
	c.giveUpOutcomes(survivors)
	c.force(oneOf(c.rand, survivors...))
	c.mustServeAfterOverride(c.nodes)
	c.removeForGood(lost)
	c.settle()
}

// giveUpOutcomes notes the attempts that an unsafe recovery may end otherwise: those that committed, and those that
// were aborted because the lost nodes overwrote a prepare which a survivor still has at the end of its log. That survivor
// would have the same log if the prepare had been committed and acknowledged.
func (c *cluster) giveUpOutcomes(survivors []*node) {
	c.givenUp = map[base.TxnID]base.Timestamp{}
	for id, at := range c.outcomes {
		if at != 0 {
			c.givenUp[id] = 0
		}
	}
	for _, n := range survivors {
		for _, id := range n.log.Groups() {
			for _, txn := range uncommittedPrepares(n.log.Group(id)) {
				if _, known := c.outcomes[txn]; known {
					c.givenUp[txn] = 0
				}
			}
		}
	}
}

// uncommittedPrepares returns the attempts that a log prepares beyond its commit index, and does not resolve.
func uncommittedPrepares(g *raftlog.Group) (txns []base.TxnID) {
	for index := max(g.State().Commit+1, g.FirstIndex()); index <= g.LastIndex(); index++ {
		entries, err := g.Entries(index, index+1, math.MaxUint64)
		assert.NoError(err, "reading the log")
		var command state.Command
		if data := consensus.CommandIn(&entries[0]); len(data) > 0 {
			assert.NoError(codec.Decode(data, &command), "decoding an entry")
		}
		if command.Kind == state.Prepare {
			txns = append(txns, command.Prepared.Txn)
		} else if command.Kind == state.Resolve {
			txns = slices.DeleteFunc(txns, func(txn base.TxnID) bool { return txn == command.Txn })
		}
	}
	return txns
}

// removeForGood takes dead nodes out of the register. The cluster is not whole until then.
func (c *cluster) removeForGood(dead []*node) {
	for _, n := range dead {
		c.joining++
		c.setStanding(n, membership.Removed, func() { c.joining-- })
	}
}

// force is the operator's command.
func (c *cluster) force(n *node) {
	c.logEvent("an operator forces recovery on %v", n)
	c.forced = true
	n.ForceRecovery()
	_ = n.Clock().Force() // time may be running
}

func (c *cluster) mustServeAfterOverride(survivors []*node) {
	c.within(40*second, "every range has a leaseholder", func() bool {
		return !slices.ContainsFunc(survivors, func(n *node) bool {
			return !n.Ready() || slices.ContainsFunc(n.Cluster().Ranges(), func(r kv.RangeStatus) bool { return r.Leaseholder == 0 })
		})
	})
	c.mustRecover(survivors)
}

// standIns has two machines start without their disks and be replaced. Their disks are then mounted over the folders of
// their stand-ins, just as a third machine reboots.
func standIns(c *cluster) {
	c.settle()
	if len(c.nodes) != placement.Copies || c.regions() < placement.Copies {
		storm(c)
		return
	}
	nodes := slices.Clone(c.nodes)
	c.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for _, n := range nodes[:2] {
		c.bootUnmounted(n)
		c.settle()
	}
	c.faults = []fault{split, moveHome, badNetwork, strayRequests, pauseSome}
	storm(c)
	c.settle()
	c.restart(c.cutPower, nodes[2:3])
	var hidden []hiddenFolder
	for _, n := range without(c.nodes, nodes...) {
		hidden = append(hidden, c.hide(n))
	}
	c.pass(c.upTo(10 * second))
	c.heal()
	c.pass(10 * second)
	c.mendHidden(hidden)
}

// hiddenFolder is a stand-in that a disk has been mounted over.
type hiddenFolder struct {
	standIn *node
	unmount func()
}

// hide ends a stand-in by a reboot, and has its machine apply as one does that has found its own folder replaced.
func (c *cluster) hide(standIn *node) hiddenFolder {
	c.cutPower(standIn)
	c.logEvent("%v's folder is hidden by the disk that it stood in for", standIn)
	return hiddenFolder{standIn, c.bootUnmounted(standIn)}
}

// mendHidden does what 'regionfast status' advises: it brings the hidden folders back, and then hides one at a time.
func (c *cluster) mendHidden(hidden []hiddenFolder) {
	for _, h := range hidden {
		h.unmount()
	}
	c.settle()
	for _, h := range hidden {
		if slices.Contains(c.nodes, h.standIn) {
			c.hide(h.standIn)
			c.settle()
		}
	}
}
