package txn

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// An optimistic transaction assumes that its changes pass their tests, such as a CHECK on a balance. If one does not,
// the transaction is declined in two trips, and takes no lock:
//
//	gateway --prepare--> leaseholders   one refuses, and shows the row that fails a test
//	gateway runs the statements again, speculatively, and that row makes the change fail
//	gateway --recheck--> leaseholders   the test fails at the snapshot too, and the other assumptions hold there
//
// The recheck is of the test and not of the whole row, which on a hot account would never be the same again.

// mayDeclineSpeculatively reports whether the transaction's next run could use the rows that a refusal shows.
func (t *Txn) mayDeclineSpeculatively() bool {
	offer := t.predicted.offer
	return offer != nil && len(offer.Corrections) == 0 && t.isPlain()
}

// loseToFailedTests returns the error for a prepare whose refusal has shown the rows that fail its tests.
func (t *Txn) loseToFailedTests(shown []rpc.Conflict) error {
	t.c.wrongAssumptions.Add(1)
	lost := &kv.LostSpeculation{}
	for _, conflict := range shown {
		lost.Corrections = append(lost.Corrections, kv.Pair{Key: conflict.Key, Row: conflict.Row})
	}
	return lost
}

// correction returns the row that a leaseholder has shown to an earlier run of the transaction, if any has.
func (t *Txn) correction(key base.Key) (_ []byte, found bool) {
	corrections := t.predicted.offer.Corrections
	i := slices.IndexFunc(corrections, func(p kv.Pair) bool { return p.Key == key })
	if i < 0 {
		return nil, false
	}
	return corrections[i].Row, true
}

// speculateOnCorrections starts to speculate if one of the operations changes a corrected row.
func (t *Txn) speculateOnCorrections(ctx context.Context, ops []kv.Op) error {
	if t.predicted.offer == nil || len(t.predicted.offer.Corrections) == 0 || !t.assumesAlone() {
		return nil
	}
	for i := range ops {
		if _, found := t.correction(ops[i].Key); found && ops[i].Kind == kv.Delta {
			_, err := t.speculates(ctx)
			return err
		}
	}
	return nil
}

// declineByCorrection answers a change whose tests a corrected row fails, and reports whether it has. delta is all
// that the transaction would have done to the row with that change.
func (t *Txn) declineByCorrection(op *kv.Op, e *buffer.Entry, delta *row.Delta) bool {
	if !t.hasPeeked {
		return false
	}
	shown, _ := t.correction(e.Key)
	if shown == nil || !e.Agrees(shown) || !delta.Suits(shown) || delta.Fits(shown) {
		return false
	}
	declined := pendingDelta{op: op, delta: delta, row: shown}
	declined.decline(e)
	return true
}
