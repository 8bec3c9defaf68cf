package txn

import (
	"context"
	"slices"

	"regionfast/internal/base/probe"
	"regionfast/internal/kv"
	"regionfast/internal/kv/txn/buffer"
)

// A key that is presumed to be free has no lock: see newkeys.go. That must not show in two other ways.
//
// An application avoids deadlocks by the order of its statements. If a transaction took its account's lock and only
// then its reference's, it would deadlock with a twin that had sent the same statements. So it locks its presumed keys,
// in their order, before it takes any other lock. A random key has no twin, and can go without.
//
// And a client that asks for the lock of a row which it has just inserted is promised that lock.

// lockPresumedFor comes before some operations are run. It locks the presumed keys, if an operation asks for one of them.
func (t *Txn) lockPresumedFor(ctx context.Context, ops []kv.Op) error {
	for i := 0; i < len(ops) && t.presumed.keys != nil; i++ {
		if ops[i].Kind == kv.Lock && t.isPresumedUnlocked(t.buf.Entry(ops[i].Key)) {
			return t.lockPresumed(ctx, true)
		}
	}
	return nil
}

// lockPresumedBefore comes before the trip for some operations. It locks the presumed keys, if that trip takes a lock.
func (t *Txn) lockPresumedBefore(ctx context.Context, ops []*kv.Op) error {
	takesLock := func(op *kv.Op) bool { return t.needsMoreThanGet(op) && !(op.Kind == kv.Delta && onlyExists(op.Delta)) }
	if t.presumed.keys == nil || !slices.ContainsFunc(ops, takesLock) {
		return nil
	}
	return t.lockPresumed(ctx, false)
}

func (t *Txn) isPresumedUnlocked(e *buffer.Entry) bool {
	isIts := func(key presumedKey) bool { return key.entry == e }
	return e.Put && e.LockedAt == 0 && slices.ContainsFunc(t.presumed.keys, isIts)
}

// lockPresumed takes the locks of the presumed keys. That is one trip unless another transaction has one of them.
func (t *Txn) lockPresumed(ctx context.Context, randomToo bool) error {
	var wanted []*buffer.Entry
	for _, key := range t.presumed.keys {
		if key.entry.LockedAt == 0 && (randomToo || !key.isRandom) {
			wanted = append(wanted, key.entry)
		}
	}
	choice := t.locks.choice // which is among the rows of the operations that follow
	t.locks.choice = nil
	defer func() { t.locks.choice = choice }()
	for len(wanted) > 0 {
		probe.Hit("a key that was presumed to be free is locked")
		skipped, err := t.lock(ctx, slices.Clone(wanted), kv.SkipLocked)
		first := slices.IndexFunc(wanted, func(e *buffer.Entry) bool { return skipped[e] })
		if err != nil || first < 0 {
			return err
		}
		for _, e := range wanted[first+1:] { // the twin may be about to ask for these
			if e.LockedAt != 0 {
				e.LockedAt = 0
				t.giveBack(e.Key)
			}
		}
		if _, err := t.lock(ctx, []*buffer.Entry{wanted[first]}, kv.Wait); err != nil {
			return err
		}
		wanted = wanted[first+1:]
	}
	return nil
}
