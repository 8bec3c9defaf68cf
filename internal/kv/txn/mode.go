package txn

import (
	"regionfast/internal/base/assert"
	"regionfast/internal/kv"
	"regionfast/internal/kv/run"
)

// A transaction's run.Mode says where its rows come from, and so what its commit must check. Speculation is only an
// offer, so a transaction begins without it. If it takes the offer up, at the first read that needs a trip, it moves to
// the right, and it never moves back:
//
//	Locking   -> SpeculativeRead
//	Assuming  -> Speculative
//	Member
//
// Which timestamp it reads at is a separate matter: see view.

// firstMode returns the mode in which a transaction begins.
func firstMode(options *kv.Options) run.Mode {
	if options.Speculation != nil && options.Speculation.Member != nil {
		assert.That(options.Optimistic, "a member's run is not optimistic")
		return run.Member
	}
	return run.ModeOf(options.Optimistic, false)
}

// beginPeeking takes up the offer to speculate.
func (t *Txn) beginPeeking() {
	t.hasPeeked = true
	if !t.isMember() {
		t.mode = run.ModeOf(t.mode.Assumes(), true)
	}
}

// isLocking reports whether it is a client's transaction that reads at its snapshot, and locks what it writes.
func (t *Txn) isLocking() bool { return t.mode == run.Locking && !t.recalls }

// isMember reports whether it peeks through the writes of earlier members, and commits in a group: see member.go.
func (t *Txn) isMember() bool { return t.mode == run.Member }

// assumesAlone reports whether it leaves the checks of its inserts and deltas to its own prepares, not a group's.
func (t *Txn) assumesAlone() bool { return t.mode.Assumes() && !t.isMember() }
