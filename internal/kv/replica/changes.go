package replica

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv"
	"regionfast/internal/kv/changes"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/rpc"
)

// This file is the replicas' part in reading changes: see package changes. A shard only says which of its replicas
// have every write, and pins the rows as they are then. The rows are read outside the shard.

// surveyedPerTurn is how many replicas a shard looks at before it turns to other work: about 0.3 ms.
const surveyedPerTurn = 1024

// Survey says which of this node's replicas can answer a query.
func (st *Store) Survey(ctx context.Context, query kv.ChangeQuery) (changes.Survey, error) {
	var holds []storage.HeldSpan
	for _, span := range query.Spans {
		for _, hold := range st.storage.Spans.Within(span) {
			if len(holds) == 0 || holds[len(holds)-1].End <= hold.Start {
				holds = append(holds, hold)
			}
		}
	}
	var byShard [rpc.Shards][]int // places in holds
	for i, hold := range holds {
		byShard[hold.By%rpc.Shards] = append(byShard[hold.By%rpc.Shards], i)
	}

	survey := changes.Survey{Parts: make([]changes.Part, len(holds))}
	for i, places := range byShard {
		for s := st.shards[i]; len(places) > 0; {
			some := places[:min(len(places), surveyedPerTurn)]
			places = places[len(some):]
			var history *mvcc.History
			ran := s.loop.RunAndWait(ctx, func() { history = s.survey(query, holds, some, survey.Parts) })
			if history != nil {
				survey.Histories = append(survey.Histories, history)
			}
			if !ran {
				for _, history := range survey.Histories {
					_ = history.Close() // nothing has been read
				}
				return changes.Survey{}, ctx.Err()
			}
		}
	}
	return survey, nil
}

// survey fills in the parts at some places. It returns the history that they share, or nil if none has changed.
func (s *shard) survey(query kv.ChangeQuery, holds []storage.HeldSpan, places []int, parts []changes.Part) *mvcc.History {
	for _, i := range places {
		if r := s.replicas[holds[i].By]; r != nil {
			r.raft.ApplyLate()
		}
	}
	s.rows.Commit()
	history, err := s.cfg.Rows.History(query.After, query.Through)
	assert.NoError(err, "reading changes")
	// Collection runs beside the shard, and raises the threshold before it deletes. So this is read second.
	threshold := s.store.storage.GC.Threshold()
	used := false
	for _, i := range places {
		r := s.replicas[holds[i].By]
		if r == nil || !r.hasAllWritesThrough(query.Through) {
			continue
		}
		part := &parts[i]
		part.Span = r.state.Descriptor.Span.Intersect(holds[i].Span)
		switch complete := r.hasHistory(query, threshold); {
		case complete && r.state.LastWrite > query.After:
			part.Status = changes.Resolved
			part.History = history
			used = true
		case complete:
			part.Status = changes.Resolved
		case r.lead != nil: // another follower, or the leaseholder, may have collected less
			part.Status = changes.Collected
		}
	}
	if !used {
		assert.NoError(history.Close(), "reading changes")
		return nil
	}
	return history
}

// hasAllWritesThrough reports whether the replica has applied every write that there will ever be at or below t.
func (r *replica) hasAllWritesThrough(t base.Timestamp) bool {
	if r.wiped() {
		return false
	}
	if r.lead != nil {
		return r.lead.resolveThrough(t)
	}
	for _, record := range r.state.Records.All() {
		if record.Time() <= t {
			return false
		}
	}
	return t <= r.closedAt()
}

// resolveThrough keeps new writes above t, and reports whether all those at or below it have been applied.
func (l *leader) resolveThrough(t base.Timestamp) bool {
	if !l.open() || !l.mayServe(t) {
		return false
	}
	l.txns.AwaitReservations(t)
	l.txns.ServeRead(t)
	return l.txns.OldestRecord() > t
}

// hasHistory reports whether the versions that a query needs are all here. Those below the threshold may not be.
func (r *replica) hasHistory(query kv.ChangeQuery, threshold base.Timestamp) bool {
	switch {
	case r.state.Dropped.Through > query.After && len(r.state.Dropped.Span.Clip(query.Spans)) > 0:
		return false
	case query.After >= threshold || r.state.LastWrite <= query.After:
		return true
	}
	// Collection keeps each row's newest version as of the threshold, unless that is a deletion.
	return query.Mode == kv.NewestChange && r.state.LastDeletion <= query.After && query.Through >= threshold
}
