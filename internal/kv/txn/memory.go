package txn

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

const (
	// entryBytes is about what a key costs a transaction, apart from its bytes and its rows'.
	entryBytes = 256
	// writtenWeight is how much more a byte of a written row counts. Its commit copies it more often than an entry.
	writtenWeight = 3
	// UsualMemory lets a node take a million rows with two indexes. It is the limit if Config.Memory is zero.
	UsualMemory = 1 << 30
	// freeBytes is not counted, so that small transactions never fail and never touch the shared counter.
	freeBytes = 256 << 10
	// maxReadBytes is how much a transaction remembers of its reads one by one: about 100,000 rows.
	maxReadBytes = 32 << 20
)

// account takes the transaction's memory from what the node has for all of them. No operation may be under way.
func (t *Txn) account() error {
	if t.freshReadBytes > maxReadBytes {
		t.condense()
	}
	return t.reserve(0)
}

// reserve takes the memory of the transaction's entries, and of so many bytes of rows that are not yet in them.
func (t *Txn) reserve(arriving int) error {
	size := int64(writtenWeight*t.bytes + t.storedBytes + t.spanBytes + entryBytes*t.entries.Len() + arriving)
	if size <= t.reserved+freeBytes {
		return nil
	}
	more, holder := size-t.reserved, t.options.Holder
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
	t.reserved = size
	return nil
}

func (c *Coordinator) takeMemory(bytes int64) bool {
	if c.memory.Add(bytes) > c.memoryLimit() {
		c.memory.Add(-bytes)
		return false
	}
	return true
}

func (c *Coordinator) memoryLimit() int64 { return cmp.Or(c.cfg.Memory, UsualMemory) }

// arrivals is the rows that one call has brought so far.
type arrivals struct {
	storedBefore int // Txn.storedBytes when the call began
	bytes        int // the size of the rows
}

// countPage takes the memory for one more page of a call. A call may have only half of the node's limit, because its
// pages come faster than the collector frees the buffers that they have passed through.
func (t *Txn) countPage(rows []rpc.Row) error {
	a := &t.arrived
	for i := range rows {
		a.bytes += len(rows[i].Row)
	}
	if int64(a.bytes) > t.c.memoryLimit()/2 {
		return kv.ErrOutOfMemory
	}
	inEntries := t.storedBytes - a.storedBefore
	return t.reserve(max(a.bytes-inEntries, 0))
}

// setStored notes the row that a key was found to have.
func (t *Txn) setStored(e *entry, row []byte, written base.Timestamp) {
	t.storedBytes += len(row) - len(e.stored)
	e.stored = row
	e.written = written
}

// condense replaces what has only been read by one span for each index, so that a query of any length can stream. A
// write by another anywhere in such a span is then a conflict, which matters only if this transaction writes too.
func (t *Txn) condense() {
	var kept, scans []read
	for _, r := range t.reads {
		if e := r.entry; e == nil {
			scans = append(scans, r)
		} else if e.put || e.delta != nil || e.everWritten || e.claim != 0 || e.asked || e.absent || e.exists {
			kept = append(kept, r)
		} else {
			scans = append(scans, read{span: base.Point(e.key), only: *cmp.Or(e.only, new(row.Member))})
			t.entries.Delete(e.key)
			t.bytes = t.bytes - len(e.key)
			t.storedBytes = t.storedBytes - len(e.stored)
		}
	}
	slices.SortFunc(scans, compareScans)
	for i, r := range scans {
		last := len(kept) - 1
		if i > 0 && r.only == kept[last].only && indexOf(r.span.Start) == indexOf(kept[last].span.Start) {
			kept[last].span.End = max(kept[last].span.End, r.span.End)
		} else {
			kept = append(kept, r)
		}
	}
	t.reads = kept
	t.freshReadBytes = 0
	t.spanBytes = 0
	for _, r := range kept {
		if r.entry == nil {
			t.spanBytes += bytesOfSpan(r.span)
		}
	}
	t.statement = len(kept) // a statement that starts again can no longer take its reads back
}

// bytesOfSpan is what it costs to remember that a span was read.
func bytesOfSpan(span base.Span) int { return len(span.Start) + len(span.End) + 64 }

// indexOf returns what a key has in common with all of its index: the numbers of its space and of the index. The first
// byte of each tells its length, as package sql/catalog lays them out.
func indexOf(key base.Key) base.Key {
	end := 0
	for numbers := 0; numbers < 2 && end < len(key); numbers++ {
		switch key[end] {
		case 0xf0:
			end += 3
		case 0xf1:
			end += 5
		default:
			end++
		}
	}
	return key[:min(end, len(key))]
}
