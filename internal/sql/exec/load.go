package exec

import (
	"bytes"
	"slices"
	"unsafe"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// Sink takes an Insert's rows in place of the transaction: see package bulk. Finding duplicates is then its business.
type Sink interface {
	// BeginRow returns the number of the stream for a target's rows. Those for its Indexes follow that.
	BeginRow(*Target) (firstStream int)
	// Add copies a row or an entry. inputRow is Context.InputRow.
	Add(stream int, key base.Key, value []byte, inputRow int)
	// ChecksParents reports whether foreign keys are its business too.
	ChecksParents() bool
}

// Given emits the rows in Context.Given, in place of a scan of their table.
type Given struct {
	Table *catalog.Table
	Slots []Slot
	Key   Slot // for the row's key, if not 0
	// Carries lists the indexes whose entry records go along with the rows, in a rewrite that changes no value.
	Carries []Carried
}

// Carried names an index of a Given's table, and the one of the new table that takes over its records.
type Carried struct{ From, To *catalog.Index }

// Parts implements Node.
func (g *Given) Parts() Parts { return Parts{Makes: append(slices.Clip(g.Slots), g.Key)} }

// Run implements Node.
func (g *Given) Run(c *Context, emit func() error) error {
	defer func() { c.carried = nil }()
	for _, index := range g.Carries {
		records, err := c.recordsOf(g.Table, index.From, c.Given)
		if err != nil {
			return err
		}
		c.carried = append(c.carried, carriedRecords{to: index.To.ID, rest: records})
	}
	for _, r := range c.Given {
		for i := range c.carried {
			c.carried[i].advance()
		}
		if g.Key != 0 {
			c.slots[g.Key] = types.NewString(string(r.Key))
		}
		if err := c.tick(); err != nil {
			return err
		} else if err := g.Table.Decode(r.Key, r.Row, g.Slots, c.slots); err != nil {
			return err
		} else if err := emit(); err != nil {
			return err
		}
	}
	return nil
}

// LoadTargets returns the targets that have rows, of a plan whose root is an Insert or a Backfill.
func LoadTargets(p *Plan) []*Target {
	if b, ok := p.Root.(*Backfill); ok {
		return []*Target{b.Target}
	}
	return p.Root.(*Insert).Target.leaves(nil)
}

func (t *Target) leaves(list []*Target) []*Target {
	if t.Router == nil {
		return append(list, t)
	}
	for _, part := range t.Router.Parts {
		if part != nil {
			list = part.leaves(list)
		}
	}
	return list
}

// Loadable reports whether such a plan can run with a Sink, since nothing in it needs to see the rows that it writes.
// Its foreign keys are then checked at once, even if they are deferred.
func Loadable(p *Plan) bool {
	return !p.Calls && p.Triggers == nil && !slices.ContainsFunc(LoadTargets(p), (*Target).needsOwnRows)
}

// WithoutTables returns a copy of such a plan for a session that only helps the one which uses the tables.
func (p *Plan) WithoutTables() *Plan {
	bare := *p
	bare.CatalogReads, bare.Uses, bare.Targets, bare.Named, bare.Audited = nil, nil, nil, nil, nil
	return &bare
}

// Unaudited returns the plan for its further runs within one statement.
func (p *Plan) Unaudited() *Plan {
	if p.Audited == nil {
		return p
	}
	again := *p
	again.Audited = nil
	return &again
}

func (t *Target) needsOwnRows() bool {
	unusual := func(x *Index) bool {
		return x.Def.Deferrable && !t.Builds || x.Def.Building || x.Def.Clearing || x.Def.Enforceable() != nil
	}
	ownParent := func(p *Parent) bool { return p.Table == p.Child || p.Own }
	return t.Triggers != nil || t.HidesRows || slices.ContainsFunc(t.Indexes, unusual) ||
		slices.ContainsFunc(t.Parents, ownParent)
}

// viewOf returns a key that is valid until its bytes are next written.
func viewOf(key []byte) base.Key { return base.Key(unsafe.String(unsafe.SliceData(key), len(key))) }

// load is write for a new row that goes to the Sink. It allocates nothing for most rows.
func (t *Target) load(c *Context) error {
	values := t.values(c)
	if err := c.checkRoom(SizeOf(values)); err != nil {
		return err
	}
	if t.Table.HasPrimaryKey() {
		c.loaded = t.Table.AppendRowKey(c.loaded[:0], values)
	} else {
		c.loaded = append(append(c.loaded[:0], t.Table.Primary.Prefix()...), t.rowID(c)...)
	}
	keyBytes := len(c.loaded)
	c.loaded = t.Table.AppendRow(c.loaded, values)
	key, stored := viewOf(c.loaded[:keyBytes]), c.loaded[keyBytes:]
	if err := checkKeySize(key, t.Primary); err != nil {
		return err
	}
	stream := c.Sink.BeginRow(t)
	c.Sink.Add(stream, key, stored, c.InputRow)
	if err := t.loadEntries(c, stream, key); err != nil {
		return err
	}
	for _, parent := range t.Parents {
		if err := parent.requireForLoad(c, values, key, stored); err != nil {
			return err
		}
	}
	return c.rowDone()
}

// loadEntries gives the Sink the entries of the row in t.Row.
func (t *Target) loadEntries(c *Context, rowStream int, rowKey base.Key) error {
	for i, index := range t.Indexes {
		if index.Records {
			record, err := t.newRecord(c, index, rowKey)
			if err != nil {
				return err
			}
			t.loadRecorded(c, rowStream+1+i, index, record, rowKey)
			continue
		}
		e, err := t.entry(c, index, rowKey)
		if err != nil {
			return err
		}
		if e.key != "" {
			c.Sink.Add(rowStream+1+i, e.key, e.value, c.InputRow)
		}
		for _, term := range e.terms {
			c.Sink.Add(rowStream+1+i, term, e.value, c.InputRow)
		}
	}
	return nil
}

// requireForLoad is require for a row that the transaction will never show. It asks for each parent once.
func (p *Parent) requireForLoad(c *Context, values []types.Value, rowKey base.Key, stored []byte) error {
	if c.Session.AsReplica() || c.Sink.ChecksParents() {
		return nil
	}
	key, err := p.keyFor(c, values)
	if key == "" || c.writes.parents[key] {
		return err
	}
	if c.writes.parents == nil {
		c.writes.parents = map[base.Key]bool{}
	}
	c.writes.parents[key] = true
	q := question{isLoaded: true, parent: p, rowKey: rowKey.Clone(), row: bytes.Clone(stored)}
	c.ask(kv.Op{Kind: kv.Delta, Key: key, Delta: exists}, q)
	return nil
}

// orphan returns the error for a loaded row whose parent is missing.
func (q *question) orphan(c *Context) error {
	c.InputRow = q.input
	values, err := q.parent.Child.Values(q.rowKey, q.row)
	if err != nil {
		return err
	}
	return q.parent.missing(c, values)
}

// Duplicate returns the error for a row that a plan has given to a Sink, and whose key in an index is taken.
func (c *Context) Duplicate(p *Plan, t *Target, index *Index, row kv.Pair) error {
	defer c.finish()
	c.prepare(p.Slots, p.Caches)
	return t.duplicate(c, index, row.Key, row.Row)
}
