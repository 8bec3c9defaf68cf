package feed

import (
	"slices"
	"sync"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// The LSNs of a transaction, as consumers expect them: its changes have rising ones of their own, then comes the
// commit's, and then the end, from which the consumer would resume. They count back from the end of its tick, so that a
// consumer which resumes from a change's LSN is sent that transaction again.
//
// Consumers tell changes apart by their LSNs, so no two of a slot share one. The upper half of a tick is for its own
// commit, and its last 510 changes. The lower halves are spare. A larger transaction takes the highest spare LSNs that
// no earlier one has taken:
//
//	|  B  |     |  B A  |  A, its commit  |  B  |  small, its commit  |  B  |  B, its commit  |
//
// The slot stores which are taken at its confirmed position, and every stream numbers on from there.

const (
	halfTick = kv.ChangeTick / 2
	ownLSNs  = int(halfTick) - 2
	// maxRuns keeps a slot under 2 KiB. Beyond it the oldest gap counts as taken.
	maxRuns = 32
	// maxSpares is more changes than a transaction that fits in memory has. They reach back by half a second.
	maxSpares = 1 << 28
)

// spare numbers the spare LSNs in order.
type spare int64

// sparesBelow returns the first that is above the end of a tick.
func sparesBelow(end base.Timestamp) spare { return spare(end / 2) }

func (s spare) lsn() base.Timestamp {
	return base.Timestamp(s)/halfTick*kv.ChangeTick + base.Timestamp(s)%halfTick + 1
}

// isSpare reports whether an LSN is in the lower half of its tick.
func isSpare(lsn base.Timestamp) bool { return (lsn-1)%kv.ChangeTick < halfTick }

// run is the spare LSNs from Start, and below End.
type run struct{ Start, End spare }

// runs are apart and in order. They are never modified.
type runs []run

// below returns the free spare LSN that has n free ones between itself and the end of a tick, which is above all runs.
func (r runs) below(end base.Timestamp, n int) spare {
	s := sparesBelow(end) - 1 - spare(n)
	for i := len(r) - 1; i >= 0 && s < r[i].End; i-- {
		s -= r[i].End - r[i].Start
	}
	return s
}

// with adds a run that ends at or above all the others.
func (r runs) with(last run) runs {
	for len(r) > 0 && r[len(r)-1].End >= last.Start {
		last.Start = min(last.Start, r[len(r)-1].Start)
		r = r[:len(r)-1]
	}
	r = append(slices.Clone(r), last)
	if len(r) > maxRuns {
		r[1].Start = r[0].Start
		r = r[1:]
	}
	return r
}

// large is a transaction that needs spare LSNs.
type large struct {
	end    base.Timestamp
	spares int
}

func (r runs) after(t large) runs { return r.with(run{r.below(t.end, t.spares-1), sparesBelow(t.end)}) }

// afterUnknown is for a slot that is advanced over transactions which it may have sent.
func (r runs) afterUnknown(from, to base.Timestamp) runs {
	return r.with(run{r.below(from, maxSpares), sparesBelow(to)})
}

func (t *transaction) commitLSN() base.Timestamp { return t.end - 1 }

func (t *transaction) endLSN() base.Timestamp { return t.forks.tagged(t.end) }

func (t *transaction) lsnOf(event int) base.Timestamp {
	following := t.later + len(t.events) - 1 - event
	if following < ownLSNs {
		return t.commitLSN() - 1 - base.Timestamp(following)
	}
	return t.forks.avoidTag(t.taken.below(t.end, following-ownLSNs).lsn())
}

// numbering is what a stream has given out. It is safe for concurrent use.
type numbering struct {
	forks forks // never changes

	mu       sync.Mutex
	taken    runs
	unstored []large // those that Slot.Taken may lack
}

// number is called with each transaction in order, or with its first part.
func (n *numbering) number(t *transaction) {
	t.forks = n.forks
	next := large{t.end, t.later + len(t.events) - ownLSNs}
	if next.spares <= 0 {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	t.taken = n.taken
	n.taken = n.taken.after(next)
	n.unstored = append(n.unstored, next)
}

// advance takes the runs of a slot's stored position, and returns those of a later one.
func (n *numbering) advance(taken runs, stored, confirmed base.Timestamp) runs {
	n.mu.Lock()
	defer n.mu.Unlock()
	for len(n.unstored) > 0 && n.unstored[0].end <= stored {
		n.unstored = n.unstored[1:]
	}
	for i := 0; i < len(n.unstored) && n.unstored[i].end <= confirmed; i++ {
		taken = taken.after(n.unstored[i])
	}
	return taken
}
