package feed

import (
	"cmp"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
)

// Tables that are sent anew together (see withReferrers) are emptied at the first rewrite of one, and filled only at the
// commit, when all have their last definitions. The transaction's own writes are sent in their places all the same:
//
//	writes   |   truncation   |   writes, each after an insertion of its old row   |   the rows that were not written
//
// So the consumer has a part of the true rows at every moment. A later rewrite of those empties the tables again.

// refill is the events of such a transaction, up to the rows that were not written.
type refill struct {
	tables  []published
	events  []event
	emptied bool
	sent    map[base.Key]bool             // the rows that have had an event since the tables were last emptied
	keyedBy map[catalog.ID]*catalog.Index // the primary index that each table had then
}

func planRefill(tables []published, events []event) *refill {
	r := &refill{tables: tables, sent: map[base.Key]bool{}, keyedBy: map[catalog.ID]*catalog.Index{}}
	for _, e := range events {
		switch {
		case !hasTable(tables, e.table.ID), !r.emptied && !e.rewritten:
			r.events = append(r.events, e)
		case e.rewritten && r.emptied:
			r.checkKeys(e.table)
		case e.restarts:
			r.empty()
			r.events = append(r.events, e)
		case e.rewritten, e.operation == catalog.Truncate:
			r.empty()
		case e.isOfAllRows(): // a load's rows are among those that were not written
		default:
			r.addWrite(e)
		}
	}
	for _, t := range tables {
		r.checkKeys(t.Table)
	}
	return r
}

func (r *refill) empty() {
	if r.emptied && len(r.sent) == 0 {
		return
	}
	for _, t := range r.tables {
		r.events = append(r.events, t.event(catalog.Truncate, nil, nil))
	}
	r.emptied = true
	clear(r.sent)
	clear(r.keyedBy)
}

// checkKeys empties the tables if one has been rewritten since some of its rows were sent. That may have had no event.
func (r *refill) checkKeys(t *catalog.Table) {
	if was := r.keyedBy[t.ID]; was != nil && !sameKeys(was, t.Primary) {
		r.empty()
	}
}

func (r *refill) addWrite(e event) {
	r.checkKeys(e.table)
	if e.operation != catalog.Insert && !r.sent[cmp.Or(e.movedFrom, e.key)] {
		r.events = append(r.events, e.withOnly(catalog.Insert, nil, e.withRows().old))
	}
	r.events = append(r.events, e)
	r.sent[e.key] = true
	r.keyedBy[e.table.ID] = e.table.Primary
}
