package feed

import (
	"context"
	"maps"
	"slices"
	"strconv"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// TRUNCATE, and an ALTER TABLE that rewrites a table, give it new keys. Its old rows then vanish with no deletion, and
// the rows that it keeps look like insertions. This file turns that into what has really happened.

// explainSchemaChange corrects the events of a commit that changes the catalog, which the decoder has yet
// to adopt.
func (d *decoder) explainSchemaChange(
	ctx context.Context, events []event, tables []published, at base.Timestamp,
) (_ []event, err error) {
	shared := &load{at: at - 1} // one COPY may fill several partitions
	for _, t := range tables {
		was := catalog.Get[*catalog.Table](d.catalog.Snapshot, t.ID)
		truncated := was != nil && was.Truncations != t.Truncations
		if truncated {
			truncation := t.event(catalog.Truncate, nil, nil)
			truncation.restarts = was.RestartedBy != t.RestartedBy
			events = append(events, truncation)
		}
		switch load := t.LoadedSince(was); {
		case load != nil && !load.SameRows:
			loaded, err := d.explainLoad(ctx, shared, was, t, at)
			if err != nil {
				return nil, err
			}
			events = append(events, loaded...)
		case was == nil || truncated:
		case !sameKeys(was.Primary, t.Primary) && load == nil:
			if events, err = d.compareWithOldRows(ctx, events, was, t, at); err != nil {
				return nil, err
			}
			for i := range events {
				if events[i].table.ID == t.ID {
					events[i].rewritten = true
				}
			}
		case !sameIdentity(was, t.Table):
			events = d.nameByOldIdentity(events, was, t)
		}
	}
	return events, nil
}

func sameKeys(a, b *catalog.Index) bool {
	return a.Prefix() == b.Prefix() && a.TableFilter() == b.TableFilter()
}

// keyOf returns the index by which a consumer finds a table's rows, or nil if it goes by all their columns.
func keyOf(t *catalog.Table) *catalog.Index {
	if index := t.IdentifyingIndex(); index != nil || !t.HasPrimaryKey() {
		return index
	}
	return t.Primary
}

// identityOf returns the columns by which a consumer finds a table's rows.
func identityOf(t *catalog.Table) (columns []row.Column) {
	key := keyOf(t)
	for _, c := range t.Columns {
		if key == nil || slices.Contains(key.Uses, c.ID) {
			columns = append(columns, c.ID)
		}
	}
	return columns
}

func sameIdentity(was, table *catalog.Table) bool {
	return slices.Equal(identityOf(was), identityOf(table))
}

// nameByOldIdentity is for a table that keeps its rows and gets another key for its replica identity. The rows that the
// commit has removed or changed need not have been unique by that key, so they are deleted by the one that they had.
func (d *decoder) nameByOldIdentity(events []event, was *catalog.Table, t published) []event {
	const replace = catalog.Delete | catalog.Insert
	if keyOf(t.Table) == nil || t.operations&replace != replace {
		return events
	}
	var deletions []event
	for i := range events {
		e := &events[i]
		if e.table != t.Table || e.old == nil || e.operation&t.operations == 0 {
			continue
		}
		deletion := d.oldDeletion(was, recast(t.Table, was, e.old))
		deletion.key = e.key
		deletions = append(deletions, deletion)
		e.old = nil
		e.operation = 0
		if e.new != nil {
			e.operation = catalog.Insert
		}
	}
	return append(events, deletions...)
}

// oldDeletion deletes a row by the definition that its table had before the commit.
func (d *decoder) oldDeletion(was *catalog.Table, old []types.Value) event {
	return published{Table: was, catalog: d.catalog.Snapshot}.event(catalog.Delete, old, nil)
}

// compareWithOldRows replaces the insertions into a rewritten table by how its rows differ from those that it had.
// PostgreSQL sends nothing for a rewrite. But the same transaction may have changed rows too, and those must be sent.
func (d *decoder) compareWithOldRows(
	ctx context.Context, events []event, was *catalog.Table, t published, at base.Timestamp,
) ([]event, error) {
	table := t.Table
	var common []row.Column
	for _, c := range table.Columns {
		if was.Column(c.ID) != nil {
			common = append(common, c.ID)
		}
	}
	identity := common
	if table.HasPrimaryKey() && !slices.ContainsFunc(table.Primary.Uses,
		func(c row.Column) bool { return was.Column(c) == nil }) {
		identity = table.Primary.Uses
	}
	inserted := map[string][]*event{} // that no old row has been matched with yet
	for i := range events {
		if e := &events[i]; e.table == table && e.new != nil {
			name := textOf(table, e.new, identity)
			inserted[name] = append(inserted[name], e)
		}
	}

	// The consumer knows the old rows by their old identity, which the new definition may be unable to express.
	known := identityOf(was)
	hasKey := sameIdentity(was, table) && keyOf(table) != nil
	retyped := func(c row.Column) bool {
		return was.Column(c).TypeOID != table.Column(c).TypeOID || was.Column(c).TypeMod != table.Column(c).TypeMod
	}
	sameNames := sameIdentity(was, table) && !slices.ContainsFunc(known, retyped)
	misnamed := false
	kind, _ := table.ReplicaIdentity()
	oldImage := func(old []types.Value) []types.Value {
		image := recast(was, table, old)
		if kind == catalog.IdentityFull && textOf(was, old, common) != textOf(table, image, common) {
			misnamed = true // all of it is sent, and it would be a row that the table never had
		}
		return image
	}
	var deletions []event
	err := d.eachRow(ctx, was, d.before(at), func(_ base.Key, old []types.Value) error {
		name := textOf(was, old, identity)
		if len(inserted[name]) == 0 {
			deletions = append(deletions, t.event(catalog.Delete, oldImage(old), nil))
			misnamed = misnamed || !sameNames
			return nil
		}
		e := inserted[name][0]
		inserted[name] = inserted[name][1:]
		e.operation = 0
		changed := textOf(was, old, common) != textOf(table, e.new, common)
		if changed || len(common) < len(table.Columns) {
			e.operation = catalog.Update
			e.old = oldImage(old)
			e.untraced = true
			keepsName := hasKey && textOf(was, old, known) == textOf(table, e.new, known)
			misnamed = misnamed || !sameNames && !keepsName
		}
		return nil
	})
	const replace = catalog.Delete | catalog.Insert
	if err == nil && misnamed && t.operations&replace == replace {
		return d.replaceAllRows(events, was, t, at), nil
	}
	if t.operations&catalog.Delete == 0 {
		dropRenamed(inserted, len(deletions))
	} else if t.operations&catalog.Insert == 0 && len(deletions) <= len(allOf(inserted)) {
		deletions = nil // the consumer would not get these rows back under their new text
	}
	return append(events, deletions...), err
}

func allOf(byName map[string][]*event) []*event {
	return slices.Concat(slices.Collect(maps.Values(byName))...)
}

// dropRenamed is for a consumer that keeps the old rows for which a rewrite has no match. It must not get them again
// with their new text. Only a commit of 5e2a1ea6 or earlier can have its own insertions among those, and so more of them.
func dropRenamed(unmatched map[string][]*event, oldRows int) {
	insertions := allOf(unmatched)
	if len(insertions) > oldRows {
		return
	}
	for _, e := range insertions {
		e.operation = 0
	}
}

// replaceAllRows sends a rewritten table anew.
func (d *decoder) replaceAllRows(events []event, was *catalog.Table, t published, at base.Timestamp) []event {
	for i := range events {
		if e := &events[i]; e.table == t.Table && e.new != nil {
			e.operation = catalog.Insert
			e.old = nil
		}
	}
	return append(events, d.removeAllRows(was, t, at))
}

// removeAllRows comes before a table is sent anew. A truncation suits a consumer whether or not it has made the same
// change of schema. If the feed is to have none, or a subscriber would refuse it, each old row is deleted as it was.
func (d *decoder) removeAllRows(was *catalog.Table, t published, at base.Timestamp) (e event) {
	if d.mayTruncate(was, t) {
		e = t.event(catalog.Truncate, nil, nil)
		e.replaces = true
	} else {
		e = d.oldDeletion(was, nil)
		e.all = &allRows{moment: d.before(at)}
	}
	e.rewritten = true
	return e
}

func (d *decoder) mayTruncate(was *catalog.Table, t published) bool {
	return t.operations&catalog.Truncate != 0 && d.mayRefillReferrers(was)
}

// withReferrers returns the tables that are sent anew by a transaction's events, and all that refer to them, if there
// are any of the latter. PostgreSQL's subscriber truncates no table without those.
func (d *decoder) withReferrers(events []event) (tables []published) {
	add := func(id catalog.ID) {
		if !hasTable(tables, id) && d.mayRefill(id) {
			tables = append(tables, d.byID[id])
		}
	}
	for _, e := range events {
		if e.replaces {
			add(e.table.ID)
		}
	}
	referred := false
	for i := 0; i < len(tables); i++ {
		for _, ref := range d.catalog.ReferencesToRows(tables[i].Table) {
			add(ref.Child.ID)
			referred = referred || ref.Child.ID != tables[i].ID && d.mayRefill(ref.Child.ID)
		}
	}
	if !referred {
		return nil
	}
	return tables
}

// mayRefillReferrers reports whether all the tables whose foreign keys lead to one can be truncated with it. One that is
// partitioned, or is not published, cannot.
func (d *decoder) mayRefillReferrers(t *catalog.Table) bool {
	tables := []*catalog.Table{t}
	for i := 0; i < len(tables); i++ {
		for _, ref := range d.catalog.ReferencesToRows(tables[i]) {
			if !d.mayRefill(ref.Child.ID) {
				return false
			} else if !slices.Contains(tables, ref.Child) {
				tables = append(tables, ref.Child)
			}
		}
	}
	return true
}

func (d *decoder) mayRefill(table catalog.ID) bool {
	const needed = catalog.Truncate | catalog.Insert | catalog.Delete // without the last, a consumer has more rows than come again
	return d.byID[table].operations&needed == needed
}

// moment is a timestamp, and the first steps of a commit that follows it.
type moment struct {
	at    base.Timestamp
	steps []kv.StepChanges
}

// before returns the moment before the edit that is being decoded, given the timestamp of its commit.
func (d *decoder) before(commit base.Timestamp) moment { return moment{commit - 1, d.earlierSteps} }

// eachRow visits the rows that a table has at some moment. The slot's hold keeps them from being discarded.
func (d *decoder) eachRow(
	ctx context.Context, t *catalog.Table, then moment, visit func(base.Key, []types.Value) error,
) error {
	visitRow := func(key base.Key, row []byte) error {
		values, err := t.Values(key, row)
		if err != nil {
			return err
		}
		return visit(key, values)
	}
	written := map[base.Key]bool{}
	for _, change := range netChanges(then.steps) {
		if !t.Primary.Span().Contains(change.Key) || !t.Primary.TableFilter().Holds(change.Key) {
			continue
		}
		written[change.Key] = true
		if change.Row != nil {
			if err := visitRow(change.Key, change.Row); err != nil {
				return err
			}
		}
	}
	return d.eachCommitted(ctx, t, then.at, func(r kv.Pair) error {
		if written[r.Key] {
			return nil
		}
		return visitRow(r.Key, r.Row)
	})
}

// textOf returns a string that is equal for rows whose values in some columns read the same.
func textOf(t *catalog.Table, values []types.Value, columns []row.Column) string {
	var text []byte
	for _, id := range columns {
		if i := t.Ordinal(id); !values[i].IsNull() {
			text = strconv.AppendQuote(text, string(t.Columns[i].Type.AppendStored(new(types.Env), nil, values[i])))
		}
		text = append(text, ',')
	}
	return string(text)
}

// recast returns an old row in the shape of the table's new definition. A value that has no counterpart is NULL.
func recast(was, table *catalog.Table, old []types.Value) []types.Value {
	env := new(types.Env)
	values := make([]types.Value, len(table.Columns))
	for i, c := range table.Columns {
		values[i] = types.Null
		if j := was.Ordinal(c.ID); j >= 0 && !old[j].IsNull() {
			if v, err := c.Type.Parse(env, string(was.Columns[j].Type.AppendStored(env, nil, old[j]))); err == nil {
				values[i] = v
			}
		}
	}
	return values
}
