package txn

import (
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/waits"
)

// This file learns from transactions, and acts on, the predictions of kv.Habit.

const (
	// maxHabitUses bounds what one transaction teaches. A statement over more rows than this takes no turns.
	maxHabitUses = 64
	// A plain read must not hang behind an idle transaction. It stops waiting for its turn when one holder has been in
	// the way for turnTimeout, which is about twice what three statements and a commit take between the farthest
	// regions, or after maxTurnWait in all.
	turnTimeout = 1500 * time.Millisecond
	maxTurnWait = 8 * time.Second
)

// habitUse is an operation whose habit is to be told what followed.
type habitUse struct {
	habit *kv.Habit
	entry *buffer.Entry
	kind  kv.OpKind
	delta *row.Delta // of a Delta that does not return its row
}

func (t *Txn) noteHabits(ops []kv.Op) {
	if t.mode.Assumes() || !t.options.MayWrite {
		return
	}
	teaches := len(t.locks.habits)+len(ops) <= maxHabitUses
	for i := range ops {
		op := &ops[i]
		e := t.buf.Entry(op.Key)
		if op.Kind != kv.Delta || !onlyExists(op.Delta) {
			e.UsedAgain = e.Used
			e.Used = true
		}
		if !teaches || op.Habit == nil || e.Known() || e.Put { // there is nothing to choose
			continue
		}
		use := habitUse{habit: op.Habit, entry: e, kind: op.Kind}
		if op.Kind == kv.Delta && op.After == nil {
			use.delta = op.Delta
		}
		t.locks.habits = append(t.locks.habits, use)
	}
}

// noteLostRace is for a row that was read, and had changed by the time that it was locked.
func (t *Txn) noteLostRace(e *buffer.Entry) {
	for _, use := range t.locks.habits {
		if use.entry == e && use.kind == kv.Get {
			use.habit.SetContended(true)
		}
	}
	if q := t.options.Queueing; q != nil && q.OneShot && len(q.LostRows) < maxHabitUses {
		q.LostRows = append(q.LostRows, e.Key.Clone())
	}
}

// lockLostRows comes before some operations, and locks those of their rows that are among kv.Queueing.LostRows.
func (t *Txn) lockLostRows(ctx context.Context, ops []kv.Op) error {
	q := t.options.Queueing
	if q == nil || q.LostRows == nil || t.predicted.offer != nil || t.job != nil {
		return nil
	}
	var lost []*buffer.Entry
	for i := range ops {
		if op := &ops[i]; op.Kind == kv.Get && slices.Contains(q.LostRows, op.Key) {
			lost = append(lost, t.buf.Entry(op.Key))
		}
	}
	lost = slices.DeleteFunc(lost, (*buffer.Entry).Known)
	t.locks.hasHidden = t.locks.hasHidden || len(lost) > 0
	_, err := t.lock(ctx, lost, kv.Wait)
	return err
}

// confirmHiddenLocks follows a plain read. Its caller counts on all those being of one state, but lockLostRows may have
// taken some rows from under locks, which can be lost. It makes a trip only if a later row may be newer than those locks.
func (t *Txn) confirmHiddenLocks(ctx context.Context) error {
	if !t.locks.hasHidden {
		return nil
	}
	return t.makeConsistent(ctx)
}

// learnHabits is called when the transaction ends.
func (t *Txn) learnHabits() {
	for _, use := range t.locks.habits {
		if use.kind == kv.Delta {
			drew := use.entry.Claim != 0 && use.entry.Claim <= t.claims.held
			use.habit.Observe(use.entry.ReadBack || drew)
			use.habit.SetDraws(drew)
		} else {
			use.habit.Observe(use.entry.Put || use.entry.LockedAt != 0)
		}
	}
}

// predicts reports whether an operation's habit is usual, and will hear what this transaction does.
func (t *Txn) predicts(op *kv.Op) bool {
	return op.Habit != nil && op.Habit.Usual() && slices.ContainsFunc(t.locks.habits, func(use habitUse) bool {
		return use.habit == op.Habit && use.entry.Key == op.Key
	})
}

// willReadBack reports whether a Change had better take the exclusive lock.
func (t *Txn) willReadBack(op *kv.Op) bool {
	return t.predicts(op) && !(op.Habit.Draws() && t.sharesEarlierRows())
}

// sharesEarlierRows reports whether a draw would have to go back for the exclusive lock of a row. Whoever has that by
// then may be waiting for the rows that come after it, so those had better be shared too.
func (t *Txn) sharesEarlierRows() bool {
	return slices.ContainsFunc(t.claims.rows[t.claims.held:], (*buffer.Entry).OnlyAdded)
}

var errNoDrawFollows = errors.New("other transactions have shown that no draw follows")

// lockAheadOfDraw comes before an operation's exclusive lock. A later draw would go back for the locks of the rows that
// the transaction has only added to, and so take them out of the application's order. If one may follow, this takes them
// now. It stops waiting once that is known to be needless, so that a hot row does not stall after each restart.
func (t *Txn) lockAheadOfDraw(ctx context.Context) error {
	for _, use := range t.locks.habits {
		e := use.entry
		if use.kind != kv.Delta || e.Claim == 0 || !e.OnlyAdded() || !use.habit.MayDraw() {
			continue
		}
		t.locks.aheadOf = use.habit
		_, err := t.lock(ctx, []*buffer.Entry{e}, kv.Wait)
		t.locks.aheadOf = nil
		if err != nil && err != errNoDrawFollows {
			return err
		}
	}
	return nil
}

// waitsForAnotherRow reports whether an operation waits for the lock of a row that the transaction has not added to.
func (t *Txn) waitsForAnotherRow(op *kv.Op) bool {
	return op.Kind == kv.Lock && op.Wait == kv.Wait && t.buf.Entry(op.Key).Delta == nil
}

// takesTurn reports whether a Get had better wait for its turn.
func (t *Txn) takesTurn(op *kv.Op) bool { return t.predicts(op) && op.Habit.Contended() }

var errTurnStalled = errors.New("the holder of a row seems idle")

// readInTurn waits for the turn on some rows, moves the snapshot up to their newest versions, and reads them.
// Whatever it cannot read so, it leaves to be read in the ordinary way.
func (t *Txn) readInTurn(ctx context.Context, entries []*buffer.Entry) error {
	entries = slices.DeleteFunc(entries, (*buffer.Entry).NeedsNoGet)
	if len(entries) == 0 {
		return nil
	}
	snapshot, err := t.snapshotForRead(ctx)
	if err != nil {
		return err
	}
	request := rpc.Request{Kind: rpc.Lock, Time: snapshot}
	request.Footprint = buffer.Items(entries, func(e *buffer.Entry) rpc.Item {
		e.Asked = true
		return rpc.Item{Key: e.Key, Mode: rpc.Read}
	})
	rows := make([]rpc.Row, len(request.Items))
	all := validity{from: snapshot}
	limits := waiter{canWithdraw: func(base.Key) bool { return true }, check: t.turnLimits()}
	err = t.waitForLocks(ctx, request, limits, func(share rpc.Footprint, reply *rpc.Reply) {
		copy(rows[request.From(share.First()):], reply.Rows)
		for _, got := range reply.Rows {
			all.narrow(validity{from: got.Written, until: reply.Time})
		}
	})
	if err == errTurnStalled {
		for _, use := range t.locks.habits {
			use.habit.SetContended(false)
		}
	}
	if err == errTurnStalled || err == waits.ErrWithdrawn {
		t.c.cfg.Router.Post(rpc.Request{Kind: rpc.Unlock, Owner: t.owner, Footprint: request.Footprint})
		return nil
	} else if err != nil {
		t.withdraw(request.Footprint)
		return err
	}

	if all.from > t.view.snapshot && t.view.fixed {
		return nil
	} else if all.from > t.view.snapshot {
		err := t.recheck(ctx, all.from, t.readsToRecheck(), nil)
		if err == kv.ErrConflict {
			return nil // the snapshot stays, which is right if the transaction turns out not to write
		} else if err != nil {
			return err
		}
		t.view.snapshot = all.from
	}
	for i, got := range rows {
		e := t.buf.Entry(request.Items[i].Key)
		if got.Row != nil && t.view.snapshot <= all.until && e.Agrees(got.Row) {
			t.noteGot(e, got)
		}
	}
	return nil
}

// turnLimits returns a waiter's check that enforces turnTimeout and maxTurnWait.
func (t *Txn) turnLimits() func(holder base.TxnID) error {
	began := t.c.cfg.Host.Now()
	lastHolder := base.TxnID{}
	lastMoved := began
	return func(holder base.TxnID) error {
		now := t.c.cfg.Host.Now()
		if holder != lastHolder {
			lastHolder = holder
			lastMoved = now
		}
		if holder.Time != 0 && now-lastMoved > turnTimeout {
			return errTurnStalled
		} else if now-began > maxTurnWait {
			return waits.ErrWithdrawn
		}
		return nil
	}
}
