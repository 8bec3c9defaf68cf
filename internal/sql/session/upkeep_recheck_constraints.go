package session

import (
	"context"
	"math"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/sequence"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file ends the doubts that an unsafe recovery casts on sequences and tables, and an upgrade on tables: see
// mend.go and outdated.go in package catalog.

// readAtLength runs a transaction that reads whole tables, for as long as that takes.
func (u *upkeep) readAtLength(ctx context.Context, id catalog.ID, work func() error) error {
	return u.s.engine.holdingHistory(ctx, ddl.Job{ID: catalog.DoubtLock(id)}, func() error { return u.s.schema.ownTransaction(work) })
}

// whileDoubted does some work in an internal session, unless another node is at it or has done it.
func (e *Engine) whileDoubted(
	ctx context.Context, id catalog.ID, isDue func(*catalog.Table) bool, work func(*Session, *catalog.Table) error,
) error {
	claim, got := e.claim(ctx, ddl.Job{ID: catalog.DoubtLock(id)})
	defer claim.Rollback()
	if !got {
		return nil
	}
	current, err := e.catalog.Reload(ctx)
	if err != nil {
		return err
	}
	table := catalog.Get[*catalog.Table](current.Snapshot, id)
	if table == nil || !isDue(table) {
		return nil
	}
	return e.contain("comparing a table with its definition", func() error {
		s := e.sessionFor(ctx, current.Snapshot, table, mendingSettings(current.Snapshot, table, nil))
		defer s.closeInternal()
		s.login.beginMending()
		return work(s, table)
	})
}

var errRowsAtFault = sqlerr.New(sqlerr.CheckViolation, "some rows do not fit the table's definition")

// recheck compares a Doubted table with its rows, and has the catalog say what is true.
func (e *Engine) recheck(ctx context.Context, table catalog.ID) error {
	return e.whileDoubted(ctx, table, (*catalog.Table).HasDoubts, func(s *Session, t *catalog.Table) error {
		var found *ddl.Findings
		err := s.upkeep.readAtLength(ctx, table, func() error {
			now := catalog.Get[*catalog.Table](s.pin.Snapshot(), table)
			if now == nil {
				return ddl.ErrGone
			}
			return changer{s}.As(now.OwnerID(), func() (err error) {
				found, err = ddl.Recheck(changer{s}, table)
				return err
			})
		})
		if err == nil {
			err = s.schema.alter(stepTag, func() error {
				if !found.Fences() {
					s.pin.Gently()
				}
				return ddl.Settle(changer{s}, found)
			})
		}
		if err != nil {
			return err
		}
		e.notifyPeers(ctx, CatalogNews{Version: e.catalog.Current().Version()})
		for _, problem := range found.Problems {
			e.config.Log.Error("an upgrade or an unsafe recovery has left rows that need mending",
				"table", t.Name, "problem", problem)
		}
		e.rowsAtFault.Store(table, found.Lasting)
		if found.Lasting {
			return errRowsAtFault
		}
		return nil
	})
}

// advance moves a Doubted sequence past the values that it may have handed out.
func (e *Engine) advance(ctx context.Context, id catalog.ID) error {
	return e.whileDoubted(ctx, id, (*catalog.Table).HasDoubts, func(s *Session, was *catalog.Table) error {
		var to sequence.Position
		var leaps int64
		err := s.upkeep.readAtLength(ctx, id, func() (err error) {
			leaps = s.pin.Snapshot().Leaps()
			to, err = s.upkeep.positionPastRows(was)
			return err
		})
		if err != nil {
			return err
		}
		err = s.schema.alter("ALTER SEQUENCE", func() error {
			now := catalog.Get[*catalog.Table](s.pin.Snapshot(), id)
			if now == nil || *now.Sequence != *was.Sequence || s.pin.Snapshot().Leaps() != leaps {
				return ddl.ErrGone
			}
			at, err := sequence.Stored(ctx, s.Txn(), now, kv.Lock) // a setval may have come since
			if to.Called {
				s.Txn().Put(now.SequenceKey(), at.Past(now.Sequence, to.Last).Row())
			}
			now = now.Clone()
			now.Sequence.Doubted = false
			s.pin.Change(s.pin.Snapshot().With(now))
			return err
		})
		if err == nil {
			e.notifyPeers(ctx, CatalogNews{Version: e.catalog.Current().Version()})
			e.config.Log.Warn("a sequence has skipped ahead after an unsafe recovery", "sequence", was.Name, "to", to.Last)
		}
		return err
	})
}

func (u *upkeep) positionPastRows(seq *catalog.Table) (sequence.Position, error) {
	s := u.s
	def := seq.Sequence
	from, err := sequence.Stored(s.env.Context, s.Txn(), seq, kv.Get)
	if err != nil {
		return from, err
	}
	to := from
	var lowest, highest int64 = math.MinInt64, math.MaxInt64
	for t, c := range s.pin.Snapshot().FilledBy(seq) {
		if c.Type.IsInteger() {
			low, high := c.Type.IntRange()
			lowest = max(lowest, low)
			highest = min(highest, high)
		} else if !c.Type.Is(types.Numeric) {
			continue
		}
		furthest, found, err := ddl.Furthest(changer{s}, t, c, from.Last, from.Reach(def, c.Type), def.Increment > 0)
		if err != nil {
			return to, err
		} else if found {
			to = to.Past(def, furthest)
		}
	}
	return to.Leap(def, lowest, highest), nil
}
