package sql

import (
	"bytes"
	"maps"
	"slices"

	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/settings"
)

// The rows of an index may have been written by a role with a time zone of its own. A rebuild takes that over only if
// the stored entries bear it out. It never takes a search path, which would run that role's code as the owner.

const (
	// maxTimeStyles is how many roles' different settings are tried.
	maxTimeStyles = 8
	// comparedRows is how many of the first rows of a table are compared with their entries.
	comparedRows = 1000
)

// timeStyles returns the distinct ways in which the roles that can log in read and write times by default.
func timeStyles(in *catalog.Snapshot, database catalog.ID) (styles []map[string]string) {
	for _, role := range catalog.All[*catalog.Role](in) {
		style := map[string]string{}
		for _, setting := range access.Settings(in, role.ID, database) {
			if name := settings.Fold(setting.Name); name == "timezone" || name == "datestyle" || name == "intervalstyle" {
				style[name] = setting.Value
			}
		}
		known := slices.ContainsFunc(styles, func(other map[string]string) bool { return maps.Equal(style, other) })
		if role.Login && len(style) > 0 && !known && len(styles) < maxTimeStyles {
			styles = append(styles, style)
		}
	}
	return styles
}

// adoptTimeStyle gives a session that is about to rebuild an index the style that explains most of its entries.
func (s *Session) adoptTimeStyle(t *catalog.Table, index *catalog.Index) error {
	in := s.pin.Committed()
	styles := timeStyles(in, catalog.Get[*catalog.Schema](in, t.Parent).Parent)
	if len(styles) == 0 {
		return nil
	}
	best, most := s.initial, -1
	for _, style := range slices.Insert(styles, 0, nil) { // its own wins a tie
		under := s.initial
		for name, value := range style {
			_ = under.Set(name, value) // it was checked when it was given
		}
		s.restoreSettings(settingsOf(under))
		count, err := kv.View(s.engine.config.DB, func(txn kv.Txn) (int, error) { return s.countExplained(txn, t, index) })
		if err != nil {
			return err
		} else if count > most {
			best, most = under, count
		}
	}
	s.initial = best
	s.restoreSettings(settingsOf(best))
	return nil
}

// countExplained returns how many of the entries that the session would make for a sample of rows are in an index.
func (s *Session) countExplained(txn kv.Txn, t *catalog.Table, index *catalog.Index) (count int, _ error) {
	ctx := s.env.Context
	p, err := plan.Backfill(changer{s}.Scope(), t, index)
	if err != nil {
		return 0, err
	}
	var rows, page []kv.Pair
	for rest := t.Primary.Span(); !rest.Empty() && len(rows) < comparedRows; rows = append(rows, page...) {
		if page, rest, err = t.Primary.Scan(ctx, txn, rest, comparedRows-len(rows)); err != nil {
			return 0, err
		}
	}
	twin := s.twin(ctx)
	defer twin.closeInternal()
	twin.definer = t.OwnerID()
	indexer := exec.NewIndexer(p, *twin.newContext())
	var gets []kv.Op
	var values [][]byte
	for _, row := range rows {
		keys, value, err := indexer.Entries(row)
		if err != nil { // the rebuild reports that, if every style has it
			break
		}
		for _, key := range keys {
			gets = append(gets, kv.Op{Kind: kv.Get, Key: key})
			values = append(values, bytes.Clone(value))
		}
	}
	if err := txn.Do(ctx, gets); err != nil {
		return 0, err
	}
	for i, get := range gets {
		if get.Row != nil && bytes.Equal(get.Row, values[i]) {
			count++
		}
	}
	return count, nil
}
