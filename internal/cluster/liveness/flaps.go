package liveness

import "time"

// Each lapse of support is a failover of all the node's leases. One lapse says nothing of the next, and the leases go
// home at once. After a relapse the node must first keep its support for a probation, which doubles each time.
const (
	// A probation shows as degraded ranges, and so the longest bounds how soon a cluster settles after its last fault.
	firstProbation, longestProbation = 5 * time.Second, 20 * time.Second
	// relapseWithin is for how long after a probation a lapse is a relapse.
	relapseWithin = time.Minute
)

// flaps is the history of the lapses of this node's support for a peer.
type flaps struct {
	probation time.Duration // zero after a first lapse
	endsAt    time.Duration // of the last probation; zero if the support has never lapsed
	serving   bool          // that has not ended
}

// lapse notes that the support has lapsed. A lapse within a probation has cost no lease, and only starts it again.
func (f *flaps) lapse(now time.Duration) {
	switch {
	case f.serving:
	case f.endsAt != 0 && now-f.endsAt < relapseWithin:
		f.probation = min(max(2*f.probation, firstProbation), longestProbation)
	default:
		f.probation = 0
	}
	f.serving = true
	f.endsAt = now + f.probation
}

// onProbation takes whether the peer still lacks support, and reports whether it has yet to show itself steady.
func (f *flaps) onProbation(now time.Duration, unsupported bool) bool {
	if f.serving && unsupported {
		f.endsAt = now + f.probation
	} else if now >= f.endsAt {
		f.serving = false
	}
	return f.serving && f.probation > 0
}
