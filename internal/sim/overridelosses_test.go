package sim

import (
	"errors"
	"testing"

	"regionfast/internal/check/knownbug"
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

// Of the three disks that had a commit, one is gone and two are older copies.
func TestAnOverrideKeepsACommitThatNoSurvivorHas(t *testing.T) {
	unchecked := func(p *plan) { idle(p); p.lossy = true }
	knownbug.Expect(t, "KB18", symptomOf(t, unchecked, func(c *cluster) (symptom error) {
		cast := c.cast()
		gone, old, unaware := cast[0], cast[1:3], cast[3:]
		for i := range 2 {
			c.backUp(old[i])
			c.kill(unaware[i])
		}
		c.mustRecover(cast[:3])
		c.mustAllCommit(old[:1], overwriting("new"))
		c.remove(gone)
		for i := range 2 {
			c.restore(old[i])
			c.start(old[i])
			c.start(unaware[i])
		}
		c.pass(8 * second)
		c.force(unaware[0])
		c.mustServeAfterOverride(cast[1:])
		c.mustAllCommit(unaware[:1], func(s *session) error {
			ops, err := s.do(kv.Op{Key: "new"})
			if err == nil && ops[0].Row == nil {
				symptom = errors.New("an acknowledged row is gone")
			}
			return err
		})
		c.removeForGood(cast[:1])
		c.settle()
		return symptom
	}))
}
