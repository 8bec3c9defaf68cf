package feed

import (
	"errors"

	"regionfast/internal/base"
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

// joined is such a transaction.
type joined struct {
	after   base.Timestamp    // the position before it
	catalog *catalog.Replayed // as of then
	end     base.Timestamp    // zero while its events are counted
	unsent  int               // events
	begun   bool
}

var errMiscounted = errors.New("a subscription's transaction had other changes when it was read again")

// withholds reports whether a published table is withheld.
func (d *decoder) withholds() bool {
	for _, t := range d.byID {
		if t.Withholding != nil {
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
