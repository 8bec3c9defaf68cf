package sim

// The safety rules of a gateway that random runs seldom put to the test. Package check/lint lists them.

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// drop loses some messages until it is lifted. The run's checks still see them.
func (c *cluster) drop(lost func(world.Message) bool) (lift func()) {
	return c.decide(func(m world.Message) (world.Fate, bool) {
		fate := c.intercept(m)
		fate.Drop = fate.Drop || lost(m)
		return fate, true
	})
}

// twoRanges has "a0" led from us-east and "x0" from us-west, and returns the node in us-central.
func (c *cluster) twoRanges() (gateway *node) {
	c.strand()
	return c.in(world.USCentral)[0]
}

func transferBetweenRanges() *order {
	return &order{whole: true, statements: []statement{overwriting("a0", "x0")}}
}

// One range does not hear of a commit for a while, and recovery's questions do not reach the other.
func TestAnAttemptIsUnfinishedUntilEveryRangeHasAppliedIt(t *testing.T) {
	runScenario(t, func(p *plan) { threeIdle(p); p.orphanedAfter = 30 * second }, func(c *cluster) {
		gateway := c.twoRanges()
		lift := c.drop(func(m world.Message) bool {
			q, ok := requestIn(m)
			return ok && (q.Kind == rpc.QueryTxn || q.Kind == rpc.Resolve && q.First() == "x0")
		})
		k := c.send(gateway, transferBetweenRanges())
		c.pass(8 * second)
		c.kill(gateway)
		lift()
		if !k.done || k.err != nil {
			c.fail("the transfer has not committed: %v", k.err)
		}
	})
}

// The gateway is told nothing of its prepares. Recovery commits them, and a sweep lets the ranges forget that.
func TestAGatewayThatFindsNoRecordDoesNotCallThatAnAbort(t *testing.T) {
	runScenario(t, func(p *plan) { threeIdle(p); p.orphanedAfter = second }, func(c *cluster) {
		gateway := c.twoRanges()
		lift := c.drop(func(m world.Message) bool {
			m = unwrap(m)
			return m.Port == host.ReplyPort && m.To == gateway.ID
		})
		c.send(gateway, transferBetweenRanges())
		c.pass(25 * second)
		lift()
	})
}

// Both ranges have prepared, and the gateway then dies. One range has served a later read than the other.
func TestRecoveryCommitsAtTheHighestTimestamp(t *testing.T) {
	runScenario(t, threeIdle, func(c *cluster) {
		gateway := c.twoRanges()
		late := oneOf[base.Key](c.rand, "a0", "x0")
		lift := c.decide(func(m world.Message) (world.Fate, bool) {
			fate := c.intercept(m)
			if q, ok := requestIn(m); ok && q.Kind == rpc.Prepare && q.First() == late {
				fate.Delay = 600 * ms
			}
			return fate, true
		})
		c.send(gateway, transferBetweenRanges())
		c.pass(200 * ms)
		c.kill(gateway)
		c.send(c.running()[0], &order{statements: []statement{scanning(base.Point(late), 0, false)}})
		c.pass(6 * second)
		lift()
	})
}

// Recovery's abort may be of a transaction that committed and was forgotten, so a range must be able to tell it from
// the gateway's own. Here the gateway dies with one of its two prepares lost.
func TestRecoveryMarksItsOutcomesAsItsOwn(t *testing.T) {
	runScenario(t, threeIdle, func(c *cluster) {
		gateway, aborts := c.twoRanges(), 0
		lift := c.drop(func(m world.Message) bool {
			q, ok := requestIn(m)
			if ok && q.Kind == rpc.Resolve && q.Txn.Gateway.Node == gateway.ID && q.Time == 0 {
				aborts++
				if q.Flags&rpc.Recovered == 0 {
					c.fail("n%d passes its abort of %v off as the gateway's", m.From.Node, q.Txn)
				}
			}
			return ok && q.Kind == rpc.Prepare && q.First() == "x0"
		})
		c.send(gateway, transferBetweenRanges())
		c.pass(200 * ms)
		c.kill(gateway)
		c.within(patience, "the attempt is aborted", func() bool { return aborts > 0 })
		lift()
	})
}

// The first copy of a prepare may still take effect after the second has been refused, so that refusal must be logged.
func TestASecondCopyOfAPrepareSaysSo(t *testing.T) {
	runScenario(t, threeIdle, func(c *cluster) {
		gateway := c.twoRanges()
		for _, leaseIsLost := range []bool{false, true} { // with the first copy under way; otherwise it goes unanswered
			copies := 0
			lift := c.drop(func(m world.Message) bool {
				q, ok := requestIn(m)
				if !ok || q.Kind != rpc.Prepare || q.First() != "x0" {
					return false
				}
				copies++
				if copies == 1 && leaseIsLost {
					dropped := codec.AppendSized(nil, &rpc.Reply{ID: q.ID, Status: rpc.Dropped})
					c.node(m.To).process.Send(gateway.ID, host.Live, host.ReplyPort, dropped)
				}
				if copies == 2 && q.Flags&rpc.Resent == 0 {
					c.fail("the second copy of a prepare passes for the first")
				}
				return copies == 1
			})
			c.mustRunTo(nil, gateway, overwriting("a0", "x0"))
			lift()
			c.pass(second)
		}
	})
}

// Recovery would free the rows in the end. But the gateway would never finish the attempt, or would finish it too soon.
func TestAnOutcomeIsSentUntilItIsApplied(t *testing.T) {
	runScenario(t, threeIdle, func(c *cluster) {
		gateway := c.twoRanges()
		for _, turnedAway := range []bool{false, true} { // otherwise the first copy is lost
			copies := 0
			lift := c.drop(func(m world.Message) bool {
				q, ok := requestIn(m)
				if !ok || q.Kind != rpc.Resolve || q.First() != "x0" || m.From.Node != gateway.ID {
					return false
				}
				copies++
				if copies == 1 && turnedAway {
					elsewhere := codec.AppendSized(nil, &rpc.Reply{ID: q.ID, Status: rpc.Elsewhere})
					c.node(m.To).process.Send(gateway.ID, host.Live, host.ReplyPort, elsewhere)
				}
				return copies == 1
			})
			c.mustRunTo(nil, gateway, overwriting("a0", "x0"))
			c.within(3*second, "the outcome is sent again", func() bool { return copies == 2 })
			lift()
			c.pass(2 * second)
		}
	})
}
