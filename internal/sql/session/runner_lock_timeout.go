package session

import (
	"regionfast/internal/base"
	"regionfast/internal/sql/sqlerr"
)

// A provisional run may have come to a lock only by a wrong guess, so its 55P03 is not for the client. The next run finds
// out. If that comes to the same holder, it has waited for long enough, and does not get a second lock_timeout.

// lockWaits is whom a whole transaction has waited for under lock_timeout.
type lockWaits struct {
	latest    base.TxnID // in this run
	waitedOut base.TxnID // in the last run, until that timed out
}

// noteLostRun comes between two runs.
func (w *lockWaits) noteLostRun(err error) {
	if w.latest.Time != 0 && sqlerr.From(err).Code == sqlerr.LockNotAvailable {
		w.waitedOut = w.latest
	}
	w.latest = base.TxnID{}
}

// hasWaitedOut is as in kv.LockPolicy. It is true only once, since a routine may catch the error and wait again.
func (r *runner) hasWaitedOut(holder base.TxnID) bool {
	w := &r.attempt.lockWaits
	if holder == w.waitedOut {
		*w = lockWaits{}
		return true
	}
	w.latest = holder
	return false
}
