package sql

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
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

var errLockTaken = sqlerr.New(sqlerr.AdminShutdown,
	"terminating connection because another session has taken an advisory lock that it held").
	WithHint("A node failed or stalled, and the lock was released. Connect again, and take the lock again.")

// tokenTries bounds the attempts to write a token whose outcome is unknown or is a conflict.
const tokenTries = 3

// putToken writes the token of a lock that the session has just got, or deletes the last holder's if it is nil.
func (s *Session) putToken(key base.Key, token []byte) (err error) {
	for range tokenTries {
		txn := s.engine.config.DB.Begin(kv.Options{Session: s.id})
		txn.Put(catalog.TokenKey(key), token)
		err = txn.Commit(s.env.Context)
		if !errors.Is(err, kv.ErrAmbiguous) && !errors.Is(err, kv.ErrConflict) && !errors.Is(err, kv.ErrDeadlock) {
			return err
		}
	}
	// The client's own transaction is not in doubt, and must not be told that it is.
	return fmt.Errorf("%w: the advisory lock could not be recorded (%v)", kv.ErrUnavailable, err)
}

// lockForSession takes a lock in a transaction that does nothing else, and returns its new token.
func (s *Session) lockForSession(holder kv.Txn, lock kv.Op) ([]byte, error) {
	if err := holder.Do(s.env.Context, []kv.Op{lock}); err != nil {
		return nil, err
	}
	token := row.Append(nil, row.Field{Column: 1, Kind: row.Opaque, Bytes: []byte(rand.Text())})
	return token, s.putToken(lock.Key, token)
}

// lockForTransaction takes a lock until a transaction ends.
func (s *Session) lockForTransaction(txn kv.Txn, lock kv.Op) error {
	ctx := s.env.Context
	if err := txn.Do(ctx, []kv.Op{lock}); err != nil {
		return err
	}
	// The token's row is locked only now, since a waiter must not keep it from the session that holds the lock.
	token := []kv.Op{{Kind: kv.Lock, Key: catalog.TokenKey(lock.Key)}}
	if err := txn.Do(ctx, token); err != nil || token[0].Row == nil {
		return err
	}
	// A run that speculates has no real lock, and so the session that has this token may well hold it.
	if err := s.forgoSpeculation(); err != nil {
		return err
	}
	txn.Unlock(token[0].Key)
	if err := s.putToken(lock.Key, nil); err != nil {
		return err
	}
	return txn.Do(ctx, token)
}

// unlockForTransaction gives up a lock that the session's transaction has taken itself.
func (s *Session) unlockForTransaction(key base.Key) {
	if txn := s.txn.kv; txn != nil {
		txn.Unlock(key)
		txn.Unlock(catalog.TokenKey(key))
	}
}

// holdsTokens reports whether a transaction finds the tokens of all the session's locks. kind is Get or Lock.
func (s *Session) holdsTokens(txn kv.Txn, kind kv.OpKind) (bool, error) {
	var keys []base.Key
	for key, lock := range s.advisory {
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
	if err := txn.Do(s.env.Context, ops); err != nil {
		return false, err
	}
	for i, key := range keys {
		if !bytes.Equal(ops[i].Row, s.advisory[key].token) {
			return false, nil
		}
	}
	return true, nil
}

// checkTokens comes before a statement, and fails if a lock was taken from the session before its batch arrived.
func (s *Session) checkTokens() error {
	if s.lockTaken {
		return errLockTaken
	} else if s.tokensChecked || len(s.advisory) == 0 {
		return nil
	}
	txn := s.engine.config.DB.Begin(kv.Options{})
	defer txn.Rollback()
	held, err := s.holdsTokens(txn, kv.Get)
	if err != nil {
		return err
	} else if !held {
		return s.noteLockTaken()
	}
	s.tokensChecked = true
	return nil
}

// guardTokens comes just before a commit, and makes it rely on the session's tokens if it writes.
func (s *Session) guardTokens() error {
	if s.lockTaken {
		return errLockTaken
	} else if len(s.advisory) == 0 || s.txn.outbox.Len() == 0 && (s.txn.kv == nil || s.txn.kv.Savepoint() == 0) {
		return nil
	}
	s.Txn()
	held, err := s.holdsTokens(s.txn.kv, kv.Lock)
	switch {
	case err != nil || held:
		return err
	case s.attempt.speculation.running():
		return &kv.LostSpeculation{} // the replica may not have the token yet
	}
	return s.noteLockTaken()
}

// relyOnTokens is guardTokens for a write that the session makes in a transaction apart from its own. It only reads
// the tokens, since a transaction that has taken the lock holds their rows, and may be waiting for this write.
func (s *Session) relyOnTokens(txn kv.Txn) error {
	if held, err := s.holdsTokens(txn, kv.Get); err != nil || held {
		return err
	}
	return s.noteLockTaken()
}

func (s *Session) noteLockTaken() error {
	s.lockTaken = true
	return errLockTaken
}

// releaseToken ends a session's lock, and fails unless the session has had it until now.
func (s *Session) releaseToken(key base.Key, lock *advisoryLock) error {
	ops := []kv.Op{{Kind: kv.Lock, Key: catalog.TokenKey(key)}}
	if err := lock.holder.Do(s.env.Context, ops); err != nil {
		return err
	} else if !bytes.Equal(ops[0].Row, lock.token) {
		return s.noteLockTaken()
	}
	lock.holder.Put(ops[0].Key, nil)
	if lock.holder.Commit(s.env.Context) == nil { // the lock ends either way
		lock.token = nil
	}
	return nil
}

// deleteToken deletes the token of a lock that has ended, unless the next holder has replaced it. If it fails, the next
// holder will.
func (e *Engine) deleteToken(key base.Key, token []byte) {
	_ = e.persist(tokenTries, func(ctx context.Context) error {
		txn := e.config.DB.Begin(kv.Options{})
		defer txn.Rollback()
		ops := []kv.Op{{Kind: kv.Get, Key: catalog.TokenKey(key)}}
		if err := txn.Do(ctx, ops); err != nil || !bytes.Equal(ops[0].Row, token) {
			return err
		}
		txn.Put(ops[0].Key, nil)
		return txn.Commit(ctx)
	})
}
