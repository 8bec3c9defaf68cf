package ordering

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// A poller takes a mark under the writers' lock, and no value up to it may commit later. But a writer that speculates has
// no real lock, and is refused only for what the poller leaves behind. A commit writes the lock's key. A lock that ends in
// any other way has its place key written instead, before it is released: see kv.DrawOrder.LeavePlaces.

// marksTimeout bounds that write. It outlasts a failover.
const marksTimeout = 15 * time.Second

// marks is what a transaction keeps of the values that it has drawn, and the clocks and positions that it has read.
type marks struct {
	under  int   // how many of forTxn it held at the latest
	broken error // why one may not hold, so that the transaction must not commit
}

// NoteMark goes with a draw, and with a reading of the clock or of a sequence's position.
func (l *Locks) NoteMark() { l.marks.under = len(l.forTxn) }

// ConfirmMark follows the reading of a sequence's position under locks. It fails unless no value up to that position can
// commit later under any of them, whatever becomes of the transaction.
func (l *Locks) ConfirmMark() error { return l.leavePlaces(l.env.Context(), l.forTxn, true) }

// KeepMarks comes before a poller's ROLLBACK. The transaction sees to the locks that it has taken itself.
func (l *Locks) KeepMarks() {
	isOwn := func(key base.Key) bool { return l.advisory[key].holder == nil }
	l.keepMarksUnder(slices.DeleteFunc(slices.Clone(l.forTxn[:l.marks.under]), isOwn))
}

// keepMarksUnder comes before the release of some locks. That may be for a statement that has been cancelled.
func (l *Locks) keepMarksUnder(keys []base.Key) {
	if len(keys) == 0 || l.marks.broken != nil {
		return
	}
	ctx, cancel := context.WithTimeout(l.node.life(), marksTimeout)
	defer cancel()
	if err := l.leavePlaces(ctx, keys, false); err != nil {
		l.marks.broken = fmt.Errorf("%w: a lock that this transaction has undone may have been lost (%v)", kv.ErrConflict, err)
	}
}

func (l *Locks) leavePlaces(ctx context.Context, keys []base.Key, goesOn bool) (err error) {
	var own, apart []base.Key
	for _, key := range keys {
		switch {
		case catalog.Gates.Contains(key): // its closing has refused those that do not share it
		case l.advisory[key].holder != nil:
			apart = append(apart, key)
		default:
			own = append(own, key)
		}
	}
	if txn := l.env.Begun(); txn != nil { // first, and even with no keys, as it outwaits the values that it has drawn
		err = txn.LeavePlaces(ctx, own, goesOn)
	}
	for _, key := range apart {
		err = cmp.Or(err, l.advisory[key].holder.LeavePlaces(ctx, []base.Key{key}, false))
	}
	if err == nil && slices.ContainsFunc(keys, catalog.Gates.Contains) {
		err = l.probeGateLocks(ctx)
	}
	return err
}
