package txn

import (
	"maps"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// Lockers is kv.Cluster.Lockers. Members of a group take no locks of their own, so each is shown with the waits of
// the recall that it waits for.
func (c *Coordinator) Lockers() (lockers []kv.Locker) {
	standsFor := c.executor.RecallSessions()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range slices.SortedFunc(maps.Keys(c.locking), base.TxnID.Compare) {
		t := c.locking[id]
		var waits []kv.LockWait
		if t.wait != nil {
			for _, share := range t.wait.shares {
				waits = append(waits, kv.LockWait{Key: []byte(share.First()), Holders: share.holders})
			}
		}
		for _, session := range standsFor[recallTxn{t}] {
			lockers = append(lockers, kv.Locker{Session: session, Waits: waits})
		}
		if standsFor[recallTxn{t}] != nil {
			waits = nil
		}
		lockers = append(lockers, kv.Locker{ID: id, Session: t.options.Session, Waits: waits})
	}
	return lockers
}
