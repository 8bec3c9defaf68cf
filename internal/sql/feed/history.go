package feed

import (
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/sql/sqlerr"
)

// If all the nodes' folders are put back to earlier copies, time runs again over the same timestamps:
//
//	------ Vouched -- copy ------- the consumer's position       the lost history
//	                    `-- cold start -- commits -------->      the new one
//
// A slot is put back with the rest, and a stream sends no position above the Vouched that it has stored. So every
// position of the lost history is above it. The protocol also lets a consumer start from a position that it was never
// sent. That is safe if there has been no cold start since the slot was last used, or if this process has issued it.

// vouch lets a stream send positions up to a timestamp, once the slot has been stored.
func (s Source) vouch(slot *Slot, through base.Timestamp) {
	if epoch := s.Cluster.ClockEpoch(); epoch != slot.Epoch {
		slot.noteFork(through)
		slot.beginEra()
		slot.Epoch = epoch
	} else if len(slot.Eras) == 0 {
		slot.beginEra()
	}
	slot.Vouched = max(slot.Vouched, through)
}

// knowsPosition reports whether a starting point is one of this history.
func (s Source) knowsPosition(slot *Slot, from, now base.Timestamp) bool {
	if from > now.Add(time.Second) || from != 0 && from == slot.Foreign { // a refused consumer keeps trying
		return false
	}
	return from <= max(slot.Vouched, slot.Confirmed) || slot.Epoch == s.Cluster.ClockEpoch() || s.Issued.has(from)
}

func errForeign(from base.Timestamp) error {
	return sqlerr.New(sqlerr.InvalidParameterValue,
		"requested starting point %s is not known to be in this cluster's history", FormatLSN(from)).
		WithDetail("It may be a position in another cluster, or from before this one's data folders were put back.").
		WithHint("Drop the slot, and start the consumer again from a new snapshot. " +
			"If you are sure of the position, move the slot there with pg_replication_slot_advance.")
}

// IssuedLSNs is the latest answers that this process has given for the current LSN. It is safe for concurrent use.
type IssuedLSNs struct {
	mu     sync.Mutex
	latest [4096]base.Timestamp // over an hour's worth, if a monitor asks every second
	next   int
}

// Add remembers an answer in place of the oldest.
func (l *IssuedLSNs) Add(lsn base.Timestamp) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.latest[l.next] = lsn
	l.next = (l.next + 1) % len(l.latest)
}

func (l *IssuedLSNs) has(lsn base.Timestamp) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Contains(l.latest[:], lsn)
}
