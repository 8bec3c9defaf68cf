package session

import "time"

// This file is the wall clock as statements see it. PostgreSQL would not come to a message until the earlier ones of
// its transaction had their locks. Here an addition takes its lock only if the transaction reads the clock. So the time
// of a later message is its first reading. That is before it runs, if its plan is seen to ask for the time.

// beginTransactionTime gives a transaction that begins at a later message of a batch a time of its own.
func (b *batch) beginTransactionTime(at *step) {
	b.runningRequest = at.request
	if !b.s.txn.open {
		b.timeRequest()
	}
}

// timeRequest reads the wall clock, unless that has been done for the running message.
func (b *batch) timeRequest() {
	if b.timedRequest != nil && b.timedRequest != b.runningRequest {
		b.timedRequest = b.runningRequest
		b.s.env.StatementTime = b.s.engine.config.WallClock()
	}
}

// beginStatementTime leaves the time open for a statement that is a message of its own, and that follows others.
func (b *batch) beginStatementTime(at *step) {
	b.s.txn.timeIsOpen = (b.s.txn.kv != nil || b.s.txn.statements > 0) && (at.kind != stepSimple || at.alone)
}

// settleStatementTime comes before any use of statement_timestamp().
func (b *batch) settleStatementTime() error {
	if !b.s.txn.timeIsOpen {
		return nil
	}
	_, err := b.readClock()
	return err
}

// readClock is clock_timestamp(). A ledger may tell an account's latest entry by that, as it may by a serial.
func (b *batch) readClock() (time.Time, error) {
	s := b.s
	if err := b.orderByLocks(); err != nil {
		return time.Time{}, err
	}
	now := s.engine.config.WallClock()
	if s.txn.timeIsOpen {
		s.env.StatementTime = now
		s.txn.timeIsOpen = false
	}
	return now, nil
}

// orderByLocks goes with the use of anything that moves outside transactions, as the clock and a sequence's position do.
// The locks that the transaction has by now order that use among those of their other holders.
func (b *batch) orderByLocks() error {
	b.noteMark()
	if b.s.txn.kv == nil {
		return nil
	}
	return b.s.txn.kv.ReadClock(b.s.env.Context)
}

func (b *batch) noteMark() {
	s := b.s
	s.txn.tookMark = s.txn.locksRows || s.locks.TxnHasLocked()
	s.txn.markIsDue = s.txn.tookMark
	s.locks.NoteMark()
}

// confirmMark follows the reading of a sequence's position. A poller may take that as its mark and then roll back, so this
// statement is the last that can tell it of a lost lock. A speculative run is left to its commit, or to keepMarks.
func (b *batch) confirmMark() error {
	s := b.s
	if !s.txn.tookMark || s.runner.speculates() || s.runner.member != nil {
		return nil
	}
	s.txn.markIsDue = false
	s.draws.settleDraws()
	return s.locks.ConfirmMark()
}

// confirmDrawnMark follows each statement, which may have drawn a value or read the clock for a poller. A transaction that has
// written or has a key is a payment, and is spared the trip. So is one that has asked not to wait for its draws.
func (b *batch) confirmDrawnMark() error {
	s := b.s
	t := &s.txn
	if !t.markIsDue {
		return nil
	}
	t.markIsDue = false
	if t.wrote || t.key != "" || s.runner.isOneShot() || s.settings.current.UnorderedOpenDraws {
		return nil
	}
	return b.confirmMark()
}

// keepMarks comes before a client's ROLLBACK, with which many pollers end. No writer may then commit behind a mark that
// the poller has taken under its lock. Only a commit would see to that for a speculative run, so the lock must be real.
func (b *batch) keepMarks() error {
	s := b.s
	if t := &s.txn; t.failed || !t.tookMark || t.wrote && !t.readPosition {
		return nil
	} else if err := s.runner.forgoSpeculation(); err != nil {
		return err
	}
	s.draws.settleDraws() // while it has the lock, or the next holder could draw below its mark
	s.locks.KeepMarks()
	s.runner.setPolled(true)
	return nil
}
