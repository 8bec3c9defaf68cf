package txn

import (
	"cmp"

	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
)

const (
	// UsualMemory lets a node take a million rows with two indexes. It is the limit if Config.Memory is zero.
	UsualMemory = 1 << 30
	// freeBytes is not counted, so that small transactions never fail and never touch the shared counter.
	freeBytes = 256 << 10
)

// reservation is a transaction's part of the node's memory.
type reservation struct {
	reserved int64
	arrived  arrivals // the rows of the Get or Lock that is under way
}

// account takes the transaction's memory from what the node has for all of them. No operation may be under way.
func (t *Txn) account() error {
	t.buf.LimitReads()
	return t.reserve(0)
}

// reserve takes the memory of the transaction's entries, and of so many bytes of rows that are not yet in them.
func (t *Txn) reserve(arriving int) error {
	size := int64(t.buf.Memory() + arriving)
	if size <= t.memory.reserved+freeBytes {
		return nil
	}
	more, holder := size-t.memory.reserved, t.options.Holder
	taken := t.c.takeMemory(more)
	if !taken && holder != nil && holder.Reclaim(more, t.c.memoryLimit(), t.c.memory.Load) {
		taken = t.c.takeMemory(more)
	}
	if !taken {
		return kv.ErrOutOfMemory
	}
	if holder != nil {
		holder.Took(more)
	}
	t.memory.reserved = size
	return nil
}

func (c *Coordinator) takeMemory(bytes int64) bool {
	if c.memory.Add(bytes) > c.memoryLimit() {
		c.memory.Add(-bytes)
		return false
	}
	return true
}

// SetMemory replaces Config.Memory.
func (c *Coordinator) SetMemory(bytes int64) { c.laterLimit.Store(bytes) }

func (c *Coordinator) memoryLimit() int64 {
	return cmp.Or(c.laterLimit.Load(), c.cfg.Memory, UsualMemory)
}

// arrivals is the rows that one call has brought so far.
type arrivals struct {
	storedBefore int // buffer.Set.StoredBytes when the call began
	bytes        int // the size of the rows
}

// countPage takes the memory for one more page of a call. A call may have only half of the node's limit, because its
// pages come faster than the collector frees the buffers that they have passed through.
func (t *Txn) countPage(rows []rpc.Row) error {
	a := &t.memory.arrived
	for i := range rows {
		a.bytes += len(rows[i].Row)
	}
	if int64(a.bytes) > t.c.memoryLimit()/2 {
		return kv.ErrOutOfMemory
	}
	inEntries := t.buf.StoredBytes() - a.storedBefore
	return t.reserve(max(a.bytes-inEntries, 0))
}
