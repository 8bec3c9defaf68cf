package feed

import (
	"context"
	"fmt"
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// 'regionfast restore --table' fills a table under a hidden name, which no consumer knows and no feed has. When the
// table gets its real name, a feed sends all its rows in that transaction, as for CREATE TABLE AS. They may be more
// than fit in memory, so they are sent as they are read.

// restoredRows bounds the rows of such a transaction, whose LSNs reach back by twice as many nanoseconds: 69 s.
const restoredRows = 1 << 35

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

// emitRestored emits a transaction, after the rows that its restored and refilled tables have at its end.
func (d *decoder) emitRestored(ctx context.Context, t *transaction, emit func(*transaction) error) error {
	part := transaction{end: t.end, later: restoredRows}
	tables := slices.Clone(t.restored)
	for _, table := range t.refilled {
		part.events = append(part.events, table.event(catalog.Truncate, nil, nil))
		if !slices.ContainsFunc(tables, func(other published) bool { return other.ID == table.ID }) {
			tables = append(tables, table)
		}
	}
	if part.events != nil {
		if err := emit(&part); err != nil {
			return fmt.Errorf("cannot send a truncation: %v", err) // not wrapped, as below
		}
		part.begun = true
	}
	for _, table := range tables {
		t.events = slices.DeleteFunc(t.events, func(e event) bool { return e.table.ID == table.ID })
		err := d.eachRow(ctx, table.Table, t.end, func(values []types.Value) error {
			part.events = append(part.events[:0], table.event(catalog.Insert, nil, values))
			part.later--
			err := emit(&part)
			part.begun = true
			return err
		})
		if err != nil {
			// The error is not wrapped, so that it is not taken for one that passes: only a new stream can begin again.
			return fmt.Errorf("cannot send the rows of table %q: %v", table.Name, err)
		}
	}
	t.begun = part.begun
	if !t.begun && len(t.events) == 0 {
		return nil
	}
	return emit(t)
}
