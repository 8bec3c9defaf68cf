package sim

import (
	"errors"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// salvageACopy commits the row "x" and some others, copies the founder's folder some time later, and splits at "p".
// Only the left half spreads to new nodes. The copy is put back, and an operator has the right half start from its leftover.
func (c *cluster) salvageACopy(copiedAfter time.Duration, others ...base.Key) (symptom error) {
	founder := c.nodes[0]
	lift := c.sever(bulk, founder)
	c.grow(world.USCentral, world.USWest)
	c.pass(5 * second)
	c.mustAllCommit([]*node{founder}, overwriting(append(others, "x")...))
	c.pass(copiedAfter)
	c.backUp(founder)
	c.must(founder.Cluster().Split, "p")
	c.sever(func(m world.Message) bool { return replication(m) && m.Port != rpc.Port(1) }, founder)
	lift()
	c.within(patience, "the left half has spread", func() bool { return len(rangesOfRows(founder)[0].Replicas) == 3 })
	c.pass(10 * second)
	c.restore(founder)
	c.filters = nil
	c.start(founder)
	c.within(patience, "its replica is cut short", func() bool { return lacksReplica(founder, "x") })
	c.force(founder)
	c.mustServeAfterOverride(c.nodes)
	c.mustAllCommit([]*node{founder}, func(s *session) error {
		ops, err := s.do(kv.Op{Key: "x"})
		if err == nil && ops[0].Row == nil {
			symptom = errors.New("a commit from before the copy is gone")
		}
		return err
	})
	return symptom
}

func TestAnOverrideKeepsTheLastCommitOfACopyThatMissedASplit(t *testing.T) {
	for name, script := range map[string]func(*cluster) error{
		"with no outcome logged":      func(c *cluster) error { return c.salvageACopy(0) },
		"a little later":              func(c *cluster) error { return c.salvageACopy(300 * ms) },
		"with its outcome in the log": func(c *cluster) error { return c.salvageACopy(1500*ms, "a") },
	} {
		t.Run(name, func(t *testing.T) {
			if err := symptomOf(t, loneAndLossy, script); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAnOverrideKeepsACopysUnresolvedCommitOnBothSidesOfASplit(t *testing.T) {
	knownbug.Expect(t, "UB7", symptomOf(t, loneAndLossy, func(c *cluster) error { return c.salvageACopy(0, "a") }))
}
