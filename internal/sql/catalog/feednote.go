package catalog

import (
	"cmp"
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/sqlerr"
)

// A commit stores each row once, and not the order of its statements. So a change feed reads it by the catalog that it
// leaves. That is wrong for a table which the transaction has written, and then dropped, renamed, published or
// unpublished. Such a transaction also writes a note, with the catalog as it was when the table was written:
//
//	INSERT INTO parent ...   |   ALTER TABLE parent DETACH p   |   DELETE FROM p
//	    stretch 0: published               a turn                    stretch 1: not published
//
// If the table is written again once it is unpublished, the note also has its rows as the first stretch left them.

// FeedNoteKey has the last note. Only its changes are read.
const FeedNoteKey = kv.FirstSQLKey + "d"

// maxNotedBytes bounds the rows in a note, which stays in the catalog's range until the next.
const maxNotedBytes = 8 << 20

// FeedNote is what a commit tells change feeds.
type FeedNote struct {
	Catalogs  map[int][]NotedRow // by stretch: the rows in which its catalog differs from the one before the commit
	Published []NotedTable       // for the feeds of publications
	Dropped   []NotedTable       // for the feeds of all tables
	Edits     []NotedEdit        `json:",omitempty"` // if the commit has trails: see edits.go
}

// NotedRow is a key and its row, which is nil if it has none.
type NotedRow struct{ Key, Row []byte }

// NotedTable says by which stretch's catalog a table's changes are to be sent.
type NotedTable struct {
	ID      ID
	Stretch int
	// OnlyRows says that Rows take the place of the commit's own changes of the table.
	OnlyRows bool       `json:",omitempty"`
	Rows     []NotedRow `json:",omitempty"`
	// Until, with OnlyRows, is the step at which the stretch ends.
	Until kv.Step `json:",omitempty"`
}

// ParseFeedNote reads a row of FeedNoteKey.
func ParseFeedNote(row []byte) (note FeedNote, _ error) {
	err := decode(row, &note)
	return note, err
}

// Catalog returns the catalog of a stretch, given the one from before the commit.
func (n FeedNote) Catalog(stretch int, before *Replayed, commit base.Version) (*Replayed, error) {
	return before.Apply(changesOf(n.Catalogs[stretch], commit))
}

func changesOf(rows []NotedRow, commit base.Version) (changes []kv.Change) {
	for _, row := range rows {
		changes = append(changes, kv.Change{Key: base.Key(row.Key), Version: commit, Row: row.Row})
	}
	return changes
}

// exposure is how feeds show a table. It is zero if the table is not there.
type exposure struct {
	database     ID
	schema, name string
	publications []*Publication // that have it
}

func exposureOf(s *Snapshot, id ID) (e exposure) {
	t := Get[*Table](s, id)
	if t == nil || !s.CanPublish(t) || t.Partitioning != nil || t.IsRestoring() {
		return e
	}
	schema := Get[*Schema](s, t.Parent)
	for _, p := range s.Publications(schema.Parent) {
		if p.Covers(s, t) {
			e.publications = append(e.publications, p)
		}
	}
	return exposure{schema.Parent, schema.Name, t.Name, e.publications}
}

// within reports whether all that is published under one exposure is under another, by publications of the same names.
func (e exposure) within(other exposure) bool {
	return !slices.ContainsFunc(e.publications, func(p *Publication) bool {
		return !slices.ContainsFunc(other.publications, func(q *Publication) bool {
			return p.Name == q.Name && p.Operations&^q.Operations == 0
		})
	})
}

// matches reports whether it makes no difference to the feeds of publications which of two exposures they go by.
func (e exposure) matches(other exposure) bool {
	sameName := e.schema == other.schema && e.name == other.name
	return e.within(other) && other.within(e) && (sameName || e.publications == nil)
}

// turn is a statement that has changed the exposure of some tables, or has dropped or renamed a publication.
type turn struct {
	before, after *Snapshot
	tables        []ID
	step          kv.Step // at which it began
}

// noteTurn is called after each statement that has changed the catalog. A turn is marked by a write, so that it has
// its place among the transaction's others, and is undone with them.
func (p *Pin) noteTurn(txn kv.FullTxn, before *Snapshot, step kv.Step) {
	t := turn{before: before.Unnoted(), after: p.Snapshot().Unnoted(), step: step}
	wrote := false
	for id, object := range t.before.all() {
		table, ok := object.(*Table)
		if !ok || IsSystem(table) || table.Kind != Stored || table.Primary == nil {
			continue
		}
		if !txn.Holds(table.Primary.Span()) && !replacesRows(p.cached.Snapshot, table) {
			continue
		}
		wrote = true
		was, now := exposureOf(t.before, id), exposureOf(t.after, id)
		if !was.matches(now) || was.name != "" && now.name == "" {
			t.tables = append(t.tables, id)
		}
	}
	if t.tables == nil && !(wrote && t.endsPublication()) {
		return
	} else if p.turns == nil {
		p.turns = map[kv.Savepoint]turn{}
	}
	p.turns[txn.Savepoint()] = t
	txn.Put(FeedNoteKey, nil)
}

// endsPublication reports whether a publication has lost its name. What was written until then must not count as written
// while it was missing.
func (t turn) endsPublication() bool {
	for _, database := range All[*Database](t.before) {
		for _, p := range database.Publications {
			if t.after.Publication(database.ID, p.Name) == nil {
				return true
			}
		}
	}
	return false
}

// replacesRows reports whether a table has been truncated, loaded or rewritten since some catalog, which needs no write.
func replacesRows(earlier *Snapshot, t *Table) bool {
	was := Get[*Table](earlier, t.ID)
	return t.LoadedSince(was) != nil ||
		was != nil && (was.Truncations != t.Truncations || was.Primary.Number != t.Primary.Number ||
			was.Primary.Prefix() != t.Primary.Prefix())
}

// stretch is the part of a transaction between two turns.
type stretch struct {
	start, catalog *Snapshot  // at its start and at its end
	keys           []base.Key // that it writes, in order of key
	end            kv.Savepoint
	endStep        kv.Step
}

// keysOf returns the keys of a table's rows that the stretch writes.
func (s *stretch) keysOf(t *Table) (keys []base.Key) {
	span := t.Primary.Span()
	first, _ := slices.BinarySearch(s.keys, span.Start)
	end, _ := slices.BinarySearch(s.keys, span.End)
	for _, key := range s.keys[first:end] {
		if t.Primary.TableFilter().Holds(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// stretches divides the transaction, and returns the tables of its turns.
func (p *Pin) stretches(txn kv.WriteBuffer) (list []stretch, tables []ID) {
	current := stretch{start: p.cached.Snapshot}
	end := func(catalog *Snapshot, at kv.Savepoint, step kv.Step) {
		slices.Sort(current.keys)
		list = append(list, stretch{current.start, catalog, current.keys, at, step})
	}
	for at, key := range txn.Writes() {
		if key != FeedNoteKey {
			current.keys = append(current.keys, key)
			continue
		}
		t := p.turns[at]
		end(t.before, at, t.step)
		current = stretch{start: t.after}
		tables = append(tables, t.tables...)
	}
	end(p.private.Unnoted(), txn.Savepoint(), kv.LastStep)
	slices.Sort(tables)
	return list, slices.Compact(tables)
}

// writeFeedNote writes the transaction's note, if it needs one.
func (p *Pin) writeFeedNote(ctx context.Context, txn kv.FullTxn, allTables bool) error {
	w := noteWriter{ctx: ctx, txn: txn}
	var tables []ID
	if p.turns != nil {
		w.stretches, tables = p.stretches(txn)
	}
	for _, id := range tables {
		if err := w.add(id); err != nil {
			return err
		}
	}
	w.Catalogs = map[int][]NotedRow{}
	for _, t := range slices.Concat(w.Published, w.Dropped) {
		if w.Catalogs[t.Stretch] == nil {
			w.Catalogs[t.Stretch] = differenceBetween(p.cached.Snapshot, w.stretches[t.Stretch].catalog).rows()
		}
	}
	w.Edits = p.noteEdits(txn, allTables)
	p.turns = nil
	if len(w.Catalogs) > 0 || w.Edits != nil {
		txn.Put(FeedNoteKey, encode(w.FeedNote))
	}
	return nil
}

type noteWriter struct {
	FeedNote
	ctx       context.Context
	txn       kv.FullTxn
	stretches []stretch
	bytes     int // of the tables' Rows
}

// add notes a table, unless the commit's own catalog will do for it.
func (w *noteWriter) add(id ID) error {
	var written []int
	for i, s := range w.stretches {
		if t := Get[*Table](s.catalog, id); t != nil && (replacesRows(s.start, t) || s.keysOf(t) != nil) {
			written = append(written, i)
		}
	}
	if written == nil {
		return nil
	}
	during := func(stretch int) exposure { return exposureOf(w.stretches[stretch].catalog, id) }
	atStart, atEnd := exposureOf(w.stretches[0].start, id), during(len(w.stretches)-1)
	last := written[len(written)-1]
	if atStart.name != "" && atEnd.name == "" {
		w.Dropped = append(w.Dropped, NotedTable{ID: id, Stretch: last})
	}
	noted := NotedTable{ID: id, Stretch: last}
	for _, i := range written {
		if during(i).publications != nil {
			noted.Stretch = i
		}
	}
	sent := during(noted.Stretch)
	for _, i := range written {
		// What was written before a table was first published goes along with what is written afterwards.
		joins := during(i).within(sent) && atStart.within(during(i))
		if i < noted.Stretch && !joins && !(during(i).within(sent) && sent.within(during(i))) {
			return errMixedWrites(sent.name)
		}
	}
	if noted.Stretch < last {
		// A feed must not pass over what is written while its publication is missing.
		wasMissing := func(p *Publication) bool {
			return w.stretches[last].catalog.Publication(atEnd.database, p.Name) == nil
		}
		if slices.ContainsFunc(atEnd.publications, wasMissing) {
			return errMixedWrites(sent.name)
		}
		noted.OnlyRows = true
		noted.Until = w.stretches[noted.Stretch].endStep
		if err := w.readRows(&noted); err != nil {
			return err
		}
	}
	if noted.OnlyRows || !sent.matches(atEnd) {
		w.Published = append(w.Published, noted)
	}
	return nil
}

// readRows gives a table the rows that were written up to the end of its stretch, as they were then.
func (w *noteWriter) readRows(noted *NotedTable) error {
	last := w.stretches[noted.Stretch]
	table := Get[*Table](last.catalog, noted.ID)
	var keys []base.Key
	for _, s := range w.stretches[:noted.Stretch+1] {
		keys = append(keys, s.keysOf(table)...)
	}
	slices.Sort(keys)
	var ops []kv.Op
	for _, key := range slices.Compact(keys) {
		ops = append(ops, kv.Op{Kind: kv.Get, Key: key})
	}
	show := w.txn.Hide(last.end)
	err := w.txn.Do(w.ctx, ops)
	if err := cmp.Or(show(), err); err != nil {
		return err
	}
	for _, op := range ops {
		noted.Rows = append(noted.Rows, NotedRow{[]byte(op.Key), op.Row})
		w.bytes += len(op.Key) + len(op.Row)
	}
	if w.bytes > maxNotedBytes {
		return errMixedWrites(table.Name)
	}
	return nil
}

func errMixedWrites(table string) error {
	return sqlerr.New(sqlerr.FeatureNotSupported,
		"table %q is written both before and after this transaction changes how it is published", table).
		WithHint("A change feed could not tell those writes apart. Make them in separate transactions.")
}
