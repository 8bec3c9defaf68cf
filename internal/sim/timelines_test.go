package sim

import (
	"context"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/fork"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/disk/syncstamp"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// image is all that a machine has stored at one moment.
type image struct {
	disk      folder
	syncStamp *syncstamp.Page
	identity  identity
	joined    []membership.Member
}

func (c *cluster) imageOf(n *node) image {
	c.logEvent("an image is taken of %v", n)
	page := new(syncstamp.Page)
	if run, syncs := n.log.Stamp(); run != 0 {
		syncstamp.New(page, run).Note(run, syncs)
	}
	return image{n.disk.written(), page, n.identity, n.joined}
}

func (c *cluster) putBack(n *node, i image) {
	c.kill(n)
	c.logEvent("%v is put back to its image", n)
	n.disk, n.syncStamp, n.identity, n.joined = i.disk.written(), i.syncStamp, i.identity, i.joined
}

// growUnderFaults grows a cluster of one or two to three or five, and returns an image of the founder from some moment
// before the end of that. No disk goes back meanwhile, so no folder may be taken for an old copy.
func (c *cluster) growUnderFaults() (early image) {
	founder := c.nodes[0]
	early = c.imageOf(founder)
	c.churn(c.Now() + 10*second)
	if c.oneIn(2) {
		c.severFor(c.upTo(8*second), bulk, founder)
	}
	regions := []world.Region{world.USEast, world.USCentral, world.USWest, world.EUWest, world.EUCentral}
	c.join(regions[len(c.nodes):oneOf(c.rand, 3, 5)], "")
	imageAt := c.rand.IntN(8)
	for step := range 6 {
		c.pass(c.upTo(3 * second))
		if step == imageAt {
			early = c.imageOf(founder)
		}
		stop := oneOf(c.rand, c.kill, c.cutPower, func(*node) {})
		for _, n := range slices.Clone(c.nodes) {
			if c.oneIn(3) {
				stop(n)
			}
		}
		c.startAll()
	}
	c.within(patience, "the nodes join", func() bool { return c.joining == 0 })
	c.settle()
	for _, n := range c.nodes {
		if len(n.verdicts) > 0 {
			c.fail("%v has only been restarted, and was taken for an old copy", n)
		}
	}
	return early
}

// eachGrowth takes -seeds and -first, and runs a tenth as many as TestSeeds, from a cluster of some size.
func eachGrowth(t *testing.T, size int, change func(*plan), script episode) {
	slowtest.Skip(t)
	runScenarioUnder(t, *first, (*seeds+9)/10, func(p *plan) {
		p.handshakes, p.nodes, p.limits.MergeAfter = true, p.nodes[:size], 200*ms
		change(p)
	}, script)
}

// The clients' whole history is checked, so nothing may be lost, and no operator is needed.
func TestAGrownClusterTakesBackAnyCopyOfItsFounder(t *testing.T) {
	for size := 1; size <= 2; size++ {
		eachGrowth(t, size, func(p *plan) { p.clients = 3 }, func(c *cluster) {
			founder := c.nodes[0]
			c.putBack(founder, c.growUnderFaults())
			c.cutPower(founder)
			if c.oneIn(3) {
				for _, n := range c.nodes {
					c.cutPower(n)
				}
			}
			c.startAll()
			c.settle()
		})
	}
}

// forkAlone has a founder that has been put back commit some rows, out of everybody's reach, and reports whether
// it could. It then splits at some keys. It is left as a snapshot that was resumed and then lost power, which has taken no
// step of its timeline.
func (c *cluster) forkAlone(founder *node, early image, splits ...base.Key) (forked bool) {
	c.forced = true // the rules of Raft do not hold across two histories
	c.Partition(ids(c.nodes[:1]), ids(c.nodes[1:]), world.Drop)
	c.putBack(founder, early)
	c.pass(second)       // until what the others have sent is lost
	c.handshakes = false // so that it waits for no step to be stored, as in 0.1.0, or beside a node that has missed the growth
	c.start(founder)
	c.handshakes = true
	all := c.nodes
	c.nodes, c.forking = all[1:], founder.ID // nor do those of time
	defer func() { c.nodes, c.forking = all, 0 }()
	timelines := founder.log.Note("timelines")
	c.pass(second)
	_ = founder.Clock().Force() // a resumed process has its time already
	c.pass(6 * second)
	for range 10 { // so that its log may be the longer one
		k := c.send(founder, &order{statements: []statement{overwriting("forked")}})
		c.pass(100 * ms)
		forked = forked || k.done && k.err == nil
	}
	for _, key := range splits {
		founder.process.Go(func() { _ = founder.Cluster().Split(context.Background(), []base.Key{key}) })
		c.pass(second)
	}
	founder.log.SetNote("timelines", timelines)
	founder.process.Go(func() { _ = founder.Sync(context.Background()) })
	c.pass(second)
	c.cutPower(founder)
	return forked
}

func TestNoRowOfAResumedFounderReachesAGrownCluster(t *testing.T) {
	eachGrowth(t, 1, func(p *plan) { p.clients, p.lossy = 0, true }, func(c *cluster) {
		founder := c.nodes[0]
		early := c.growUnderFaults()
		c.mustAllCommit([]*node{founder}, overwriting("new"))
		forked := c.forkAlone(founder, early)
		c.Heal()

		c.start(founder)
		c.pass(5 * second)
		if forked && !slices.Contains(founder.verdicts, fork.Outgrown) {
			c.fail("the founder has kept the data of its own history")
		}
		c.settle()
		c.mustAllCommit(c.nodes, func(s *session) error {
			ops, err := s.do(kv.Op{Key: "new"}, kv.Op{Key: "forked"})
			if err == nil && (ops[0].Row == nil || ops[1].Row != nil) {
				c.fail("the cluster's own row is %q, and the fork's is %q", ops[0].Row, ops[1].Row)
			}
			return err
		})
	})
}

// The right half has no other voter, so the founder keeps its folder. The left half has, and must stay as they have it.
func TestNoRowOfAResumedFounderReachesARangeThatHasSpread(t *testing.T) {
	others := []world.Region{world.USCentral, world.USWest}
	for name, story := range map[string]struct {
		joiners            []world.Region
		splits, forkSplits []base.Key
	}{
		"to two voters":                  {joiners: others[:1]},
		"to three":                       {joiners: others},
		"and has split":                  {joiners: others, splits: []base.Key{"d"}},
		"and the fork has split":         {joiners: others, forkSplits: []base.Key{"e"}},
		"and both have split":            {others, []base.Key{"d"}, []base.Key{"e", "k"}},
		"and the fork has split often":   {joiners: others, forkSplits: []base.Key{"b", "c", "d", "e", "f", "g", "h", "i", "j", "k"}},
		"to two, and the fork has split": {joiners: others[:1], forkSplits: []base.Key{"e"}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *plan) { loneAndLossy(p); p.handshakes = true }, func(c *cluster) {
				c.forkAmidGrowth(story.joiners, story.splits, story.forkSplits)
			})
		})
	}
}

// splitOffAPort gives a lone founder's last keys a range whose port is not the first range's, so that it can be kept from
// spreading.
func (c *cluster) splitOffAPort() (right host.Port) {
	founder := c.nodes[0]
	right = rpc.Port(1)
	for key := base.Key("p"); right == rpc.Port(1); key += "p" {
		c.must(founder.Cluster().Split, key)
		ranges := rangesOfRows(founder)
		right = rpc.Port(ranges[len(ranges)-1].ID)
	}
	return right
}

func (c *cluster) forkAmidGrowth(joiners []world.Region, splits, forkSplits []base.Key) {
	founder, right := c.nodes[0], c.splitOffAPort()
	c.mustAllCommit([]*node{founder}, overwriting("x"))
	lift := c.sever(bulk, founder)
	c.grow(joiners...)
	c.pass(2 * second)
	early := c.imageOf(founder)
	c.sever(func(m world.Message) bool { return replication(m) && m.Port == right }, founder)
	lift()
	c.within(patience, "the left half has spread", func() bool { return votersOfFirstRange(founder) == len(c.nodes) })
	c.mustAllCommit([]*node{founder}, overwriting("new"))
	if splits != nil {
		c.must(founder.Cluster().Split, splits...)
	}
	c.pass(second)
	c.filters = nil
	if !c.forkAlone(founder, early, forkSplits...) {
		c.fail("the copy has committed nothing")
	}
	c.Heal()
	c.start(founder)
	c.pass(15 * second)
	if !slices.Contains(founder.verdicts, fork.Behind) {
		c.fail("the founder was not taken for a plain copy, but for %v", founder.verdicts)
	}
	c.force(founder)
	c.mustServeAfterOverride(c.nodes)
	c.mustAllCommit(c.nodes, func(s *session) error {
		ops, err := s.do(kv.Op{Key: "new"}, kv.Op{Key: "forked"}, kv.Op{Key: "x"})
		if err == nil && (ops[0].Row == nil || ops[1].Row != nil || ops[2].Row == nil) {
			c.fail("the cluster's own row is %q, the fork's is %q, and an old one is %q", ops[0].Row, ops[1].Row, ops[2].Row)
		}
		return err
	})
	if len(joiners) > 1 {
		c.settle()
	}
}

func votersOfFirstRange(n *node) (voters int) {
	for _, r := range n.Inspector().Reports(nil) {
		for _, member := range r.Replicas {
			if r.ID == 1 && member.Role == directory.Voter {
				voters++
			}
		}
	}
	return voters
}
