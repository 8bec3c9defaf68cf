// Package fork keeps two histories of one cluster apart.
//
// The folders of a cluster of one or two nodes may all be older copies, from before it grew. If they know of nobody who
// could say so, they serve, and so begin a second history with the first one's node ids, terms and generations:
//
//	start a -- start b -- nodes 2 to 5 join -- ...     they know of a and b
//	    \
//	     copy ................ put back: start c       it served among {1}
//
// No rule of Raft or of the directory holds across the two, so they must not exchange a single message. Each start of
// a node in a small cluster has an id, which its peers learn when they connect, and which new nodes inherit. A node
// remembers the last start under which it served in a small cluster, and among whom. If another node was not among
// those, it must have joined later, and so must know of that start. If it does not, the first node has forked.
//
// A copy that is not known to have served may rejoin, but without its data unless the others need that: see members.go.
package fork

import (
	"slices"
	"sync"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
)

// maxSmall is the most members whose disks may all be older copies at once.
const maxSmall = 2

// maxStarts keeps a handshake under 4 KiB. A copy from more starts ago than this is taken for a fork, which is safe.
const maxStarts = 128

// A Start is the id of one start of a node in a small cluster. It is above all that the node knew of.
type Start uint64

// A Node is a member. Two histories give out the same ids, but not with the same tokens.
type Node struct {
	ID    base.NodeID
	Token uint64
}

func (n *Node) code(c *codec.Coder) {
	codec.Uint(c, &n.ID)
	codec.Uint(c, &n.Token)
}

// History is what a node knows of the times when its cluster was small. Its slices are never modified.
type History struct {
	Starts []Start // in order
	Served Start   // under which it last served in a small cluster, or zero
	Among  []Node  // the members then

	Acquaintances []Acquaintance
	// Spread says that every key has had a copy on this node, or on one that joined later. It only rises.
	Spread base.NodeID
}

// Code is the history's binary form.
func (h *History) Code(c *codec.Coder) {
	codec.Uints(c, &h.Starts)
	codec.Uint(c, &h.Served)
	codec.Slice(c, &h.Among, (*Node).code)
	if !c.Reading() || c.More() {
		codec.Slice(c, &h.Acquaintances, (*Acquaintance).code)
	}
	if !c.Reading() || c.More() {
		codec.Uint(c, &h.Spread)
	}
}

// Account is what a node tells another before they exchange messages.
type Account struct {
	History
	Of       Node
	Grown    bool   // it knows that the cluster is not small
	Size     int    // how many members it knows the cluster to have, or zero if it has never been ready
	Admitted []Node // see listed
	Stored   Node   // the newest member that is surely on its disk, if it is one of the two oldest itself
}

// HasLeft reports whether the node has served in a history that is not another's.
func (a Account) HasLeft(other Account) bool {
	return a.Served != 0 && !slices.Contains(a.Among, other.Of) && !slices.Contains(other.Starts, a.Served)
}

// Config is what a Guard needs of its node.
type Config struct {
	Self     Node
	Run      uint32        // random
	Members  func() []Node // those that have not been removed, in order; it must not call the Guard
	Admitted func() []Node // the same, with the removed ones
	WasReady func() bool   // whether the node has ever been, and has not been found to be an old copy since
	// Inherited, Acquaintances and Spread are from the node that admitted this one.
	Inherited     []Start
	Acquaintances []Acquaintance
	Spread        base.NodeID
	Saved         []byte // what an earlier run last gave to Save, or nil
	// Save stores the history, no later than anything that the node writes afterwards. It must not wait.
	Save func([]byte)
}

// Guard keeps one node's history. It is safe for concurrent use.
type Guard struct {
	cfg Config

	mu      sync.Mutex
	history History
	grown   bool // this run began in a cluster that is not small, or a peer has said that it is not
	serving bool
	stored  Node // see Account
}

// New returns the guard of a node that is starting.
func New(cfg Config) *Guard {
	g := &Guard{cfg: cfg, grown: len(cfg.Members()) > maxSmall}
	if cfg.Saved != nil {
		assert.NoError(codec.Decode(cfg.Saved, &g.history), "reading the node's history")
	}
	g.learn(cfg.Inherited)
	g.learnAcquaintances(cfg.Acquaintances...)
	g.learnSpread(cfg.Spread)
	g.stored = g.account().Newest()
	if !g.grown {
		g.takeStart()
	}
	return g
}

func (g *Guard) takeStart() { g.learn([]Start{(g.newest()>>32+1)<<32 | Start(g.cfg.Run)}) }

func (g *Guard) newest() Start {
	if len(g.history.Starts) == 0 {
		return 0
	}
	return g.history.Starts[len(g.history.Starts)-1]
}

func (g *Guard) learn(starts []Start) (changed bool) {
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.history.Starts, starts))))
	all = all[max(0, len(all)-maxStarts):]
	changed = !slices.Equal(all, g.history.Starts)
	g.history.Starts = all
	return changed
}

// Account returns what the node has to tell.
func (g *Guard) Account() Account {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.account()
}

func (g *Guard) account() Account {
	members := g.cfg.Members()
	a := Account{
		History: g.history, Of: g.cfg.Self, Grown: g.grown || len(members) > maxSmall, Admitted: listed(g.cfg.Admitted()),
	}
	if g.cfg.WasReady() {
		a.Size = len(members)
	}
	if slices.Contains(members[:min(len(members), maxSmall)], a.Of) {
		a.Stored = g.stored
	}
	return a
}

// A Verdict says whether two nodes may exchange messages.
type Verdict uint8

// The verdicts.
const (
	SameHistory Verdict = iota
	PeerHasLeft
	SelfHasLeft
)

// Meet judges another node's account, and learns from it if both are of one history. They must still exchange no
// messages if either HasForgotten.
func (g *Guard) Meet(peer Account) Verdict {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.disputes(peer) {
		if knew := peer.knownTo(g.cfg.Self); knew.ID != 0 && !slices.Contains(g.cfg.Admitted(), knew) {
			return SelfHasLeft
		}
		return PeerHasLeft
	}
	g.noteResumption(peer)
	switch own := g.account(); {
	case own.HasLeft(peer):
		return SelfHasLeft
	case peer.HasLeft(own):
		return PeerHasLeft
	}
	g.grown = g.grown || peer.Grown
	acquainted := g.learnAcquaintances(append(slices.Clip(peer.Acquaintances), Acquaintance{peer.Of, peer.Stored})...)
	spread := g.learnSpread(peer.Spread)
	if g.learn(peer.Starts) || acquainted || spread {
		g.save()
	}
	return SameHistory
}

// noteResumption is for a node that serves in a small cluster. If it has forgotten a member, its machine has been put
// back. What it has served since is a start of which nobody knows.
func (g *Guard) noteResumption(peer Account) {
	own := g.account()
	if g.serving && !g.grown && own.HasForgotten(peer) && !own.HasLeft(peer) && !peer.HasLeft(own) {
		g.takeStart()
		g.save()
	}
}

// Serve is called before the node's replicas first do anything in this run.
func (g *Guard) Serve() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.serving = true
	g.save()
}

// save names the newest start, and not this run's own, which the restarts of a peer could push out of the list.
func (g *Guard) save() {
	if members := g.cfg.Members(); g.serving && !g.grown && len(members) <= maxSmall {
		g.history.Served = g.newest()
		g.history.Among = members
	}
	g.cfg.Save(codec.Append(nil, &g.history))
}
