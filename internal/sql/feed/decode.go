package feed

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// transaction is what committed in one tick. Nearly always that is one transaction, or one commit group.
type transaction struct {
	end    base.Timestamp // of the tick
	events []event
	taken  runs  // the spare LSNs of earlier transactions: see lsn.go
	forks  forks // of the slot: see fork.go
	// restored are the tables that get their names, after they have been filled from a backup: see restored.go.
	restored []published
	// refilled are truncated together, and then sent as those are: see withReferrers.
	refilled []published
	// Such a transaction is sent in parts. Only the first has a beginning, and only the last a commit.
	begun bool
	later int // the events of the later parts
}

// event is one change of a table.
type event struct {
	operation catalog.Operations
	table     *catalog.Table
	catalog   *catalog.Snapshot // that has the table
	key       base.Key          // of the row that has been written, if there is one
	place     int64             // see kv.StepWrite
	movedFrom base.Key          // of an update that has changed key: see moved.go
	untraced  bool              // the commit's entries of the table's indexes are not this event's, as after a rewrite
	rewritten bool              // no statement made it: it says how a rewrite has changed the rows
	replaces  bool              // it is a truncation that stands for a rewrite: see removeAllRows
	restarts  bool              // it is a truncation with RESTART IDENTITY
	old, new  []types.Value     // in the order of the table's Columns; nil where the operation has none
	deferred  *kv.Change        // if not nil, old and new are left out, and are to be made from this: see withRows
	all       *allRows          // if not nil, it stands for such a change of each of them
}

func (e event) isOfAllRows() bool { return e.all != nil }

// withRows returns the event with its old and new rows.
func (e event) withRows() event {
	if e.deferred == nil {
		return e
	}
	decoded, err := decodeChange(e.deferred, e.table, published{Table: e.table})
	assert.NoError(err, "decoding a change for the second time")
	e.old = decoded.old
	e.new = decoded.new
	return e
}

// halves returns an update as a deletion and an insertion.
func (e event) halves() (deletion, insertion event) {
	return e.withOnly(catalog.Delete, e.old, nil), e.withOnly(catalog.Insert, nil, e.new)
}

// withOnly returns another change of the same row.
func (e event) withOnly(operation catalog.Operations, old, new []types.Value) event {
	e.operation = operation
	e.old = old
	e.new = new
	e.deferred = nil
	return e
}

// published is a table of which the feed sends some operations.
type published struct {
	*catalog.Table
	operations catalog.Operations
	catalog    *catalog.Snapshot // that has the table
	untraced   bool              // see event
	until      kv.Step           // if not zero, the step of this commit from which on the table is not published
	// missing names a publication that does not exist. Whether it is to have the table is not known, so the feed must
	// not move past a change of it.
	missing string
}

func (t published) event(operation catalog.Operations, old, new []types.Value) event {
	return event{operation: operation, table: t.Table, catalog: t.catalog, untraced: t.untraced, old: old, new: new}
}

// selection says which operations of which tables a feed sends, under some catalog.
type selection func(*catalog.Snapshot) []published

// decoder turns the changes of keys into those of tables. It follows the catalog through the same changes, so each row
// is read by the definition that its table had when the row was committed.
type decoder struct {
	source    Source
	selects   selection
	allTables bool           // it follows no publications
	position  base.Timestamp // everything up to here has been decoded
	density   int64          // of the last page: see kv.ChangePage.Density

	catalog *catalog.Replayed
	tables  map[base.Key][]published // by the start of the span that holds their rows, which a group shares
	byID    map[catalog.ID]published
	areas   []base.Span   // those spans, in order
	unique  []uniqueIndex // of those tables: see order.go
	// upcoming are more spans to read, because the next tick changes the catalog and may write to new tables.
	upcoming []base.Span
	// working is called often during long work that emits nothing.
	working func()
	// earlierSteps are those of the commit that is being decoded, up to the edit that is: see steps.go.
	earlierSteps []kv.StepChanges
	// joined is nil unless the position is inside a subscription's large transaction: see joined.go.
	joined *joined
}

func (s Source) newDecoder(ctx context.Context, from base.Timestamp, selects selection) (*decoder, error) {
	txn := s.DB.Begin(kv.Options{At: from})
	defer txn.Rollback()
	replayed, err := catalog.ReadForReplay(ctx, txn)
	if err != nil {
		return nil, err
	}
	d := &decoder{source: s, selects: selects, position: from}
	d.adopt(replayed)
	if d.withholds() {
		d.join(from, replayed)
	}
	return d, nil
}

func (d *decoder) adopt(next *catalog.Replayed) {
	d.catalog = next
	d.follow(d.selects(next.Snapshot))
}

func (d *decoder) follow(tables []published) {
	d.tables = map[base.Key][]published{}
	d.byID = map[catalog.ID]published{}
	for _, t := range tables {
		d.byID[t.ID] = t
		d.tables[t.Primary.Span().Start] = append(d.tables[t.Primary.Span().Start], t)
	}
	d.areas = union(areasOf(tables))
	d.unique = uniqueIndexesOf(tables)
}

func areasOf(tables []published) (areas []base.Span) {
	for _, t := range tables {
		areas = append(areas, t.Primary.Span())
	}
	return areas
}

// union sorts spans, of which any two are the same or apart, and drops the repeats.
func union(lists ...[]base.Span) []base.Span {
	spans := slices.Concat(lists...)
	slices.SortFunc(spans, func(a, b base.Span) int { return cmp.Compare(a.Start, b.Start) })
	return slices.Compact(spans)
}

// tableOf returns the published table that a key is a row of. Its Table is nil if there is none.
func (d *decoder) tableOf(key base.Key) published {
	i := sort.Search(len(d.areas), func(i int) bool { return d.areas[i].End > key })
	if i == len(d.areas) || d.areas[i].Start > key {
		return published{}
	}
	for _, t := range d.tables[d.areas[i].Start] {
		if t.Primary.TableFilter().Holds(key) {
			return t
		}
	}
	return published{}
}

// noteSpans have the keys by which commits tell a feed about themselves.
var noteSpans = []base.Span{catalog.UndoMarks, base.Point(catalog.FeedNoteKey)}

// query asks for the next page of changes, which is to have about so many bytes.
func (d *decoder) query(through base.Timestamp, bytes int) kv.ChangeQuery {
	query := kv.ChangeQuery{
		Spans: union(catalog.ReplaySpans, noteSpans, d.areas, spansOf(d.unique), d.upcoming),
		After: d.position, Through: through, Mode: kv.EveryChangeWithPrevious, MaxBytes: bytes,
	}
	query.Narrow(d.density)
	return query
}

// decode takes the answer to a query, and moves the position past each transaction that it has emitted.
func (d *decoder) decode(
	ctx context.Context, query kv.ChangeQuery, page kv.ChangePage, emit func(*transaction) error,
) (err error) {
	d.density = page.Density(query.After)
	emit = d.joining(emit)
	for rest := page.Changes; len(rest) > 0; {
		end := kv.CeilTick(rest[0].Version.Time)
		tick := prefix(rest, func(c *kv.Change) bool { return c.Version.Time <= end })
		rest = rest[len(tick):]
		d.position = end - kv.ChangeTick
		if d.upcoming, err = d.missingSpans(tick, query.Spans); err != nil || d.upcoming != nil {
			return err // the next page begins with this tick again
		}
		before := d.catalog
		t, err := d.decodeTick(ctx, tick)
		if err != nil {
			return err
		}
		if d.catalog != before && d.joined == nil && d.withholds() {
			d.join(d.position, before)
		}
		if d.catalog != before && d.joined != nil && d.noteGivenUp(before.Snapshot) {
			return nil
		}
		t.end = end
		if len(t.restored) > 0 || len(t.refilled) > 0 || slices.ContainsFunc(t.events, event.isOfAllRows) {
			err = d.emitInParts(ctx, t, emit)
		} else if len(t.events) > 0 {
			err = emit(t)
		}
		if err != nil {
			return err
		}
		if d.catalog != before && d.joined != nil && !d.awaitsParts() {
			if wentBack, err := d.endJoined(end); wentBack || err != nil {
				return err
			}
		}
	}
	d.position = page.Through
	return nil
}

// prefix returns the first changes that all pass a test.
func prefix(changes []kv.Change, passes func(*kv.Change) bool) []kv.Change {
	n := 0
	for n < len(changes) && passes(&changes[n]) {
		n++
	}
	return changes[:n]
}

// missingSpans returns the spans of the tables that are published during a tick or after it, unless they have all been
// read. The rest of the page needs the latter, even if the tick's own changes of them are not sent.
func (d *decoder) missingSpans(tick []kv.Change, read []base.Span) ([]base.Span, error) {
	var tables []published
	for before := d.catalog; len(tick) > 0; {
		commit := firstCommit(tick)
		tick = tick[len(commit):]
		next, err := before.Apply(commit)
		if err != nil {
			return nil, err
		} else if next == before {
			continue
		}
		sent, err := d.tablesDuring(commit, before, next)
		if err != nil {
			return nil, err
		}
		tables = slices.Concat(tables, sent, d.selects(next.Snapshot))
		before = next
	}
	if tables == nil {
		return nil, nil
	}
	needed := union(areasOf(tables), spansOf(uniqueIndexesOf(tables)))
	if len(union(read, needed)) == len(read) {
		return nil, nil
	}
	return needed, nil
}

// tablesDuring returns the tables whose changes are sent for a commit that changes the catalog, in each of their forms.
func (d *decoder) tablesDuring(commit []kv.Change, before, next *catalog.Replayed) ([]published, error) {
	note, err := noteOf(commit)
	if err != nil {
		return nil, err
	}
	sent, _, err := d.applyNote(note, commit, before, next)
	if err != nil || note.Edits == nil {
		return sent, err
	}
	catalogs, err := note.CatalogsOfEdits(before)
	var tables []published
	for _, then := range append(catalogs, before) {
		tables = append(tables, d.definedIn(then.Snapshot, sent)...)
	}
	return tables, err
}

func firstCommit(changes []kv.Change) []kv.Change {
	return prefix(changes, func(c *kv.Change) bool { return c.Version == changes[0].Version })
}

// decodeTick leaves the decoder as it was if it fails, so that it can be tried again.
func (d *decoder) decodeTick(ctx context.Context, tick []kv.Change) (*transaction, error) {
	t := new(transaction)
	start := d.catalog
	for len(tick) > 0 {
		commit := firstCommit(tick)
		tick = tick[len(commit):]
		events, err := d.decodeCommit(ctx, commit)
		if err != nil {
			d.adopt(start)
			return nil, err
		}
		t.events = append(t.events, events...)
	}
	if d.catalog != start {
		t.restored = d.restoredSince(start.Snapshot)
		t.refilled = d.withReferrers(t.events)
	}
	for _, table := range slices.Concat(t.restored, t.refilled) {
		if table.missing != "" {
			d.adopt(start)
			return nil, errNoPublication(table.missing)
		}
	}
	return t, nil
}

// decodeCommit returns the events of one commit.
func (d *decoder) decodeCommit(ctx context.Context, commit []kv.Change) ([]event, error) {
	if undoesParts(commit) {
		return d.markedTruncations(commit)
	}
	before := d.catalog
	next, err := before.Apply(commit)
	if err != nil {
		return nil, err
	}
	if next == before {
		steps, err := kv.InSteps(commit)
		if err != nil {
			return nil, err
		}
		return d.decodeSteps(steps)
	}
	defer d.adopt(next)
	note, err := noteOf(commit)
	if err != nil {
		return nil, err
	}
	at := commit[0].Version.Time
	tables, commit, err := d.applyNote(note, commit, before, next)
	if err != nil {
		return nil, err
	} else if note.Edits != nil {
		return d.decodeEdits(ctx, commit, note, tables)
	}
	return d.decodeSchemaChange(ctx, commit, tables, at)
}

// decodeSchemaChange returns the events of changes that come with new definitions of some tables, which it then follows.
// The decoder's catalog has the old ones.
func (d *decoder) decodeSchemaChange(
	ctx context.Context, changes []kv.Change, tables []published, at base.Timestamp,
) ([]event, error) {
	d.follow(tables)
	was := func(t published) *catalog.Table {
		before := catalog.Get[*catalog.Table](d.catalog.Snapshot, t.ID)
		if t.LoadedSince(before) != nil { // the changes have come after that
			return t.Table
		}
		return before
	}
	events, err := d.decodeRows(changes, was)
	if err != nil {
		return nil, err
	}
	if events, err = d.explainSchemaChange(ctx, events, tables, at); err != nil {
		return nil, err
	}
	return d.finish(events, changes)
}

// decodeRows returns an event for each change of a published row. was gives a table's definition before the changes.
func (d *decoder) decodeRows(changes []kv.Change, was func(published) *catalog.Table) (events []event, _ error) {
	for i := range changes {
		if t := d.tableOf(changes[i].Key); t.Table != nil && !d.isGivenUp(t) {
			e, err := decodeChange(&changes[i], was(t), t)
			if err != nil {
				return nil, err
			}
			events = append(events, e)
		}
	}
	return events, nil
}

// finish keeps those of some changes' events that are sent, and puts them in order.
func (d *decoder) finish(events []event, changes []kv.Change) ([]event, error) {
	events = slices.DeleteFunc(events, func(e event) bool { return e.operation&d.byID[e.table.ID].operations == 0 })
	for _, e := range events {
		if name := d.byID[e.table.ID].missing; name != "" {
			return nil, errNoPublication(name)
		}
	}
	return d.inOrder(events, changes), nil
}

// decodeChange returns an event with no operation for a change that leaves a missing row missing.
func decodeChange(change *kv.Change, was *catalog.Table, table published) (e event, err error) {
	e = table.event(0, nil, nil)
	e.key = change.Key
	e.place = int64(change.Place())
	if change.Deferred() {
		e.deferred = change
		change = new(change.Applied())
	}
	if change.Row != nil {
		e.operation = catalog.Insert
		if e.new, err = table.Values(change.Key, change.Row); err != nil {
			return e, err
		}
	}
	if change.Previous == nil && e.place == 0 {
		if place := catalog.LoadPlace(change.Row); place > 0 {
			e.place = math.MaxUint32 + place // a statement's blocks have the last of its rows
		}
	}
	if change.Previous == nil || was == nil || was.Truncations != table.Truncations {
		return e, nil
	}
	e.operation = catalog.Update
	if change.Row == nil {
		e.operation = catalog.Delete
	}
	e.old, err = table.Values(change.Key, change.Previous)
	return e, err
}
