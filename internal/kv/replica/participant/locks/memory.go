package locks

import (
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

const (
	// lockBytes is what a lock counts as, apart from its key. Gateways count as much, so a leaseholder has room for
	// whatever one gateway of its size lets through.
	lockBytes = 256
	// uncountedLocks is how many locks of a transaction in one range are left out, so that a payment never touches the
	// counter that all ranges share.
	uncountedLocks = 16
	// largeOwnerBytes is how much a transaction must hold in one range to be refused more.
	largeOwnerBytes = 256 << 10
)

// Memory counts the locks in all the tables of a node. It is safe for concurrent use.
type Memory struct {
	Limit int64 // zero for none
	used  atomic.Int64
}

// Used returns how much is counted.
func (m *Memory) Used() int64 { return m.used.Load() }

// CountIn has the table's locks counted, until StopCounting. It comes before any is held.
func (t *Table) CountIn(m *Memory) { t.memory = m }

// StopCounting is for a table that will not be used again.
func (t *Table) StopCounting() {
	for owner := range t.lockedBytes {
		t.uncount(owner)
	}
	t.memory = nil
}

// count follows a transaction's taking of a lock.
func (t *Table) count(owner base.TxnID, it *rpc.Item) {
	if t.memory == nil || len(t.owners[owner]) <= uncountedLocks {
		return
	}
	if t.lockedBytes == nil {
		t.lockedBytes = map[base.TxnID]int64{}
	}
	bytes := int64(lockBytes + len(it.Key))
	t.lockedBytes[owner] += bytes
	t.memory.used.Add(bytes)
}

func (t *Table) uncount(owner base.TxnID) {
	if bytes, counted := t.lockedBytes[owner]; counted {
		t.memory.used.Add(-bytes)
		delete(t.lockedBytes, owner)
	}
}

// HasNoRoomFor reports whether a transaction must take no more locks, because the node's are over their limit and it
// holds many of them.
func (t *Table) HasNoRoomFor(owner base.TxnID) bool {
	return t.lockedBytes[owner] > largeOwnerBytes && t.memory.Limit > 0 && t.memory.Used() > t.memory.Limit
}
