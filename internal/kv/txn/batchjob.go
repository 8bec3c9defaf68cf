package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/sorted"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/commit"
	"regionfast/internal/kv/txn/refusal"
)

// This file implements kv.BatchJobs. A job that reads much of a busy table wins in one of two ways:
//
//	fence the table, so that it stays as read         --> read --> commit now, and check the reads
//	reserve what will be written, at a timestamp S    --> read at S --> commit at S, with no reads to check
//
// Either way nobody else claims the rows that it writes, so they go in blocks. See journal/batch-jobs.md.

// mostJobRanges bounds the ranges of one span that a job fences or reserves, and so how much it can hold up.
const mostJobRanges = 512

// A fence waits drainWithin for the transactions that have locks behind it, but not for one that has been open for longOpen.
const drainWithin, longOpen = 2 * time.Second, 5 * time.Second

var errUnreserved = fmt.Errorf("%w: the transaction cannot commit at its snapshot", kv.ErrConflict)

// batchJob is what a transaction has fenced or reserved.
type batchJob struct {
	spans       []rpc.SpanItem
	reservation *commit.Reservation // nil if they are fenced
	isDeclined  bool                // a fence has been, so it asks for no more
	rowByRow    bool                // its blocks have been refused
}

// jobSpans returns nil if the sets are too large.
func (t *Txn) jobSpans(sets []kv.KeySet) (spans []rpc.SpanItem) {
	for _, set := range sets {
		if t.c.cfg.Router.LimitSpan(set.Span, mostJobRanges, false) != set.Span {
			return nil
		}
		spans = append(spans, rpc.SpanItem{Span: set.Span, Only: set.Only})
	}
	return spans
}

func (t *Txn) isReserved() bool { return t.job != nil && t.job.reservation != nil }

// Fence is as in kv.BatchJobs.
func (t *Txn) Fence(ctx context.Context, sets []kv.KeySet) (bool, error) {
	if err := t.forgoSpeculation(); err != nil {
		return false, err
	}
	spans := t.jobSpans(sets)
	if spans == nil || t.isReserved() || t.view.fixed || t.job != nil && t.job.isDeclined {
		return false, nil
	}
	if t.job == nil {
		t.job = new(batchJob)
	}
	if !(rpc.Footprint{SpanItems: spans}).LiesIn(t.job.spans) {
		t.job.spans = append(t.job.spans, spans...)
	}
	err := t.putUpFence(ctx, spans)
	if err == refusal.ErrBusy {
		probe.Hit("a fence is declined")
		t.job.isDeclined = true
		t.FenceLifter()()
	} else if err != nil {
		return false, err
	}
	if !t.behind() {
		return !t.job.isDeclined, nil
	} else if t.inStatement && t.buf.Reads() > t.buf.KeptReads() {
		return false, errRestart
	}
	probe.Hit("a fence pulls its snapshot up")
	if err := t.advance(ctx); err != nil {
		return false, err
	}
	return !t.job.isDeclined, t.Vouch(ctx, rpc.Footprint{SpanItems: spans}.Spans(), mostJobRanges, kv.Wait)
}

// putUpFence returns once nobody else has a lock in some spans. One who has a lock in one range may yet need one in
// another, so all the ranges are told to let those pass.
func (t *Txn) putUpFence(ctx context.Context, spans []rpc.SpanItem) error {
	v, err := t.openVouchers(ctx)
	if err != nil {
		return err
	}
	t.register(v.at)
	var exempt []base.TxnID
	for giveUp := t.c.cfg.Host.Now() + drainWithin; ; {
		holders, err := t.askForFence(ctx, v, spans, exempt)
		if holders == nil || err != nil {
			return err
		}
		exempt = slices.Concat(exempt, holders)
		slices.SortFunc(exempt, base.TxnID.Compare)
		exempt = slices.Compact(exempt)
		if t.c.cfg.Host.Now() > giveUp || t.view.snapshot.Sub(exempt[0].Time) > longOpen {
			return refusal.ErrBusy
		}
		t.view.newest = max(t.view.newest, t.view.snapshot+1) // they may write where a voucher has been given
	}
}

// askForFence takes from each range a voucher, or the timestamp of a write that the snapshot lacks, or holders of locks.
func (t *Txn) askForFence(
	ctx context.Context, v *vouchers, spans []rpc.SpanItem, exempt []base.TxnID,
) (holders []base.TxnID, err error) {
	call := route.NewCall(rpc.Fence)
	call.Time = v.at
	call.Owner = t.owner
	call.Exempt = exempt
	for _, span := range spans {
		span.ReadAt = v.at
		call.SpanItems = append(call.SpanItems, span)
	}
	var given []*voucher
	err = t.call(ctx, call, func(share rpc.Footprint, reply *rpc.Reply) error {
		if reply.Voucher != nil {
			given = t.appendVouchers(given, share, reply.Voucher)
		}
		t.view.newest = max(t.view.newest, min(reply.Time, v.at+1))
		holders = append(holders, reply.Holders...)
		return nil
	})
	v.add(given)
	return holders, err
}

// fenced returns the spans in which the transaction may have fences.
func (t *Txn) fenced() rpc.Footprint {
	if t.job == nil || t.isReserved() {
		return rpc.Footprint{}
	}
	return rpc.Footprint{SpanItems: t.job.spans}
}

// FenceLifter is as in kv.BatchJobs.
func (t *Txn) FenceLifter() func() {
	router := t.c.cfg.Router
	lift := rpc.Request{Kind: rpc.Unlock, Owner: t.owner}
	lift.SpanItems = slices.Clone(t.fenced().SpanItems)
	return func() { router.Post(lift) }
}

// Restart is as in kv.BatchJobs.
func (t *Txn) Restart() error {
	if !t.inStatement {
		return nil
	}
	return errRestart
}

// ReadsHold is as in kv.BatchJobs.
func (t *Txn) ReadsHold(ctx context.Context) bool {
	now, err := t.c.now(ctx)
	return err == nil && t.recheck(ctx, now.Latest, t.buf.ReadsAt(t.view.snapshot, t.buf.KeptReads()), nil) == nil
}

// TryAdvance is as in kv.BatchJobs.
func (t *Txn) TryAdvance(ctx context.Context) bool {
	return t.advanceWith(ctx, t.readInPart(func(base.Key) bool { return true })) == nil
}

// readInPart returns the entries of some keys for which a Get of columns is answered from what has been reported.
func (t *Txn) readInPart(among func(base.Key) bool) (entries []*buffer.Entry) {
	isOfColumn := func(test row.Test) bool { return test.Comparison == row.Same }
	t.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		isRead := e.Delta == nil || slices.ContainsFunc(e.Tests, isOfColumn)
		if e.Reported() && e.ReportedAt != 0 && !e.Put && isRead && among(key) {
			entries = append(entries, e)
		}
		return true
	})
	return entries
}

// ForgetReads is as in kv.BatchJobs.
func (t *Txn) ForgetReads(ctx context.Context) error {
	if t.hasPeeked || t.isMember() { // only its commit can tell whether they hold
		return nil
	} else if err := t.Validate(ctx); err != nil {
		return err
	}
	t.buf.ForgetReads()
	return nil
}

// Reserve is as in kv.BatchJobs.
func (t *Txn) Reserve(ctx context.Context, sets []kv.KeySet, yields bool) (bool, error) {
	spans := t.jobSpans(sets)
	if spans == nil || t.job != nil || t.isMember() || t.view.fixed || t.buf.Len()+t.buf.Reads() > 0 {
		return false, nil
	} else if err := t.forgoSpeculation(); err != nil {
		return false, err
	}
	now, err := t.now(ctx)
	if err != nil {
		return false, err
	}
	t.takeAge(now.Latest)
	reservation, err := t.askForReservation(ctx, spans, yields)
	if reservation == nil {
		return false, err
	}
	t.job = &batchJob{spans: spans, reservation: reservation}
	t.view.snapshot = max(reservation.At, t.view.snapshot, t.options.NotBefore)
	t.view.stale = false
	t.view.fixed = true
	return true, nil
}

// askForReservation returns nil if a range refuses. As a commit does, it waits for read leases and schema changes to end.
func (t *Txn) askForReservation(ctx context.Context, spans []rpc.SpanItem, yields bool) (*commit.Reservation, error) {
	const maxTries = 3 // a range that has refused one grants no read lease for some seconds
	for tries := 1; ; tries++ {
		reservation, refused, err := t.c.committer.Reserve(ctx, t.owner, spans, yields)
		if refused != refusal.ErrChanging || tries == maxTries {
			return reservation, err
		}
		await := route.NewCall(rpc.Await)
		await.Footprint = rpc.Footprint{SpanItems: spans}.Outline()
		if err := t.call(ctx, await, func(rpc.Footprint, *rpc.Reply) error { return nil }); err != nil {
			return nil, err
		}
	}
}

// passReservation marks a read as one that the transaction's own reservation is not to hold up.
func (t *Txn) passReservation(call *route.Call) {
	if t.isReserved() && call.Kind != rpc.Lock {
		call.Flags |= rpc.Holding
		call.Owner = t.owner
	}
}

// readUnreserved reads the rows outside the reservation that some operations test, as the check of a foreign key does.
// Those are then judged at the snapshot.
func (t *Txn) readUnreserved(ctx context.Context, ops []kv.Op) error {
	var tested []*kv.Op
	for i := range ops {
		if op := &ops[i]; op.Kind != kv.Get && !rpc.AnyHolds(t.job.spans, op.Key) {
			tested = append(tested, op)
		}
	}
	return t.getAll(ctx, tested)
}

// mayLock reports whether the transaction may ask for some locks. With a reservation it must not wait for anybody, since
// those who wait for it are not in the search for deadlocks.
func (t *Txn) mayLock(entries []*buffer.Entry) bool {
	isOutside := func(e *buffer.Entry) bool { return !rpc.AnyHolds(t.job.spans, e.Key) }
	return !t.isReserved() || !slices.ContainsFunc(entries, isOutside)
}

// jobFootprint returns what a job prepares in place of its footprint.
func (t *Txn) jobFootprint(part rpc.Footprint) rpc.Footprint {
	if t.isReserved() { // what is left outside the reservation is refused as late
		at := t.view.snapshot
		part.SpanItems = slices.DeleteFunc(part.SpanItems, func(s rpc.SpanItem) bool { return s.ReadAt == at })
		part.Items = slices.DeleteFunc(part.Items, func(it rpc.Item) bool {
			return it.Mode == rpc.Read && it.ReadAt == at && !it.Retains
		})
	}
	if t.job.rowByRow || t.buf.Overwrites() || t.buf.Blocks() != nil {
		return part
	}
	var rows sorted.Builder
	var open rpc.SpanItem // the kind of block that those are for, and how far it may reach
	closeBlock := func() {
		if rows.Len() > 0 {
			open.Rows = rows.Sort().Packed()
			open.Span = open.Rows.Span()
			part.SpanItems = append(part.SpanItems, open)
		}
	}
	others := part.Items[:0]
	for i := range part.Items {
		it := &part.Items[i]
		inside := slices.IndexFunc(t.job.spans, func(s rpc.SpanItem) bool { return s.Holds(it.Key) })
		if inside < 0 || !suitsBlock(it) {
			others = append(others, *it)
			continue
		}
		if it.Key >= open.Span.End || it.Absent != open.Absent {
			closeBlock()
			open = rpc.SpanItem{Ingests: true, Absent: it.Absent, Replaces: !it.Absent}
			open.Span, _ = t.c.inOneRange(base.Span{Start: it.Key, End: t.job.spans[inside].Span.End})
		}
		rows.Add(it.Key, it.Row, 0)
	}
	closeBlock()
	part.Items = others
	return part
}

// suitsBlock reports whether an item puts a row, and asks no more than that there is none.
func suitsBlock(it *rpc.Item) bool {
	return it.Mode == rpc.Write && it.Row != nil && it.ReadAt == 0 && it.Delta == nil && !it.Retains
}

// afterJobAttempt takes an attempt's error. It returns nil if the next attempt is to follow at once.
func (t *Txn) afterJobAttempt(err error) error {
	_, namesKeys := errors.AsType[*refusal.Digests](err)
	isBusy := namesKeys || err == refusal.ErrBusy
	switch {
	case isBusy && !t.job.rowByRow: // a block shares none of its keys, even with a reader
		probe.Hit("a job commits row by row")
		t.job.rowByRow = true
		return nil
	case t.isReserved() && (err == refusal.ErrLate || isBusy && !t.mode.Assumes()):
		return errUnreserved
	}
	return err
}
