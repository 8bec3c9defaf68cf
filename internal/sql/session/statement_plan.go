package session

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/feed"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// class is what the session must know of a statement before running it.
type class uint8

const (
	classEmpty class = iota
	classQuery       // SELECT, INSERT, UPDATE, DELETE, MERGE, CALL, DO, NOTIFY
	classSetting
	classBegin
	classCommit
	classRollback
	classRollbackTo
	classCopyFrom
	classUtility  // anything else that can be undone and run again
	classOnlyOnce // cursors, and the like
)

// statement is one parsed statement, which all sessions share.
type statement struct {
	source     string // the whole query string
	text       string // its own part of that
	node       *pg.Node
	query      *pg.Node      // the part that is planned: node itself, or what EXPLAIN or DECLARE is given
	command    *feed.Command // in place of node, for a command of the replication protocol
	class      class
	mayWrite   bool          // so an optimistic run could save trips
	secret     bool          // its source may hold a password
	show       func() string // see shown
	alone      bool          // its source has no other statement
	plans      atomic.Pointer[[]*planned]
	slowness   slowness
	normal     atomic.Pointer[string] // see normalised
	contention contentionShare

	housekeeping bool // see txn_housekeeping.go
	// These spare each run a look at node, which is in no cache by then.
	isInsert     bool
	namesAnother bool // it is a FETCH or an EXECUTE

	textBytes int          // of memory, for its source and its tree
	planBytes atomic.Int64 // and for its plans; statementCache.mu guards changes
	pins      int          // how many named statements and portals hold it; statementCache.mu guards it
	pinnedBy  catalog.ID   // the role that made the first of those
}

// bytes estimates the memory of a statement, which may be nil, with its plans.
func (st *statement) bytes() int {
	if st == nil {
		return 0
	}
	return st.textBytes + int(st.planBytes.Load())
}

// planned is a plan with all that it depends on.
type planned struct {
	*exec.Plan
	scope      catalog.Scope
	declared   []types.OID
	moreParams bool
}

func newStatement(source string, parsed parse.Statement) *statement {
	st := &statement{source: source, text: parsed.Text, node: parsed.Node, class: classUtility}
	st.housekeeping = isHousekeeping(parsed.Node)
	st.isInsert = parsed.Node.GetInsertStmt() != nil
	st.namesAnother = parsed.Node.GetFetchStmt() != nil || parsed.Node.GetExecuteStmt() != nil
	lower := strings.ToLower(parsed.Text)
	switch n := parsed.Node.Node.(type) {
	case *pg.Node_SelectStmt:
		if n.SelectStmt.IntoClause != nil {
			break
		}
		st.class = classQuery
		st.query = parsed.Node
		st.mayWrite = strings.Contains(lower, "set_config") || strings.Contains(lower, "pg_notify") ||
			callsUserFunction(n.SelectStmt) || slices.ContainsFunc(n.SelectStmt.WithClause.GetCtes(), func(cte *pg.Node) bool {
			return cte.GetCommonTableExpr().Ctequery.GetSelectStmt() == nil
		})
	case *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt, *pg.Node_CallStmt:
		st.class = classQuery
		st.query = parsed.Node
		st.mayWrite = true
	case *pg.Node_NotifyStmt:
		st.class = classQuery
		st.query = parsed.Node
		st.mayWrite = true
	case *pg.Node_DoStmt:
		st.class = classQuery
		st.query = parsed.Node
	case *pg.Node_VariableSetStmt:
		st.class = classSetting
		st.mayWrite = strings.Contains(lower, "idempotency_key")
	case *pg.Node_VariableShowStmt:
		st.class = classSetting
	case *pg.Node_TransactionStmt:
		st.class = transactionClass(n.TransactionStmt.Kind)
	case *pg.Node_ExplainStmt:
		st.query = n.ExplainStmt.Query
	case *pg.Node_DeclareCursorStmt:
		st.class = classOnlyOnce
		st.query = n.DeclareCursorStmt.Query
	case *pg.Node_CopyStmt:
		st.class = classOnlyOnce
		if n.CopyStmt.IsFrom {
			st.class = classCopyFrom
			st.mayWrite = true
		}
	case *pg.Node_FetchStmt, *pg.Node_ClosePortalStmt, *pg.Node_DiscardStmt:
		st.class = classOnlyOnce
	}
	return st
}

func transactionClass(kind pg.TransactionStmtKind) class {
	switch kind {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN, pg.TransactionStmtKind_TRANS_STMT_START:
		return classBegin
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT:
		return classCommit
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		return classRollback
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return classRollbackTo
	}
	return classUtility
}

// maxPlans bounds the plans of one statement, for several search paths or types of parameters.
const maxPlans = 8

// plan returns a plan for the statement's query, made from the catalog as of the transaction's timestamp.
func (s *Session) plan(st *statement, declared []types.OID, moreParams bool) (*exec.Plan, error) {
	return resolved(s, func() (*exec.Plan, error) {
		plan, err := s.planAsCached(st, declared, moreParams)
		if err == nil && st.class == classQuery && s.diagnoses(plan) {
			s.excuseIfLeaseIsSilent()
		}
		return plan, err
	})
}

// excuseIfLeaseIsSilent lets the running statement use the cached catalog unconfirmed, but only if the lease does not
// vouch for it within a second. The steps that follow such a wait do not wait again.
func (s *Session) excuseIfLeaseIsSilent() {
	patience := time.Second
	if time.Since(s.excusedAt) < patience {
		patience = 0
	}
	ctx, cancel := context.WithTimeout(s.env.Context, patience)
	defer cancel()
	if s.pin.ExcuseUnlessCurrent(ctx) {
		s.excusedAt = time.Now()
	}
}

// diagnoses reports whether a plan is one by which an operator finds or ends what is stuck. It must answer when the
// catalog's lease does not. Nothing can take admin's right to run it away.
func (s *Session) diagnoses(plan *exec.Plan) bool {
	return plan.Diagnoses && plan.OnlyDiagnoses() && s.login.isAdmin() && !s.pin.Running() && !s.pin.Locked()
}

// planAsCached is plan for the catalog that the session has now.
func (s *Session) planAsCached(st *statement, declared []types.OID, moreParams bool) (*exec.Plan, error) {
	scope := s.Scope()
	var known []*planned
	if list := st.plans.Load(); list != nil {
		known = *list
	}
	for _, p := range known {
		if resolvesAlike(&p.scope, &scope) && p.moreParams == moreParams && slices.Equal(p.declared, declared) &&
			p.Suits(scope.UserID) && p.Current() {
			scope.Reuse(p.CatalogReads)
			return p.Plan, nil
		}
	}
	params, err := typesOf(scope, declared)
	if err != nil {
		return nil, err
	}
	options := plan.Options{Scope: scope, Text: st.source, Params: params, MoreParams: moreParams}
	options.Collations = plan.DomainCollations(scope, declared)
	built, err := plan.Statement(options, st.query)
	if err != nil || s.pin.Locked() {
		return built, err
	}
	if err := s.memory.keepForBatch(built.Bytes); err != nil {
		return nil, err
	}
	scope.Env = nil
	known = slices.DeleteFunc(slices.Clone(known), func(p *planned) bool { return !p.scope.Same(scope.Snapshot) || !p.Current() })
	known = append(known[max(0, len(known)-maxPlans+1):], &planned{built, scope, slices.Clone(declared), moreParams})
	err = s.engine.statements.setPlans(st, known)
	if err != nil && s.memory.reclaim(int64(built.Bytes)) {
		err = s.engine.statements.setPlans(st, known)
	}
	return built, err
}

// resolvesAlike reports whether every name means the same in two scopes.
func resolvesAlike(a, b *catalog.Scope) bool {
	return a.Same(b.Snapshot) && a.FindsSameNames(b)
}

func typesOf(scope catalog.Scope, oids []types.OID) ([]*types.Type, error) {
	list := make([]*types.Type, len(oids))
	for i, oid := range oids {
		if oid == 0 {
			list[i] = types.Unknown
		} else {
			list[i] = scope.Type(oid)
			if list[i] == nil || scope.IsElsewhere(oid) {
				return nil, sqlerr.Unsupported("a parameter of the type with OID %d", oid)
			}
		}
	}
	return list, nil
}

// schemaChange reports whether package ddl runs the statement.
func (st *statement) schemaChange() bool { return ddl.Handles(st.node) }
