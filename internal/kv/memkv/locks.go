package memkv

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

type lockMode uint8

const (
	shared lockMode = iota + 1
	exclusive
)

// blockers returns the transactions that keep t from a lock.
func (t *txn) blockers(key base.Key, mode lockMode) (others []*txn) {
	for holder, held := range t.db.locks[key] {
		if holder != t && (mode == exclusive || held == exclusive) {
			others = append(others, holder)
		}
	}
	return others
}

// waitsFor reports whether t waits, perhaps through others, for target.
func (t *txn) waitsFor(target *txn, seen map[*txn]bool) bool {
	if t.wantMode == 0 || seen[t] {
		return false
	}
	seen[t] = true
	for _, other := range t.blockers(t.wantKey, t.wantMode) {
		if other == target || other.waitsFor(target, seen) {
			return true
		}
	}
	return false
}

// lock takes a lock, letting go of db.mu while it waits. If it may not wait, it fails with ErrLocked.
func (t *txn) lock(ctx context.Context, key base.Key, mode lockMode, wait bool) error {
	db := t.db
	t.wantKey = key
	t.wantMode = mode
	defer func() { t.wantMode = 0 }()
	for len(t.blockers(key, mode)) > 0 {
		if !wait {
			return kv.ErrLocked
		}
		if t.waitsFor(t, map[*txn]bool{}) {
			return kv.ErrDeadlock
		}
		db.stats.Waits++
		released := db.released
		db.mu.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
		}
		db.mu.Lock()
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	if db.locks[key] == nil {
		db.locks[key] = map[*txn]lockMode{}
	}
	if db.locks[key][t] == 0 {
		t.held = append(t.held, key)
	}
	db.locks[key][t] = max(db.locks[key][t], mode)
	return nil
}

// LockedBy implements kv.RowLocks.
func (t *txn) LockedBy(_ context.Context, keys []base.Key) (map[base.Key]base.TxnID, error) {
	t.db.mu.Lock()
	defer t.db.mu.Unlock()
	holders := map[base.Key]base.TxnID{}
	for _, key := range keys {
		for _, holder := range t.blockers(key, shared) {
			holders[key] = holder.ID()
		}
	}
	return holders, nil
}

// Unlock implements kv.RowLocks.
func (t *txn) Unlock(key base.Key) {
	t.db.mu.Lock()
	defer t.db.mu.Unlock()
	for i, r := range t.reads {
		if r.span == base.Point(key) {
			t.reads[i] = read{}
		}
	}
	t.giveBack(key)
}

func (t *txn) giveBack(key base.Key) {
	delete(t.db.locks[key], t)
	close(t.db.released)
	t.db.released = make(chan struct{})
}

func (t *txn) unlockAll() {
	if len(t.held) == 0 {
		return
	}
	for _, key := range t.held {
		delete(t.db.locks[key], t)
		if len(t.db.locks[key]) == 0 {
			delete(t.db.locks, key)
		}
	}
	t.held = nil
	close(t.db.released)
	t.db.released = make(chan struct{})
}

// LoseLocks does what the death of every leaseholder would.
func (db *DB) LoseLocks() {
	db.mu.Lock()
	defer db.mu.Unlock()
	clear(db.locks)
}
