package sql

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// advisoryLock is a session's hold on an advisory lock, which is the row lock of a key that no row has.
//
// One for a transaction is taken by that transaction. One for the session, or for a transaction that cannot write or
// whose snapshot must not move, is taken by a transaction of its own. See tokens.go for a lock that is lost.
type advisoryLock struct {
	holder kv.Txn // nil if it is the session's transaction
	count  int    // of session-level acquisitions; zero if it is held for the transaction
	token  []byte // nil unless it is held for the session
	// table and modes, if LOCK TABLE took it, are what that named. They too change only with the session's mu held.
	table catalog.ID
	modes []int32
	// closed says that it is a table's gate, which the transaction has closed. closedBefore is the closing before that.
	closed       bool
	closedBefore base.Timestamp
	kept         bool // it is a gate that stays locked until the transaction ends: see keepGateIfPassed
}

func init() {
	for _, args := range [][]*types.Type{of(types.Int8), of(types.Int4, types.Int4)} {
		lock := func(name string, forTxn, wait bool) builtin.Func {
			result := types.Bool
			if wait {
				result = types.Void
			}
			return function(name, builtin.Volatile, result, args, func(s *Session, args []types.Value) (types.Value, error) {
				got, err := s.lockAdvisory(s.advisoryKey(args), forTxn, wait)
				if wait {
					return void, err
				}
				return types.NewBool(got), err
			})
		}
		builtin.Register(
			lock("pg_advisory_lock", false, true), lock("pg_try_advisory_lock", false, false),
			lock("pg_advisory_xact_lock", true, true), lock("pg_try_advisory_xact_lock", true, false),
			function("pg_advisory_unlock", builtin.Volatile, types.Bool, args, (*Session).unlockAdvisory),
		)
		for _, name := range []string{"pg_advisory_lock", "pg_try_advisory_lock", "pg_advisory_xact_lock", "pg_try_advisory_xact_lock", "pg_advisory_unlock"} {
			builtin.Register(builtin.Func{Name: name + "_shared", Args: args, Result: types.Bool,
				Bind: func(*builtin.Func) error { return sqlerr.Unsupported("a shared advisory lock") }})
		}
	}
	builtin.Register(function("pg_advisory_unlock_all", builtin.Volatile, types.Void, nil, func(s *Session, _ []types.Value) (types.Value, error) {
		err := s.cannotRepeat()
		if err == nil {
			err = s.unlockAll()
		}
		return void, err
	}))
}

func (s *Session) advisoryKey(args []types.Value) base.Key {
	if len(args) == 1 {
		return catalog.AdvisoryKey(s.database, args[0].Int())
	}
	return catalog.AdvisoryKey(s.database, args[0].Int(), args[1].Int())
}

func (s *Session) lockAdvisory(key base.Key, forTxn, wait bool) (bool, error) {
	t := &s.txn
	lock := s.advisory[key]
	s.endDrawing()
	if !forTxn {
		if err := s.cannotRepeat(); err != nil {
			return false, err
		}
	}
	if lock != nil && forTxn != (lock.count == 0) { // guardAdvisory would give up the session's hold
		return false, sqlerr.Unsupported("holding one advisory lock both for the session and for the transaction")
	}
	if lock == nil {
		if err := s.recountLasting(advisoryLockBytes); err != nil {
			return false, err
		}
		lock = new(advisoryLock)
		op := kv.Op{Kind: kv.Lock, Key: key, Wait: kv.NoWait}
		if wait {
			op.Wait = kv.Wait
		}
		var txn kv.Txn
		// Another transaction would wait for ever for a gate that this one shares.
		if forTxn && !t.readOnly && !t.stale && !t.exported && s.asOf() == 0 || s.passages.sharesGate(key) {
			txn = s.Txn()
		} else {
			lock.holder = s.engine.config.DB.Begin(kv.Options{Session: s.id})
			txn = impatient{lock.holder, s.settings.current.LockTimeout}
		}
		var err error
		if _, numbers := catalog.ParseAdvisoryKey(key); numbers == nil { // no session can hold a LOCK TABLE
			err = txn.Do(s.env.Context, []kv.Op{op})
		} else if forTxn {
			err = s.lockForTransaction(txn, op)
		} else {
			lock.token, err = s.lockForSession(txn, op)
		}
		if err != nil {
			if lock.holder != nil {
				lock.holder.Rollback()
			} else if !errors.Is(err, kv.ErrLocked) { // it may have the lock, and be told to start again
				t.asideLocks = append(t.asideLocks, key)
			}
			if errors.Is(err, kv.ErrLocked) {
				return false, nil
			}
			return false, err
		}
		s.mu.Lock()
		if s.advisory == nil {
			s.advisory = map[base.Key]*advisoryLock{}
		}
		s.advisory[key] = lock
		s.mu.Unlock()
	}
	if !forTxn {
		lock.count++
	} else if !slices.Contains(t.advisory, key) {
		t.advisory = append(t.advisory, key)
	}
	return true, nil
}

// guardAdvisory comes just before the commit, and writes the key of each of the transaction's advisory locks. Should a
// lock have been lost with its leaseholder, two transactions that think they hold it then cannot both commit. The
// write also moves the next holder's snapshot past this commit. It is not made when the lock is taken, because a
// savepoint or a statement that starts again would undo it.
func (s *Session) guardAdvisory() error {
	for _, key := range s.txn.advisory {
		if catalog.Gates.Contains(key) { // its row must stay, and the table's other lock is written
			continue
		}
		holder := s.advisory[key].holder
		if holder == nil {
			s.Txn().Put(key, nil)
			continue
		}
		holder.Put(key, nil)
		if err := holder.Commit(s.env.Context); err != nil {
			return err
		}
	}
	return nil
}

// keepAdvisory releases all but the first of the transaction's advisory locks, as a return to a savepoint does.
func (s *Session) keepAdvisory(count int) {
	t := &s.txn
	for len(t.advisory) > count {
		key := t.advisory[len(t.advisory)-1]
		t.advisory = t.advisory[:len(t.advisory)-1]
		if s.advisory[key].kept {
			continue
		}
		if s.advisory[key].holder == nil {
			s.unlockForTransaction(key)
		}
		s.endAdvisory(key)
	}
}

// setAdvisoryAside is keepAdvisory for a statement that starts again. The locks stay until it ends, since the next run
// most likely asks for them too, and would start again for as long as others took them in between.
func (s *Session) setAdvisoryAside(count int) {
	t := &s.txn
	count = min(count, len(t.advisory))
	t.asideLocks = append(t.asideLocks, t.advisory[count:]...)
	t.advisory = t.advisory[:count]
}

// releaseAdvisoryAside releases the locks that only discarded runs have asked for.
func (s *Session) releaseAdvisoryAside() {
	t := &s.txn
	for _, key := range t.asideLocks {
		if lock := s.advisory[key]; slices.Contains(t.advisory, key) || lock != nil && lock.kept {
			continue
		}
		s.unlockForTransaction(key)
		if s.advisory[key] != nil {
			s.endAdvisory(key)
		}
	}
	t.asideLocks = nil
}

func (s *Session) unlockAdvisory(args []types.Value) (types.Value, error) {
	if err := s.cannotRepeat(); err != nil {
		return types.Null, err
	}
	key := s.advisoryKey(args)
	lock := s.advisory[key]
	if lock == nil || lock.count == 0 {
		s.warn(sqlerr.Warning, "you don't own a lock of type ExclusiveLock")
		return types.NewBool(false), nil
	}
	lock.count--
	return types.NewBool(true), s.unlockIfUnused(key)
}

func (s *Session) unlockAll() (err error) {
	for key, lock := range s.advisory {
		if lock.count > 0 {
			lock.count = 0
			err = cmp.Or(err, s.unlockIfUnused(key))
		}
	}
	return err
}

// unlockIfUnused releases a session's lock once it has been unlocked as often as it was locked.
func (s *Session) unlockIfUnused(key base.Key) error {
	lock := s.advisory[key]
	if lock.count > 0 {
		return nil
	}
	defer s.endAdvisory(key)
	return s.releaseToken(key, lock)
}

// dropAdvisory releases the session's locks without waiting, when it ends.
func (s *Session) dropAdvisory() {
	for key, lock := range s.advisory {
		lock.count = 0
		s.endAdvisory(key)
	}
}

// endAdvisory releases a lock that the transaction does not hold, unless the session does.
func (s *Session) endAdvisory(key base.Key) {
	if lock := s.advisory[key]; lock.count == 0 {
		s.mu.Lock()
		delete(s.advisory, key)
		s.mu.Unlock()
		if catalog.Gates.Contains(key) {
			delete(s.passages.locked, key)
			s.passages.drawnFor = 0 // its later draws must come through that gate
		}
		if lock.holder != nil {
			lock.holder.Rollback()
		}
		if lock.token != nil {
			go s.engine.deleteToken(key, lock.token)
		}
	}
}

// impatient is a transaction under lock_timeout, if that is not 0. The time counts the trip to the lock too.
type impatient struct {
	kv.Txn
	timeout time.Duration
}

func (t impatient) Do(ctx context.Context, ops []kv.Op) error {
	if t.timeout == 0 || !slices.ContainsFunc(ops, func(op kv.Op) bool { return op.Kind != kv.Get }) {
		return t.Txn.Do(ctx, ops)
	}
	limited, cancel := context.WithTimeout(ctx, t.timeout)
	defer cancel()
	err := t.Txn.Do(limited, ops)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return errLockTimeout()
	}
	return err
}

func errLockTimeout() error {
	return sqlerr.New(sqlerr.LockNotAvailable, "canceling statement due to lock timeout")
}
