package exec

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/inverted"
)

// This file writes and reads inverted indexes. The key of an entry is the index's prefix, the position of the indexed
// column, a term, and the row's primary key.

func termKey(index *catalog.Index, column int, term string) base.Key {
	return index.Prefix() + base.Key([]byte{byte(column)}) + base.Key(term)
}

// invertedEntry is entry for an inverted index.
func (t *Target) invertedEntry(c *Context, index *Index, rowKey base.Key) (e entry, _ error) {
	for i, expr := range index.Keys {
		v, err := expr.Eval(c)
		if err != nil {
			return entry{}, err
		}
		const growth = 16 // a document of one-digit numbers has a key of some 32 bytes for every two of its own
		if err := c.checkRoom(growth * v.Size()); err != nil {
			return entry{}, err
		}
		for _, term := range inverted.Terms(v) {
			var key base.Key
			key, e.value = t.Table.Entry([]byte(termKey(index.Def, i, term)), false, rowKey)
			e.terms = append(e.terms, key)
		}
	}
	return e, nil
}

// moveTerms stages the difference between two sorted lists of entries.
func moveTerms(c *Context, index *Index, was, now entry) error {
	for _, key := range was.terms {
		if _, stays := slices.BinarySearch(now.terms, key); !stays {
			if err := c.stage(key, nil, put); err != nil {
				return err
			}
		}
	}
	for _, key := range now.terms {
		if _, had := slices.BinarySearch(was.terms, key); !had && !index.Def.Clearing {
			if err := c.stage(key, now.value, put); err != nil {
				return err
			}
		}
	}
	return nil
}

// Search is how a Scan finds its rows through an inverted index, or through a union of ordinary ones. Its conditions
// stay in the scan's Filter.
type Search struct {
	Index      *catalog.Index
	Conditions []SearchCondition
	// Arms, if set, stand for both: see union.go.
	Arms []Arm
}

// trySearch visits the rows that the scan's Search finds, unless this run's values leave it nothing to look for.
func (s *Scan) trySearch(c *Context, visit visitor) (done bool, _ error) {
	if s.Search.Arms != nil {
		return s.tryUnion(c, visit)
	}
	choices, err := s.Search.choices(c)
	if err != nil && !ownFault(err) { // the filter reports its own, if a row comes to it
		return false, err
	}
	if len(choices) == 0 {
		return false, nil
	}
	return true, s.search(c, choices, visit)
}

// onlyOnce returns a visitor that skips the rows whose keys it has seen.
func onlyOnce(c *Context, seen *keySet, visit visitor) visitor {
	return func(entry base.Key, r kv.Pair) error {
		seen.key = append(seen.key[:0], r.Key...)
		if _, isNew, err := seen.add(c); !isNew || err != nil {
			return err
		}
		return visit(entry, r)
	}
}

// SearchCondition is "indexed column, Operator, Operand".
type SearchCondition struct {
	Column   int // its position in the index
	Operator string
	Operand  *Expr
}

const (
	// A choice with at most rareEntries is rare enough that no other is tried.
	rareEntries = 1024
	// maxChoicesTried bounds the trips that are spent on finding a rare one.
	maxChoicesTried = 6
)

// choices returns, for each thing that a matching row must have, the spans of its entries.
func (s *Search) choices(c *Context) (all [][]base.Span, _ error) {
	for _, condition := range s.Conditions {
		operand, err := condition.Operand.Eval(c)
		if err != nil {
			return nil, err
		}
		const growth = 16 // as for the entries of a document
		if err := c.checkRoom(growth * operand.Size()); err != nil {
			return nil, err
		}
		for _, choice := range inverted.Choices(condition.Operator, operand) {
			var spans []base.Span
			for _, term := range choice {
				spans = append(spans, base.Prefix(termKey(s.Index, condition.Column, term)))
			}
			all = append(all, union(spans))
		}
	}
	return all, nil
}

// search visits the rows that have one of the choices, each once. It prefers a choice that few rows have.
func (s *Scan) search(c *Context, choices [][]base.Span, visit visitor) error {
	if slices.ContainsFunc(choices, func(spans []base.Span) bool { return len(spans) == 0 }) {
		return nil
	}
	if _, err := s.txn(c).Snapshot(c.ctx(), s.Table.Written); err != nil {
		return err
	}
	var seen keySet
	defer seen.free(c)
	once := onlyOnce(c, &seen, visit)
	through := *s
	through.Index = s.Search.Index
	if len(choices) > 1 {
		for _, spans := range choices[:min(len(choices), maxChoicesTried)] {
			entries, rare, err := s.readIfRare(c, spans)
			if err != nil {
				return err
			}
			if rare {
				return through.resolve(c, entries, once)
			}
		}
	}
	return through.readSpans(c, kv.Query{Spans: choices[0], Limit: s.firstPage(c)}, nil, once)
}

func (s *Scan) readIfRare(c *Context, spans []base.Span) (entries []kv.Pair, rare bool, _ error) {
	for len(spans) > 0 && len(entries) < rareEntries {
		page, err := s.txn(c).Read(c.ctx(), kv.Query{Spans: spans, Limit: rareEntries - len(entries)})
		if err != nil {
			return nil, false, err
		}
		entries = append(entries, page.Rows...)
		spans = page.Rest
	}
	return entries, len(spans) == 0, nil
}
