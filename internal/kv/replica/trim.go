package replica

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/disk/room"
)

// The log serves a short absence. A range's entries are scattered among all the others', so an old log takes one read of
// the disk for each, on the range's shard. The rows that have changed are a fraction of its size, lie together, and are
// read beside the shard. So beyond Limits.LogAge, a replica that has been away gets those: see copy.go.

// logAges remembers how much had been written to the log at some times, the oldest first. Only the flusher uses it.
type logAges []logAge

type logAge struct {
	at      time.Duration
	written uint64
}

// within takes how much has been written by now. It returns how much of that is of about an age or less, if it knows.
func (a *logAges) within(age, now time.Duration, written uint64) (bytes int64, known bool) {
	*a = append(*a, logAge{now, written})
	for len(*a) > 1 && now-(*a)[1].at >= age {
		*a = (*a)[1:]
	}
	first := (*a)[0]
	return int64(written - first.written), age != 0 && now-first.at >= age
}

// trimLog keeps the log within its budget, at the cost of snapshots for the replicas that have been away longest.
func (st *Store) trimLog() {
	budget := st.cfg.Limits.LogBytes
	if st.storage.Full.Load() {
		budget = 0
	}
	log := st.cfg.Log
	for _, id := range log.Oldest(budget) {
		s := st.shard(id)
		s.loop.Post(func() { s.unpinLog(id, budget) })
	}
	recent, known := st.logAges.within(st.cfg.Limits.LogAge, st.cfg.Host.Now(), log.Written())
	if !known {
		return
	}
	recent += log.SegmentBytes()
	for _, id := range log.Oldest(recent) {
		s := st.shard(id)
		s.loop.Post(func() {
			if r := s.replicas[id]; r == nil || !r.prefersLog() {
				s.unpinLog(id, recent)
			}
		})
	}
}

// A snapshot of a range whose rows get deleted must name all the others, and both sides must read them. So a large range
// that has lately had a deletion keeps an old log, while that is small beside its files.
const (
	deletionsLately = 24 * time.Hour
	largeChunks     = 64 // 16 MiB in a server
	storedPerKept   = 32
)

func (r *replica) prefersLog() bool {
	s := r.shard
	if r.state.LastDeletion == 0 || s.cfg.Earliest().Sub(r.state.LastDeletion) > deletionsLately {
		return false
	}
	large := largeChunks * int64(s.cfg.Limits.ChunkBytes)
	return s.rows.Size(r.state.Descriptor.Span) > max(large, storedPerKept*r.log.Bytes())
}

// unpinLog has a range let go of the segments beyond the newest keepBytes. If it cannot drop all that it has there, it copies
// its log to the head, if there is room, and unless that is much and the checkpoint which has just begun will drop it.
//
// A copy takes a read for each entry. A minute after a node is lost, all of a shard's ranges come here at once.
func (s *shard) unpinLog(id base.RangeID, keepBytes int64) {
	log := s.cfg.Log.Group(id)
	if r := s.replicas[id]; r != nil {
		log.Compact(r.trimmable())
		if r.stall == nil && r.state.Applied > r.stored.durable && log.Bytes() > room.FewBytes {
			return
		}
	}
	if log.IsAmongOldest(keepBytes) && s.cfg.Room.Claim(room.Copying, log.Bytes()) {
		log.Relocate()
	}
}

// maxRelocated bounds the log that a range keeps beyond the budget. It is copied through memory.
const maxRelocated = 32 << 20

// trimmable returns up to where the log may be cut to keep within the budget. A follower that is being sent a snapshot
// will need the entries after it. Without them it would need another, and so on for as long as the range is written to.
func (r *replica) trimmable() uint64 {
	upTo := r.stored.durable
	if r.lead == nil || r.shard.store.storage.Full.Load() {
		return upTo
	}
	for _, f := range r.lead.followers {
		if f.restartsAt != 0 && r.raft.BytesAfter(f.restartsAt) <= maxRelocated {
			upTo = min(upTo, f.restartsAt)
		}
	}
	return upTo
}
