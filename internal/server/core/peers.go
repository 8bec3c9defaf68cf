package core

import (
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/txn/commit"
)

// members returns the nodes that have not been removed.
func (c *Core) members() []base.NodeID {
	all := c.membership.View().Members
	nodes := make([]base.NodeID, 0, len(all))
	for i := range all {
		if all[i].Status != membership.Removed {
			nodes = append(nodes, all[i].ID)
		}
	}
	return nodes
}

// SetStatus raises the standing of members, and returns once enough nodes have heard that neither a loss of power
// nor an old disk can undo it. A cold start may need every member, and cannot read the register to see who is one.
func (c *Core) SetStatus(ctx context.Context, standing membership.Status, ids ...base.NodeID) error {
	all, err := membership.SetStatus(ctx, c.DB(), c.membership.View(), nil, standing, ids...)
	if err != nil {
		return err
	}
	return c.Announce(ctx, all)
}

// AcceptRegion lets a new region store data, and returns as SetStatus does.
func (c *Core) AcceptRegion(ctx context.Context, region string) error {
	all, err := membership.AcceptRegion(ctx, c.DB(), c.membership.View(), region)
	if err != nil {
		return err
	}
	return c.Announce(ctx, all)
}

// Announce tells every member of a change of the membership table, and waits until enough of them have it.
func (c *Core) Announce(ctx context.Context, all []membership.Member) error {
	c.membership.Announce(all...)
	if !slices.Contains(c.members(), c.cfg.Self.Node) {
		return nil // nobody talks to this node any more
	}
	const patience = 3 * time.Second
	for end := c.cfg.Host.Now() + patience; !c.membershipHasSpread(); {
		if c.cfg.Host.Now() >= end {
			return errors.New("it is made, but too few nodes have heard of it; start or remove the others that are down, and repeat the command")
		} else if err := host.Sleep(ctx, c.cfg.Host, 50*time.Millisecond); err != nil {
			return err
		}
	}
	return c.replicas.Sync(ctx)
}

// membershipHasSpread reports whether more members have this node's membership table than may lose their disks at once.
func (c *Core) membershipHasSpread() bool {
	members := c.members()
	digest := c.membership.View().Digest
	peers := c.liveness.View().Peers
	have := 0
	for _, id := range members {
		if id == c.cfg.Self.Node || peers[id].Gossip.Membership == digest {
			have++
		}
	}
	return have > min(len(members), placement.Copies)/2
}

// Canvass brings what this node knows of the others up to the present: see liveness.Tracker.Canvass.
func (c *Core) Canvass(ctx context.Context) error { return c.liveness.Canvass(ctx) }

// RollCall asks the leaseholders whether they rely on some nodes: see replica.Store.RollCall.
func (c *Core) RollCall(ctx context.Context, without, forerunners []base.NodeID, spans []base.Span) (reliant int) {
	return c.replicas.RollCall(ctx, without, forerunners, spans)
}

// IntendToStop has the node tell all who ask that they should not count on it, until it restarts or withdraws that.
func (c *Core) IntendToStop() (withdraw func()) {
	c.stopping.Add(1)
	return func() { c.stopping.Add(-1) }
}

func (c *Core) caveats() liveness.Caveats {
	return liveness.Caveats{Stopping: c.draining.Load() || c.stopping.Load() > 0, InDoubt: c.replicas.InDoubt()}
}

func (c *Core) caveatsOf(node base.NodeID) liveness.Caveats {
	if node == c.cfg.Self.Node {
		return c.liveness.Caveats()
	}
	return c.liveness.View().Peers[node].Caveats
}

func (c *Core) removeMissing(nodes []base.NodeID) {
	var members []membership.Member
	for _, id := range nodes {
		m, _ := c.membership.View().Member(id)
		m.Status = membership.Removed
		members = append(members, m)
	}
	if len(members) > 0 {
		c.cfg.Logger.Warn("these nodes may have rows that 'regionfast recover' gave up, so they are removed; "+
			"keep their folders, which may have the only copies", "nodes", nodes)
		c.membership.Announce(members...)
	}
}

func (c *Core) isRemoved(node base.NodeID) bool {
	m, _ := c.membership.View().Member(node)
	return m.Status == membership.Removed
}

func (c *Core) regionOf(node base.NodeID) string {
	m, _ := c.membership.View().Member(node)
	return m.Region
}

func (c *Core) live(node base.NodeID) bool {
	return node == c.cfg.Self.Node || c.liveness.View().Peers[node].Live
}

func (c *Core) running(p base.Process) bool {
	if p.Node == c.cfg.Self.Node {
		return p == c.cfg.Self
	}
	peer := c.liveness.View().Peers[p.Node]
	return peer.Live && peer.Incarnation == p.Incarnation || c.detours.Reaches(p)
}

// Processes returns this process, and the others that answer.
func (c *Core) Processes() []base.Process {
	all := []base.Process{c.cfg.Self}
	for _, node := range c.members() {
		if peer := c.liveness.View().Peers[node]; peer.Live && node != c.cfg.Self.Node {
			all = append(all, base.Process{Node: node, Incarnation: peer.Incarnation})
		}
	}
	return all
}

// answering is running, but false from the moment that a ping's answer is overdue, which is most of a second sooner.
func (c *Core) answering(p base.Process) bool {
	if peer := c.liveness.View().Peers[p.Node]; peer.Live && peer.Incarnation == p.Incarnation && !peer.Overdue {
		return true
	}
	return p == c.cfg.Self || c.detours.Reaches(p)
}

// working reports whether a gateway can go on with its transactions. One that has no time may well answer pings.
func (c *Core) working(p base.Process) bool {
	if p.Node == c.cfg.Self.Node {
		return p == c.cfg.Self
	} else if peer := c.liveness.View().Peers[p.Node]; peer.Live {
		return peer.Incarnation == p.Incarnation && peer.Gossip.Fit
	}
	greeter, gossip := c.detours.Greeter(p.Node)
	return gossip != nil && greeter == p && gossip.Fit
}

func (c *Core) timeServers() (members []clock.Node) {
	for _, m := range c.membership.View().Members {
		members = append(members, clock.Node{
			ID: m.ID, Region: m.Region, Live: c.live(m.ID) && m.StoresData(), Removed: m.Status == membership.Removed,
			Answers: c.live(m.ID), Bucket: m.Bucket,
		})
	}
	return members
}

// seatHolders returns the node of each clock seat, or nil until all are known. Whoever has time reaches a majority.
func (c *Core) seatHolders() (nodes []base.NodeID) {
	for _, seat := range c.clock.Status().Seats {
		if seat.Holder == 0 {
			return nil
		}
		nodes = append(nodes, seat.Holder)
	}
	return nodes
}

func (c *Core) nearby(d *directory.Descriptor) (nearest base.NodeID) {
	cluster := c.cluster.Load()
	self := cluster.Node(c.cfg.Self.Node)
	for _, r := range d.Replicas {
		if n := cluster.Node(r.ID.Node()); n.Region == self.Region && n.Live && r.Role != directory.Learner && nearest != self.ID {
			nearest = n.ID
		}
	}
	return nearest
}

// isFar reports whether a node is in another region.
func (c *Core) isFar(node base.NodeID) bool {
	cluster := c.cluster.Load()
	return cluster.Node(node).Region != cluster.Node(c.cfg.Self.Node).Region
}

// liveNeighbours returns the live nodes of this node's region, itself included.
func (c *Core) liveNeighbours() (nodes []base.NodeID) {
	view := c.membership.View()
	self, _ := view.Member(c.cfg.Self.Node)
	for _, m := range view.Members {
		if m.Region == self.Region && m.Status != membership.Removed && c.live(m.ID) {
			nodes = append(nodes, m.ID)
		}
	}
	return nodes
}

// maxProxyQueueing is how much longer than this node's a proxy's work may wait for a core. A commit passes it twice.
const maxProxyQueueing = 2 * time.Millisecond

// proxy is route.Config.Proxy. The commits that cross the longest distances get none: it is they that set the p99.
func (c *Core) proxy(e *directory.Entry) base.NodeID {
	cluster := c.cluster.Load()
	leaseholder := e.Publisher.Node
	if cluster.Node(leaseholder).Region == cluster.Node(c.cfg.Self.Node).Region {
		return 0
	}
	via := c.nearby(e.Descriptor)
	if via == 0 || via == c.cfg.Self.Node || !cluster.Node(via).Fit {
		return 0
	}
	peers := c.liveness.View().Peers
	longest := max(farthestTrip(c.reach.get()), farthestTrip(peers[leaseholder].Gossip.Reach))
	if peers[leaseholder].RoundTrip > longest*3/4 {
		return 0
	}
	peer := peers[via]
	if peer.Gossip.Health.Measures.Queueing > c.health.Report().Measures.Queueing+maxProxyQueueing {
		return 0
	}
	_, reaches := peer.Gossip.Reaches(leaseholder)
	if !reaches || peer.Overdue || len(peer.Gossip.Health.BrokenLinks) > 0 || c.detours.Reaches(e.Publisher) {
		return 0
	}
	return via
}

func (c *Core) proxyAnswers(node base.NodeID) bool {
	peer := c.liveness.View().Peers[node]
	return peer.Live && !peer.Overdue
}

// fit reports whether this node could use a lease.
func (c *Core) fit() bool {
	_, hasTime := c.clock.Now()
	return hasTime && !c.replicas.Stalled()
}

func (c *Core) gossip() liveness.Gossip {
	sweeps := c.txns.Committer().Sweeps()
	moving, transferring := c.replicas.AwaitingTurns()
	published, unreported := c.directory.Gossip(c.replicas.Unreported())
	leg, beat := c.forks.Leg()
	return liveness.Gossip{
		Fit: c.fit(), Draining: c.draining.Load(), Health: c.health.Report(), Membership: c.membership.View().Digest,
		Published: published, Unreported: unreported, Finished: c.txns.Committer().Finished(),
		Orphaned: sweeps.Orphaned, Swept: sweeps.Swept,
		HasRoom: c.room.spare.Load(), BacklogAge: c.grantor.BacklogAge(),
		Reach: c.reach.get(), Beat: beat, Leg: leg, StoreBehind: c.cfg.Store.Behind(),
		Serving: c.pacing.serving.Load(), Moving: moving, Transferring: transferring,
	}
}

func (c *Core) heard(from base.Process, g liveness.Gossip) {
	if g.Membership != c.membership.View().Digest {
		c.offerMembership(from.Node)
	}
	c.learnFrom(from, g)
}

// offerPerMember spaces a node's offers to passive peers, which holds them to about 100 kB a second. While a large
// cluster forms, nearly all digests differ, and each offer is the whole table.
const offerPerMember = time.Millisecond

func (c *Core) offerMembership(to base.NodeID) {
	if !c.liveness.View().Peers[to].Watched {
		now := c.cfg.Host.Now()
		if now < time.Duration(c.offerAt.Load()) {
			return
		}
		c.offerAt.Store(int64(now + time.Duration(len(c.membership.View().Members))*offerPerMember))
	}
	c.membership.Offer(to)
}

func (c *Core) learnFrom(from base.Process, g liveness.Gossip) {
	c.directory.Heard(from, g.Published, g.Unreported...)
	c.noteFinished(from, g.Finished)
	c.hearBeat(from, g.Leg, g.Beat)
	c.txns.Committer().HearOf(commit.Sweeps{Orphaned: g.Orphaned, Swept: g.Swept})
}

func (c *Core) noteFinished(gateway base.Process, finished liveness.Finished) {
	c.finishedMu.Lock()
	defer c.finishedMu.Unlock()
	if finished.Below >= c.finished[gateway].Below { // a late ping is still true, but says less
		c.finished[gateway] = finished
	}
}

func (c *Core) isFinished(id base.TxnID, outcome base.Timestamp) bool {
	c.finishedMu.RLock()
	defer c.finishedMu.RUnlock()
	return c.finished[id.Gateway].Contains(id.Time) || c.txns.Committer().SweptUp(id, outcome)
}

// LeadsFirstRange picks one node, nearly always, for the chores that concern the whole cluster.
func (c *Core) LeadsFirstRange() bool {
	e, _ := c.directory.Find("")
	return e != nil && e.Leased && e.Publisher == c.cfg.Self
}

// survey works out what placement is to know of the nodes, and has the replicas look at it.
func (c *Core) survey() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.health == nil {
		return // New calls it again
	}
	peers := c.liveness.View().Peers
	now := c.cfg.Host.Now()
	members := c.membership.View().Members
	fit := c.fit() && !c.draining.Load()
	nodes := make([]placement.Node, 0, len(members))
	for _, m := range members {
		if m.Status == membership.Removed {
			continue
		}
		n := placement.Node{ID: m.ID, Region: m.Region, Bucket: m.Bucket, Live: true, Fit: fit}
		if peer := peers[m.ID]; m.ID != c.cfg.Self.Node {
			n.Live = peer.Live
			n.Fit = peer.Gossip.Fit && !peer.Gossip.Draining
			n.RoundTrip = peer.RoundTrip.Round(16 * time.Millisecond) // coarse, so that it seldom changes
		}
		if c.healthOf(m.ID).Sick {
			n.Sick = true
			n.Fit = false
		}
		if !m.StoresData() { // an unaccepted region is treated like one on its way out
			n.KeepsLeases = n.Fit
			n.Leaving = true
			n.Unwanted = true
			n.Fit = false
		}
		nodes = append(nodes, n)
	}
	lastLive := func(id base.NodeID) time.Duration {
		if peer, met := peers[id]; met {
			return peer.LastLive
		}
		return now
	}
	c.absences.Mark(nodes, c.cfg.Self.Node, lastLive, now, c.cfg.DeadAfter)
	c.reach.update(now, c.cfg.Self.Node, nodes, peers, c.health.UnsteadyLinks())
	if !slices.Equal(nodes, c.nodes) || c.cluster.Load() == nil {
		c.nodes = nodes
		c.attesters.survey(nodes)
		c.cluster.Store(placement.NewCluster(slices.Clone(nodes)))
		c.replicas.Wake()
	} else if changes := c.liveness.View().Changes; changes != c.livenessChanges {
		c.livenessChanges = changes
		c.replicas.Wake()
	}
}
