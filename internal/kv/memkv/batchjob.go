package memkv

import (
	"context"
	"slices"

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

// Reserve declines.
func (t *txn) Reserve(context.Context, []kv.KeySet) (bool, error) { return false, nil }
