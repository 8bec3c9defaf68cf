package feed

import (
	"context"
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
	for _, t := range tables {
		switch was := catalog.Get[*catalog.Table](d.catalog.Snapshot, t.ID); {
		case was == nil:
		case was.Truncations != t.Truncations:
			events = append(events, t.event(catalog.Truncate, nil, nil))
		case was.Primary.Prefix() != t.Primary.Prefix() || was.Primary.Member() != t.Primary.Member():
			if events, err = d.compareWithOldRows(ctx, events, was, t, at); err != nil {
				return nil, err
			}
		}
	}
	return events, nil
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

	var deletions []event
	err := d.eachRow(ctx, was, at-1, func(old []types.Value) {
		name := textOf(was, old, identity)
		if len(inserted[name]) == 0 {
			deletions = append(deletions, t.event(catalog.Delete, recast(was, table, old), nil))
			return
		}
		e := inserted[name][0]
		inserted[name] = inserted[name][1:]
		e.operation = 0
		if len(common) < len(table.Columns) || textOf(was, old, common) != textOf(table, e.new, common) {
			e.operation = catalog.Update
			e.old = recast(was, table, old)
		}
	})
	return append(events, deletions...), err
}

// eachRow visits a table's rows as of a timestamp. The slot's hold keeps them from being discarded.
func (d *decoder) eachRow(ctx context.Context, t *catalog.Table, at base.Timestamp, visit func([]types.Value)) error {
	txn := d.source.DB.Begin(kv.Options{At: at})
	defer txn.Rollback()
	for span := t.Primary.Span(); !span.Empty(); {
		rows, rest, err := t.Primary.Scan(ctx, txn, span, 0)
		if err != nil {
			return err
		}
		for _, r := range rows {
			values, err := t.Values(r.Key, r.Row)
			if err != nil {
				return err
			}
			visit(values)
		}
		span = rest
	}
	return nil
}

// textOf returns a string that is equal for rows whose values in some columns read the same.
func textOf(t *catalog.Table, values []types.Value, columns []row.Column) string {
	var text []byte
	for _, id := range columns {
		if i := t.Ordinal(id); !values[i].IsNull() {
			text = strconv.AppendQuote(text, t.Columns[i].Type.Format(new(types.Env), values[i]))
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
			if v, err := c.Type.Parse(env, was.Columns[j].Type.Format(env, old[j])); err == nil {
				values[i] = v
			}
		}
	}
	return values
}
