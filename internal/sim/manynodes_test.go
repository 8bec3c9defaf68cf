package sim

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
	"regionfast/internal/sim/world"
)

// With free CPU no simulated cluster chokes. So these tests count what a node sends to keep the cluster together, and
// compare a large cluster with a small one. They have no clients, and none of a random run's checks.
var (
	manyNodes     = flag.Int("many-nodes", 100, "the nodes of the large cluster in TestUpkeepDoesNotGrowWithTheCluster")
	rangesPerNode = flag.Int("ranges-per-node", 3, "the ranges that it makes for each node")
)

// upkeep is what the nodes of a cluster sent in one phase. Rates are for a second.
type upkeep struct {
	took                 time.Duration
	mean, worstSecond    float64 // messages of a node, other than those of its ranges
	busiest              int     // the same, of the node and the second that had most
	bytes                float64 // of those messages, for a node in the whole phase
	directoryBytes       float64 // the directory's part of those
	meanPeers, mostPeers float64 // active ones, in the worst second
	byPort               map[host.Port]float64
}

func (u upkeep) String() string {
	var ports strings.Builder
	for _, port := range slices.Sorted(maps.Keys(u.byPort)) {
		fmt.Fprintf(&ports, " %d:%.0f", port, u.byPort[port])
	}
	return fmt.Sprintf("%3.0f s; messages %4.0f, in the worst second %4.0f, at the busiest node %5d; %5.0f kB; "+
		"active peers %.1f, at most %.0f; by port%s",
		u.took.Seconds(), u.mean, u.worstSecond, u.busiest, u.bytes/1000, u.meanPeers, u.mostPeers, &ports)
}

// countUpkeep runs the cluster for whole seconds, at least so many, and until something holds.
func (c *cluster) countUpkeep(seconds int, until func() bool) upkeep {
	u := upkeep{byPort: map[host.Port]float64{}}
	running := c.running()
	share := 1 / float64(len(running))
	sent := map[base.NodeID]int{}
	c.Intercept = func(m world.Message) world.Fate {
		if m.To != m.From.Node && m.Port < host.ShardPort {
			sent[m.From.Node]++
			u.byPort[m.Port] += share
			u.bytes += float64(len(m.Data)) * share
		}
		if m.Port == host.DirectoryPort {
			u.directoryBytes += float64(len(m.Data)) * share
		}
		return world.Fate{}
	}
	defer func() { c.Intercept = nil }()
	for ; u.took < time.Duration(seconds)*second || until != nil && !until(); u.took += second {
		if u.took > 10*time.Minute {
			panic("the phase does not end")
		}
		clear(sent)
		c.Run(second)
		var messages, peers float64
		for _, n := range running {
			active := float64(n.Stats().ActivePeers)
			messages += float64(sent[n.ID]) * share
			peers += active * share
			u.busiest = max(u.busiest, sent[n.ID])
			u.mostPeers = max(u.mostPeers, active)
		}
		u.mean += messages
		u.worstSecond = max(u.worstSecond, messages)
		u.meanPeers = max(u.meanPeers, peers)
	}
	u.mean /= u.took.Seconds()
	for port := range u.byPort {
		u.byPort[port] /= u.took.Seconds()
	}
	return u
}

// hasHealthyRanges reports whether one node sees at least so many ranges, all of them healthy and in place.
func (c *cluster) hasHealthyRanges(count int) bool {
	ranges := c.nodes[len(c.nodes)-1].Cluster().Ranges()
	return len(ranges) >= count &&
		!slices.ContainsFunc(ranges, func(r kv.RangeStatus) bool { return !r.Healthy })
}

// formCrowd starts a cluster with so many nodes, and returns once all are ready.
func formCrowd(t *testing.T, nodes int) *cluster {
	p := &plan{
		limits: replica.DefaultLimits, deadAfter: time.Hour, orphanedAfter: time.Minute, syncTime: ms, hotRows: 1,
	}
	p.limits.MergeAfter = 0
	w := world.New(*first)
	c := &cluster{World: w, plan: p, rand: w.Rand(), rules: newRules()}
	c.dice, c.wear, w.Conditions = c.rand, c.rand, calm
	t.Cleanup(func() {
		for _, n := range c.running() {
			c.unclosed = append(c.unclosed, n.rows)
		}
		w.Close()
		c.closeStores()
	})
	founder := membership.Founder(membership.Member{Region: world.USEast.String(), Address: "founder"})
	c.addNode(founder, world.USEast, []membership.Member{founder}, identity{})
	c.Run(3 * second)
	var regions []world.Region
	for i := 1; i < nodes; i++ {
		regions = append(regions, world.Region(i%world.Regions))
	}
	c.join(regions, "")
	c.countUpkeep(1, func() bool {
		return len(c.nodes) == nodes && !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.Ready() }) &&
			c.hasHealthyRanges(1) && c.spread(c.nodes[0].Clock().Status().Seats)
	})
	return c
}

// makeRanges does as the benchmark does. Each of two tables has a home for each fifth, which is then split.
func (c *cluster) makeRanges(count int) (done func() bool) {
	const spans = 2 * world.Regions
	key := func(span, i int) base.Key { return base.Key(fmt.Sprintf("k%02d/%05d", span, i)) }
	n, left := c.nodes[1], spans
	for span := range spans {
		n.process.Go(func() {
			keys := make([]base.Key, count/spans)
			for i := range keys {
				keys[i] = key(span, i)
			}
			whole, home := base.Span{Start: key(span, 0), End: key(span+1, 0)}, world.Region(span%world.Regions)
			for n.Cluster().SetHome(context.Background(), whole, home.String()) != nil ||
				n.Cluster().Split(context.Background(), keys) != nil {
			}
			left--
		})
	}
	return func() bool { return left == 0 && c.hasHealthyRanges(count/spans*spans) }
}

var upkeepPhases = []string{"while ranges are made", "at rest", "in a loss", "in a return"}

func upkeepOf(t *testing.T, nodes int) (phases []upkeep) {
	c := formCrowd(t, nodes)
	note := func(u upkeep) {
		t.Logf("%4d nodes %-22s %v", nodes, upkeepPhases[len(phases)]+":", u)
		phases = append(phases, u)
	}
	note(c.countUpkeep(1, c.makeRanges(nodes**rangesPerNode)))
	c.Run(5 * second)
	note(c.countUpkeep(3, nil))
	for _, n := range c.in(world.USEast) {
		c.kill(n)
	}
	note(c.countUpkeep(6, nil))
	c.startAll()
	note(c.countUpkeep(6, func() bool { return c.hasHealthyRanges(1) }))
	if c.err != nil {
		t.Fatal(c.err)
	}
	return phases
}

func TestUpkeepDoesNotGrowWithTheCluster(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	nodes := *manyNodes
	small, large := upkeepOf(t, 25), upkeepOf(t, nodes)
	// That is about ten entries for each range, and their copies for active peers.
	if made := large[0].directoryBytes / float64(nodes**rangesPerNode); made > 2400 {
		t.Errorf("a node is sent %.0f bytes of the directory for each new range", made)
	}
	for i, phase := range upkeepPhases {
		// A node that moves ranges has the peers of about six buckets, however many there are.
		if large[i].mostPeers > 40 {
			t.Errorf("%s, a node has %.0f active peers", phase, large[i].mostPeers)
		}
		if large[i].mean > 1.75*small[i].mean {
			t.Errorf("%s, a node sends %.0f messages a second, and %.0f among 25", phase, large[i].mean, small[i].mean)
		}
	}
}

// Messages take so long that some nodes miss each other, while others still reach both.
func TestAFullNetworkIsNotFilledFurther(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const nodes, seconds = 70, 10
	c := formCrowd(t, nodes)
	c.countUpkeep(1, c.makeRanges(nodes))
	sent := map[host.Port]int{}
	c.Intercept = func(m world.Message) world.Fate {
		if m.To == m.From.Node {
			return world.Fate{}
		}
		sent[m.Port]++
		return world.Fate{Delay: 200*ms + time.Duration(m.From.Node%10+m.To%10)*30*ms}
	}
	c.Run(seconds * second)
	for port, most := range map[host.Port]int{host.LivenessPort: 220, host.DetourPort: 25} {
		if each := sent[port] / nodes / seconds; each > most {
			t.Errorf("a node sends %d messages a second to port %d", each, port)
		}
	}
	c.Intercept = nil
	c.within(30*second, "all ranges are healthy", func() bool { return c.hasHealthyRanges(1) })
}
