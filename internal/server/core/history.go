package core

import (
	"context"
	"math"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/cluster/fork"
	"regionfast/internal/cluster/membership"
)

// This file keeps what nodes tell each other before they exchange messages: see package fork, and syncstamp.Beats.

// newForkGuard needs the membership table as it is at the start.
func (c *Core) newForkGuard() *fork.Guard {
	self, _ := c.membership.View().Member(c.cfg.Self.Node)
	return fork.New(fork.Config{
		Self: fork.Node{ID: self.ID, Token: self.Token}, Run: c.cfg.Self.Incarnation, Inherited: c.cfg.Starts,
		Acquaintances: c.cfg.Acquaintances, Spread: c.cfg.Spread,
		Members:  func() []fork.Node { return c.membersUpTo(membership.Leaving) },
		Admitted: func() []fork.Node { return c.membersUpTo(membership.Removed) },
		WasReady: func() bool { return c.cfg.WasReady != nil && c.cfg.WasReady() },
		Saved:    c.cfg.Log.Note(historyNote),
		Save:     func(saved []byte) { c.cfg.Log.SetNote(historyNote, saved) },
	})
}

func (c *Core) membersUpTo(status membership.Status) (nodes []fork.Node) {
	for _, m := range c.membership.View().Members {
		if m.Status <= status {
			nodes = append(nodes, fork.Node{ID: m.ID, Token: m.Token})
		}
	}
	return nodes
}

// watchSpread tells the guard how far the ranges have spread, while the cluster is outgrowing a small one.
func (c *Core) watchSpread() {
	if c.cfg.WasReady == nil { // then no folder is ever outgrown
		return
	}
	known, awaitsMore := c.forks.Spread()
	if known > c.spreadSynced {
		c.spreadSynced = known
		c.replicas.SyncSoon()
		c.cfg.Logger.Info("every range has reached the members that joined later", "as_far_as", known)
	}
	if !awaitsMore {
		return
	}
	spread := base.NodeID(math.MaxUint32)
	for key := base.Key(""); key != base.MaxKey; {
		e, end := c.directory.Find(key)
		if e == nil {
			return
		}
		spread = min(spread, slices.Max(e.Copies()))
		if spread <= known {
			return
		}
		key = end
	}
	c.forks.NoteSpread(spread)
}

// Forks returns the node's guard against a second history of its cluster.
func (c *Core) Forks() *fork.Guard { return c.forks }

// Inheritance returns the history for a node that this one has admitted. It first stores that admission, as this node
// would otherwise seem to have forked if it lost power and served again without that member.
func (c *Core) Inheritance(ctx context.Context) (fork.History, error) {
	err := c.replicas.Sync(ctx)
	return c.forks.Account().History, err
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
