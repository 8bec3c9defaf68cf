// Package routine runs the user's functions, procedures, triggers and DO blocks.
//
// A body is parsed once for each definition, and each of its statements is planned when it first runs, with the
// variables as parameters. It runs on the node that the client is connected to, in the client's transaction:
//
//	SELECT transfer(1, 2, 10)   exec --Session.Call--> routine --Context.Inner, Run--> exec --> ...
//
// So a transaction that arrives whole runs its routines on assumptions too, and still commits in one round. What a
// statement inside may see of the one outside is package exec's affair: see nested.go there.
package routine

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionfast/internal/kv"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/plpgsql"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Session is what a routine needs of its session.
type Session interface {
	Cursors
	// EndTransaction commits or rolls back, and begins another. It fails while Enclose has counted up more than down.
	EndTransaction(commit, chain bool) error
	Enclose(by int)
	// BeforeEnd has EndTransaction call finish first, until forget is called. Those calls nest.
	BeforeEnd(finish func() error) (forget func())
	Scope() catalog.Scope
	Cache() *Cache
	Optimistic() bool
	Spilling() exec.Spilling
	// Enter applies a routine's settings and privileges, until leave is called.
	Enter(*catalog.Routine) (leave func(), _ error)
	// Validate is kv.Validation.Validate.
	Validate() error
	// Statement checks that a plan may run, and calls run as kv.Txn.Statement does.
	Statement(p *exec.Plan, run func() error) error
	// Utility runs a statement that is not a query. One inside it is planned with the options, and run with c.Params.
	// It returns the number of rows that the statement has made, if its tag has one.
	Utility(c *exec.Context, n *pg.Node, o plan.Options) (rows int64, _ error)
	// Writes returns a mark that moves with every write of the transaction.
	Writes() kv.Savepoint
	// UnlessStale returns an error of planning, or catalog.ErrReplan if there is a newer catalog to blame.
	UnlessStale(error) error
	// Replaced reports whether the transaction has since moved to a catalog in which another has changed the routine.
	Replaced(*catalog.Routine) bool
	// LocksCatalog reports whether no other transaction can change the catalog now.
	LocksCatalog() bool
	// Mark begins a block. It returns functions that roll the block back or else end it, and the memory that they keep.
	Mark() (undo func() error, release func(), bytes int)
	// Censored leaves out of an error what the role may not read.
	Censored(*sqlerr.Error) *sqlerr.Error
	Report(severity string, notice *sqlerr.Error) error
}

// compiled is what all sessions share of a routine.
type compiled struct {
	*plpgsql.Program
	plans      []atomic.Pointer[[]*planned] // for each query
	namedTypes []atomic.Pointer[namedType]  // for each variable
}

func (c *compiled) forgetPlans() {
	for i := range c.plans {
		c.plans[i].Store(nil)
	}
}

var triggerVariables = strings.Fields("new old tg_name tg_when tg_level tg_op tg_relid tg_relname tg_table_name tg_table_schema tg_nargs tg_argv")

// params returns those of a routine's parameters that are its first variables.
func params(r *catalog.Routine) []catalog.Param {
	if r.Language == "sql" {
		return r.Inputs()
	}
	return r.Params
}

func compile(env *types.Env, r *catalog.Routine, cache *Cache) (*compiled, error) {
	if known, _ := r.Compiled.Load().(*compiled); known != nil {
		return known, nil
	}
	var share budget.Share
	defer share.Release(env.Account())
	footprint := parse.Footprint(r.Body)
	if err := share.Cover(env.Account(), footprint); err != nil {
		return nil, err
	}
	given := plpgsql.Given{Label: r.Name, Arguments: len(params(r)), Env: env}
	read := plpgsql.ParseSQL
	for i, p := range params(r) {
		given.Names = append(given.Names, cmp.Or(p.Name, "$"+strconv.Itoa(i+1)))
	}
	if r.Language != "sql" {
		given.Names = append(given.Names, "found")
		read = plpgsql.Parse
	}
	if r.Result == types.Trigger.OID {
		given.Names = append(given.Names, triggerVariables...)
	}
	program, err := read(r.Body, given)
	if err != nil {
		return nil, err
	}
	c := &compiled{Program: program, plans: make([]atomic.Pointer[[]*planned], program.Queries)}
	c.namedTypes = make([]atomic.Pointer[namedType], program.Variables)
	cache.add(r, footprint)
	r.Compiled.Store(c)
	return c, nil
}

// Check parses a routine's body and, if it is plain SQL, plans it too.
func Check(in catalog.Scope, r *catalog.Routine) error {
	body, err := compile(in.Env, r, nil)
	if err != nil {
		return err
	} else if r.Language != "sql" {
		return checkReturns(r, body.Returns)
	} else if r.IsPolymorphic() { // it cannot be planned without a call's types
		return nil
	}
	f := newFrame(in, r, body)
	var last *exec.Plan
	for _, st := range body.Body.Body {
		last = nil
		if isQuery(st.(*plpgsql.Run).Query.Node) {
			if last, _, err = f.planIn(in, st.(*plpgsql.Run).Query, 0); err != nil {
				return err
			}
		}
	}
	return f.checkResult(last)
}

// asSettled binds a stored body with BEGIN ATOMIC or RETURN. That names the schemas of its objects, so no search path
// may take a call from a built-in function. Only one that could not be bound when it was made still needs the path,
// of which it gets the schemas that the caller may use.
func asSettled[T any](in catalog.Scope, bind func(catalog.Scope) (T, error)) (T, error) {
	pathless := in.Unchecked()
	pathless.Path = nil
	bound, err := bind(pathless)
	undefined := []sqlerr.Code{sqlerr.UndefinedFunction, sqlerr.UndefinedObject, sqlerr.UndefinedTable}
	if err != nil && slices.Contains(undefined, sqlerr.From(err).Code) {
		in.Path = slices.DeleteFunc(slices.Clone(in.Path), func(name string) bool { return in.CheckUsage(name) != nil })
		return bind(in.Unchecked())
	}
	return bound, err
}

// Respelled is Settled for a body that is stored.
func Respelled(respelling plan.Respelling, r *catalog.Routine) ([]*pg.Node, error) {
	return asSettled(respelling.From, func(in catalog.Scope) ([]*pg.Node, error) {
		respelling.From = in
		if respelling.Meaning != nil {
			*respelling.Meaning = plan.Meaning{}
		}
		return Settled(respelling, r)
	})
}

// Settled returns the statements of a body in SQL, spelled to mean the same in any zone and at any time.
func Settled(respelling plan.Respelling, r *catalog.Routine) (statements []*pg.Node, _ error) {
	in := respelling.From
	trial := *r
	trial.Compiled = new(atomic.Value)
	body, err := compile(in.Env, &trial, nil)
	if err != nil {
		return nil, err
	}
	f := newFrame(in, &trial, body)
	if !respelling.ToShow {
		respelling.To.Path = nil
		respelling.To.Temp = ""
	}
	for _, st := range body.Body.Body {
		query := st.(*plpgsql.Run).Query
		n := proto.CloneOf(query.Node)
		if isQuery(n) {
			if err := respelling.Statement(f.options(in, query), n); err != nil {
				return nil, err
			}
		}
		statements = append(statements, n)
	}
	return statements, nil
}

func checkReturns(r *catalog.Routine, returns []*plpgsql.Return) error {
	for _, s := range returns {
		implied := r.Result == types.Void.OID || len(r.Outputs()) > 0 || r.Set && !s.More
		switch {
		case s.More && !r.Set:
			return sqlerr.New(sqlerr.DatatypeMismatch, "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function")
		case s.Value != nil && implied:
			return sqlerr.New(sqlerr.DatatypeMismatch, "RETURN cannot have a parameter in this function")
		case s.Value == nil && s.Rows == nil && !implied:
			return sqlerr.New(sqlerr.SyntaxError, "RETURN must have a parameter in this function")
		}
	}
	return nil
}

// Call implements exec.Session.Call.
func Call(s Session, caller *exec.Context, r *catalog.Routine, args []types.Value) ([]types.Value, error) {
	if r.Strict && slices.ContainsFunc(args, types.Value.IsNull) {
		return nil, nil
	}
	return start(s, caller, r, func(f *frame) {
		for i, p := range params(r) {
			if p.IsInput() {
				f.values[i] = args[0]
				args = args[1:]
			}
		}
	})
}

// Fire implements exec.Session.Fire.
func Fire(s Session, caller *exec.Context, t *exec.Trigger, old, now types.Value) (types.Value, error) {
	results, err := start(s, caller, t.Routine, func(f *frame) {
		next := f.found + 1 // triggerVariables are in this order
		set := func(typ *types.Type, v types.Value) { f.types[next], f.values[next], next = typ, v, next+1 }
		f.trigger = t
		level := "STATEMENT"
		args := []types.Value(nil)
		f.result = types.Record
		if t.Def.Row {
			level = "ROW"
		}
		if t.Def.Before && t.Def.Row {
			f.result = t.Table.RowType()
		}
		for _, arg := range t.Def.Args {
			args = append(args, types.NewString(arg))
		}
		set(t.Table.RowType(), now)
		set(t.Table.RowType(), old)
		set(types.Name, types.NewString(t.Def.Name))
		set(types.Text, types.NewString(t.Def.Timing()))
		set(types.Text, types.NewString(level))
		set(types.Text, types.NewString(t.Event.Commands()[0]))
		set(types.Oid, types.NewInt(int64(t.Table.ID)))
		set(types.Name, types.NewString(t.Table.Name))
		set(types.Name, types.NewString(t.Table.Name))
		set(types.Name, types.NewString(catalog.Get[*catalog.Schema](s.Scope().Snapshot, t.Table.Parent).Name))
		set(types.Int4, types.NewInt(int64(len(args))))
		set(types.Text.Array(), types.Null)
		if args != nil {
			f.values[next-1] = types.NewList(args).WithLowerBound(0)
		}
	})
	if len(results) == 0 {
		return types.Null, err
	}
	return results[0], err
}

func start(s Session, caller *exec.Context, r *catalog.Routine, fill func(*frame)) ([]types.Value, error) {
	body, err := compile(caller.Env, r, s.Cache())
	if err != nil {
		return nil, err
	}
	if r.ID == 0 { // a DO block stays in the statement cache, which counts its text and not these plans
		defer body.forgetPlans()
	}
	f := newFrame(s.Scope(), r, body)
	if f.inner, err = caller.Inner(r.Volatility == catalog.Volatile); err != nil {
		return nil, err
	}
	leave, err := s.Enter(r)
	if err != nil {
		return nil, err
	}
	defer leave()
	defer f.inner.Release()
	defer func() { caller.Grow(-f.bytes) }()
	f.session = s
	f.beganInMigration = s.LocksCatalog()
	f.caller = caller
	if err := f.hold(variableBytes * body.Variables); err != nil {
		return nil, err
	}
	fill(f)
	if r.Language == "sql" {
		err = f.runSQL()
	} else {
		err = f.runBody()
	}
	return f.results, err
}

// runSQL runs a body in plain SQL, whose last statement gives the result.
func (f *frame) runSQL() error {
	statements := f.Body.Body
	for i, st := range statements {
		q := st.(*plpgsql.Run).Query
		if i < len(statements)-1 || f.result == types.Void {
			if _, err := f.rowsOf(plpgsql.Source{Query: q}, noRows); err != nil {
				return err
			}
			continue
		}
		keep := firstRow
		if f.routine.Set {
			keep = all
		}
		found, err := f.rowsOf(plpgsql.Source{Query: q}, keep)
		if err == nil {
			err = f.checkResult(found.plan)
		}
		if err != nil {
			return err
		}
		if found.overran {
			f.caller.NoteOverrun()
		}
		return f.yieldRows(found)
	}
	return nil
}

// checkResult fails unless the last statement of a body in plain SQL gives what the routine returns.
func (f *frame) checkResult(p *exec.Plan) error {
	fits := func(from, to *types.Type) bool { _, ok := types.FindCast(from, to, types.Assignment); return ok }
	fitsField := func(c exec.Output, field types.Field) bool { // a whole result's fields are counted when it is returned
		given, wanted := len(c.Type.Fields), len(field.Type.Fields)
		return fits(c.Type, field.Type) && (given == wanted || given == 0 || wanted == 0)
	}
	switch {
	case f.result == types.Void:
		return nil
	case p == nil || !p.ReturnsRows:
	case len(p.Columns) == 1 && fits(p.Columns[0].Type, f.result):
		return nil
	case f.result.Is(types.Record) && f.result.Fields == nil: // each caller will say what the columns are
		return nil
	case f.result.Fields != nil && slices.EqualFunc(p.Columns, f.result.Fields, fitsField):
		return nil
	}
	return sqlerr.New(sqlerr.InvalidFunctionDefinition, "return type mismatch in function %s", f.routine.Name)
}
