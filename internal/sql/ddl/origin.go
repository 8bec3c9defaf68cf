package ddl

import (
	"maps"
	"slices"
	"strings"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/settings"
)

// Origins is what a session does for a catalog.Origin.
type Origins interface {
	// OwnSettings returns what sets the session apart from the built-in defaults, or false if it only mends others' work.
	OwnSettings() (map[string]string, bool)
	// Mend checks or builds a part of a table's definition again, under the settings that its rows were written under.
	Mend(t *catalog.Table, origin *catalog.Origin, work func() error) error
}

// originOf returns the Origin for some expressions that the statement defines, or nil. An application's own parameter may
// hold a secret, so it is kept only if they or their routines name it.
func (d *change) originOf(text string) *catalog.Origin {
	values, ok := d.OwnSettings()
	if text == "" || !ok {
		return nil
	}
	reached := settings.Fold(strings.Join(d.Scope().WithCallees(text), " "))
	origin := new(catalog.Origin)
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if settings.ShapesResults(name) && (!settings.IsCustom(name) || strings.Contains(reached, name)) {
			origin.Settings = append(origin.Settings, catalog.Setting{Name: name, Value: values[name]})
		}
	}
	return origin
}
