package feed

import (
	"context"
	"errors"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// A subscription applies a transaction that is too large for one commit in parts, and withholds its tables meanwhile: see
// catalog.Withholding. A feed sends all that commits while a published table is withheld as one transaction:
//
//	withhold --- part --- another's commit --- part --- release
//	`------------- one transaction, which ends here ------------'
//
// That may be more than fits in memory, and its LSNs count back from its end. So the decoder goes over it twice: to count
// its events, and to send them. Until then the feed's position stays before it, and the slot keeps its history.
//
// Parts that are given up, or dropped with their table, are left out, and so are the commits that undo them. When the
// decoder learns of that, it counts anew.

// joined is such a transaction.
type joined struct {
	after   base.Timestamp    // the position before it
	catalog *catalog.Replayed // as of then
	end     base.Timestamp    // zero while its events are counted
	unsent  int               // events
	begun   bool
	// awaited is by catalog.Withholding.Whole. A transaction is awaited once a published table has taken its parts.
	awaited map[base.Timestamp]bool
	givenUp map[tableParts]bool
}

// tableParts stands for what one transaction has written to one withheld table.
type tableParts struct {
	whole base.Timestamp
	table catalog.ID
}

func partsOf(t *catalog.Table) tableParts { return tableParts{t.Withholding.Whole, t.ID} }

// join begins such a transaction.
func (d *decoder) join(after base.Timestamp, then *catalog.Replayed) {
	d.joined = &joined{after: after, catalog: then, awaited: map[base.Timestamp]bool{}, givenUp: map[tableParts]bool{}}
	d.awaitsParts()
}

// awaitsParts reports whether the joined transaction goes on. It does even if the tables have left their publications.
func (d *decoder) awaitsParts() bool {
	for _, t := range d.byID {
		if t.IsTakingParts() {
			d.joined.awaited[t.Withholding.Whole] = true
		}
	}
	return slices.ContainsFunc(d.catalog.Withheld(), func(t *catalog.Table) bool {
		return t.IsTakingParts() && d.joined.awaited[t.Withholding.Whole]
	})
}

var errMiscounted = errors.New("a subscription's transaction had other changes when it was read again")

// withholds reports whether a published table is taking parts.
func (d *decoder) withholds() bool {
	for _, t := range d.byID {
		if t.IsTakingParts() {
			return true
		}
	}
	return false
}

// emitted returns the position up to which whole transactions have been emitted.
func (d *decoder) emitted() base.Timestamp {
	switch j := d.joined; {
	case j == nil:
		return d.position
	case j.begun && j.unsent == 0:
		return j.end
	default:
		return j.after
	}
}

// joining returns an emit that takes what commits during a joined transaction for a part of that.
func (d *decoder) joining(emit func(*transaction) error) func(*transaction) error {
	return func(t *transaction) error {
		j := d.joined
		switch {
		case j == nil:
			return emit(t)
		case j.end == 0:
			j.unsent += len(t.events)
			d.working()
			return nil
		case len(t.events) > j.unsent:
			return errMiscounted
		}
		// The part counts as unsent until emit returns, or a keepalive inside the last one would give the end as reached.
		later := j.unsent - len(t.events)
		err := emit(&transaction{end: j.end, events: t.events, begun: j.begun, later: later})
		j.unsent = later
		j.begun = true
		return err
	}
}

// isGivenUp reports whether a table's changes are parts of a transaction that will not commit.
func (d *decoder) isGivenUp(t published) bool {
	return d.joined != nil && t.IsTakingParts() && d.joined.givenUp[partsOf(t.Table)]
}

// noteGivenUp is called after a tick that changes the catalog. It reports whether the decoder has gone back.
func (d *decoder) noteGivenUp(before *catalog.Snapshot) (wentBack bool) {
	j := d.joined
	for _, was := range before.Withheld() {
		t := catalog.Get[*catalog.Table](d.catalog.Snapshot, was.ID)
		mayCommit := t != nil && (t.Withholding == nil || t.IsTakingParts())
		if was.IsTakingParts() && !mayCommit && !j.givenUp[partsOf(was)] {
			j.givenUp[partsOf(was)] = true
			wentBack = true
		}
	}
	if wentBack {
		j.unsent = 0
		d.position = j.after
		d.adopt(j.catalog)
	}
	return wentBack
}

// undoesParts reports whether a commit does only that, or empties a table for a part.
// Its mark is the lowest key that a decoder reads.
func undoesParts(commit []kv.Change) bool { return catalog.UndoMarks.Contains(commit[0].Key) }

// markedTruncations returns the only events of such a commit: those for its catalog.TruncationMarks.
func (d *decoder) markedTruncations(commit []kv.Change) ([]event, error) {
	marks := map[base.Key]bool{}
	for _, mark := range prefix(commit, func(c *kv.Change) bool { return catalog.UndoMarks.Contains(c.Key) }) {
		marks[mark.Key] = true
	}
	var events []event
	for _, withheld := range d.catalog.Withheld() {
		t, isPublished := d.byID[withheld.ID]
		restarts := marks[catalog.TruncationMark(withheld.ID, true)]
		if isPublished && !d.isGivenUp(t) && (restarts || marks[catalog.TruncationMark(t.ID, false)]) {
			truncation := t.event(catalog.Truncate, nil, nil)
			truncation.restarts = restarts
			events = append(events, truncation)
		}
	}
	return d.finish(events, nil)
}

// endJoined is called after the tick that releases the last table. It reports whether the decoder has gone back.
func (d *decoder) endJoined(end base.Timestamp) (wentBack bool, _ error) {
	j := d.joined
	if j.unsent == 0 {
		d.joined = nil
		return false, nil
	} else if j.end != 0 {
		return false, errMiscounted
	}
	j.end = end
	d.position = j.after
	d.adopt(j.catalog)
	return true, nil
}

// partsSince returns a position just before such a transaction, if a given one is inside one in some database, and else
// zero. A slot must not go on from there: its consumer would get only the later parts, and no snapshot shows the others.
func (s Source) partsSince(ctx context.Context, database catalog.ID, position base.Timestamp) (base.Timestamp, error) {
	txn := s.DB.Begin(kv.Options{At: position})
	defer txn.Rollback()
	then, err := catalog.ReadForReplay(ctx, txn)
	if err != nil {
		return 0, err
	}
	for _, t := range then.Publishable(database) {
		if t.IsTakingParts() {
			return kv.FloorTick(t.Withholding.Whole), nil
		}
	}
	return 0, nil
}

// wholeUpTo returns the last position to which a slot may be advanced, up to a given one.
func (s Source) wholeUpTo(ctx context.Context, slot *Slot, position base.Timestamp) (base.Timestamp, error) {
	for position > slot.Confirmed {
		since, err := s.partsSince(ctx, slot.Database, position)
		if since == 0 {
			return position, err
		}
		position = since
	}
	return slot.Confirmed, nil
}
