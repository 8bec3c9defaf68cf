package feed

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// moves makes one update of the deletion and the insertion that change a row's key, for a feed that would not send both.
// It is given the steps of a commit in order: see catalog.MoveNote.
type moves struct {
	from     map[base.Key]base.Key      // the old key of each new one
	previous map[base.Key][]byte        // what each note has replaced
	left     map[base.Key][]types.Value // by old key: the row, once its deletion has come
}

// withoutNotes returns a step's changes as if no note had been written.
func (m *moves) withoutNotes(changes []kv.Change, isMoveNote func(kv.Change) bool) (rest []kv.Change) {
	if m.from == nil {
		if !slices.ContainsFunc(changes, isMoveNote) {
			return changes
		}
		*m = moves{map[base.Key]base.Key{}, map[base.Key][]byte{}, map[base.Key][]types.Value{}}
	}
	for _, c := range changes {
		if previous, noted := m.previous[c.Key]; noted {
			c.Previous = previous
			delete(m.previous, c.Key)
		}
		if !isMoveNote(c) {
			rest = append(rest, c)
			continue
		}
		m.from[c.Key] = catalog.MovedFrom(c.Row)
		m.previous[c.Key] = c.Applied().Previous
		m.left[m.from[c.Key]] = nil
	}
	return rest
}

func (d *decoder) isMoveNote(c kv.Change) bool {
	return d.tableOf(c.Key).Table != nil && catalog.MovedFrom(c.Row) != ""
}

// join takes the events of a step, and the tables that are sent.
func (m *moves) join(events []event, tables map[catalog.ID]published) {
	if len(m.from) == 0 {
		return
	}
	for i, e := range events {
		if old, leaves := m.left[e.key]; leaves && old == nil && e.operation == catalog.Delete {
			m.left[e.key] = e.old
			if tables[e.table.ID].operations.IsPartial() {
				events[i].operation = 0
			}
		}
	}
	for i, e := range events {
		from := m.from[e.key]
		if from == "" || e.operation != catalog.Insert {
			continue
		}
		if tables[e.table.ID].operations.IsPartial() {
			events[i] = e.withOnly(catalog.Update, m.left[from], e.new)
			events[i].movedFrom = from
		}
		delete(m.from, e.key)
		delete(m.left, from)
	}
}

// withMoves has some handovers name each row by its new key, and adds those of the keys themselves.
func withMoves(handovers map[base.Key][]base.Key, events []event) map[base.Key][]base.Key {
	if !slices.ContainsFunc(events, func(e event) bool { return e.movedFrom != "" }) {
		return handovers
	}
	to := map[base.Key]base.Key{}
	for _, e := range events {
		if e.movedFrom != "" {
			to[e.movedFrom] = e.key
		}
	}
	all := map[base.Key][]base.Key{}
	for _, e := range events {
		if e.operation != catalog.Update {
			continue
		}
		for _, giver := range handovers[e.key] {
			giver = cmp.Or(to[giver], giver)
			if giver != e.key {
				all[e.key] = append(all[e.key], giver)
			}
		}
		if giver := to[e.key]; giver != "" {
			all[e.key] = append(all[e.key], giver)
		}
	}
	return all
}
