package core

import (
	"context"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/cluster/clock"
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

// bothReach reports whether a node answers this one, and the leaseholder, which is in no hurry to publish that it does not.
func (c cluster) bothReach(leaseholder, node base.NodeID) bool {
	gossip := c.liveness.View().Peers[leaseholder].Gossip
	_, reaches := gossip.Reaches(node)
	return c.live(node) && (reaches || leaseholder == node || leaseholder == c.cfg.Self.Node)
}

func (c cluster) Nodes() (nodes []kv.NodeStatus) {
	replicas := map[base.NodeID]int{}
	leasesOfRun := map[base.Process]int{}
	for _, e := range c.directory.Within(base.Everything) {
		for _, r := range e.Replicas {
			replicas[r.ID.Node()]++
		}
		if e.Leased {
			leasesOfRun[e.Publisher]++
		}
	}
	leases := map[base.NodeID]int{}
	for run, count := range leasesOfRun {
		if c.running(run) {
			leases[run.Node] += count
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

func (c cluster) SpanAround(key base.Key) base.Span { return c.router.SpanAround(key) }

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
