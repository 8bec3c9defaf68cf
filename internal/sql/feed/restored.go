package feed

import (
	"context"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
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

// withLacking returns a transaction's events, and at their end the rows of its restored and refilled tables that the
// consumer lacks.
func (t *transaction) withLacking() []event {
	r := planRefill(t.refilled, slices.DeleteFunc(t.events, func(e event) bool { return hasTable(t.restored, e.table.ID) }))
	tables := slices.Concat(t.restored, t.refilled)
	for i, table := range tables {
		if !hasTable(tables[:i], table.ID) {
			e := table.event(catalog.Insert, nil, nil)
			e.all = &allRows{moment: moment{at: t.end}, except: r.sent}
			r.events = append(r.events, e)
		}
	}
	return r.events
}

// allRows is those that a table has at some moment, or else those that it has got from a load.
type allRows struct {
	moment
	load   *load
	except map[base.Key]bool
}

// emitInParts emits a transaction that has all the rows of some tables.
func (d *decoder) emitInParts(ctx context.Context, t *transaction, emit func(*transaction) error) error {
	events := t.withLacking()
	part := transaction{end: t.end}
	err := d.eachPart(ctx, events, func(some []event) error { // the LSNs count back from the commit
		d.working()
		part.later += len(some)
		return nil
	})
	if err == nil {
		err = d.eachPart(ctx, events, func(some []event) error {
			part.events = some
			part.later -= len(some)
			err := emit(&part)
			part.begun = true
			return err
		})
	}
	if kv.Passing(err) { // it is not wrapped, since only a new stream can begin again
		return fmt.Errorf("cannot send all the rows of a table: %v", err)
	}
	return err
}

// eachPart visits some events a few at a time, with an event for each row in place of one that isOfAllRows.
func (d *decoder) eachPart(ctx context.Context, events []event, visit func([]event) error) (err error) {
	var one [1]event
	for len(events) > 0 && err == nil {
		n := slices.IndexFunc(events, event.isOfAllRows)
		if n < 0 {
			return visit(events)
		} else if n > 0 {
			err = visit(events[:n])
			events = events[n:]
			continue
		}
		e := events[0]
		if e.all.load != nil {
			for n < len(events) && events[n].isOfAllRows() && events[n].all.load == e.all.load {
				n++
			}
			err = d.eachLoadedRow(ctx, events[:n], func(insertion event) error {
				one[0] = insertion
				return visit(one[:])
			})
			events = events[n:]
			continue
		}
		events = events[1:]
		err = d.eachRow(ctx, e.table, e.all.moment, func(key base.Key, values []types.Value) error {
			if e.all.except[key] {
				return nil
			}
			one[0] = e.withOnly(e.operation, nil, values)
			if e.operation == catalog.Delete {
				one[0] = e.withOnly(e.operation, values, nil)
			}
			return visit(one[:])
		})
	}
	return err
}

func hasTable(tables []published, id catalog.ID) bool {
	return slices.ContainsFunc(tables, func(t published) bool { return t.ID == id })
}
