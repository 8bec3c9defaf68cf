package exec

import (
	"cmp"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// Backfill is the root of a plan that gives the rows in Context.Given their entries in a new index. Run writes them in
// the statement's transaction, or to its Sink, and emits nothing.
type Backfill struct {
	Target *Target
	Index  *Index
}

// Parts implements Node.
func (b *Backfill) Parts() Parts { return Parts{} }

// Run implements Node.
func (b *Backfill) Run(c *Context, _ func() error) error {
	t := b.Target
	for _, r := range c.Given {
		if err := t.Table.Decode(r.Key, r.Row, t.Row, c.slots); err != nil {
			return err
		}
		if err := b.index(c, r); err != nil {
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
