package core

import (
	"time"

	"regionfast/internal/kv/admission"
)

// A sync can be slow whatever it holds, as on a disk that others share. Holding transactions back then shortens no
// wait, and the windows would stay at their smallest, with a few hundredths of what the node could commit. So if waits
// for disks have outlasted that, on idle cores, they count for less until the disks are quick again.
const (
	// slowDisksDiscount lets a commit wait some 600 ms for syncs, which still leaves it inside its client's second.
	slowDisksDiscount = 4
	// The discount begins once the smallest window has not helped for slowDisksAfter, and ends after quickDisksAfter.
	slowDisksAfter, quickDisksAfter = 500 * time.Millisecond, 2 * time.Second
)

// slowDisks is the state of that discount.
type slowDisks struct {
	discounted bool
	doubt      time.Duration // rises while the waits speak for the other state, and falls otherwise
}

// discount returns the waits by which admission is to steer. smallest says that the node's window is full, and at its least.
func (s *slowDisks) discount(waits [resources]time.Duration, smallest bool, elapsed time.Duration) [resources]time.Duration {
	slow := max(waits[disk], waits[replication]) > admission.TargetDelay/2
	idle := max(waits[cpu], waits[oneShard], waits[network]) < admission.TargetDelay/2
	contrary, limit := slow && idle && smallest, slowDisksAfter
	if s.discounted {
		contrary, limit = !slow, quickDisksAfter
	}
	if contrary {
		s.doubt += elapsed
	} else {
		s.doubt = max(s.doubt-elapsed, 0)
	}
	if s.doubt >= limit {
		*s = slowDisks{discounted: !s.discounted}
	}
	if s.discounted {
		waits[disk] /= slowDisksDiscount
		waits[replication] /= slowDisksDiscount
	}
	return waits
}
