package catalog

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/types"
)

// The steps of a commit (see kv.Trail) must each be read by the definitions of their own moment. So a schema change that
// has trails also notes what each of its statements did to the catalog:
//
//	INSERT INTO t ...   |   TRUNCATE t   |   INSERT INTO t ...   |   ALTER TABLE t ...   |   DELETE FROM t
//	                         an edit                                     an edit

// edit is a statement that has changed the catalog. It hangs on the snapshot that it has made, and so is undone with it.
type edit struct {
	previous     *edit
	writes       kv.Savepoint // at its start
	from, to     kv.Step
	difference   difference
	replacesRows bool // of some table
	loaded       []ID
	rewritten    []*Table
	renamed      []*Table // as they were before it changed their names or columns
	end          kv.Savepoint
}

// EditStart is a transaction just before a statement that may change the catalog.
type EditStart struct {
	writes kv.Savepoint
	from   kv.Step
	before *Snapshot
}

// BeginEdit comes before such a statement, and EndEdit after it if it succeeds.
func (p *Pin) BeginEdit(txn kv.WriteBuffer) *EditStart {
	p.editing = &EditStart{txn.Savepoint(), txn.NextStep(), p.Snapshot()}
	return p.editing
}

// SplitEdit makes what the statement has done so far an edit of its own. An edit has only the net changes of the tables
// that it redefines, so the writes of a trigger must stay outside it.
func (p *Pin) SplitEdit(txn kv.FullTxn) {
	p.EndEdit(txn, p.editing)
	*p.editing = EditStart{txn.Savepoint(), txn.NextStep(), p.Snapshot()}
}

// EndEdit takes what BeginEdit returned.
func (p *Pin) EndEdit(txn kv.FullTxn, start *EditStart) {
	before := start.before
	p.noteTurn(txn, before, start.from)
	e := &edit{previous: before.lastEdit, writes: start.writes, from: start.from, to: txn.NextStep()}
	after := p.Snapshot()
	if after.Same(before) || after.Same(p.cached.Snapshot) {
		return
	}
	e.difference = differenceBetween(before.Unnoted(), after)
	for _, object := range e.difference.changed {
		t, ok := object.(*Table)
		if !ok || t.Kind != Stored || t.Primary == nil || !replacesRows(before.Unnoted(), t) {
			continue
		}
		e.replacesRows = true
		if was := Get[*Table](before.Unnoted(), t.ID); t.LoadedSince(was) != nil {
			e.loaded = append(e.loaded, t.ID)
		} else if was.Truncations == t.Truncations {
			e.rewritten = append(e.rewritten, t)
		}
	}
	e.renamed = renamedBy(e.difference, before.Unnoted())
	e.end = txn.Savepoint()
	after.lastEdit = e
}

// renamedBy returns the tables that a feed describes in another way after a change of a catalog.
func renamedBy(change difference, before *Snapshot) (tables []*Table) {
	alike := func(a, b *Column) bool { return a.ID == b.ID && a.Name == b.Name && a.Generated == b.Generated }
	for _, object := range change.changed {
		switch now := object.(type) {
		case *Table:
			was := Get[*Table](before, now.ID)
			if was != nil && (was.Name != now.Name || was.Parent != now.Parent ||
				was.Identity != now.Identity || was.IdentityIndex != now.IdentityIndex ||
				!slices.EqualFunc(was.Columns, now.Columns, alike)) {
				tables = append(tables, was)
			}
		case *Enum: // whose labels may be anywhere inside a value
			if before.byID(now.ID) != nil {
				tables = append(tables, All[*Table](before)...)
			}
		case *Schema:
			if was := Get[*Schema](before, now.ID); was != nil && was.Name != now.Name {
				isOutside := func(t *Table) bool { return t.Parent != now.ID }
				tables = append(tables, slices.DeleteFunc(All[*Table](before), isOutside)...)
			}
		}
	}
	return slices.DeleteFunc(tables, func(t *Table) bool { return t.Kind != Stored || t.Primary == nil })
}

// printsNames reports whether a type's text can have the name of an object in it.
func printsNames(t *types.Type) bool {
	named := []*types.Type{types.RegProc, types.RegProcedure, types.RegClass, types.RegType, types.RegNamespace, types.RegRole}
	return t != nil && (slices.ContainsFunc(named, t.Is) || printsNames(t.Elem) ||
		slices.ContainsFunc(t.Fields, func(f types.Field) bool { return printsNames(f.Type) }))
}

// edits returns those of the transaction, in order.
func (p *Pin) edits() (list []*edit) {
	for e := p.private.lastEdit; e != nil; e = e.previous {
		list = append(list, e)
	}
	slices.Reverse(list)
	return list
}

// NotedEdit is a statement that has changed the catalog. Its own writes are those of the steps from From, and below To.
type NotedEdit struct {
	From, To kv.Step
	Rows     []NotedRow // in which its catalog differs from the one before it
}

// CatalogsOfEdits returns the catalog after each edit, given the one from before the commit.
func (n FeedNote) CatalogsOfEdits(before *Replayed) (catalogs []*Replayed, err error) {
	for i, e := range n.Edits {
		// A catalog takes over the objects that were written at the same time as those of the last, so each has its own.
		if before, err = before.Apply(changesOf(e.Rows, base.Version{Time: base.Timestamp(-1 - i)})); err != nil {
			return nil, err
		}
		catalogs = append(catalogs, before)
	}
	return catalogs, nil
}

// window is a part of a transaction in which any write of some keys calls for trails.
type window struct {
	holds    func(base.Key) bool
	from, to kv.Savepoint
}

// noteEdits returns the transaction's edits if it needs trails, and then sets p.traced. It does if it has overwritten a
// row, or has written one that a truncation or a rewrite may have taken away. It also does if a feed could not
// otherwise tell the rows of a load or a rewrite from what follows, or would send a row under later names. And it
// does if its other statements have written several rows, whose order a feed must keep.
func (p *Pin) noteEdits(txn kv.FullTxn, allTables bool) (noted []NotedEdit) {
	edits := p.edits()
	var beforeReplacement kv.Savepoint
	loaded := map[ID]bool{}
	var windows []window
	for _, e := range edits {
		if e.rewritten != nil {
			windows = append(windows, window{keysOf(e.rewritten), e.end, txn.Savepoint()})
		}
		if len(e.renamed) > 0 {
			windows = append(windows, window{keysOf(e.renamed), 0, e.writes})
		}
		if e.replacesRows {
			beforeReplacement = e.writes
		}
		for _, id := range e.loaded {
			loaded[id] = true
		}
	}
	tables := p.definitionsReadByFeeds(edits, allTables)
	isRead := keysOf(tables)
	if isRead == nil {
		return nil
	}
	printsNoName := func(t *Table) bool { return !printsNames(t.RowType()) }
	if naming := keysOf(slices.DeleteFunc(slices.Clone(tables), printsNoName)); naming != nil && edits != nil {
		windows = append(windows, window{naming, 0, edits[len(edits)-1].writes}) // any edit may change some name
	}
	loads := slices.ContainsFunc(tables, func(t *Table) bool { return loaded[t.ID] })
	needed := loads && len(edits) > 1
	written := map[base.Key]bool{}
	outside := 0
	for at, key := range txn.Writes() {
		if !isRead(key) {
			continue
		} else if !slices.ContainsFunc(edits, func(e *edit) bool { return at >= e.writes && at < e.end }) {
			outside++
		}
		needed = outside > 1 || loads || at < beforeReplacement || written[key] ||
			slices.ContainsFunc(windows, func(w window) bool { return at >= w.from && at < w.to && w.holds(key) })
		if needed {
			break
		}
		written[key] = true
	}
	if !needed {
		return nil
	}
	// The note's key is written in two steps, so that the commit has trails even if no row was overwritten.
	txn.Put(FeedNoteKey, nil)
	txn.NextStep()
	p.traced = func(key base.Key) bool { return key == FeedNoteKey || isRead(key) }
	if edits == nil { // the transaction has only removed what an earlier migration left behind
		return []NotedEdit{{}}
	}
	for _, e := range edits {
		noted = append(noted, NotedEdit{e.from, e.to, e.difference.rows()})
	}
	return noted
}

// definitionsReadByFeeds returns every definition that the transaction has known of the tables that a feed may send.
func (p *Pin) definitionsReadByFeeds(edits []*edit, allTables bool) []*Table {
	catalogs := []*Snapshot{p.cached.Snapshot, p.private.Unnoted()}
	for _, t := range p.turns {
		catalogs = append(catalogs, t.before)
	}
	var tables []*Table
	isRead := map[ID]bool{}
	for _, s := range catalogs {
		for _, t := range s.readByFeeds(allTables) {
			isRead[t.ID] = true
			tables = append(tables, t)
		}
	}
	for id := range isRead {
		if t := Get[*Table](p.cached.Snapshot, id); t != nil {
			tables = append(tables, t)
		}
	}
	for _, e := range edits {
		for _, object := range e.difference.changed {
			if t, ok := object.(*Table); ok && isRead[t.ID] {
				tables = append(tables, t)
			}
		}
	}
	return tables
}

// difference is what makes one catalog into another.
type difference struct {
	counters counters
	changed  []Object
	dropped  []ID
}

func differenceBetween(before, after *Snapshot) difference {
	d := difference{counters: after.counters}
	for id, object := range after.all() {
		if !IsSystem(object) && (before.byID(id) != object || before.Untouched()) {
			d.changed = append(d.changed, object)
		}
	}
	for id := range before.all() {
		if after.byID(id) == nil {
			d.dropped = append(d.dropped, id)
		}
	}
	return d
}

func (d difference) rows() []NotedRow {
	rows := []NotedRow{{[]byte(versionKey), encode(d.counters)}}
	for _, object := range d.changed {
		rows = append(rows, NotedRow{[]byte(objectKey(object.Header().ID)), encode(storedOf(object, d.counters))})
	}
	for _, id := range d.dropped {
		rows = append(rows, NotedRow{Key: []byte(objectKey(id))})
	}
	return rows
}
