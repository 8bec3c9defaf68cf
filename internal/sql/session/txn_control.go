package session

import (
	"cmp"
	"maps"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/sqlerr"
)

// This file has the statements that begin and end transactions and savepoints.

func (s *Session) transactionStatement(n *pg.TransactionStmt) (tag string, err error) {
	t := &s.txn
	switch n.Kind {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN, pg.TransactionStmtKind_TRANS_STMT_START:
		if t.explicit {
			s.warn(sqlerr.ActiveSQLTransaction, "there is already a transaction in progress")
		}
		t.explicit = true
		tag = "BEGIN"
		if n.Kind == pg.TransactionStmtKind_TRANS_STMT_START {
			tag = "START TRANSACTION"
		}
		return tag, s.setModes(n.Options, "transaction_")
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		return s.endStatement(n)
	case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT, pg.TransactionStmtKind_TRANS_STMT_RELEASE, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return s.savepointStatement(n)
	}
	return "", sqlerr.Unsupported("two-phase commit")
}

func (s *Session) endStatement(n *pg.TransactionStmt) (tag string, err error) {
	t := &s.txn
	readOnly, level := t.readOnly, s.login.level()
	if !t.explicit && n.Chain {
		return "", sqlerr.New(sqlerr.NoActiveSQLTransaction, "AND CHAIN can only be used in transaction blocks")
	} else if !t.explicit {
		s.warn(sqlerr.NoActiveSQLTransaction, "there is no transaction in progress")
		s.refuseLoneKey()
	}
	if len(t.savepoints) > 0 { // READ ONLY ends with its savepoint, though PostgreSQL's COMMIT AND CHAIN passes it on
		t.readOnly = t.savepoints[0].readOnly
		if t.failed || n.Kind == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK {
			readOnly = t.readOnly
		}
	}
	tag = "ROLLBACK"
	if t.unseen != nil && n.Kind == pg.TransactionStmtKind_TRANS_STMT_COMMIT {
		err = refusalOfCommit(t.unseen)
		s.rollback()
	} else if t.failed || n.Kind == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK {
		err = s.batch.keepMarks()
		if err == nil && s.runner.member != nil {
			err = s.runner.confirmAnswers()
		} else if err == nil && s.runner.holdsUnvalidated() {
			err = s.validate()
		}
		s.rollback()
		s.runner.setPolled(false)
	} else {
		tag = "COMMIT"
		err = s.commit()
	}
	if n.Chain && err == nil {
		s.batch.timeRequest()
		s.open()
		t.explicit = true
		t.readOnly, t.level = readOnly, level
	}
	return tag, err
}

func (s *Session) savepointStatement(n *pg.TransactionStmt) (string, error) {
	t := &s.txn
	if !t.explicit {
		return "", sqlerr.New(sqlerr.NoActiveSQLTransaction, "savepoints can only be used in transaction blocks")
	}
	if n.Kind == pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT {
		return "SAVEPOINT", s.memory.addSavepoint(n.SavepointName)
	}
	i := len(t.savepoints) - 1
	for i >= 0 && t.savepoints[i].name != n.SavepointName {
		i--
	}
	if i < 0 {
		return "", sqlerr.New(sqlerr.InvalidSavepointSpecification, "savepoint %q does not exist", n.SavepointName)
	}
	if n.Kind == pg.TransactionStmtKind_TRANS_STMT_RELEASE {
		t.readOnly = t.savepoints[i].readOnly // unlike other settings, it ends with its savepoint
		t.savepoints = t.savepoints[:i]
		if i == 0 {
			t.savepoints = nil // which says that an error ends the transaction
		}
		for _, p := range t.portals {
			p.depth = min(p.depth, i)
		}
		return "RELEASE", nil
	}
	for name, p := range t.portals {
		if p.depth > i {
			s.portals.closePortal(name)
		}
	}
	t.savepoints = t.savepoints[:i+1]
	t.failed, t.unseen = false, nil
	err := s.rollBackTo(t.savepoints[i])
	if err == nil {
		err = s.draws.reopenSequences(s.draws.mayYetMove)
	}
	t.doomed = cmp.Or(t.doomed, err) // for the COMMIT, since the client may never see an error of this statement
	return "ROLLBACK", nil
}

func (s *Session) savepoint(name string) (point savepoint) {
	t := &s.txn
	point.save(s)
	point.name = name
	point.catalog, point.catalogLocked = s.pin.Snapshot(), s.pin.Locked()
	point.uses = s.locks.MarkUses()
	point.positions = maps.Clone(t.positions)
	if t.kv != nil { // or else zero, which is before any write
		point.writes = t.kv.Savepoint()
	}
	return point
}

// rollBackTo is returnTo for work that is given up, and not just run again.
func (s *Session) rollBackTo(point savepoint) error {
	s.locks.UndoUses(point.uses)
	return s.returnTo(point)
}

func (s *Session) returnTo(point savepoint) error {
	t := &s.txn
	if t.kv != nil {
		t.kv.RollbackTo(point.writes)
	}
	s.locks.KeepAdvisory(point.advisory)
	s.pin.RollbackTo(point.catalog, point.catalogLocked)
	s.draws.undoOwnPositions(point.positions)
	point.restore(s)
	// The key is not rolled back: a transaction that has named one never commits without it.
	if t.key != "" && t.doomed == nil && point.writes <= t.keyAt {
		return s.writeKey()
	}
	return nil
}
