package txn

import (
	"cmp"
	"sync"

	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
)

const (
	// UsualMemory lets a node take a million rows with two indexes. It is the limit if Config.Memory is zero.
	UsualMemory = 1 << 30
	// freeBytes is not counted, so that small transactions never fail and never touch the shared counter.
	freeBytes = 256 << 10
	// keyOverhead is what a written or locked key costs beyond its count: its lock, its parts of the commit's request and record,
	// and the garbage that the collector allows beside them.
	keyOverhead = 2 << 10
)

// reservation is a transaction's part of the node's memory.
type reservation struct {
	reserved int64
	locked   int      // how many exclusive locks it has been granted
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
	// A statement locks its keys as it goes, and may write them only at its end.
	overhead := keyOverhead * int64(max(t.buf.WrittenKeys(), min(t.memory.locked, t.buf.Len())))
	lacking := t.takeMemory(more, overhead)
	if lacking != nil && holder != nil && holder.Reclaim(more, lacking.limit, lacking.used) {
		lacking = t.takeMemory(more, overhead)
	}
	if lacking != nil {
		return kv.ErrOutOfMemory
	}
	if holder != nil {
		holder.Took(more)
	}
	t.memory.reserved = size
	return nil
}

// shortage is a limit that a transaction has met, and how much of it is in use, apart from the bytes that it asks for.
type shortage struct {
	limit int64
	used  func() int64
}

// takeMemory takes so many bytes more, and sets the transaction's overhead, or else it changes nothing.
//
// The largest transaction is held only to the count, so that it fares as it would alone, and one of a crowd always ends.
// The others must also fit with their overheads. A limit that is below the usual one has been lowered to leave room
// for those, so they are not held against it again.
func (t *Txn) takeMemory(bytes, overhead int64) *shortage {
	c, all := t.c, &t.c.overheads
	limit := c.memoryLimit()
	all.mu.Lock()
	defer all.mu.Unlock()
	if c.memory.Load()+bytes > limit {
		return &shortage{limit, c.memory.Load}
	}
	limit = max(limit, UsualMemory)
	if !all.isLargest(t) && c.memory.Load()+bytes+all.besideLargest(t, overhead) > limit {
		return &shortage{limit, func() int64 {
			all.mu.Lock()
			defer all.mu.Unlock()
			return c.memory.Load() + all.besideLargest(t, overhead)
		}}
	}
	c.memory.Add(bytes)
	if all.of == nil {
		all.of = map[*Txn]int64{}
	}
	all.of[t] = overhead
	return nil
}

// releaseMemory gives back all that the transaction has taken.
func (t *Txn) releaseMemory() {
	if t.memory.reserved == 0 {
		return
	}
	all := &t.c.overheads
	all.mu.Lock()
	delete(all.of, t)
	t.c.memory.Add(-t.memory.reserved)
	all.mu.Unlock()
	if holder := t.options.Holder; holder != nil {
		holder.Took(-t.memory.reserved)
	}
}

// overheads is what the keys of each counted transaction cost a node, beyond their count. Its methods need mu.
type overheads struct {
	mu sync.Mutex
	of map[*Txn]int64
}

func (o *overheads) isLargest(t *Txn) bool {
	own := o.of[t]
	for _, other := range o.of {
		if other > own {
			return false
		}
	}
	return true
}

// besideLargest returns the sum of all but the largest, if one transaction had a new overhead.
func (o *overheads) besideLargest(t *Txn, overhead int64) int64 {
	sum, largest := overhead, overhead
	for other, bytes := range o.of {
		if other != t {
			sum += bytes
			largest = max(largest, bytes)
		}
	}
	return sum - largest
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
