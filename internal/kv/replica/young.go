package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
)

// A split is committed once a majority has it in their logs, but perhaps only one replica has applied it. Were the
// others to skip it, by a snapshot or by their removal, they would drop the rows of the new ranges, which would then be
// on one disk. So a new range is young until it has had a leader, which shows that a majority has started it. The range
// that it split from remembers it for so long, and meanwhile:
//
//   - its snapshots name it, and a receiver that has the split in its log applies that first;
//   - it removes no replica, and is not merged away.
//
// And a replica that could not apply a split does not help to commit one.

// youngEvery is how often a replica looks whether its young ranges have had leaders. That takes them one round trip.
const youngEvery = 100 * time.Millisecond

// tickYoung forgets the ranges that have had a leader. Only leaders write to the directory, and any later range with
// the same first key descends from this one.
func (r *replica) tickYoung() {
	s := r.shard
	r.state.Young = slices.DeleteFunc(r.state.Young, func(young state.YoungRange) bool {
		e, _ := s.cfg.Directory.Find(young.Start)
		return e != nil && e.Generation >= young.Generation
	})
	if len(r.state.Young) > 0 {
		r.tickIn(youngEvery)
		return
	}
	r.state.Young = nil
	s.rows.DeleteYoung(r.of)
}

// startYoung applies the splits in the log that started some ranges, which a snapshot has named. It reports whether
// that snapshot may be taken now.
func (r *replica) startYoung(young state.YoungRanges) bool {
	if len(young) == 0 || r.lead != nil || r.wiped() {
		return true
	}
	named := map[base.RangeID]bool{}
	for _, y := range young {
		named[y.ID] = true
	}
	split, found := r.lastSplit(func(id base.RangeID) bool { return named[id] })
	if !found {
		return true
	}
	if r.stall == nil {
		r.takeCommit(split)
	}
	if r.recovering() {
		r.shard.repair.ReplayCommitted(r.outside())
	}
	// A merge waits a moment for its keys. If it waits for good, the split did not count on this replica.
	stalledForGood := r.stall != nil && r.shard.loop.Now-r.stall.since >= stalledFor
	return !r.gone && (r.state.Applied >= split.Index || stalledForGood)
}

// stepAppend gives Raft a leader's message, but for a split that has yet to commit and that could not be applied here.
func (r *replica) stepAppend(m *raftpb.Message) {
	for i := range m.Entries {
		if e := &m.Entries[i]; e.Index <= m.Commit || !storage.IsKind(e, state.Split) {
			continue
		}
		before := *m
		before.Entries = m.Entries[:i]
		r.raft.Step(&before) // which may bring a merge, or its commit
		r.raft.Process()
		if r.gone || r.stall != nil {
			return
		}
		break
	}
	r.raft.Step(m)
}
