package participant

import (
	"maps"

	"regionfast/internal/base"
)

// A lock that has been lost must stay lost, since a sharer's commit and LOCK TABLE take one that is there to have been there
// throughout. But a gateway sends a Lock again if it has no answer, and the first copy may only be held up. So no copy may
// be served once a later one has been granted, here or by another leaseholder.
//
// A gateway heeds only the answer to its latest copy, which has the highest ID and was sent by the newest directory entry.
// An earlier copy was thus sent either to this lock table, which remembers what it has answered, or to an earlier one,
// which the request shows. To turn a request away is always safe, since a gateway that still wants it sends it again. After
// a change of term it does that anyway.

// lockHistory is what a leader knows of the Locks that may have been granted already.
type lockHistory struct {
	term   uint64   // the leader's
	merged uint64   // the range's generation just after its latest merge in this term, or zero
	gained base.Key // the lowest key that it has taken in by any of those merges

	// answered has the latest Lock that has been answered for each transaction, until a Tick finds it without locks.
	answered map[base.TxnID]answeredLock
	// forgotten has, for each gateway that has run in this term, the highest ID that has left answered. The transaction may
	// still be running, as its locks are also released when its gateway is only cut off.
	forgotten map[base.Process]uint64
}

type answeredLock struct {
	from base.Process
	id   uint64
}

// isLate reports whether a later copy of a Lock may have been granted.
func (h *lockHistory) isLate(q *Request) bool {
	if q.Term < h.term || q.Generation < h.merged && q.Bounds().End > h.gained {
		return true
	}
	if last := h.answered[q.Owner]; last.from == q.From && q.ID <= last.id {
		return true
	}
	// Others pass a request that waits, so this is asked only once. A release drops its own transaction's waiting copies.
	if !q.timely && q.ID <= h.forgotten[q.From] {
		return true
	}
	q.timely = true
	return false
}

func (h *lockHistory) noteMerge(start base.Key, generation uint64) {
	if h.merged == 0 || start < h.gained {
		h.gained = start
	}
	h.merged = generation
}

// noteAnswer is for a Lock that was not late.
func (h *lockHistory) noteAnswer(q *Request) {
	if h.answered == nil {
		h.answered = map[base.TxnID]answeredLock{}
	}
	h.answered[q.Owner] = answeredLock{q.From, q.ID}
}

// forgetUnless keeps only one number for all of a gateway's transactions that are not kept.
func (h *lockHistory) forgetUnless(keep func(base.TxnID) bool) {
	maps.DeleteFunc(h.answered, func(owner base.TxnID, last answeredLock) bool {
		if keep(owner) {
			return false
		}
		if h.forgotten == nil {
			h.forgotten = map[base.Process]uint64{}
		}
		h.forgotten[last.from] = max(h.forgotten[last.from], last.id)
		return true
	})
	if len(h.answered) == 0 {
		h.answered = nil // as a map never shrinks
	}
}
