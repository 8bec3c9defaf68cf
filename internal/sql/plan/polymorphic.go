package plan

import (
	"slices"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// instantiate returns a match for a copy of a polymorphic routine that has the types which one call gives it. It also
// returns what any declared type stands for in that call. Another routine stays as it is.
func (s site) instantiate(m match, declared *builtin.Func, args []*expr, location int32) (match, func(types.OID) *types.Type) {
	concrete := func(oid types.OID) *types.Type {
		t, err := declared.Concrete(s.Scope.Type(oid), typesOf(args))
		s.check(location, err)
		return t
	}
	if !m.routine.IsPolymorphic() {
		return m, concrete
	}
	instance := *m.routine
	instance.Generic = m.routine
	instance.Compiled = new(atomic.Value)
	instance.Params = slices.Clone(instance.Params)
	for i, p := range instance.Params {
		instance.Params[i].Concrete = concrete(p.TypeOID)
		instance.Params[i].Domain = domainFor(p.TypeOID, declared, args)
	}
	if instance.Result != types.Record.OID {
		instance.ConcreteResult = concrete(instance.Result)
		instance.ResultDomain = domainFor(instance.Result, declared, args)
	}
	m.routine = &instance
	m.params = instance.Params
	if !instance.Procedure {
		m.params = instance.Inputs()
	}
	return m, concrete
}

// domainFor returns the domain that a polymorphic type stands for in a call, or 0.
func domainFor(oid types.OID, declared *builtin.Func, args []*expr) catalog.ID {
	kin := []*types.Type{types.AnyElement, types.AnyNonArray}
	if oid == types.AnyCompatible.OID {
		kin = []*types.Type{types.AnyCompatible}
	}
	var deciding []*expr
	for i, arg := range args {
		if slices.Contains(kin, declared.Args[i]) && arg.Type != types.Unknown {
			deciding = append(deciding, arg)
		}
	}
	if deciding == nil || !slices.Contains(kin, types.ByOID(oid)) {
		return 0
	}
	return commonDomain(deciding...)
}

// userAggregate binds a call of an aggregate that CREATE AGGREGATE has made.
func (s site) userAggregate(n *pg.FuncCall, r *catalog.Routine, state *types.Type, args []*expr) *expr {
	def := r.Aggregate
	fold := &exec.Fold{State: s.newSlot(), Args: s.newSlots(len(args)), Initial: constant(state, types.Null)}
	fold.ID = r.ID
	if def.Initial != nil {
		fold.Initial = s.assign(constant(types.Unknown, types.NewString(*def.Initial)), state, "initcond", nowhere)
	}
	inputs := []*expr{collated(slotExpr(fold.State, state), commonCollation(args...))}
	for i, arg := range args {
		inputs = append(inputs, inDomain(standIn(fold.Args[i], arg), arg.Domain))
	}
	step := s.supportCall(r, def.Step, inputs)
	fold.Strict = !step.Func.CalledOnNull
	fold.Step = s.assign(step, state, "the state", nowhere)
	fold.Final = inputs[0]
	if def.Final.Name != "" {
		fold.Final = s.supportCall(r, def.Final, inputs[:1])
	}
	f := &builtin.Func{Name: r.Name, Args: typesOf(args), Result: fold.Final.Type, CalledOnNull: true, Grows: true}
	f.Aggregate = func() builtin.Accumulator { return nil } // the fold takes its place
	return s.aggregate(n, f, fold, args)
}

// supportCall binds a call of an aggregate's step or final function. As in PostgreSQL, it is the aggregate's owner who
// needs EXECUTE on that.
func (s site) supportCall(aggregate *catalog.Routine, f catalog.Support, args []*expr) *expr {
	if f.Routine == 0 {
		return s.builtinCall(f.Name, args...)
	}
	forget := s.withoutNeeds()
	n := &pg.FuncCall{Funcname: []*pg.Node{pg.MakeStrNode(f.Name)}, Args: make([]*pg.Node, len(args)), Location: nowhere}
	call := s.routineCall(n, []*catalog.Routine{catalog.Get[*catalog.Routine](s.Scope.Snapshot, f.Routine)}, nil, args, false)
	if call == nil {
		s.fail(nowhere, sqlerr.UndefinedFunction, "function %s does not take these arguments", f.Name)
	}
	forget()
	call.Walk(func(e *expr) bool { // its parameters' defaults and domains may call routines too
		if e.Routine != nil {
			e.CalledFor = aggregate.OwnerID()
		}
		return true
	})
	s.needCallsOf([]*expr{call})
	return call
}
