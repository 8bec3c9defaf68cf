package core

import (
	"context"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv"
	"regionfast/internal/kv/admission"
)

// Groups returns the node's way to run contended transactions.
func (c *Core) Groups() kv.Groups { return groups{c} }

type groups struct{ c *Core }

func (g groups) Serve(run func(context.Context, []byte, kv.GroupMember) []byte) {
	g.c.shipping.Serve(func(ctx context.Context, request []byte) ([]byte, kv.Holdup, error) {
		member, err := g.c.txns.Executor().NewMember(ctx)
		if err != nil {
			return nil, kv.Holdup{}, err
		}
		reply := run(ctx, request, member)
		member.End()
		return reply, member.Holdup(), nil
	})
}

func (g groups) Ship(ctx context.Context, request []byte, ticket kv.Ticket) ([]byte, error) {
	return g.c.shipping.Ship(ctx, request, ticket)
}

func (g groups) Hot(key base.Key) bool { return g.c.txns.Hot(key) }

// coreWait is ship.Config.CoreWait.
func (c *Core) coreWait() time.Duration { return admission.QueuesOfACommit * c.grantor.Delay() }

// reach is a node's claim to be the executor: its round trip to the farthest node, and the shortest claim wins. Each
// node works out its own and gossips it, so that all gateways compare the same figures, whatever their own links do.
type reach struct{ published atomic.Int64 }

// probationReach is added to the reach of a node on probation. It exceeds any round trip, so such a node is chosen only
// if all others are on probation too.
const probationReach = time.Minute

func (r *reach) get() time.Duration { return time.Duration(r.published.Load()) }

// farthestTrip returns the round trip in a reach.
func farthestTrip(reach time.Duration) time.Duration { return reach % probationReach }

// update moves the reach only in large steps, and counts a silent peer at its last round trip, so that the executor
// stays put when other nodes fail. A node that has lost most of its active peers, or keeps losing them, takes the fault
// for its own, and puts itself on probation.
func (r *reach) update(nodes []placement.Node, peers map[base.NodeID]liveness.Peer) {
	const step = 12 * time.Millisecond
	var farthest time.Duration
	active, unsteady := 0, 0
	for _, n := range nodes {
		peer := peers[n.ID]
		farthest = max(farthest, peer.RoundTrip)
		if peer.Active {
			active++
			if !peer.Live || peer.Shaky {
				unsteady++
			}
		}
	}
	next := farthestTrip(r.get())
	if (farthest - next).Abs() > step {
		next = farthest
	}
	if unsteady > active/2 {
		next += probationReach
	}
	r.published.Store(int64(next))
}

// candidate returns the process on a node and its reach, if it could hold a lease and this node has some way to it.
func (c *Core) candidate(id base.NodeID) (_ base.Process, reach time.Duration, ok bool) {
	n := c.cluster.Load().Node(id)
	if id == c.cfg.Self.Node {
		return c.cfg.Self, c.reach.get(), n.Fit
	} else if greeter, gossip := c.detours.Greeter(id); gossip != nil {
		return greeter, gossip.Reach, gossip.Fit && !gossip.Draining && !gossip.Health.Sick && !n.Leaving
	}
	peer := c.liveness.View().Peers[id]
	return base.Process{Node: id, Incarnation: peer.Incarnation}, peer.Gossip.Reach, n.Live && n.Fit
}

// executor returns the node that runs contended transactions. It is the candidate with the shortest reach, since a
// member makes that trip once to be shipped and twice to commit.
func (c *Core) executor(passOver func(base.Process) bool) (best base.Process, found bool) {
	var shortest time.Duration
	for _, id := range c.members() {
		if candidate, reach, ok := c.candidate(id); ok && (!found || reach < shortest) && !passOver(candidate) {
			best = candidate
			shortest = reach
			found = true
		}
	}
	return best, found
}

func (c *Core) announceHotKeys(keys []base.Key) {
	var reached []base.NodeID
	for _, id := range c.members() {
		if _, greeting := c.detours.Greeter(id); c.live(id) || greeting != nil {
			reached = append(reached, id)
		}
	}
	c.shipping.Announce(reached, keys)
}
