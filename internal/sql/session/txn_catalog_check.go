package session

import (
	"cmp"
	"context"
	"errors"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/run"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/frontend"
)

// A transaction plans with its node's cached catalog, and its pin notes what it reads there. Nothing that rests on
// those reads leaves the session, be it a row, a description, an error or an effect outside the transaction, until
// the pin has confirmed that they hold at the transaction's timestamp. This file has the ways to ask for that.

// confirmed returns a statement's error, or nil, if the catalog that led to it holds, and so do the locks of LOCK TABLE
// that its snapshot relies on, and the rows of its loads. Otherwise it returns why not.
func (s *Session) confirmed(err error) error {
	if !s.txn.open || s.txn.failed || needsNoCheck(err) {
		return err
	}
	if unconfirmed := s.pin.Confirm(s.env.Context, s.txn.kv); unconfirmed != nil {
		return unconfirmed
	}
	if lost := s.pin.ConfirmOldRows(s.env.Context); lost != nil {
		return lost
	}
	if lost := s.locks.ConfirmGateLocks(); lost != nil {
		return lost
	}
	if lost := s.loader.confirmLoads(s.env.Context); lost != nil {
		return lost
	}
	return err
}

// needsNoCheck reports whether an error says nothing of the catalog or the rows, so that it may be sent unchecked.
// That is not true of the answers that came before it: see withholdUnchecked.
func needsNoCheck(err error) bool {
	return err != nil && (run.Settled(err) || errors.Is(err, kv.ErrConflict))
}

// confirmStep runs one step, and takes its answers back unless the catalog that they rest on holds. Queries confirm
// their catalog themselves, so as to be planned again. This is for all else, so that nothing can be forgotten.
func (s *Session) confirmStep(st *step) error {
	s.pin.NextStep(s.txn.kv)
	s.env.Rules = s.pin.Snapshot().Rules() // for what is read or shown outside a plan
	var err error
	if st.kind == stepSimple {
		err = s.portals.simple(st)
	} else {
		err = s.portals.extended(st)
	}
	if !st.keepsHouse {
		if confirmed := s.confirmed(err); confirmed != err {
			err = confirmed
			s.takeBackStep()
		} else if err != nil {
			s.withholdUnchecked(err)
		}
	}
	s.portals.endStep(err)
	if st.kind == stepSimple || st.request.Kind == frontend.Execute {
		s.pin.EndStatement()
	}
	return err
}

// withholdUnchecked follows a step that has failed. It takes back the step's answers, unless they are known to hold.
// A conflict may be the very news that they do not, and a timeout may have come before they were checked.
func (s *Session) withholdUnchecked(err error) {
	if s.client.Buffered() == s.out.unsentFrom {
		return
	}
	hold := true
	switch {
	case errors.Is(err, kv.ErrConflict):
		hold = false
	case !s.txn.open: // a commit has failed, and its deferred triggers may have raised notices
		hold = !run.Settled(err) && !errors.Is(err, kv.ErrKeyUsed) && !errors.Is(err, kv.ErrDeadlock)
	case run.Settled(err):
		hold = s.holdsWithoutWaiting()
	}
	if !hold {
		s.takeBackStep()
	}
}

// holdsWithoutWaiting is validate for a statement that has been stopped, and so may neither wait nor make a trip.
func (s *Session) holdsWithoutWaiting() bool {
	stopped, cancel := context.WithCancel(s.presence.ctx)
	cancel()
	if cmp.Or(s.pin.Confirm(stopped, s.txn.kv), s.pin.ConfirmOldRows(stopped), s.loader.confirmLoads(stopped)) != nil {
		return false
	}
	return s.txn.kv == nil || s.txn.kv.Validated()
}

// takeBackStep drops those of the running step's answers that have not been sent.
func (s *Session) takeBackStep() { s.out.takeBack(s.client, s.out.unsentFrom) }

// takeBack drops the answers from a place in the client's buffer on.
func (o *output) takeBack(client frontend.Client, from int) {
	client.Truncate(from)
	if o.lastComplete >= from {
		o.lastComplete = -1
	}
}

// resolved looks something up in the catalog, and again if the catalog turns out to have changed. If the look-up
// fails, the transaction first tries to move up to the present, where the name may have been created.
func resolved[T any](s *Session, resolve func() (T, error)) (result T, err error) {
	for range maxAttempts {
		before := s.pin.Committed()
		result, err = resolve()
		var outdated error
		if errors.Is(err, kv.ErrOutOfMemory) {
			return result, err
		} else if err != nil {
			outdated = s.pin.Freshen(s.env.Context)
		}
		if outdated == nil && !s.pin.Running() { // a running statement is confirmed when it ends
			outdated = s.pin.Confirm(s.env.Context, s.txn.kv)
		}
		if outdated != nil && (s.pin.Running() || !errors.Is(outdated, catalog.ErrReplan)) {
			return result, outdated
		}
		if s.pin.Committed().Same(before) {
			return result, err
		}
	}
	return result, catalog.ErrReplan
}

// freshCatalog is for a statement that shows the catalog, or acts on it outside the transaction. It moves the
// transaction up to the present catalog, if its earlier statements allow that.
func (s *Session) freshCatalog() error {
	err := s.pin.Freshen(s.env.Context)
	if errors.Is(err, catalog.ErrReplan) && !s.pin.Running() {
		return nil // the caller has yet to look anything up for good
	}
	return err
}

// catalogCache is the engine as its lease sees it. It implements kv.CatalogCache.
type catalogCache struct{ engine *Engine }

func (c catalogCache) ReadAt() base.Timestamp { return c.engine.catalog.Current().ReadAt }

func (c catalogCache) Load(ctx context.Context, expectChange bool) error {
	reload := c.engine.catalog.Reload
	if expectChange {
		reload = c.engine.catalog.ReloadChanged
	}
	_, err := reload(ctx)
	return err
}

func (c catalogCache) Invalidate(writes *kv.Footprint) {
	c.engine.sequences.Invalidate(writes)
	c.engine.wideSlots.invalidate(writes)
	c.engine.ordering.Invalidate(writes)
}
