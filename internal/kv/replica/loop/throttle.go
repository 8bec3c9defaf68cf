package loop

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// TurnsEvery is how often a shard looks at a line that is waiting for a throttle.
	TurnsEvery = 20 * time.Millisecond
	// turnsSaved is for how long a turn that was not taken still can be.
	turnsSaved = 3 * TurnsEvery
)

// Throttle gives out turns to all of a node's shards. It is safe for concurrent use.
type Throttle struct {
	Waiting atomic.Int64 // leaders, in all shards' lines

	mu     sync.Mutex
	rate   float64       // turns a second; zero is no limit
	paidTo time.Duration // when the turns taken so far are covered by the rate
}

// SetRate sets the turns a second. Zero is no limit.
func (t *Throttle) SetRate(rate float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rate = rate
}

// Ready reports whether there is a turn now.
func (t *Throttle) Ready(now time.Duration) bool { return t.Take(now, 0) }

// Limited reports whether there is a rate, as there is while the cluster serves clients.
func (t *Throttle) Limited() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.rate != 0
}

// Take reports whether there is a turn now, and if so charges some part of one.
func (t *Throttle) Take(now time.Duration, cost float64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.rate == 0 {
		return true
	}
	if now < t.paidTo {
		return false
	}
	t.paidTo = max(t.paidTo, now-turnsSaved) + time.Duration(cost/t.rate*float64(time.Second))
	return true
}
