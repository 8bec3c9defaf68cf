package ordering

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retry"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// An advisory lock lives in a leaseholder's memory. It is dropped if that node fails, or takes the holder's node for
// dead, and nobody tells the holder. So a session that holds one also has a fencing token in a row:
//
//   - Whoever gets the lock replaces or deletes any token that is there, before its statement returns.
//   - The holder looks at its tokens before each batch of statements, and locks them in each commit that writes.
//   - A transaction that holds the lock has no token, but its commit relies on the row's staying empty.
//
// A session whose token is gone is ended, since that is the only way to lose a lock that PostgreSQL's clients know.

// ErrLockTaken ends a session whose token is gone.
var ErrLockTaken = sqlerr.New(sqlerr.AdminShutdown,
	"terminating connection because another session has taken an advisory lock that it held").
	WithHint("A node failed or stalled, and the lock was released. Connect again, and take the lock again.")

// tokenTries bounds the attempts to write a token whose outcome is unknown or is a conflict.
const tokenTries = 3

// putToken writes the token of a lock that the session has just got, or deletes the last holder's if it is nil.
func (l *Locks) putToken(key base.Key, token []byte) (err error) {
	for range tokenTries {
		txn := l.node.db.Begin(kv.Options{Session: l.env.ID()})
		txn.Put(catalog.TokenKey(key), token)
		err = txn.Commit(l.env.Context())
		if !errors.Is(err, kv.ErrAmbiguous) && !errors.Is(err, kv.ErrConflict) && !errors.Is(err, kv.ErrDeadlock) {
			return err
		}
	}
	// The client's own transaction is not in doubt, and must not be told that it is.
	return fmt.Errorf("%w: the advisory lock could not be recorded (%v)", kv.ErrUnavailable, err)
}

// lockForSession takes a lock in a transaction that does nothing else, and returns its new token.
func (l *Locks) lockForSession(holder kv.Txn, lock kv.Op) ([]byte, error) {
	if err := holder.Do(l.env.Context(), []kv.Op{lock}); err != nil {
		return nil, err
	}
	token := row.Append(nil, row.Field{Column: 1, Kind: row.Opaque, Bytes: []byte(rand.Text())})
	return token, l.putToken(lock.Key, token)
}

// lockForTransaction takes a lock until a transaction ends.
func (l *Locks) lockForTransaction(txn kv.Txn, lock kv.Op) error {
	ctx := l.env.Context()
	if err := txn.Do(ctx, []kv.Op{lock}); err != nil {
		return err
	}
	// The token's row is locked only now, since a waiter must not keep it from the session that holds the lock.
	token := []kv.Op{{Kind: kv.Lock, Key: catalog.TokenKey(lock.Key)}}
	if err := txn.Do(ctx, token); err != nil || token[0].Row == nil {
		return err
	}
	// A run that speculates has no real lock, and so the session that has this token may well hold it.
	if err := l.env.ForgoSpeculation(); err != nil {
		return err
	}
	txn.Unlock(token[0].Key)
	if err := l.putToken(lock.Key, nil); err != nil {
		return err
	}
	return txn.Do(ctx, token)
}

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
		if lock.token != nil {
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
func (l *Locks) RelyOnTokens(txn kv.Txn) error {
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
	ops := []kv.Op{{Kind: kv.Lock, Key: catalog.TokenKey(key)}}
	if err := lock.holder.Do(l.env.Context(), ops); err != nil {
		return err
	} else if !bytes.Equal(ops[0].Row, lock.token) {
		return l.noteLockTaken()
	}
	lock.holder.Put(ops[0].Key, nil)
	if lock.holder.Commit(l.env.Context()) == nil { // the lock ends either way
		lock.token = nil
	}
	return nil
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
