package catalog

import (
	"context"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retry"
)

// To reserve a space takes the turn to change the catalog, and a commit. So a node that begins one load after another
// reserves some in advance. Those that it never uses are like the spaces of dropped tables.

const (
	mostSpareSpaces = 32
	// spareFor is how soon after one reservation the next must come, for it to be a larger one.
	spareFor = time.Minute
)

// spareSpaces are those that a node has reserved, and not yet used.
type spareSpaces struct {
	reserving chan struct{} // has the next holder of the turn wait until the last one's spare spaces are noted

	mu          sync.Mutex
	next, count uint32
	last        uint32 // how many spare ones the last reservation had
	lastAt      base.Timestamp
}

func (s *spareSpaces) take(count uint32) (first uint32, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count < count {
		return 0, false
	}
	s.next += count
	s.count -= count
	return s.next - count, true
}

// TurnAside runs work that takes the turn to change the catalog, in a transaction of its own, which has a guard. It waits
// as the session's own transaction would.
type TurnAside func(guard kv.Guard, work func(kv.Txn) error) error

// reserveSpaces returns the first of so many that nobody else will use. It commits apart from the pin's transaction.
// Unless the pin is Locked, it may wait for the turn to change the catalog, and gives that back.
func (p *Pin) reserveSpaces(ctx context.Context, count uint32, aside TurnAside) (first uint32, _ error) {
	if first, ok := p.store.spare.take(count); ok {
		return first, nil
	} else if p.private != nil {
		first = p.private.counters.NextSpace
		return first, p.Announce(ctx, p.cached.withNextSpace(first+count))
	}
	err := retry.WhileRefused(ctx, func() error {
		writes := new(kv.Footprint)
		writes.Add(entry(changeEntry, 0, ""))
		return aside(p.store.lease.Define(writes), func(txn kv.Txn) (err error) {
			first, err = p.store.reserveWithSpares(ctx, txn, count)
			return err
		})
	})
	return first, err
}

func (s *Store) reserveWithSpares(ctx context.Context, txn kv.Txn, count uint32) (first uint32, _ error) {
	current, err := s.lock(ctx, txn, kv.Wait)
	if err != nil {
		return 0, err
	}
	select {
	case s.spare.reserving <- struct{}{}:
		defer func() { <-s.spare.reserving }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	if first, ok := s.spare.take(count); ok {
		return first, nil
	}
	var more uint32
	if s.spare.lastAt != 0 && current.ReadAt.Sub(s.spare.lastAt) < spareFor {
		more = min(2*s.spare.last+8, mostSpareSpaces)
	}
	first = current.counters.NextSpace
	if err := write(ctx, txn, current.Snapshot, current.withNextSpace(first+count+more), nil); err != nil {
		return 0, err
	} else if err := txn.Commit(ctx); err != nil {
		return 0, unlessAmbiguous(err)
	}
	s.spare.mu.Lock()
	defer s.spare.mu.Unlock()
	s.spare.next, s.spare.count = first+count, more
	s.spare.last, s.spare.lastAt = more, current.ReadAt
	return first, nil
}
