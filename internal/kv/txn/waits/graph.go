// Package waits is a node's part of the wait-for graph: which of its transactions lock, and whom each waits for.
//
// A leaseholder tells a waiter who is in its way, but no node sees a whole chain of waits. So gateways ask each other
// about their transactions, with an rpc.Question:
//
//	probes.go  Is this wait part of a cycle, and who is to end it?
//	hurry.go   Is the holder getting anywhere? If it waits too, it may have my age.
//	ended.go   Has the holder ended, although its lock is still there?
//
// Those questions arrive while a transaction's own task is running. All that they read or change is in its Vertex,
// under the Graph's mutex, so the rest of a transaction needs no lock.
package waits

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
)

// Config is what a Graph needs.
type Config struct {
	Host    host.Host
	Network host.Network
	Router  *route.Router
}

// Graph is the transactions of one node that have asked for locks. It is safe for concurrent use.
type Graph struct {
	cfg Config

	mu      sync.Mutex
	locking map[base.TxnID]*Vertex
	waiting map[uint32]*Vertex // by kv.Options.Session, those that have a wait
	probes  uint64             // counts the searches for a deadlock that have begun here
}

// New returns an empty graph.
func New(cfg Config) *Graph {
	return &Graph{cfg: cfg, locking: map[base.TxnID]*Vertex{}, waiting: map[uint32]*Vertex{}}
}

// Vertex is one transaction in a graph. Its exported methods are for that transaction's task.
type Vertex struct {
	g       *Graph // nil until it is added
	owner   base.TxnID
	options *kv.Options
	signal  host.Signal // of its task

	wait     *wait        // for locks, if it does
	inquiry  *inquiry     // the latest
	workedAt atomic.Int64 // see NoteWork
}

// wait is a transaction's edges in the wait-for graph. Graph.mu guards it.
type wait struct {
	shares     []blockedShare
	passed     map[base.TxnID]uint64 // for each initiator, the latest round that has been passed on
	firstRound uint64                // no probe that the transaction has started in this wait has a lower one
	verdict    error                 // why the wait is to end, once a deadlock has been found

	overtakes  int
	overtookAt time.Duration

	// See hurry.go.
	movedAt     time.Duration  // when it began, or last came nearer to its turn
	holderMoved bool           // one that it waits for has said so of itself
	borrowed    base.Timestamp // the age of an older transaction that waits for it, or zero
	hastenedAt  time.Duration  // when its leaseholders were last told of that
}

// blockedShare is one range's share of the request, while it waits for other transactions.
type blockedShare struct {
	rpc.Footprint
	holders []base.TxnID
	remedy  rpc.Remedy
}

// Add lets questions about a transaction find it. They use the Session and the Holder of its options.
func (g *Graph) Add(v *Vertex, owner base.TxnID, options *kv.Options, signal host.Signal) {
	v.g = g
	v.owner = owner
	v.options = options
	v.signal = signal
	g.mu.Lock()
	defer g.mu.Unlock()
	g.locking[owner] = v
}

// Added reports whether the vertex has been added, even if it has since been removed.
func (v *Vertex) Added() bool { return v.g != nil }

// Remove follows the transaction's end.
func (v *Vertex) Remove() {
	v.g.mu.Lock()
	defer v.g.mu.Unlock()
	delete(v.g.locking, v.owner)
}

// StopWaiting follows the end of a request that has waited.
func (v *Vertex) StopWaiting() {
	g := v.g
	g.mu.Lock()
	defer g.mu.Unlock()
	v.wait = nil
	if g.waiting[v.options.Session] == v {
		delete(g.waiting, v.options.Session)
	}
}

func (g *Graph) ask(questions []rpc.Question) {
	for i := range questions {
		q := &questions[i]
		g.cfg.Network.Send(q.About.Gateway.Node, host.Live, host.CoordinatorPort, codec.Append(nil, q))
	}
}

// Receive takes a message for host.CoordinatorPort.
func (g *Graph) Receive(from base.Process, message []byte) {
	var q rpc.Question
	if codec.Decode(message, &q) != nil {
		return
	}
	var questions []rpc.Question
	var requests []rpc.Request
	var hog kv.Holder
	g.mu.Lock()
	v := g.locking[q.About]
	switch {
	case q.Kind == rpc.HasEnded:
		questions = answerHasEnded(v, q)
	case v == nil:
	case q.Kind == rpc.GiveWay:
		hog = v.options.Holder
	case q.Kind == rpc.HolderRuns || q.Kind == rpc.HolderEnded:
		v.noteEndedOrNot(q)
	case q.Kind == rpc.Hurry:
		questions, requests = v.answerHurry(q)
	case v.wait == nil:
		questions = v.passToSibling(q)
	case q.Kind == rpc.StartProbe:
		questions = v.startProbe()
	case q.Kind == rpc.BreakCycle:
		requests = v.breakCycle()
	case q.Kind == rpc.HolderMoves:
		v.wait.holderMoved = true
	case q.Kind != rpc.Probe:
	case q.Initiator != v.owner:
		questions = v.passOn(q)
	default:
		questions = v.closeCycle(q)
	}
	g.mu.Unlock()

	g.ask(questions)
	for _, request := range requests {
		g.cfg.Router.Post(request)
	}
	if hog != nil {
		hog.GiveWay()
	}
	if v == nil && (q.Kind == rpc.StillWanted || q.Kind == rpc.GiveWay) {
		release := &rpc.Request{Kind: rpc.Release, Range: q.Range, Owner: q.About}
		g.cfg.Network.Send(from.Node, host.Live, rpc.Port(q.Range), codec.Append([]byte{rpc.RequestTag}, release))
	}
}

// Lockers is as in kv.Cluster. The waits of a vertex that stands for some sessions are shown as theirs.
func (g *Graph) Lockers(standsFor map[*Vertex][]uint32) (lockers []kv.Locker) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, id := range slices.SortedFunc(maps.Keys(g.locking), base.TxnID.Compare) {
		v := g.locking[id]
		var waits []kv.LockWait
		if v.wait != nil {
			for _, share := range v.wait.shares {
				waits = append(waits, kv.LockWait{Key: []byte(share.First()), Holders: share.holders})
			}
		}
		for _, session := range standsFor[v] {
			lockers = append(lockers, kv.Locker{Session: session, Waits: waits})
		}
		if standsFor[v] != nil {
			waits = nil
		}
		lockers = append(lockers, kv.Locker{ID: id, Session: v.options.Session, Waits: waits})
	}
	return lockers
}
