package heat

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
)

const (
	// avoidFor is how long a gateway ships the transactions that come to a key, after it has seen a long queue there.
	avoidFor = 5 * time.Second
	// maxLongQueues bounds the keys that a gateway avoids. Transactions find any further queue by entering it.
	maxLongQueues = 2 * maxHotKeys
)

// LongQueues is the keys whose locks have lately had long queues.
type LongQueues struct {
	any atomic.Bool // so that the common case takes no mutex

	mu    sync.Mutex
	until map[base.Key]time.Duration
	last  time.Duration // the highest of those
}

// Add notes that a key has a long queue.
func (l *LongQueues) Add(key base.Key, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.set(key, now)
}

func (l *LongQueues) set(key base.Key, now time.Duration) {
	if l.until == nil || len(l.until) >= maxLongQueues {
		l.until = map[base.Key]time.Duration{}
	}
	l.last = now + avoidFor
	l.until[base.Key([]byte(Shortened(key)))] = l.last // a copy, which pins no long key
	l.any.Store(true)
}

// IsRecent reports whether any key has lately had a long queue.
func (l *LongQueues) IsRecent(now time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return now < l.last
}

// Any is false while no key has a long queue, and takes no mutex.
func (l *LongQueues) Any() bool { return l.any.Load() }

// Has reports whether a key has lately had a long queue.
func (l *LongQueues) Has(key base.Key, now time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now >= l.last {
		l.until = nil
		l.any.Store(false)
	}
	return now < l.until[Shortened(key)]
}

// extend takes an executor's announcement. If it has one of the keys, the queue would form again without the groups.
// The other keys are then avoided too, since whoever locks one of them holds up the groups that have it.
func (l *LongQueues) extend(hot []base.Key, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.ContainsFunc(hot, func(key base.Key) bool { return now < l.until[key] }) {
		for _, key := range hot {
			l.set(key, now)
		}
	}
}
