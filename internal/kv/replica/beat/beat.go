// Package beat has a busy node replicate in batches, a few milliseconds apart. It is group commit for a whole node.
//
// A wake-up, a frame and a sync each cost more CPU than the entries in them. So the messages of commits wait in the
// shards' inboxes, and one task does this at each beat:
//
//	the shards' turns --> one sync --> their acknowledgements --> one frame to each distant peer
//
// Reads, locks and pings do not wait for it. A quiet node has no beat, and takes each step as soon as it can.
//
// The beat decides only when work is done. If it is held up, by a shard that is stuck for example, the node goes back to
// taking each step at once, and the other workers and the network's own timer see to what was waiting.
package beat

import (
	"context"
	"sync/atomic"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/base/workerpool"
)

// askEvery is how often a node without a beat asks whether it should have one.
const askEvery = 200 * time.Millisecond

// Syncer syncs the log, and then calls Beat.Synced.
type Syncer interface {
	// Soon asks for a sync, and Hurry ends any pause before it.
	Soon()
	Hurry()
}

// Beat is the task that keeps a node's beat. It is safe for concurrent use.
type Beat struct {
	host    host.Host
	workers *workerpool.Pool
	syncer  Syncer

	hurry, synced host.Signal
	wantsSync     atomic.Bool
	syncs         atomic.Uint64
}

// New returns a beat, which changes nothing until Run is called.
func New(h host.Host, workers *workerpool.Pool, syncer Syncer) *Beat {
	return &Beat{host: h, workers: workers, syncer: syncer, hurry: h.NewSignal(), synced: h.NewSignal()}
}

// Sync asks for a sync of the log, with the beat if there is one.
func (b *Beat) Sync() {
	b.wantsSync.Store(true) // first, in case the beat is just stopping
	if !b.workers.HasBeat() {
		b.syncer.Soon()
	}
}

// Synced is called after each sync, once the shards that waited for it have been told.
func (b *Beat) Synced() {
	b.syncs.Add(1)
	b.synced.Notify()
}

// Hurry brings the next beat, or else the next sync, forward to now.
func (b *Beat) Hurry() {
	b.hurry.Notify()
	b.syncer.Hurry()
}

// Run keeps the beat until ctx is done.
func (b *Beat) Run(ctx context.Context, tempo host.Tempo) {
	for ctx.Err() == nil {
		period := min(tempo.Period(), host.LongestBeat)
		if period == 0 {
			b.workers.StopBeat()
			if b.wantsSync.Swap(false) {
				b.syncer.Soon()
			}
			_ = host.Sleep(ctx, b.host, askEvery) // the loop checks the context
			continue
		}
		next := b.host.Now() + period
		b.workers.Beat(ctx, period)
		if b.wantsSync.Swap(false) && b.sync(ctx, period) {
			b.workers.Beat(ctx, period/2)
		}
		tempo.EndBeat()
		b.hurry.Wait(ctx, wholeSleep(next-b.host.Now()))
	}
}

// sync starts a sync, and reports whether one has ended in time. A slow disk must not hold up the appends to others.
func (b *Beat) sync(ctx context.Context, patience time.Duration) bool {
	before := b.syncs.Load()
	giveUp := b.host.Now() + patience
	b.syncer.Hurry()
	b.syncer.Soon()
	for ; patience > 0 && ctx.Err() == nil; patience = giveUp - b.host.Now() {
		b.synced.Wait(ctx, patience)
		if b.syncs.Load() != before {
			return true
		}
	}
	return false
}

// wholeSleep rounds a pause to a little over whole milliseconds. An idle Go runtime sleeps in those, and would wake a
// second time for the remainder.
func wholeSleep(pause time.Duration) time.Duration {
	return max(pause.Round(time.Millisecond), 0) + 40*time.Microsecond
}
