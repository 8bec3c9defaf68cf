package exec

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Rows may be duplicates for a while under a deferrable UNIQUE, so its index is a plain one. Whoever writes an entry
// later reads all those of the same values, and must find at most one. Of two transactions that do so at once,
// the commit lets only one through, as for any reads. But the second is to wait, as in PostgreSQL, and not be told that
// its key is free. So each first locks and deletes the key that a unique index would have, which never has a row.

// checkUnique meets the obligations of one such index, whose keys are values without a row's key.
func (c *Context) checkUnique(index *catalog.Index, obligations []DeferredCheck) error {
	table := obligations[0].table
	for chunk := range slices.Chunk(obligations, BatchRows) {
		spans := make([]base.Span, len(chunk))
		for i, o := range chunk {
			spans[i] = base.Prefix(o.key)
		}
		slices.SortFunc(spans, func(a, b base.Span) int { return cmp.Compare(a.Start, b.Start) })
		spans = slices.Compact(spans)
		if !obligations[0].atOnce { // or else the rows are old ones, and the table has no other writer
			if err := c.holdValues(spans); err != nil {
				return err
			}
		}
		var last, end base.Key // the last entry, and the end of its span
		var twins []base.Key
		err := (&Scan{Table: table, Index: index}).read(c, kv.Query{Spans: slices.Clone(spans)}, nil, func(entry base.Key, r kv.Pair) error {
			if entry < end {
				twins = []base.Key{last, entry}
				return notUnique(c, table, index, r)
			}
			for spans[0].End <= entry {
				spans = spans[1:]
			}
			last, end = entry, spans[0].End
			return nil
		})
		if twins != nil && !obligations[0].atOnce {
			err = cmp.Or(c.awaitFreers(twins), err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// holdValues keeps other writers from the values whose entries lie in some spans. The deletions leave versions, by which
// the next holder knows that it must read later than this transaction's commit.
func (c *Context) holdValues(spans []base.Span) error {
	ops := make([]kv.Op, len(spans))
	for i, span := range spans {
		ops[i] = kv.Op{Kind: kv.Absent, Key: span.Start}
	}
	if err := c.do(ops); err != nil {
		return err
	}
	for _, span := range spans {
		c.Session.Txn().Put(span.Start, nil)
	}
	return nil
}

// awaitFreers comes before two entries are called duplicates, since the snapshot may show one that is gone or going. It waits
// for whoever is removing either: see holdFreed. If one has been removed, the statement starts again or gets a conflict.
func (c *Context) awaitFreers(entries []base.Key) error {
	ops := make([]kv.Op, len(entries))
	for i, key := range entries {
		ops[i] = kv.Op{Kind: kv.Lock, Key: key}
	}
	if err := c.do(ops); err != nil {
		return err
	} else if slices.ContainsFunc(ops, func(op kv.Op) bool { return op.Row == nil }) {
		return kv.ErrConflict
	}
	return nil
}

func notUnique(c *Context, table *catalog.Table, index *catalog.Index, r kv.Pair) error {
	all, err := table.Values(r.Key, r.Row)
	if err != nil {
		return err
	}
	var columns []row.Column
	var values []types.Value
	for _, key := range index.Keys {
		columns = append(columns, key.Column)
		values = append(values, all[table.Ordinal(key.Column)])
	}
	e := sqlerr.New(sqlerr.UniqueViolation, "duplicate key value violates unique constraint %q", index.Name)
	e.Table = table.Name
	e.Constraint = index.Name
	c.reveal(e, table)
	return e.WithDetail("Key %s already exists.", DescribeKey(c.Env, table, columns, values))
}
