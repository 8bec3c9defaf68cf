package session

import (
	"cmp"
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv"
	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
)

// Drivers send SAVEPOINT, RELEASE, ROLLBACK TO, CLOSE and DEALLOCATE by themselves. Those cannot fail in PostgreSQL, so
// drivers hide their errors. A COMMIT that then answers ROLLBACK, as it does in any failed block, passes for success.
// Two rules keep that from losing a transaction in silence:
//
//   - Such a step is housekeeping. It shows nothing of the rows or of the catalog, so nothing is checked after it, and
//     it is neither timed nor cancelled. If the transaction can no longer commit, the next other statement or the
//     COMMIT says so.
//   - If the block fails where its client cannot expect that, as when there is no memory for a savepoint, its COMMIT
//     gets an error and not the tag ROLLBACK.

// isHousekeeping reports whether a statement changes only the session, and tells its client nothing.
func isHousekeeping(node *pg.Node) bool {
	switch n := node.GetNode().(type) {
	case *pg.Node_DeallocateStmt, *pg.Node_ClosePortalStmt:
		return true
	case *pg.Node_VariableSetStmt:
		return n.VariableSetStmt.Kind != pg.VariableSetKind_VAR_SET_MULTI && isPlainSetting(n.VariableSetStmt.Name)
	case *pg.Node_TransactionStmt:
		switch n.TransactionStmt.Kind {
		case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT, pg.TransactionStmtKind_TRANS_STMT_RELEASE,
			pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
			return true
		}
	}
	return false
}

// isPlainSetting reports whether anybody may set a parameter, whatever the catalog and the rows say.
func isPlainSetting(name string) bool {
	name = settings.Fold(name)
	switch name {
	case "", "role", "session_authorization", "search_path", settings.ReplicationRole: // the first is RESET ALL
		return false
	}
	return !strings.HasPrefix(name, "regionfast.") && !settings.ChoosesWhatIsLogged(name)
}

// keepsHouse reports whether a step is housekeeping. So are the messages that lead up to a COMMIT or a ROLLBACK, whose
// errors would leave the block open.
func (ps *portals) keepsHouse(at *step) bool {
	st := at.statement
	executes := at.kind == stepSimple
	switch r := at.request; r.Kind {
	case frontend.CloseStatement, frontend.ClosePortal:
		return true
	case frontend.Bind, frontend.DescribeStatement:
		if p := ps.preparedNamed(r.Statement); p != nil {
			st = p.statement
		}
	case frontend.Execute, frontend.DescribePortal:
		executes = r.Kind == frontend.Execute
		if p, err := ps.portalNamed(r.Portal); err == nil {
			st = p.statement
		}
	}
	if st == nil {
		return false
	}
	return st.housekeeping || st.class == classEmpty || !executes && (st.class == classCommit || st.class == classRollback)
}

// isOwnError reports whether an error comes of a statement's text or rows, so that PostgreSQL would give it too. Any
// other comes of the moment: a conflict, a timeout, an outage, or a lack of room.
func isOwnError(err error) bool {
	e, ok := err.(*sqlerr.Error)
	if !ok || e.Unwrap() != nil {
		return false
	}
	switch e.Code[:2] {
	case "40", "53", "57", "58", "XX":
		return e.Raised
	}
	return true
}

// failUnseen notes that the block, if there is one, is failing for a reason that its client may not learn of.
func (t *transaction) failUnseen(err error) {
	if t.explicit {
		t.unseen = cmp.Or(t.unseen, err)
	}
}

// mayBeUnderSavepoint reports whether the client could have caught an error of a whole transaction by a savepoint. A run
// on assumptions waits for its locks only at its commit, so there a timeout may be that of any statement.
func (r *runner) mayBeUnderSavepoint(err error, endedUnderOne bool) bool {
	return endedUnderOne || r.shape().nests && isTimeout(err)
}

func isTimeout(err error) bool {
	code := sqlerr.From(err).Code
	return code == sqlerr.QueryCanceled || code == sqlerr.LockNotAvailable
}

// failWithoutSavepoints follows an error that has come under a savepoint of a whole transaction, and has taken the place
// of all its answers. The client may try to return to that savepoint and go on, which must not seem to work.
func (r *runner) failWithoutSavepoints(err error) {
	r.s.open()
	r.s.txn.explicit = true
	r.s.txn.failUnseen(err)
}

// refusalOfCommit returns the error for the COMMIT of a transaction that an earlier error has ruined. A timeout belongs
// to the statement that met it. What is left of it is that the transaction must run again.
func refusalOfCommit(earlier error) error {
	if earlier == nil || !isTimeout(earlier) {
		return earlier
	}
	return fmt.Errorf("%w: it cannot commit after an earlier error: %s", kv.ErrConflict, sqlerr.From(earlier).Message)
}
