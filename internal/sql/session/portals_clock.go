package session

import "time"

// This file is the wall clock as statements see it. PostgreSQL would not come to a message until the earlier ones of
// its transaction had their locks. Here an addition takes its lock only if the transaction reads the clock. So the time
// of a later message is its first reading. That is before it runs, if its plan is seen to ask for the time.

// beginTransactionTime gives a transaction that begins at a later message of a batch a time of its own.
func (s *Session) beginTransactionTime(at *step) {
	s.runningRequest = at.request
	if !s.txn.open {
		s.timeRequest()
	}
}

// timeRequest reads the wall clock, unless that has been done for the running message.
func (s *Session) timeRequest() {
	if s.timedRequest != nil && s.timedRequest != s.runningRequest {
		s.timedRequest = s.runningRequest
		s.env.StatementTime = s.engine.config.WallClock()
	}
}

// beginStatementTime leaves the time open for a statement that is a message of its own, and that follows others.
func (s *Session) beginStatementTime(at *step) {
	s.txn.timeIsOpen = (s.txn.kv != nil || s.txn.statements > 0) && (at.kind != stepSimple || at.alone)
}

// settleStatementTime comes before any use of statement_timestamp().
func (s *Session) settleStatementTime() error {
	if !s.txn.timeIsOpen {
		return nil
	}
	_, err := s.readClock()
	return err
}

// readClock is clock_timestamp(). A ledger may tell an account's latest entry by that, as it may by a serial.
func (s *Session) readClock() (time.Time, error) {
	if err := s.orderByLocks(); err != nil {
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
func (s *Session) orderByLocks() error {
	s.noteMark()
	if s.txn.kv == nil {
		return nil
	}
	return s.txn.kv.ReadClock(s.env.Context)
}

func (s *Session) noteMark() {
	s.txn.tookMark = s.txn.locksRows || s.locks.TxnHasLocked()
	s.locks.NoteMark()
}

// keepMarks comes before a client's ROLLBACK, with which many pollers end. No writer may then commit behind a mark that
// the poller has taken under its lock. Only a commit would see to that for a speculative run, so the lock must be real.
func (s *Session) keepMarks() error {
	if t := &s.txn; t.failed || !t.tookMark || t.wrote && !t.readPosition {
		return nil
	} else if err := s.runner.forgoSpeculation(); err != nil {
		return err
	}
	s.settleDraws() // while it has the lock, or the next holder could draw below its mark
	s.locks.KeepMarks()
	s.runner.queueing.Polled = true
	return nil
}
