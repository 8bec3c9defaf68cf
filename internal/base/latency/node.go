package latency

import (
	"sync/atomic"
	"time"
)

// Upkeep is work of the whole process that no client asks for, and that takes cores or the disk from those that wait.
type Upkeep uint8

// The kinds of upkeep.
const (
	Collection Upkeep = iota // of Go's garbage
	Checkpoint
	Flush
	Merge

	Upkeeps = iota
)

func (u Upkeep) String() string {
	return [Upkeeps]string{"collection", "checkpoint", "flush", "merge"}[u]
}

var upkeeps [Upkeeps]struct{ begun, ended atomic.Uint64 }

// Begin notes that some of this work has begun. Several may be under way at once.
func (u Upkeep) Begin() { upkeeps[u].begun.Add(1) }

// End undoes Begin.
func (u Upkeep) End() { upkeeps[u].ended.Add(1) }

// UpkeepWatch says which upkeep has run. It is for one task.
type UpkeepWatch struct{ ended [Upkeeps]uint64 }

// Take returns which kinds have run at any time since the last call.
func (w *UpkeepWatch) Take() (ran [Upkeeps]bool) {
	for u := range upkeeps {
		endedBefore := w.ended[u]
		w.ended[u] = upkeeps[u].ended.Load()
		ran[u] = upkeeps[u].begun.Load() > endedBefore
	}
	return ran
}

// Queue is a place where all of a node's work can wait.
type Queue uint8

// The queues.
const (
	CPU         Queue = iota // a task that is ready, for a core
	Shards                   // a request, for its shard's turn
	Sync                     // the log, for the disk
	Links                    // a message, on the way to the typical peer
	Replication              // a prepare, for the other replicas, beyond the round trip to them

	Queues = iota
)

func (q Queue) String() string {
	return [Queues]string{"cpu", "shards", "sync", "links", "replication"}[q]
}

// Delays is how long work waits in each queue.
type Delays [Queues]time.Duration
