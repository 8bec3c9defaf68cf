package txn

import (
	"cmp"
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/readlease"
	"regionfast/internal/kv/txn/refusal"
)

// This file uses the node's read leases: see package readlease. A range that a transaction has only read takes part in
// its commit just to keep writers out until then. Under a read lease they are out already. So a replica near by checks
// the reads, and the commit is given the lease's end as its limit.

// maxLeasedFootprint bounds the keys and spans of a commit that looks for leases. A larger one may outlast them.
const maxLeasedFootprint = 256

// leasedReads is what an attempt to commit has left out.
type leasedReads struct {
	shares    []rpc.Footprint // each within one lease
	checkedAt base.Timestamp  // at which they hold
	until     base.Timestamp  // and from then up to this
}

// useReadLeases has a read try the replicas near by, wherever the node has a lease.
func (t *Txn) useReadLeases(call *route.Call) {
	if held := t.c.leases.Held(); len(held) > 0 && call.Flags&rpc.Stale == 0 {
		call.Vouchers = readlease.At{Held: held, Time: call.Time}
	}
}

// isLeased reports whether one lease covers all of a call.
func isLeased(call *route.Call) bool {
	leases, ok := call.Vouchers.(readlease.At)
	return ok && !call.Empty() && leases.For(call.Footprint) != nil
}

// findLeasedParents reads the rows that some operations only need to exist, if that takes no trip. It returns the other
// operations.
func (t *Txn) findLeasedParents(ctx context.Context, ops []*kv.Op) ([]*kv.Op, error) {
	held := t.c.leases.Held()
	if len(held) == 0 || !t.isLocking() || t.job != nil {
		return ops, nil
	}
	var parents []*buffer.Entry
	for _, op := range ops {
		isCheck := op.Kind == kv.Delta && onlyExists(op.Delta)
		if isCheck && held.Of(rpc.Footprint{Items: []rpc.Item{{Key: op.Key}}}) != nil {
			parents = append(parents, t.buf.Entry(op.Key))
		}
	}
	if parents == nil {
		return ops, nil
	}
	now, err := t.now(ctx)
	if err != nil {
		return nil, err
	}
	call := newCall(rpc.Request{Kind: rpc.Get, Time: now.Latest, Footprint: buffer.Keys(parents, nil)})
	t.useReadLeases(call)
	err = t.call(ctx, call, func(share rpc.Footprint, reply *rpc.Reply) error {
		for i, got := range reply.Rows {
			if e := t.buf.Entry(share.Items[i].Key); got.Row != nil { // or else its leaseholder is asked
				e.Exists = true
				t.noteUnshownReport(e, validity{from: got.Written, until: now.Latest})
			}
		}
		return nil
	})
	isFound := func(op *kv.Op) bool { return op.Kind == kv.Delta && onlyExists(op.Delta) && t.local(op) }
	return slices.DeleteFunc(ops, isFound), err
}

// leaveOutLeasedReads takes the ranges out of a commit that it has only read, and of which the node has leases.
func (t *Txn) leaveOutLeasedReads(ctx context.Context, call *route.Call) {
	t.attempts.leased = nil
	if t.attempts.shunsLeases || t.job != nil || !hasFewReads(call.Footprint) {
		return
	}
	now, ok := t.c.cfg.Clock.Now()
	if !ok {
		return
	}
	held := t.c.leases.Held()
	leased := leasedReads{checkedAt: max(now.Latest, t.view.snapshot), until: base.MaxTimestamp}
	others := make([]rpc.Footprint, 0, 8) // on the stack
	needsCheck := false
	for rest := call.Footprint; !rest.Empty(); {
		entry := t.c.cfg.Router.RangeOf(rest.First())
		if entry == nil {
			return
		}
		var share rpc.Footprint
		share, rest = rest.Cut(entry.Span.End)
		var lease *readlease.Lease
		if entry.Span.Start >= kv.FirstTableKey && t.onlyReads(share) {
			t.c.leases.Want(entry)
			lease = held.Of(share)
		}
		if lease != nil && lease.Written <= now.Latest && lease.Serves(leased.checkedAt) {
			leased.shares = append(leased.shares, share)
			leased.until = min(leased.until, lease.Until)
			needsCheck = needsCheck || !wasReadSince(share, lease.Written)
		} else {
			others = append(others, share)
		}
	}
	if len(leased.shares) == 0 || len(others) == 0 {
		return
	}
	// If the reads do not hold, their leaseholders will say why.
	if !needsCheck || t.holdNearby(ctx, joined(leased.shares), leased.checkedAt) {
		probe.Hit("a commit leaves out a range under a read lease")
		call.Footprint = joined(others)
		t.attempts.leased = new(leased)
	}
}

// hasFewReads reports whether a commit is small, and relies on some row that it does not write.
func hasFewReads(part rpc.Footprint) bool {
	reads := len(part.SpanItems) > 0
	for i := 0; i < len(part.Items) && !reads; i++ {
		reads = !part.Items[i].Writes() && part.Items[i].Key >= kv.FirstTableKey
	}
	return reads && len(part.Items)+len(part.SpanItems) <= maxLeasedFootprint && !part.Ingests()
}

// onlyReads reports whether a share of a commit neither writes nor locks.
func (t *Txn) onlyReads(share rpc.Footprint) bool {
	locks := func(it rpc.Item) bool { return it.ForUpdate || it.ForShare || it.Retains || t.buf.Entry(it.Key).Asked }
	return share.OnlyReads() && !slices.ContainsFunc(share.Items, locks)
}

// wasReadSince reports whether all of some reads were made at a snapshot, and that is at or above a timestamp.
func wasReadSince(reads rpc.Footprint, at base.Timestamp) bool {
	return !slices.ContainsFunc(reads.Items, func(it rpc.Item) bool { return it.ReadAt < at || it.Digest != "" }) &&
		!slices.ContainsFunc(reads.SpanItems, func(s rpc.SpanItem) bool { return s.ReadAt < at || s.Digest != "" })
}

func joined(shares []rpc.Footprint) (all rpc.Footprint) {
	for _, share := range shares {
		all.Items = append(all.Items, share.Items...)
		all.SpanItems = append(all.SpanItems, share.SpanItems...)
	}
	return all
}

// holdNearby reports whether some reads hold at a timestamp.
func (t *Txn) holdNearby(ctx context.Context, reads rpc.Footprint, at base.Timestamp) bool {
	call := newCall(rpc.Request{Kind: rpc.Recheck, Time: at, Footprint: reads})
	defer call.Free()
	if t.options.Catalog != nil {
		call.Catalog = t.options.Catalog.ReadAt()
	}
	call.Signal = t.taskSignal()
	t.useReadLeases(call)
	return t.c.cfg.Router.Do(ctx, call, route.Handlers{Each: failIfRefused}) == nil
}

func failIfRefused(_ rpc.Footprint, reply *rpc.Reply) error {
	if reply.Status != rpc.OK {
		return refusal.Of(reply)
	}
	return nil
}

// withinLeases lowers the timestamp below which an attempt must commit, which may be zero, to the end of its leases.
// Those may have been renewed since its reads were checked.
func (t *Txn) withinLeases(before base.Timestamp) base.Timestamp {
	leased := t.attempts.leased
	if leased == nil {
		return before
	}
	held := t.c.leases.Held()
	before = cmp.Or(before, base.MaxTimestamp)
	for _, share := range leased.shares {
		until := leased.until
		if lease := held.Of(share); lease != nil && lease.Written <= leased.checkedAt {
			until = max(until, lease.Until)
		}
		before = min(before, until)
	}
	return before
}
