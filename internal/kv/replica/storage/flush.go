package storage

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/host"
	"regionfast/internal/base/latency"
	"regionfast/internal/kv/replica/config"
)

const (
	// FlushEvery paces the flushes that snapshots wait for.
	FlushEvery = 100 * time.Millisecond
	// Every fourth flush starts a compaction, so one that many waited for is followed by a longer pause.
	pausePerWaiter, maxFlushPause = 4 * time.Millisecond, 500 * time.Millisecond
	// While clients are served, a flush for a range that is only moving waits this long, or for so many others. Each
	// flush then spans all keys, and every eighth rewrites a level: see journal/balancing-load.md.
	LazyFlushAfter, lazyFlushWaiters = 4 * time.Second, 32
)

// Flusher is the task that makes the rows durable. It is safe for concurrent use.
type Flusher struct {
	cfg *config.Config

	saving    atomic.Int32 // shards that are part of the way through a checkpoint
	unflushed host.Signal
	mu        sync.Mutex
	flushed   []func()      // to call after the next flush
	flushBy   time.Duration // when the first of those can wait no longer
}

// BeginSaving has the next flush wait a little for a shard that is saving its states.
func (f *Flusher) BeginSaving() {
	f.saving.Add(1)
	latency.Checkpoint.Begin()
}

// EndSaving undoes BeginSaving.
func (f *Flusher) EndSaving() {
	f.saving.Add(-1)
	latency.Checkpoint.End()
}

// After has the flusher's task call done once every batch that is committed now is durable. The flush may be put off
// by a delay.
func (f *Flusher) After(now, delay time.Duration, done func()) {
	f.mu.Lock()
	if len(f.flushed) == 0 || now+delay < f.flushBy {
		f.flushBy = now + delay
	}
	if len(f.flushed) >= lazyFlushWaiters {
		f.flushBy = now
	}
	f.flushed = append(f.flushed, done)
	f.mu.Unlock()
	f.unflushed.Notify()
}

// flushDue returns when the next flush is wanted, or a time that is given if that is sooner.
func (f *Flusher) flushDue(latest time.Duration) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.flushed) == 0 {
		return latest
	}
	return min(f.flushBy, latest)
}

// Run flushes until ctx is done. Now and then it first calls checkpoint, which has the states saved that go with the
// rows, so that the log can be cut.
func (f *Flusher) Run(ctx context.Context, checkpoint func()) {
	h := f.cfg.Host
	pause := FlushEvery
	for next := h.Now() + f.cfg.Limits.Checkpoints; ctx.Err() == nil; f.unflushed.Wait(ctx, f.flushDue(next)-h.Now()) {
		if h.Now() < f.flushDue(next) {
			continue
		}
		if h.Now() >= next {
			next = h.Now() + f.cfg.Limits.Checkpoints
			checkpoint()
		}
		host.Sleep(ctx, h, pause) // lets the other shards join in
		for waited := 0; waited < 20 && f.saving.Load() > 0; waited++ {
			host.Sleep(ctx, h, FlushEvery)
		}
		f.mu.Lock()
		waiting := f.flushed
		f.flushed = nil
		f.mu.Unlock()
		pause = min(max(time.Duration(len(waiting))*pausePerWaiter, FlushEvery), maxFlushPause)
		if len(waiting) > 0 && ctx.Err() == nil {
			assert.NoError(f.cfg.Rows.Flush(), "flushing rows")
			f.noteFlushed()
			for _, done := range waiting {
				done()
			}
		}
	}
}
