package lease

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/directory"
)

const (
	// unleasedTimeout is how long a leader goes without a lease before it steps down.
	unleasedTimeout = 1500 * time.Millisecond
	// SlowTimeout is the same for one that has a quorum. If that is merely slow, another election would be no quicker.
	SlowTimeout = 3 * unleasedTimeout
	// transferTimeout is how long a leader waits for its transferee to be elected before it steps down.
	transferTimeout = 1500 * time.Millisecond
)

// Holder is the lease of a leader, for one term:
//
//	served: below the end   |   the next leader is elected only after the end, and writes above it
//
// Covers compares two timestamps and reads no clock, so a pause cannot make it wrong.
type Holder struct {
	end        base.Timestamp // as last worked out
	maxServed  base.Timestamp // the highest timestamp read or written
	floor      base.Timestamp // the same, without what binds only some keys. Every later write goes above it
	sublet     base.Timestamp // the end of the read leases that it has granted
	unleasedAt time.Duration  // since when there has been no lease, or zero

	transferee  directory.ReplicaID // set once a transfer has begun. The lease never resumes
	transferAt  time.Duration       // when it began
	transferred bool                // all that was served is past, so the transferee may stand
}

// NewHolder returns the state of a leader that has just been elected, and has no lease yet.
func NewHolder(now time.Duration) Holder { return Holder{unleasedAt: now} }

// Covers reports whether a timestamp is below the end of the lease. It calls supported only if the end that it knows
// is too low. That must return the highest timestamp which a quorum's promises reach.
func (h *Holder) Covers(t base.Timestamp, supported func() base.Timestamp) bool {
	if t >= h.end {
		h.end = supported()
	}
	return t < h.end
}

// End returns the end of the lease, as last worked out.
func (h *Holder) End() base.Timestamp { return h.end }

// ForgetEnd has the end worked out again, as it must be when the voters change.
func (h *Holder) ForgetEnd() { h.end = 0 }

// MaxServed returns the highest timestamp that has been read or written under this lease or an earlier one, or that
// others may read under a read lease. So it may lie a second ahead. No other lease may begin below it.
func (h *Holder) MaxServed() base.Timestamp { return max(h.maxServed, h.sublet) }

// MaxUsed is MaxServed without this leader's read leases.
func (h *Holder) MaxUsed() base.Timestamp { return h.maxServed }

// Sublet notes a read lease, whose end this lease must cover.
func (h *Holder) Sublet(until base.Timestamp) {
	assert.That(until <= h.end, "a read lease outlasts the range's own lease")
	h.sublet = max(h.sublet, until)
}

// SubletUntil returns the end of the last read lease, or zero. Every later write must go above it.
func (h *Holder) SubletUntil() base.Timestamp { return h.sublet }

// Floor returns the timestamp that every new record must be above, whatever its keys. It is at most MaxServed.
func (h *Holder) Floor() base.Timestamp { return h.floor }

// Serve raises MaxServed and Floor to at least t.
func (h *Holder) Serve(t base.Timestamp) {
	h.floor = max(h.floor, t)
	h.ServeKeys(t)
}

// ServeKeys raises only MaxServed. It is for a timestamp that binds only some keys, which the caller remembers.
func (h *Holder) ServeKeys(t base.Timestamp) { h.maxServed = max(h.maxServed, t) }

// Leased reports whether the last Tick found a lease.
func (h *Holder) Leased() bool { return h.unleasedAt == 0 }

// Transfer ends the lease in favour of a replica, which may be the holder itself in a new term. It reports false if a
// transfer has begun already.
func (h *Holder) Transfer(now time.Duration, to directory.ReplicaID) bool {
	if h.transferee != 0 {
		return false
	}
	h.transferee = to
	h.transferAt = now
	return true
}

// Transferee returns the replica that the lease is being transferred to, or zero.
func (h *Holder) Transferee() directory.ReplicaID { return h.transferee }

// Transferred reports whether the transferee may be told to stand for election.
func (h *Holder) Transferred() bool { return h.transferred }

// Leadership is a leader and its followers at the moment of a Tick.
type Leadership struct {
	Now      time.Duration
	Earliest base.Timestamp // as in Situation
	Slowness time.Duration  // likewise
	Self     directory.ReplicaID

	Supported   bool // the node can tell the time, and a live quorum is bound to this leader
	Serving     bool // it has applied all earlier terms' entries, and the lease covers the present
	FeedsQuorum bool // it only waits for a follower to catch up, which another leader would have to begin again
	Excused     bool // a failover explains why it has no lease yet
	Surrenders  bool // its node is too sick for a transfer, which takes several of its turns
}

// Verdict is what a leader must do after a Tick.
type Verdict uint8

// The verdicts.
const (
	KeepLeading Verdict = iota
	AwaitPast           // tick again once MaxServed is past
	HandOver            // tell the transferee to stand, as soon as it has the whole log
	StepDown
	StandAgain // step down, and stand for the next term
)

// Tick notices whether there is a lease, and moves a transfer on.
func (h *Holder) Tick(l Leadership) Verdict {
	if l.Supported && l.Serving {
		h.unleasedAt = 0
	} else if h.unleasedAt == 0 || l.Supported && l.FeedsQuorum {
		h.unleasedAt = l.Now
	}
	limit := unleasedTimeout + 2*l.Slowness
	if l.Supported {
		limit = SlowTimeout + 6*l.Slowness
	}
	switch {
	case l.Surrenders: // its followers are then released, and need not wait for their support to lapse
		return StepDown
	case h.unleasedAt != 0 && l.Now-h.unleasedAt > limit && !l.Excused:
		return StepDown
	case h.transferee != 0 && l.Now-h.transferAt > transferTimeout:
		return StepDown
	case h.transferee == 0 || h.transferred:
		return KeepLeading
	case !isPast(h.MaxServed(), l.Earliest):
		return AwaitPast
	case h.transferee == l.Self:
		return StandAgain
	}
	h.transferred = true
	return HandOver
}

func isPast(t, earliest base.Timestamp) bool { return t == 0 || t < earliest }
