package plan

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file binds calls of the user's functions and procedures.

var volatilities = map[catalog.Volatility]builtin.Volatility{
	catalog.Immutable: builtin.Immutable, catalog.Stable: builtin.Stable, catalog.Volatile: builtin.Volatile,
}

// match is a way in which a call's arguments could be those of a routine.
type match struct {
	routine *catalog.Routine
	params  []catalog.Param
	places  []int // among params, of each argument
	packs   bool  // the last parameter is an array of the arguments that are left
}

// matchCall returns false if the call has the wrong number or names of arguments.
func matchCall(r *catalog.Routine, n *pg.FuncCall) (m match, _ bool) {
	m.routine, m.params = r, r.Inputs()
	if r.Procedure {
		m.params = r.Params // CALL has an argument for each output too
	}
	last := len(m.params) - 1
	m.packs = last >= 0 && m.params[last].Mode == catalog.Variadic && !n.FuncVariadic
	for i, arg := range n.Args {
		if named := arg.GetNamedArgExpr(); named != nil {
			i = slices.IndexFunc(m.params, func(p catalog.Param) bool { return p.Name == named.Name })
			if slices.Contains(m.places, i) {
				return m, false
			}
		} else if m.packs {
			i = min(i, last)
		}
		if i < 0 || i > last {
			return m, false
		}
		m.places = append(m.places, i)
	}
	for i, p := range m.params {
		if p.Default == "" && !slices.Contains(m.places, i) {
			return m, false
		}
	}
	return m, true
}

// MayCall reports whether a call has the number and the names of arguments that a routine takes.
func MayCall(n *pg.FuncCall, r *catalog.Routine) bool {
	_, ok := matchCall(r, n)
	return ok
}

func (m match) argumentType(in catalog.Scope, i int) *types.Type {
	t := in.TypeOf(m.params[m.places[i]]).Base()
	if m.packs && m.places[i] == len(m.params)-1 {
		return ElementOf(t)
	}
	return t
}

// ElementOf returns the type of an array's elements, which may be polymorphic, or nil for any other type.
func ElementOf(t *types.Type) *types.Type {
	switch t {
	case types.AnyArray:
		return types.AnyElement
	case types.AnyCompatibleArray:
		return types.AnyCompatible
	}
	return t.Elem
}

// mayBeSameComposite tells apart what overload resolution does not, since to that all are records.
// A partition's row is also one of its parent's.
func (b *builder) mayBeSameComposite(param, arg *types.Type) bool {
	wanted := cmp.Or(param.Composite, param.RowOf)
	given := cmp.Or(arg.Composite, arg.RowOf)
	if wanted == 0 || given == 0 || wanted == given {
		return true
	}
	table := tableByID(b.Scope, arg.RowOf)
	return table != nil && slices.Contains(b.Scope.Ancestors(table), tableByID(b.Scope, wanted))
}

// areTwins reports whether two routines of one schema take a call's arguments as the same types. Their declarations
// then differ only in defaults, names or VARIADIC.
func areTwins(a, b *builtin.Func, matches map[*builtin.Func]match) bool {
	first := matches[a].routine
	second := matches[b].routine
	return a != b && first != nil && second != nil && first.Parent == second.Parent && takeSameTypes(a, b)
}

func takeSameTypes(a, b *builtin.Func) bool {
	hasDomains := func(f *builtin.Func) bool { return cmp.Or(f.Domains...) != 0 }
	return slices.Equal(a.Args, b.Args) && (slices.Equal(a.Domains, b.Domains) || !hasDomains(a) && !hasDomains(b))
}

// preferringUnpacked drops each variadic candidate that has a twin which is not variadic.
func preferringUnpacked(candidates []*builtin.Func, matches map[*builtin.Func]match) []*builtin.Func {
	return slices.DeleteFunc(slices.Clone(candidates), func(f *builtin.Func) bool {
		return matches[f].packs && slices.ContainsFunc(candidates, func(other *builtin.Func) bool {
			return !matches[other].packs && areTwins(f, other, matches)
		})
	})
}

// exactFit returns a candidate that has domains among its parameters, and the very types of the arguments; or else nil.
// Overload resolution sees only the arguments' base types.
func (s site) exactFit(candidates []*builtin.Func, args []*expr) *builtin.Func {
	for _, f := range candidates {
		if cmp.Or(f.Domains...) == 0 {
			continue
		}
		fits := true
		for i, arg := range args {
			fits = fits && arg.Domain == f.Domains[i] && arg.Type.Is(f.Args[i])
			mayBeOfDomain := arg.Op == exec.Param && s.Domains == nil && f.Domains[i] != 0 && arg.Type.Is(f.Args[i])
			isTwin := func(other *builtin.Func) bool { return other != f && slices.Equal(other.Args, f.Args) }
			s.refuse(mayBeOfDomain && slices.ContainsFunc(candidates, isTwin),
				"passing a parameter to a function that is overloaded on a domain")
			s.refuse(s.mayHaveLost(arg, f.Domains[i]) && arg.Type.Is(f.Args[i]) && slices.ContainsFunc(candidates, isTwin),
				"a function that is overloaded on a domain, beside an array of that domain's values,")
		}
		if fits {
			return f
		}
	}
	return nil
}

// choice is the routine that fits a call best, or none.
type choice struct {
	match
	declared  *builtin.Func // has the types that it gives to the arguments
	ambiguous bool
}

// chooseRoutine returns the routine that fits the bound arguments best, unless a built-in function fits better.
func (s site) chooseRoutine(n *pg.FuncCall, routines []*catalog.Routine, rivals []*builtin.Func, args []*expr) choice {
	if len(rivals) > 0 && builtin.IsNewer(rivals[0].Name) {
		if own := s.chooseRoutine(n, routines, nil, args); own.routine != nil {
			return own
		}
	}
	matches := map[*builtin.Func]match{}
	for _, r := range routines {
		if m, ok := matchCall(r, n); ok && len(m.places) == len(args) {
			f := new(builtin.Func)
			for i := range args {
				f.Args = append(f.Args, m.argumentType(s.Scope, i))
				f.Domains = append(f.Domains, s.Scope.IfDomain(m.params[m.places[i]].TypeOID))
			}
			if s.Scope.PrecedesBuiltIns(r.Parent) {
				rivals = slices.DeleteFunc(slices.Clone(rivals), func(rival *builtin.Func) bool {
					return matches[rival].routine == nil && takeSameTypes(rival, f)
				})
			}
			if slices.EqualFunc(f.Args, typesOf(args), s.mayBeSameComposite) {
				matches[f], rivals = m, append(slices.Clip(rivals), f)
			}
		}
	}
	if len(matches) == 0 {
		return choice{}
	}
	rivals = preferringUnpacked(rivals, matches)
	best := []*builtin.Func{s.exactFit(rivals, args)}
	if best[0] == nil {
		best = builtin.Choose(rivals, typesOf(args))
	}
	if len(best) == 0 {
		return choice{}
	}
	isTwin := func(f *builtin.Func) bool { return areTwins(best[0], f, matches) }
	return choice{matches[best[0]], best[0], len(best) > 1 || slices.ContainsFunc(rivals, isTwin)}
}

// routineCall returns the call of the routine that chooseRoutine finds, or nil.
func (s site) routineCall(
	n *pg.FuncCall, routines []*catalog.Routine, rivals []*builtin.Func, args []*expr, procedure bool,
) *expr {
	chosen := s.chooseRoutine(n, routines, rivals, args)
	m := chosen.match
	if m.routine == nil {
		return nil
	} else if chosen.ambiguous {
		s.fail(n.Location, sqlerr.AmbiguousFunction, "function %s is not unique", m.routine.Name)
	} else if m.routine.Procedure != procedure {
		s.fail(n.Location, sqlerr.WrongObjectType, "%s: a procedure is run by CALL, and a function by SELECT", m.routine.Name)
	} else if m.routine.Result == types.Trigger.OID {
		s.fail(n.Location, sqlerr.FeatureNotSupported, "trigger functions can only be called as triggers")
	}
	s.spellRoutineCall(n, m, args)
	declared := chosen.declared
	for i, p := range m.params { // a default helps to say what the polymorphic types stand for
		if t := s.Scope.TypeOf(p); t.IsPolymorphic() && !slices.Contains(m.places, i) {
			args = append(slices.Clip(args), s.tableExpr(&catalog.Table{Meta: m.routine.Meta}, nil, p.Default))
			m.places = append(m.places, i)
			declared.Args = append(declared.Args, t)
		}
	}
	if len(builtin.Choose([]*builtin.Func{declared}, typesOf(args))) == 0 {
		s.fail(n.Location, sqlerr.DatatypeMismatch, "the polymorphic arguments of %s are not all alike", m.routine.Name)
	}
	m, concrete := s.instantiate(m, declared, args, n.Location)
	var inputs []*expr
	for i, p := range m.params {
		var given []*expr
		isOfType := false
		for j, arg := range args {
			if m.places[j] == i {
				s.inferDomain(arg, p.DeclaredType())
				to := m.argumentType(s.Scope, j)
				if to == types.Interval && arg.Op == exec.Const && arg.Type == types.Unknown && s.Scope.IfDomain(p.TypeOID) != 0 {
					to = s.Scope.TypeOf(p) // whose modifier says what a bare number means
				}
				given = append(given, s.asType(arg, to, types.Implicit, n.Location))
				isOfType = namedType(arg) == p.DeclaredType()
			}
		}
		t := s.Scope.TypeOf(p)
		if given == nil {
			given = append(given, s.tableExpr(&catalog.Table{Meta: m.routine.Meta}, nil, p.Default))
		} else if m.packs && i == len(m.params)-1 {
			given = []*expr{{Op: exec.List, Type: t, Args: given}}
		}
		if !p.IsInput() {
			continue
		}
		input := s.asType(given[0], t, types.Assignment, n.Location)
		if !isOfType && p.DeclaredType() >= catalog.FirstUserID { // or else it may be the NULL of an outer join
			input = s.newRowOf(input, p.DeclaredType())
		}
		inputs = append(inputs, input)
	}
	s.needToCall(m.routine, 0)
	s.plan.UsesRoutine = true
	if def := m.routine.Aggregate; def != nil {
		return s.userAggregate(n, m.routine, concrete(def.State), inputs)
	}
	return s.invoke(m.routine, inputs)
}

func (b *builder) invoke(r *catalog.Routine, args []*expr) *expr {
	f := &builtin.Func{Name: r.Name, Args: typesOf(args), Result: b.Scope.ResultOf(r), Volatility: volatilities[r.Volatility], CalledOnNull: !r.Strict}
	if outputs := r.Outputs(); len(outputs) == 1 && outputs[0].Name != "" && f.Result.Fields == nil {
		f.Columns = []types.Field{{Name: outputs[0].Name, Type: f.Result}}
	}
	b.routines++
	b.noteStatementTime(r)
	if len(b.inPolicies) > 0 {
		b.plan.PolicyCalls = append(b.plan.PolicyCalls, r)
	} else if b.viewOwner != 0 {
		b.plan.ViewCalls = append(b.plan.ViewCalls, r)
	}
	if r.Volatility != catalog.Immutable {
		b.plan.Calls = true
		b.callsRoutine = true
	}
	args = b.arguments(f, args, nowhere)
	call := &expr{Op: exec.Call, Func: f, Routine: b.forArguments(r, args), Type: f.Result, Args: args}
	f.IsUnderC = call.Routine.UnderC
	call.Collation = cmp.Or(commonCollation(args...), domainCollation(b.Scope, r.DeclaredResult()))
	return b.declaredAs(call, r.DeclaredResult())
}

func unnamed(args []*pg.Node) []*pg.Node {
	values := make([]*pg.Node, len(args))
	for i, arg := range args {
		values[i] = cmp.Or(arg.GetNamedArgExpr().GetArg(), arg)
	}
	return values
}

// callStatement binds CALL, as a query of the procedure's outputs.
func (b *builder) callStatement(n *pg.FuncCall, outer *scope) *query {
	s := b.site(outer.inner(), "CALL arguments")
	schema, name := b.split(Strings(n.Funcname), n.Location)
	b.checkArgumentNames(n)
	args := s.exprs(unnamed(n.Args))
	for i, arg := range unnamed(n.Args) {
		if s.standsForOutput(arg) {
			args[i] = constant(types.Unknown, types.Null)
		}
	}
	call := s.routineCall(n, b.Scope.FindRoutines(schema, name), nil, args, true)
	if call == nil {
		b.fail(n.Location, sqlerr.UndefinedFunction, "procedure %s does not exist, or not for such arguments", name)
	}
	return b.performing("CALL", call)
}

// doStatement binds DO, as the call of a procedure that has no name.
func (b *builder) doStatement(n *pg.DoStmt) *query {
	r := &catalog.Routine{Procedure: true, Language: "plpgsql", Result: types.Void.OID, Volatility: catalog.Volatile, Compiled: new(atomic.Value)}
	for _, arg := range n.Args {
		if def := arg.GetDefElem(); def.Defname == "as" {
			r.Body = def.Arg.GetString_().GetSval()
		} else {
			b.refuse(def.Arg.GetString_().GetSval() != r.Language, "DO in the language "+def.Arg.GetString_().GetSval())
		}
	}
	return b.performing("DO", b.invoke(r, nil))
}

func (b *builder) performing(command string, call *expr) *query {
	first := &exec.Project{Input: exec.OneEmptyRow}
	result := b.projected(first, call).ref()
	spread := &exec.Project{Input: first}
	q := &query{root: spread, command: command, silent: call.Type.Fields == nil}
	for i, field := range call.Type.Fields {
		q.outputs = append(q.outputs, b.projected(spread, fieldOf(result, i)))
		q.outputs[i].name = field.Name
	}
	return q
}

// mayWrite reports whether some expressions call a routine that may write.
func mayWrite(exprs ...*expr) bool {
	return slices.ContainsFunc(exprs, func(e *expr) bool {
		return e.Contains(func(e *expr) bool {
			return e.Routine != nil && e.Routine.Volatility == catalog.Volatile || e.Op == exec.Query && e.Sub.Volatile && treeMayWrite(e.Sub.Plan)
		})
	})
}

func treeMayWrite(n node) (found bool) {
	walkParts(n, func(p exec.Parts) { found = found || mayWrite(p.Exprs...) })
	return found
}

// readFirst has an input give all its rows before the first is used, if they will be given to a routine that may
// write, and it calls none itself: see exec/nested.go.
func (b *builder) readFirst(input node, writes func() bool) node {
	if !b.plan.Calls || input == node(exec.OneEmptyRow) || !writes() || treeMayWrite(input) {
		return input
	}
	var stored, written bool
	walkParts(input, func(p exec.Parts) { stored = stored || slices.ContainsFunc(p.Exprs, hasSubquery) })
	walkTree(input, func(n node) {
		switch n.(type) {
		case *exec.Scan, *exec.CTEScan:
			stored = true
		case *exec.Insert, *exec.Update, *exec.Delete, *exec.Instead: // RETURNING is computed as each row is written
			written = true
		}
	})
	if !stored || written {
		return input
	}
	return &exec.Sort{Input: input, Carry: makes(input).list()}
}

// writeLast is readFirst for the input of an operator that writes a target.
func (b *builder) writeLast(input node, t *exec.Target) node {
	return b.readFirst(input, func() bool { return b.callsRoutine || firesBefore(t) })
}

// noteStatementTime has the statement take its time before it runs, if a routine is likely to ask for that.
func (b *builder) noteStatementTime(r *catalog.Routine) {
	if strings.Contains(strings.ToLower(r.Body), "statement_timestamp") {
		b.plan.ReadsStatementTime = true
	}
}
