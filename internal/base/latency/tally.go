package latency

import (
	"maps"
	"sync"
	"time"

	"regionfast/internal/base"
)

// Slow is the time from which a statement counts as slow. A commit between the farthest regions takes 153 ms.
const Slow = 200 * time.Millisecond

// mostNodes bounds the nodes that a Tally names, and so a node's metrics. Another takes the place of the one that was
// last waited for longest ago.
const mostNodes = 64

// Sums is what slow statements have waited for.
type Sums struct {
	Spent  [Stages]time.Duration
	ByNode map[base.NodeID]uint64 // how many had their longest wait at each node, with zero for this one
	Count  uint64
}

// Tally adds up the waits of a node's slow statements. It is safe for concurrent use.
type Tally struct {
	mu     sync.Mutex
	sums   Sums
	lastAt map[base.NodeID]uint64 // the count, when each node was last named
}

// Add counts a slow statement.
func (t *Tally) Add(waits Waits) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lastAt == nil {
		t.lastAt = map[base.NodeID]uint64{}
		t.sums.ByNode = map[base.NodeID]uint64{}
	}
	if t.lastAt[waits.Node] == 0 && len(t.lastAt) == mostNodes {
		t.forgetOldest()
	}
	t.sums.Count++
	t.sums.ByNode[waits.Node]++
	t.lastAt[waits.Node] = t.sums.Count
	for stage, spent := range waits.Spent {
		t.sums.Spent[stage] += spent
	}
}

func (t *Tally) forgetOldest() {
	var oldest base.NodeID
	oldestAt := t.sums.Count + 1
	for node, at := range t.lastAt {
		if at < oldestAt {
			oldest, oldestAt = node, at
		}
	}
	delete(t.lastAt, oldest)
	delete(t.sums.ByNode, oldest)
}

// Read returns a copy of the sums.
func (t *Tally) Read() Sums {
	t.mu.Lock()
	defer t.mu.Unlock()
	sums := t.sums
	sums.ByNode = maps.Clone(sums.ByNode)
	return sums
}
