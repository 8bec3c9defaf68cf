package core

import (
	"context"
	"time"

	"regionfast/internal/base"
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

// isDeposed is ship.Config.Deposed.
func (c *Core) isDeposed(p base.Process) bool {
	if _, reach, _ := c.candidate(p.Node); reach < rankStep && !c.cluster.Load().Node(p.Node).Sick {
		return false
	}
	best, found := c.executor(func(base.Process) bool { return false })
	_, reach, _ := c.candidate(best.Node)
	return found && reach < rankStep
}

func (c *Core) announceHotKeys(keys []base.Key) {
	c.reach.noteExecuting(c.cfg.Host.Now())
	var reached []base.NodeID
	for _, id := range c.members() {
		if _, greeting := c.detours.Greeter(id); c.live(id) || greeting != nil {
			reached = append(reached, id)
		}
	}
	c.shipping.Announce(reached, keys)
}
