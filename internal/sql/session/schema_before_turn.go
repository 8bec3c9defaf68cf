package session

import (
	"errors"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
)

// This file has the schema changes that do without the turn to change the catalog for as long as they can, so that many
// sessions can load and index tables at once.

// workAhead returns nil if a statement is to be run in the ordinary way. Its transaction must have read and written nothing.
func (sc *schemaChanges) workAhead(n *pg.Node, at *step) (*ddl.Ahead, error) {
	s := sc.s
	if !ddl.MayWorkAhead(n) || at.triesAhead == s.engine.loadSizes.triesAhead || s.mayWrite(ddl.Command(n)) != nil {
		return nil, nil
	}
	at.triesAhead++
	s.runner.queueWithoutLimit() // so that it comes to the ordinary way, however long these runs take
	if err := s.freshCatalog(); err != nil {
		return nil, err
	}
	ahead, err := ddl.WorkAhead(changer{s}, n)
	if errors.Is(err, kv.ErrUnavailable) || errors.Is(err, kv.ErrBacklogged) { // nothing has been changed so far
		err = nil
	}
	if ahead == nil && err == nil && s.txn.kv != nil && s.runner.isLone() { // it must not go on relying on the tables
		s.rollback()
		s.open()
	}
	return ahead, err
}

// rewriteAheadInBlock reports whether it has run a rewrite with which a transaction block begins, as migrations do. The
// block then has the turn only from the end of that work. Its client would not send the statement again, so after work
// that was in vain, the block is put back to its start.
func (sc *schemaChanges) rewriteAheadInBlock(n *pg.Node, at *step) (done bool, _ error) {
	s := sc.s
	if !ddl.MayRewriteColumns(n) || !s.txn.untouched() || s.txn.imported != 0 || s.locks.TxnHasLocked() {
		return false, nil
	}
	start, catalogReads, mark := s.txn, s.pin.StatementStart(), s.client.Buffered()
	for { // workAhead bounds the tries
		ahead, err := sc.workAhead(n, at)
		if ahead != nil {
			err = sc.runAhead(n, ahead)
		}
		inVain := errors.Is(err, kv.ErrConflict) || errors.Is(err, kv.ErrDeadlock) || errors.Is(err, catalog.ErrReplan)
		if !inVain && (ahead != nil || err != nil || s.txn.kv == nil) {
			return ahead != nil, err
		}
		s.client.Truncate(mark)
		s.release()
		s.txn = start
		if !s.pin.StartOver(catalogReads) {
			return false, catalog.ErrOutdated
		} else if !inVain {
			return false, nil
		}
	}
}

// runAhead takes the turn, and runs a statement with the work that has been done for it, which may be nil.
func (sc *schemaChanges) runAhead(n *pg.Node, ahead *ddl.Ahead) error {
	return sc.asSchemaStatement(n, func() error {
		before := sc.s.pin.Snapshot()
		gently, err := ahead.Finish(changer{sc.s}, n)
		sc.s.pin.NoteStatement(before, gently && err == nil)
		return err
	})
}

// LockOutWriters implements ddl.Session.
func (c changer) LockOutWriters(tables []*catalog.Table) error {
	c.txn.rewritesAhead = true
	if err := c.locks.LockTables(tables, shareMode, true); err != nil {
		return err
	}
	return c.freshCatalog()
}

// truncatesNothing reports whether a statement truncates a table that is empty, and so is done. That is how pg_restore
// begins each transaction that loads one.
func (sc *schemaChanges) truncatesNothing(n *pg.Node) (bool, error) {
	s := sc.s
	t := &s.txn
	if n.GetTruncateStmt() == nil || !t.explicit || t.wrote || s.pin.Locked() || s.runner.isOneShot() ||
		s.mayWrite(ddl.Command(n)) != nil {
		return false, nil
	} else if err := s.freshCatalog(); err != nil {
		return false, err
	}
	table := ddl.NeedlessTruncation(changer{s}, n.GetTruncateStmt())
	if table == nil || s.pin.Snapshot().Switched(catalog.AuditSwitch) {
		return false, nil
	} else if err := sc.claim(table.ID); err != nil {
		return false, err
	} else if err := s.freshCatalog(); err != nil || !s.pin.Committed().Has(table) {
		return false, err
	} else if err := (changer{s}).RelyOn(table); err != nil {
		return false, err
	}
	// Only now do its reads of the catalog and of the table count.
	if ddl.NeedlessTruncation(changer{s}, n.GetTruncateStmt()) != table {
		return false, nil
	}
	t.queried, t.wrote = true, true
	t.foundEmpty = table
	changer{s}.Truncating(table)
	return true, nil
}

func (c changer) ReliesOnEmpty(t *catalog.Table) bool { return c.txn.foundEmpty == t }

// heldClaim is a catalog.Claim. It has a transaction of its own, so that an ordinary role's can be taken away.
type heldClaim struct {
	txn  kv.Txn
	loan loan // zero for a superuser's
}

// claim gives the transaction a claim on a table, in place of any that it has.
func (sc *schemaChanges) claim(table catalog.ID) error {
	s := sc.s
	sc.endClaim()
	held := heldClaim{txn: sc.beginSibling(nil)}
	if err := catalog.Claim(s.env.Context, held.txn, table); err != nil {
		held.txn.Rollback()
		return err
	}
	if sc.clientIsOrdinary() {
		held.loan = sc.newLoan()
	}
	s.txn.claimed = true
	s.presence.withActivity(func(a *activity) { a.claim = held })
	return nil
}

func (sc *schemaChanges) endClaim() {
	if sc.s.txn.claimed {
		sc.s.txn.claimed = false
		sc.endClaimIf(func(*activity) bool { return true })
	}
}

// endClaimIf may be called by any goroutine. It calls isOver with presence.mu held.
func (sc *schemaChanges) endClaimIf(isOver func(*activity) bool) {
	var ended heldClaim
	sc.s.presence.withActivity(func(a *activity) {
		if a.claim.txn != nil && isOver(a) {
			ended, a.claim = a.claim, heldClaim{}
		}
	})
	if ended.txn != nil {
		ended.txn.Rollback()
	}
}

// awaitClaim follows a schema change that has given way to a claim. It returns the error that has that run again.
func (sc *schemaChanges) awaitClaim(claimed catalog.ClaimedError) error {
	defer sc.startAskingForTurn()()
	txn := sc.beginSibling(nil)
	defer txn.Rollback()
	if err := catalog.Claim(sc.s.env.Context, txn, claimed.Table); err != nil {
		return err
	}
	return claimed
}
