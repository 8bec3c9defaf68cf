package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/fork"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/sim/world"
)

// This file does what package node does about copies from before a cluster grew, if plan.handshakes is set.

// connectionLife is the silence after which two nodes need a new handshake.
const connectionLife = 2 * second

// identity is the part of a folder's identity file that changes when the folder is found to be an old copy.
type identity struct {
	timelines fork.Timelines
	behind    bool
}

// handshaker returns the function that says whether a node's present run may take a message from a process.
func (c *cluster) handshaker(n *node) func(from base.Process) bool {
	heardAt := map[base.Process]time.Duration{}
	return func(from base.Process) bool {
		if !c.handshakes || from.Node == n.ID {
			return true
		}
		if at, met := heardAt[from]; !met || c.Now()-at > connectionLife {
			peer := c.node(from.Node)
			if peer == nil || !peer.up() || peer.process.ID() != from || !c.compareTimelines(n, peer, (*fork.Guard).Meet) {
				return false
			}
		}
		heardAt[from] = c.Now()
		return !n.withdrawn
	}
}

// compareTimelines has two nodes judge each other's accounts, and reports whether both are sound.
func (c *cluster) compareTimelines(a, b *node, judge func(*fork.Guard, fork.Account) fork.Verdict) bool {
	if a.withdrawn || b.withdrawn {
		return false
	}
	ofA, ofB := a.Forks().Account(), b.Forks().Account()
	first := c.obeyVerdict(a, judge(a.Forks(), ofB), b)
	return c.obeyVerdict(b, judge(b.Forks(), ofA), a) && first
}

func (c *cluster) obeyVerdict(n *node, verdict fork.Verdict, peer *node) (sound bool) {
	if verdict == fork.Sound || verdict == fork.Apart {
		return verdict == fork.Sound
	}
	c.logEvent("%v meets %v, and the verdict on its folder is %d", n, peer, verdict)
	n.withdrawn = true
	n.verdicts = append(n.verdicts, verdict)
	found := identity{peer.Forks().Account().Timelines, verdict == fork.Behind}
	members := membership.NewView(slices.Concat(n.Membership().View().Members, []membership.Member{peer.Member})...).Members
	run := n.process
	c.After(0, func() {
		if n.process != run || !n.up() {
			return
		}
		c.kill(n)
		if verdict == fork.Forked {
			return
		}
		n.identity, n.joined = found, members
		if verdict == fork.Outgrown {
			n.disk = newFolder()
		}
		c.start(n)
	})
	return false
}

// timelineTeller returns core.Config.TellTimelines.
func (c *cluster) timelineTeller(n *node, p *world.Process) func(context.Context, membership.Member) error {
	if !c.handshakes {
		return nil
	}
	return func(ctx context.Context, to membership.Member) error {
		peer := c.node(to.ID)
		if peer != nil {
			_ = host.Sleep(ctx, p, world.RoundTrip(n.region, peer.region)*2)
		}
		if peer == nil || !c.answers(peer, n) || !c.compareTimelines(n, peer, (*fork.Guard).Hear) {
			return errors.New("no answer")
		}
		run, process, stored := peer.Core, peer.process, p.NewSignal()
		isStored := false
		process.Go(func() {
			isStored = run.Sync(context.Background()) == nil
			stored.Notify()
		})
		stored.Wait(ctx, 3*second)
		if !isStored {
			return errors.New("no answer")
		}
		return nil
	}
}

// bequeath returns the identity for the nodes that one has admitted.
func (c *cluster) bequeath(ctx context.Context, n *node) (_ identity, err error) {
	var id identity
	if c.handshakes {
		id.timelines, err = n.Inheritance(ctx)
	}
	return id, err
}

// endBehind clears the mark on a folder that is behind, once its log has taken that over.
func (c *cluster) endBehind(n *node) {
	p, run := n.process, n.Core
	p.Go(func() {
		ctx := context.Background()
		for !run.Ready() {
			_ = host.Sleep(ctx, p, 100*ms)
		}
		if run.Sync(ctx) == nil {
			n.identity.behind = false
		}
	})
}
