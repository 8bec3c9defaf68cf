package builtin

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is just enough of a planner to put questions in SQL. A question is an expression, which may
// be a set-returning call, or "aggregate(x, ...) FROM set() x".

const testZone = "America/New_York"

var mood = types.NewEnum(100001, 100002, "mood", []types.Label{{Name: "sad", Rank: -5}, {Name: "so so", Rank: 0}, {Name: "happy", Rank: 900}})

func testEnv() *env {
	zone, _ := types.LoadZone(testZone)
	now := time.Date(2026, 3, 4, 5, 6, 7, 0, time.UTC)
	return &env{Zone: zone, TxnTime: now, StatementTime: now}
}

// expr is a typed expression. Typing comes first, so that a wrong type is reported before a wrong value.
type expr struct {
	t    *types.Type
	eval func() (value, error)
	f    *Func // of a call
	args []expr
}

// failure carries an error out of the planner.
type failure struct{ error }

func must[T any](v T, err error) T {
	if err != nil {
		panic(failure{err})
	}
	return v
}

type planner struct {
	env *env
	x   expr
}

func constant(t *types.Type, v value) expr {
	return expr{t: t, eval: func() (value, error) { return v, nil }}
}

func (p *planner) plan(node *pg.Node) expr {
	switch n := node.Node.(type) {
	case *pg.Node_AConst:
		return literal(n.AConst)
	case *pg.Node_ColumnRef:
		return p.x
	case *pg.Node_TypeCast:
		return p.cast(p.plan(n.TypeCast.Arg), typeNamed(n.TypeCast.TypeName), types.Explicit)
	case *pg.Node_FuncCall:
		args, argTypes := p.planAll(n.FuncCall.Args)
		if n.FuncCall.AggWithinGroup {
			args, argTypes = append(args, p.x), append(argTypes, p.x.t)
		}
		return p.call(must(Function(lastName(n.FuncCall.Funcname), argTypes)), args)
	case *pg.Node_AExpr:
		args, argTypes := p.planAll([]*pg.Node{n.AExpr.Lexpr, n.AExpr.Rexpr})
		argTypes = append([]*types.Type{nil}, argTypes...)[len(args)-1:]
		return p.call(must(Operator(lastName(n.AExpr.Name), argTypes[0], argTypes[1])), args)
	case *pg.Node_CoalesceExpr:
		args, argTypes := p.planAll(n.CoalesceExpr.Args)
		common := must(types.Common("COALESCE", argTypes...))
		for i := range args {
			args[i] = p.cast(args[i], common, types.Implicit)
		}
		return args[0] // the questions have no NULL there
	case *pg.Node_RowExpr:
		args, argTypes := p.planAll(n.RowExpr.Args)
		fields := make([]types.Field, len(args))
		for i, t := range argTypes {
			fields[i].Type = t
		}
		return expr{t: types.NewRecord(fields), eval: func() (value, error) { return types.NewList(evalAll(args)), nil }}
	}
	panic(fmt.Sprintf("the test's planner does not know %T", node.Node))
}

func literal(c *pg.A_Const) expr {
	switch v := c.Val.(type) {
	case *pg.A_Const_Ival:
		return constant(types.Int4, types.NewInt(int64(v.Ival.Ival)))
	case *pg.A_Const_Fval:
		number, t, err := types.NumberLiteral(v.Fval.Fval)
		return constant(t, must(number, err))
	case *pg.A_Const_Boolval:
		return constant(types.Bool, types.NewBool(v.Boolval.Boolval))
	case *pg.A_Const_Sval:
		return constant(types.Unknown, types.NewString(v.Sval.Sval))
	}
	return constant(types.Unknown, null)
}

func lastName(names []*pg.Node) string { return names[len(names)-1].GetString_().Sval }

func typeNamed(name *pg.TypeName) *types.Type {
	t := types.ByName(lastName(name.Names))
	if t == nil {
		t = mood
	}
	var modifiers []int32
	for _, m := range name.Typmods {
		modifiers = append(modifiers, m.GetAConst().GetIval().Ival)
	}
	if t = must(t.WithModifiers(modifiers)); len(name.ArrayBounds) > 0 {
		return t.Array()
	}
	return t
}

func (p *planner) planAll(nodes []*pg.Node) (args []expr, argTypes []*types.Type) {
	for _, node := range nodes {
		if node != nil {
			e := p.plan(node)
			args, argTypes = append(args, e), append(argTypes, e.t)
		}
	}
	return args, argTypes
}

func (p *planner) cast(e expr, to *types.Type, context types.Coercion) expr {
	cast, ok := types.FindCast(e.t, to, context)
	if !ok {
		panic(failure{sqlerr.New(sqlerr.CannotCoerce, "cannot cast type %s to %s", e.t, to)})
	}
	if e.t == types.Unknown {
		return constant(to, must(cast.Apply(p.env, must(e.eval()))))
	}
	return expr{t: to, eval: func() (value, error) { return cast.Apply(p.env, must(e.eval())) }}
}

func (p *planner) call(f *Func, args []expr) expr {
	for i := range args {
		args[i] = p.cast(args[i], f.Args[i], types.Implicit)
	}
	return expr{t: f.Result, f: f, args: args, eval: func() (value, error) { return f.Call(p.env, evalAll(args)) }}
}

func evalAll(args []expr) []value {
	values := make([]value, len(args))
	for i, e := range args {
		values[i] = must(e.eval())
	}
	return values
}

// maxRows is how much of a set is compared.
const maxRows = 12

func (p *planner) rows(e expr) (rows []value) {
	if e.f == nil || e.f.Rows == nil {
		return []value{must(e.eval())}
	}
	next := must(e.f.Open(p.env, evalAll(e.args)))
	for len(rows) < maxRows {
		switch row := must(next()); len(row) {
		case 0:
			return rows
		case 1:
			rows = append(rows, row[0])
		default:
			rows = append(rows, types.NewList(row))
		}
	}
	return rows
}

// ask returns the type and the rows of the answer to a question.
func ask(env *env, question string) (t *types.Type, rows []value, err error) {
	defer func() {
		if r := recover(); r != nil {
			f, ok := r.(failure)
			if !ok {
				panic(fmt.Sprintf("%s: %v", question, r))
			}
			err = f.error
		}
	}()
	tree, err := pg.Parse("SELECT " + question)
	if err != nil {
		return nil, nil, sqlerr.New(sqlerr.SyntaxError, "%v", err)
	}
	query, p := tree.Stmts[0].Stmt.GetSelectStmt(), planner{env: env}
	target := query.TargetList[0].GetResTarget().Val
	if len(query.FromClause) == 0 {
		e := p.plan(target)
		return e.t, p.rows(e), nil
	}
	var x value
	source := p.plan(query.FromClause[0].GetRangeFunction().Functions[0].GetList().Items[0])
	p.x = expr{t: source.t, eval: func() (value, error) { return x, nil }}
	e := p.plan(target)
	accumulator := e.f.Aggregate()
	input := p.rows(source)
	if e.f.WithinGroup {
		input = slices.SortedStableFunc(slices.Values(input), types.Compare)
	}
	for _, x = range input {
		must(0, e.f.Accumulate(env, accumulator, evalAll(e.args)))
	}
	return e.t, []value{must(accumulator.Result())}, nil
}

// describe is the form in which answers are compared and recorded. A nil row is NULL.
func describe(oid types.OID, rows [][]byte) string {
	words := []string{"mood"}
	if t := types.ByOID(oid); t != nil {
		words[0] = t.Name
	}
	for _, row := range rows {
		if row == nil {
			words = append(words, "NULL")
		} else {
			words = append(words, strconv.Quote(string(row)))
		}
	}
	return strings.Join(words, " ")
}

// inBinary begins a question whose answer is wanted in the binary format.
const inBinary = "/* binary */ "

func ourAnswer(env *env, question string) string {
	t, values, err := ask(env, question)
	if err != nil {
		return "ERROR " + sqlerr.CodeOf(err)
	}
	rows := make([][]byte, len(values))
	for i, v := range values {
		switch {
		case v.IsNull():
		case strings.HasPrefix(question, inBinary):
			rows[i] = t.AppendBinary([]byte{}, v)
		default:
			rows[i] = t.AppendStored(env, []byte{}, v)
		}
	}
	return describe(t.OID, rows)
}
