package txn

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
)

// An INSERT must know that its key is free, even if a sequence has just given it out. An ORM sends one for each row,
// and holds its accounts' locks meanwhile. But such a key is nearly always above all that its index has. So beside a
// request for locks, a transaction asks for the ceilings of the indexes that it is likely to insert into next:
//
//	--lock accounts 7 and 9------------->
//	--the ceiling of entries, at 100---->  nothing above id 5000
//	INSERT entry 5004                      no trip: the key was free at 100, and the commit checks it again
//
// That is a fresh read like any other, and Validate treats it as one.

// ceiling is one such request, which runs in the background.
type ceiling struct {
	sideRequest
	asked base.Span

	vacant base.Span // has no row from since up to at
	since  base.Timestamp
}

// askForCeilings comes just before a request for locks.
func (t *Txn) askForCeilings(locks *rpc.Request) {
	if !t.isLocking() || !t.inStatement || t.job != nil {
		return
	}
	t.locks.latest = locks.First()
	t.locks.ceilings = t.locks.ceilings[:0]
	for _, span := range t.c.heat.Tails.After(t.locks.latest) {
		if entry := t.c.cfg.Router.RangeOf(span.Start); entry != nil && t.c.cfg.Router.IsFar(entry) {
			t.askForCeiling(span.Intersect(entry.Span), locks.Time)
		}
	}
}

func (t *Txn) askForCeiling(span base.Span, at base.Timestamp) {
	found := &ceiling{asked: span}
	t.locks.ceilings = append(t.locks.ceilings, found)
	request := rpc.Request{Kind: rpc.Ceiling, Time: at}
	request.SpanItems = []rpc.SpanItem{{Span: span}}
	found.start(t, request, func(_ rpc.Footprint, reply *rpc.Reply) {
		found.vacant, found.since = reply.Rest, reply.Time
	})
}

// insertAboveCeilings runs some operations, if all are inserts of drawn keys that are known to be free. It reports
// whether it has.
func (t *Txn) insertAboveCeilings(ctx context.Context, ops []*kv.Op) (bool, error) {
	needsLock := func(op *kv.Op) bool {
		if op.Drawn == nil || op.OnlyVacant {
			return true
		}
		e := t.buf.Entry(op.Key)
		return e.Known() || e.Exists
	}
	if t.locks.latest == "" || len(ops) == 0 || slices.ContainsFunc(ops, needsLock) {
		return false, nil
	}
	t.c.heat.Tails.Note(t.locks.latest, base.Span{Start: ops[0].Key, End: ops[0].Drawn.End})
	i := slices.IndexFunc(t.locks.ceilings, func(c *ceiling) bool { return c.asked.Contains(ops[0].Key) })
	if i < 0 || t.locks.ceilings[i].at < t.view.seen.from { // it would have to be validated, which takes the same trip
		return false, nil
	}
	found := t.locks.ceilings[i]
	mayBeTaken := func(op *kv.Op) bool { return !found.vacant.Contains(op.Key) }
	if !found.await(ctx) || found.since > found.at || slices.ContainsFunc(ops, mayBeTaken) {
		return false, ctx.Err()
	}
	probe.Hit("an insert lies above its index's ceiling")
	for _, op := range ops {
		e := t.buf.Entry(op.Key)
		e.Absent = true
		t.noteReport(e, validity{from: found.since, until: found.at})
		op.Row = nil
		op.Done = true
	}
	return true, nil
}
