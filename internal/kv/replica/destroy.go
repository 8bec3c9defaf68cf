package replica

import (
	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/state"
)

func (r *replica) destroyIfRemoved() {
	e, _ := r.shard.cfg.Directory.Find(r.state.Descriptor.Span.Start)
	if !r.gone && e != nil && r.supersededBy(e.Descriptor) &&
		(e.ID == r.state.Descriptor.ID || !r.shard.store.followsHere(e.Descriptor)) {
		r.destroyWhenApplied(e.Descriptor)
	}
}

// followsHere reports whether this node has a replica of a range, which will itself evict whatever it merges with.
// Until it does, those are this node's only copy of their rows, which an unsafe recovery would need.
func (st *Store) followsHere(d *directory.Descriptor) bool {
	_, member := d.On(st.cfg.Self.Node)
	return member && d.Generation < repair.Leap && st.storage.Spans.Owner(d.Span.Start) == d.ID
}

func (r *replica) supersededBy(newer *directory.Descriptor) bool {
	own := r.state.Descriptor
	// An unsafe recovery may have raised a frozen range's generation above that of its merge.
	merged := r.state.Into != nil && newer.Generation > r.state.Into.Generation && newer.Span.Start < own.Span.Start &&
		own.Span.Start < newer.Span.End
	return merged || state.Supersedes(newer, own, r.id)
}

// hold gives a range the keys of a committed descriptor. If others have some, it evicts those that this supersedes,
// for the next try.
//
// The keys that it gains may have a leftover's rows, which the range may since have discarded, or lost in an unsafe
// recovery. The caller replaces those, and ends the leftover in the batch that saves the range's state.
func (s *shard) hold(d *directory.Descriptor) bool {
	if s.store.storage.Spans.Take(d) {
		return true
	}
	s.evictFor(d)
	return false
}

// evictFor has the other ranges that hold some of a committed descriptor's keys evicted, if that supersedes them.
func (s *shard) evictFor(d *directory.Descriptor) {
	st := s.store
	for _, h := range st.storage.Spans.Within(d.Span) {
		if home := st.shard(h.By); h.By != d.ID {
			home.loop.Post(func() { home.evict(h.By, d) })
		}
	}
}

// evict drops what this node has of a range, if a descriptor supersedes it.
func (s *shard) evict(id base.RangeID, by *directory.Descriptor) {
	r := s.replicas[id]
	in := s.receiver.Of(id)
	if r != nil && r.supersededBy(by) {
		r.destroyWhenApplied(by)
	} else if r == nil && in != nil && !in.Installing && id != by.ID && state.Supersedes(by, in.State.Descriptor, 0) {
		s.receiver.Drop(id)
	}
}

// destroyWhenApplied destroys the replica once it has applied what it knows to be committed, even if it is in recovery.
// After a restart of every node, a split in this log may be all that there is of a range's start.
func (r *replica) destroyWhenApplied(by *directory.Descriptor) {
	if !r.raft.Running() {
		r.raft.Start()
		defer r.raft.Stop()
	}
	r.raft.Process()
	if !r.gone && r.stall != nil && !r.wiped() {
		r.applyPending()
		if r.stall != nil && r.shard.loop.Now-r.stall.since < stalledFor {
			return // tickStall comes back to it
		}
	}
	if !r.gone {
		r.ended = by.ID != r.state.Descriptor.ID
		r.destroy()
	}
}

// destroy removes the replica for good. Its id stays in the log, so that no late snapshot can bring it
// back, with its votes forgotten.
func (r *replica) destroy() {
	r.forget()
	// until then a restart needs the log, for the ranges that have split off
	r.shard.afterFlushWithin(r.shard.lazyFlushDelay(), func() {
		if r.shard.replicas[r.state.Descriptor.ID] == nil && r.log.State().Replica <= uint64(r.id) {
			tombstone := raftlog.State{Replica: uint64(r.id), Destroyed: true}
			if r.ended {
				tombstone.MinElectableTerm = repair.RangeEnded
			}
			r.log.Reset(0, 0)
			r.log.SetState(tombstone)
		}
	})
}
