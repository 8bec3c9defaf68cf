package heat

import "sync/atomic"

// A transaction that runs on assumptions learns that its idempotency key is used from a refused prepare. By then its
// other ranges have replicated records in vain, so the repeat has cost more than the first commit did. That is the
// right bet while repeats are rare. After a failure they are not, and they come when there is least room. So a gateway
// that has lately met many used keys looks each key up before it sends any prepare, and a repeat then replicates
// nothing.
const (
	// lookUpAbove is the share of repeats from which looking up pays: a read costs about a tenth of a commit.
	lookUpAbove = wholeShare / 10
	// repeatWeight makes the share an average over about the last 64 transactions.
	repeatWeight = 64
	wholeShare   = 1 << 16
)

// Repeats is the share of recent transactions with an idempotency key that found it used, out of wholeShare.
type Repeats struct{ share atomic.Int64 }

// Note takes one more such transaction.
func (r *Repeats) Note(repeated bool) {
	var sample int64
	if repeated {
		sample = wholeShare
	}
	r.share.Add((sample - r.share.Load()) / repeatWeight)
}

// High reports whether keys are to be looked up.
func (r *Repeats) High() bool { return r.share.Load() > lookUpAbove }
