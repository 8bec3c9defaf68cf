package exec

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/sql/builtin/pattern"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file turns a scan's conditions on an index into spans of keys.

// maxSpans bounds the keys that a scan's conditions name.
const maxSpans = 1 << 20

// KeyRange is conditions on an index's first columns: some are equal to values, and the next is bounded.
type KeyRange struct {
	Equal  []KeyTerm
	Bounds []KeyTerm
	// Like, if set, has a pattern that the bounded column matches. Only its fixed start narrows the range.
	Like *KeyTerm
}

// KeyTerm is a condition on one column of an index.
type KeyTerm struct {
	Value *Expr // nil for IS NULL
	Many  bool  // Value is an array, of which any element will do
	// IsRowKey says that Value is a ctid, which stands for all the columns of the primary key.
	IsRowKey bool
	// Lower and Inclusive describe a bound, in the order of values.
	Lower, Inclusive bool
	Type             *types.Type
	Order            types.Order
	// Tie, if set, bounds the next column of the entries that are equal to this inclusive bound, at the same end of the
	// index. It is what a comparison of rows means.
	Tie *KeyTerm
}

// KeyExprs returns all the expressions that spans evaluates. It may hold nils.
func (s *Scan) KeyExprs() []*Expr {
	exprs := appendValuesOf(nil, s.Ranges)
	for _, p := range s.Prunings {
		exprs = appendValuesOf(exprs, p.Keys.Ranges)
	}
	return exprs
}

func appendValuesOf(exprs []*Expr, ranges []KeyRange) []*Expr {
	add := func(term *KeyTerm) {
		for ; term != nil; term = term.Tie {
			exprs = append(exprs, term.Value)
		}
	}
	for _, r := range ranges {
		for i := range r.Equal {
			add(&r.Equal[i])
		}
		for i := range r.Bounds {
			add(&r.Bounds[i])
		}
		add(r.Like)
	}
	return exprs
}

// spans appends what is to be read, in order and disjoint. Those of a Point scan have only a Start.
func (s *Scan) spans(c *Context, spans []base.Span) (_ []base.Span, err error) {
	if s.Prunings != nil {
		if pruned, err := s.pruned(c); pruned || err != nil {
			return spans, err
		}
	}
	if len(s.Ranges) == 0 {
		return append(spans, s.Index.EntrySpan()), nil
	}
	first := len(spans)
	var room [64]byte
	var building buffer // which only counts them; a caller that keeps them counts them again
	defer building.free(c)
	for i := range s.Ranges {
		prefix := append(room[:0], s.Index.Prefix()...)
		if r := &s.Ranges[i]; s.namesTooMany(c, r) {
			spans, err = s.expandPresent(c, &building, r, spans)
		} else {
			spans, err = s.expand(c, &building, r, 0, prefix, spans)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(spans) > first+1 {
		spans = spans[:first+len(union(spans[first:]))]
	}
	return spans, nil
}

// union sorts and merges spans in place.
func union(spans []base.Span) []base.Span {
	slices.SortFunc(spans, func(a, b base.Span) int { return cmp.Compare(a.Start, b.Start) })
	merged := spans[:0]
	for _, span := range spans {
		if n := len(merged) - 1; n >= 0 && (span.Start <= merged[n].End || span.Start == merged[n].Start) {
			merged[n].End = max(merged[n].End, span.End)
		} else {
			merged = append(merged, span)
		}
	}
	return merged
}

// expand appends the spans that begin with prefix, which covers the first done of r.Equal.
func (s *Scan) expand(
	c *Context, building *buffer, r *KeyRange, done int, prefix []byte, spans []base.Span,
) (_ []base.Span, err error) {
	for ; done < len(r.Equal); done++ {
		term := &r.Equal[done]
		v := types.Null
		if term.Value != nil {
			if v, err = term.Value.Eval(c); err != nil || v.IsNull() {
				return spans, err
			}
		}
		if term.IsRowKey {
			return s.appendRowKeys(c, building, term, v, spans)
		} else if !term.Many {
			prefix = s.Index.AppendColumn(prefix, done, term.Type, v)
			continue
		}
		for _, element := range v.List() {
			if element.IsNull() {
				continue
			}
			longer := s.Index.AppendColumn(prefix, done, term.Type, element)
			if spans, err = s.expand(c, building, r, done+1, longer, spans); err != nil {
				return nil, err
			}
		}
		return spans, nil
	}
	if len(spans) > maxSpans {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "the condition names more than %d keys", maxSpans)
	}
	start := base.Key(prefix)
	if s.Point {
		point := base.Span{Start: start}
		return append(spans, point), building.charge(c, spanBytes(point))
	}
	span := base.Prefix(start)
	if done == 0 {
		span = s.Index.EntrySpan()
	}
	if len(r.Bounds) > 0 {
		low, high := types.NotNullKeys()
		span = base.Span{Start: start + base.Key(low), End: start + base.Key(high)}
	}
	for _, bound := range r.Bounds {
		v, err := bound.Value.Eval(c)
		if err != nil || v.IsNull() {
			return spans, err
		}
		at := s.edges(c, prefix, done, &bound, v)
		if bound.AtStart() {
			span.Start = max(span.Start, at.Start)
		} else {
			span.End = min(span.End, at.End)
		}
	}
	if r.Like != nil {
		if v, err := r.Like.Value.Eval(c); err == nil && !v.IsNull() { // the filter reports an error, if a row comes to it
			like := base.Prefix(base.Key(types.AppendTextKeyStart(prefix, pattern.LikePrefix(v.Str()), r.Like.Order)))
			span.Start = max(span.Start, like.Start)
			span.End = min(span.End, like.End)
		}
	}
	if span.Empty() {
		return spans, nil
	}
	return append(spans, span), building.charge(c, spanBytes(span))
}

// appendRowKeys appends the points that the value of a term on ctid names. A key of another table matches no row here.
func (s *Scan) appendRowKeys(
	c *Context, building *buffer, term *KeyTerm, v types.Value, spans []base.Span,
) ([]base.Span, error) {
	keys := []types.Value{v}
	if term.Many {
		keys = v.List()
	}
	for _, key := range keys {
		if key.IsNull() {
			continue
		}
		point := base.Span{Start: base.Key(key.Str())}
		if !s.Index.EntrySpan().Contains(point.Start) || !s.Index.TableFilter().Holds(point.Start) {
			continue
		} else if err := building.charge(c, spanBytes(point)); err != nil {
			return nil, err
		}
		spans = append(spans, point)
	}
	return spans, nil
}

// AtStart reports whether a bound is at the start of its span.
func (t *KeyTerm) AtStart() bool { return t.Lower != t.Order.Descending }

// edges returns where a span would start, and where it would end, if its bound on one column had the value v.
func (s *Scan) edges(c *Context, prefix []byte, column int, bound *KeyTerm, v types.Value) base.Span {
	for ; bound.Tie != nil; column++ {
		next, err := bound.Tie.Value.Eval(c)
		if err != nil || next.IsNull() { // that is left to the filter
			break
		}
		prefix = s.Index.AppendColumn(prefix, column, bound.Type, v)
		bound = bound.Tie
		v = next
	}
	at := base.Prefix(base.Key(bound.Type.AppendKey(prefix, v, bound.Order)))
	if !bound.Inclusive {
		at.Start, at.End = at.End, at.Start
	}
	return at
}

// spanBytes is the memory of some spans, and of their copies in a request. A list of short values after a long one
// makes that far more than the values themselves take.
func spanBytes(spans ...base.Span) (bytes int) {
	for _, span := range spans {
		bytes += 32 + 2*(len(span.Start)+len(span.End))
	}
	return bytes
}
