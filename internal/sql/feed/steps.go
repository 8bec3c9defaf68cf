package feed

import (
	"context"
	"maps"
	"slices"
	"sync"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// A commit that has trails (see kv.Trail) is sent step by step, each as if it had been a commit of its own. If it changes
// the catalog too, its note says between which steps, so each row is read by the definition of its own moment.

// decodeSteps returns the events of some steps, during which the catalog is the decoder's.
func (d *decoder) decodeSteps(steps []kv.StepChanges) (events []event, _ error) {
	var moved moves
	for _, step := range steps {
		if len(steps) > 1 {
			step.Changes = moved.withoutNotes(step.Changes, d.isMoveNote)
		}
		some, err := d.decodeRows(step.Changes, func(t published) *catalog.Table { return t.Table })
		if err != nil {
			return nil, err
		}
		moved.join(some, d.byID)
		if some, err = d.finish(some, step.Changes); err != nil {
			return nil, err
		}
		for _, e := range some {
			if e.deferred != nil {
				e.old = nil
				e.new = nil
			}
			events = append(events, e)
		}
	}
	return events, nil
}

// decodeEdits returns the events of a commit whose note has edits. It takes the tables that are sent.
func (d *decoder) decodeEdits(
	ctx context.Context, commit []kv.Change, note catalog.FeedNote, tables []published,
) (events []event, _ error) {
	catalogs, err := note.CatalogsOfEdits(d.catalog)
	if err != nil {
		return nil, err
	}
	all, err := kv.InSteps(commit)
	if err != nil {
		return nil, err
	}
	done := 0 // of all
	takeBelow := func(end kv.Step) []kv.StepChanges {
		first := done
		for done < len(all) && all[done].Step < end {
			done++
		}
		return all[first:done]
	}
	defer func() { d.earlierSteps = nil }()
	d.follow(d.definedIn(d.catalog.Snapshot, tables))
	for i, edit := range note.Edits {
		some, err := d.decodeSteps(takeBelow(edit.From))
		if err != nil {
			return nil, err
		}
		events = append(events, some...)

		tables = slices.DeleteFunc(tables, func(t published) bool { return t.until != 0 && t.until < edit.To })
		d.earlierSteps = all[:done]
		if some, err = d.decodeEdit(ctx, takeBelow(edit.To), catalogs[i], tables, commit[0].Version.Time); err != nil {
			return nil, err
		}
		events = append(events, some...)
	}
	some, err := d.decodeSteps(all[done:])
	return append(events, some...), err
}

// decodeEdit returns the events of one statement that changes the catalog, and moves on to the next catalog. The tables
// that it redefines have their net changes. Its triggers and functions may have written others, step by step.
func (d *decoder) decodeEdit(
	ctx context.Context, steps []kv.StepChanges, next *catalog.Replayed, tables []published, at base.Timestamp,
) ([]event, error) {
	tables = d.definedIn(next.Snapshot, tables)
	d.follow(tables)
	rowsOf := func(redefined bool) (kept []kv.StepChanges) { // with all the entries of indexes
		isOther := func(c kv.Change) bool {
			t := d.tableOf(c.Key)
			return t.Table != nil && redefined == d.catalog.Has(catalog.Get[*catalog.Table](next.Snapshot, t.ID))
		}
		for _, step := range steps {
			kept = append(kept, kv.StepChanges{Step: step.Step, Changes: slices.DeleteFunc(slices.Clone(step.Changes), isOther)})
		}
		return kept
	}
	events, err := d.decodeSchemaChange(ctx, netChanges(rowsOf(true)), tables, at)
	if err != nil {
		return nil, err
	}
	others, err := d.decodeSteps(rowsOf(false))
	d.catalog = next
	return append(events, others...), err
}

// definedIn returns those of some tables that a catalog has, with its definitions. A table that is not yet published
// there keeps the name under which it will be.
func (d *decoder) definedIn(s *catalog.Snapshot, tables []published) (defined []published) {
	selected := sync.OnceValue(func() []published { return d.selects(s) })
	for _, t := range tables {
		then := catalog.Get[*catalog.Table](s, t.ID)
		if then == nil {
			continue
		}
		if then.Name == t.Name && then.Parent == t.Parent || hasTable(selected(), t.ID) {
			t.Table = then
			t.catalog = s
		} else {
			t.Table = then.Renamed(t.Parent, t.Name)
		}
		t.untraced = false
		defined = append(defined, t)
	}
	return defined
}

// netChanges returns what some steps come to, in order of key.
func netChanges(steps []kv.StepChanges) (changes []kv.Change) {
	if len(steps) == 1 && !slices.ContainsFunc(steps[0].Changes, func(c kv.Change) bool { return c.Deferred() }) {
		return steps[0].Changes
	}
	byKey := map[base.Key]kv.Change{}
	for _, step := range steps {
		for _, change := range step.Changes {
			change = change.Applied()
			if first, ok := byKey[change.Key]; ok {
				change.Previous = first.Previous
			}
			byKey[change.Key] = change
		}
	}
	return slices.SortedFunc(maps.Values(byKey), kv.CommitOrder)
}
