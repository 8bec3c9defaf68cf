package ordering

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retry"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// An advisory lock lives in a leaseholder's memory. It is dropped if that node fails, or takes the holder's node for
// dead, and nobody tells the holder. So a session that holds one also has a fencing token in a row:
//
//   - Whoever gets the lock and finds a token asks that session's node, and gives the lock back if the token is still
//     held. Otherwise it replaces or deletes the token, before its statement returns.
//   - The holder looks at its tokens before each batch of statements, and locks them in each commit that writes.
//   - A transaction that holds the lock has no token, but its commit relies on the row's staying empty. If another
//     transaction holds the lock for it, that one's commit leaves a token in the lock's place: see passToToken.
//
// A session whose token is gone is ended, since that is the only way to lose a lock that PostgreSQL's clients know.

// ErrLockTaken ends a session whose token is gone.
var ErrLockTaken = sqlerr.New(sqlerr.AdminShutdown,
	"terminating connection because another session has taken an advisory lock that it held").
	WithHint("A node failed or stalled, and the lock was released. Connect again, and take the lock again.")

const (
	// tokenTries bounds the attempts to write a token whose outcome is unknown or is a conflict.
	tokenTries = 3
	// yieldFor is how long a lock that has been given back is left to its holder, before it is asked for again.
	yieldFor = 50 * time.Millisecond
)

// errTokenHeld says that a lock which has been granted belongs to another session.
var errTokenHeld = fmt.Errorf("%w: another session holds its token", kv.ErrLocked)

// replaceToken writes the token of a lock that the session has just got, or deletes the last holder's if it is nil.
func (l *Locks) replaceToken(key base.Key, token []byte) (err error) {
	ctx := l.env.Context()
	replace := func() error {
		txn := l.node.db.Begin(kv.Options{Session: l.env.ID()})
		defer txn.Rollback()
		last := []kv.Op{{Kind: kv.Get, Key: catalog.TokenKey(key)}}
		if err := txn.Do(ctx, last); err != nil {
			return err
		} else if found := last[0].Row; found != nil && !bytes.Equal(found, token) && l.node.mayBeHeld(ctx, found) {
			return errTokenHeld
		}
		txn.Put(last[0].Key, token)
		return txn.Commit(ctx)
	}
	for range tokenTries {
		err = replace()
		if !errors.Is(err, kv.ErrAmbiguous) && !errors.Is(err, kv.ErrConflict) && !errors.Is(err, kv.ErrDeadlock) {
			return err
		}
	}
	// The client's own transaction is not in doubt, and must not be told that it is.
	return fmt.Errorf("%w: the advisory lock could not be recorded (%v)", kv.ErrUnavailable, err)
}

// lockPastTokens takes a lock and then calls claim, again and again while that fails with errTokenHeld.
func (l *Locks) lockPastTokens(txn kv.FullTxn, lock kv.Op, claim func() error) error {
	ctx := l.env.Context()
	for began := time.Now(); ; {
		if err := txn.Do(ctx, []kv.Op{lock}); err != nil {
			return err
		} else if err := claim(); err != errTokenHeld {
			return err
		}
		txn.Unlock(lock.Key)
		if lock.Wait != kv.Wait {
			return errTokenHeld
		} else if timeout := l.env.LockTimeout(); timeout > 0 && time.Since(began) > timeout {
			return ErrLockTimeout()
		} else if err := sleep.For(ctx, yieldFor); err != nil {
			return err
		}
	}
}

// lockForSession takes a lock in a transaction that does nothing else, and returns its new token.
func (l *Locks) lockForSession(holder kv.FullTxn, lock kv.Op) (token []byte, _ error) {
	err := l.lockPastTokens(holder, lock, func() error {
		token = l.node.newToken(lock.Key, l.env.ID())
		err := l.replaceToken(lock.Key, token)
		if err != nil {
			l.node.endToken(lock.Key, token)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	l.node.setWatched(token, true)
	return token, nil
}

// lockForTransaction takes a lock until a transaction ends.
func (l *Locks) lockForTransaction(txn kv.FullTxn, lock kv.Op) error {
	return l.lockPastTokens(txn, lock, func() error {
		// The token's row is locked only now, since a waiter must not keep it from the session that holds the lock.
		for range tokenTries {
			token := []kv.Op{{Kind: kv.Lock, Key: catalog.TokenKey(lock.Key)}}
			if err := txn.Do(l.env.Context(), token); err != nil || token[0].Row == nil {
				return err
			}
			// A run that speculates has no real lock, and so the session that has this token may well hold it.
			if err := l.env.ForgoSpeculation(); err != nil {
				return err
			}
			txn.Unlock(token[0].Key)
			if err := l.replaceToken(lock.Key, nil); err != nil {
				return err
			}
		}
		return errTokenHeld
	})
}

// passToToken commits the transaction that holds a lock for the session's, which is about to commit its writes. A token
// keeps others out until then, and that commit relies on it.
func (l *Locks) passToToken(key base.Key, lock *advisoryLock) error {
	ctx := l.env.Context()
	lock.token = l.node.newToken(key, l.env.ID())
	lock.holder.Put(catalog.TokenKey(key), lock.token)
	if err := lock.holder.Commit(ctx); errors.Is(err, kv.ErrAmbiguous) { // the client's own writes are not in doubt
		return errTxnLockLost
	} else if err != nil {
		return err
	}
	// Unlike a read or a lock, a test of the newest row leaves the snapshot where it is.
	isSame := row.Test{Comparison: row.Same, Operand: row.Find(lock.token, randomColumn)}
	test := []kv.Op{{Kind: kv.Delta, Key: catalog.TokenKey(key), Delta: &row.Delta{Tests: []row.Test{isSame}}}}
	if err := l.env.Txn().Do(ctx, test); err != nil || test[0].Done {
		return err
	}
	return errTxnLockLost
}

var errTxnLockLost = fmt.Errorf("%w: a lock of this transaction may have been lost", kv.ErrConflict)

// unlockForTransaction gives up a lock that the session's transaction has taken itself.
func (l *Locks) unlockForTransaction(key base.Key) {
	if txn := l.env.Begun(); txn != nil {
		txn.Unlock(key)
		txn.Unlock(catalog.TokenKey(key))
	}
}

// holdsTokens reports whether a transaction finds the tokens of all the session's locks. kind is Get or Lock.
func (l *Locks) holdsTokens(txn kv.Txn, kind kv.OpKind) (bool, error) {
	var keys []base.Key
	for key, lock := range l.advisory {
		if lock.count > 0 {
			keys = append(keys, key)
		}
	}
	if keys == nil {
		return true, nil
	}
	slices.Sort(keys)
	ops := make([]kv.Op, len(keys))
	for i, key := range keys {
		ops[i] = kv.Op{Kind: kind, Key: catalog.TokenKey(key)}
	}
	if err := txn.Do(l.env.Context(), ops); err != nil {
		return false, err
	}
	for i, key := range keys {
		if !bytes.Equal(ops[i].Row, l.advisory[key].token) {
			return false, nil
		}
	}
	return true, nil
}

// CheckTokens comes before a statement, and fails if a lock was taken from the session before its batch arrived.
func (l *Locks) CheckTokens() error {
	if l.lockTaken {
		return ErrLockTaken
	} else if l.tokensChecked || len(l.advisory) == 0 {
		return nil
	}
	txn := l.node.db.Begin(kv.Options{})
	defer txn.Rollback()
	held, err := l.holdsTokens(txn, kv.Get)
	if err != nil {
		return err
	} else if !held {
		return l.noteLockTaken()
	}
	l.tokensChecked = true
	return nil
}

// GuardTokens comes just before a commit that writes, and makes it rely on the session's tokens.
func (l *Locks) GuardTokens(txn kv.Txn, speculates bool) error {
	held, err := l.holdsTokens(txn, kv.Lock)
	switch {
	case err != nil || held:
		return err
	case speculates:
		return &kv.LostSpeculation{} // the replica may not have the token yet
	}
	return l.noteLockTaken()
}

// RelyOnTokens is GuardTokens for a write that the session makes in a transaction apart from its own. It only reads
// the tokens, since a transaction that has taken the lock holds their rows, and may be waiting for this write.
func (l *Locks) RelyOnTokens(txn kv.FullTxn) error {
	if held, err := l.holdsTokens(txn, kv.Get); err != nil || held {
		return err
	}
	return l.noteLockTaken()
}

func (l *Locks) noteLockTaken() error {
	l.lockTaken = true
	return ErrLockTaken
}

// releaseToken ends a session's lock, and fails unless the session has had it until now.
func (l *Locks) releaseToken(key base.Key, lock *advisoryLock) error {
	l.node.setWatched(lock.token, false)
	ops := []kv.Op{{Kind: kv.Lock, Key: catalog.TokenKey(key)}}
	if err := lock.holder.Do(l.env.Context(), ops); err != nil {
		return err
	} else if !bytes.Equal(ops[0].Row, lock.token) {
		return l.noteLockTaken()
	}
	lock.holder.Put(ops[0].Key, nil)
	if lock.holder.Commit(l.env.Context()) == nil { // the lock ends either way
		l.node.forgetToken(lock.token)
		lock.token = nil
	}
	return nil
}

// endToken gives up a token whose row may have been written.
func (n *Node) endToken(key base.Key, token []byte) {
	n.forgetToken(token)
	go n.deleteToken(key, token)
}

// deleteToken deletes the token of a lock that has ended, unless the next holder has replaced it. If it fails, the next
// holder will.
func (n *Node) deleteToken(key base.Key, token []byte) {
	_ = retry.UpTo(n.life(), tokenTries, func(ctx context.Context) error {
		txn := n.db.Begin(kv.Options{})
		defer txn.Rollback()
		ops := []kv.Op{{Kind: kv.Get, Key: catalog.TokenKey(key)}}
		if err := txn.Do(ctx, ops); err != nil || !bytes.Equal(ops[0].Row, token) {
			return err
		}
		txn.Put(ops[0].Key, nil)
		return txn.Commit(ctx)
	})
}
