package exec

import (
	"slices"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/types"
)

// Lists on several columns of a key name the product of their lengths. If that is too many to look up, the scan reads
// the entries under the first list, and names only the combinations that are there.

// namesTooMany reports whether a range has several lists, with over maxSpans combinations.
func (s *Scan) namesTooMany(c *Context, r *KeyRange) bool {
	if s.Table == nil || !r.hasSeveralLists() {
		return false
	}
	product := 1.0
	for _, term := range r.Equal {
		if !term.Many {
			continue
		}
		list, err := term.Value.Eval(c)
		if err != nil || list.IsNull() { // expand comes to that too
			return false
		}
		product *= float64(len(list.List()))
	}
	return product > maxSpans
}

func (r KeyRange) hasSeveralLists() bool {
	first := slices.IndexFunc(r.Equal, isList)
	return first >= 0 && slices.ContainsFunc(r.Equal[first+1:], isList)
}

func isList(term KeyTerm) bool { return term.Many }

// expandPresent is expand for a range that namesTooMany.
func (s *Scan) expandPresent(c *Context, building *buffer, r *KeyRange, spans []base.Span) ([]base.Span, error) {
	columns := make([][]string, len(r.Equal))
	for i := range r.Equal {
		var err error
		if columns[i], err = s.encodeTerm(c, building, i, &r.Equal[i]); err != nil {
			return nil, err
		}
	}
	leading := &KeyRange{Equal: r.Equal[:slices.IndexFunc(r.Equal, isList)+1]}
	byPrefix := Scan{Index: s.Index}
	wide, err := byPrefix.expand(c, building, leading, 0, []byte(s.Index.Prefix()), nil)
	if err != nil {
		return nil, err
	}
	if _, err := s.txn(c).Snapshot(c.ctx(), s.Table.Written); err != nil {
		return nil, err
	}
	var last string
	for q := (kv.Query{Spans: union(wide), Only: s.Index.TableFilter()}); len(q.Spans) > 0; {
		page, err := s.txn(c).Read(c.ctx(), q)
		if err != nil {
			return nil, err
		}
		c.Env.Work.AddScanned(c.ctx(), page.Examined)
		for _, entry := range page.Rows {
			prefix := combinationOf(string(entry.Key), len(s.Index.Prefix()), columns)
			if prefix == "" || prefix == last {
				continue
			}
			last = prefix
			if spans, err = s.expand(c, building, r, len(r.Equal), []byte(prefix), spans); err != nil {
				return nil, err
			}
		}
		q.Spans = page.Rest
	}
	return spans, nil
}

// encodeTerm returns the values that a term allows in one column, as they are in keys, and sorted.
func (s *Scan) encodeTerm(c *Context, building *buffer, column int, term *KeyTerm) (encoded []string, err error) {
	values := []types.Value{types.Null}
	if term.Value != nil {
		if values[0], err = term.Value.Eval(c); err != nil || values[0].IsNull() {
			return nil, err
		}
	}
	if term.Many {
		values = slices.DeleteFunc(slices.Clone(values[0].List()), types.Value.IsNull)
	}
	for _, v := range values {
		key := s.Index.AppendColumn(nil, column, term.Type, v)
		encoded = append(encoded, string(key))
		if err := building.charge(c, 16+len(key)); err != nil {
			return nil, err
		}
	}
	slices.Sort(encoded)
	return encoded, nil
}

// combinationOf returns the start of a key, if from an offset on it has one of each column's values, and otherwise "".
// No encoded value is the start of another.
func combinationOf(key string, offset int, columns [][]string) string {
	for _, values := range columns {
		i, whole := slices.BinarySearch(values, key[offset:])
		if !whole {
			i--
		}
		if i < 0 || !strings.HasPrefix(key[offset:], values[i]) {
			return ""
		}
		offset += len(values[i])
	}
	return key[:offset]
}
