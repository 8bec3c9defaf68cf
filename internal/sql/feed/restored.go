package feed

import (
	"context"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// 'regionfast restore --table' fills a table under a hidden name, which no consumer knows and no feed has. When the
// table gets its real name, a feed sends all its rows in that transaction, as for CREATE TABLE AS. They may be more
// than fit in memory, so they are sent as they are read.

// restoredSince returns the published tables that were still being filled under an earlier catalog.
func (d *decoder) restoredSince(before *catalog.Snapshot) (tables []published) {
	for _, t := range d.selects(d.catalog.Snapshot) {
		was := catalog.Get[*catalog.Table](before, t.ID)
		if was != nil && was.IsRestoring() && t.operations&catalog.Insert != 0 {
			tables = append(tables, t)
		}
	}
	return tables
}

// emitRestored emits a transaction, and at its end the rows of its restored and refilled tables that the consumer lacks.
func (d *decoder) emitRestored(ctx context.Context, t *transaction, emit func(*transaction) error) error {
	t.events = slices.DeleteFunc(t.events, func(e event) bool { return hasTable(t.restored, e.table.ID) })
	r := planRefill(t.refilled, t.events)
	tables := slices.Clone(t.restored)
	for _, table := range t.refilled {
		if !hasTable(tables, table.ID) {
			tables = append(tables, table)
		}
	}
	eachLacking := func(visit func(event) error) error {
		for _, was := range t.emptied {
			err := d.eachRow(ctx, was.Table, d.position, func(_ base.Key, old []types.Value) error {
				return visit(was.event(catalog.Delete, old, nil))
			})
			if err != nil {
				return fmt.Errorf("cannot delete the old rows of table %q: %v", was.Name, err) // not wrapped, as below
			}
		}
		for _, table := range tables {
			err := d.eachRow(ctx, table.Table, t.end, func(key base.Key, values []types.Value) error {
				if r.sent[key] {
					return nil
				}
				return visit(table.event(catalog.Insert, nil, values))
			})
			if err != nil {
				// The error is not wrapped, so that it is not taken for one that passes: only a new stream can begin again.
				return fmt.Errorf("cannot send the rows of table %q: %v", table.Name, err)
			}
		}
		return nil
	}

	part := transaction{end: t.end, events: r.events}
	err := eachLacking(func(event) error { // the LSNs count back from the commit
		d.working()
		part.later++
		return nil
	})
	if err != nil {
		return err
	}
	if len(part.events) > 0 {
		if err := emit(&part); err != nil {
			return fmt.Errorf("cannot send a transaction: %v", err) // not wrapped, as above
		}
		part.begun = true
	}
	return eachLacking(func(e event) error {
		part.events = append(part.events[:0], e)
		part.later--
		err := emit(&part)
		part.begun = true
		return err
	})
}

func hasTable(tables []published, id catalog.ID) bool {
	return slices.ContainsFunc(tables, func(t published) bool { return t.ID == id })
}
