package fork

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// Starts miss a process that is resumed from a snapshot of its machine, as that takes none. Its folder then looks like
// any copy from before the growth. So histories are also compared by their members:
//
//   - A folder from a small cluster that lacks a member which it once had is old. Nothing can show that it has only what
//     the others have. So once every key has spread to a later member, it is outgrown, and none of its data may reach
//     them. Until then it may have the only copy of some rows, and rejoins with them, as a disk that is behind.
//   - Two nodes that have one id for different members are of two histories.

const (
	// maxListed is how many of a cluster's first members an account names.
	maxListed = 8
	// maxAcquaintances lets those of the oldest nodes be forgotten, long after they have been replaced.
	maxAcquaintances = 8
)

// An Acquaintance says that a node's disk has stored all the members up to some other.
type Acquaintance struct{ Who, Knew Node }

func (a *Acquaintance) code(c *codec.Coder) {
	a.Who.code(c)
	a.Knew.code(c)
}

func (h History) knownTo(who Node) Node {
	for _, a := range h.Acquaintances {
		if a.Who == who {
			return a.Knew
		}
	}
	return Node{}
}

// Newest returns the last member that the node knows to have been admitted.
func (a Account) Newest() Node {
	if len(a.Admitted) == 0 {
		return a.Of
	}
	return a.Admitted[len(a.Admitted)-1]
}

// IsOutgrown reports whether the node has forgotten a member, and another knows that its data is needed no more.
func (a Account) IsOutgrown(other Account) bool {
	return a.HasForgotten(other) && other.Spread > a.Newest().ID
}

// HasForgotten reports whether the node has data from a small cluster, in a folder from before another knows it to have
// grown. A lone node admits the next itself. One of two may only have missed the news, unless it is known to have had it.
func (a Account) HasForgotten(other Account) bool {
	switch a.Size {
	case 1:
		return other.Newest().ID > a.Newest().ID
	case maxSmall:
		return other.knownTo(a.Of).ID > a.Newest().ID
	}
	return false
}

// Spread returns History.Spread, and whether a higher one could show that some folder is outgrown. No small cluster has
// had all three of the oldest members, so none has known the third.
func (g *Guard) Spread() (spread base.NodeID, awaitsMore bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	members := g.cfg.Members()
	return g.history.Spread, len(members) > 1 && g.history.Spread < members[min(len(members)-1, maxSmall)].ID
}

// NoteSpread raises History.Spread.
func (g *Guard) NoteSpread(to base.NodeID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.learnSpread(to) {
		g.save()
	}
}

func (g *Guard) learnSpread(to base.NodeID) (changed bool) {
	changed = to > g.history.Spread
	g.history.Spread = max(to, g.history.Spread)
	return changed
}

// listed returns the first members and the last. Histories that have parted differ in every member since.
func listed(admitted []Node) []Node {
	if len(admitted) <= maxListed {
		return admitted
	}
	return append(admitted[:maxListed:maxListed], admitted[len(admitted)-1])
}

// disputes reports whether a peer has an id for one member that this node has for another.
func (g *Guard) disputes(peer Account) bool {
	theirs := append(slices.Clip(peer.Admitted), peer.Of)
	return slices.ContainsFunc(g.cfg.Admitted(), func(own Node) bool {
		return slices.ContainsFunc(theirs, func(n Node) bool { return n.ID == own.ID && n != own })
	})
}

func (g *Guard) learnAcquaintances(news ...Acquaintance) (changed bool) {
	all := slices.Concat(g.history.Acquaintances, news)
	all = slices.DeleteFunc(all, func(a Acquaintance) bool { return a.Knew.ID == 0 })
	slices.SortFunc(all, func(a, b Acquaintance) int {
		return cmp.Or(cmp.Compare(b.Who.ID, a.Who.ID), cmp.Compare(b.Knew.ID, a.Knew.ID))
	})
	all = slices.CompactFunc(all, func(a, b Acquaintance) bool { return a.Who == b.Who })
	all = all[:min(len(all), maxAcquaintances)]
	changed = !slices.Equal(all, g.history.Acquaintances)
	g.history.Acquaintances = all
	return changed
}

// Introduce is Account for a handshake. The two oldest members are those of the last small cluster, so they first store
// whom they know, for their peers to hold them to. sync makes all that the node has written durable.
func (g *Guard) Introduce(sync func() error) Account {
	a := g.Account()
	if a.Stored.ID == 0 || a.Stored == a.Newest() || sync() != nil {
		return a
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stored = a.Newest()
	return g.account()
}
