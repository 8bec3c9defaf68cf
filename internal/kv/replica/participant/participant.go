// Package participant answers the gateways' requests for one range: reads, locks, and the range's part in commits.
//
// A request is answered at once, or else it waits in exactly one of three places:
//
//	                       +--> parked ------------> for a lock, an outcome, or the lease (serve.go, queue.go)
//	gateway --> Serve -----+--> with its attempt --> for that attempt's next log entry to be applied (commit.go)
//	              ^        +--> in the slice queue -> for the shard to have time (scan.go, slices.go)
//	              |                      |
//	              +----------------------+  it is served again from the start, so nothing is ever half done
//
// The promise: a read at a timestamp sees every write that will ever commit at or below it, and the range says that a
// transaction is prepared, or can never be, only once that is in its replicated state.
//
// A Participant belongs to one leader for one term. It sees the rest of the node only through Range (a lease and a log)
// and Node (storage and the gateways), and has no goroutine, clock or socket of its own. Package locks decides which
// claims on rows conflict. Electing the leader and replicating its log are package replica's job.
package participant

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/base/probe"
	"regionfast/internal/disk/room"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/observe"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/replica/participant/rowcache"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// Range is what a Participant needs of its range's leader.
type Range interface {
	Lease
	Log
	// Reshape serves a request that changes the range's descriptor. It answers the request, or calls Park.
	Reshape(q *Request)
	// TickIn asks for a call of Tick within d.
	TickIn(d time.Duration)
}

// Lease says what may be served.
type Lease interface {
	// Paused reports whether nothing may be served now, because of a lease transfer, a split or a merge.
	Paused() bool
	// Covers reports whether a timestamp is below the end of the lease.
	Covers(t base.Timestamp) bool
	// NextClosed returns the timestamp up to which followers will be promised that nothing more is prepared.
	NextClosed() base.Timestamp
}

// Log takes commands for the range's Raft log. They enter it in the order of the calls.
type Log interface {
	// Propose has a command replicated now.
	Propose(command state.Command)
	// ProposeSoon is for a command that no client waits for. It is sent with the next one, or after a short delay.
	ProposeSoon(command state.Command)
	// ProposeDeferred ends that delay.
	ProposeDeferred()
	// AcksDirectly reports whether the followers should tell a gateway themselves that they have stored its prepare.
	AcksDirectly(gateway base.NodeID) bool
	// Replicated is told, for a sample of the prepares, when one that has just been applied was proposed.
	Replicated(proposedAt time.Duration)
	// ClaimDisk reports whether the range's disks have room for so many more bytes, and if so takes it.
	ClaimDisk(use room.Use, bytes int64) bool
	// MakeRoom reports whether the node has the memory for an attempt's record, which it counts until that is resolved.
	MakeRoom(txn base.TxnID, bytes int) bool
	// Recovered reports whether an operator has forced the range to go on without its quorum, which may lose entries.
	Recovered() bool
}

// Participant is the transactions' state at a range's leader.
type Participant struct {
	server *Server       // what the ranges of a shard share
	leader Range         // the owner of this Participant
	lease  *lease.Holder // the leader's lease, which remembers the highest timestamp served
	state  *state.State  // the replicated state, as applied. Only the log changes it

	rows     rowcache.Range        // the way to the stored rows
	table    *locks.Table          // the claims on rows; nil until Start
	attempts state.ByTxn[*attempt] // the attempts that have a record here, or a log entry on its way
	parked   []*Request            // the requests that wait for a lock, an outcome or the lease
	readers  int                   // how many more wait in the attempts, for those outcomes
	woken    bool                  // the parked requests will be served again before the turn ends
	stopped  bool                  // the term has ended

	// hasParkedPrepare is false only if no parked request is a Prepare.
	hasParkedPrepare bool

	paces map[base.Key]pace // of the keys whose locks have queues

	history      lockHistory    // see latecopy.go
	newestMark   base.Timestamp // the highest that the range has put in the server's readMarks
	newestCommit base.Timestamp // no decided write to the range is above this
	readLeases   readLeases

	// committedBarrier is the commit timestamp of the last schema change whose outcome is known here. The replicated
	// state has it only once that outcome is applied.
	committedBarrier base.Timestamp
	expirePreloadsAt time.Duration // the time of the next search for rows that were preloaded in vain
	askAt            time.Duration // the time to ask the gateways whether they still want their locks, or zero
}

// New returns a Participant that parks every request until Start.
func New(server *Server, leader Range, holder *lease.Holder, replicated *state.State, term uint64) Participant {
	return Participant{server: server, leader: leader, lease: holder, state: replicated, history: lockHistory{term: term}}
}

// NoteMerge comes before the Start that follows a merge. The keys from start on may have been this range's before,
// and have had their locks granted and lost elsewhere since.
func (p *Participant) NoteMerge(start base.Key) {
	p.history.noteMerge(start, p.state.Descriptor.Generation)
}

// Start builds the lock table from the replicated state and from locks that an earlier leaseholder has passed on. The
// leader calls it once it has applied all the entries of earlier terms, and again after each split and merge.
func (p *Participant) Start(held []locks.Held) {
	assert.That(!p.stopped, "a participant is started after its term")
	p.newestCommit = p.lease.MaxServed()
	p.stopReadLeases() // as it knows nothing of the writes so far
	for _, q := range p.takeWaiting() {
		p.Park(q)
	}
	p.recallAllReaders() // the attempts are made anew
	if p.Started() {
		p.table.StopCounting()
	} else {
		p.rows.Open(p.server.Cache, p.state)
	}
	p.table = locks.NewTable(&p.rows)
	p.table.Share(&p.server.spares)
	p.table.CountIn(p.server.node.LockMemory())
	p.attempts = state.ByTxn[*attempt]{}
	for _, record := range p.state.SortedRecords() {
		probe.Hit("a leaseholder inherits a record")
		p.lease.Serve(record.Time)
		p.addAttempt(record.Txn, &attempt{prepared: p.table.Add(record), applied: true})
	}
	if observer := p.server.Observer; observer != nil {
		observer.Leases(p.observed(), p.lease.Floor())
	}
	p.table.Inherit(held, p.state.Descriptor.Span)
	if p.table.AnyHeld() {
		// A Release may have gone to the earlier leaseholder, so the gateways are asked at once.
		p.askAt = p.server.node.Now()
		p.leader.TickIn(0)
	}
	p.Wake()
}

// ServeRead notes a read that the lease covers. Every later write goes above it.
func (p *Participant) ServeRead(at base.Timestamp) {
	p.lease.Serve(at)
	p.reportServed(at)
}

func (p *Participant) reportServed(at base.Timestamp) {
	if observer := p.server.Observer; observer != nil {
		observer.Serves(p.observed(), at)
	}
}

// observed describes the leader to an observer. A participant does not know its replica's id.
func (p *Participant) observed() observe.Replica {
	return observe.Replica{Range: p.state.Descriptor, Term: p.history.term}
}

// Stop turns away all the requests that wait, at the end of the term.
func (p *Participant) Stop() {
	p.recallAllReaders()
	for _, q := range append(p.takeWaiting(), p.parked...) {
		p.server.TurnAway(q)
	}
	p.parked = nil
	p.stopped = true
	p.rows.Close()
	p.attempts = state.ByTxn[*attempt]{} // the Participant's memory may stay for long
	p.paces = nil
	if p.Started() {
		p.table.StopCounting()
		p.table = locks.NewTable(&p.rows)
	}
}

// Rows returns the range's stored rows, through the cache. It comes after Start.
func (p *Participant) Rows() locks.Stored { return &p.rows }

// OnPut must be called for each row version that the leader applies.
func (p *Participant) OnPut(key base.Key, v base.Version, row []byte) { p.rows.Put(key, v, row) }

// Started reports whether Start has been called.
func (p *Participant) Started() bool { return p.table != nil }

func (p *Participant) open() bool { return p.Started() && !p.leader.Paused() }

// SchemaBarrier returns the timestamp of the last schema change. It may be ahead of the replicated state's, which
// alone says what a later leader will turn away.
func (p *Participant) SchemaBarrier() base.Timestamp {
	return max(p.state.SchemaBarrier, p.committedBarrier)
}

// HeldLocks returns the locks that are only in this leader's memory.
func (p *Participant) HeldLocks() []locks.Held {
	if !p.Started() {
		return nil
	}
	return p.table.Held()
}

// HoldsLocks reports whether HeldLocks would return any.
func (p *Participant) HoldsLocks() bool { return p.Started() && p.table.AnyHeld() }

// HeldSize is as in locks.Table.
func (p *Participant) HeldSize() (count, bytes int) {
	if !p.HoldsLocks() {
		return 0, 0
	}
	return p.table.HeldSize()
}

// Attempts returns how many attempts have a record here, or a log entry on its way.
func (p *Participant) Attempts() int { return p.attempts.Len() }

// AnyAttempt reports whether one of those attempts is picked.
func (p *Participant) AnyAttempt(pick func(base.TxnID) bool) bool {
	for id := range p.attempts.All() {
		if pick(id) {
			return true
		}
	}
	return false
}

// OldestRecord returns the lowest timestamp of a record whose outcome is not applied, or base.MaxTimestamp.
func (p *Participant) OldestRecord() base.Timestamp {
	oldest := base.MaxTimestamp
	for _, a := range p.attempts.All() {
		if a.prepared != nil {
			oldest = min(oldest, a.prepared.Time)
		}
	}
	return oldest
}

// Parked returns how many requests are parked.
func (p *Participant) Parked() int { return len(p.parked) + p.readers }

// HasWaiters reports whether a request is parked or a lock may be held, so that Tick must be called often.
func (p *Participant) HasWaiters() bool { return p.Parked() > 0 || p.askAt != 0 }

// Pending counts the attempts, the parked requests, the holders of locks and the room that is reserved. It is zero in
// a range that has been left alone for a while.
func (p *Participant) Pending() int {
	pending := p.attempts.Len() + p.Parked()
	if p.Started() {
		pending += len(p.table.Owners())
		if p.table.HasReservedRoom() {
			pending++
		}
	}
	return pending
}

// Warm has the lock table and the list of attempts fetched into the processor's cache.
func (p *Participant) Warm() {
	prefetch.Value(p.table)
	p.attempts.Warm()
}

// WarmAttempts comes after Warm. It is for the oldest attempt and the newest, whose outcome and whose record are likely
// to be applied next.
func (p *Participant) WarmAttempts() {
	prefetch.Value(p.attempts.First())
	if p.attempts.Len() > 1 {
		prefetch.Value(p.attempts.Last())
	}
}

// WarmWaiting comes after that. It is for the requests that those entries answer.
func (p *Participant) WarmWaiting() {
	if p.attempts.Len() > 0 {
		p.attempts.First().warmWaiting()
	}
	if p.attempts.Len() > 1 {
		p.attempts.Last().warmWaiting()
	}
}

func (a *attempt) warmWaiting() {
	if q := a.firstWaiting[0]; q != nil {
		prefetch.Before(q, &q.Term)
		prefetch.Value(&q.From)
	}
	if a.resolving {
		prefetch.Value(a.prepared)
		prefetch.Slice(a.record.Items)
	}
}

// answer replies to a request.
func (p *Participant) answer(q *Request, reply rpc.Reply) { p.server.Answer(q, reply) }
