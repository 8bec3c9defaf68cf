package exec

import (
	"slices"

	"regionfast/internal/sql/builtin"
)

// A pipeline is a scan of a table, or of its partitions, under operators that deal with each row by itself:
// filters, projections, and the left sides of hash joins and of look-ups by key. Its rows are those of its pieces, one after
// another. So workers can run it on different pieces at once: see sweep.go.

// upstream returns the input of an operator that a pipeline may have, and otherwise nil.
func upstream(n Node) Node {
	switch n := n.(type) {
	case *Filter:
		return n.Input
	case *Project:
		return n.Input
	case *Join:
		if !n.Again && n.Kind != FullOuter {
			return n.Left
		} else if n.pointLookUp() != nil {
			return n.Left.(*Prefetch).Input
		}
	}
	return nil
}

// sourceOf returns the node at the bottom of a pipeline, with its scans. It returns nil if the tree is no pipeline.
func sourceOf(n Node) (source Node, scans []*Scan) {
	for ; n != nil; n = upstream(n) {
		source = n
	}
	switch source := source.(type) {
	case *Scan:
		if !source.isSelective() {
			return source, []*Scan{source}
		}
	case *Partitions:
		if source.Each == nil && !slices.ContainsFunc(source.Scans, (*Scan).isSelective) {
			return source, source.Scans
		}
	}
	return nil, nil
}

// isSelective reports whether a scan may stop early, finds its rows by whole keys, or does more than read them.
func (s *Scan) isSelective() bool {
	if s.Point || s.Search != nil || s.Wanted != nil || s.Reverse {
		return true
	}
	return s.Lock || s.ForClause || s.Stored != 0 || s.Cache != 0
}

// isKeyed reports whether a scan finds its rows by the values of an index's first columns, and so mostly finds few.
func (s *Scan) isKeyed() bool {
	return slices.ContainsFunc(s.Ranges, func(r KeyRange) bool { return r.Equal != nil })
}

// pipelineSuitsWorkers reports whether a worker can evaluate all of a pipeline's expressions, and make its joins.
func (c *Context) pipelineSuitsWorkers(root Node, scans []*Scan) bool {
	var exprs []*Expr
	for n := root; upstream(n) != nil; n = upstream(n) {
		if slices.Contains(c.largeJoins, n) {
			return false
		}
		exprs = append(exprs, n.Parts().Exprs...)
		if j, ok := n.(*Join); ok && j.Again {
			exprs = slices.Concat(exprs, j.Right.Parts().Exprs)
			if j.Fallback != nil {
				exprs = append(exprs, j.Fallback.Join.Parts().Exprs...)
			}
		}
	}
	for _, scan := range scans {
		exprs = append(exprs, scan.Filter)
		if scan.Whole != nil {
			exprs = append(exprs, scan.Whole.Filter)
		}
	}
	return suitWorkers(exprs)
}

// suitWorkers reports whether some expressions need the session only for what it computes once in a statement.
func suitWorkers(exprs []*Expr) bool {
	suit := true
	for _, e := range exprs {
		e.Walk(func(e *Expr) bool {
			switch e.Op {
			case Once:
				return false
			case Query:
				suit = suit && len(e.Sub.Free) == 0 && !e.Sub.Volatile
			case Call:
				suit = suit && e.Routine == nil && e.Func.SelfContained && e.Func.Volatility != builtin.Volatile
			}
			return suit
		})
	}
	return suit
}

// slotsOfPipeline returns the slots that a pipeline fills.
func slotsOfPipeline(root Node) (slots []Slot) {
	for n := root; n != nil; n = upstream(n) {
		slots = append(slots, n.Parts().Makes...)
		if join, ok := n.(*Join); ok {
			slots = append(slots, join.RightCarry...)
		}
	}
	return slices.DeleteFunc(slots, func(slot Slot) bool { return slot == 0 })
}
