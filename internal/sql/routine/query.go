package routine

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/plpgsql"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// planned is a query's plan, with all that it depends on.
type planned struct {
	*exec.Plan
	scope       catalog.Scope
	types       []*types.Type // of the variables
	declared    []declared
	transitions plan.Transitions
	maxRows     int64
	underC      bool
	record      *types.Type // of its rows
}

// maxPlans bounds the plans of one query. A trigger's function has one for each of its tables.
const maxPlans = 64

func isQuery(n *pg.Node) bool {
	switch n.Node.(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt,
		*pg.Node_CallStmt, *pg.Node_DoStmt, *pg.Node_NotifyStmt:
		return n.GetSelectStmt().GetIntoClause() == nil
	}
	return false
}

func sameType(a, b *types.Type) bool {
	return a == b || a.Declared() == b.Declared() && a.Mod == b.Mod && a.RowOf == b.RowOf &&
		(a.Elem == nil || sameType(a.Elem, b.Elem)) && slices.EqualFunc(a.Fields, b.Fields, sameField)
}

func sameField(a, b types.Field) bool {
	return a.Name == b.Name && a.Domain == b.Domain && a.Collation == b.Collation && sameType(a.Type, b.Type)
}

func (f *frame) options(in catalog.Scope, q *plpgsql.Query) plan.Options {
	o := plan.Options{Scope: in, Params: f.types, Variables: q.Sees, Conflict: f.Conflict, Transitions: f.transitions()}
	ofArguments := argumentCollation(in, f.routine)
	o.Collations = make([]types.Collation, len(f.declared))
	o.Domains = make([]catalog.ID, len(f.declared))
	for i, d := range f.declared {
		o.Domains[i] = in.IfDomain(d.typeOID)
		o.Collations[i] = cmp.Or(d.collation, ofArguments)
	}
	return o
}

// argumentCollation returns the collation of the call that a routine was bound for, if its body takes that.
func argumentCollation(in catalog.Scope, r *catalog.Routine) types.Collation {
	isText := func(p catalog.Param) bool { return in.TypeOf(p).Collation() != types.NoCollation }
	switch {
	case r.UnderC:
		return types.CCollation
	case !r.Atomic && slices.ContainsFunc(r.Inputs(), isText):
		return types.DefaultCollation
	}
	return types.NoCollation
}

func (f *frame) transitions() plan.Transitions {
	if t := f.trigger; t != nil && t.Def.HasTransitions() {
		return plan.Transitions{Old: t.Def.OldTable, New: t.Def.NewTable, Of: t.Table}
	}
	return plan.Transitions{}
}

func (f *frame) planAnew(in catalog.Scope, q *plpgsql.Query, maxRows int64) (*exec.Plan, error) {
	bind := func(in catalog.Scope) (*exec.Plan, error) {
		o := f.options(in, q)
		o.MaxRows = maxRows
		return plan.Statement(o, q.Node)
	}
	if f.routine.Atomic {
		return asSettled(in, bind)
	}
	return bind(in)
}

// planIn returns a query's plan, and the type of its rows.
func (f *frame) planIn(in catalog.Scope, q *plpgsql.Query, maxRows int64) (_ *exec.Plan, record *types.Type, _ error) {
	if err := f.showTo(in.Snapshot, q); err != nil {
		return nil, nil, err
	}
	var known []*planned
	if list := f.plans[q.Index].Load(); list != nil && (*list)[0].scope.Same(in.Snapshot) {
		known = *list
	}
	for _, p := range known {
		fits := in.FindsSameNames(&p.scope) && p.transitions == f.transitions() && p.maxRows == maxRows
		fits = fits && p.underC == f.routine.UnderC
		for v := q.Sees; v != nil && fits; v = v.Earlier {
			fits = sameType(p.types[v.Index], f.types[v.Index]) && p.declared[v.Index] == f.declared[v.Index]
		}
		if fits && p.Suits(in.UserID) && p.Current() {
			in.Reuse(p.CatalogReads)
			return p.Plan, p.record, nil
		}
	}
	p, err := f.planAnew(in, q, maxRows)
	if err == nil && f.caller != nil && known == nil { // a later plan takes the place of an earlier
		err = f.hold(p.Bytes)
	}
	if err == nil {
		in.Env = nil
		known = slices.DeleteFunc(slices.Clone(known), func(p *planned) bool { return !p.Current() })
		record = recordOf(p.Columns)
		latest := &planned{
			p, in, slices.Clone(f.types), slices.Clone(f.declared), f.transitions(), maxRows, f.routine.UnderC, record,
		}
		f.plans[q.Index].Store(new(append(slices.Clip(known[max(0, len(known)-maxPlans+1):]), latest)))
	}
	if err == nil && f.session != nil {
		f.session.Cache().add(f.routine, p.Bytes+in.PathBytes()+8*len(f.types))
	}
	return p, record, err
}

// rows is what a statement gave. Its plan is nil if it was not a query.
type rows struct {
	plan *exec.Plan
	typ  *types.Type
	kept [][]types.Value
	// queue, which may be nil, takes the place of kept for a loop or a cursor. Whoever asks for those rows closes it.
	queue *exec.RowQueue
	value types.Value // in place of kept, if only the first value was asked for
	count int64
	bytes int

	// With allInStages, if finish is not nil, queue is its input and params are its parameters: see plan.InStages.
	finish *exec.Plan
	params []types.Value
	// callsForEachRow says that queue has the results of volatile routines which PostgreSQL calls a row at a time.
	callsForEachRow bool
	// overran says that a function has written for rows that a reader may never come to.
	overran bool
	// With allInStages or forCursor, failure is an error that came after those rows. Or else more and stop, if not nil, are the query
	// itself, which has not begun.
	failure error
	more    func() ([]types.Value, error, bool)
	stop    func()
}

// wanted is what is to be kept of a statement's rows.
type wanted uint8

const (
	noRows     wanted = iota
	firstRow          // a SELECT in the body stops there
	onlyRow           // the first, but such a SELECT goes on to a second, to tell that there is one
	firstValue        // of the first row
	all
	untilFailure // all, or if the query streams, those before its rows.failure
	allQueued    // all, in rows.queue, as for the next two
	allInStages  // see rows.finish
	forCursor    // as allInStages, but without rows.more
)

// maxRows returns plan.Options.MaxRows.
func (w wanted) maxRows() int64 {
	switch w {
	case firstRow:
		return 1
	case onlyRow:
		return 2
	}
	return 0
}

// outlastsFailureOf reports whether the rows count that a plan has given before an error. A loop may leave or a cursor be closed
// before the error, and a function that catches it returns what RETURN QUERY had added by then.
func (w wanted) outlastsFailureOf(p *exec.Plan) bool {
	return p.Writes == "" && (w == allInStages || w == untilFailure && streams(p.Root) ||
		w == forCursor && !failsWhenPlanned(p.Root))
}

// failsWhenPlanned reports whether a query has a constant whose error PostgreSQL raises when a cursor is opened.
func failsWhenPlanned(n exec.Node) bool {
	parts := n.Parts()
	return slices.ContainsFunc(parts.Exprs, func(e *exec.Expr) bool { return e.Contains(isUnfolded) }) ||
		slices.ContainsFunc(parts.Inputs, failsWhenPlanned)
}

// streams reports whether any plan of a query would pass the rows of its one source on as they come. For another query,
// PostgreSQL may fail before its first row.
func streams(n exec.Node) bool {
	switch n := n.(type) {
	case *exec.Scan, *exec.Values, *exec.Expand, *exec.Project, *exec.Filter, *exec.Limit:
	case *exec.Sort:
		if len(n.Keys) > 0 { // one with none only reads ahead of calls that may write
			return false
		}
	default:
		return false
	}
	parts := n.Parts()
	return !slices.ContainsFunc(parts.Exprs, func(e *exec.Expr) bool { return e.Contains(isUnfolded) }) &&
		!slices.ContainsFunc(parts.Inputs, func(input exec.Node) bool { return !streams(input) })
}

// isUnfolded reports whether an expression is a constant that the planner has failed to compute. In PostgreSQL the planner
// raises that error.
func isUnfolded(e *exec.Expr) bool {
	return e.Func != nil && e.Func.Volatility == builtin.Immutable && e.Func.Rows == nil &&
		!slices.ContainsFunc(e.Args, func(arg *exec.Expr) bool { return arg.Op != exec.Const })
}

// runner runs a frame's statements, one at a time. Most are small expressions, for which making closures and rows anew
// would cost more than the expression does.
type runner struct {
	frame  *frame
	params []types.Value
	input  []types.Value
	keep   wanted
	found  rows

	attempt, emit func() error // its methods runPlan and takeRow, bound once
}

// run runs a plan, and keeps what is wanted of its rows.
func (f *frame) run(p *exec.Plan, params []types.Value, keep wanted) (rows, error) {
	if keep == allInStages && p.Uses == nil && p.Writes == "" && !p.Calls && p.ReturnsRows {
		return f.suspended(p, params)
	}
	if keep < all || !p.Effects {
		return f.runOn(p, params, nil, keep)
	}
	first, finish := p, (*exec.Plan)(nil)
	if keep == allInStages || keep == forCursor && f.canStage(p) {
		first, finish = plan.InStages(p)
	}
	before := f.session.Writes()
	if keep != forCursor {
		keep = min(keep, allQueued)
	}
	found, err := f.runOn(first, params, nil, keep)
	if found.failure != nil && f.session.Writes() != before { // the call that has failed may have left half of its writes
		found.queue.Close()
		return rows{}, found.failure
	}
	found.callsForEachRow = plan.WritesForEachRow(first)
	found.overran = f.session.Writes() != before && found.callsForEachRow
	found.plan = p
	found.finish = finish
	found.params = slices.Clone(params)
	return found, err
}

// canStage reports whether a cursor's query can be finished as its rows are fetched, by whoever does that. What a
// routine that is not volatile calls must see the tables as that routine does.
func (f *frame) canStage(p *exec.Plan) bool {
	return p.Writes == "" && f.routine.Volatility == catalog.Volatile
}

// suspended readies a query that reads no table to run a row at a time, as a coroutine. It may have no end.
func (f *frame) suspended(p *exec.Plan, params []types.Value) (rows, error) {
	found := rows{plan: p}
	if err := f.session.Statement(p, func() error { return nil }); err != nil { // which checks that it may run
		return found, err
	}
	own, err := f.caller.Inner(f.routine.Volatility == catalog.Volatile)
	if err != nil {
		return found, err
	}
	own.Params = slices.Clone(params)
	found.more, found.stop = iter.Pull2(func(yield func([]types.Value, error) bool) {
		err := own.Run(p, nil, func() error {
			if !yield(resultOf(own, p), nil) {
				return errLeft
			}
			return nil
		})
		if err != nil && err != errLeft {
			yield(nil, err)
		}
	})
	return found, nil
}

var errLeft = errors.New("the loop has left its query")

func resultOf(c *exec.Context, p *exec.Plan) []types.Value {
	row := make([]types.Value, len(p.Columns))
	for i, column := range p.Columns {
		row[i] = c.Value(column.Slot)
	}
	return row
}

// take returns the next so many rows, or fewer at the end.
func (r *rows) take(count int) (batch [][]types.Value, _ error) {
	for r.queue.Len() > 0 && len(r.kept) < count {
		row, err := r.queue.Pop()
		if err != nil {
			return nil, err
		}
		r.kept = append(r.kept, row)
	}
	for r.more != nil && len(r.kept) < count && r.failure == nil {
		row, err, ok := r.more()
		if !ok {
			break
		} else if err == nil {
			r.kept = append(r.kept, row)
			r.count++
		}
		r.failure = err
	}
	if len(r.kept) < count && r.failure != nil {
		return nil, r.failure
	}
	batch = r.kept[:min(count, len(r.kept))]
	r.kept = slices.Clone(r.kept[len(batch):]) // so that the batch can be freed
	return batch, nil
}

func (f *frame) runOn(p *exec.Plan, params, input []types.Value, keep wanted) (rows, error) {
	if p.Writes != "" {
		if err := f.inner.MayWrite(p.Writes); err != nil {
			return rows{}, err
		}
	}
	r := &f.runner
	if r.frame == nil {
		*r = runner{frame: f, attempt: r.runPlan, emit: r.takeRow}
	}
	r.params = params
	r.input = input
	r.keep = keep
	r.found = rows{plan: p}
	defer r.forgetRows()
	if err := f.session.Statement(p, r.attempt); err != nil {
		r.found.queue.Close()
		return r.found, err
	}
	return r.found, nil
}

// forgetRows ends the count of the rows as memory. A caller that holds them for long counts them again.
func (r *runner) forgetRows() {
	r.frame.caller.Grow(-r.found.bytes)
	r.found = rows{plan: r.found.plan}
}

// runPlan makes one attempt at the statement.
func (r *runner) runPlan() error {
	f := r.frame
	changesAreOwn := f.beganInMigration && f.session.LocksCatalog()
	if !changesAreOwn && f.session.Replaced(f.routine) { // no range would refuse it, since its tables are planned afresh
		return catalog.ErrReplan
	}
	r.found.queue.Close()
	r.forgetRows()
	f.inner.Params = r.params
	err := f.inner.Run(r.found.plan, r.input, r.emit)
	if catchable(err) != nil && r.keep.outlastsFailureOf(r.found.plan) {
		r.found.failure = err
		return nil
	}
	return err
}

func (r *runner) takeRow() error {
	f := r.frame
	found := &r.found
	columns := found.plan.Columns
	found.count++
	switch {
	case !found.plan.ReturnsRows || r.keep == noRows || r.keep < all && found.count > 1:
		return nil
	case r.keep == firstValue:
		if len(columns) == 0 {
			return nil
		}
		found.value = f.inner.Value(columns[0].Slot)
		found.bytes = found.value.Size()
		return f.caller.Grow(found.bytes)
	}
	row := resultOf(f.inner, found.plan)
	if r.keep >= allQueued {
		return f.enqueue(found, row)
	}
	found.kept = append(found.kept, row)
	found.bytes += exec.SizeOf(row)
	return f.caller.Grow(exec.SizeOf(row))
}

// enqueue adds a row to found.queue, and counts it in found.bytes.
func (f *frame) enqueue(found *rows, row []types.Value) error {
	if found.queue == nil {
		found.queue = &exec.RowQueue{Spilling: f.session.Spilling()}
	}
	before := found.queue.Memory()
	if err := found.queue.Push(row); err != nil {
		return err
	}
	more := found.queue.Memory() - before
	found.bytes += more
	return f.caller.Grow(more)
}

// rowsOf runs any statement.
func (f *frame) rowsOf(s plpgsql.Source, keep wanted) (found rows, err error) {
	if s.Query != nil {
		found, err = f.written(s.Query, keep)
	} else {
		found, err = f.execute(s, keep)
	}
	if found.typ != nil || keep == noRows { // in the second case, nobody will ask for the type
		return found, err
	}
	var columns []exec.Output
	if found.plan != nil {
		columns = found.plan.Columns
	}
	found.typ = recordOf(columns)
	return found, err
}

func recordOf(columns []exec.Output) *types.Type {
	fields := make([]types.Field, len(columns))
	for i, c := range columns {
		fields[i] = types.Field{Name: c.Name, Type: c.Type, Domain: c.Domain, Collation: c.Collation}
	}
	return types.NewRecord(fields)
}

// written runs a statement that the body spells out.
func (f *frame) written(q *plpgsql.Query, keep wanted) (rows, error) {
	if !isQuery(q.Node) {
		if err := f.showTo(f.session.Scope().Snapshot, q); err != nil {
			return rows{}, err
		}
		return f.utility(q.Node, f.options(f.session.Scope(), q), f.values)
	}
	p, record, err := f.planIn(f.session.Scope(), q, keep.maxRows())
	if err != nil {
		return rows{}, f.session.UnlessStale(err)
	}
	found, err := f.run(p, f.values, keep)
	found.typ = record
	return found, err
}

func (f *frame) utility(n *pg.Node, o plan.Options, params []types.Value) (found rows, err error) {
	if err := f.inner.MayWrite(plan.Describe(n)); err != nil {
		return found, err
	}
	f.inner.Params = params
	found.count, err = f.session.Utility(f.inner, n, o)
	return found, err
}

// execute runs the statements of a text that is computed, and returns the rows of the last.
func (f *frame) execute(s plpgsql.Source, keep wanted) (found rows, err error) {
	text, err := f.evaluateAs(s.Text, types.Text)
	if err != nil {
		return found, err
	} else if text.IsNull() {
		return found, sqlerr.New(sqlerr.NullValueNotAllowed, "query string argument of EXECUTE is null")
	}
	params := make([]types.Value, len(s.Using))
	paramTypes := make([]*types.Type, len(s.Using))
	for i, q := range s.Using {
		if params[i], paramTypes[i], err = f.evaluate(q); err != nil {
			return found, err
		}
		defer f.caller.Grow(-params[i].Size())
		if err := f.caller.Grow(params[i].Size()); err != nil {
			return found, err
		}
	}
	statements, err := parse.For(f.inner.Env, text.Str())
	if err != nil {
		return found, err
	}
	held := parse.Footprint(text.Str()) // at every depth of calls
	defer f.caller.Grow(-held)
	err = f.caller.Grow(held)
	for i := 0; i < len(statements) && err == nil; i++ {
		n := statements[i].Node
		o := plan.Options{Scope: f.session.Scope(), Params: paramTypes, Transitions: f.transitions()}
		if !isQuery(n) {
			found, err = f.utility(n, o, params)
		} else if p, failed := plan.Statement(o, n); failed != nil {
			err = f.session.UnlessStale(failed)
		} else if i < len(statements)-1 {
			found, err = f.run(p, params, noRows)
		} else {
			found, err = f.run(p, params, keep)
		}
	}
	return found, err
}

func (f *frame) evaluate(q *plpgsql.Query) (types.Value, *types.Type, error) {
	found, err := f.written(q, firstValue)
	if err == nil && q.Selects {
		f.rowCount = min(found.count, 2)
	}
	switch {
	case err != nil:
	case found.plan == nil || len(found.plan.Columns) != 1:
		err = sqlerr.New(sqlerr.SyntaxError, "an expression must give one column")
	case found.count > 1:
		err = sqlerr.New(sqlerr.CardinalityViolation, "query returned more than one row")
	case found.count == 0:
		return types.Null, found.plan.Columns[0].Type, nil
	default:
		return found.value, found.plan.Columns[0].Type, nil
	}
	return types.Null, types.Text, err
}

func (f *frame) evaluateAs(q *plpgsql.Query, to *types.Type) (types.Value, error) {
	v, from, err := f.evaluate(q)
	if err != nil {
		return v, err
	}
	return f.convert(v, from, to)
}

// holds reports whether a condition is true. A nil one is.
func (f *frame) holds(q *plpgsql.Query) (bool, error) {
	if q == nil {
		return true, nil
	}
	v, err := f.evaluateAs(q, types.Bool)
	return v.Bool() && err == nil, err
}

// text returns an expression's value as it is printed, and false for NULL.
func (f *frame) text(q *plpgsql.Query) (string, bool, error) {
	v, t, err := f.evaluate(q)
	if err != nil || v.IsNull() {
		return "null", false, err
	}
	text, err := t.Text(f.inner.Env, v)
	return text, true, err
}
