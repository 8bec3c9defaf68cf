package session

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
)

// This file is ddl.Migration, and how a migration's pending elements end.

func (c changer) Committed() *catalog.Snapshot { return c.pin.Committed() }

func (c changer) KeepsSnapshot() bool { return c.txn.exported }

// graceOfAnnouncement is how long an announcement may outlast its statement's timeout or cancellation. It takes about
// five trips, which is a second between the farthest regions.
const graceOfAnnouncement = 3 * time.Second

// announcing runs work that commits apart from the transaction, and has the transaction follow. If that is cut short,
// the transaction cannot tell what others have been told, and must not commit. So if it could go on after an error,
// the work is given some time to end first.
func (sc *schemaChanges) announcing(work func() error) error {
	s := sc.s
	statement := s.env.Context
	if s.txn.savepoints == nil && s.routines.enclosures == 0 {
		return work()
	}
	graced, cancel := context.WithCancel(context.WithoutCancel(statement))
	defer cancel()
	stop := context.AfterFunc(statement, func() {
		_ = sleep.For(graced, graceOfAnnouncement)
		cancel()
	})
	defer stop()
	s.env.Context = graced
	defer func() { s.env.Context = statement }()
	err := work()
	if err != nil && graced.Err() != nil {
		err = statement.Err()
		s.txn.doomed = err
	}
	return cmp.Or(err, statement.Err())
}

func (c changer) Announce(next *catalog.Snapshot) error {
	return c.schema.announcing(func() error { return c.announce(next) })
}

func (c changer) announce(next *catalog.Snapshot) error {
	var tables []catalog.ID
	for _, t := range next.Tried() {
		if !c.pin.Committed().Has(t) && t.Kind != catalog.Sequence {
			tables = append(tables, t.ID)
		}
	}
	c.txn.tried = true
	if c.txn.exported && changesOnlySequences(c.pin.Committed(), next) {
		return c.pin.AnnounceInPlace(c.env.Context, next)
	}
	if err := c.pin.Announce(c.env.Context, next); err != nil {
		return err
	}
	if _, err := c.engine.enforce(c.env.Context, tables...); err != nil {
		c.txn.doomed = err // later statements would take the pending elements for obeyed
		return err
	}
	return c.schema.catchUp()
}

// changesOnlySequences takes snapshots that differ in pending elements. A sequence's position is never read at the
// transaction's snapshot, so that need not move.
func changesOnlySequences(before, after *catalog.Snapshot) bool {
	return !slices.ContainsFunc(catalog.All[*catalog.Table](after), func(t *catalog.Table) bool {
		return !before.Has(t) && t.Kind != catalog.Sequence
	})
}

func (c changer) AnnounceView(view *catalog.Table) error {
	return c.schema.announcing(func() error {
		c.txn.tried = true
		if err := c.pin.Announce(c.env.Context, c.pin.Committed().WithForthcoming(view)); err != nil {
			return err
		}
		return c.schema.catchUp()
	})
}

// catchUp has the transaction see what has been committed apart from it.
func (sc *schemaChanges) catchUp() error {
	s := sc.s
	now, err := s.engine.config.DB.Begin(kv.Options{}).Snapshot(s.env.Context, 0)
	if err == nil {
		_, err = s.Txn().Snapshot(s.env.Context, now)
	}
	return err
}

func (c changer) Empty(t *catalog.Table) (bool, error) {
	hasRows, err := c.engine.source(t.Primary).Exceeds(c.env.Context, 0, 0)
	return err == nil && !hasRows, err
}

func (c changer) Backfill(t *catalog.Table, index *catalog.Index) error {
	err := c.schema.backfill(c.Scope(), t, index)
	if errors.Is(err, ddl.ErrGone) || errors.Is(err, kv.ErrAmbiguous) {
		return catalog.ErrOvertaken
	} else if err != nil {
		return err
	}
	return c.schema.catchUp()
}

func (c changer) Apart(work func(ddl.Session) error) error {
	s := c.schema.twin(c.env.Context)
	defer s.closeInternal()
	return work(changer{s})
}

// twin returns an internal session with the same catalog, role and settings, in a transaction that only reads.
func (sc *schemaChanges) twin(ctx context.Context) *Session {
	s := sc.s
	t := s.engine.internalSession(ctx, s.database)
	t.restoreSettings(s.settings)
	t.settings.current.ForbidStaleReads() // whatever it checks, it checks against the present rows
	t.initial = s.initial
	t.login.user = s.login.user
	t.login.loginRole = s.login.loginRole
	t.login.definer = s.login.definer
	t.login.confinement = confinement{restricted: true, mending: s.login.confinement.mending}
	t.origin = s.origin
	t.schema.tempSchema = sc.tempSchema
	t.env.StatementTime = s.env.StatementTime
	t.env.Work = s.engine.config.Scheduler.NewWork(t.bulkLine)
	t.open()
	t.txn.readOnly = s.txn.readOnly
	t.env.TxnTime = s.env.TxnTime
	t.txn.keyOfTwin = cmp.Or(s.txn.key, s.txn.keyOfTwin)
	t.pin.Follow(&s.pin)
	return t
}

// endPendingElements removes the pending elements of a migration that has ended without committing, or whose node has
// died. If another schema change has the turn, that one either is the migration or has lifted them.
func (e *Engine) endPendingElements() {
	_ = e.persist(1, func(ctx context.Context) error { // each node tries again for as long as there are any
		return e.removePendingElements(ctx, kv.NoWait)
	})
}

func (e *Engine) removePendingElements(ctx context.Context, wait kv.WaitPolicy) error {
	s := e.internalSession(ctx, 0)
	defer s.closeInternal()
	return s.schema.ownTransaction(func() error { return s.pin.Lock(ctx, s.Txn(), wait) })
}

func (e *Engine) watchPendingElements(ctx context.Context) {
	for sleep.For(ctx, catalogPoll) == nil {
		if e.catalog.Current().HasAnnouncements() {
			e.contained("cleaning up after a migration", e.endPendingElements)
		}
	}
}
