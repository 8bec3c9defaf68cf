package core

import (
	"context"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/fork"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
)

// Cluster returns the placement functions and views.
func (c *Core) Cluster() kv.Cluster { return cluster{c} }

type cluster struct{ *Core }

func (c cluster) do(ctx context.Context, request rpc.Request) error {
	return c.router.Do(ctx, &route.Call{Request: request, Signal: c.cfg.Host.NewSignal()}, route.Handlers{})
}

func (c cluster) Lockers() []kv.Locker { return c.txns.Lockers() }

func (c cluster) Split(ctx context.Context, keys []base.Key) error {
	return c.atKeys(ctx, rpc.Request{Kind: rpc.Split}, keys)
}

func (c cluster) Divide(ctx context.Context, keys []base.Key) error {
	return c.atKeys(ctx, rpc.Request{Kind: rpc.Split, Flags: rpc.Unpinned}, keys)
}

func (c cluster) Unpin(ctx context.Context, keys []base.Key) error {
	return c.atKeys(ctx, rpc.Request{Kind: rpc.Unpin}, keys)
}

func (c cluster) atKeys(ctx context.Context, request rpc.Request, keys []base.Key) error {
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		if len(key) > rpc.MaxSplitKey {
			return fmt.Errorf("%w: the first key of a range may have at most %d bytes", kv.ErrTooLarge, rpc.MaxSplitKey)
		}
		if key < base.MaxKey {
			request.Items = append(request.Items, rpc.Item{Key: key})
		}
	}
	return c.do(ctx, request)
}

func (c cluster) SetHome(ctx context.Context, span base.Span, region string) error {
	isThere := func(m membership.Member) bool {
		return m.Region == region && m.Status != membership.Removed && !m.Unaccepted
	}
	if !slices.ContainsFunc(c.membership.View().Members, isThere) {
		return fmt.Errorf("%w: %q", kv.ErrUnknownRegion, region)
	}
	return c.overSpan(ctx, rpc.Request{Kind: rpc.SetHome, Home: region}, span)
}

func (c cluster) Discard(ctx context.Context, span base.Span, lastUsed base.Timestamp) error {
	return c.overSpan(ctx, rpc.Request{Kind: rpc.Discard, Time: lastUsed}, span)
}

func (c cluster) RaiseBarrier(ctx context.Context, span base.Span, before base.Timestamp) error {
	return c.do(ctx, rpc.Request{Kind: rpc.RaiseBarrier, Time: before, Footprint: rpc.Footprint{SpanItems: []rpc.SpanItem{{Span: span}}}})
}

func (c cluster) Changes(ctx context.Context, query kv.ChangeQuery) (kv.ChangePage, error) {
	return c.changes.Read(ctx, query)
}

func (c cluster) AwaitPast(ctx context.Context, t base.Timestamp) error {
	return c.txns.AwaitPast(ctx, t)
}

func (c cluster) ClockEpoch() uint32 { return c.Clock().Status().Epoch }

func (c cluster) CatalogLease() kv.CatalogLease { return c.catalogLease }

func (c cluster) UnsafeRecoveries() uint64 { return c.replicas.UnsafeRecoveries() }

func (c cluster) Waiver() uint64 { return c.replicas.Waiver() }

func (c cluster) overSpan(ctx context.Context, request rpc.Request, span base.Span) error {
	if span.Empty() {
		return nil
	}
	request.SpanItems = []rpc.SpanItem{{Span: span}}
	if err := c.Split(ctx, []base.Key{span.Start, span.End}); err != nil {
		return err
	}
	return c.do(ctx, request)
}

func (c cluster) leased(e *directory.Entry) bool { return e.Leased && c.running(e.Publisher) }

// bothReach reports whether a node answers this one, and the leaseholder, which is in no hurry to publish that it does not.
func (c cluster) bothReach(leaseholder, node base.NodeID) bool {
	gossip := c.liveness.View().Peers[leaseholder].Gossip
	_, reaches := gossip.Reaches(node)
	return c.live(node) && (reaches || leaseholder == node || leaseholder == c.cfg.Self.Node)
}

func (c cluster) Nodes() (nodes []kv.NodeStatus) {
	replicas := map[base.NodeID]int{}
	leases := map[base.NodeID]int{}
	for _, e := range c.directory.Within(base.Everything) {
		for _, r := range e.Replicas {
			replicas[r.ID.Node()]++
		}
		if c.leased(e) {
			leases[e.Publisher.Node]++
		}
	}
	for _, m := range c.membership.View().Members {
		if m.Status != membership.Removed {
			caveats := c.caveatsOf(m.ID)
			nodes = append(nodes, kv.NodeStatus{
				Stopping: caveats.Stopping, InDoubt: caveats.InDoubt, Unfit: caveats.Unfit,
				Unreached: slices.Concat(caveats.Unreached, c.healthOf(m.ID).BrokenLinks),
				ID:        m.ID, Region: m.Region, Address: m.Address, SQLAddress: m.SQLAddress,
				Live: c.live(m.ID), Replicas: replicas[m.ID], Leases: leases[m.ID], Health: c.healthOf(m.ID),
			})
		}
	}
	return nodes
}

func (c cluster) Removed(id base.NodeID) bool {
	m, known := c.membership.View().Member(id)
	return known && m.Status == membership.Removed
}

func (c cluster) Ranges() (ranges []kv.RangeStatus) {
	members := c.membership.View()
	nodes := c.Core.cluster.Load()
	inDoubt := map[base.NodeID]bool{}
	unreported := map[base.Process][]base.NodeID{c.cfg.Self: c.replicas.Unreported()} // by publisher
	for _, m := range members.Members {
		inDoubt[m.ID] = c.caveatsOf(m.ID).InDoubt
		if m.ID != c.cfg.Self.Node { // before the entries are read, as a name goes when they come
			publisher := base.Process{Node: m.ID, Incarnation: c.liveness.View().Peers[m.ID].Incarnation}
			unreported[publisher] = c.directory.Unreported(publisher)
		}
	}
	var end base.Key
	gapTo := func(start base.Key) {
		if end < start {
			ranges = append(ranges, kv.RangeStatus{Span: base.Span{Start: end, End: start}})
		}
	}
	entries := c.directory.Within(base.Everything)
	ranges = make([]kv.RangeStatus, 0, len(entries))
	for _, e := range entries {
		gapTo(e.Span.Start)
		end = e.Span.End
		status := kv.RangeStatus{ID: e.ID, Span: e.Span, Home: e.Home, Pinned: e.Pinned, Bytes: e.Bytes}
		status.Replicas = make([]base.NodeID, 0, len(e.Replicas))
		status.Copies = e.Copies()
		status.CopyRegions = make([]string, len(status.Copies))
		for i, id := range status.Copies {
			m, _ := members.Member(id)
			status.CopyRegions[i] = m.Region
		}
		status.Voters = e.Voters()
		if len(e.GrownFrom) > 0 {
			status.Voters = append(status.Voters, e.GrownFrom)
		}
		status.Behind = e.Behind
		if _, read := unreported[e.Publisher]; !read {
			unreported[e.Publisher] = c.directory.Unreported(e.Publisher)
		}
		// The leaseholder's word may be older than what this node knows of the others.
		status.Healthy = e.FullyReplicated && c.leased(e) && placement.Settled(e.Descriptor, nodes.Targets(e.Descriptor))
		homeUp := false
		for _, r := range e.Replicas {
			m, _ := members.Member(r.ID.Node())
			status.Replicas = append(status.Replicas, r.ID.Node())
			status.Healthy = status.Healthy && c.bothReach(e.Publisher.Node, r.ID.Node()) && !inDoubt[r.ID.Node()]
			if slices.Contains(unreported[e.Publisher], m.ID) && !slices.Contains(e.Behind, m.ID) {
				status.Behind = append(slices.Clip(status.Behind), m.ID)
				status.Healthy = false
			}
			homeUp = homeUp || m.Region == e.Home
		}
		if c.leased(e) {
			status.Leaseholder, status.LeaseholderRegion = e.Publisher.Node, nodes.Node(e.Publisher.Node).Region
		}
		status.Healthy = status.Healthy && (!homeUp || status.LeaseholderRegion == e.Home)
		ranges = append(ranges, status)
	}
	gapTo(base.MaxKey)
	if first := &ranges[0]; first.Healthy && !c.timeIsAsSafeAs(first) {
		first.Healthy = false
		first.AwaitsTime = true
	} else if len(first.Replicas) >= fork.Enough && c.cfg.TellTimelines != nil && c.forks.IsSmall(c.live) {
		first.Healthy = false // this node could not yet tell that an old copy's data is needed no more
	}
	return ranges
}

// timeIsAsSafeAs reports whether the cluster's time would survive every loss of nodes or regions that a healthy range
// would. It does not while a time server moves or restarts.
func (c cluster) timeIsAsSafeAs(r *kv.RangeStatus) bool {
	return c.timeTolerance().AtLeast(c.Core.cluster.Load().ToleranceOf(r.Replicas, len(r.Replicas)))
}

// timeTolerance returns the losses that the cluster's time would survive now.
func (c *Core) timeTolerance() placement.Tolerance {
	nodes := c.cluster.Load()
	var speaking []base.NodeID
	for _, seat := range c.clock.Status().Seats {
		// A seat that does not speak may be on its way, and then depends on its last holder too.
		if seat.Speaking && nodes.Node(seat.Holder).Region != "" {
			speaking = append(speaking, seat.Holder)
		}
	}
	return nodes.ToleranceOf(speaking, clock.Seats)
}
