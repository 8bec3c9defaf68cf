package txn

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/txn/buffer"
)

// confirmLocks asks again for the locks that a client counts on, in a commit that writes nothing. It fails if another
// transaction has one of them, or has changed its row. A row whose key is shared may change, but must still be there.
// Unlike a recheck, that needs no old version, however long the locks have been held.
func (t *Txn) confirmLocks(ctx context.Context) error {
	if queueing := t.options.Queueing; queueing == nil || !queueing.CountsOnLocks {
		return nil
	}
	changes := map[*buffer.Entry]*pendingDelta{}
	grantedAt := map[*buffer.Entry]base.Timestamp{}
	for _, g := range t.shares.granted {
		if !g.lock.Shared || g.lock.LockedAt != 0 {
			continue
		}
		changes[g.lock] = &pendingDelta{delta: &row.Delta{}, shares: true}
		if key, isKeyLock := base.RowOfKeyLock(g.lock.Key); !isKeyLock {
			grantedAt[g.lock] = g.at
		} else if e := t.buf.Entry(key); e.LockedAt == 0 && changes[e] == nil {
			changes[e] = &pendingDelta{delta: &row.Delta{}, dates: true}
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
	if len(taken) > 0 {
		return errLockLost
	} else if err != nil {
		return err
	}
	for e, p := range changes {
		if at, mustStay := grantedAt[e]; !p.granted || mustStay && p.holds.from > at {
			return errLockLost
		}
	}
	return nil
}
