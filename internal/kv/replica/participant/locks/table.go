// Package locks is a leaseholder's memory of what is pending on its rows, and decides who may read,
// lock and prepare. It does no I/O of its own, and never waits: it says "not yet", and is asked again.
//
// A transaction's claim on a key goes through these stages:
//
//	held       a lock, in memory only. It keeps others out of the way, and may be lost at any time.
//	prepared   in a replicated record. The outcome is unknown, so reads at or above its timestamp wait.
//	decided    known to have committed. Reads see it.
//	folded     its resulting row is known, and proposed. It stays until storage has that row.
//
// Deltas (row.Delta) share a key, and commit out of timestamp order. So one is folded only when no
// other can still land below it, and storage holds nothing but whole rows. Escrow (escrow.go) sees to
// it that each change's tests hold whichever of the others commit.
package locks

import (
	"slices"
	"time"

	"github.com/cockroachdb/apd/v3"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/timelist"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// Stored is the rows that the range has applied. A failure to read them stops the node.
type Stored interface {
	Get(key base.Key, at base.Timestamp) ([]byte, base.Version)
	Before(key base.Key, v base.Version) []byte
	// Scan also calls fn with a nil row for a key that has versions, but no row at that time. It may leave out keys
	// that are not the member's, or give them nil rows. Below base.MaxTimestamp, it may also leave out deleted keys.
	Scan(span base.Span, only row.TableFilter, at base.Timestamp, reverse bool, fn Visitor)
	// ChangedAfter takes spans that are in order.
	ChangedAfter(spans []base.Span, only row.TableFilter, t base.Timestamp) bool
}

// Visitor takes a key, its row and that row's version, and reports whether to go on.
type Visitor = func(base.Key, []byte, base.Version) bool

// Table is the claims on one range.
type Table struct {
	stored    Stored
	keyStates keyIndex
	spares    *Spares
	owners    map[base.TxnID][]*claim // held claims
	spanning  []*Prepared             // undecided, with spans
	ingesting []*Prepared             // with blocks that storage may yet get: see ingest.go
	reserving []*Prepared             // undecided reservations, which are not among the pending
	fences    []fence
	pending   int // undecided
	barriers  int // undecided

	keySharers int // held claims that share a base.KeyLock

	preloads map[base.TxnID]*preload

	// See size.go.
	heldBytes     map[base.TxnID]int // by owner, the size of the large rows on which it holds deltas
	preparedBytes int                // of the records that are not yet removed
	reservedBytes int                // for the rows that will result from the changes that are not yet folded

	// See memory.go.
	memory      *Memory // may be nil
	lockedBytes map[base.TxnID]int64

	// Requests that wait leave a trace here, so that later ones line up behind them.
	queued        map[base.Key]queue
	barrierQueued bool
}

type queue uint8

const (
	lockQueued queue = 1 << iota
	prepareQueued
	// A change has found no room, twice, although the row had enough. Others that go the same way wait behind it.
	downQueued
	upQueued
	turnQueued

	writeQueued = lockQueued | prepareQueued
)

// direction returns which ways a change moves its columns.
func direction(c *row.Delta) (q queue) {
	for _, add := range c.Adds {
		var delta apd.Decimal
		add.Number(&delta)
		if delta.Sign() < 0 {
			q |= downQueued
		} else {
			q |= upQueued
		}
	}
	return q
}

// Starving has later changes that need the same room wait for this one, until Requeue.
func (t *Table) Starving(it *rpc.Item) { t.enqueue(it.Key, direction(it.Delta)) }

// AwaitsCommits has later writers wait, until Requeue, for an exclusive lock that only commits in flight are in the way of.
func (t *Table) AwaitsCommits(it *rpc.Item) { t.enqueue(it.Key, lockQueued) }

// keyState is the claims on one key.
type keyState struct {
	key     base.Key
	hash    uint64 // of the key
	indexed bool   // it is in a table, and not a spare
	// The newest row that is folded or stored, once something has needed it.
	loaded  bool
	present bool // a row is stored, but was too large to keep. This says nothing once loaded is set
	row     []byte
	written base.Version

	turn      *claim // see turn.go
	held      []*claim
	sharers   int       // those of them that are sharing
	undecided claimList // by their records' timestamps
	decided   claimList // writers, in order of version; the first `folded` of them are
	folded    int
	workedOut int    // how many of them have a result, which is at least those
	prepared  [4]int // undecided, by mode
	ordered   int    // those of them that isOrdered
	escrow    escrow
	growth    growth
	pins      int // preloads that keep it

	// Room for the only claim that most keys ever have.
	firstHeld                    [1]*claim
	firstUndecided, firstDecided [1]timelist.Item[*claim]
}

// claimList has the timestamps beside the claims, so that a search of a hot row's follows no pointer.
type claimList = timelist.List[*claim]

// decidedAt returns one of the decided claims.
func (s *keyState) decidedAt(i int) *claim { return s.decided.At(i).Value }

// hasRecords reports whether any claim is of a record.
func (s *keyState) hasRecords() bool { return s.undecided.Len()+s.decided.Len() > 0 }

type claim struct {
	*rpc.Item
	keyState *keyState // nil once it has left the key
	owner    base.TxnID
	prepared *Prepared // nil while only held
	result   []byte    // see workOut
	sharing  bool      // the lock has been held ever since it was taken for kv.RowLocks.Share
}

// Prepared is a record's claims.
type Prepared struct {
	*state.PreparedTxn
	claims          []claim
	spans           []base.Span       // of the spans: in order, and joined where they overlap
	members         []row.TableFilter // of the spans, each once
	version         base.Version
	size            int // the record's Size, which would take its items from memory again
	decided, folded bool
	// AwaitedSince is when something first had to wait for it, if it is a reservation.
	AwaitedSince time.Duration
	// Yields says that a reservation ends as soon as it is awaited. Only the leader that has admitted it knows that.
	Yields bool

	// Room for the claims and the results of a small record.
	fewClaims  [4]claim
	fewResults [2][]byte
}

// warm has the memory of a small record fetched at once, since nothing has touched that for a round trip.
func (p *Prepared) warm() {
	prefetch.Value(p)
	for i := range min(len(p.claims), len(p.fewClaims)) {
		prefetch.Value(p.claims[i].Item)
		prefetch.Value(p.claims[i].keyState)
	}
}

// Decided reports whether the outcome is known.
func (p *Prepared) Decided() bool { return p.decided }

// NewTable returns a table with no claims.
func NewTable(stored Stored) *Table { return &Table{stored: stored} }

func (t *Table) keyState(key base.Key) *keyState {
	hash := hashOf(key)
	s := t.keyStates.find(hash, key)
	if s == nil {
		s = t.free().keyStates.take()
		s.key = key
		s.hash = hash
		s.indexed = true
		s.held = s.firstHeld[:0]
		s.undecided.Use(s.firstUndecided[:])
		s.decided.Use(s.firstDecided[:])
		t.keyStates.add(s)
	}
	return s
}

// tidy drops a key state that has no claims. It may then become another key's, so no pointer to it may be kept.
func (t *Table) tidy(s *keyState) {
	if len(s.held)+s.pins == 0 && !s.hasRecords() && s.turn == nil && s.indexed {
		assert.That(s.prepared == [4]int{} && s.ordered == 0 && s.folded == 0, "a key with no claims still counts records")
		assert.That(s.sharers == 0, "a key with no claims still counts sharers")
		assert.That(s.escrow.isEmpty(), "a key with no claims still has changes in escrow")
		t.keyStates.remove(s)
		*s = keyState{escrow: s.escrow[:0]}
		t.free().keyStates.give(s)
	}
}

func (t *Table) load(s *keyState) {
	if !s.loaded {
		row, v := t.stored.Get(s.key, base.MaxTimestamp)
		s.loaded = true
		s.row = row
		s.written = v
	}
}

// eachKey calls fn for the key states in a span until it returns false, and reports whether it never did.
func (t *Table) eachKey(span base.Span, fn func(*keyState) bool) bool {
	all := true
	t.keyStates.each(span, false, func(s *keyState) bool {
		all = fn(s)
		return all
	})
	return all
}

// Requeue forgets who waits. The caller then asks again for each waiting request, in order of arrival.
func (t *Table) Requeue() { t.queued, t.barrierQueued = nil, false }

func (t *Table) enqueue(key base.Key, q queue) {
	if t.queued == nil {
		t.queued = map[base.Key]queue{}
	}
	t.queued[key] |= q
}

// Awaited reports whether some request is queued for one of a record's keys.
func (t *Table) Awaited(r *state.PreparedTxn) bool {
	return len(t.queued) > 0 && slices.ContainsFunc(r.Items, func(it rpc.Item) bool { return t.queued[it.Key] != 0 })
}

// BarrierPending reports whether a schema change is committing. Everything else waits for it.
func (t *Table) BarrierPending() bool { return t.barriers > 0 }

// Changing reports whether one is committing, or waits to.
func (t *Table) Changing() bool { return t.barriers > 0 || t.barrierQueued }

// Add takes in a record that has been admitted, or that an earlier leaseholder left.
func (t *Table) Add(r *state.PreparedTxn) *Prepared {
	p := t.free().prepared.take()
	p.PreparedTxn = r
	p.claims = slices.Grow(p.fewClaims[:0], len(r.Items))[:len(r.Items)]
	for i := range r.Items {
		s := t.keyState(r.Items[i].Key)
		c := &p.claims[i]
		*c = claim{Item: &r.Items[i], keyState: s, owner: r.Owner, prepared: p}
		s.undecided.Insert(s.undecided.Through(r.Time), r.Time, c)
		s.prepared[c.Mode]++
		if isOrdered(c.Item) {
			s.ordered++
		}
		if changesRow(c.Item) {
			t.reserve(s, c.Delta)
		}
		if c.Mode == rpc.Delta {
			// The prepared claim takes over the held one's share of the escrow. Any other lock
			// stays, for the next attempt if this one fails.
			if own := s.heldBy(r.Owner); own != nil && !own.isRetainable() {
				t.drop(own)
			}
			s.escrow.add(c.Delta)
		}
		if t.keySharers > 0 && c.Mode == rpc.Write && c.Row == nil {
			// A deletion that has not waited for the sharers of its row's key at least fails their commits.
			t.Revoke(base.KeyLock(c.Key), r.Owner)
		}
	}
	p.size = r.Size()
	t.preparedBytes += p.size
	if r.Reserves() {
		t.reserving = append(t.reserving, p)
		return p
	}
	t.pending++
	if read := r.WithoutBlocks(); len(read.SpanItems) > 0 {
		p.spans = read.Spans()
		p.members = read.Members()
		t.spanning = append(t.spanning, p)
	}
	if r.Ingests() {
		t.ingesting = append(t.ingesting, p)
	}
	if r.HasBarrier() {
		t.barriers++
	}
	return p
}

// removeClaim takes a claim that has some timestamp out of a list.
func removeClaim(list *claimList, at base.Timestamp, c *claim) {
	i := list.Below(at)
	for _, other := range list.From(i) {
		if other == c {
			break
		}
		i++
	}
	assert.That(i < list.Len(), "a record's claim is not among its key's, or those are out of order")
	list.Delete(i)
}

// addDecided puts a claim that has committed among the others, and returns its place.
func (s *keyState) addDecided(c *claim) int {
	v := c.prepared.version
	place := s.decided.Below(v.Time)
	for at, other := range s.decided.From(place) {
		if at > v.Time || other.prepared.version.Compare(v) >= 0 {
			break
		}
		place++
	}
	s.decided.Insert(place, v.Time, c)
	return place
}

// Decide notes that a record committed at a timestamp that is past, or aborted if that is zero. It
// calls folded for each committed record, this or another, that can now be written, in the order in
// which they must enter the log. The rows are valid until Remove, which the caller calls once an outcome is applied.
func (t *Table) Decide(p *Prepared, at base.Timestamp, folded func(p *Prepared, at base.Timestamp, rows [][]byte)) {
	p.warm()
	assert.That(!p.decided, "a record is given a second outcome")
	p.decided = true
	p.version = base.Version{Time: at, Txn: p.Txn}
	if p.Reserves() {
		t.reserving = without(t.reserving, p)
		return
	}
	t.pending--
	if p.HasBarrier() {
		t.barriers--
	}
	assert.That(t.pending >= 0 && t.barriers >= 0, "more records are decided than were pending")
	t.spanning = without(t.spanning, p)
	if at == 0 {
		t.ingesting = without(t.ingesting, p)
	}
	for i := range p.claims {
		c := &p.claims[i]
		s := p.claims[i].keyState
		removeClaim(&s.undecided, p.Time, c)
		s.prepared[c.Mode]--
		if isOrdered(c.Item) {
			s.ordered--
		}
		if c.Mode == rpc.Delta {
			s.escrow.remove(c.Delta)
		}
		if at == 0 && changesRow(c.Item) {
			t.unreserve(s, c.Delta)
		}
		if at != 0 && c.Writes() {
			place := s.addDecided(c)
			s.workedOut = min(s.workedOut, max(place, s.folded))
			if c.Mode == rpc.Delta {
				s.escrow.commit(c.Delta)
			}
		}
	}
	next := make([]*Prepared, 0, 8)
	if at != 0 {
		next = append(next, p)
	}
	next = p.unblocked(next)
	for i := range p.claims {
		if c := &p.claims[i]; at == 0 || !c.Writes() {
			t.tidy(c.keyState)
			c.keyState = nil
		}
	}
	for ; len(next) > 0; next = next[1:] {
		if q := next[0]; !q.folded && q.foldable() {
			folded(q, q.version.Time, t.materialize(q))
			next = q.unblocked(next)
		}
	}
	if at != 0 {
		t.Release(p.Owner)
	}
}

// unblocked appends the records that are now first in line on one of p's keys.
func (p *Prepared) unblocked(list []*Prepared) []*Prepared {
	for i := range p.claims {
		if s := p.claims[i].keyState; s != nil && s.unfolded() && s.decidedAt(s.folded).prepared != p {
			list = append(list, s.decidedAt(s.folded).prepared)
		}
	}
	return list
}

// foldable reports whether everything below p on its keys is folded. A record is folded whole and in
// order, so that whatever prefix of the log survives, storage has no change twice and lacks none.
func (p *Prepared) foldable() bool {
	for i := range p.claims {
		if c, s := &p.claims[i], p.claims[i].keyState; c.Writes() && (s.decidedAt(s.folded) != c || s.blocksRead(p.version.Time)) {
			return false
		}
	}
	return true
}

func (t *Table) materialize(p *Prepared) (changed [][]byte) {
	p.folded = true
	changed = p.fewResults[:0]
	for i := range p.claims {
		c := &p.claims[i]
		s := p.claims[i].keyState
		if !c.Writes() {
			continue
		}
		t.workOut(s, s.folded+1)
		if c.Mode == rpc.Delta {
			changed = append(changed, c.result)
			s.escrow.materialize(c.Delta)
			t.unreserve(s, c.Delta)
		}
		s.loaded = true
		s.row = c.result
		s.written = p.version
		s.folded++
	}
	return changed
}

// Remove forgets a decided record, whose rows storage now has. The caller must not use it again.
func (t *Table) Remove(p *Prepared) {
	p.warm()
	assert.That(p.decided, "a record is removed while reads must still wait for it")
	t.preparedBytes -= p.size
	if len(t.ingesting)+len(t.preloads) > 0 && p.version.Time != 0 {
		t.ingesting = without(t.ingesting, p)
		t.noteStored(p)
	}
	for i := range p.claims {
		if c, s := &p.claims[i], p.claims[i].keyState; p.folded && c.Writes() {
			removeClaim(&s.decided, p.version.Time, c)
			s.folded--
			s.workedOut--
			t.tidy(s)
		}
	}
	if p.folded || p.version.Time == 0 { // so none of its claims is on a key
		*p = Prepared{}
		t.free().prepared.give(p)
	}
}

// without removes an element, if it is there.
func without[T comparable](list []T, element T) []T {
	if i := slices.Index(list, element); i >= 0 {
		return withoutAt(list, i)
	}
	return list
}

// withoutAt removes an element by moving the shorter side of the list. That is mostly the front.
func withoutAt[T any](list []T, i int) []T {
	if i >= len(list)/2 {
		return slices.Delete(list, i, i+1)
	}
	copy(list[1:], list[:i])
	clear(list[:1])
	return list[1:]
}
