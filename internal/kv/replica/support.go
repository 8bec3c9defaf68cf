package replica

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/disk/raftlog"
)

const (
	supportNote = "support period"
	// unnotedSupportPeriod is what a node has promised if its log has no note: the period before there were notes.
	unnotedSupportPeriod = 1500 * time.Millisecond
	// longestSupportPeriod is the longest that any release has had.
	longestSupportPeriod = max(unnotedSupportPeriod, liveness.Period)
)

// supportPeriod is how far ahead this node may have promised support. Promises are not stored, so a restart waits them
// out. It must go by the period of the run that gave them, which may have been another version's.
type supportPeriod struct {
	stored atomic.Int64 // no promise that may still hold was given for longer than this, and the log says so
}

func (p *supportPeriod) load(log *raftlog.Log) {
	p.stored.Store(int64(unnotedSupportPeriod))
	if note := log.Note(supportNote); note != nil {
		p.stored.Store(int64(binary.BigEndian.Uint64(note)))
	}
}

// doubt is for a disk that may be an older copy, whose note is not that of the last run.
func (p *supportPeriod) doubt(log *raftlog.Log) {
	if p.stored.Load() < int64(longestSupportPeriod) {
		p.stored.Store(int64(longestSupportPeriod))
		log.SetNote(supportNote, binary.BigEndian.AppendUint64(nil, uint64(longestSupportPeriod)))
	}
}

// SupportPeriod returns how far ahead the node may give support now. A period that is longer than the last run's takes
// effect once it is on the disk.
func (st *Store) SupportPeriod() time.Duration {
	return min(st.cfg.SupportPeriod, time.Duration(st.support.stored.Load()))
}

// waitOutPromises waits until whatever support an earlier run gave has lapsed, and then stores this run's period.
func (st *Store) waitOutPromises(ctx context.Context) {
	earlierPeriod := max(time.Duration(st.support.stored.Load()), st.cfg.SupportPeriod)
	var lapse base.Timestamp
	for ; ctx.Err() == nil && !st.mayVote.Load(); host.Sleep(ctx, st.cfg.Host, 20*time.Millisecond) {
		if now, ok := st.cfg.Clock.Now(); ok && lapse == 0 {
			lapse = now.Latest.Add(earlierPeriod)
			st.repair.DateRecovery(now.Latest)
		} else if ok && now.Earliest > lapse {
			st.mayVote.Store(true)
			st.everyShard((*shard).tickAll)
		}
	}
	period := int64(st.cfg.SupportPeriod)
	if ctx.Err() != nil || period == st.support.stored.Load() {
		return
	}
	st.cfg.Log.SetNote(supportNote, binary.BigEndian.AppendUint64(nil, uint64(period)))
	if st.Sync(ctx) == nil {
		st.support.stored.Store(period)
	}
}
