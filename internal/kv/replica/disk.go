package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/host"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/loop"
)

const (
	// syncEvery paces syncs. Each costs over 100 µs of CPU, so under load it pays to let them fill.
	syncEvery = time.Millisecond
	// flushEvery paces the flushes that snapshots wait for.
	flushEvery = 100 * time.Millisecond
	// Every fourth flush starts a compaction, so one that many waited for is followed by a longer pause.
	pausePerWaiter, maxFlushPause = 4 * time.Millisecond, 500 * time.Millisecond
	// While clients are served, a flush for a range that is only moving waits this long, or for so many others. Each
	// flush then spans all keys, and every eighth rewrites a level: see journal/balancing-load.md.
	lazyFlushAfter, lazyFlushWaiters = 4 * time.Second, 32
	// keepOutcomes is how long even a finished attempt's outcome stays. Dropping it raises the floor, and a
	// prepare that is slower than this then has to be tried again.
	keepOutcomes = 3 * time.Second
)

// disk is what the tasks that wait for the disk share with the shards.
type disk struct {
	unsynced        host.Signal
	hurry           host.Signal // ends the pause between two syncs
	synced          atomic.Uint64
	syncingSince    atomic.Int64 // on the host's clock, or zero
	steppedAt       atomic.Int64 // when the last sync, or the last step of a large one, began
	syncs, syncTime atomic.Int64 // the number and total length of the syncs and steps since TakeSyncTime

	saving    atomic.Int32 // shards that are part of the way through a checkpoint
	unflushed host.Signal
	mu        sync.Mutex
	flushed   []func()      // to call after the next flush
	flushBy   time.Duration // when the first of those can wait no longer
	garbage   []garbage
}

// stored is how far the disk has got with a replica.
type stored struct {
	saved   uint64 // applied index of the last checkpoint
	durable uint64 // ... and of the last that has been flushed
	keep    uint64 // the log above this may be needed by another replica
	splitAt uint64 // index of the last split that this run applied
	unsaved bool
	gc      gcNotes
}

func (d *disk) init(h host.Host) {
	d.unsynced = h.NewSignal()
	d.hurry = h.NewSignal()
	d.unflushed = h.NewSignal()
}

// SetSurrendering makes the node count as stalled, so that its leases lapse and it stands in no election, or ends that.
func (st *Store) SetSurrendering(surrendering bool) { st.surrendering.Store(surrendering) }

// Stalled reports whether the disk, the network or anything else has held the replicas up for too long.
func (st *Store) Stalled() bool {
	for _, s := range st.shards {
		if s.loop.BusyFor() > 3*config.StalledAfter { // it may only be short of CPU, and losing its leases would make more work
			return true
		}
	}
	return st.surrendering.Load() || st.stepAge() > config.StalledAfter
}

// stepAge returns how long the present sync has gone without progress. A leader that gave up its leases because a large
// entry takes long would lose that entry, and its successor would be sent it and do the same.
func (st *Store) stepAge() time.Duration {
	age := loop.Age(st.cfg.Host, &st.disk.syncingSince)
	if age == 0 {
		return 0
	}
	return min(age, st.cfg.Host.Now()-time.Duration(st.disk.steppedAt.Load()))
}

// logIsBlocked reports whether more entries would only pile up in memory.
func (st *Store) logIsBlocked() bool {
	return st.cfg.Log.Buffered() > config.MaxStalledBytes && loop.Age(st.cfg.Host, &st.disk.syncingSince) > config.StalledAfter
}

// SyncWait returns the present sync's age, scaled to count as much as a wait in a shard. A long sync holds more.
func (st *Store) SyncWait() time.Duration { return loop.Age(st.cfg.Host, &st.disk.syncingSince) / 4 }

// ShardWait returns how long the typical shard has been at its present turn. A turn holds all that arrived during
// the last, so that is also about how long a message waits.
func (st *Store) ShardWait() time.Duration {
	var waits [len(st.shards)]time.Duration
	for i, s := range st.shards {
		waits[i] = max(s.loop.BusyFor(), s.loop.QueuedFor())
	}
	slices.Sort(waits[:])
	return waits[len(waits)*3/4-1]
}

// TakeSyncTime returns the mean length of the log's syncs since the last call. If none has ended, it returns the age
// of the one under way, and if there is none of those either, false.
func (st *Store) TakeSyncTime() (time.Duration, bool) {
	d := &st.disk
	if syncs := d.syncs.Swap(0); syncs > 0 {
		return time.Duration(d.syncTime.Swap(0) / syncs), true
	}
	age := st.stepAge()
	return age, age > 0
}

// SyncSoon starts a sync that nobody waits for.
func (st *Store) SyncSoon() { st.disk.unsynced.Notify() }

// Sync waits until all that the log has been given is durable.
func (st *Store) Sync(ctx context.Context) error {
	for written := st.cfg.Log.Written(); st.disk.synced.Load() < written; {
		st.disk.unsynced.Notify()
		if err := host.Sleep(ctx, st.cfg.Host, syncEvery); err != nil {
			return err
		}
	}
	return nil
}

func (st *Store) syncLog(ctx context.Context) {
	d := &st.disk
	h := st.cfg.Host
	pause := h.NewSignal()
	stepped := func() {
		now := int64(h.Now())
		d.syncTime.Add(now - d.steppedAt.Swap(now))
		d.syncs.Add(1)
	}
	for ; ctx.Err() == nil; d.unsynced.Wait(ctx, time.Second) {
		start := h.Now()
		d.steppedAt.Store(int64(start))
		d.syncingSince.Store(int64(start))
		synced, err := st.cfg.Log.SyncInSteps(stepped)
		for ; err != nil && !errors.Is(err, raftlog.ErrBroken) && ctx.Err() == nil; synced, err = st.cfg.Log.Sync() {
			st.cfg.Logger.Warn("cannot write the log, and will try again", "error", err)
			pause.Wait(ctx, time.Second)
		}
		if ctx.Err() != nil {
			return
		}
		assert.NoError(err, "syncing the log") // after a failed fsync, nobody knows what the disk has
		st.cfg.Synced()
		d.syncingSince.Store(0)
		advanced := d.synced.Swap(synced) != synced
		if now := h.Now(); advanced {
			st.flows.receiver.Synced(now, now-start)
			stepped()
		}
		for _, s := range st.shards {
			if s.awaitSync.Swap(false) {
				s.loop.Wake()
			}
		}
		if left := start + syncEvery - h.Now(); advanced && left > syncEvery/4 {
			d.hurry.Wait(ctx, left)
		}
	}
}

func (r *replica) noteApplied() {
	if !r.stored.unsaved && (r.state.Applied > r.stored.saved || r.state.Outcomes.Len() > 0) {
		r.stored.unsaved, r.shard.unsaved = true, append(r.shard.unsaved, r)
	}
}

func (r *replica) keepLogFrom(keep uint64) {
	r.stored.keep = keep
	r.log.Compact(min(r.stored.durable, keep))
}

// afterFlush has the shard call do once all that it has written is durable.
func (s *shard) afterFlush(do func()) { s.afterFlushWithin(0, do) }

// lazyFlushDelay returns how long a flush may be put off if no client waits for it.
func (s *shard) lazyFlushDelay() time.Duration {
	if s.store.moves.Limited() {
		return lazyFlushAfter
	}
	return 0
}

// afterFlushWithin is afterFlush, but the flush may be put off for a while.
func (s *shard) afterFlushWithin(delay time.Duration, do func()) {
	s.rows.commit()
	d := &s.store.disk
	d.mu.Lock()
	if len(d.flushed) == 0 || s.loop.Now+delay < d.flushBy {
		d.flushBy = s.loop.Now + delay
	}
	if len(d.flushed) >= lazyFlushWaiters {
		d.flushBy = s.loop.Now
	}
	d.flushed = append(d.flushed, func() { s.loop.Post(do) })
	d.mu.Unlock()
	d.unflushed.Notify()
}

// flushDue returns when the next flush is wanted, or a time that is given if that is sooner.
func (d *disk) flushDue(latest time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.flushed) == 0 {
		return latest
	}
	return min(d.flushBy, latest)
}

// checkpoints makes the rows durable, with the states that go with them, so that the log can be cut.
func (st *Store) checkpoints(ctx context.Context) {
	d := &st.disk
	h := st.cfg.Host
	pause := flushEvery
	for next := h.Now() + st.cfg.Limits.Checkpoints; ctx.Err() == nil; d.unflushed.Wait(ctx, d.flushDue(next)-h.Now()) {
		if h.Now() < d.flushDue(next) {
			continue
		}
		if h.Now() >= next {
			next = h.Now() + st.cfg.Limits.Checkpoints
			st.everyShard((*shard).checkpoint)
			st.everyShard((*shard).releasePeers)
			st.trimLog()
		}
		host.Sleep(ctx, h, pause) // lets the other shards join in
		for waited := 0; waited < 20 && d.saving.Load() > 0; waited++ {
			host.Sleep(ctx, h, flushEvery)
		}
		d.mu.Lock()
		waiting := d.flushed
		d.flushed = nil
		d.mu.Unlock()
		pause = min(max(time.Duration(len(waiting))*pausePerWaiter, flushEvery), maxFlushPause)
		if len(waiting) > 0 && ctx.Err() == nil {
			assert.NoError(st.cfg.Rows.Flush(), "flushing rows")
			st.noteFlushed()
			for _, done := range waiting {
				done()
			}
		}
	}
}

// checkpoint saves the states that have changed. Each need only go with its own rows, so they are saved a few
// at a time, and count once all are flushed.
func (s *shard) checkpoint() {
	if s.jobs.Busy() {
		return // the last one is still at it
	}
	now, _ := s.cfg.Clock.Now()
	var saved []*replica
	s.store.disk.saving.Add(1)
	unsaved := s.unsaved
	s.unsaved = nil
	s.jobs.Add(&loop.Job[replica]{Items: unsaved, Each: func(r *replica) {
		keepFrom := min(now.Earliest.Add(-keepOutcomes), r.oldestPreload())
		r.state.Forget(func(id base.TxnID, outcome base.Timestamp) bool {
			return id.Time < keepFrom && s.cfg.Finished(id, outcome)
		})
		r.stored.unsaved = false
		if r.state.Applied > r.stored.saved {
			save(s.rows.batch, r.state)
			s.rows.commitIfLarge()
			r.stored.saved, saved = r.state.Applied, append(saved, r)
		}
		r.noteApplied() // for the outcomes that are left
	}, Done: func() {
		s.store.disk.saving.Add(-1)
		if len(saved) == 0 {
			return
		}
		indexes := make([]uint64, len(saved))
		for i, r := range saved {
			indexes[i] = r.stored.saved
		}
		s.afterFlush(func() {
			for i, r := range saved {
				r.stored.durable = max(r.stored.durable, indexes[i])
			}
			s.jobs.Add(&loop.Job[replica]{Items: saved, Each: (*replica).afterCheckpoint})
		})
	}})
}

func (r *replica) afterCheckpoint() {
	r.keepLogFrom(r.stored.keep)
	r.noteGarbage()
	if r.lead != nil {
		r.lead.measure()
	}
}

// trimLog keeps the log within its budget, at the cost of snapshots for the replicas that have been away longest.
func (st *Store) trimLog() {
	budget := st.cfg.Limits.LogBytes
	if st.diskFull.Load() {
		budget = 0
	}
	for _, id := range st.cfg.Log.Oldest(budget) {
		s := st.shard(id)
		s.loop.Post(func() {
			log := st.cfg.Log.Group(id)
			if r := s.replicas[id]; r != nil {
				log.Compact(r.trimmable())
			}
			log.Relocate()
		})
	}
}

// maxRelocated bounds the log that a range keeps beyond the budget. It is copied through memory.
const maxRelocated = 32 << 20

// trimmable returns up to where the log may be cut to keep within the budget. A follower that is being sent a snapshot
// will need the entries after it. Without them it would need another, and so on for as long as the range is written to.
func (r *replica) trimmable() uint64 {
	upTo := r.stored.durable
	if r.lead == nil || r.shard.store.diskFull.Load() {
		return upTo
	}
	for _, f := range r.lead.followers {
		if f.restartsAt != 0 && r.raft.BytesAfter(f.restartsAt) <= maxRelocated {
			upTo = min(upTo, f.restartsAt)
		}
	}
	return upTo
}
