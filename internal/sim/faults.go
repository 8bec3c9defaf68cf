package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// weather is the faults in force.
type weather struct {
	dice            *rand.Rand // for the fates of messages, so that one more message does not reshuffle the faults
	wear            *rand.Rand // likewise, for what a crash leaves on a disk
	repeats, strays float64    // the chances that any message is repeated, and that a request or reply is lost or very late
	filters         []*filter
	undo            []*func()
	recoveries      []time.Duration // from the loss of a region
	timingRecovery  bool            // mustRecover is waiting
	wiping          bool            // disks are being lost and rebuilt
	// Until the cluster has removed a wiped node, it cannot tell that from one that is cut off. Were others to lose
	// power meanwhile, a range would rightly wait for an operator.
	powerStaysOn bool
	aimedAt      *node                     // the next fault's victim
	onElected    func(*node, base.RangeID) // or nil; it is called by the new leader, so it must stop no node
}

// A fault does one thing to the cluster, and sees to its end.
type fault func(*cluster)

var faults = []fault{
	killSome, killSome, killAll, rebootSome, blackout, pauseSome, isolateSome, cutOneWay, bridge, cutLinks, cutTraffic, cutTraffic,
	badNetwork, strayRequests, stallDisk, slowDisk, fillDisk, split, moveHome, drain, grow, shrink, dropTable,
}

// spell returns how long a fault lasts: under a lease, about one, or well over.
func (c *cluster) spell() time.Duration {
	return c.upTo(oneOf(c.rand, 300*ms, 3*second, 3*second, 7*second))
}

// later calls undo after a spell, or at the end of the episode if that is sooner.
func (c *cluster) later(undo func()) {
	c.undo = append(c.undo, &undo)
	c.After(c.spell(), func() { once(&undo) })
}

func once(do *func()) {
	if f := *do; f != nil {
		*do = nil
		f()
	}
}

func (c *cluster) heal() {
	c.logEvent("every fault ends")
	for _, undo := range c.undo {
		once(undo)
	}
	c.undo = nil
	c.aimedAt = nil
}

// victim returns a node, and more often one with a lease.
func (c *cluster) victim() *node {
	n := oneOf(c.rand, c.nodes...)
	if aimed := c.aimedAt; aimed != nil && slices.Contains(c.nodes, aimed) {
		n = aimed
		c.aimedAt = nil
	} else if c.oneIn(2) {
		n = c.leaseholder(c.key())
	}
	return n
}

// leaseholder returns the node that another one takes for the holder of a key's lease, or else that one.
func (c *cluster) leaseholder(key base.Key) *node {
	asked := oneOf(c.rand, c.nodes...)
	for _, r := range asked.Cluster().Ranges() {
		if n := c.node(r.Leaseholder); n != nil && r.Span.Contains(key) {
			return n
		}
	}
	return asked
}

// victims returns one node, a few, or a region.
func (c *cluster) victims() []*node {
	first := c.victim()
	if c.oneIn(6) {
		return c.in(first.region)
	}
	victims := []*node{first}
	for range oneOf(c.rand, 0, 0, 0, 1, 1, 2) {
		if n := c.victim(); !slices.Contains(victims, n) {
			victims = append(victims, n)
		}
	}
	return victims
}

func (c *cluster) in(region world.Region) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.region != region })
}

func (c *cluster) restart(stop func(*node), nodes []*node) {
	for _, n := range nodes {
		stop(n)
		c.later(func() { c.start(n) })
	}
}

func killSome(c *cluster) { c.restart(c.kill, c.victims()) }
func killAll(c *cluster)  { c.restart(c.kill, c.nodes) }

func rebootSome(c *cluster) {
	if !c.powerStaysOn {
		c.restart(c.cutPower, c.victims())
	}
}

func blackout(c *cluster) {
	if !c.powerStaysOn {
		c.restart(c.cutPower, c.nodes)
	}
}

func pauseSome(c *cluster) {
	for _, n := range c.victims() {
		c.logEvent("%v is paused", n)
		p := n.process
		p.Pause()
		c.later(func() {
			c.logEvent("%v goes on", n)
			p.Resume()
		})
	}
}

// cut stops messages from some nodes to others, and back too if both.
func (c *cluster) cut(from, to []*node, both bool) {
	set, how := c.CutOneWay, oneOf(c.rand, world.Drop, world.Hold)
	if both {
		set = c.Partition
	}
	c.logEvent("%v cannot reach %v (both ways: %t, held: %t)", from, to, both, how == world.Hold)
	set(ids(from), ids(to), how)
	c.later(func() {
		c.logEvent("%v reach %v again", from, to)
		set(ids(from), ids(to), world.Open)
	})
}

func isolateSome(c *cluster) {
	victims := c.victims()
	c.cut(victims, without(c.nodes, victims...), true)
}

func cutOneWay(c *cluster) {
	a := c.victims()
	b := without(c.nodes, a...)
	if c.oneIn(2) {
		a, b = b, a
	}
	c.cut(a, b, false)
}

// bridge leaves one node that reaches both sides.
func bridge(c *cluster) {
	middle := oneOf(c.rand, c.nodes...)
	victims := without(c.victims(), middle)
	c.cut(victims, without(without(c.nodes, middle), victims...), true)
}

func cutLinks(c *cluster) {
	for range 1 + c.rand.IntN(4) {
		c.cut([]*node{c.victim()}, []*node{c.victim()}, c.oneIn(2))
	}
}

// filter drops one kind of traffic between some nodes and all the others. Each class has its own connections,
// so one can fail alone; and a node that still has time when all else is cut is the one most tempted to serve.
type filter struct {
	nodes []base.NodeID
	kind  func(world.Message) bool
}

func (f *filter) drops(m world.Message) bool {
	return slices.Contains(f.nodes, m.From.Node) != slices.Contains(f.nodes, m.To) && f.kind(m)
}

func allButTime(m world.Message) bool  { return m.Port != host.ClockPort }
func onlyTime(m world.Message) bool    { return m.Port == host.ClockPort }
func live(m world.Message) bool        { return m.Class == host.Live }
func bulk(m world.Message) bool        { return m.Class == host.Bulk }
func replication(m world.Message) bool { return m.Port >= host.ShardPort && !isRequest(m) }

// sever sets a filter, and returns what lifts it.
func (c *cluster) sever(kind func(world.Message) bool, nodes ...*node) (lift func()) {
	f := &filter{ids(nodes), kind}
	c.logEvent("%v are cut off from some traffic", nodes)
	c.filters = append(c.filters, f)
	return func() {
		c.logEvent("%v get that traffic again", nodes)
		c.filters = slices.DeleteFunc(c.filters, func(other *filter) bool { return other == f })
	}
}

func cutTraffic(c *cluster) {
	c.later(c.sever(oneOf(c.rand, allButTime, allButTime, allButTime, onlyTime, live, bulk, replication), c.victims()...))
}

var calm = world.Conditions{Jitter: ms}

func badNetwork(c *cluster) {
	c.Conditions = world.Conditions{
		Jitter: oneOf(c.rand, ms, 30*ms, 200*ms), Loss: oneOf(c.rand, 0, 0.02, 0.2), Lag: oneOf(c.rand, 0, 0, 20*ms),
		Late: oneOf(c.rand, 0, 0.02, 0.2), LateBy: oneOf(c.rand, 100*ms, second, 6*second),
	}
	c.repeats = oneOf(c.rand, 0, 0.02, 0.2)
	c.logEvent("the network is bad: %+v, repeats %v", c.Conditions, c.repeats)
	c.later(func() { c.Conditions, c.repeats = calm, 0 })
}

// strayRequests spares Raft and liveness, so that the ranges move on while a copy of a request is out there.
func strayRequests(c *cluster) {
	c.logEvent("requests go astray")
	c.strays = oneOf(c.rand, 0.05, 0.2)
	c.later(func() { c.strays = 0 })
}

func stallDisk(c *cluster) {
	for _, n := range c.victims() {
		n.stalledUntil = c.Now() + min(c.spell(), 4*second)
		c.logEvent("%v's disk stalls until %v", n, n.stalledUntil)
	}
}

// slowDisk often lasts long enough to make its victims sick.
func slowDisk(c *cluster) {
	for _, n := range c.victims() {
		n.slowSyncs = oneOf(c.rand, 100*ms, 500*ms, 1800*ms)
		c.logEvent("%v's syncs take %v longer", n, n.slowSyncs)
		c.later(func() { n.slowSyncs = 0 })
	}
}

func fillDisk(c *cluster) {
	n := c.victim()
	c.logEvent("%v's disk is full", n)
	run := n.Core
	run.SetDiskFull(true)
	c.later(func() { run.SetDiskFull(false) })
}

// operate runs a command once, and often strikes the leaseholder of a key while that is under way.
func (c *cluster) operate(key base.Key, command func(context.Context, *node)) {
	n := oneOf(c.rand, c.nodes...)
	n.process.Go(func() { command(context.Background(), n) })
	if c.oneIn(2) {
		c.aimedAt = c.leaseholder(key)
		c.pass(c.upTo(400 * ms))
		oneOf(c.rand, c.faults...)(c)
	}
}

// maxRanges keeps a run cheap.
const maxRanges = 8

func (c *cluster) crowded() bool { return len(rangesOfRows(c.nodes[0])) >= maxRanges }

// rangesOfRows leaves out the ranges for attestations, which the nodes make by themselves.
func rangesOfRows(n *node) []kv.RangeStatus {
	attests := func(r kv.RangeStatus) bool { return r.Span.Start >= rpc.FirstAttestationKey }
	return slices.DeleteFunc(n.Cluster().Ranges(), attests)
}

func split(c *cluster) {
	if keys := []base.Key{c.key(), c.key()}[:1+c.rand.IntN(2)]; !c.crowded() {
		c.logEvent("a split at %q", keys)
		c.operate(keys[0], func(ctx context.Context, n *node) { _ = n.Cluster().Split(ctx, keys) })
	}
}

func moveHome(c *cluster) {
	span := c.span()
	region := oneOf(c.rand, c.nodes...).Region
	if c.crowded() || c.oneIn(2) {
		span = oneOf(c.rand, c.nodes[0].Cluster().Ranges()...).Span
	}
	c.logEvent("%v is to live in %s", span, region)
	c.operate(span.Start, func(ctx context.Context, n *node) { _ = n.Cluster().SetHome(ctx, span, region) })
}

// drain restarts a node gently, unless the episode ends first.
func drain(c *cluster) {
	n := c.victim()
	c.logEvent("%v drains", n)
	p := n.process
	run := n.Core
	restart := func() {
		if p.Alive() {
			c.kill(n)
			c.start(n)
		}
	}
	c.undo = append(c.undo, &restart)
	p.Go(func() {
		_ = run.Drain(context.Background())
		c.After(0, func() { once(&restart) })
	})
}

func grow(c *cluster) {
	if region := world.Region(c.rand.IntN(world.Regions)); len(c.nodes)+c.joining < len(c.plan.nodes)+2 {
		c.logEvent("a node is to join in %v", region)
		c.join([]world.Region{region}, "")
	}
}

func shrink(c *cluster) {
	if c.leaving == nil && !c.wiping && len(c.nodes) > placement.Copies {
		c.decommission(c.victim())
	}
}
