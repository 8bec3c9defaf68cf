package session

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/catalog"
)

// This file is the session's part in letting a transaction that only reads outlast a schema change: see catalog/behind.go.

// KeepsSnapshot implements catalog.Client.
func (r *runner) KeepsSnapshot() (may, prefers bool) {
	s := r.s
	t := &s.txn
	if t.kv == nil || t.locksRows || t.hasWrites() || r.optimistic() {
		return false, false
	}
	snapshot, _ := t.kv.Observed()
	hasSentRows := s.execution.plan != nil && !s.canStartOver(&s.execution.statementStart)
	return snapshot != 0, t.readOnly || hasSentRows
}

// ReadsHold implements catalog.Client.
func (r *runner) ReadsHold(ctx context.Context) bool { return r.s.txn.kv.ReadsHold(ctx) }

// reprieve takes a schema change's garbage. It lets older snapshots go on reading those spans whose tables stay, but not
// what DROP TABLE and TRUNCATE leave, since those are how room is made.
func (r *runner) reprieve(garbage []base.Span) {
	for _, span := range reprieved(garbage, r.s.pin.Committed(), r.s.pin.Snapshot()) {
		retention.Reprieve(r.s.txn.kv, span)
	}
}

func reprieved(garbage []base.Span, before, after *catalog.Snapshot) []base.Span {
	replaced := catalog.Replaced(before, after)
	return slices.DeleteFunc(slices.Clone(garbage), func(span base.Span) bool {
		return !slices.ContainsFunc(replaced, span.Overlaps)
	})
}
