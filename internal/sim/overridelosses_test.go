package sim

import (
	"errors"
	"testing"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/kv"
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
	cast := c.cast()
	old, unaware := cast[1:3], cast[3:]
	for i := range 2 {
		c.backUp(old[i])
		c.kill(unaware[i])
	}
	c.mustRecover(cast[:3])
	c.mustAllCommit(old[:1], overwriting("new"))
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

func TestAnOverrideKeepsACommitThatNoSurvivorHas(t *testing.T) {
	knownbug.Expect(t, "KB18", symptomOf(t, idleAndLossy, func(c *cluster) (symptom error) {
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
	}))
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
