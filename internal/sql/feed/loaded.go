package feed

import (
	"context"
	"errors"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// A large COPY or rewrite writes its rows before its commit, under keys that no feed reads: see catalog.Load. If they
// are the same rows, as after ADD PRIMARY KEY, there is nothing to send. Otherwise the feed removes the table's old rows,
// and sends all of the new ones as it does those of a restored table.

// noteLoaded adds the tables that a commit has loaded with other rows, and whether any of those may be new.
func (d *decoder) noteLoaded(before *catalog.Snapshot, loaded map[catalog.ID]bool) {
	for id, t := range d.byID {
		if how := t.LoadedSince(catalog.Get[*catalog.Table](before, id)); how != nil && !how.SameRows {
			loaded[id] = loaded[id] || how.NewRows
		}
	}
}

// planLoaded has a transaction send such tables anew. It returns those that are to be truncated first.
func (d *decoder) planLoaded(
	ctx context.Context, t *transaction, before *catalog.Snapshot, loaded map[catalog.ID]bool,
) (truncated []catalog.ID, _ error) {
	for _, table := range d.selects(d.catalog.Snapshot) {
		hasNewRows, isLoaded := loaded[table.ID]
		isRestored := slices.ContainsFunc(t.restored, func(other published) bool { return other.ID == table.ID })
		if !isLoaded || isRestored || table.operations&catalog.Insert == 0 {
			continue
		}
		was := catalog.Get[*catalog.Table](before, table.ID)
		hadRows, err := d.hadRows(ctx, was)
		if err != nil {
			return nil, err
		}
		switch {
		case table.operations&catalog.Truncate != 0 && (hadRows || was != nil && was.Truncations != table.Truncations):
			truncated = append(truncated, table.ID)
			truncation := table.event(catalog.Truncate, nil, nil)
			truncation.rewritten = true
			t.events = slices.Insert(t.events, 0, truncation)
		case table.operations&catalog.Delete != 0 && hadRows:
			t.emptied = append(t.emptied, published{Table: was, catalog: before})
			t.restored = append(t.restored, table)
		case hasNewRows || !hadRows:
			t.restored = append(t.restored, table)
		}
	}
	return truncated, nil
}

var errFoundRow = errors.New("the table has a row")

// hadRows reports whether a table, which may be nil, had any before the tick that is being decoded.
func (d *decoder) hadRows(ctx context.Context, was *catalog.Table) (bool, error) {
	if was == nil {
		return false, nil
	}
	err := d.eachRow(ctx, was, d.position, func(base.Key, []types.Value) error { return errFoundRow })
	if err == errFoundRow {
		return true, nil
	}
	return false, err
}
