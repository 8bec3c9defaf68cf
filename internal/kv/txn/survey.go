package txn

import (
	"context"
	"errors"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
)

// Only a replica knows how large its range is. So where this node has none, it asks one in its region where to cut. Many
// workers can then read one range, and as many tasks serve them there.

const (
	// A span of more than mostSurveyed ranges has work for every core as it is.
	mostSurveyed = 64
	// maxSurveys bounds the answers that a transaction keeps.
	maxSurveys = 1024
	// surveyPatience is well above a trip inside a region, with the search at its end.
	surveyPatience = 50 * time.Millisecond
)

var errUnsurveyed = errors.New("a replica has not said in time where to cut")

// Survey is as in kv.BulkReads.
func (t *Txn) Survey(ctx context.Context, spans []base.Span) {
	if t.predicted.offer != nil { // it is likely to be short
		return
	}
	var wanted []rpc.SpanItem
	for _, rest := range spans {
		if t.c.cfg.Router.LimitSpan(rest, mostSurveyed, false) != rest {
			continue
		}
		for !rest.Empty() && len(t.scans.cuts) < maxSurveys {
			part, here := t.c.inOneRange(rest)
			if _, isAsked := t.scans.cuts[part]; !here && !isAsked {
				wanted = append(wanted, rpc.SpanItem{Span: part})
				t.noteCuts(part, nil)
			}
			rest.Start = part.End
		}
	}
	if wanted != nil {
		t.askForCuts(ctx, wanted)
	}
}

func (t *Txn) askForCuts(ctx context.Context, wanted []rpc.SpanItem) {
	call := newCall(rpc.Request{Kind: rpc.Survey, Flags: rpc.Stale, Footprint: rpc.Footprint{SpanItems: wanted}})
	defer call.Free()
	call.Signal = t.taskSignal()
	giveUp := t.c.cfg.Host.Now() + surveyPatience
	check := func() error {
		if t.c.cfg.Host.Now() > giveUp {
			return errUnsurveyed
		}
		return nil
	}
	take := func(share rpc.Footprint, reply *rpc.Reply) error {
		for _, item := range share.SpanItems {
			t.noteCuts(item.Span, reply.Rows)
		}
		return nil
	}
	_ = t.c.cfg.Router.Do(ctx, call, route.Handlers{Each: take, Check: check}) // a span can be read uncut
}

// noteCuts keeps those of some keys, which are in order, that are inside a span.
func (t *Txn) noteCuts(span base.Span, found []rpc.Row) {
	if t.scans.cuts == nil {
		t.scans.cuts = map[base.Span][]base.Key{}
	}
	var cuts []base.Key
	last := span.Start
	for i := range found {
		if key := found[i].Key; last < key && key < span.End {
			last = key.Clone()
			cuts = append(cuts, last)
		}
	}
	t.scans.cuts[span] = cuts
}

// cutAsSurveyed yields the pieces of a span that is in a range of other nodes.
func (t *Txn) cutAsSurveyed(span base.Span, yield func(base.Span, kv.PieceKind) bool) bool {
	kind := kv.RangeElsewhere
	for _, cut := range t.scans.cuts[span] {
		kind = kv.PartElsewhere
		if !yield(base.Span{Start: span.Start, End: cut}, kind) {
			return false
		}
		span.Start = cut
	}
	return yield(span, kind)
}
