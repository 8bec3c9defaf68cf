// Package plan turns a syntax tree into a plan for package exec, in two passes over one kind of tree.
//
//	syntax --bind--> operators as the SQL spelled them --optimize--> operators as they will run
//
// Binding resolves names, types and overloads, and gives each column a slot. Optimizing pushes
// conditions down to the tables, chooses indexes and the order of joins, and recognises the updates
// that commute (commute.go). Choices go by a cost in rows and trips (estimate.go). One plan serves all
// parameters, so no estimate depends on a value.
//
// Syntax that is not handled fails with 0A000. Inside the package errors unwind by panic, which the
// exported functions turn back into errors.
package plan

import (
	"slices"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plpgsql"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

type (
	expr = exec.Expr
	node = exec.Node
	slot = exec.Slot
)

// Options are what a plan depends on, apart from its statement.
type Options struct {
	Scope catalog.Scope
	Text  string // that the tree's locations count in
	// Params are the declared types of parameters, with types.Unknown for those to be inferred. Unless
	// MoreParams is set, a statement may mention no others.
	Params     []*types.Type
	MoreParams bool
	// Domains, in a routine, has for each parameter the domain that it is of, or 0.
	Domains []catalog.ID
	// Collations may have for each parameter its collation, or none for that of its type or its domain.
	Collations []types.Collation
	// Variables, in a routine, are names for the parameters.
	Variables *plpgsql.Variable
	Conflict  plpgsql.Conflict
	// Transitions, in a trigger's function, are the tables that its REFERENCING clause names.
	Transitions Transitions
	// MaxRows, if not 0, is how many rows of a SELECT its reader takes. The plan stops after those.
	MaxRows int64
}

// builder builds one plan.
type builder struct {
	Options
	plan *exec.Plan
	env  *types.Env // for constants; it has no session's settings, since plans are shared

	root *pg.Node // the statement, if it is a whole one

	castChecks      []exec.Check // of the domains that values have been cast to so far
	omitsCastChecks bool         // see exec.Index.Unchecked

	effects       int   // counts what must not be repeated or skipped: volatile calls, locks and writes
	callsRoutine  bool  // one that may read tables
	routines      int   // counts the calls of any routine
	presentReads  int   // see readPresent
	runsOften     bool  // the subquery that is being optimized does, for each row of a long scan
	isAction      bool  // of a foreign key
	foldsNames    bool  // the plan runs once, and a literal such as a regclass means what it names now
	uncheckedRows *expr // the function just bound in FROM, if its rows must yet satisfy their domains
	subqueries    []*exec.Subquery
	subqueryNames subqueryNames
	afterWrite    []*exec.Trigger         // the AFTER triggers for each statement of the write that is being bound
	finished      map[*exec.Subquery]bool // optimized, or absorbed by a join
	ctes          map[*exec.CTE]*cte
	scans         []*exec.Scan
	indexes       map[*exec.Scan][]*exec.Index
	updates       []*exec.Update
	writers       []*exec.Target // of each operator that writes
	watched       []*watched
	locked        slotSet                      // the keys of the scans that some FOR UPDATE or FOR SHARE names
	lockNeeds     map[*exec.Scan][]access.Need // see needToLock
	barred        []*exec.Scan                 // of updates that must see their rows, for a policy or a view

	guarded    []guardedScan
	inPolicies []*catalog.Table // whose conditions are being bound

	consulted   []consulted
	inOrderEach []*exec.Partitions // whose partitions each give the order that was asked for

	view      *catalog.ViewDef // whose query is being bound
	viewDepth int
	viewOwner catalog.ID           // whose privileges that query needs, or 0 for the user's
	sources   []catalog.ViewSource // the relations that the statement itself names
	speller   *speller

	definitionDepth int           // see inDefinition
	columnsFound    *[]string     // for ViewShape
	enumsSpelled    *[]catalog.ID // for Define

	idleCasts      map[*pg.TypeCast]bool          // casts of text that PostgreSQL drops, as they change nothing
	arrayed        map[catalog.ID]types.Collation // see noteArrayOf
	elementDomains map[*expr]catalog.ID           // of each ARRAY[...] whose elements have one
	paramsReadAs   map[slot]*types.Type           // see inferDomain
	firstReturned  map[slot]*expr                 // see returningFirst
	takenForText   map[*expr]bool                 // parameters that had no type when ROW(...) took them
	lateFields     map[slot]types.Field           // where those have ended up; see buildTypingRows

	// See limits.go.
	share            budget.Share // covers plan.Bytes while the plan is being built
	nesting, deepest int          // the depth of recursion, and the most that it has been
	operators        int          // about how many the plan has

}

type failure struct{ err error }

// build runs bind with a new builder.
func build[T any](o Options, bind func(b *builder) T) (result T, err error) {
	defer func() {
		if r := recover(); r != nil {
			f, ok := r.(failure)
			if !ok {
				panic(r)
			}
			err = f.err
		}
	}()
	o.Params = slices.Clone(o.Params)
	outer := o.Scope.Snapshot
	var reads *catalog.Reads
	o.Scope.Snapshot, reads = outer.Record()
	defer outer.Finish(reads)
	// Slot 0 stands for none, and cache 0 is the plan's input.
	b := &builder{Options: o, plan: &exec.Plan{Slots: 1, Caches: 1, CatalogReads: reads}, finished: map[*exec.Subquery]bool{}}
	b.plan.ForNobody = o.Scope.UserID == 0
	b.subqueryNames = subqueryNames{}
	b.idleCasts = map[*pg.TypeCast]bool{}
	b.arrayed = map[catalog.ID]types.Collation{}
	b.elementDomains = map[*expr]catalog.ID{}
	b.takenForText = map[*expr]bool{}
	b.lateFields = map[slot]types.Field{}
	b.paramsReadAs = map[slot]*types.Type{}
	b.plan.Rules = outer.Rules()
	b.env = &types.Env{Names: literalNames{o.Scope.Unchecked(), b}, Rules: b.plan.Rules}
	if session := o.Scope.Env; session != nil {
		b.env.Context = session.Context
		b.env.Memory = session.Memory
	}
	defer b.share.Release(b.env.Memory)
	b.plan.Bytes = 16 * len(o.Params)
	return bind(b), nil
}

const nowhere = -1

// check fails with err, if there is one, pointing at a location in the text.
func (b *builder) check(location int32, err error) {
	if err == nil {
		return
	}
	if e, ok := err.(*sqlerr.Error); ok && e.Position == 0 && location >= 0 && int(location) < len(b.Text) {
		positioned := *e
		positioned.Position = utf8.RuneCountInString(b.Text[:location]) + 1
		err = &positioned
	}
	panic(failure{err})
}

func (b *builder) fail(location int32, code sqlerr.Code, format string, args ...any) {
	b.check(location, sqlerr.New(code, format, args...))
}

// refuse fails with 0A000 if a feature is used.
func (b *builder) refuse(used bool, feature string) {
	if used {
		b.check(nowhere, sqlerr.Unsupported("%s", feature))
	}
}

func (b *builder) newSlot() slot { return b.newSlots(1)[0] }

// newSlots returns consecutive slots.
func (b *builder) newSlots(n int) []slot {
	// Views that each name the one before twice would otherwise double without end.
	const maxSlots = 1 << 16
	if b.plan.Slots > maxSlots {
		b.fail(nowhere, sqlerr.StatementTooComplex, "the statement is too complex")
	}
	b.spend(n * slotBytes)
	slots := make([]slot, n)
	for i := range slots {
		slots[i] = slot(b.plan.Slots + i)
	}
	b.plan.Slots += n
	return slots
}

func (b *builder) newCache() int {
	b.plan.Caches++
	return b.plan.Caches - 1
}

func (b *builder) use(table *catalog.Table) {
	if !slices.Contains(b.plan.Uses, table) {
		b.plan.Uses = append(b.plan.Uses, table)
	}
	if len(b.inPolicies) > 0 && !slices.Contains(b.plan.PolicyUses, table) {
		b.plan.PolicyUses = append(b.plan.PolicyUses, b.Scope.Tree(table)...)
	}
}

// parse parses one statement that the catalog holds or that the planner has written.
func (b *builder) parse(sql string) *pg.Node {
	b.spend(parse.Footprint(sql))
	statements, err := parse.Statements(sql)
	b.check(nowhere, err)
	return statements[0].Node
}

// Statement plans a SELECT, INSERT, UPDATE, DELETE, MERGE, CALL, DO or NOTIFY.
func Statement(o Options, statement *pg.Node) (*exec.Plan, error) {
	return buildTypingRows(o, func(b *builder) *exec.Plan {
		b.root = statement
		q := b.statement(statement, b.outermost())
		b.refuse(slices.ContainsFunc(q.outputs, func(c *column) bool { return holdsRowKey(c.typ) }), rowKeyMisuse)
		if o.MaxRows > 0 && q.command == "SELECT" {
			q.root = firstRows(q.root, o.MaxRows)
		}
		p := b.finish(q)
		if inspect != nil {
			inspect(p)
		}
		return p
	})
}

// inspect, which only a test sets, sees the plan of every statement.
var inspect func(*exec.Plan)

// firstRows returns a tree that stops after so many rows. A WITH query that writes still runs to its end.
func firstRows(root node, count int64) node {
	switch n := root.(type) {
	case *exec.With:
		n.Body = firstRows(n.Body, count)
		return n
	case *exec.Project:
		if n.Input == node(exec.OneEmptyRow) {
			return n
		}
	}
	return &exec.Limit{Input: root, Count: constant(types.Int8, types.NewInt(count))}
}

// query is a bound statement or subquery.
type query struct {
	root    node
	outputs []*column
	command string
	silent  bool // it returns no rows to speak of: a write without RETURNING
	// scans are what FOR UPDATE from outside would lock, unless noLocks names what rules that out.
	scans   []*exec.Scan
	noLocks string
	// lockedKeys hold the keys of the rows that its own FOR UPDATE or FOR SHARE names.
	lockedKeys []slot
}

func (q *query) slots() []slot {
	slots := make([]slot, len(q.outputs))
	for i, output := range q.outputs {
		slots[i] = output.slot
	}
	return slots
}

func (q *query) side() exec.Side { return exec.Side{Node: q.root, Slots: q.slots()} }

func (b *builder) statement(n *pg.Node, outer *scope) *query {
	switch s := n.Node.(type) {
	case *pg.Node_SelectStmt:
		return b.typed(b.query(s.SelectStmt, outer))
	case *pg.Node_InsertStmt:
		return b.with(s.InsertStmt.WithClause, outer, func(in *scope) *query { return b.insert(s.InsertStmt, in) })
	case *pg.Node_UpdateStmt:
		return b.with(s.UpdateStmt.WithClause, outer, func(in *scope) *query { return b.update(s.UpdateStmt, in) })
	case *pg.Node_DeleteStmt:
		return b.with(s.DeleteStmt.WithClause, outer, func(in *scope) *query { return b.delete(s.DeleteStmt, in) })
	case *pg.Node_MergeStmt:
		return b.with(s.MergeStmt.WithClause, outer, func(in *scope) *query { return b.merge(s.MergeStmt, in) })
	case *pg.Node_CallStmt:
		return b.callStatement(s.CallStmt.Funccall, outer)
	case *pg.Node_NotifyStmt:
		return b.notifyStatement(s.NotifyStmt)
	case *pg.Node_DoStmt:
		return b.doStatement(s.DoStmt)
	}
	b.refuse(true, Describe(n))
	return nil
}

// notifyStatement binds NOTIFY as a call of pg_notify.
func (b *builder) notifyStatement(n *pg.NotifyStmt) *query {
	text := func(s string) *expr { return constant(types.Text, types.NewString(s)) }
	send := b.call(builtin.Overloads("pg_notify")[0], []*expr{text(n.Conditionname), text(n.Payload)}, nowhere)
	project := &exec.Project{Input: exec.OneEmptyRow}
	b.projected(project, send)
	return &query{root: project, command: "NOTIFY", silent: true}
}

// finish optimizes a bound statement.
func (b *builder) finish(q *query) *exec.Plan {
	b.needWatched()
	b.guardLocks()
	p := b.plan
	p.Command = q.command
	p.ReturnsRows = !q.silent
	p.Params = b.Params
	for _, c := range q.outputs {
		output := exec.Output{Name: c.name, Type: c.typ, Slot: c.slot, Table: c.table, Column: c.id, Domain: c.domain}
		output.Collation = c.collation.Implicit()
		p.Columns = append(p.Columns, output)
	}
	for i, t := range p.Params {
		if t == nil {
			b.fail(nowhere, sqlerr.IndeterminateDatatype, "could not determine data type of parameter $%d", i+1)
		} else if t == types.Unknown {
			p.Params[i] = types.Text
		} else if domain := b.paramsReadAs[slot(i)]; domain != nil && domain.Base() == t {
			p.Params[i] = domain
		}
	}
	p.LockedKeys = q.lockedKeys
	for _, scan := range q.scans {
		// A subquery or a view may have locked it.
		if q.noLocks == "" && b.locked.has(scan.Key) && !slices.Contains(p.LockedKeys, scan.Key) {
			p.LockedKeys = append(p.LockedKeys, scan.Key)
		}
	}
	if p.Hides {
		markBarriers(q.root)
	}
	p.Root = b.optimized(q.root, setOf(append(q.slots(), p.LockedKeys...)...))
	// Outer ones come later in the list, and may absorb inner ones.
	for _, sub := range slices.Backward(b.subqueries) {
		b.optimizeSubquery(sub)
	}
	b.paceLocks(p)
	b.withdrawCommutes()
	p.Reentrant = b.reentrant()
	for _, c := range b.ctes { // any other may be lazy too, which shows only in errors, if that can do no harm
		c.Lazy = c.Lazy || c.Node != nil && !c.effects && c.Marker == 0 && !p.Calls
	}
	if p.Hides {
		b.check(nowhere, checkBarriers(p.Root))
	}
	p.Outdated = b.outdated()
	p.Sources = b.scans
	p.Permitted = new(catalog.Verdicts)
	for _, scan := range b.scans {
		p.ReadsInSteps = p.ReadsInSteps || len(b.scans) > 1 || scan.Index != scan.Table.Primary || scan.Search != nil
		if !scan.Point && !slices.Contains(p.Scans, scan.Table) {
			p.Scans = append(p.Scans, scan.Table)
		}
	}
	return p
}

// Values plans a query of one row, whose expressions are assigned to the given types.
func Values(o Options, exprs []*pg.Node, to []*types.Type) (*exec.Plan, error) {
	return build(o, func(b *builder) *exec.Plan {
		s := b.site(new(scope), "EXECUTE parameters")
		project := &exec.Project{Input: exec.OneEmptyRow}
		q := &query{root: project, command: "SELECT"}
		for i, n := range exprs {
			q.outputs = append(q.outputs, b.projected(project, b.assign(s.expr(n), to[i], "parameter", nowhere)))
		}
		return b.finish(q)
	})
}
