package sim

// Scenarios for a transaction across many ranges whose gateway is lost.

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// loseWideCommit has us-west commit a write to 300 ranges, loses some of its requests, and kills it. It returns how
// many times the survivors have asked a range about the attempt, by when every range has taken another write.
func (c *cluster) loseWideCommit(lost func(q *rpc.Request, anchor base.Key) bool) (queries int) {
	c.pin(world.EUCentral)
	keys := c.splitInto("m", 300)
	c.spreadWide()
	for i := range keys {
		keys[i] = probeKey(base.Point(keys[i]))
	}
	gateway := c.in(world.USWest)[0]
	lift := c.drop(func(m world.Message) bool {
		q, ok := requestIn(m)
		if ok && q.Kind == rpc.QueryTxn {
			queries++
		}
		return ok && m.From.Node == gateway.ID && lost(&q, keys[0])
	})
	defer lift()
	c.send(gateway, &order{whole: true, statements: []statement{overwriting(keys...)}})
	c.pass(1800 * ms)
	c.kill(gateway)
	c.mustRecover(c.running())
	return queries
}

// spreadWide moves most of the ranges of loseWideCommit away from the anchor's region.
func (c *cluster) spreadWide() {
	c.pinSpan(base.Span{Start: "m00001", End: "m00150"}, world.USEast)
	c.pinSpan(base.Span{Start: "m00150", End: "m00250"}, world.USCentral)
}

func TestAWideCommitThatOnlyItsAnchorKnowsIsSettledAtOnce(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		c.loseWideCommit(func(q *rpc.Request, anchor base.Key) bool { return q.Kind == rpc.Resolve && q.First() != anchor })
	})
}

func TestAWideAttemptThatItsAnchorLacksIsAbortedAtOnce(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		c.loseWideCommit(func(q *rpc.Request, anchor base.Key) bool { return q.Kind == rpc.Prepare && q.First() == anchor })
	})
}

func TestOneNodeSettlesAWideAttemptThatIsUndecided(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		queries := c.loseWideCommit(func(q *rpc.Request, _ base.Key) bool { return q.Kind == rpc.Resolve })
		if queries > 400 {
			c.fail("300 ranges were asked %d times", queries)
		}
	})
}
