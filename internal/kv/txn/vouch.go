package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
)

// Every region has a copy of every range. So a transaction that has much to read asks the leaseholders, once, how far
// such a copy must have applied its log, and then reads in its own region:
//
//	gateway --Vouch(spans, snapshot)--> leaseholder   writes only above the snapshot from now on, and waits until the
//	        <-------- index 12 --------               outcomes of the records below it are in the log
//	        --Scan, by index 12--> a replica near by  or this node's own, with no message: see direct.go

// maxVouchers bounds those that a transaction keeps, to a few megabytes. A long scan has no more use for its first ones.
const maxVouchers = 1 << 15

// vouchPatience is how long a Vouch waits for its next answer. That is longer than a leaseholder takes to decline.
const vouchPatience = 1500 * time.Millisecond

var errUnvouched = errors.New("a range has not vouched in time")

// vouchers is what leaseholders have vouched for at one snapshot. Only the transaction's own task adds to it.
type vouchers struct {
	at   base.Timestamp
	list atomic.Pointer[[]*voucher] // in order and apart; never nil, and never changed in place
}

type voucher struct {
	span  base.Span
	given *rpc.Voucher // nil if the leaseholder has declined
	// notHere says that this node has no replica of the range, or one that has failed to honour the voucher.
	notHere atomic.Bool
}

// from returns the vouchers that end above a key. The receiver may be nil.
func (v *vouchers) from(key base.Key) []*voucher {
	if v == nil {
		return nil
	}
	list := *v.list.Load()
	return list[sort.Search(len(list), func(i int) bool { return list[i].span.End > key }):]
}

// of returns the voucher that has been given for a key, or nil.
func (v *vouchers) of(key base.Key) *voucher {
	if next := v.from(key); len(next) > 0 && next[0].span.Start <= key && next[0].given != nil {
		return next[0]
	}
	return nil
}

// For implements route.Vouchers. A range may have vouched for parts of a share at different times, and then the latest of
// those vouchers holds for them all.
func (v *vouchers) For(share rpc.Footprint) (latest *rpc.Voucher) {
	take := func(key base.Key) (end base.Key, ok bool) {
		found := v.of(key)
		if found == nil {
			return "", false
		}
		given := found.given
		ok = latest == nil || latest.Range == given.Range && latest.Generation == given.Generation
		if latest == nil || given.Index > latest.Index {
			latest = given
		}
		return found.span.End, ok
	}
	for i := range share.Items {
		if _, ok := take(share.Items[i].Key); !ok {
			return nil
		}
	}
	for _, item := range share.SpanItems {
		for rest, ok := item.Span, true; !rest.Empty(); {
			if rest.Start, ok = take(rest.Start); !ok {
				return nil
			}
		}
	}
	return latest
}

// add takes in new vouchers. A call may have been answered twice, and then one of the answers is kept.
func (v *vouchers) add(more []*voucher) {
	all := slices.Concat(*v.list.Load(), more)
	slices.SortStableFunc(all, func(a, b *voucher) int { return cmp.Compare(a.span.Start, b.span.Start) })
	apart := all[:0]
	for _, next := range all {
		if len(apart) == 0 || apart[len(apart)-1].span.End <= next.span.Start {
			apart = append(apart, next)
		}
	}
	v.list.Store(&apart)
}

// vouchers returns those of the present snapshot, or nil.
func (t *Txn) vouchers() *vouchers {
	if v := t.view.vouchers; v != nil && v.at == t.view.snapshot && !t.hasPeeked {
		return v
	}
	return nil
}

// openVouchers is vouchers, but takes the snapshot first, and returns nil only if the transaction speculates.
func (t *Txn) openVouchers(ctx context.Context) (*vouchers, error) {
	if speculative, err := t.speculates(ctx); speculative || err != nil {
		return nil, err
	}
	at, err := t.snapshotForRead(ctx)
	if err != nil {
		return nil, err
	}
	if t.vouchers() == nil {
		t.view.vouchers = &vouchers{at: at}
		t.view.vouchers.list.Store(new([]*voucher))
	}
	return t.view.vouchers, nil
}

// Vouch is as in kv.BulkReads.
func (t *Txn) Vouch(ctx context.Context, spans []base.Span, ranges int, policy kv.WaitPolicy) error {
	v, err := t.openVouchers(ctx)
	if v == nil {
		return err
	}
	t.dropSpentVouchers(v)
	wanted := t.unvouched(v, spans, ranges)
	if len(wanted) == 0 {
		return nil
	}
	call := route.NewCall(rpc.Vouch)
	call.Time = v.at
	call.SpanItems = wanted
	if t.view.stale {
		call.Flags = rpc.Stale
	}
	if policy != kv.Wait {
		call.Flags |= rpc.NoWait
	}
	// The spans may have ranges that will never be read, and the statement must not depend on those being served.
	var given []*voucher
	giveUp := t.c.cfg.Host.Now() + vouchPatience
	overdue := func() error {
		if t.c.cfg.Host.Now() > giveUp {
			return errUnvouched
		}
		return nil
	}
	err = t.checkedCall(ctx, call, overdue, func(share rpc.Footprint, reply *rpc.Reply) error {
		giveUp = t.c.cfg.Host.Now() + vouchPatience
		if reply.Voucher == nil && policy != kv.Wait {
			return nil
		}
		given = t.appendVouchers(given, share, reply.Voucher)
		return nil
	})
	if err != nil && err != errUnvouched {
		return err
	}
	v.add(given)
	if err == errUnvouched {
		var declined []*voucher
		for _, item := range t.unvouched(v, spans, ranges) {
			declined = append(declined, &voucher{span: item.Span})
		}
		v.add(declined)
	}
	return nil
}

// appendVouchers appends one for each span of a share.
func (t *Txn) appendVouchers(list []*voucher, share rpc.Footprint, given *rpc.Voucher) []*voucher {
	for _, item := range share.SpanItems {
		next := &voucher{span: item.Span, given: given}
		_, here := t.c.inOneRange(item.Span)
		next.notHere.Store(!here)
		list = append(list, next)
	}
	return list
}

// dropSpentVouchers forgets those that no replica will honour, since their ranges have changed.
func (t *Txn) dropSpentVouchers(v *vouchers) {
	kept := slices.DeleteFunc(slices.Clone(*v.list.Load()), func(old *voucher) bool {
		now := t.c.cfg.Router.RangeOf(old.span.Start)
		return old.given != nil && now != nil && now.Generation > old.given.Generation
	})
	if len(kept) > maxVouchers {
		kept = nil
	}
	v.list.Store(&kept)
}

// unvouched returns what nobody has been asked to vouch for, in the first so many ranges of each span.
func (t *Txn) unvouched(v *vouchers, spans []base.Span, ranges int) (wanted []rpc.SpanItem) {
	for _, rest := range spans {
		for left := ranges; !rest.Empty() && left > 0 && len(wanted) < maxVouchers; left-- {
			part, _ := t.c.inOneRange(rest)
			next := v.from(part.Start)
			if len(next) > 0 && next[0].span.Start <= part.Start {
				rest.Start = next[0].span.End
				continue
			} else if len(next) > 0 {
				part.End = min(part.End, next[0].span.Start)
			}
			wanted = append(wanted, rpc.SpanItem{Span: part})
			rest.Start = part.End
		}
	}
	return wanted
}

// inOneRange returns as much of the start of a span as one range holds, and whether this node has a replica of that.
func (c *Coordinator) inOneRange(span base.Span) (_ base.Span, here bool) {
	entry := c.cfg.Router.RangeOf(span.Start)
	if entry == nil {
		return span, false
	}
	_, here = entry.On(c.cfg.Self.Node)
	return span.Intersect(entry.Span), here
}

// IsVouched is as in kv.BulkReads.
func (t *Txn) IsVouched(span base.Span) bool {
	for v := t.vouchers(); !span.Empty(); {
		found := v.of(span.Start)
		if found == nil {
			return false
		}
		span.Start = found.span.End
	}
	return true
}
