package node

import (
	"context"
	"runtime"
	"time"

	"regionfast/internal/kv/txn"
	"regionfast/internal/sql/pgwire"
)

// memoryLimits bound what clients can make a node hold.
type memoryLimits struct {
	statements   int64
	transactions int64 // for the open ones of this node, and again for the locks that all nodes hold at it
	sessions     int

	heap int64 // with its garbage, which is collected more often to stay below this
	// The node stops its largest sessions while the live heap is above ceiling, and crowds of small ones too while it
	// is above lastCeiling.
	ceiling, lastCeiling int64
}

// divideMemory fits the limits into what the system allows the process, less the store's part of --memory.
func divideMemory(memory, system int64) memoryLimits {
	const (
		// A commit holds its rows as a request, a log entry, a record, claims and a batch of the store. With the garbage
		// between them, that was up to six times what its transaction had counted. The seventh part is for statements.
		commitCost = 7
		// sessionBytes is the most that an idle session keeps uncounted, in its buffers, its stack and its allowance.
		sessionBytes = 256 << 10
	)
	// The store asks for 3/8 of --memory. Once it is full, the gaps in the C heap bring that to about half.
	free := max(system-memory/2, minMemory)
	// An eighth is left for the program, the parser and the gaps in the heap.
	heap := max(free-system/8, minMemory)
	lastCeiling := min(system/2, heap/4*3)
	return memoryLimits{
		heap:         heap,
		ceiling:      min(memory+max(memory/4, txn.UsualMemory), lastCeiling),
		lastCeiling:  lastCeiling,
		statements:   min(memory/2, free/commitCost),
		transactions: min(max(memory/4, txn.UsualMemory), free/commitCost),
		sessions:     int(min(free/2/sessionBytes, pgwire.MaxSessions)),
	}
}

// ownLimits returns the limits of this process.
func ownLimits(memory int64) memoryLimits {
	return limitsWithin(memory, systemMemory(), usableMemory())
}

func limitsWithin(memory, system, usable int64) memoryLimits {
	l := divideMemory(memory, usable)
	if usable < system { // so it is ulimit that binds
		l.leaveRoomForGaps()
	}
	return l
}

// leaveRoomForGaps is for ulimit, which also counts the pages that the heap has given back. Large commits need long
// runs of free pages, so in a heap that was full of small things, the gaps came to over half of what was in use.
func (l *memoryLimits) leaveRoomForGaps() {
	l.heap = max(l.heap/3*2, minMemory)
	l.lastCeiling = min(l.lastCeiling, l.heap/4*3)
	l.ceiling = min(l.ceiling, l.lastCeiling)
}

// fitHeap lowers a limit for the collector to what the system has room for. An eighth of garbage is always allowed.
func (l memoryLimits) fitHeap(limit, live int64) int64 { return min(limit, max(l.heap, live+live/8)) }

// reliever is the SQL engine. Each method takes how much too large the live heap is.
type reliever interface {
	Relieve(excess int64) (stopped int)
	ThinCrowds(excess int64) (stopped int)
}

// relieve stops sessions if the live heap is above a ceiling.
func (l memoryLimits) relieve(engine reliever, live int64) (stopped int) {
	if live > l.lastCeiling { // first, while the large ones still hold what they explain of it
		stopped += engine.ThinCrowds(live - l.lastCeiling)
	}
	if live > l.ceiling {
		stopped += engine.Relieve(live - l.ceiling)
	}
	return stopped
}

// limitsEvery is how often the system's limits are read again, which an operator may change while the node runs.
const limitsEvery = time.Second

// memoryLimits returns the node's limits as they are now.
func (c Config) memoryLimits() memoryLimits {
	if c.systemMemory != nil {
		return divideMemory(c.Memory, c.systemMemory())
	}
	return ownLimits(c.Memory)
}

// guardMemory watches the live heap and the system's limits until ctx ends.
func (n *node) guardMemory(ctx context.Context, m *member) {
	limits := m.firstLimits
	for readAt := time.Now(); sleep(ctx, 100*time.Millisecond); {
		if time.Since(readAt) >= limitsEvery {
			readAt = time.Now()
			limits = m.followLimits(limits, n.cfg.memoryLimits())
		}
		if limits.relieve(m.engine, liveBytes()) > 0 {
			sleep(ctx, 100*time.Millisecond) // for them to stop
			runtime.GC()                     // or the same reading would stop others
		}
	}
}

func (m *member) followLimits(before, now memoryLimits) memoryLimits {
	if now != before {
		m.engine.SetStatementMemory(now.statements)
		m.core.SetTxnMemory(now.transactions)
		m.log.Warn("the system's limit on this node's memory has changed; the store keeps its part of --memory until a restart",
			"heap_mib", now.heap>>20, "statements_mib", now.statements>>20, "transactions_mib", now.transactions>>20)
	}
	return now
}
