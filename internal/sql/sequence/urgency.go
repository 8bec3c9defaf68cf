package sequence

import (
	"time"

	"regionfast/internal/base/sleep"
	"regionfast/internal/sql/catalog"
)

// Transactions that draw under a hot row's lock take turns, and each turn is as long as its trips. So they draw too
// seldom for their sequences to count as busy, and the turns stay long. A node that has had such a call therefore wants
// a schedule at once, if other nodes draw too, and renews it in the background.

const (
	// urgentFor is long, since the queue forms again whenever it ends.
	// A node looks at its schedule every tendUrgentEvery meanwhile.
	urgentFor, tendUrgentEvery = time.Minute, 100 * time.Millisecond
)

// urgency is a sequence's latest call that was Call.Urgent. The mutex of its ordered guards it.
type urgency struct {
	at      time.Time
	table   *catalog.Table
	tending bool // a goroutine keeps the schedule
}

func (u *urgency) isRecent() bool { return !u.at.IsZero() && time.Since(u.at) < urgentFor }

// noteUrgent follows such a call.
func (q *Allocators) noteUrgent(o *ordered, c Call) {
	if q.cfg.Processes == nil || c.Pin.Locked() {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	othersDraw := o.shared || len(o.schedule.known.spans) > 0
	if !othersDraw || !o.schedule.fits(c.Pin.Snapshot(), c.Table) {
		return
	}
	if !o.urgency.tending {
		go q.tendSchedule(o)
	}
	o.urgency = urgency{at: time.Now(), table: c.Table, tending: true}
}

// tendSchedule stands in for the calls that would keep a schedule going.
func (q *Allocators) tendSchedule(o *ordered) {
	for {
		now, err := q.lease.Now(q.life())
		o.mu.Lock()
		tending := o.urgency.isRecent()
		o.urgency.tending = tending
		if tending && err == nil {
			table := o.urgency.table
			hasTurn := o.schedule.known.turnFrom(tickOf(now), table, q.self).span != nil
			q.keepSchedule(o, Call{Table: table}, now, hasTurn)
		}
		o.mu.Unlock()
		if !tending || sleep.For(q.life(), tendUrgentEvery) != nil {
			return
		}
	}
}

// calm follows a change of the catalog, after which the sequence may no longer be fit for a schedule.
func (o *ordered) calm() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.urgency.at = time.Time{}
}
