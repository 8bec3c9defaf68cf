package exec

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/builtin/pattern"
	"regionfast/internal/sql/catalog"
)

// This file reads a table through a union of indexes, as for "payer = $1 OR payee = $1".

// Arm is one index of a union. Its fields are those of a Scan.
type Arm struct {
	Index  *catalog.Index
	Ranges []KeyRange
	Point  bool
}

// tryUnion is trySearch for a union. It gives up if an arm would read all of its index, as for LIKE '%x'.
func (s *Scan) tryUnion(c *Context, visit visitor) (done bool, _ error) {
	scans := make([]Scan, len(s.Search.Arms))
	spans := make([][]base.Span, len(scans))
	for i, arm := range s.Search.Arms {
		if anyIsWhole(c, arm.Ranges) {
			return false, nil
		}
		scans[i] = *s
		scans[i].Index = arm.Index
		scans[i].Ranges = arm.Ranges
		scans[i].Point = arm.Point
		var err error
		if spans[i], err = scans[i].spans(c, nil); ownFault(err) { // the filter reports it, if a row comes to it
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	if _, err := s.txn(c).Snapshot(c.ctx(), s.Table.Written); err != nil {
		return false, err
	}
	var seen keySet
	defer seen.free(c)
	once := onlyOnce(c, &seen, visit)
	for i := range scans {
		var err error
		if scans[i].Point {
			err = scans[i].readPoints(c, spans[i], once)
		} else {
			err = scans[i].readSpans(c, kv.Query{Spans: spans[i], Limit: s.firstPage(c)}, nil, once)
		}
		if err != nil {
			return true, err
		}
	}
	return true, nil
}

func anyIsWhole(c *Context, ranges []KeyRange) bool {
	return slices.ContainsFunc(ranges, func(r KeyRange) bool { return r.isWhole(c) })
}

// isWhole reports whether a range has only a pattern, which in this run has no fixed start.
func (r *KeyRange) isWhole(c *Context) bool {
	if r.Equal != nil || r.Bounds != nil || r.Like == nil {
		return false
	}
	v, err := r.Like.Value.Eval(c)
	return err != nil || v.IsNull() || pattern.LikePrefix(v.Str()) == ""
}
