package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/network/transport"
	"regionfast/internal/sim/history"
	"regionfast/internal/sim/world"
)

// Result is what came of one seed.
type Result struct {
	Err    error  // the first violation or panic
	Events string // the faults, in order
	Hash   uint64 // of every step

	Took                       time.Duration // in made-up time
	Steps                      uint64
	Committed, Failed, Unknown int
	Recoveries                 []time.Duration // from the loss of a region
	Paths                      Paths
	Reshaped
}

// Run runs one seed. Any number may run at once.
func Run(seed uint64) Result { return run(seed, randomPlan(seed)) }

func run(seed uint64, p *plan) (result Result) {
	w := world.New(seed)
	c := &cluster{World: w, plan: p, rand: w.Rand(), rules: newRules(), wire: wire{
		groupMembers: map[base.TxnID][]*history.Txn{}, memberRuns: map[kv.FullTxn]*history.Txn{},
		attempts: map[base.TxnID][]*history.Txn{}, outcomes: map[base.TxnID]base.Timestamp{},
		acknowledged: map[*history.Txn]base.Timestamp{}, asked: map[uint64]*rpc.Request{},
		preparedIn: map[uint64]base.RangeID{},
	}}
	c.dice = rand.New(rand.NewPCG(seed, 4))
	c.wear = rand.New(rand.NewPCG(seed, 5))
	w.Conditions = calm
	w.Intercept = c.intercept
	w.HoldsUnhurried = p.holdsUnhurried
	w.Links = world.Links{BytesPerSecond: p.bandwidth, MaxMessage: transport.MaxMessage, MaxQueued: transport.QueueLimit}
	defer func() {
		if cause := recover(); cause != nil && cause != (stopped{}) {
			c.fail("panic: %v\n%s", cause, debug.Stack())
		}
		result = c.result()
		for _, n := range c.running() {
			c.unclosed = append(c.unclosed, n.rows)
		}
		w.Close()
		c.closeStores()
	}()

	c.found()
	c.startClients()
	if c.bursts {
		c.startBursts()
	}
	if c.followsChanges {
		c.followChanges()
	}
	for _, episode := range c.episodes {
		c.pass(c.upTo(second))
		episode(c)
	}
	c.finish()
	return result
}

// found starts the cluster and loads it. The faults begin while replicas and seats are still spreading.
func (c *cluster) found() {
	c.logEvent("limits %+v, dead after %v, syncs take %v", c.limits, c.deadAfter, c.syncTime)
	regions := c.plan.nodes
	founder := membership.Founder(membership.Member{Region: regions[0].String(), Address: "founder"})
	c.addNode(founder, regions[0], []membership.Member{founder}, identity{})
	c.Every(lookEvery, func() {
		c.lowestLatest()
		c.checkLeases()
	})
	c.within(patience, "the founder is ready", c.nodes[0].Ready)

	for range c.hotRows {
		c.hot = append(c.hot, c.anyAccount())
	}
	var all, splits []base.Key
	for i := range groups * perGroup {
		all = append(all, account(i))
	}
	for range c.splits {
		splits = append(splits, oneOf(c.rand, c.key(), c.key(), c.key(), "k"))
	}
	c.mustCommit(overwriting(all...))
	c.command(func(ctx context.Context, n *node) error { return n.Cluster().Split(ctx, splits) }, func() {})
	alone := c.nodes[0].disk.synced()
	c.join(regions[1:], "")
	c.within(patience, "the nodes join", func() bool { return c.joining == 0 })
	c.pass(1200*ms + c.upTo(2*second))
	for _, n := range c.nodes {
		n.backup = n.disk.synced()
		if n.ID == membership.FounderID && c.dice.IntN(2) == 0 {
			n.backup = alone
		}
		n.earlier = n.backup
	}
}

func (c *cluster) mustCommit(statements ...statement) {
	var k *call
	c.within(patience, "a transaction commits", func() bool {
		if k == nil || k.ended() && (!k.done || k.err != nil) { // its node may have died
			k = c.send(oneOf(c.rand, c.nodes...), &order{statements: statements})
		}
		return k.done && k.err == nil
	})
}

// finish lets the cluster come to rest, and checks it and the history.
func (c *cluster) finish() {
	c.pass(c.upTo(2 * second))
	c.closing = true
	c.within(patience, "every transaction ends", func() bool {
		return !slices.ContainsFunc(c.calls, func(k *call) bool { return k != nil && !k.ended() })
	})
	c.settle()
	c.mustCommit(scanning(base.Span{Start: "!", End: base.MaxKey}, 0, false))
	var reports []replica.Report
	c.within(patience, "the cluster comes to rest", func() bool {
		c.pass(400 * ms)
		reports = c.inspect()
		return c.quiet(reports)
	})
	c.within(patience, "every credit is returned", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.Stats().AdmissionCredits != 0 })
	})
	// One checkpoint finds them, and the next after the sweep drops them.
	c.within(patience+2*c.limits.Checkpoints, "the outcomes of dead gateways are collected", func() bool {
		reports = c.inspect()
		return c.quiet(reports) && !slices.ContainsFunc(reports, func(r replica.Report) bool { return len(r.Outcomes) > 0 })
	})
	for _, n := range c.nodes {
		if count := n.Stats().UnreadableMessages; count > 0 {
			c.fail("%v could not parse %d messages", n, count)
		}
	}
	if c.lossy {
		c.checkAgreement(reports)
		return
	}
	order, err := history.Check(c.txns)
	if err == nil {
		err = c.checkWire(order)
	}
	if err == nil {
		err = c.checkRows(reports, order)
	}
	if err == nil && c.followsChanges {
		err = c.checkChanges(order)
	}
	if err != nil {
		c.fail("%w", err)
	}
}

func (c *cluster) result() Result {
	for _, n := range c.running() {
		c.tally(n)
	}
	r := Result{Events: strings.Join(c.events, "\n"), Hash: c.Hash(), Took: c.Now(), Steps: c.Steps(), Recoveries: c.recoveries, Reshaped: c.reshaped}
	r.Paths = c.paths
	if c.err != nil {
		r.Err = fmt.Errorf("at %v: %w", c.Now().Round(ms), c.err)
	}
	var counts [3]int
	for _, t := range c.txns {
		counts[t.Outcome]++
	}
	r.Committed = counts[history.Committed]
	r.Failed = counts[history.Failed]
	r.Unknown = counts[history.Unknown]
	return r
}
