package sim

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/cluster/fork"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/disk/syncstamp"
	"regionfast/internal/server/admin"
	"regionfast/internal/server/core"
	"regionfast/internal/sim/world"
)

// cluster is one run.
type cluster struct {
	*world.World
	*plan
	rand *rand.Rand

	nodes    []*node // every one that is a member, running or not
	joining  int
	dropping int // tables
	leaving  *node

	workload
	weather
	wire
	rules
	feed changeReader

	shardsSlower float64 // if above one, the shards' work costs so many times as much, as if there were more ranges

	unclosed []*mvcc.Store
	reshaped Reshaped
	damaged  bool        // a scenario has changed rows behind the replicas' backs
	forking  base.NodeID // is cut off, and has a history of its own, which the rules must not see

	events []string
	err    error // the first violation
}

// node is a machine with its data folder.
type node struct {
	membership.Member
	region          world.Region
	joined          []membership.Member // as its admission told
	identity        identity
	verdicts        []fork.Verdict // that have ended its runs
	disk            folder
	backup, earlier folder // the last two copies
	syncStamp       *syncstamp.Page
	left            []machine

	unmounted     bool // its machine runs without its disk, so it cannot be started
	stalledUntil  time.Duration
	frozen        frozen        // see migrations.go
	timelessAt    time.Duration // when it was last seen to have no time
	slowSyncs     time.Duration // added to each sync
	supportPeriod time.Duration // of its next run; zero: a server's

	// The present run, or the last.
	process   *world.Process
	withdrawn bool // it is about to end, as its folder is an old copy
	*core.Core
	log     *raftlog.Log
	rows    *mvcc.Store
	witness *witness
	catalog *catalog
	views   *viewCache

	scheduler *priority.Scheduler // of the present process, if that has a CPU budget
}

func (n *node) up() bool { return n.process.Alive() }

func (n *node) String() string { return fmt.Sprintf("n%d", n.ID) }

func (c *cluster) logEvent(format string, args ...any) {
	c.events = append(c.events, fmt.Sprintf("%8.3f ", c.Now().Seconds())+fmt.Sprintf(format, args...))
}

// fail notes a violation. The run ends after the present step.
func (c *cluster) fail(format string, args ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, args...)
	}
}

func (c *cluster) upTo(d time.Duration) time.Duration { return upTo(c.rand, d) }
func (c *cluster) oneIn(n int) bool                   { return c.rand.IntN(n) == 0 }

// node returns a member, or nil.
func (c *cluster) node(id base.NodeID) *node {
	if i := slices.IndexFunc(c.nodes, func(n *node) bool { return n.ID == id }); i >= 0 {
		return c.nodes[i]
	}
	return nil
}

func (c *cluster) running() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.up() })
}

func (c *cluster) addNode(m membership.Member, region world.Region, all []membership.Member, id identity) {
	if c.node(m.ID) != nil {
		c.fail("two nodes are admitted as n%d", m.ID)
		return
	}
	n := &node{Member: m, region: region, joined: all, identity: id, disk: newFolder(), backup: newFolder(), earlier: newFolder(), syncStamp: new(syncstamp.Page)}
	c.nodes = append(c.nodes, n)
	c.start(n)
}

// start runs a node from its folder, as package node does.
func (c *cluster) start(n *node) {
	fresh := n.process == nil
	if !fresh && n.up() || n.unmounted || !slices.Contains(c.nodes, n) {
		return
	}
	p := c.Start(n.ID, n.region)
	ctx := context.Background()
	opened := false
	p.SetDrift(oneOf(c.rand, -1, 0, 1) * clock.MaxRateError)
	spend := c.giveCPU(p)
	pause := p.NewSignal()
	segmentBytes := int64(8 << 10) // so that even a short run fills many
	if c.cores > 0 {
		segmentBytes = 1 << 20
	}
	waitForSync := func(bytes int) {
		if opened {
			p.Compute(syncCost)
			extra := n.slowSyncs + time.Duration(bytes)*c.syncPerByte
			pause.Wait(ctx, extra+max(n.stalledUntil-c.Now(), 1+time.Duration(p.Random()%uint64(c.syncTime))))
		}
	}
	n.witness = c.newWitness(n)
	disk := &logFS{logDisk: n.disk.log, wait: waitForSync, synced: n.witness.onSynced, open: map[string]*logFile{}}
	log, err := raftlog.Open(raftlog.Options{Dir: "log", SegmentBytes: segmentBytes, FS: disk})
	assert.NoError(err, "opening the log")
	rows := openRows(n.disk.rows, n.witness)
	n.witness.opened(log, rows)
	w := syncstamp.New(n.syncStamp, p.Random())
	inDoubt := !w.Vouches(log.Stamp()) && !fresh || n.identity.behind
	log.SetRun(w.Incarnation())
	n.process = p
	n.withdrawn = false
	n.log = log
	n.rows = rows
	n.catalog = &catalog{}
	opened = true
	seeds := c.seedsOf(n)
	n.scheduler = c.schedulerOf(p)
	n.Core, err = core.New(core.Config{
		Self: p.ID(), Founder: fresh && n.ID == membership.FounderID, Members: n.joined, Recovering: inDoubt, Seeds: seeds,
		Timelines: n.identity.timelines, Behind: n.identity.behind, TellTimelines: c.timelineTeller(n, p),
		ExactCheckpoints: true, // the plan chooses them
		Host:             p, Network: c.networkOf(p), Monotonic: p.Now, Log: log, Store: rows, Synced: func() { w.Note(log.Stamp()) },
		Logger: slog.New(slog.DiscardHandler), Limits: c.limits, CatchUpRate: c.catchUpRate, DeadAfter: c.deadAfter, OrphanedAfter: c.orphanedAfter,
		Spend: spend, CPU: c.cpuOf(p), SupportPeriod: n.supportPeriod, Sealed: c.onSealed,
		CPUSupply: c.cpuSupplyOf(n), Scheduler: n.scheduler,
		AlwaysUsesProxies: c.alwaysUsesProxies, AlwaysRelays: c.alwaysRelays, Observer: n.witness,
		Machine: c.machineOf(n), ClocksNeverStop: c.clocksNeverStop, ScriptedRanges: c.scriptedRanges,
		WitnessAbroad: c.abroadPolicyOf(n), Gate: c.gate,
		Tempo: c.tempoOf(p),
	})
	assert.NoError(err, "starting a node")
	n.timelessAt = c.Now()
	n.attachViews()
	c.serveShipments(n)
	c.logEvent("%v starts in %v, in doubt: %t", n, n.region, inDoubt)
	heardAt := map[base.NodeID]time.Duration{} // when each node was last heard as a member
	hasMet := c.handshaker(n)
	p.Listen(func(from base.Process, port host.Port, message []byte) {
		if !hasMet(from) {
			return
		}
		// The transport learns of a node from its handshake, and soon stops talking to one that has been removed.
		m, known := n.Membership().View().Member(from.Node)
		if sender := c.node(from.Node); !known && sender != nil {
			n.Membership().Merge(sender.Member)
		}
		if m.Status != membership.Removed {
			heardAt[from.Node] = c.Now()
		} else if c.Now()-heardAt[from.Node] >= c.hearsRemovedFor {
			return
		}
		n.Receive(from, port, message)
	})
	n.Start(ctx)
	c.askSeeds(n, n.Core, seeds)
	c.retireIfLeaving(n)
	if n.identity.behind {
		c.endBehind(n)
	}
}

// kill ends a node's process. Its machine keeps the stamp page, and what was written but not synced.
func (c *cluster) kill(n *node) {
	if !n.up() {
		return
	}
	c.logEvent("%v is killed", n)
	c.tally(n)
	n.process.Crash()
	rows := n.rows
	if c.oneIn(3) { // as when an arena fills between two checkpoints
		assert.NoError(rows.Flush(), "flushing rows")
	}
	n.disk.rows = syncedPart(n.disk.rows)
	if c.wear.IntN(2) == 0 {
		n.witness.unflushed.keepPrefix(n.disk.rows, c.wear)
	}
	c.closeLater(rows)
}

// closeLater closes a store once the tasks of its process have let go of it.
func (c *cluster) closeLater(rows *mvcc.Store) {
	c.unclosed = append(c.unclosed, rows)
	c.After(0, c.closeStores)
}

func (c *cluster) closeStores() {
	for _, rows := range c.unclosed {
		_ = rows.Close() // a crash may have left an iterator open
	}
	c.unclosed = nil
}

// cutPower also loses the stamp page, and any of the unsynced writes.
func (c *cluster) cutPower(n *node) {
	c.kill(n)
	c.logEvent("%v loses power", n)
	n.syncStamp = new(syncstamp.Page)
	if c.oneIn(4) {
		n.disk = n.disk.written()
	} else if c.wear.IntN(3) != 0 {
		n.disk = n.disk.torn(c.wear)
	} else {
		n.disk = n.disk.synced()
	}
}

func (c *cluster) backUp(n *node) {
	c.logEvent("%v's folder is copied", n)
	n.earlier, n.backup = n.backup, n.disk.synced()
}

// restore puts a node's folder back to its last copy.
func (c *cluster) restore(n *node) {
	c.kill(n)
	c.logEvent("%v's folder is replaced by the copy", n)
	n.disk = n.backup.synced()
}

// remove ends a node for good.
func (c *cluster) remove(n *node) {
	c.kill(n)
	c.nodes = slices.DeleteFunc(c.nodes, func(other *node) bool { return other == n })
}

// command runs an operator's command on some node, and again on others until one reports success.
func (c *cluster) command(run func(context.Context, *node) error, then func()) {
	done := false
	var try func()
	try = func() {
		if done {
			return
		}
		if running := c.running(); len(running) > 0 {
			n := oneOf(c.rand, running...)
			n.process.Go(func() {
				if run(context.Background(), n) == nil && !done {
					done = true
					c.After(0, then)
				}
			})
		}
		c.After(3*second, try)
	}
	try()
}

// join admits new nodes. One at the address of a member replaces it.
func (c *cluster) join(regions []world.Region, address string) {
	var applicants []membership.Applicant
	for _, region := range regions {
		a := membership.Applicant{Token: c.rand.Uint64(), Member: membership.Member{Region: region.String(), Address: address}}
		if address == "" {
			a.Member.Address = fmt.Sprintf("%x", a.Token>>32)
		}
		applicants = append(applicants, a)
	}
	c.admit(regions, applicants)
}

// admit applies until it gets an answer, and then starts the nodes.
func (c *cluster) admit(regions []world.Region, applicants []membership.Applicant) {
	c.joining++
	var admitted, all []membership.Member
	var inherited identity
	c.command(func(ctx context.Context, n *node) error {
		these, table, err := n.steward().Admit(ctx, applicants...)
		if err != nil {
			return err
		}
		id, err := c.bequeath(ctx, n)
		if err == nil {
			admitted, all, inherited = these, table, id
		}
		return err
	}, func() {
		for i, m := range admitted {
			c.addNode(m, regions[i], all, inherited)
		}
		c.joining--
	})
}

// decommission takes a node out as an operator would: it leaves once it has no replica and keeps no time.
func (c *cluster) decommission(n *node) {
	c.logEvent("%v is to leave", n)
	c.leaving = n
	c.setStanding(n, membership.Leaving, func() {
		n.Status = membership.Leaving
		c.retireIfLeaving(n)
	})
}

func (c *cluster) retireIfLeaving(n *node) {
	if n.Status != membership.Leaving {
		return
	}
	p := n.process
	ctx := context.Background()
	n.Membership().Announce(n.Member) // the operator asks again, in case the first announcement was lost with a disk
	p.Go(func() {
		for n.Clock().GiveUpSeats(ctx) != nil {
			_ = host.Sleep(ctx, p, 200*ms)
		}
	})
	p.Go(func() {
		_ = host.Sleep(ctx, p, 2*second) // as the command does, for a replica that was on its way to be seen
		for !n.mayGo() {
			_ = host.Sleep(ctx, p, 200*ms)
		}
		c.setStanding(n, membership.Removed, func() {
			if c.leaving == n {
				c.logEvent("%v has left", n)
				c.remove(n)
				c.leaving = nil
			}
		})
	})
}

func (n *node) steward() admin.Steward { return admin.Steward{Self: n.ID, Core: n.Core} }

func (n *node) picture() admin.Picture { return n.steward().Picture() }

// mayGo asks the rule that 'regionfast node decommission' follows.
func (n *node) mayGo() bool {
	step, err := n.picture().NextStep(admin.DecommissionRequest{Nodes: []base.NodeID{n.ID}, AcceptReducedSafety: true})
	return err == nil && step.Progress.Done
}

func (c *cluster) setStanding(of *node, standing membership.Status, then func()) {
	c.command(func(ctx context.Context, n *node) error { return n.SetStatus(ctx, standing, of.ID) }, then)
}

func ids(nodes []*node) (ids []base.NodeID) {
	for _, n := range nodes {
		ids = append(ids, n.ID)
	}
	return ids
}

func without(nodes []*node, drop ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(drop, n) })
}
