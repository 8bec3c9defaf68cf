package node

import (
	"context"
	"runtime"
	"time"

	"regionfast/internal/kv/txn"
	"regionfast/internal/sql/pgwire"
)

// heapCeiling is the live heap above which a node stops its largest statements: --memory and what open transactions
// may hold besides, or half of what the system allows if that is less. The other half is for garbage and the store.
func heapCeiling(memory int64) int64 {
	return min(memory+max(memory/4, txn.UsualMemory), systemMemory()/2)
}

// memoryLimits bound what clients can make a node hold, apart from their statements.
type memoryLimits struct {
	transactions int64 // for the open ones of this node, and again for the locks that all nodes hold at it
	sessions     int
}

// divideMemory fits the limits into what the system allows the process, less the store's part of --memory.
func divideMemory(memory, system int64) memoryLimits {
	const (
		// A commit holds its rows as a request, a log entry, a record, claims and a batch of the store. With the garbage
		// between them, that was up to six times what its transaction had counted.
		commitCost = 7
		// sessionBytes is the most that an idle session keeps uncounted, in its buffers, its stack and its allowance.
		sessionBytes = 256 << 10
	)
	free := max(system-memory/8*3, minMemory)
	return memoryLimits{
		transactions: min(max(memory/4, txn.UsualMemory), free/commitCost),
		sessions:     int(min(free/2/sessionBytes, pgwire.MaxSessions)),
	}
}

// guardHeap calls relieve, with how much too large the live heap is, for as long as it is above a ceiling.
func guardHeap(ctx context.Context, ceiling int64, relieve func(excess int64) (stopped int)) {
	for sleep(ctx, 100*time.Millisecond) {
		excess := liveBytes() - ceiling
		if excess > 0 && relieve(excess) > 0 {
			sleep(ctx, 100*time.Millisecond) // for them to stop
			runtime.GC()                     // or the same reading would stop others
		}
	}
}
