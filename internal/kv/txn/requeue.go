package txn

import (
	"bytes"
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// An addition that later draws, or reads its row, goes back for the exclusive lock. Another may have taken that as a
// precaution meanwhile, and then the two wait for each other although they keep one order:
//
//	T  shares a, locks b .............................. draws, and waits for a
//	U                      locks a to add, waits for b
//
// U's client has seen nothing of a. So U turns its write back into an addition, and queues for a again, behind T.

// maxRequeues bounds how often a transaction does so. It does not help if the deadlock is over other rows.
const maxRequeues = 2

// isPrecaution reports whether a row's exclusive lock has served only for one addition, which would have commuted.
func (t *Txn) isPrecaution(use habitUse) bool {
	e := use.entry
	if use.delta == nil || e.LockedAt == 0 || !e.Put || e.Stored == nil {
		return false
	}
	unseen := !e.UsedAgain && !e.Viewed && !e.Read && !e.Shared
	undrawn := e.Claim > max(t.claims.held, t.claims.drawnUnder())
	return unseen && undrawn && use.delta.Fits(e.Stored) && bytes.Equal(e.Row, use.delta.Apply(e.Stored))
}

// requeue gives those locks up, and takes them again in the same order.
func (t *Txn) requeue(ctx context.Context) error {
	var given []*buffer.Entry
	for _, use := range t.locks.habits {
		if t.isPrecaution(use) {
			t.buf.Dematerialize(use.entry, use.delta)
			t.giveBack(use.entry.Key)
			given = append(given, use.entry)
		}
	}
	t.locks.requeues++
	lookUps := t.locks.lookUps // which are of the request that has made way
	t.locks.lookUps = nil
	defer func() { t.locks.lookUps = lookUps }()
	for i := range given {
		if _, err := t.lock(ctx, given[i:i+1], kv.Wait); err != nil {
			return err
		}
	}
	return nil
}

// A DELETE or a FOR UPDATE locks its row, and then waits for the sharers of the row's key. In PostgreSQL it holds nothing
// meanwhile, so one of those sharers can go on to update the row. Here that is a deadlock, which the waiter ends by giving
// the row back. It then takes the key's lock first, and starts its statement again.

// canYieldRowOf reports whether an awaited key is a base.KeyLock, and nothing rests on the lock of its row yet.
func (t *Txn) canYieldRowOf(awaited base.Key, request rpc.Footprint) bool {
	key, isKeyLock := base.RowOfKeyLock(awaited)
	if !isKeyLock || !t.inStatement {
		return false
	}
	e := t.buf.Entry(key)
	isLocked := e.LockedAt != 0 || slices.ContainsFunc(request.Items, func(it rpc.Item) bool { return it.Key == key })
	return isLocked && !e.Put && e.Delta == nil && !e.Shared && !e.KeepsLock()
}

// yieldRowOf returns errRestart once it has a base.KeyLock without the lock of its row.
func (t *Txn) yieldRowOf(ctx context.Context, awaited base.Key) error {
	key, _ := base.RowOfKeyLock(awaited)
	t.locks.requeues++
	t.locks.lookUps = nil // which are of the request that has made way
	t.Unlock(key)
	if _, err := t.lock(ctx, []*buffer.Entry{t.buf.Entry(awaited)}, kv.Wait); err != nil {
		return err
	}
	return errRestart
}

// goesBackFor reports whether a request is only for rows that the transaction has added to under shared locks.
func (t *Txn) goesBackFor(request rpc.Footprint) bool {
	isNew := func(it rpc.Item) bool { return t.buf.Entry(it.Key).Delta == nil }
	return t.isLocking() && !slices.ContainsFunc(request.Items, isNew)
}
