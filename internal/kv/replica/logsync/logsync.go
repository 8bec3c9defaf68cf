// Package logsync makes a node's log durable, with one fsync for all its ranges.
//
// Shards append to the log's buffer and never wait. Whatever must follow the disk, such as a vote or an
// acknowledgement, notes how much the log had been given, and is sent once Durable has passed that:
//
//	shards --> log buffer --> Run: write, fsync --> Durable rises --> the shards that wait are woken
//
// The task also times itself, since a disk that has stalled must cost the node its leases.
package logsync

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/host"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/loop"
)

// syncEvery paces syncs. Each costs over 100 µs of CPU, so under load it pays to let them fill.
const syncEvery = time.Millisecond

// Syncer is the task that syncs a node's log. It is safe for concurrent use.
type Syncer struct {
	cfg *config.Config

	unsynced        host.Signal
	hurry           host.Signal // ends the pause between two syncs
	synced          atomic.Uint64
	syncingSince    atomic.Int64 // on the host's clock, or zero
	steppedAt       atomic.Int64 // when the last sync, or the last step of a large one, began
	syncs, syncTime atomic.Int64 // the number and total length of the syncs and steps since TakeSyncTime
}

// Init readies a syncer.
func (s *Syncer) Init(cfg *config.Config) {
	s.cfg = cfg
	s.unsynced = cfg.Host.NewSignal()
	s.hurry = cfg.Host.NewSignal()
}

// Durable returns how much of what the log counts as written is on the disk.
func (s *Syncer) Durable() uint64 { return s.synced.Load() }

// Soon asks for a sync.
func (s *Syncer) Soon() { s.unsynced.Notify() }

// Hurry ends the pause between two syncs.
func (s *Syncer) Hurry() { s.hurry.Notify() }

// Age returns how long the present sync has taken, or zero if there is none.
func (s *Syncer) Age() time.Duration { return loop.Age(s.cfg.Host, &s.syncingSince) }

// Begin notes that a sync has begun, at a time on the host's clock. Only Run calls it, or a test that stands in for
// Run.
func (s *Syncer) Begin(at time.Duration) {
	s.steppedAt.Store(int64(at))
	s.syncingSince.Store(int64(at))
}

// End is the same for its end, and reports whether it made anything durable.
func (s *Syncer) End(synced uint64) (advanced bool) {
	s.syncingSince.Store(0)
	return s.synced.Swap(synced) != synced
}

// StepAge returns how long the present sync has gone without progress. A leader that gave up its leases because a large
// entry takes long would lose that entry, and its successor would be sent it and do the same.
func (s *Syncer) StepAge() time.Duration {
	age := s.Age()
	if age == 0 {
		return 0
	}
	return min(age, s.cfg.Host.Now()-time.Duration(s.steppedAt.Load()))
}

// IsBlocked reports whether more entries would only pile up in memory.
func (s *Syncer) IsBlocked() bool {
	return s.cfg.Log.Buffered() > config.MaxStalledBytes && s.Age() > config.StalledAfter
}

// TakeSyncTime returns the mean length of the log's syncs since the last call. If none has ended, it returns the age
// of the one under way, and if there is none of those either, false.
func (s *Syncer) TakeSyncTime() (time.Duration, bool) {
	if syncs := s.syncs.Swap(0); syncs > 0 {
		return time.Duration(s.syncTime.Swap(0) / syncs), true
	}
	age := s.StepAge()
	return age, age > 0
}

// Sync waits until all that the log has been given is durable.
func (s *Syncer) Sync(ctx context.Context) error {
	for written := s.cfg.Log.Written(); s.Durable() < written; {
		s.Soon()
		if err := host.Sleep(ctx, s.cfg.Host, syncEvery); err != nil {
			return err
		}
	}
	return nil
}

// Run syncs the log until ctx is done. It tells timed how long each sync took that had something to write, and then
// calls wake, as it does after the others.
func (s *Syncer) Run(ctx context.Context, timed func(now, took time.Duration), wake func()) {
	h := s.cfg.Host
	pause := h.NewSignal()
	stepped := func() {
		now := int64(h.Now())
		s.syncTime.Add(now - s.steppedAt.Swap(now))
		s.syncs.Add(1)
	}
	for ; ctx.Err() == nil; s.unsynced.Wait(ctx, time.Second) {
		start := h.Now()
		s.Begin(start)
		synced, err := s.cfg.Log.SyncInSteps(stepped)
		for ; err != nil && !errors.Is(err, raftlog.ErrBroken) && ctx.Err() == nil; synced, err = s.cfg.Log.Sync() {
			s.cfg.Logger.Warn("cannot write the log, and will try again", "error", err)
			pause.Wait(ctx, time.Second)
		}
		if ctx.Err() != nil {
			return
		}
		assert.NoError(err, "syncing the log") // after a failed fsync, nobody knows what the disk has
		s.cfg.Synced()
		advanced := s.End(synced)
		if now := h.Now(); advanced {
			timed(now, now-start)
			stepped()
		}
		wake()
		if left := start + syncEvery - h.Now(); advanced && left > syncEvery/4 {
			s.hurry.Wait(ctx, left)
		}
	}
}
