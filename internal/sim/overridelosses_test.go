package sim

import (
	"errors"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
)

// A commit is on three disks. With one node gone, and at most one more gone or old, some survivor still has it. The
// clients' whole history is checked.
func TestAnOverrideLosesNothingWhileThreeDisksAreSound(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		cast := c.cast()
		c.backUp(cast[1])
		lift := c.sever(replication, cast[3:]...)
		c.pass(second + c.upTo(2*second))
		for _, n := range cast {
			c.cutPower(n)
		}
		lift()
		lost := cast[:2]
		if c.oneIn(2) {
			lost = cast[:1]
			c.restore(cast[1])
		}
		survivors := without(cast, lost...)
		for _, n := range survivors {
			c.start(n)
		}
		c.pass(8 * second)
		c.force(oneOf(c.rand, survivors...))
		c.mustServeAfterOverride(survivors)
		c.bringBack(lost)
	})
}

func idleAndLossy(p *plan) { idle(p); p.lossy = true }

// giveUpACommit has the row "new" committed on three disks. Of those, one is then away and two are older copies, and an
// operator forces the rest on.
func (c *cluster) giveUpACommit() (away *node, survivors []*node) {
	return c.giveUp(c.cast(), func() {})
}

// giveUp is giveUpACommit among five nodes, which also lose whatever more does.
func (c *cluster) giveUp(cast []*node, more func()) (away *node, survivors []*node) {
	old, unaware := cast[1:3], cast[3:]
	for i := range 2 {
		c.backUp(old[i])
		c.kill(unaware[i])
	}
	c.mustRecover(cast[:3])
	c.mustAllCommit(old[:1], overwriting("new"))
	more()
	c.pass(second) // until all three have stored that it is committed
	oneOf(c.rand, c.kill, c.cutPower)(cast[0])
	for i := range 2 {
		c.restore(old[i])
	}
	for _, n := range cast[1:] {
		c.start(n)
	}
	c.pass(8 * second)
	c.force(unaware[0])
	c.mustServeAfterOverride(cast[1:])
	return cast[0], cast[1:]
}

// docs/guarantees.md states this limit.
func TestAnOverrideLosesACommitThatNoSurvivorHas(t *testing.T) {
	loss := symptomOf(t, idleAndLossy, func(c *cluster) (symptom error) {
		away, survivors := c.giveUpACommit()
		c.mustAllCommit(survivors[:1], func(s *session) error {
			ops, err := s.do(kv.Op{Key: "new"})
			if err == nil && ops[0].Row == nil {
				symptom = errors.New("an acknowledged row is gone")
			}
			return err
		})
		c.remove(away)
		c.removeForGood([]*node{away})
		c.settle()
		return symptom
	})
	if loss == nil {
		t.Error("the row is there, so some survivor had it")
	}
}

// If it followed the new leaders, its rows would differ from the others'.
func TestANodeThatHasAppliedWhatAnOverrideGaveUpLeaves(t *testing.T) {
	runScenario(t, idleAndLossy, func(c *cluster) {
		away, survivors := c.giveUpACommit()
		c.start(away)
		c.within(recovery, "it is removed", func() bool {
			m, _ := survivors[0].Membership().View().Member(away.ID)
			return m.Status == membership.Removed
		})
		c.remove(away)
	})
}

func TestASurvivorForgetsTheSplitsThatAnOverrideGaveUp(t *testing.T) {
	runScenario(t, func(p *plan) { twoInEurope(p); p.lossy = true }, func(c *cluster) {
		gateway := c.gatewayWithoutRanges()
		away, survivors := c.giveUp(without(c.cast(), gateway), func() {
			for _, key := range []base.Key{"n1", "n2", "n3"} {
				c.splitAt(gateway, key)
				c.within(patience, "the gateway has heard of the split", func() bool {
					return slices.ContainsFunc(rangesOfRows(gateway), func(r kv.RangeStatus) bool { return r.Span.Start == key })
				})
			}
		})
		c.mustServeAfterOverride(append(survivors, gateway))
		c.mustAllCommit([]*node{gateway}, overwriting("new"))
		c.remove(away)
		c.removeForGood([]*node{away})
		c.settle()
	})
}

// The range's own five nodes have lost its splits. Some halves have moved to the other five, which never fail.
func TestAnOverrideLeavesSoundHalvesTheirKeys(t *testing.T) {
	runScenario(t, func(p *plan) { idleAndLossy(p); p.nodes, p.splits = append(p.nodes, p.nodes...), 0 }, func(c *cluster) {
		c.pass(10 * second)
		members := rangesOfRows(c.nodes[0])[0].Replicas
		isMember := func(id base.NodeID) bool { return slices.Contains(members, id) }
		sound := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return isMember(n.ID) })
		first := without(c.nodes, sound...)
		for _, n := range first[1:] {
			c.backUp(n)
		}
		for key := 'b'; key < 'n'; key++ {
			c.splitAt(sound[0], base.Key(key))
		}
		c.pass(20 * second)
		moved := slices.DeleteFunc(rangesOfRows(sound[0]), func(r kv.RangeStatus) bool { return slices.ContainsFunc(r.Replicas, isMember) })
		if len(moved) == 0 {
			c.fail("no half has moved")
		}
		c.remove(first[0])
		for _, n := range first[1:] {
			c.restore(n)
		}
		c.startAll()
		c.pass(8 * second)
		c.force(sound[0])
		c.pass(30 * second)
		c.mustServeAfterOverride(without(c.nodes, first[0]))
		for _, r := range moved {
			if !slices.ContainsFunc(c.inspect(), func(now replica.Report) bool { return now.ID == r.ID && now.Leads }) {
				c.fail("the half from %q has lost its keys", r.Span.Start)
			}
		}
		c.bringBack(first[:1])
	})
}

// The logs have been cut, so it is sent a snapshot, which is laid over the rows that a replica has.
func TestASnapshotLeavesNoRowThatAnOverrideGaveUp(t *testing.T) {
	runScenario(t, func(p *plan) { idleAndLossy(p); shortLogs(p) }, func(c *cluster) {
		cast := c.cast()
		away, survivors := c.giveUp(cast, func() {
			for range oneOf(c.rand, 0, 2) { // so that it has applied less than the snapshot has, or more
				c.fillLog(cast[1], "filler")
			}
		})
		c.fillLog(survivors[0], "filler")
		c.start(away)
		isRemoved := func() bool {
			m, _ := survivors[0].Membership().View().Member(away.ID)
			return m.Status == membership.Removed
		}
		c.pass(recovery)
		if isRemoved() {
			c.remove(away)
			return
		}
		c.mustAllCommit([]*node{c.pin(away.region)}, func(s *session) error {
			ops, err := s.do(kv.Op{Key: "new"})
			if err == nil && ops[0].Row != nil {
				c.fail("the row that was given up is back")
			}
			return err
		})
	})
}
