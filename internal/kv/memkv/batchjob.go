package memkv

import (
	"cmp"
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// Fence takes one that is lost at once, unless another transaction has a lock there.
func (t *txn) Fence(_ context.Context, sets []kv.KeySet) (bool, error) {
	t.db.mu.Lock()
	defer t.db.mu.Unlock()
	if err := t.forgoSpeculation(); err != nil {
		return false, err
	}
	for key, holders := range t.db.locks {
		_, isOwn := holders[t]
		isInside := slices.ContainsFunc(sets, func(set kv.KeySet) bool { return set.Span.Contains(key) })
		if isInside && (len(holders) > 1 || len(holders) == 1 && !isOwn) {
			return false, nil
		}
	}
	return true, nil
}

func (t *txn) FenceLifter() func() { return func() {} }

func (t *txn) Restart() error {
	if !t.inStatement {
		return nil
	}
	t.db.mu.Lock()
	defer t.db.mu.Unlock()
	t.reads = t.reads[:t.statementReads]
	return cmp.Or(t.moveUp(), errRestart)
}

func (t *txn) ReadsHold(context.Context) bool {
	t.db.mu.Lock()
	defer t.db.mu.Unlock()
	return !t.db.changedSince(t.reads[:t.statementReads], t.snapshot)
}

func (t *txn) TryAdvance(context.Context) bool {
	t.db.mu.Lock()
	defer t.db.mu.Unlock()
	return !t.db.changedSince(t.reads, t.snapshot) && t.moveUp() == nil
}

func (t *txn) ReadsHoldIn(_ context.Context, sets []kv.RowSet) bool {
	t.db.mu.Lock()
	defer t.db.mu.Unlock()
	within := slices.DeleteFunc(slices.Clone(t.reads), func(r read) bool {
		return !slices.ContainsFunc(sets, func(set kv.RowSet) bool { return set.Span.Overlaps(r.span) })
	})
	return !t.db.changedSince(within, t.snapshot)
}

func (t *txn) ForgetReads(ctx context.Context) error {
	if t.speculating {
		return nil
	}
	err := t.Validate(ctx)
	isLock := func(r read) bool { return r.span == base.Point(r.span.Start) && slices.Contains(t.held, r.span.Start) }
	t.reads = slices.DeleteFunc(t.reads, func(r read) bool { return !isLock(r) })
	t.statementReads = 0
	return err
}

// Reserve declines.
func (t *txn) Reserve(context.Context, []kv.KeySet, bool) (bool, error) { return false, nil }
