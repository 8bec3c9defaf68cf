package feed

import (
	"slices"
	"sort"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// noteOf returns the note of a commit that changes the catalog, which is empty if it has none.
func noteOf(commit []kv.Change) (catalog.FeedNote, error) {
	i := slices.IndexFunc(commit, func(c kv.Change) bool { return c.Key == catalog.FeedNoteKey && c.Row != nil })
	if i < 0 {
		return catalog.FeedNote{}, nil
	}
	return catalog.ParseFeedNote(commit[i].Row)
}

// applyNote is for a commit that changes the catalog. It returns the tables whose changes are sent, and the changes.
// Those are the tables of the next catalog and the commit itself, unless its note says otherwise.
func (d *decoder) applyNote(
	note catalog.FeedNote, commit []kv.Change, before, next *catalog.Replayed,
) ([]published, []kv.Change, error) {
	tables := d.selects(next.Snapshot)
	version := commit[0].Version
	list := note.Published
	if d.allTables {
		list = note.Dropped
	}
	byStretch := map[int][]published{}
	for _, noted := range list {
		if _, known := byStretch[noted.Stretch]; !known {
			then, err := note.Catalog(noted.Stretch, before, version)
			if err != nil {
				return nil, nil, err
			}
			byStretch[noted.Stretch] = d.selects(then.Snapshot)
		}
		isIt := func(t published) bool { return t.ID == noted.ID }
		tables = slices.DeleteFunc(tables, isIt)
		if i := slices.IndexFunc(byStretch[noted.Stretch], isIt); i >= 0 {
			t := byStretch[noted.Stretch][i]
			t.untraced = noted.OnlyRows
			t.until = noted.Until
			tables = append(tables, t)
			if noted.OnlyRows && note.Edits == nil {
				commit = withOnlyRows(commit, t.Table, noted.Rows)
			}
		}
	}
	return tables, commit, nil
}

// withOnlyRows returns a commit in which a table has only some of its changes, with other rows. Those are in order.
func withOnlyRows(commit []kv.Change, t *catalog.Table, rows []catalog.NotedRow) (changes []kv.Change) {
	for _, change := range commit {
		if t.Primary.Span().Contains(change.Key) && t.Primary.TableFilter().Holds(change.Key) {
			i := sort.Search(len(rows), func(i int) bool { return base.Key(rows[i].Key) >= change.Key })
			if i == len(rows) || base.Key(rows[i].Key) != change.Key {
				continue
			}
			change.Row = rows[i].Row
		}
		changes = append(changes, change)
	}
	return changes
}
