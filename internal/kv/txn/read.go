package txn

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/refusal"
)

// maxStaleness caps what a client may ask for. A cold start moves time on by more than this, so that an
// outage can never hide inside the bound.
const maxStaleness = 5 * time.Second

// Snapshot returns the timestamp of reads.
func (t *Txn) Snapshot(ctx context.Context, atLeast base.Timestamp) (base.Timestamp, error) {
	if t.snapshot == 0 {
		now, err := t.now(ctx)
		if err != nil {
			return 0, err
		}
		// The cluster's time may run a little slow, and Latest is ahead of it. This node's clock may have been paused.
		age := min(t.options.MaxStaleness, maxStaleness)*99/100 - now.Latest.Sub(now.Earliest) - base.MaxPause
		t.snapshot, t.stale = now.Latest.Add(-max(age, 0)), age > 0
		t.unchecked = t.unchecked && !t.stale
		t.snapshot = max(t.snapshot, t.options.NotBefore)
	}
	t.seen.from = max(t.seen.from, atLeast) // so Validate checks again what was locked before then
	if t.snapshot < max(atLeast, t.newest) {
		if err := t.advance(ctx); err != nil {
			return 0, err
		}
	}
	return t.snapshot, nil
}

// Observed returns the snapshot, and how far the transaction has seen.
func (t *Txn) Observed() (snapshot, latest base.Timestamp) {
	return t.snapshot, max(t.snapshot, t.newest, t.seen.from)
}

// FixSnapshot keeps the snapshot where it is.
func (t *Txn) FixSnapshot() { t.fixed = true }

var errSnapshotFixed = fmt.Errorf("%w: a row has changed since the snapshot that was exported", kv.ErrConflict)

// advance moves the snapshot up to the present, if all that has been read still holds there.
func (t *Txn) advance(ctx context.Context) error {
	if t.fixed {
		return errSnapshotFixed
	}
	now, err := t.c.now(ctx)
	if err != nil {
		return err
	}
	at := max(now.Latest, t.seen.from)
	if err := t.recheck(ctx, at, t.readsToRecheck(), nil); err != nil {
		return err
	}
	t.snapshot = max(t.snapshot, at)
	t.stale = false
	return nil
}

// scanned returns the spans that have been read, joined where they touch.
func (t *Txn) scanned() (stretches []rpc.SpanItem) {
	var scans []read
	for _, r := range t.reads {
		if r.entry == nil {
			scans = append(scans, r)
		}
	}
	slices.SortFunc(scans, compareScans)
	for _, r := range scans {
		last := len(stretches) - 1
		if last >= 0 && r.only == stretches[last].Only && r.span.Start <= stretches[last].Span.End {
			stretches[last].Span.End = max(stretches[last].Span.End, r.span.End)
		} else {
			stretches = append(stretches, rpc.SpanItem{Span: r.span, Only: r.only, ReadAt: t.snapshot})
		}
	}
	return stretches
}

// compareScans puts the scans of each member together, in order of key.
func compareScans(a, b read) int {
	return cmp.Or(a.only.Compare(b.only), cmp.Compare(a.span.Start, b.span.Start))
}

func (t *Txn) readCall(ctx context.Context, kind rpc.Kind, part rpc.Footprint) (*route.Call, error) {
	if t.speculation != nil {
		return t.peekCall(kind, part), nil
	}
	at, err := t.Snapshot(ctx, 0)
	call := &route.Call{Request: rpc.Request{Kind: kind, Time: at, Footprint: part}}
	if t.stale {
		call.Flags = rpc.Stale
	}
	return call, err
}

// get reads entries at the snapshot.
func (t *Txn) get(ctx context.Context, entries []*entry) error {
	if len(entries) == 0 {
		return nil
	}
	call, err := t.readCall(ctx, rpc.Get, items(entries, func(e *entry) rpc.Item { return rpc.Item{Key: e.key} }))
	if err != nil {
		return err
	}
	return t.call(ctx, call, func(share rpc.Footprint, reply *rpc.Reply) error {
		for i, got := range reply.Rows {
			if e := t.entry(share.Items[i].Key); !e.agrees(got.Row) {
				return t.disagreement()
			} else if !e.read {
				t.noteGot(e, got)
			}
		}
		return nil
	})
}

// noteGot takes in a row as it is at the snapshot.
func (t *Txn) noteGot(e *entry, got rpc.Row) {
	t.setStored(e, got.Row, got.Written)
	e.read = true
	t.reads = append(t.reads, read{entry: e})
	t.freshReadBytes += len(e.key) + len(got.Row) + entryBytes
	t.noteSnapshotRead(got)
}

// disagreement is the error for a row that is not as was assumed or reported.
func (t *Txn) disagreement() error {
	if t.options.Optimistic {
		return kv.ErrWrongAssumption
	}
	return refusal.ErrUnmet
}

// items sorts the entries, and returns an item for each distinct one.
func items(entries []*entry, item func(*entry) rpc.Item) (part rpc.Footprint) {
	slices.SortFunc(entries, func(a, b *entry) int { return cmp.Compare(a.key, b.key) })
	part.Items = make([]rpc.Item, 0, len(entries))
	for i, e := range entries {
		if i == 0 || e != entries[i-1] {
			part.Items = append(part.Items, item(e))
		}
	}
	return part
}

func (t *Txn) eachEntry(span base.Span, fn func(*entry)) {
	t.entries.Ascend(span.Start, func(key base.Key, e *entry) bool {
		if key < span.End {
			fn(e)
		}
		return key < span.End
	})
}
