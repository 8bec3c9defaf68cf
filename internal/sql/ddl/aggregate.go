package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// shortcuts are the options of CREATE AGGREGATE that only let PostgreSQL come to the same result sooner.
var shortcuts = strings.Fields(`sspace combinefunc serialfunc deserialfunc msfunc minvfunc mstype msspace mfinalfunc
	mfinalfunc_extra mfinalfunc_modify minitcond finalfunc_modify sortop parallel`)

func (d *change) createAggregate(s *pg.DefineStmt) {
	r := &catalog.Routine{Language: "internal", Body: "aggregate_dummy", Volatility: catalog.Immutable, Aggregate: new(catalog.Aggregate)}
	r.Parent, r.Name = d.home(plan.Strings(s.Defnames))
	if !s.Oldstyle {
		refuse(s.Args[1].GetInteger().GetIval() >= 0, "an ordered-set aggregate of your own")
		for _, n := range s.Args[0].GetList().GetItems() {
			d.addParam(r, n.GetFunctionParameter())
		}
	}
	var step, final []string
	for _, n := range s.Definition {
		def := n.GetDefElem()
		switch name := strings.TrimSuffix(strings.ToLower(def.Defname), "1"); name {
		case "sfunc":
			step = plan.Strings(optionName(def).Names)
		case "finalfunc":
			final = plan.Strings(optionName(def).Names)
		case "stype":
			r.Aggregate.State = d.typeOID(optionName(def))
		case "initcond":
			r.Aggregate.Initial = new(optionText(def.Arg))
		case "basetype":
			if !strings.EqualFold(plan.Strings(optionName(def).Names)[0], "any") {
				d.addParam(r, &pg.FunctionParameter{ArgType: optionName(def)})
			}
		default:
			refuse(!slices.Contains(shortcuts, name), "an aggregate with "+strings.ToUpper(name))
		}
	}
	if step == nil || r.Aggregate.State == 0 {
		fail(sqlerr.InvalidFunctionDefinition, "aggregate stype and sfunc must be specified")
	}
	d.setSupport(r, step, final)
	d.checkDeducible(r, r.Aggregate.State)
	d.putRoutine(r, s.Replace)
}

func optionName(def *pg.DefElem) *pg.TypeName {
	if name := def.Arg.GetTypeName(); name != nil {
		return name
	}
	return &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode(optionText(def.Arg))}, Location: -1}
}

// setSupport finds an aggregate's functions, and with them its result.
func (d *change) setSupport(r *catalog.Routine, step, final []string) {
	def := r.Aggregate
	var next types.OID
	var strict bool
	def.Step, next, strict = d.support(step, append([]types.OID{def.State}, r.Signature()...))
	if next != def.State {
		fail(sqlerr.DatatypeMismatch, "return type of transition function %s is not that of the state", def.Step.Name)
	}
	if strict && def.Initial == nil && (r.Params == nil || r.Params[0].TypeOID != def.State) {
		fail(sqlerr.InvalidFunctionDefinition,
			"must not omit initial value when transition function is strict and transition type is not compatible with input type")
	}
	if state := d.Scope().Type(def.State); def.Initial != nil && state.Kind != types.KindNull {
		must(state.Parse(d.Env(), *def.Initial))
	}
	r.Result = def.State
	if final != nil {
		def.Final, r.Result, _ = d.support(final, []types.OID{def.State})
	}
}

// support finds a function that takes some declared types, which may be polymorphic.
func (d *change) support(names []string, signature []types.OID) (_ catalog.Support, result types.OID, strict bool) {
	schema, name := d.split(names)
	var args []*types.Type
	for _, oid := range signature {
		args = append(args, d.Scope().Type(oid))
	}
	var candidates []*builtin.Func
	routines := map[*builtin.Func]catalog.ID{}
	found := d.Scope().FindRoutines(schema, name)
	if schema == "" && hasBuiltIn(name, signature) {
		found = slices.DeleteFunc(found, func(r *catalog.Routine) bool { return !d.Scope().PrecedesBuiltIns(r.Parent) })
	}
	// The choice below tells neither two composite types apart, nor a domain from its base.
	isExact := func(r *catalog.Routine) bool { return slices.Equal(r.Signature(), signature) }
	if i := slices.IndexFunc(found, isExact); i >= 0 {
		found = found[i : i+1]
	}
	for _, r := range found {
		if r.Aggregate != nil || r.Procedure || r.Set || d.takesOtherComposite(r, args) {
			continue
		}
		f := &builtin.Func{Result: d.Scope().ResultOf(r), CalledOnNull: !r.Strict}
		for _, oid := range r.Signature() {
			f.Args = append(f.Args, d.Scope().Type(oid).Base())
		}
		candidates = append(candidates, f)
		routines[f] = r.ID
	}
	if candidates == nil {
		if builtin.Overloads(name) == nil {
			_, err := builtin.Function(name, nil)
			check(err) // it says whether PostgreSQL has the function
		}
		candidates = slices.DeleteFunc(slices.Clone(builtin.Overloads(name)), func(f *builtin.Func) bool { return f.Aggregate != nil })
	}
	best := builtin.Choose(candidates, args)
	if len(best) != 1 {
		fail(sqlerr.UndefinedFunction, "function %s does not exist for the aggregate's types", name)
	}
	if id := routines[best[0]]; id != 0 {
		d.mustHold(catalog.Get[*catalog.Routine](d.Scope().Snapshot, id), access.Execute)
	}
	returned := best[0].Result
	if !slices.ContainsFunc(args, (*types.Type).IsPolymorphic) {
		returned = must(best[0].Concrete(returned, args))
	}
	refuse(returned.Is(types.Record) && returned.Composite == 0, "an aggregate whose function returns a table's row")
	return catalog.Support{Name: name, Routine: routines[best[0]]}, returned.Declared(), !best[0].CalledOnNull
}

// hasBuiltIn reports whether a built-in function of some name takes exactly these types.
func hasBuiltIn(name string, signature []types.OID) bool {
	isSame := func(param *types.Type, oid types.OID) bool { return param.Declared() == oid }
	return slices.ContainsFunc(builtin.Overloads(name), func(f *builtin.Func) bool {
		return f.Aggregate == nil && slices.EqualFunc(f.Args, signature, isSame)
	})
}

// takesOtherComposite reports whether a routine has a parameter of one composite type where an argument is of another.
func (d *change) takesOtherComposite(r *catalog.Routine, args []*types.Type) bool {
	for i, oid := range r.Signature() {
		if own := d.Scope().Type(oid).Composite; own != 0 && i < len(args) && own != args[i].Composite {
			return true
		}
	}
	return false
}

// checkDeducible fails if a type is polymorphic, and none of a routine's inputs says what it stands for.
func (d *change) checkDeducible(r *catalog.Routine, oid types.OID) {
	isCompatible := func(t *types.Type) bool { return t == types.AnyCompatible || t == types.AnyCompatibleArray }
	t := d.Scope().Type(oid)
	tells := func(input types.OID) bool {
		given := d.Scope().Type(input)
		return given.IsPolymorphic() && isCompatible(given) == isCompatible(t)
	}
	if t.IsPolymorphic() && !slices.ContainsFunc(r.Signature(), tells) {
		fail(sqlerr.InvalidFunctionDefinition, "cannot determine what the type %s stands for from the inputs", t.Plain())
	}
}
