package locks

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// fence is one lock on some spans, for a statement that changes many of their rows. It keeps other writers out, but for
// those that had a lock in the spans before it. Like any lock it may be lost, and no answer rests on it.
type fence struct {
	owner   base.TxnID
	spans   []rpc.SpanItem
	earlier []base.TxnID
}

// Fence puts up a fence, unless the owner has it already. It reports false if another's is in the way.
func (t *Table) Fence(owner base.TxnID, spans []rpc.SpanItem) bool {
	wanted := rpc.Footprint{SpanItems: spans}
	for _, f := range t.fences {
		if f.owner != owner && wanted.Touches(f.spans) {
			return false
		}
	}
	if slices.ContainsFunc(t.fences, func(f fence) bool { return f.owner == owner && wanted.LiesIn(f.spans) }) {
		return true
	}
	next := fence{owner: owner, earlier: t.HoldersIn(spans, owner)}
	for _, s := range spans { // whose keys may lie in a message
		next.spans = append(next.spans, rpc.SpanItem{
			Span: base.Span{Start: s.Span.Start.Clone(), End: s.Span.End.Clone()}, Only: s.Only.Clone(),
		})
	}
	t.fences = append(t.fences, next)
	return true
}

// Exempt lets some transactions pass an owner's fences, since they have locks behind its fence in another range. It
// reports whether any could not before.
func (t *Table) Exempt(owner base.TxnID, earlier []base.TxnID) (added bool) {
	for i := range t.fences {
		for _, id := range earlier {
			if f := &t.fences[i]; f.owner == owner && !slices.Contains(f.earlier, id) {
				f.earlier = append(f.earlier, id)
				added = true
			}
		}
	}
	return added
}

// HoldersIn returns the transactions, but for one, that have locks on keys of some spans.
func (t *Table) HoldersIn(spans []rpc.SpanItem, except base.TxnID) (holders []base.TxnID) {
	for _, owner := range t.Owners() {
		isInside := func(c *claim) bool { return c.keyState != nil && c.Mode != rpc.Read && rpc.AnyHolds(spans, c.Key) }
		if owner != except && slices.ContainsFunc(t.owners[owner], isInside) {
			holders = append(holders, owner)
		}
	}
	return holders
}

// Unfence takes a transaction's fences down.
func (t *Table) Unfence(owner base.TxnID) {
	if len(t.fences) > 0 {
		t.fences = slices.DeleteFunc(t.fences, func(f fence) bool { return f.owner == owner })
	}
}

// fenceAgainst returns the fence that keeps a writer from a key, or nil.
func (t *Table) fenceAgainst(writer base.TxnID, key base.Key) *fence {
	for i := range t.fences {
		if f := &t.fences[i]; f.owner != writer && rpc.AnyHolds(f.spans, key) && !slices.Contains(f.earlier, writer) {
			return f
		}
	}
	return nil
}

func (t *Table) fencedBy(owner base.TxnID) (spans []rpc.SpanItem) {
	for _, f := range t.fences {
		if f.owner == owner {
			spans = append(spans, f.spans...)
		}
	}
	return spans
}

func (t *Table) inheritFences(of Held, span base.Span) {
	_, part := rpc.Footprint{SpanItems: of.Fenced}.Cut(span.Start)
	part, _ = part.Cut(span.End)
	if !part.Empty() {
		t.Fence(of.Owner, part.SpanItems)
	}
}
