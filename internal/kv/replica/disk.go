package replica

import (
	"context"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/loop"
	"regionfast/internal/kv/replica/storage"
)

// This file connects the replicas to packages storage and logsync: it saves their states, and cuts their logs.

// keepOutcomes is how long even a finished attempt's outcome stays. Dropping it raises the floor, and a prepare that is
// slower than this then has to be tried again.
const keepOutcomes = 3 * time.Second

// stored is how far the disk has got with a replica.
type stored struct {
	saved    uint64         // applied index of the last checkpoint
	durable  uint64         // ... and of the last that has been flushed
	keep     uint64         // the log above this may be needed by another replica
	complete base.Timestamp // State.CompleteThrough at the last checkpoint
	splitAt  uint64         // index of the last split that this run applied
	commit   uint64         // a restart would find that the log is committed at least up to here
	unsaved  bool
	gc       storage.GarbageNotes
}

// SetSurrendering makes the node's leaders step down, or ends that. It also counts as stalled, so that it stands in no
// election, and so that its leases lapse if it is too slow even to release its followers.
func (st *Store) SetSurrendering(surrendering bool) { st.surrendering.Store(surrendering) }

// Stalled reports whether the disk, the network or anything else has held the replicas up for too long.
func (st *Store) Stalled() bool {
	for _, s := range st.shards {
		// it may only be short of CPU, and losing its leases would make more work
		if s.loop.BusyFor() > 3*config.StalledAfter {
			return true
		}
	}
	return st.surrendering.Load() || st.syncer.StepAge() > config.StalledAfter
}

// SyncAge returns how long the present sync has taken, or zero if there is none.
func (st *Store) SyncAge() time.Duration { return st.syncer.Age() }

// SyncWait returns the present sync's age, scaled to count as much as a wait in a shard. A long sync holds more.
func (st *Store) SyncWait() time.Duration { return st.syncer.Age() / 4 }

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

// TakeSyncTime is that of logsync.Syncer.
func (st *Store) TakeSyncTime() (time.Duration, bool) { return st.syncer.TakeSyncTime() }

// Sync waits until all that the log has been given is durable.
func (st *Store) Sync(ctx context.Context) error { return st.syncer.Sync(ctx) }

// wakeForSync wakes the shards that wait for the disk.
func (st *Store) wakeForSync() {
	for _, s := range st.shards {
		if s.awaitSync.Swap(false) {
			s.loop.WakeOnBeat()
		}
	}
	st.beat.Synced()
}

// SyncSoon starts a sync that nobody waits for.
func (st *Store) SyncSoon() { st.syncer.Soon() }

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
	if s.store.reshape.Paced() {
		return storage.LazyFlushAfter
	}
	return 0
}

// afterFlushWithin is afterFlush, but the flush may be put off for a while.
func (s *shard) afterFlushWithin(delay time.Duration, do func()) {
	s.rows.Commit()
	s.store.storage.Flusher.After(s.loop.Now, delay, func() { s.loop.Post(do) })
}

func (st *Store) checkpoint() {
	st.everyShard((*shard).checkpointUnlessBusy)
	st.everyShard((*shard).releasePeers)
	st.trimLog()
}

// maxSkippedCheckpoints bounds the log that a restart applies again, however many nodes fail one after another.
const maxSkippedCheckpoints = 2

// checkpointUnlessBusy leaves the cores to a failover and its backlog. A checkpoint would then save nearly every range,
// and set off a flush and compactions.
func (s *shard) checkpointUnlessBusy() {
	if s.skippedCheckpoints < maxSkippedCheckpoints && s.peers.FailoverUnderWay() && !s.store.storage.Full.Load() {
		s.skippedCheckpoints++
		return
	}
	s.skippedCheckpoints = 0
	s.checkpoint()
}

// checkpoint saves the states that have changed. Each need only go with its own rows, so they are saved a few
// at a time, and count once all are flushed.
func (s *shard) checkpoint() {
	if s.jobs.Busy() {
		return // the last one is still at it
	}
	now, _ := s.cfg.Clock.Now()
	var saved []*replica
	s.store.storage.Flusher.BeginSaving()
	unsaved := s.unsaved
	s.unsaved = nil
	s.jobs.Add(&loop.Job[replica]{Items: unsaved, Warm: warmToSave, Each: func(r *replica) {
		keepFrom := min(now.Earliest.Add(-keepOutcomes), r.oldestPreload())
		r.state.Forget(func(id base.TxnID, outcome base.Timestamp) bool {
			return id.Time < keepFrom && s.cfg.Finished(id, outcome)
		})
		r.stored.unsaved = false
		r.noteCompleteness()
		// Without the second save, a snapshot would bring a range's last write again, which may be a whole load.
		completed := r.stored.complete < r.state.LastWrite && r.state.LastWrite <= r.state.CompleteThrough
		if r.state.Applied > r.stored.saved || completed && !r.wiped() {
			r.stored.complete = r.state.CompleteThrough
			s.rows.Save(r.state)
			s.rows.CommitIfLarge()
			r.stored.saved, saved = r.state.Applied, append(saved, r)
		}
		r.noteApplied() // for the outcomes that are left
	}, Done: func() {
		s.store.storage.Flusher.EndSaving()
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
			s.jobs.Add(&loop.Job[replica]{Items: saved, Warm: warmToTick, Each: (*replica).afterCheckpoint})
		})
	}})
}

func (r *replica) afterCheckpoint() {
	r.keepLogFrom(r.stored.keep)
	if r.shard.store.storage.Full.Load() && !r.gone {
		r.log.Compact(r.stored.durable)
	}
	r.noteGarbage()
	if r.lead != nil {
		r.lead.shape.Measure()
	}
}

// noteGarbage tells the collector of new overwrites, if it is time to.
func (r *replica) noteGarbage() {
	if s := r.shard; s.store.storage.GC.Wants(&r.stored.gc, r.state, s.loop.Now) {
		r.sendGarbageNote()
	}
}

func (r *replica) sendGarbageNote() {
	r.shard.store.storage.GC.Note(&r.stored.gc, r.state, r.shard.loop.Now, (*noteOwner)(r))
}

// noteOwner is a replica as the collector sees it.
type noteOwner replica

func (o *noteOwner) LastNoteTaken(collected bool) {
	r := (*replica)(o)
	r.shard.loop.Post(func() {
		switch {
		case r.gone:
		case collected:
			r.noteGarbage()
		default:
			r.sendGarbageNote() // so that its credit goes on doubling
		}
	})
}
