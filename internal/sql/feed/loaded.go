package feed

import (
	"context"
	"errors"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// A large COPY or rewrite writes its rows before its commit, under keys that no feed reads: see catalog.Load. Just before
// the commit those keys have the rows as the load left them, whatever its transaction went on to do. So one event
// stands for the insertion of them all, in the place of the load's statement. A slot keeps them even if the table is gone.

// explainLoad returns a load's events for one table, given the table's definition before it, which may be nil.
func (d *decoder) explainLoad(
	ctx context.Context, l *load, was *catalog.Table, t published, at base.Timestamp,
) ([]event, error) {
	how := t.LoadedSince(was)
	insertions := t.event(catalog.Insert, nil, nil)
	insertions.all = &allRows{load: l}
	if was == nil || was.Truncations != t.Truncations {
		return []event{insertions}, nil
	}
	hadRows, err := d.hasRows(ctx, was, d.before(at))
	switch {
	case err != nil:
		return nil, err
	case hadRows && t.operations&catalog.Insert != 0 && t.operations&catalog.Delete != 0:
		insertions.rewritten = true
		return []event{d.removeAllRows(was, t, at), insertions}, nil
	case hadRows && !how.NewRows: // the consumer would have each twice
		return nil, nil
	}
	return []event{insertions}, nil
}

var errFoundRow = errors.New("the table has a row")

func (d *decoder) hasRows(ctx context.Context, t *catalog.Table, then moment) (bool, error) {
	err := d.eachRow(ctx, t, then, func(base.Key, []types.Value) error { return errFoundRow })
	if err == errFoundRow {
		return true, nil
	}
	return false, err
}
