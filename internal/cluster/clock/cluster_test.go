package clock

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/sim/world"
)

const (
	ms     = time.Millisecond
	second = time.Second
)

// A cluster runs real services in a made-up world, and checks every promise of Now all the while.
type cluster struct {
	*world.World
	t      *testing.T
	nodes  []*node // by id, less one
	events []string

	gossipLoss float64 // the chance that a node misses a round of gossip
	saveTime   time.Duration

	past     base.Timestamp            // the highest Earliest that any node has seen
	latestIn map[uint32]base.Timestamp // the highest Latest of each clock epoch
	spoke    [Seats]tenure             // the newest that has spoken
	mustRun  []*node                   // these must have time at every check
}

type node struct {
	*Service
	id      base.NodeID
	region  world.Region
	process *world.Process
	ppm     int
	removed bool

	disk       Record
	diskFails  bool
	recovering bool // the stamp page: recovery lasts until the service has stored it
	members    []Node
	noGossip   bool
	last       base.Interval
}

// newCluster starts a founder in us-east.
func newCluster(t *testing.T, seed uint64) *cluster {
	c := &cluster{World: world.New(seed), t: t, saveTime: 2 * ms, latestIn: map[uint32]base.Timestamp{}}
	t.Cleanup(c.Close)
	c.Every(10*ms, func() {
		for _, n := range c.nodes {
			c.check(n)
		}
	})
	c.Every(200*ms, c.gossip)
	c.join(world.USEast)
	return c
}

// settled returns a cluster with the given number of nodes in each region, and its seats spread.
func settled(t *testing.T, seed uint64, perRegion ...int) *cluster {
	c := newCluster(t, seed)
	c.grow(perRegion...)
	c.within(20*second, "the slots spread", c.calm)
	return c
}

// grow has nodes join, in any order, within a second and a half.
func (c *cluster) grow(perRegion ...int) {
	for region, n := range perRegion {
		if region == 0 {
			n-- // the founder
		}
		for range n {
			c.After(c.upTo(1500*ms), func() { c.join(world.Region(region)) })
		}
	}
	c.Run(1500 * ms)
}

func (c *cluster) upTo(d time.Duration) time.Duration {
	return time.Duration(c.Rand().Int64N(int64(d)))
}

func (c *cluster) logEvent(format string, args ...any) {
	c.events = append(c.events, fmt.Sprintf("%9.3f ", c.Now().Seconds())+strings.TrimSpace(fmt.Sprintf(format, args...)))
}

// Write takes the services' logs.
func (c *cluster) Write(line []byte) (int, error) {
	_, text, _ := strings.Cut(string(line), "msg=")
	c.logEvent("%s", text)
	if strings.Contains(text, "differ in rate") {
		c.t.Errorf("bounds on a counter were wrong: %s", text)
	}
	return len(line), nil
}

func (c *cluster) fail(format string, args ...any) {
	c.t.Helper()
	for _, n := range c.up() {
		c.logEvent("n%d in %v: %+v", n.id, n.region, n.Status())
	}
	c.t.Fatalf("at %v: %s\n%s", c.Now(), fmt.Sprintf(format, args...), strings.Join(c.events, "\n"))
}

func (c *cluster) join(region world.Region) *node {
	n := &node{id: base.NodeID(len(c.nodes) + 1), region: region, ppm: (c.Rand().IntN(3) - 1) * MaxRateError}
	c.nodes = append(c.nodes, n)
	n.members = c.members()
	c.start(n)
	return n
}

func (c *cluster) start(n *node) {
	c.logEvent("n%d starts in %v, in doubt: %v", n.id, n.region, n.recovering)
	p, founder := c.Start(n.id, n.region), n.id == 1 && n.process == nil
	p.SetDrift(n.ppm)
	ctx := context.Background()
	s := New(Config{
		Self: p.ID(), Host: p, Network: p, Monotonic: p.Now, Saved: n.disk, Recovering: n.recovering, Founder: founder,
		Members: func() []Node { return n.members },
		Log:     slog.New(slog.NewTextHandler(c, nil)).With("node", n.id),
		Save: func(data Record) error {
			if n.diskFails {
				return errors.New("the disk is full")
			}
			_ = host.Sleep(ctx, p, time.Duration(p.Random()%uint64(c.saveTime)))
			n.disk = data
			return host.Sleep(ctx, p, c.saveTime/10)
		},
	})
	n.process, n.Service, n.last = p, s, base.Interval{}
	p.Listen(func(from base.Process, _ host.Port, message []byte) {
		s.Receive(from, message)
		c.check(n)
	})
	s.Start(ctx)
	p.Go(func() { n.recovering = s.WaitSaved(ctx) != nil })
}

func (c *cluster) kill(nodes ...*node) {
	for _, n := range nodes {
		c.logEvent("n%d is killed", n.id)
		n.process.Crash()
	}
}

// restart restarts processes. With recovering set, it is their machines that restart.
func (c *cluster) restart(doubt bool, nodes ...*node) {
	for _, n := range nodes {
		n.process.Crash()
		n.recovering = n.recovering || doubt
		c.start(n)
	}
}

// wipe replaces a node by an empty one in its region.
func (c *cluster) wipe(n *node) {
	c.kill(n)
	n.removed = true
	c.join(n.region)
}

// isolate cuts some nodes off from all the others.
func (c *cluster) isolate(cut world.Cut, nodes ...*node) {
	c.logEvent("%v are cut off", ids(nodes))
	c.Partition(ids(nodes), ids(without(c.nodes, nodes...)), cut)
}

func (c *cluster) members() (members []Node) {
	for _, n := range c.nodes {
		live := n.process == nil || n.process.Alive() && !n.process.Paused()
		members = append(members, Node{ID: n.id, Region: n.region.String(), Live: live, Removed: n.removed})
	}
	return members
}

func (c *cluster) gossip() {
	members := c.members()
	for _, n := range c.nodes {
		if !n.noGossip && c.Rand().Float64() >= c.gossipLoss {
			n.members = members
		}
	}
}

// check reads a node's time, even during a pause, as the node could the moment that it wakes.
func (c *cluster) check(n *node) {
	if !n.process.Alive() {
		return
	}
	// Now hides a Latest that falls, so the promise is checked on what lies under it.
	raw, ok := n.reading.Load().at(n.process.Now())
	if !ok {
		if slices.Contains(c.mustRun, n) {
			c.fail("n%d has no time", n.id)
		}
		return
	}
	now, _ := n.Now()
	c.past = max(c.past, now.Earliest)
	switch {
	case raw.Latest < c.past:
		c.fail("n%d's Latest is %v below a past timestamp", n.id, c.past.Sub(raw.Latest))
	case now.Earliest < n.last.Earliest || now.Latest < n.last.Latest:
		c.fail("n%d's time went back from %v to %v", n.id, n.last, now)
	case now.Earliest < base.Timestamp(59*time.Minute):
		c.fail("n%d's time is only %v", n.id, now)
	}
	n.last = now
	for i, t := range n.m.holders {
		if !n.m.views[i].speaks(n.process.Now()) {
			continue
		}
		if c.spoke[i].after(t) {
			c.fail("n%d counts n%d for slot %d, for which n%d has spoken", n.id, t.node, i, c.spoke[i].node)
		}
		c.spoke[i] = t
	}
	round := n.m.epoch.round
	c.latestIn[round] = max(c.latestIn[round], now.Latest)
	for earlier := range round {
		if jump := raw.Latest.Sub(c.latestIn[earlier]); jump < ColdJump {
			c.fail("n%d's Latest is only %v beyond one of era %d", n.id, jump, earlier)
		}
	}
}

// within runs until the condition holds, and returns how long that took.
func (c *cluster) within(limit time.Duration, what string, holds func() bool) time.Duration {
	c.t.Helper()
	took, ok := c.wait(limit, holds)
	if !ok {
		c.fail("not within %v: %s", limit, what)
	}
	return took
}

func (c *cluster) wait(limit time.Duration, holds func() bool) (time.Duration, bool) {
	start := c.Now()
	for !holds() {
		if c.Now()-start >= limit {
			return limit, false
		}
		c.Run(min(limit, 20*ms))
	}
	return c.Now() - start, true
}

func (c *cluster) up() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.process.Alive() })
}

func (c *cluster) in(region world.Region) []*node {
	return slices.DeleteFunc(c.up(), func(n *node) bool { return n.region != region })
}

func (n *node) hasTime() bool {
	_, ok := n.Now()
	return ok
}

func (c *cluster) allHaveTime() bool {
	return !slices.ContainsFunc(c.up(), func(n *node) bool { return !n.hasTime() })
}

func (c *cluster) noneHasTime() bool { return !slices.ContainsFunc(c.up(), (*node).hasTime) }

// holders returns each seat's holder, by the newest that any node knows. A wiped node may have
// taken a move to its grave.
func (c *cluster) holders() (holders []*node) {
	for i := range Seats {
		var newest tenure
		for _, n := range c.nodes {
			if wiped := n.removed && !n.process.Alive(); !wiped && n.m.holders[i].after(newest) {
				newest = n.m.holders[i]
			}
		}
		holders = append(holders, c.nodes[newest.node-1])
	}
	return holders
}

func (c *cluster) holderIn(region world.Region) *node {
	holders := c.holders()
	return holders[slices.IndexFunc(holders, func(n *node) bool { return n.region == region })]
}

// calm reports whether every node hears five time servers, as far apart as the running nodes allow.
func (c *cluster) calm() bool {
	holders, up := c.holders(), c.up()
	for _, n := range up {
		if !n.hasTime() || n.m.views.speaking(n.process.Now()).size() < Seats {
			return false
		}
		for i, h := range holders {
			if n.m.holders[i].node != h.id || !h.process.Alive() || h.removed || !h.m.speaking().has(i) {
				return false
			}
		}
	}
	inRegion, onNode := map[world.Region]int{}, map[*node]int{}
	for _, h := range holders {
		inRegion[h.region]++
		onNode[h]++
	}
	regions := map[world.Region]bool{}
	for _, n := range up {
		if !n.removed {
			regions[n.region] = true
		}
	}
	for _, h := range holders {
		for _, n := range up {
			// With fewer than three regions, nodes come first.
			lopsided := inRegion[h.region] > inRegion[n.region]+1 && (len(regions) >= majority || onNode[h] > onNode[n])
			if !n.removed && (lopsided || (h.region == n.region || len(regions) < majority || inRegion[n.region] < 2) && onNode[h] > onNode[n]+1) {
				return false
			}
		}
	}
	return true
}

// excess runs for d, and returns by how much widths exceeded the round trip to a majority of seats.
func (c *cluster) excess(d time.Duration) (mean, worst time.Duration) {
	samples := 0
	for end := c.Now() + d; c.Now() < end; c.Run(37 * ms) {
		for _, n := range c.up() {
			var trips []time.Duration
			for _, h := range c.holders() {
				if h.process.Alive() {
					trips = append(trips, world.RoundTrip(n.region, h.region))
				}
			}
			slices.Sort(trips)
			// Not Now, which holds Latest still, for half the difference, when the interval has just narrowed.
			now, ok := n.reading.Load().at(n.process.Now())
			if !ok {
				c.fail("n%d has no time", n.id)
			}
			over := now.Latest.Sub(now.Earliest) - trips[majority-1]
			mean, worst, samples = mean+over, max(worst, over), samples+1
		}
	}
	return mean / time.Duration(samples), worst
}

func (c *cluster) wantNarrow() {
	c.t.Helper()
	if _, worst := c.excess(3 * second); worst > 2*ms {
		c.fail("a width was %v above the round trip to a majority", worst)
	}
}

func ids(nodes []*node) (ids []base.NodeID) {
	for _, n := range nodes {
		ids = append(ids, n.id)
	}
	return ids
}

func without(nodes []*node, drop ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(drop, n) })
}

// eachSeed runs a scenario under several seeds, and logs the range of the time that it returns.
func eachSeed(t *testing.T, story func(t *testing.T, seed uint64) time.Duration) {
	t.Helper()
	var results []time.Duration
	for seed := range uint64(*scenarioSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { results = append(results, story(t, seed)) })
	}
	if slices.Sort(results); len(results) > 0 && results[len(results)-1] > 0 {
		t.Logf("least %v, median %v, most %v", results[0], results[len(results)/2], results[len(results)-1])
	}
}
