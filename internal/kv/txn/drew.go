package txn

import (
	"context"

	"regionfast/internal/base"
)

// A speculative run is validated by value. So it would outlast others that change a row and then put it back, as a
// payment and its refund do, and would commit after them with a lower value of a sequence:
//
//	T  sees 100, draws 5 ...................................... commits 107
//	A                      sees 100, draws 6, commits 110
//	B                      sees 110, draws 7, commits 100       the entry with the highest id says 100
//
// A run that has drawn therefore relies on the versions of the rows that it had seen, too. Its leaseholders refuse a
// version from after the reservation of its value. A member's row may rightly have a later one, by the executor's
// previous group. So the executor itself makes sure that the member has seen the last member that wrote the row,
// and that no other version lies under that group's: see group/versions.go.

// Drew is as in kv.DrawOrder. A transaction that does not speculate relies on the versions of what it has seen anyway.
func (t *Txn) Drew(sequence base.Key, behind base.Timestamp) {
	t.claims.needLocks = true
	t.drew(sequence, behind)
}

func (t *Txn) drew(sequence base.Key, behind base.Timestamp) {
	t.claims.behind = max(t.claims.behind, behind)
	t.claims.noteDraw(sequence, behind)
	t.shares.noteDraw(sequence, behind)
	t.relyOnVersions(behind)
}

// wallClock stands for the nodes' wall clocks where a sequence's key is wanted. No sequence has this key.
const wallClock base.Key = "clock"

// ReadClock is as in kv.DrawOrder. A reading is a draw that needs no reservation: whoever has committed in the past has
// read its own clock before now.
func (t *Txn) ReadClock(ctx context.Context) error {
	if !t.hasPeeked && len(t.claims.rows) == 0 && t.shares.isEmpty() {
		return nil
	}
	if err := t.holdRows(ctx, false); err != nil {
		return err
	}
	// The rows' last writers must be in the past here too, or their places would refuse this transaction. They nearly
	// always are. A member does not wait in its turn, since the executor knows its own commits.
	if !t.isMember() && len(t.claims.rows) > 0 {
		if err := t.c.committer.WaitPast(ctx, t.taskSignal(), t.newestShown()); err != nil {
			return err
		}
	}
	now, err := t.c.now(ctx)
	if err != nil {
		return err
	}
	t.claims.needLocks = true
	t.claims.noteDraw(wallClock, now.Earliest)
	t.shares.noteDraw(wallClock, now.Latest) // a mark must be above the Earliest of every earlier reading, on any node
	t.relyOnVersions(now.Earliest)
	return nil
}

func (t *Txn) relyOnVersions(behind base.Timestamp) {
	if t.hasPeeked && (!t.isMember() || !t.member.Rehearsing()) {
		t.buf.RelyOnVersions(behind)
	}
}
