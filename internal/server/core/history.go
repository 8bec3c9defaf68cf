package core

import (
	"context"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/version"
	"regionfast/internal/cluster/fork"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/kv/replica/consensus"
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
	retellAfter = 500 * time.Millisecond
)

// newForkGuard needs the replicas as they are at the start.
func (c *Core) newForkGuard() *fork.Guard {
	return fork.New(fork.Config{
		Self: c.cfg.Self.Node, Inherited: c.cfg.Timelines, Recovering: c.cfg.Recovering,
		Voters: min(c.replicas.FewestVotersAtStart(), fork.Enough), Narrow: c.replicas.NarrowAtStart(),
		Members: func() []membership.Member { return c.membership.View().Members },
		Random:  c.branchID,
		Saved:   c.cfg.Log.Note(timelinesNote),
		Save: func(saved []byte) {
			c.cfg.Log.SetNote(timelinesNote, saved)
			if c.cfg.TellTimelines != nil {
				c.replicas.SyncSoon()
			}
		},
		InheritedPast: c.cfg.Past, Beat: c.ownBeat, SavedRuns: c.cfg.Log.Note(runsNote),
		SaveRuns:    func(saved []byte) { c.cfg.Log.SetNote(runsNote, saved) },
		IsFinalized: func() bool { return c.cfg.Gate == nil || c.cfg.Gate.Allows(version.LegsInPings) },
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
	var lookAt, smallLookAt time.Duration
	known := min(c.replicas.FewestVotersAtStart(), fork.Enough) // to all members, for the log
	for c.notary.work.Wait(ctx, timelineEvery); ctx.Err() == nil; c.notary.work.Wait(ctx, timelineEvery) {
		isAwaited := c.forks.IsAwaited()
		if isAwaited && c.notary.Noted() == consensus.NoNeed {
			c.replicas.Wake()
		}
		if !c.forks.KeepsTimeline() {
			continue
		}
		c.forks.StepIfAsked()
		isDue := h.Now() >= lookAt || h.Now() >= smallLookAt && c.forks.IsSmall(c.live)
		if c.Ready() && !c.replicas.InDoubt() && isDue {
			voters, err := c.replicas.FewestVoters(ctx)
			if err != nil {
				return
			}
			c.forks.Observe(voters)
			lookAt, smallLookAt = h.Now()+grownLookEvery, h.Now()+timelineEvery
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
		if isAwaited && !slices.ContainsFunc(untold, c.live) { // the oldest members may be gone for good, and any will do
			untold = append(c.someLiveOther(), untold...)
		}
		for _, id := range untold {
			peer, _ := c.membership.View().Member(id)
			if !c.live(id) && !isAwaited || !begin(id) {
				continue
			}
			h.Go(func() {
				c.tellTimeline(ctx, peer)
				end(id)
				if c.forks.IsAwaited() {
					c.notary.work.Notify()
				}
			})
		}
	}
}

// someLiveOther returns the oldest other member that is live, or none.
func (c *Core) someLiveOther() []base.NodeID {
	others := slices.DeleteFunc(c.members(), func(id base.NodeID) bool { return id == c.cfg.Self.Node || !c.live(id) })
	return others[:min(len(others), 1)]
}

// tellTimeline tells one peer, and pauses if it could not.
func (c *Core) tellTimeline(ctx context.Context, peer membership.Member) {
	steps := c.forks.Durable()
	if c.cfg.TellTimelines(ctx, peer) != nil {
		_ = host.Sleep(ctx, c.cfg.Host, retellAfter)
		return
	}
	isAwaited := c.forks.IsAwaited()
	c.forks.Told(peer.ID, steps)
	if isAwaited || c.forks.IsAwaited() {
		c.replicas.Wake()
	}
}

// notary has a sole voter's commits wait for the node's timeline.
type notary struct {
	c    *Core
	work host.Signal // for keepTimeline
}

func (c *Core) newNotary() consensus.Notary {
	if c.cfg.TellTimelines == nil {
		return nil
	}
	c.notary = notary{c, c.cfg.Host.NewSignal()}
	return &c.notary
}

func (n *notary) AskForStep() uint64 {
	defer n.work.Notify()
	return n.c.forks.AskForStep()
}

// Noted does without the other members while all are down and an operator has written them off, so that they can be
// replaced or decommissioned.
func (n *notary) Noted() uint64 {
	c := n.c
	isOtherAndLive := func(node base.NodeID) bool { return node != c.cfg.Self.Node && c.live(node) }
	if c.replicas.IsOverridden() && !slices.ContainsFunc(c.members(), isOtherAndLive) {
		return consensus.NoNeed
	}
	return c.forks.Noted()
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
		c.countBeat(c.clock.Boot())
	}
}

func (c *Core) countBeat(boot uint32) {
	c.beating.Lock()
	defer c.beating.Unlock()
	c.cfg.Beats.Beat(boot)
	c.forks.CountBeat(c.cfg.Self, c.ownBeat())
}

// beginToServe is called before the node's replicas first do anything in this run. A run that goes on from its stamp
// page counts a beat first, so that the log has that run before any entry that it may commit in a second history.
func (c *Core) beginToServe() {
	c.forks.Serve()
	if c.ownBeat() != 0 && !c.isOutdated.Load() && len(c.membership.View().Members) > 1 {
		c.countBeat(0) // in the same boot. The clock is locked
	}
}

func (c *Core) ownBeat() uint64 {
	if c.cfg.Beats == nil {
		return 0
	}
	return c.cfg.Beats.Own()
}

func (c *Core) hearBeat(from base.Process, leg uint32, beat uint64) {
	if c.cfg.Beats != nil {
		c.cfg.Beats.Hear(from.Node, beat)
		c.forks.HearBeat(from, leg, beat)
		c.heardBeat.Store(true)
	}
}
