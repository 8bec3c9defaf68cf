package session

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/statistics"
	"regionfast/internal/sql/subscription"
	"regionfast/internal/sql/types"
)

// inBlock reports whether a step is part of a transaction block: after BEGIN, or one of several in a Query.
func (s *Session) inBlock(at *step) bool { return s.txn.explicit || at.kind == stepSimple && !at.alone }

func (s *Session) outsideBlock(at *step, command string) error {
	if s.inBlock(at) || s.txn.queried {
		return sqlerr.New(sqlerr.ActiveSQLTransaction, "%s cannot run inside a transaction block", command)
	}
	return nil
}

// utility runs any statement that is not a query.
func (s *Session) utility(p *portal, at *step) (err error) {
	var tag string
	switch n := p.statement.node.Node.(type) {
	case *pg.Node_TransactionStmt:
		tag, err = s.transactionStatement(n.TransactionStmt)
	case *pg.Node_VariableSetStmt:
		tag, err = s.setStatement(n.VariableSetStmt, at)
	case *pg.Node_ConstraintsSetStmt:
		if !s.inBlock(at) {
			s.warn(sqlerr.NoActiveSQLTransaction, "SET CONSTRAINTS can only be used in transaction blocks")
		}
		tag = "SET CONSTRAINTS"
		err = s.setConstraints(n.ConstraintsSetStmt)
	case *pg.Node_VariableShowStmt:
		return s.show(n.VariableShowStmt.Name, p, at)
	case *pg.Node_PrepareStmt:
		tag = "PREPARE"
		err = s.prepareStatement(n.PrepareStmt, p.statement)
	case *pg.Node_ExecuteStmt:
		return s.executeStatement(n.ExecuteStmt, p, at)
	case *pg.Node_DeallocateStmt:
		tag, err = s.deallocate(n.DeallocateStmt)
	case *pg.Node_DeclareCursorStmt:
		tag = "DECLARE CURSOR"
		err = s.portals.declare(n.DeclareCursorStmt, p, at)
	case *pg.Node_FetchStmt:
		return s.portals.fetch(n.FetchStmt, p, at)
	case *pg.Node_ClosePortalStmt:
		tag, err = s.closeCursor(n.ClosePortalStmt.Portalname)
	case *pg.Node_DiscardStmt:
		tag, err = s.discard(n.DiscardStmt.Target, at)
	case *pg.Node_ExplainStmt:
		return s.explain(n.ExplainStmt, p, at)
	case *pg.Node_CopyStmt:
		tag, err = s.loader.copy(n.CopyStmt, p.statement.source, at)
	case *pg.Node_AlterSystemStmt:
		tag = "ALTER SYSTEM"
		err = s.alterSystem(n.AlterSystemStmt.Setstmt, at)
	case *pg.Node_VacuumStmt:
		tag, err = s.vacuum(n.VacuumStmt, at)
	case *pg.Node_CheckPointStmt: // every commit is durable already
		tag = "CHECKPOINT"
		err = s.login.permit(func() error { return access.CheckSuperuser(s.login.role(), "do CHECKPOINT") })
	case *pg.Node_ListenStmt:
		tag = "LISTEN"
		err = s.notifier.listen(n.ListenStmt.Conditionname, true)
	case *pg.Node_UnlistenStmt:
		tag = "UNLISTEN"
		err = s.notifier.listen(n.UnlistenStmt.Conditionname, false)
	case *pg.Node_LockStmt:
		tag = "LOCK TABLE"
		err = s.lockTables(n.LockStmt, at)
	default:
		tag = subscription.Tag(p.statement.node)
		if tag != "" {
			err = s.schema.againWithTurn(func() error { return s.replication.changeSubscription(p.statement.node, at) })
			break
		}
		tag = access.Tag(p.statement.node)
		if tag != "" {
			err = s.schema.againWithTurn(func() error { return s.login.changeAccess(p.statement.node) })
			break
		} else if !p.statement.schemaChange() {
			return sqlerr.Unsupported("%s", plan.Describe(p.statement.node))
		}
		err = s.schema.againWithTurn(func() (err error) {
			tag, err = s.schema.changeSchema(p.statement.node, at)
			return err
		})
	}
	if err == nil {
		s.portals.complete(tag)
	}
	return err
}

func textColumns(names ...string) (columns []exec.Output) {
	for _, name := range names {
		columns = append(columns, exec.Output{Name: name, Type: types.Text})
	}
	return columns
}

// utilityColumns describes the result of a statement that is not a query.
func (s *Session) utilityColumns(st *statement) (_ []exec.Output, returnsRows bool, _ error) {
	switch n := st.node.GetNode().(type) {
	case *pg.Node_VariableShowStmt:
		if n.VariableShowStmt.Name == "all" {
			return textColumns("name", "setting", "description"), true, nil
		}
		return textColumns(settings.Spelling(n.VariableShowStmt.Name)), true, nil
	case *pg.Node_ExplainStmt:
		options, _ := readExplainOptions(n.ExplainStmt.Options) // a bad option is reported when it runs
		return options.columns(), true, nil
	case *pg.Node_ExecuteStmt:
		if p := s.portals.prepared[n.ExecuteStmt.Name]; p != nil {
			return p.columns, p.returnsRows, nil
		}
	case *pg.Node_FetchStmt:
		if p, err := s.portals.portalNamed(n.FetchStmt.Portalname); err == nil && !n.FetchStmt.Ismove {
			return p.columns, true, nil
		}
	}
	return nil, false, nil
}

func (s *Session) prepareStatement(n *pg.PrepareStmt, from *statement) error {
	source := from.source
	var declared []types.OID
	for _, name := range n.Argtypes {
		oid, err := resolved(s, func() (types.OID, error) {
			_, oid, err := plan.TypeAndOID(plan.Options{Scope: s.Scope()}, name.GetTypeName())
			return oid, err
		})
		if err != nil {
			return err
		}
		declared = append(declared, oid)
	}
	st := newStatement(source, parse.Statement{Text: source, Node: n.Query})
	st.textBytes = from.textBytes
	st.secret, st.show = from.secret, from.show
	p, err := s.portals.prepare(st, declared)
	if err != nil {
		return err
	}
	return s.portals.name(n.Name, p)
}

// executeStatement turns a portal for EXECUTE into one for the statement that it names, and runs that.
func (s *Session) executeStatement(n *pg.ExecuteStmt, p *portal, at *step) error {
	target := s.portals.prepared[n.Name]
	if target == nil {
		return noSuchStatement(n.Name)
	} else if len(n.Params) != len(target.params) {
		return sqlerr.New(sqlerr.SyntaxError, "wrong number of parameters for prepared statement %q", n.Name)
	} else if target.statement.node.GetExecuteStmt() != nil {
		return sqlerr.Unsupported("EXECUTE of an EXECUTE")
	}
	params := make([]*types.Type, len(target.params))
	arguments, err := resolved(s, func() (*exec.Plan, error) {
		options := plan.Options{Scope: s.Scope(), Text: p.statement.source}
		for _, t := range p.params {
			options.Params = append(options.Params, options.Scope.Present(t))
		}
		for i, t := range target.params {
			params[i] = options.Scope.Present(t)
		}
		return plan.Values(options, n.Params, params)
	})
	if err == nil {
		err = s.portals.carryValues(p, arguments)
	}
	if err != nil {
		return err
	}
	arguments.Volatile = true // so that it is the statement which decides whether the transaction is stale
	rows, err := s.collect(arguments, p.values)
	if err != nil {
		return err
	}
	if err := s.checkDomains(target.declared, rows[0]); err != nil {
		return err
	}
	if p.simple && target.returnsRows {
		s.portals.sendColumns(target.columns, nil)
	}
	p.prepared = *target
	p.values = rows[0]
	p.readAs = nil
	for i, t := range params {
		p.noteType(i, t)
	}
	p.done = false
	return s.runPortal(p, at)
}

// checkDomains fails if a parameter is outside a domain of the type that it was declared with.
func (s *Session) checkDomains(declared []types.OID, values []types.Value) error {
	for i, oid := range declared[:min(len(declared), len(values))] {
		if oid < catalog.FirstUserID || !s.Scope().HasDomain(oid) {
			continue
		}
		check, err := plan.InDomain(s.Scope(), oid, s.Scope().Type(oid), values[i])
		if err != nil {
			return err
		}
		if err := runRows(s.newContext(), check, func([]types.Value) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) deallocate(n *pg.DeallocateStmt) (string, error) {
	if n.Isall {
		for _, name := range slices.Collect(maps.Keys(s.portals.prepared)) {
			s.portals.forget(name)
		}
		return "DEALLOCATE ALL", nil
	} else if s.portals.prepared[n.Name] == nil {
		return "", noSuchStatement(n.Name)
	}
	s.portals.forget(n.Name)
	return "DEALLOCATE", nil
}

func (s *Session) closeCursor(name string) (string, error) {
	if name != "" {
		_, err := s.portals.portalNamed(name)
		s.portals.closeForClient(name)
		return "CLOSE CURSOR", err
	}
	for name, p := range maps.Clone(s.txn.portals) {
		if p.cursor != nil {
			s.portals.closeForClient(name)
		}
	}
	s.portals.closeHeldCursors()
	return "CLOSE CURSOR ALL", nil
}

func (s *Session) discard(what pg.DiscardMode, at *step) (string, error) {
	switch what {
	case pg.DiscardMode_DISCARD_PLANS:
		return "DISCARD PLANS", nil
	case pg.DiscardMode_DISCARD_TEMP:
		return "DISCARD TEMP", s.schema.dropTemporaries(s.schema.tempSchema)
	case pg.DiscardMode_DISCARD_SEQUENCES:
		s.draws.forget()
		return "DISCARD SEQUENCES", nil
	}
	if err := s.outsideBlock(at, "DISCARD ALL"); err != nil {
		return "", err
	}
	s.portals.forgetAll()
	s.portals.closeHeldCursors()
	if err := s.locks.UnlockAll(); err != nil {
		return "", err
	}
	if err := s.notifier.listen("", false); err != nil {
		return "", err
	}
	s.restoreSettings(settingsOf(s.initial))
	s.draws.forget()
	return "DISCARD ALL", s.schema.dropTemporaries(s.schema.tempSchema)
}

// Statistics implements plan.Statistician.
func (s *Session) Statistics() *statistics.Collector { return s.engine.statistics }

// vacuum is VACUUM and ANALYZE. Only the second has anything to do, since old versions go by themselves.
func (s *Session) vacuum(n *pg.VacuumStmt, at *step) (tag string, err error) {
	tag = "ANALYZE"
	analyze := true
	if n.IsVacuumcmd {
		if err := s.outsideBlock(at, "VACUUM"); err != nil {
			return "", err
		}
		tag = "VACUUM"
		analyze = slices.ContainsFunc(n.Options, func(o *pg.Node) bool { return o.GetDefElem().Defname == "analyze" })
	}
	tables, err := resolved(s, func() ([]*catalog.Table, error) { return s.tablesToVacuum(n) })
	for _, table := range tables {
		// PostgreSQL too skips the tables of others. One that this transaction has made or altered is sampled later.
		in := s.pin.Snapshot()
		database := catalog.Get[*catalog.Database](in, s.database)
		mayAnalyze := access.CheckOwner(in, s.login.role(), table) == nil ||
			database != nil && access.CheckOwner(in, s.login.role(), database) == nil
		if err == nil && analyze && mayAnalyze && table.Kind == catalog.Stored && s.pin.Committed().Has(table) {
			err = s.engine.statistics.Analyze(s.env.Context, table)
		}
	}
	return tag, err
}

func (s *Session) tablesToVacuum(n *pg.VacuumStmt) (tables []*catalog.Table, _ error) {
	scope := s.Scope()
	if n.Rels == nil {
		return slices.DeleteFunc(catalog.All[*catalog.Table](scope.Snapshot), func(t *catalog.Table) bool {
			return catalog.Get[*catalog.Schema](scope.Snapshot, t.Parent).Parent != s.database
		}), nil
	}
	for _, rel := range n.Rels {
		name := rel.GetVacuumRelation().Relation
		table, err := scope.FindTable(name.Schemaname, name.Relname)
		if err != nil {
			return nil, err
		}
		for _, column := range plan.Strings(rel.GetVacuumRelation().VaCols) {
			if !slices.ContainsFunc(table.Columns, func(c *catalog.Column) bool { return c.Name == column }) {
				return nil, sqlerr.New(sqlerr.UndefinedColumn, "column %q of relation %q does not exist", column, table.Name)
			}
		}
		tables = append(tables, scope.Tree(table)...)
	}
	return tables, nil
}
