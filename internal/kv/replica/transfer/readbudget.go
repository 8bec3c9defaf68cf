package transfer

import (
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/kv/catchup"
)

// A chunk has at least one whole version, so its size is known only once it has been read. A node therefore counts the
// chunks of all its snapshots, and the more they come to, the fewer snapshots may read another:
//
//	below queuedBytes    any
//	below deepBytes      those that are first in their lines
//	below sharedBytes    those of them that have no chunk
//	beyond that          one of those for each receiver and priority, so that every flow goes on

const (
	queuedBytes, deepBytes, sharedBytes = 8 << 20, 16 << 20, 24 << 20
	// overdraftLasts is how long the others wait for a chunk that was read beyond sharedBytes to be sent. Its own turn
	// may come only after theirs.
	overdraftLasts = time.Second
)

// readBudget counts the chunks that a node has read, and has not yet sent. It is safe for concurrent use.
type readBudget struct {
	mu         sync.Mutex
	bytes      int
	overdrafts map[lane]overdraft
}

// lane is the snapshots of one priority for one node, in all shards.
type lane struct {
	to       base.NodeID
	priority catchup.Priority
}

type overdraft struct {
	of    *readAhead
	until time.Duration
}

// allows reports whether a snapshot may read another chunk. The caller holds the mutex of that snapshot's reader.
func (b *readBudget) allows(a *readAhead, now time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case !a.first:
		return b.bytes < queuedBytes
	case len(a.chunks) > 0 || a.flowIsSpent:
		return b.bytes < deepBytes
	case b.bytes < sharedBytes:
		return true
	}
	if last := b.overdrafts[a.lane]; last.of != a && now < last.until {
		return false
	} else if b.overdrafts == nil {
		b.overdrafts = map[lane]overdraft{}
	}
	b.overdrafts[a.lane] = overdraft{a, now + overdraftLasts}
	return true
}

func (b *readBudget) add(bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.bytes += bytes
}

// release follows the sending or the dropping of so many bytes of a snapshot's chunks.
func (b *readBudget) release(a *readAhead, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.bytes -= bytes
	assert.That(b.bytes >= 0, "more chunks have been released than were read")
	if b.overdrafts[a.lane].of == a {
		delete(b.overdrafts, a.lane)
	}
}
