package admission

import (
	"time"

	"regionfast/internal/base"
)

const (
	// rememberFor is how long a refused transaction is expected back, at least. It is forgotten within twice that.
	rememberFor = 3 * time.Second
	// maxRemembered bounds each of the two maps, at some 12 MiB. Transactions beyond it lose their age when refused.
	maxRemembered = 100_000
)

// refusals remembers when each recently refused transaction first waited.
//
// Without it, every retry would draw lots again, and the unluckiest transaction would wait for as long as the whole
// backlog lasts. With it, the backlog that clients hold is served in order, as if it were a queue.
type refusals struct {
	recent, older map[uint64]refused // by fingerprint
	rotatedAt     time.Duration
}

// refused is what is known of such a transaction.
type refused struct {
	firstTry time.Duration // when it first waited, in this try or an earlier one; zero if it never has
	ranges   []base.Key    // where those of its first call start, if it has got that far
}

func (r *refusals) add(fingerprint uint64, known refused, now time.Duration) {
	r.rotate(now)
	if r.recent == nil {
		r.recent = map[uint64]refused{}
	}
	if len(r.recent) < maxRemembered {
		r.recent[fingerprint] = known
	}
}

// take returns what is known of a transaction, if anything. It forgets the transaction, so that only one of many
// identical requests inherits the age.
func (r *refusals) take(fingerprint uint64, now time.Duration) refused {
	r.rotate(now)
	for _, remembered := range []map[uint64]refused{r.recent, r.older} {
		if known, ok := remembered[fingerprint]; ok {
			delete(remembered, fingerprint)
			return known
		}
	}
	return refused{}
}

func (r *refusals) rotate(now time.Duration) {
	age := now - r.rotatedAt
	if age < rememberFor {
		return
	}
	r.older = r.recent
	if age >= 2*rememberFor {
		r.older = nil
	}
	r.recent = nil
	r.rotatedAt = now
}
