package session

import (
	"bytes"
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
	// maxTimeStyles is how many are tried: the rebuild's own, the built-in one, and two for each of eight roles.
	maxTimeStyles = 18
	// comparedRows is how many of the first rows of a table are compared with their entries.
	comparedRows = 1000
)

// timeStyle has a value for each of timeSettings, or "" where it leaves that alone.
type timeStyle [len(timeSettings)]string

var timeSettings = [...]string{"timezone", "datestyle", "intervalstyle"}

func timeStyleOf(values settings.Values) (style timeStyle) {
	for i, name := range timeSettings {
		style[i], _ = values.Get(name)
	}
	return style
}

func (style timeStyle) over(values settings.Values) settings.Values {
	for i, value := range style {
		if value != "" {
			_ = values.Set(timeSettings[i], value) // it was checked when it was given
		}
	}
	return values
}

// timeStyles returns the distinct ways in which the rows may have been written, beginning with that of some settings.
// One is the built-in way, since any default may be newer than the rows. The others come from the roles that can log in,
// whose sessions may also have set what the index's maker did.
func timeStyles(in *catalog.Snapshot, database catalog.ID, own settings.Values) (styles []timeStyle) {
	add := func(values settings.Values) {
		if style := timeStyleOf(values); !slices.Contains(styles, style) && len(styles) < maxTimeStyles {
			styles = append(styles, style)
		}
	}
	add(own)
	add(settings.Defaults())
	for _, role := range catalog.All[*catalog.Role](in) {
		var defaults timeStyle
		for _, setting := range access.Settings(in, role.ID, database) {
			if i := slices.Index(timeSettings[:], settings.Fold(setting.Name)); i >= 0 {
				defaults[i] = setting.Value
			}
		}
		if role.Login {
			add(defaults.over(own))
			add(defaults.over(settings.Defaults()))
		}
	}
	return styles
}

// adoptTimeStyle gives a session that is about to rebuild an index the style that explains most of its entries.
func (u *upkeep) adoptTimeStyle(t *catalog.Table, index *catalog.Index) error {
	s := u.s
	in := s.pin.Committed()
	styles := timeStyles(in, catalog.Get[*catalog.Schema](in, t.Parent).Parent, s.initial)
	if len(styles) == 1 {
		return nil
	}
	best, most := s.initial, -1
	for _, style := range styles { // its own wins a tie
		under := style.over(s.initial)
		s.restoreSettings(settingsOf(under))
		count, err := kv.View(s.engine.config.DB, func(txn kv.Txn) (int, error) { return u.countExplained(txn, t, index) })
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
func (u *upkeep) countExplained(txn kv.Txn, t *catalog.Table, index *catalog.Index) (count int, _ error) {
	ctx := u.s.env.Context
	p, err := plan.Backfill(changer{u.s}.Scope(), t, index)
	if err != nil {
		return 0, err
	}
	var rows, page []kv.Pair
	for rest := t.Primary.Span(); !rest.Empty() && len(rows) < comparedRows; rows = append(rows, page...) {
		if page, rest, err = t.Primary.Scan(ctx, txn, rest, comparedRows-len(rows)); err != nil {
			return 0, err
		}
	}
	twin := u.s.schema.twin(ctx)
	defer twin.closeInternal()
	twin.login.setDefiner(t.OwnerID())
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
