package node

import (
	"context"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/kv/walltime"
	"regionfast/internal/server/core"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/settings"
)

const settingsEvery = 2 * time.Second

// followSettings obeys the cluster's settings, and the holds on history. If it cannot read them, the last stay, and
// it collects nothing newer than what it last read.
func (n *node) followSettings(ctx context.Context, m *member) {
	holding := false
	for ok := true; ok; ok = sleep(ctx, settingsEvery) {
		txn := m.core.DB().Begin(kv.Options{})
		now, _, err := settings.ReadCluster(ctx, txn)
		var keepFrom base.Timestamp
		var held bool
		if err == nil {
			keepFrom, held, err = retention.Oldest(ctx, txn)
		}
		txn.Rollback()
		if err != nil {
			continue
		}
		if old := m.settings.Swap(&now); old == nil || *old != now {
			m.log.Info("the cluster's settings", "version_retention", now.VersionRetention, "key_retention", now.KeyRetention,
				"dead_node_delay", now.DeadNodeDelay, "merge_delay", now.MergeDelay, "catch_up_rate", now.CatchUpRate,
				"group_commit", now.GroupCommit != 0, "balance_load", now.BalanceLoad != 0)
		}
		if holding != held {
			holding = held
			m.log.Info("a backup, a replication slot, an archive or a long transaction has begun or ended",
				"old_versions_held", holding)
		}
		m.core.KeepHistoryFrom(keepFrom)
		tuning := core.Tuning{Retention: now.VersionRetention, DeadAfter: now.DeadNodeDelay, MergeAfter: now.MergeDelay, CatchUpRate: now.CatchUpRate}
		tuning.BalanceLoad = now.BalanceLoad != 0
		if own := n.cfg.CatchUpRate; own > 0 && (own < now.CatchUpRate || now.CatchUpRate == 0) {
			tuning.CatchUpRate = own
		}
		m.core.Tune(tuning)
		m.engine.SetSnapshotRetention(now.SnapshotRetention)
		m.engine.SetGroupCommit(now.GroupCommit != 0)
	}
}

// keepHouse does the chores that one node does for all: it ties the cluster's time to the wall clock, ends the holds
// that are too far behind, and discards the dropped tables that holds have kept. The next round makes up for a failure.
func (m *member) keepHouse(ctx context.Context) {
	pause := settingsEvery
	for ok := true; ok; ok = sleep(ctx, pause) {
		epoch := m.core.Cluster().ClockEpoch()
		now, hasTime := m.core.Clock().Now()
		// A commit's timestamp is about its gateway's Latest at the time.
		mark := walltime.Mark{At: now.Latest, Wall: clock.Wall(), Epoch: epoch}
		if !hasTime || !m.core.LeadsFirstRange() || epoch != m.core.Cluster().ClockEpoch() {
			pause = settingsEvery / 20 // so that the first mark after an outage comes soon
			continue
		}
		pause = settingsEvery
		_ = walltime.Record(ctx, m.core.DB(), mark)
		if s := m.settings.Load(); s != nil {
			_ = retention.EndOverdue(ctx, m.core.DB(), s.ChangeRetention)
		}
		_ = retention.DiscardDue(ctx, m.core.DB(), m.core.Cluster())
	}
}

// expireKeys deletes old idempotency keys from the ranges that this node leads. A pass reads them all, so it
// comes ten times in a retention. Their ages are measured even while they are kept for ever, as that may change.
func (m *member) expireKeys(ctx context.Context) {
	var last time.Time
	stopwatch := retention.Stopwatch{
		Monotonic:     clock.Monotonic,
		IsAnyRangeOut: func() bool { return m.report().Ranges.Unavailable > 0 },
	}
	for sleep(ctx, retention.LapEvery) {
		if m.core.LeadsFirstRange() {
			_ = stopwatch.Lap(ctx, m.core.DB()) // a failure only makes keys last longer
		}
		if s := m.settings.Load(); s == nil || s.KeyRetention == 0 || time.Since(last) < s.KeyRetention/10 {
			continue
		}
		last = time.Now()
		for _, r := range m.core.Cluster().Ranges() {
			retention := m.settings.Load().KeyRetention
			if r.Leaseholder != m.self.Node || retention == 0 || !r.Span.Overlaps(catalog.IdempotencyKeys.Span()) {
				continue
			}
			if err := m.engine.ExpireKeys(ctx, r.Span, retention); err != nil && ctx.Err() == nil {
				m.log.Warn("cannot delete old idempotency keys for now", "range", r.ID, "error", err)
			}
		}
	}
}
