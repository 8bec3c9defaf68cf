package feed

import (
	"sync"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// Debezium stores its position with a transaction's last row, and that names the commit before. Its driver goes on to
// confirm the positions of keepalives, however long nothing happens. So a slot's restart_lsn cannot lag by a fixed time:
//
//	restart_lsn   commit   ...   rows, commit   ...   keepalive   ...   keepalive
//	              stored                                                confirmed

// restartPoints works out how far restart_lsn may move. It is safe for concurrent use.
type restartPoints struct {
	mu sync.Mutex
	// latest is of the last transaction that has been sent. A consumer that lags may never have confirmed that one, so
	// awaited stays the same until it has been confirmed.
	latest, awaited restartPoint
	safe            base.Timestamp
}

// restartPoint says that restart_lsn may be restart once end has been confirmed.
type restartPoint struct{ restart, end base.Timestamp }

func (r *restartPoints) noteSent(end base.Timestamp) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.latest = restartPoint{max(r.latest.end-kv.ChangeTick, 0), end}
}

// reached returns the restart_lsn for a confirmed position, or zero.
func (r *restartPoints) reached(confirmed base.Timestamp) base.Timestamp {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.awaited.end <= confirmed {
		r.safe = r.awaited.restart
		r.awaited = r.latest
	}
	return r.safe
}
