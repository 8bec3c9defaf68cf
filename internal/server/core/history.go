package core

import (
	"context"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/fork"
	"regionfast/internal/cluster/membership"
)

// This file keeps what nodes tell each other before they exchange messages: see package fork, and syncstamp.Beats.

const (
	// timelineEvery is how often a node may take a step of its timeline, and tell its peers.
	timelineEvery = 200 * time.Millisecond
	// grownLookEvery spaces the looks at every replica in a cluster that has grown, where they seldom find anything.
	grownLookEvery = 2 * time.Second
	// maxTelling is how many peers are told at once. So 1,000 across the world have heard within ten seconds.
	maxTelling = 64
	// retellAfter is the pause after a peer could not be told.
	retellAfter = time.Second
)

// newForkGuard needs the replicas as they are at the start.
func (c *Core) newForkGuard() *fork.Guard {
	return fork.New(fork.Config{
		Self: c.cfg.Self.Node, Inherited: c.cfg.Timelines, Recovering: c.cfg.Recovering,
		Voters:  min(c.replicas.FewestVotersAtStart(), fork.Enough),
		Members: func() []membership.Member { return c.membership.View().Members },
		Random:  c.branchID,
		Saved:   c.cfg.Log.Note(timelinesNote),
		Save: func(saved []byte) {
			c.cfg.Log.SetNote(timelinesNote, saved)
			if c.cfg.TellTimelines != nil {
				c.replicas.SyncSoon()
			}
		},
	})
}

// branchID differs between runs, and between two resumptions of one run unless they ask in the same nanosecond. A
// generator of random numbers would be put back with the machine's memory.
func (c *Core) branchID() uint64 { return uint64(c.cfg.Self.Incarnation) + uint64(c.cfg.Host.Now()) }

// Forks returns the node's guard against a second history of its cluster.
func (c *Core) Forks() *fork.Guard { return c.forks }

// keepTimeline extends the node's timeline and tells the peers of it, until ctx ends.
func (c *Core) keepTimeline(ctx context.Context) {
	h := c.cfg.Host
	var mu sync.Mutex
	telling := map[base.NodeID]bool{}
	begin := func(peer base.NodeID) bool {
		mu.Lock()
		defer mu.Unlock()
		if telling[peer] || len(telling) >= maxTelling {
			return false
		}
		telling[peer] = true
		return true
	}
	end := func(peer base.NodeID) {
		mu.Lock()
		defer mu.Unlock()
		delete(telling, peer)
	}
	var lookAt time.Duration
	known := min(c.replicas.FewestVotersAtStart(), fork.Enough) // to all members, for the log
	for host.Sleep(ctx, h, timelineEvery) == nil {
		if !c.forks.KeepsTimeline() {
			continue
		}
		if c.Ready() && !c.replicas.InDoubt() && (c.forks.IsSmall(c.live) || h.Now() >= lookAt) {
			voters, err := c.replicas.FewestVoters(ctx)
			if err != nil {
				return
			}
			c.forks.Observe(voters)
			lookAt = h.Now() + grownLookEvery
		}
		if c.forks.Store(func() error { return c.Sync(ctx) }) != nil {
			continue
		}
		untold, voters := c.forks.Untold()
		if len(untold) == 0 && voters > 0 && voters != known {
			if voters > known {
				c.cfg.Logger.Info("all members know that this node's ranges have gained voters", "fewest_voters", voters)
			}
			known = voters
		}
		for _, id := range untold {
			peer, _ := c.membership.View().Member(id)
			if !c.live(id) || !begin(id) {
				continue
			}
			h.Go(func() {
				defer end(id)
				if c.cfg.TellTimelines(ctx, peer) != nil {
					_ = host.Sleep(ctx, h, retellAfter)
				}
			})
		}
	}
}

// Inheritance returns the timelines for a node that this one has admitted. It first stores that admission, as this
// node would otherwise seem to have gone back if it lost power.
func (c *Core) Inheritance(ctx context.Context) (fork.Timelines, error) {
	sync := func() error { return c.Sync(ctx) }
	c.forks.Admit()
	if err := c.forks.Store(sync); err != nil {
		return nil, err
	}
	return c.forks.Account().Timelines, sync()
}

// Sync returns once all that the node has stored is durable, which includes the members that it knows.
func (c *Core) Sync(ctx context.Context) error { return c.replicas.Sync(ctx) }

// beat counts a beat if the node is in touch with the cluster.
func (c *Core) beat() {
	if !c.heardBeat.Swap(false) {
		return
	}
	if _, hasTime := c.clock.Now(); hasTime {
		c.cfg.Beats.Beat(c.clock.Boot())
	}
}

func (c *Core) ownBeat() uint64 {
	if c.cfg.Beats == nil {
		return 0
	}
	return c.cfg.Beats.Own()
}

func (c *Core) hearBeat(from base.NodeID, beat uint64) {
	if c.cfg.Beats != nil {
		c.cfg.Beats.Hear(from, beat)
		c.heardBeat.Store(true)
	}
}
