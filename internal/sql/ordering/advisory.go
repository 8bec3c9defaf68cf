package ordering

import (
	"cmp"
	"errors"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// advisoryLock is a session's hold on an advisory lock, which is the row lock of a key that no row has.
//
// One for a transaction is taken by that transaction. One for the session, or for a transaction that cannot write or
// whose snapshot must not move, is taken by a transaction of its own. See tokens.go for a lock that is lost.
type advisoryLock struct {
	holder kv.FullTxn // nil if it is the session's transaction
	count  int        // of session-level acquisitions; zero if it is held for the transaction
	token  []byte     // nil unless it is held for the session, or passToToken has been called
	// table and modes, if LOCK TABLE took it, are what that named. They too change only with the mu of its Locks held.
	table catalog.ID
	modes []int32
	// closed says that it is a table's gate, which the transaction has closed. closedBefore is the closing before that.
	closed       bool
	closedBefore base.Timestamp
	kept         bool // it is a gate that stays locked until the transaction ends: see keepGateIfPassed
}

// LockAdvisory takes a lock for the transaction or for the session. Unless it waits, it may report false.
func (l *Locks) LockAdvisory(key base.Key, forTxn, wait bool) (bool, error) {
	return l.lockAdvisory(key, forTxn, wait, kv.StandsFirm)
}

// lockAdvisory takes a courtesy too, which is only for a gate.
func (l *Locks) lockAdvisory(key base.Key, forTxn, wait bool, courtesy kv.Courtesy) (bool, error) {
	lock := l.advisory[key]
	l.env.EndDrawing()
	if !forTxn {
		if err := l.env.CannotRepeat(); err != nil {
			return false, err
		}
	}
	if lock != nil && forTxn != (lock.count == 0) { // GuardAdvisory would give up the session's hold
		return false, sqlerr.Unsupported("holding one advisory lock both for the session and for the transaction")
	}
	if lock == nil {
		if err := l.env.MakeRoomForLock(); err != nil {
			return false, err
		}
		lock = new(advisoryLock)
		op := kv.Op{Kind: kv.Lock, Key: key, Wait: kv.NoWait}
		if wait {
			op.Wait = kv.Wait
		}
		var txn kv.FullTxn
		// Another transaction would wait for ever for a gate that this one shares.
		if forTxn && !l.env.ReadOnly() && !l.env.SnapshotIsFixed() || l.passages.sharesGate(key) {
			txn = l.env.Txn()
		} else {
			lock.holder = l.node.db.Begin(kv.Options{Session: l.env.ID()})
			txn = impatient{lock.holder, l.env.LockTimeout()}
		}
		var err error
		if catalog.Gates.Contains(key) { // it has no token, since the table's other lock comes first
			txn.SetCourtesy(courtesy)
			err = txn.Do(l.env.Context(), []kv.Op{op})
			txn.SetCourtesy(kv.StandsFirm)
		} else if forTxn {
			err = l.lockForTransaction(txn, op)
		} else {
			lock.token, err = l.lockForSession(txn, op)
		}
		if err != nil {
			if lock.holder != nil {
				lock.holder.Rollback()
			} else if !errors.Is(err, kv.ErrLocked) { // it may have the lock, and be told to start again
				l.aside = append(l.aside, key)
			}
			if errors.Is(err, kv.ErrLocked) {
				return false, nil
			}
			return false, err
		}
		if own := l.env.Begun(); own != nil {
			own.NoteLock()
		}
		l.mu.Lock()
		if l.advisory == nil {
			l.advisory = map[base.Key]*advisoryLock{}
		}
		l.advisory[key] = lock
		l.mu.Unlock()
	}
	if !forTxn {
		lock.count++
	} else if !slices.Contains(l.forTxn, key) {
		l.forTxn = append(l.forTxn, key)
		if lock.holder == nil { // a statement that starts again has kept the lock, but not its claim
			l.env.Begun().WillLock(key)
		}
	}
	return true, nil
}

// GuardAdvisory comes just before the commit, and writes the key of each of the transaction's advisory locks. Should a
// lock have been lost with its leaseholder, two transactions that think they hold it then cannot both commit. The
// write also moves the next holder's snapshot past this commit. It is not made when the lock is taken, because a
// savepoint or a statement that starts again would undo it.
func (l *Locks) GuardAdvisory() error {
	if l.marks.broken != nil {
		return l.marks.broken
	}
	writes := len(l.forTxn) > 0 && l.env.Writes()
	holdsItself := func(key base.Key) bool { return l.advisory[key].holder == nil }
	if !writes && slices.ContainsFunc(l.forTxn, holdsItself) { // a report's reads need not hold at its commit
		if err := l.env.Txn().ForgetReads(l.env.Context()); err != nil {
			return err
		}
	}
	for _, key := range l.forTxn {
		if catalog.Gates.Contains(key) { // its row must stay, and the table's other lock is written
			continue
		}
		lock := l.advisory[key]
		if lock.holder == nil {
			l.env.Txn().Put(key, nil)
			continue
		}
		lock.holder.Put(key, nil)
		var err error
		if writes {
			err = l.passToToken(key, lock)
		} else {
			err = lock.holder.Commit(l.env.Context())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// KeepAdvisory releases all but the first of the transaction's advisory locks, as a return to a savepoint does.
func (l *Locks) KeepAdvisory(count int) {
	if count < l.marks.under {
		l.keepMarksUnder(l.forTxn[count:l.marks.under])
		l.marks.under = count
	}
	for len(l.forTxn) > count {
		key := l.forTxn[len(l.forTxn)-1]
		l.forTxn = l.forTxn[:len(l.forTxn)-1]
		if l.advisory[key].kept {
			continue
		}
		if l.advisory[key].holder == nil {
			l.unlockForTransaction(key)
		}
		l.endAdvisory(key)
	}
}

// SetAdvisoryAside is KeepAdvisory for a statement that starts again. The locks stay until it ends, since the next run
// most likely asks for them too, and would start again for as long as others took them in between.
func (l *Locks) SetAdvisoryAside(count int) {
	count = min(count, len(l.forTxn))
	l.aside = append(l.aside, l.forTxn[count:]...)
	l.forTxn = l.forTxn[:count]
	l.marks.under = min(l.marks.under, count)
}

// ReleaseAdvisoryAside releases the locks that only discarded runs have asked for.
func (l *Locks) ReleaseAdvisoryAside() {
	for _, key := range l.aside {
		if lock := l.advisory[key]; slices.Contains(l.forTxn, key) || lock != nil && lock.kept {
			continue
		}
		l.unlockForTransaction(key)
		if l.advisory[key] != nil {
			l.endAdvisory(key)
		}
	}
	l.aside = nil
}

// UnlockAdvisory undoes one acquisition for the session, and reports whether there was one.
func (l *Locks) UnlockAdvisory(key base.Key) (held bool, _ error) {
	lock := l.advisory[key]
	if lock == nil || lock.count == 0 {
		return false, nil
	}
	lock.count--
	return true, l.unlockIfUnused(key)
}

// UnlockAll releases the locks that are held for the session.
func (l *Locks) UnlockAll() (err error) {
	for key, lock := range l.advisory {
		if lock.count > 0 {
			lock.count = 0
			err = cmp.Or(err, l.unlockIfUnused(key))
		}
	}
	return err
}

// unlockIfUnused releases a session's lock once it has been unlocked as often as it was locked.
func (l *Locks) unlockIfUnused(key base.Key) error {
	lock := l.advisory[key]
	if lock.count > 0 {
		return nil
	}
	defer l.endAdvisory(key)
	return l.releaseToken(key, lock)
}

// DropAdvisory releases the session's locks without waiting, when it ends.
func (l *Locks) DropAdvisory() {
	for key, lock := range l.advisory {
		lock.count = 0
		l.endAdvisory(key)
	}
}

// endAdvisory releases a lock that the transaction does not hold, unless the session does.
func (l *Locks) endAdvisory(key base.Key) {
	if lock := l.advisory[key]; lock.count == 0 {
		l.mu.Lock()
		delete(l.advisory, key)
		l.mu.Unlock()
		if catalog.Gates.Contains(key) {
			delete(l.passages.locked, key)
			l.passages.drawnFor = 0 // its later draws must come through that gate
		}
		if lock.token != nil { // first, or the next holder would be told that it is still held
			l.node.endToken(key, lock.token)
		}
		if lock.holder != nil {
			lock.holder.Rollback()
		}
	}
}
