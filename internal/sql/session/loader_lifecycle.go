package session

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/kv/retry"
	"regionfast/internal/sql/catalog"
)

// This file is the life of a catalog.Load.

const (
	// A load gives a sign of life so often, and is abandoned after strandedIdleFor without one.
	loadLifeEvery = 20 * time.Second
	// So for this long after a sign of life, its rows are sure to be there. The other half is slack for the clocks.
	loadLivesFor = strandedIdleFor / 2
)

// ownLoad is a load that the open transaction has begun.
type ownLoad struct {
	*catalog.Load
	heard retention.Heard // of unsafe recoveries, any of which may have lost some of its rows
	end   context.CancelFunc
	// livedAt is a timestamp from before a recent sign of life. It is zero if the load failed to begin, and has no rows.
	livedAt atomic.Int64
}

// showLife runs a write that counts as a sign of life.
func (l *ownLoad) showLife(ctx context.Context, e *Engine, write func(context.Context, kv.DB) error) error {
	before, err := e.lease.Now(ctx)
	if err == nil {
		err = retry.WhileRefused(ctx, func() error { return write(ctx, e.config.DB) })
	}
	if err == nil {
		l.livedAt.Store(int64(before))
	}
	return err
}

func (ld *bulkLoader) beginLoad(reserve func(context.Context) (*catalog.Load, error)) (*catalog.Load, error) {
	s := ld.s
	e := s.engine
	ctx := s.env.Context
	heard := retention.HeardOf(e.config.Cluster)
	load, err := reserve(ctx)
	if err != nil {
		return load, err
	}
	living, end := context.WithCancel(e.background)
	own := &ownLoad{Load: load, heard: heard, end: end}
	s.txn.loads = append(s.txn.loads, own)
	go func() {
		for sleep.For(living, loadLifeEvery) == nil {
			_ = own.showLife(living, e, load.ShowLife) // the next may do
		}
	}()
	bounds := []base.Key{load.Span().Start, load.Span().End}
	var both errgroup.Group
	both.Go(func() error { return own.showLife(ctx, e, load.Begin) })
	both.Go(func() error {
		return retry.ThroughFailover(ctx, func() error { return e.config.Cluster.Divide(ctx, bounds) })
	})
	return load, both.Wait()
}

// confirmLoads fails if the transaction may have missed some rows of its own loads in what it has read so far. A range
// says nothing of rows that were discarded. It makes a trip only for a load that has been silent.
func (ld *bulkLoader) confirmLoads(ctx context.Context) error {
	s := ld.s
	if s.txn.loads == nil {
		return nil
	}
	now, err := s.engine.lease.Now(ctx)
	for _, l := range s.txn.loads {
		switch livedAt := base.Timestamp(l.livedAt.Load()); {
		case err != nil || livedAt == 0:
		case retention.HeardOf(s.engine.config.Cluster) != l.heard:
			err = catalog.ErrOvertaken
		case now.Sub(livedAt) >= loadLivesFor:
			err = l.showLife(ctx, s.engine, l.ShowLife)
		}
	}
	if err == catalog.ErrLoadAbandoned { // only a conflict takes back the rows that came before it
		return fmt.Errorf("%w: %s", kv.ErrConflict, catalog.ErrLoadAbandoned.Message)
	}
	return err
}

// completeLoads comes before the commit. Unlike confirmLoads, it relies on no clock.
func (ld *bulkLoader) completeLoads() error {
	s := ld.s
	var begun []*catalog.Load
	for _, l := range slices.Concat(s.txn.loads, s.txn.othersLoads) {
		if l.livedAt.Load() == 0 {
			continue
		} else if retention.HeardOf(s.engine.config.Cluster) != l.heard {
			return catalog.ErrOvertaken
		}
		begun = append(begun, l.Load)
	}
	if begun == nil {
		return nil
	}
	return catalog.Complete(s.env.Context, s.txn.kv, begun, s.pin.Snapshot())
}

// endLoads is called when the transaction has ended, or can no longer commit.
func (ld *bulkLoader) endLoads() {
	for _, l := range ld.s.txn.loads {
		l.end()
		go ld.s.engine.endLoad(l.Load, base.MaxTimestamp)
	}
	ld.s.txn.loads = nil
}

// endLoad discards a load unless it was completed, and removes its note. If it fails, any node does that later.
func (e *Engine) endLoad(load *catalog.Load, silentSince base.Timestamp) {
	const tries = 10
	db := e.config.DB
	var abandoned bool
	_ = e.persist(tries, func(ctx context.Context) (err error) {
		abandoned, err = load.Abandon(ctx, e.catalog, silentSince)
		if abandoned {
			err = retention.Discard(ctx, db, e.config.Cluster, load.Span())
		}
		if err != nil {
			return err
		}
		return load.Tidy(ctx, db)
	})
	for i := 0; abandoned && i < len(load.Guests); i++ {
		e.deleteStranded(base.Key(load.Guests[i].Key))
	}
}

// endSilentLoads ends those of nodes that have died. Any that it misses wait for the next call.
func (e *Engine) endSilentLoads(ctx context.Context, silence time.Duration) {
	loads, _ := catalog.SilentLoads(ctx, e.config.DB, silence)
	for _, load := range loads {
		e.endLoad(load.Load, load.LastWritten)
	}
}
