package core

import (
	"context"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv"
)

// Groups returns the node's way to run contended transactions.
func (c *Core) Groups() kv.Groups { return groups{c} }

type groups struct{ c *Core }

func (g groups) Serve(run func(context.Context, []byte, kv.GroupMember) []byte) {
	g.c.shipping.Serve(func(ctx context.Context, request []byte) ([]byte, error) {
		member, err := g.c.txns.Executor().NewMember(ctx)
		if err != nil {
			return nil, err
		}
		defer member.End()
		return run(ctx, request, member), nil
	})
}

func (g groups) Ship(ctx context.Context, request []byte) ([]byte, error) {
	return g.c.shipping.Ship(ctx, request)
}

func (g groups) Hot(key base.Key) bool { return g.c.txns.Hot(key) }

// reach is a node's round trip to the farthest live node. It moves only in large steps, so that the executor stays put.
type reach struct{ published atomic.Int64 }

func (r *reach) get() time.Duration { return time.Duration(r.published.Load()) }

func (r *reach) update(nodes []placement.Node, roundTrip func(base.NodeID) time.Duration) {
	const step = 12 * time.Millisecond
	var farthest time.Duration
	for _, n := range nodes {
		if n.Live {
			farthest = max(farthest, roundTrip(n.ID))
		}
	}
	if (farthest - r.get()).Abs() > step {
		r.published.Store(int64(farthest))
	}
}

// executor returns the node that runs contended transactions. Of those that could hold a lease, it is the one with the
// shortest trip to the farthest node, since a member makes that trip once to be shipped and twice to commit.
func (c *Core) executor(passOver func(base.Process) bool) (best base.Process, found bool) {
	cluster := c.cluster.Load()
	peers := c.liveness.View().Peers
	var shortest time.Duration
	for _, id := range c.members() {
		candidate := base.Process{Node: id, Incarnation: peers[id].Incarnation}
		trip := peers[id].Gossip.Reach
		if id == c.cfg.Self.Node {
			candidate = c.cfg.Self
			trip = c.reach.get()
		}
		if n := cluster.Node(id); n.Live && n.Fit && (!found || trip < shortest) && !passOver(candidate) {
			best = candidate
			shortest = trip
			found = true
		}
	}
	return best, found
}

// chooseExecutor is executor for a shipment that is about to be sent. It tells admission how far that has to go.
func (c *Core) chooseExecutor(passOver func(base.Process) bool) (base.Process, bool) {
	best, found := c.executor(passOver)
	c.limiter.SetTripToExecutor(c.liveness.View().Peers[best.Node].RoundTrip)
	return best, found
}

func (c *Core) announceHotKeys(keys []base.Key) {
	var live []base.NodeID
	for _, id := range c.members() {
		if c.live(id) {
			live = append(live, id)
		}
	}
	c.shipping.Announce(live, keys)
}
