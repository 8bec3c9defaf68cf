package txn

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/txn/buffer"
)

// confirmLocks asks again for the locks that a client counts on, in a commit that writes nothing. It fails if another
// transaction has one of them, or has changed its row. A row whose key is shared may change as long as that lock has been
// kept. Unlike a recheck, that needs no old version, however long the locks have been held.
func (t *Txn) confirmLocks(ctx context.Context) error {
	queueing := t.options.Queueing
	if queueing == nil || !queueing.CountsOnLocks {
		return nil
	} else if queueing.LockedRows != nil {
		t.options.Catalog = queueing.LockedRows // it reads nothing more
	}
	changes := map[*buffer.Entry]*pendingDelta{}
	grantedAt := map[*buffer.Entry]base.Timestamp{} // the latest grant counts
	for _, g := range t.shares.granted {
		stored := t.rowOfLock(g.lock)
		if !g.lock.Shared || g.lock.LockedAt != 0 || stored.LockedAt != 0 {
			continue
		}
		grantedAt[g.lock] = g.at
		changes[g.lock] = &pendingDelta{delta: &row.Delta{}, shares: stored == g.lock, dates: stored != g.lock}
		if changes[stored] == nil {
			changes[stored] = &pendingDelta{delta: &row.Delta{}, dates: true}
		}
	}
	var entries []*buffer.Entry
	t.buf.Scan(func(_ base.Key, e *buffer.Entry) bool {
		if e.LockedAt != 0 || changes[e] != nil {
			entries = append(entries, e)
		}
		return true
	})
	taken, err := t.hold(ctx, entries, changes, kv.NoWait)
	if err != nil {
		return err
	}
	for e := range taken {
		if changes[e] == nil {
			return errLockLost
		}
	}
	if err := t.outwaitLastChanges(ctx, entries, changes); err != nil {
		return err
	}
	for lock, at := range grantedAt {
		mayChange := changes[lock].dates && changes[lock].granted // but not go, as a TRUNCATE takes no key's lock
		if stored := changes[t.rowOfLock(lock)]; !stored.granted || !mayChange && stored.holds.from > at {
			return errLockLost
		}
	}
	return nil
}

// outwaitLastChanges follows the first request of confirmLocks. A change that was made while a shared lock was lost may have
// been acknowledged, and yet be undecided at the leaseholder. Only a share of the row can wait for that and keep out the next.
func (t *Txn) outwaitLastChanges(ctx context.Context, asked []*buffer.Entry, changes map[*buffer.Entry]*pendingDelta) error {
	var shared, ofLostKeys []*buffer.Entry
	for _, e := range asked {
		switch stored := t.rowOfLock(e); {
		case changes[e] == nil:
		case changes[e].shares:
			shared = append(shared, e)
		case stored != e && !changes[e].granted && !changes[stored].shares:
			ofLostKeys = append(ofLostKeys, stored)
		}
	}
	for _, e := range ofLostKeys {
		changes[e] = &pendingDelta{delta: &row.Delta{}, shares: true}
	}
	if _, err := t.hold(ctx, ofLostKeys, changes, kv.NoWait); err != nil {
		return err
	}
	return t.outwaitChanges(ctx, append(shared, ofLostKeys...), changes)
}

// rowOfLock returns the entry itself, unless that is of a base.KeyLock.
func (t *Txn) rowOfLock(e *buffer.Entry) *buffer.Entry {
	if key, isKeyLock := base.RowOfKeyLock(e.Key); isKeyLock {
		return t.buf.Entry(key)
	}
	return e
}
