package sim

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

// rates is a table that is seldom written. It has a range of its own, and few rows.
var rates = base.Span{Start: "r", End: "s"}

func (c *cluster) anyRate() base.Key { return oneOf[base.Key](c.rand, "r0", "r1", "r2") }

// payAtRate relies on the rates in some way, and mostly writes an account.
func payAtRate(c *cluster, o *order) {
	o.prompt = !c.oneIn(4)
	lookUp := oneOf(c.rand,
		doing(kv.Op{Key: c.anyRate()}), scanning(rates, 0, false), changing(false, c.anyRate(), &row.Delta{}))
	write := oneOf(c.rand, overwriting(c.anyAccount()), updating(c.anyAccount(), kv.Lock, kv.Wait))
	o.statements = oneOf(c.rand, []statement{lookUp, write}, []statement{lookUp, write}, []statement{write, lookUp})
	if c.oneIn(4) {
		o.readOnly = true
		o.statements = []statement{scanning(rates, 0, false)}
	}
}

// changingRates returns a program that changes a rate every few seconds, and otherwise pays.
func changingRates() program {
	var next time.Duration
	return func(c *cluster, o *order) {
		if c.Now() < next {
			payAtRate(c, o)
			return
		}
		next = c.Now() + c.upTo(8*second)
		change := oneOf(c.rand, overwriting(c.anyRate()), overwriting(c.anyRate()), deleting(c.anyRate()))
		o.statements = []statement{change}
	}
}

func runWithReadLeases(seed uint64) Result {
	p := randomPlan(seed)
	p.limits.ReadLeaseAfter = []time.Duration{1, 100 * ms, second}[seed%3]
	p.clients = max(p.clients, 10)
	pay := changingRates()
	for range 2 * len(p.programs) {
		p.programs = append(p.programs, pay)
	}
	apart := func(c *cluster) {
		c.splitAt(c.nodes[0], rates.Start, rates.End)
		c.pass(3 * second)
	}
	p.episodes = append([]episode{apart}, p.episodes...)
	return run(seed, p)
}

// TestReadLeasesAmongOtherTransactions takes -seeds and -first, and runs a quarter as many as TestSeeds.
func TestReadLeasesAmongOtherTransactions(t *testing.T) { runSomeSeeds(t, runWithReadLeases) }

// leaseRates puts the rates in us-east and the accounts in eu-central. It returns that node, once it has a lease.
func (c *cluster) leaseRates() *node {
	far := c.pin(world.EUCentral)
	c.mustAllCommit([]*node{c.pinSpan(rates, world.USEast)}, overwriting("r0"))
	c.pass(4 * second)
	for range 3 {
		c.within(patience, "a payment commits", allCommitted(c.sendLearning(far, doing(kv.Op{Key: "r0"}), adding("a0"))))
	}
	c.pass(200 * ms)
	return far
}

func TestASeldomWrittenRangeIsReadWithNoTrip(t *testing.T) {
	runCountingTrips(t, idle, func(c *cluster) {
		far := c.leaseRates()
		began := c.Now()
		promptly := func(*session) error {
			if took := c.Now() - began; took > 2*ms+c.witnessTrip(far) {
				c.fail("the reads took %v", took)
			}
			return nil
		}
		pay := c.sendLearning(far, changing(true, "r0", &row.Delta{}), scanning(rates, 0, false), promptly, adding("a0"))
		c.within(110*ms+c.witnessTrip(far), "it commits as if it had not read", allCommitted(pay))
		c.within(1300*ms, "a writer outwaits the lease", allCommitted(c.sendLearning(far, overwriting("r0"))))
	})
}

// The payment's prepare is on its way while its lease runs out, and the rate changes.
func TestACommitDoesNotOutlastItsReadLease(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		far := c.leaseRates()
		near := c.in(world.USEast)[0]
		west := c.pinSpan(base.Prefix("b"), world.USWest)
		c.within(patience, "a payment commits", allCommitted(c.sendLearning(far, doing(kv.Op{Key: "r0"}), adding("a0"))))
		held := true
		c.filters = append(c.filters, &filter{ids([]*node{far}), func(m world.Message) bool {
			return held && m.From.Node == far.ID && m.To == west.ID && isRequest(unwrap(m))
		}})
		pay := c.sendLearning(far, doing(kv.Op{Key: "r0"}), overwriting("b0"))
		c.pass(100 * ms)
		change := c.sendLearning(near, doing(kv.Op{Key: "b0"}), overwriting("r0"))
		c.within(patience, "the rate changes", allCommitted(change))
		held = false
		c.within(patience, "the payment ends", func() bool { return pay.done })
		if pay.err == nil {
			c.fail("it has committed at the old rate")
		}
	})
}

// The two can still tell the time, and the other three elect a leaseholder, which changes the rate.
func TestACutOffLeaseholderStopsGrantingReadLeases(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		far := c.leaseRates()
		c.sever(allButTime, far, c.in(world.USEast)[0])
		c.keepSendingOneOf(far, c.Now()+5*second, func() *order {
			return &order{statements: []statement{pausing(20 * ms), doing(kv.Op{Key: "r0"})}, timeout: second}
		})
		c.within(patience, "the rate changes", allCommitted(c.sendLearning(c.in(world.USWest)[0], overwriting("r0"))))
		c.pass(3 * second)
	})
}
