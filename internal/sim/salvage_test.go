package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/history"
	"regionfast/internal/sim/world"
)

// salvageACopy commits some statements, copies the founder's folder some time later, and splits at "p". Only the left
// half spreads to new nodes. The copy is put back, and an operator has the right half start from its leftover, after
// another restart. The rows "q" and "x" must then be as the statements left them.
func (c *cluster) salvageACopy(copiedAfter time.Duration, statements ...statement) (symptom error) {
	return c.salvageACopyBelow(nil, copiedAfter, statements...)
}

// salvageACopyBelow also splits at some keys above "x". The ranges from those keys on spread, as the left half does.
func (c *cluster) salvageACopyBelow(keys []base.Key, copiedAfter time.Duration, statements ...statement) (symptom error) {
	founder := c.nodes[0]
	rows := func() (ops []kv.Op) {
		c.mustAllCommit([]*node{founder}, func(s *session) (err error) {
			ops, err = s.do(kv.Op{Key: "q"}, kv.Op{Key: "x"})
			return err
		})
		return ops
	}
	c.mustAllCommit([]*node{founder}, overwriting("a", "q", "x"))
	lift := c.sever(bulk, founder)
	c.grow(world.USCentral, world.USWest)
	c.pass(5 * second)
	c.mustAllCommit([]*node{founder}, statements...)
	c.pass(copiedAfter)
	c.backUp(founder)
	want := rows()
	c.must(founder.Cluster().Split, append([]base.Key{"p"}, keys...)...)
	spreading := func() []kv.RangeStatus { return slices.Delete(rangesOfRows(founder), 1, 2) }
	var ports []host.Port
	for _, r := range spreading() {
		ports = append(ports, rpc.Port(r.ID))
	}
	c.sever(func(m world.Message) bool { return replication(m) && !slices.Contains(ports, m.Port) }, founder)
	lift()
	c.within(patience, "the other ranges have spread", func() bool {
		return !slices.ContainsFunc(spreading(), func(r kv.RangeStatus) bool { return len(r.Replicas) != 3 })
	})
	c.pass(10 * second)
	c.restore(founder)
	c.filters = nil
	c.start(founder)
	c.within(patience, "its replica is cut short", func() bool { return lacksReplica(founder, "x") })
	c.pass(6 * second)
	c.kill(founder)
	c.start(founder)
	c.pass(6 * second)
	c.force(founder)
	c.mustServeAfterOverride(c.nodes)
	for i, op := range rows() {
		if !history.Same(op.Row, want[i].Row) {
			symptom = fmt.Errorf("the row %q is not as it was when the folder was copied", op.Key)
		}
	}
	return symptom
}

func TestAnOverrideKeepsTheLastCommitOfACopyThatMissedASplit(t *testing.T) {
	for name, story := range map[string]struct {
		copiedAfter time.Duration
		statements  []statement
	}{
		"with no outcome logged":      {0, []statement{overwriting("x")}},
		"a little later":              {300 * ms, []statement{overwriting("x")}},
		"with its outcome in the log": {1500 * ms, []statement{overwriting("a", "x")}},
		"an addition":                 {0, []statement{adding("x")}},
		"a transfer":                  {0, []statement{adding("q"), adding("x")}},
	} {
		t.Run(name, func(t *testing.T) {
			mustNotShow(t, symptomOf(t, loneAndLossy, func(c *cluster) error {
				return c.salvageACopy(story.copiedAfter, story.statements...)
			}))
		})
	}
}

// The copy has only a record, and the other ranges have long dropped the outcome. But they have the commit's rows.
func TestAnOverrideKeepsACommitThatAnotherRangesRowsShow(t *testing.T) {
	for name, story := range map[string]func(c *cluster) error{
		"in the anchor":           func(c *cluster) error { return c.salvageACopy(0, overwriting("a", "x")) },
		"after an addition there": func(c *cluster) error { return c.salvageACopy(0, adding("a"), adding("x")) },
		"after a read of a lower key": func(c *cluster) error {
			return c.salvageACopyBelow([]base.Key{"z"}, 0, getting("a"), overwriting("x", "z"))
		},
		"beside a range that was only read": func(c *cluster) error {
			return c.salvageACopyBelow([]base.Key{"y", "z"}, 0, getting("y"), overwriting("x", "z"))
		},
	} {
		t.Run(name, func(t *testing.T) { mustNotShow(t, symptomOf(t, loneAndLossy, story)) })
	}
}

// Both other ranges have dropped the outcome. The anchor's row has been overwritten, and its version collected, but a
// third range still has one. Nothing names that range to the record, and every range would have to be read through.
func TestAnOverrideKeepsACommitThatOnlyAThirdRangesRowShows(t *testing.T) {
	shortRetention := func(p *plan) {
		loneAndLossy(p)
		p.limits.Retention = 3 * second
	}
	story := func(c *cluster) error {
		c.After(9*second, func() {
			for range 20 {
				c.send(c.nodes[0], &order{statements: []statement{overwriting("a")}})
			}
		})
		return c.salvageACopyBelow([]base.Key{"z"}, 0, overwriting("a", "x", "z"))
	}
	knownbug.Expect(t, "DA5", symptomOf(t, shortRetention, story))
}

// The left half has long dropped the outcome, and was only read. So its disks are just as if it had refused the
// transaction. docs/guarantees.md lists that as lost.
func TestAnOverrideAbortsARecordOfWhichNoOtherRangeHasATrace(t *testing.T) {
	story := func(c *cluster) error { return c.salvageACopy(0, getting("a"), overwriting("x")) }
	if symptomOf(t, loneAndLossy, story) == nil {
		t.Error("the commit is kept, so the manual can promise more")
	}
}
