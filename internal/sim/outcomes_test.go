package sim

// Every run ends by demanding that no outcome is left. These scenarios are about dropping one too soon.

import (
	"errors"
	"slices"
	"testing"

	"regionfast/internal/base/codec"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn"
	"regionfast/internal/sim/world"
)

func sweeping(p *plan) { idle(p); p.orphanedAfter, p.limits.Checkpoints = second, 700*ms }

// dropRequests loses the requests that fit, until it is lifted.
func (c *cluster) dropRequests(fits func(*rpc.Request) bool) (lift func()) {
	return c.decide(func(m world.Message) (world.Fate, bool) {
		var q rpc.Request
		m = unwrap(m)
		return world.Fate{Drop: true}, isRequest(m) && codec.Decode(m.Data[1:], &q) == nil && fits(&q)
	})
}

// commitAndCutOff has a gateway's transaction commit in two ranges, and returns once they have forgotten it. The
// gateway has heard of the commit or not, and has told nobody.
func (c *cluster) commitAndCutOff(heard bool) (*node, *call) {
	c.must(c.nodes[0].Cluster().Split, "c")
	c.pin(world.USEast)
	gateway := c.in(world.EUCentral)[0]
	lift := c.dropRequests(func(q *rpc.Request) bool { return q.Kind == rpc.Resolve })
	k := c.send(gateway, &order{whole: true, statements: []statement{adding("a0"), adding("c0")}})
	if c.pass(5 * ms); heard {
		c.within(second, "it commits", func() bool { return k.done })
	}
	mend := c.sever(allButTime, gateway)
	lift()
	c.pass(second)
	c.within(8*second, "the ranges forget", func() bool {
		return !slices.ContainsFunc(c.inspect(), func(r replica.Report) bool { return r.Leads && len(r.Records)+len(r.Outcomes) > 0 })
	})
	mend()
	return gateway, k
}

func TestASweepWaitsForEveryRecord(t *testing.T) {
	runScenario(t, sweeping, func(c *cluster) {
		c.must(c.nodes[0].Cluster().Split, "c")
		c.pin(world.USEast)
		gateway := c.in(world.USWest)[0]
		lift := c.dropRequests(func(q *rpc.Request) bool { return q.Kind == rpc.QueryTxn || q.Kind == rpc.Resolve && q.First() >= "c" })
		c.mustAllCommit([]*node{gateway}, adding("a0"), adding("c0"))
		c.pass(second)
		c.kill(gateway)
		c.pass(8 * second) // in which the first range must not forget what the second has yet to hear
		lift()
	})
}

func TestASweptCommitIsNotReportedAsRefused(t *testing.T) {
	runScenario(t, sweeping, func(c *cluster) {
		_, k := c.commitAndCutOff(false)
		if c.within(patience, "it ends", k.ended); k.err != nil && !errors.Is(k.err, kv.ErrAmbiguous) {
			c.fail("a commit was answered with %v", k.err)
		}
	})
}

func TestASweptCommitIsNotAnnouncedForEver(t *testing.T) {
	runScenario(t, sweeping, func(c *cluster) {
		gateway, _ := c.commitAndCutOff(true)
		committer := gateway.DB().(*txn.Coordinator).Committer()
		c.within(patience, "the gateway lets go", func() bool { return committer.Unsettled() == 0 })
	})
}
