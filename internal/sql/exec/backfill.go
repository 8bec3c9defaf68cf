package exec

import (
	"cmp"
	"slices"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// Backfill is the root of a plan that gives the rows in Context.Given their entries in a new index. Run writes them in
// the statement's transaction, or to its Sink, and emits nothing.
type Backfill struct {
	Target *Target
	Index  *Index
	// Mended, if not nil, is the Stale index whose records the new one takes over.
	Mended *catalog.Index
	// Kept counts the records of an Outdated index that stay, although its routines now fail or give something else.
	Kept atomic.Int64
}

// Parts implements Node.
func (b *Backfill) Parts() Parts { return Parts{} }

// Run implements Node.
func (b *Backfill) Run(c *Context, _ func() error) error {
	t := b.Target
	old, err := b.oldRecords(c, c.Given)
	if err != nil {
		return err
	}
	for i, r := range c.Given {
		if err := t.Table.Decode(r.Key, r.Row, t.Row, c.slots); err != nil {
			return err
		}
		if b.Index.Records {
			err = b.indexRecorded(c, r, old[i])
		} else {
			err = b.index(c, r)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *Backfill) index(c *Context, r kv.Pair) error {
	t := b.Target
	if c.Sink != nil {
		return cmp.Or(t.loadEntries(c, c.Sink.BeginRow(t), r.Key), c.tick())
	}
	if err := t.moveEntry(c, b.Index, entry{}, r.Key, r.Row); err != nil {
		return err
	}
	return c.rowDone()
}

func (b *Backfill) indexRecorded(c *Context, r kv.Pair, old []byte) error {
	t := b.Target
	record, err := b.record(c, r.Key, old)
	if err != nil {
		return err
	}
	if c.Sink != nil {
		t.loadRecorded(c, c.Sink.BeginRow(t)+1, b.Index, record, r.Key)
		return c.tick()
	}
	change := entryChange{target: t, index: b.Index, to: r.Key, row: r.Row, record: record}
	if err := change.stage(c, nil); err != nil {
		return err
	}
	return c.rowDone()
}

// oldRecords returns, if the index has records, the one that each row has in b.Mended, or nil for a row that has none.
func (b *Backfill) oldRecords(c *Context, rows []kv.Pair) ([][]byte, error) {
	switch {
	case !b.Index.Records:
		return nil, nil
	case b.Mended == nil:
		return make([][]byte, len(rows)), nil
	}
	return c.recordsOf(b.Target.Table, b.Mended, rows)
}

// record returns the record for the row in Target.Row. An old one stands if it is of the row's present values.
func (b *Backfill) record(c *Context, rowKey base.Key, stored []byte) (*catalog.EntryRecord, error) {
	t := b.Target
	old := t.fittingRecord(c, b.Index, stored)
	switch {
	case old == nil:
		return t.computeRecord(c, b.Index, rowKey)
	case b.Mended.MayComputeOtherwise() || b.Mended.Expressions != b.Index.Def.Expressions:
		return b.renewed(c, rowKey, old)
	}
	return old, nil
}

// Mender is what the making of entry records needs of its session.
type Mender interface {
	// IsImpartial reports whether a computation gives one result to every role and under all settings, as far as running
	// it can show. The computation reports whether it has got that result.
	IsImpartial(givesResult func() (bool, error)) (bool, error)
	// HasCommitted reports whether a domain's check is in the committed catalog, and not only in the transaction's own.
	HasCommitted(Check) bool
}

// renewed returns the record that takes the place of one which another version of expressions has computed. A new result
// counts only if the upgrade must be its cause. Any other may just show that the row's writer had another role or other
// settings than the rebuild has.
func (b *Backfill) renewed(c *Context, rowKey base.Key, old *catalog.EntryRecord) (*catalog.EntryRecord, error) {
	now, err := b.Target.computeRecord(c, b.Index, rowKey)
	if err == nil && slices.Equal(now.Indexed, old.Indexed) {
		return now, nil
	}
	var impartial bool
	if err == nil {
		impartial, err = c.Mender.IsImpartial(func() (bool, error) {
			again, err := b.Target.computeRecord(c, b.Index, rowKey)
			return err == nil && slices.Equal(again.Indexed, now.Indexed), err
		})
	}
	if err != nil && !isOfOneRow(err) {
		return nil, err
	} else if impartial {
		return now, nil
	}
	b.Kept.Add(1)
	return old, c.Env.Interrupted()
}

// Indexer works out entries for a build that writes them itself.
type Indexer struct {
	*Backfill
	c Context
}

// NewIndexer takes a Backfill's plan, which it may share with others.
func NewIndexer(p *Plan, c Context) *Indexer {
	x := &Indexer{p.Root.(*Backfill), c}
	x.c.prepare(p.Slots, p.Caches)
	return x
}

// Entries returns the keys of a row's entries, and the value that they all have. Only an inverted index has several.
func (x *Indexer) Entries(r kv.Pair) ([]base.Key, []byte, error) {
	if err := x.Target.Table.Decode(r.Key, r.Row, x.Target.Row, x.c.slots); err != nil {
		return nil, nil, err
	}
	e, err := x.Target.entry(&x.c, x.Index, r.Key)
	if e.key == "" {
		return e.terms, e.value, err
	}
	return []base.Key{e.key}, e.value, err
}

// Record returns a row's stored record, for an index that has Records.
func (x *Indexer) Record(r kv.Pair) ([]byte, error) {
	old, err := x.oldRecords(&x.c, []kv.Pair{r})
	if err := cmp.Or(err, x.Target.Table.Decode(r.Key, r.Row, x.Target.Row, x.c.slots)); err != nil {
		return nil, err
	}
	record, err := x.record(&x.c, r.Key, old[0])
	if err != nil {
		return nil, err
	}
	return record.Row(), nil
}

// Load gives a sink the entries of some rows, in the stream after the first.
func (x *Indexer) Load(rows []kv.Pair, to Sink) error {
	x.c.Given, x.c.Sink = rows, to
	defer func() { x.c.Given, x.c.Sink = nil, nil }()
	return x.Run(&x.c, nil)
}

// Parents returns the keys that some rows refer to, for the plan of a foreign key's check.
func (x *Indexer) Parents(rows []kv.Pair) (keys []base.Key, _ error) {
	t := x.Target
	for _, r := range rows {
		if err := t.Table.Decode(r.Key, r.Row, t.Row, x.c.slots); err != nil {
			return nil, err
		}
		key, err := t.Parents[0].keyFor(&x.c, t.values(&x.c))
		if err := cmp.Or(err, x.c.tick()); err != nil {
			return nil, err
		} else if key != "" {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// Duplicate returns the error for a row whose entry another has.
func (x *Indexer) Duplicate(r kv.Pair) error { return x.Target.duplicate(&x.c, x.Index, r.Key, r.Row) }
