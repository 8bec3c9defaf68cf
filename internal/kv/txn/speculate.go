package txn

import (
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/heat"
	"regionfast/internal/kv/txn/refusal"
)

// This file implements kv.Speculation. A speculative transaction peeks at the replicas in its own region, and keeps a
// digest of each row and span that it is shown. Its prepares carry the digests, or a Recheck does if it only reads:
//
//	gateway --peek--> replica near by                 any number of times, each well under a millisecond
//	gateway --prepare, with digests--> leaseholders   the one round across the WAN
//
// It never mixes peeks with locks or with reads at a snapshot. Whatever needs those makes it start again without.

// maxPeekLag is how far a replica's closed timestamp may trail the present. It is 1.3 s if the replica keeps up.
const maxPeekLag = 4 * time.Second

// prediction is what a transaction keeps, beside its buffer, in order to run on assumptions or peeks.
type prediction struct {
	offer        *kv.Speculation // nil if it may not speculate, or has forgone that
	newestPeeked base.Timestamp  // of the rows that replicas have shown it
	deferredRows []deferredRow
}

// speculates reports whether the next read is to be a peek. The first call decides that for the whole transaction.
func (t *Txn) speculates(ctx context.Context) (bool, error) {
	offer := t.predicted.offer
	if t.hasPeeked || offer == nil {
		return t.hasPeeked, nil
	}
	if !offer.Start() {
		return false, t.forgoSpeculation()
	}
	// A transaction that only reads is validated at its snapshot, so the caller must confirm its catalog there.
	snapshot, err := t.snapshotForPeeks(ctx)
	t.buf.Peeks = &buffer.Peeks{NotBefore: max(snapshot.Add(-maxPeekLag), offer.NotBefore)}
	t.beginPeeking()
	t.c.speculations.Add(1)
	return true, err
}

// snapshotForPeeks is Snapshot. But a run that expects to write waits for no witness, since its commit will.
func (t *Txn) snapshotForPeeks(ctx context.Context) (base.Timestamp, error) {
	if t.view.snapshot != 0 || !t.assumesAlone() || t.c.cfg.Clock.Witnessed(t.options.Began) {
		return t.Snapshot(ctx, 0)
	}
	now, err := t.c.now(ctx)
	t.view.snapshot = now.Latest
	t.view.guessed = true
	return now.Latest, err
}

// DefersSnapshot is as in kv.Validation. A transaction that has not been witnessed has no locks, and has read at no
// snapshot.
func (t *Txn) DefersSnapshot(atLeast base.Timestamp) bool {
	mayPeek := t.assumesAlone() && t.predicted.offer != nil && t.options.MaxStaleness == 0
	if !mayPeek || t.c.cfg.Clock.Witnessed(t.options.Began) {
		return false
	} else if t.view.snapshot != 0 {
		return t.view.guessed && t.view.snapshot >= atLeast
	}
	now, ok := t.c.cfg.Clock.Now()
	return ok && now.Latest >= atLeast
}

// forgoSpeculation comes before something that cannot be done speculatively.
func (t *Txn) forgoSpeculation() error {
	if t.hasPeeked || t.isMember() {
		return &kv.LostSpeculation{}
	}
	t.predicted.offer = nil
	return nil
}

// screen looks at the operations of a transaction that may speculate, before any of them is run.
func (t *Txn) screen(ops []kv.Op) error {
	for i := range ops {
		op := &ops[i]
		// The workers of a queue would all choose the same job, as none would see the others' locks.
		needsRealLock := op.Wait == kv.SkipLocked || op.Kind == kv.Queue
		if needsRealLock || op.Kind != kv.Get && !t.mode.Assumes() {
			return t.forgoSpeculation()
		}
		if op.Kind == kv.Lock {
			t.buf.Entry(op.Key).ForUpdate = true
		}
		if op.Wait == kv.NoWait && t.isMember() {
			t.member.NoteNoWait(op.Key)
		}
	}
	return nil
}

// fetchOrPeek is fetch, unless the transaction speculates.
func (t *Txn) fetchOrPeek(ctx context.Context, ops []*kv.Op) (answered map[*kv.Op]bool, err error) {
	speculative, err := t.speculates(ctx)
	if err != nil {
		return nil, err
	} else if !speculative {
		return t.fetch(ctx, ops)
	}
	entries := make([]*buffer.Entry, len(ops))
	for i, op := range ops {
		entries[i] = t.buf.Entry(op.Key)
	}
	return nil, t.peek(ctx, entries)
}

// peek finds out what some rows probably are.
func (t *Txn) peek(ctx context.Context, entries []*buffer.Entry) error {
	if t.buf.Peeks.Rows+len(entries) > buffer.MaxPeekedRows {
		if err := t.outgrowSpeculation(); err != nil {
			return err
		}
	}
	if t.isMember() {
		return t.peekAsMember(ctx, entries)
	}
	var unknown []*buffer.Entry
	for _, e := range entries {
		if err := t.checkUncontended(e.Key, e.ForUpdate); err != nil {
			return err
		}
		corrected, found := t.correction(e.Key)
		if !found {
			unknown = append(unknown, e)
		} else if err := t.notePeeked(e, rpc.Row{Row: corrected}); err != nil {
			return err
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	return t.peekAtReplicas(ctx, unknown)
}

func (t *Txn) peekAtReplicas(ctx context.Context, entries []*buffer.Entry) error {
	call := t.peekCall(rpc.Get)
	call.Footprint = buffer.Keys(entries, call.Room(len(entries)))
	return t.call(ctx, call, func(share rpc.Footprint, reply *rpc.Reply) error {
		for i, got := range reply.Rows {
			if err := t.notePeeked(t.buf.Entry(share.Items[i].Key), got); err != nil {
				return err
			}
		}
		return nil
	})
}

// peekCall returns the call for a peek, without its footprint.
func (t *Txn) peekCall(kind rpc.Kind) *route.Call {
	call := route.NewCall(kind)
	call.Flags = rpc.Stale | rpc.Peek
	call.Time = t.buf.Peeks.NotBefore
	call.Owner = t.owner // whose locks are overlooked
	if t.isMember() {
		call.Owner = t.member.PeekOwner()
	}
	return call
}

func (t *Txn) notePeeked(e *buffer.Entry, got rpc.Row) error {
	if e.Peeked {
		return nil
	} else if !e.Agrees(got.Row) {
		return kv.ErrWrongAssumption
	}
	e.Peeked = true
	t.buf.Peeks.NoteEarlierScan(e)
	t.buf.SetStored(e, got.Row, got.Written)
	e.MaterializeDelta()
	return t.countPeeked(1, len(e.Key)+len(got.Row))
}

// countPeeked adds to what the transaction has been shown, and fails if that is too much.
func (t *Txn) countPeeked(rows, bytes int) error {
	s := t.buf.Peeks
	s.Rows += rows
	s.Bytes += bytes
	if s.Rows > buffer.MaxPeekedRows || s.Bytes > buffer.MaxPeekedBytes {
		return t.outgrowSpeculation()
	}
	return nil
}

// outgrowSpeculation ends a run that has read too much to be validated. A member's run goes on, as a rehearsal.
func (t *Txn) outgrowSpeculation() error {
	if !t.isMember() {
		return &kv.LostSpeculation{}
	}
	t.member.Rehearse()
	// Nothing will be validated, so the spans need not be kept, and the count can start again.
	*t.buf.Peeks = buffer.Peeks{NotBefore: t.buf.Peeks.NotBefore}
	return nil
}

// peekPage is Read for a transaction that speculates. changed is the entries in the spans that have a change.
func (t *Txn) peekPage(ctx context.Context, q kv.Query, changed []*buffer.Entry) (kv.Page, error) {
	for _, span := range q.Spans {
		if err := t.checkUncontended(span.Start, false); err != nil {
			return kv.Page{}, err
		}
	}
	if err := t.peek(ctx, changed); err != nil {
		return kv.Page{}, err
	}
	// A digest is of all the rows, so the replicas may neither drop nor count any.
	tooMany := buffer.MaxPeekedRows - t.buf.Peeks.Rows + 1
	if q.Limit == 0 || q.Limit > tooMany || q.Pushdown.Counts() {
		q.Limit = tooMany
	}
	q.Pushdown = nil
	stored, covered, err := t.readRows(ctx, q)
	if err != nil {
		return kv.Page{}, err
	}
	if t.isMember() {
		stored = t.member.Overlay(stored, covered.Clip(q.Spans), q.Only)
	}
	page, covered := t.makePage(q, slices.Clone(stored), covered) // which may reverse them
	for _, span := range q.Spans {
		for _, read := range covered.Clip([]base.Span{span}) {
			if err := t.notePeekedSpan(span.Start, read, q.Only, stored); err != nil {
				return kv.Page{Examined: len(stored)}, err
			}
		}
	}
	return page, nil
}

// notePeekedSpan takes a digest of each range's part of a span. stored is in ascending order, and has all its rows.
func (t *Txn) notePeekedSpan(name base.Key, span base.Span, only row.TableFilter, stored []kv.Pair) error {
	next, _ := slices.BinarySearchFunc(stored, span.Start, buffer.ComparePairWithKey)
	for !span.Empty() {
		piece := t.c.cfg.Router.LimitSpan(span, 1, false)
		span.Start = piece.End
		digester := rpc.NewSpanDigester()
		first := next
		rows := 1
		bytes := len(piece.Start) + len(piece.End)
		for ; next < len(stored) && stored[next].Key < piece.End; next++ {
			digester.Add(stored[next].Key, stored[next].Row)
			rows++
			bytes += len(stored[next].Key) + len(stored[next].Row)
		}
		stretch := rpc.SpanItem{Span: piece, Only: only, Digest: digester.Sum()}
		peeked := buffer.PeekedSpan{SpanItem: stretch, Name: name, Rows: stored[first:next], Joins: t.buf.Peeks.Joins}
		t.buf.Peeks.Spans = append(t.buf.Peeks.Spans, peeked)
		if err := t.countPeeked(rows, bytes); err != nil {
			return err
		}
	}
	return nil
}

// validatePeeks checks that all that the transaction has been shown, or has assumed, is what its snapshot holds, and that
// it has passed no lock for which it should have waited.
func (t *Txn) validatePeeks(ctx context.Context) error {
	part := rpc.Footprint{SpanItems: t.buf.PeekedSpanItems()}
	var guessed []*buffer.Entry
	t.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		if e.Peeked {
			part.Items = append(part.Items, rpc.Item{Key: key, Digest: rpc.DigestRow(e.Stored)})
		} else if e.Reported() {
			guessed = append(guessed, e)
		}
		return true
	})
	snapshot := t.view.snapshot
	var err error
	if t.view.guessed {
		snapshot, err = t.Snapshot(ctx, 0)
	}
	if err == nil {
		err = t.recheckPeeks(ctx, recheckRequest(snapshot, part, guessed))
	}
	if refused, ok := errors.AsType[*refusal.Digests](err); ok {
		return t.lose(refused.Conflicts, &t.c.heat.ReadContention)
	}
	return err
}

// recheckPeeks sends a Recheck, in which it marks the rows that the run would have locked. Only their leaseholders know
// whether others have those locks.
func (t *Txn) recheckPeeks(ctx context.Context, request rpc.Request) error {
	skipsLocks := false
	for i := range request.Items {
		it := &request.Items[i]
		e := t.buf.Entry(it.Key)
		it.ForUpdate = e.ForUpdate && e.Peeked
		it.ForShare = e.SkipsSharedLock() || len(e.Tests) > 0
		skipsLocks = skipsLocks || it.ForUpdate || it.ForShare
	}
	if request.Empty() {
		return nil
	}
	call := newCall(request)
	if !skipsLocks {
		t.useReadLeases(call)
	}
	return t.call(ctx, call, func(rpc.Footprint, *rpc.Reply) error { return nil })
}

// loseCommit returns the error for a speculative transaction whose prepare has failed with err.
func (t *Txn) loseCommit(err error) error {
	if refused, ok := errors.AsType[*refusal.Digests](err); ok {
		return t.lose(t.buf.BlameRows(refused.Conflicts), &t.c.heat.Contention)
	}
	if err != refusal.ErrBusy && err != refusal.ErrUnmet && err != kv.ErrConflict {
		return err
	}
	// The first refusal was for something that the transaction had not read. The cause may still be a rival on one of
	// its rows, as when both have computed the same key for an entry.
	now := t.c.cfg.Host.Now()
	var contended []base.Key
	t.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		if e.Peeked && (e.Put || e.ForUpdate) && e.PlaceOf == nil {
			t.c.heat.Contention.Note(key, false, now)
			if t.c.heat.Contention.Has(key, now) {
				contended = append(contended, key)
			}
		}
		return true
	})
	t.c.lostSpeculations.Add(1)
	if len(contended) > 0 {
		return &kv.LostSpeculation{Contended: contended}
	}
	return kv.ErrWrongAssumption
}

// lose returns the error for a refusal, and remembers the keys that it has shown to be contended.
func (t *Txn) lose(conflicts []rpc.Conflict, memory *heat.Contention) error {
	t.c.lostSpeculations.Add(1)
	lost := &kv.LostSpeculation{}
	corrected := len(t.predicted.offer.Corrections) > 0 // and yet it has lost again
	for _, conflict := range conflicts {
		if conflict.Outdated && !corrected {
			lost.Corrections = append(lost.Corrections, kv.Pair{Key: conflict.Key, Row: conflict.Row})
			continue
		}
		key := t.buf.NameOf(conflict.Key)
		lost.Contended = append(lost.Contended, key)
		memory.Note(key, true, t.c.cfg.Host.Now())
	}
	if len(lost.Contended) > 0 {
		lost.Corrections = nil
	}
	return lost
}

// checkUncontended fails if speculation has lately lost on a key. A reader's loss does not stop writers, since a
// client that sends one transfer after another has no rival, and yet its row is never still.
func (t *Txn) checkUncontended(key base.Key, forUpdate bool) error {
	if t.isMember() {
		return nil
	}
	onlyReads := !forUpdate && !t.buf.HasWrites()
	now := t.c.cfg.Host.Now()
	if t.c.heat.Contention.Has(key, now) || onlyReads && t.c.heat.ReadContention.Has(key, now) {
		t.c.contendedSpeculations.Add(1)
		return &kv.LostSpeculation{Contended: []base.Key{key}}
	}
	return nil
}
