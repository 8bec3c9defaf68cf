package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/routine"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

var modes = map[pg.FunctionParameterMode]catalog.Mode{
	pg.FunctionParameterMode_FUNC_PARAM_OUT: catalog.Out, pg.FunctionParameterMode_FUNC_PARAM_INOUT: catalog.InOut,
	pg.FunctionParameterMode_FUNC_PARAM_VARIADIC: catalog.Variadic, pg.FunctionParameterMode_FUNC_PARAM_TABLE: catalog.TableColumn,
}

func (d *change) typeOID(name *pg.TypeName) types.OID {
	t, oid, err := plan.TypeAndOID(plan.Options{Scope: d.Scope()}, name)
	check(err)
	refuse(t == types.Any || t == types.Unknown || t == types.Record.Array(), "a routine with the type "+t.Plain())
	return oid
}

func (d *change) createRoutine(s *pg.CreateFunctionStmt) {
	r := &catalog.Routine{Procedure: s.IsProcedure, Volatility: catalog.Volatile, Result: types.Void.OID}
	r.Parent, r.Name = d.home(plan.Strings(s.Funcname))
	for _, n := range s.Parameters {
		d.addParam(r, n.GetFunctionParameter())
	}
	if outputs := r.Outputs(); len(outputs) > 1 || len(outputs) == 1 && r.Procedure {
		r.Result = types.Record.OID
	} else if len(outputs) == 1 {
		r.Result = outputs[0].TypeOID
	}
	if s.ReturnType != nil {
		named := d.typeOID(s.ReturnType)
		if len(r.Outputs()) > 0 && named != r.Result {
			fail(sqlerr.InvalidFunctionDefinition, "function result type must be that of its OUT parameters")
		}
		r.Result = named
		r.Set = s.ReturnType.Setof
	} else if !r.Procedure && len(r.Outputs()) == 0 {
		fail(sqlerr.InvalidFunctionDefinition, "function result type must be specified")
	}
	d.routineOptions(r, s.Options)
	if s.SqlBody != nil && r.Body != "" {
		fail(sqlerr.InvalidFunctionDefinition, "duplicate function body specified")
	} else if s.SqlBody != nil {
		r.Language, r.Body = cmp.Or(r.Language, "sql"), standardBody(d.qualified(s.SqlBody))
		r.Atomic = true
	}
	switch {
	case r.Language == "":
		fail(sqlerr.InvalidFunctionDefinition, "no language specified")
	case r.Result == types.Trigger.OID && (r.Language == "sql" || r.Params != nil || r.Set):
		fail(sqlerr.InvalidFunctionDefinition, "a trigger function must be in PL/pgSQL, and can have no declared arguments")
	}
	refuse(r.Language != "sql" && r.Language != "plpgsql", "the language "+r.Language)
	d.checkDeducible(r, r.Result)
	for _, p := range r.Outputs() {
		d.checkDeducible(r, p.TypeOID)
	}
	if s.SqlBody != nil && r.IsPolymorphic() {
		fail(sqlerr.InvalidFunctionDefinition, "SQL function with unquoted function body cannot have polymorphic arguments")
	}
	isSettled := !r.Atomic || r.Language != "sql" || d.settleBody(r)
	d.putRoutine(r, s.Replace)
	d.mustHold(r, access.Execute)                        // as PostgreSQL's check of the body does
	if again := *r; !isSettled && d.settleBody(&again) { // it calls itself
		r = &again
		d.put(r)
	}
	if checks, _ := catalog.ViewerOf(d.Env()).Setting("check_function_bodies"); checks == "on" {
		check(routine.Check(d.routineScope(r), r))
	} else if !isSettled {
		d.checkSchemasExist(s.SqlBody)
	}
}

// checkSchemasExist is for RETURN or BEGIN ATOMIC. Nobody would ask for USAGE on a schema that is made later.
func (d *change) checkSchemasExist(body *pg.Node) {
	isMissing := func(schema string) bool { return schema != "" && len(d.Scope().Searched(schema)) == 0 }
	checkName := func(names []*pg.Node) {
		if schema, _ := d.split(plan.Strings(names)); isMissing(schema) {
			fail(sqlerr.InvalidSchemaName, "schema %q does not exist", schema)
		}
	}
	parse.Each(body, func(call *pg.FuncCall) { checkName(call.Funcname) })
	parse.Each(body, func(t *pg.TypeName) { checkName(t.Names) })
	parse.Each(body, func(name *pg.RangeVar) {
		if isMissing(name.Schemaname) {
			fail(sqlerr.UndefinedTable, "relation %q does not exist", name.Schemaname+"."+name.Relname)
		}
	})
}

func (d *change) putRoutine(r *catalog.Routine, mayReplace bool) {
	if old := d.sameSignature(r); old == nil {
		r.ID = d.newID()
	} else {
		d.replaceRoutine(old, r, mayReplace)
	}
	d.defined = r.ID
	d.put(r)
}

// routineScope returns the scope in which a routine's body would be read now.
func (d *change) routineScope(r *catalog.Routine) catalog.Scope {
	in := d.Scope()
	for _, setting := range r.Settings {
		if setting[0] == "search_path" {
			in.Path, _ = catalog.SplitNames(setting[1], ',')
		}
	}
	return in
}

func (d *change) addParam(r *catalog.Routine, def *pg.FunctionParameter) {
	p := catalog.Param{Name: def.Name, Mode: cmp.Or(modes[def.Mode], catalog.In), TypeOID: d.typeOID(def.ArgType)}
	t := d.Scope().Type(p.TypeOID)
	inputs := r.Inputs()
	refuse(t == types.Record || t == types.Trigger || t == types.Void, "a parameter of type "+t.Plain())
	if home := standIn(r); def.Defexpr != nil {
		as := t
		if t.IsPolymorphic() {
			literal := def.Defexpr.GetAConst()
			refuse(literal.GetIsnull() || literal.GetSval() != nil || p.Mode == catalog.Variadic,
				"a default of no type, or a VARIADIC one, for a polymorphic parameter")
			as = nil
		}
		n := d.settled(home, def.Defexpr, as)
		must(plan.Define(d.Scope(), home, n, "DEFAULT expression", as))
		p.Default = exprText(n)
	}
	switch {
	case p.Name != "" && slices.ContainsFunc(r.Params, func(o catalog.Param) bool {
		return o.Name == p.Name && (o.IsInput() && p.IsInput() || o.IsOutput() && p.IsOutput())
	}):
		fail(sqlerr.InvalidFunctionDefinition, "parameter name %q used more than once", p.Name)
	case p.Mode == catalog.Variadic && plan.ElementOf(t) == nil, p.IsInput() && len(inputs) > 0 && inputs[len(inputs)-1].Mode == catalog.Variadic:
		fail(sqlerr.InvalidFunctionDefinition, "VARIADIC parameter must be an array, and the last input parameter")
	case p.Default != "" && !p.IsInput(), p.Default == "" && p.IsInput() && len(inputs) > 0 && inputs[len(inputs)-1].Default != "":
		fail(sqlerr.InvalidFunctionDefinition, "only the last input parameters can have default values")
	}
	r.Params = append(r.Params, p)
}

// standardBody returns the text of RETURN or BEGIN ATOMIC, which is then kept like any other body.
func standardBody(body *pg.Node) string {
	if ret := body.GetReturnStmt(); ret != nil {
		return "SELECT " + must(parse.ExprText(ret.Returnval))
	} else if body.GetNode() == nil {
		return ""
	} else if body.GetList() == nil {
		return statementText(body)
	}
	var texts []string
	for _, n := range body.GetList().Items {
		texts = append(texts, standardBody(n))
	}
	return strings.Join(texts, "; ")
}

// qualified returns a copy of RETURN or BEGIN ATOMIC in which the user's tables, routines and types have their schemas.
// PostgreSQL binds such a body at once, so it must not depend on the caller's search path, which a dump leaves empty.
// For the same reason it is now that the user needs USAGE on the schemas.
func (d *change) qualified(body *pg.Node) *pg.Node {
	body = proto.CloneOf(body)
	in := d.Scope()
	schemaOf := func(o catalog.Object) string {
		return catalog.Get[*catalog.Schema](in.Snapshot, o.Header().Parent).Name
	}
	withNames, locked := namesOfWithQueries(body), map[*pg.RangeVar]bool{} // neither names a stored table
	parse.Each(body, func(clause *pg.LockingClause) {
		parse.Each(clause, func(name *pg.RangeVar) { locked[name] = true })
	})
	parse.Each(body, func(name *pg.RangeVar) {
		check(in.CheckUsage(name.Schemaname))
		t, _ := in.FindRelation("", name.Relname)
		if t != nil && name.Schemaname == "" && !withNames[name] && !locked[name] && !d.temporary(t) {
			name.Schemaname = schemaOf(t)
		}
	})
	parse.Each(body, func(call *pg.FuncCall) {
		_, name := d.split(plan.Strings(call.Funcname))
		found := in.FindRoutines("", name)
		elsewhere := func(r *catalog.Routine) bool { return r.Parent != found[0].Parent }
		if len(call.Funcname) == 1 && found != nil && !slices.ContainsFunc(found, elsewhere) &&
			(builtin.Overloads(name) == nil || builtin.IsNewer(name)) {
			call.Funcname = slices.Insert(call.Funcname, 0, pg.MakeStrNode(schemaOf(found[0])))
		}
	})
	parse.Each(body, func(t *pg.TypeName) {
		_, name := d.split(plan.Strings(t.Names))
		found := in.FindType("", name)
		if len(t.Names) == 1 && found != nil && (types.ByName(name) == nil || builtin.IsNewer(name)) {
			t.Names = slices.Insert(t.Names, 0, pg.MakeStrNode(schemaOf(found)))
		}
	})
	return body
}

// namesOfWithQueries returns the names that stand for a WITH query. A table may have the same name where that query
// cannot be seen, and as the target of a write.
func namesOfWithQueries(body *pg.Node) map[*pg.RangeVar]bool {
	found, written := map[*pg.RangeVar]bool{}, map[*pg.RangeVar]bool{}
	type hasWith interface {
		proto.Message
		GetWithClause() *pg.WithClause
	}
	parse.Each(body, func(statement hasWith) {
		if write, ok := statement.(interface{ GetRelation() *pg.RangeVar }); ok {
			written[write.GetRelation()] = true
		}
	})
	parse.Each(body, func(statement hasWith) {
		with := statement.GetWithClause()
		tooEarly := map[*pg.RangeVar]bool{}
		for _, query := range with.GetCtes() {
			parse.Each(query, func(name *pg.RangeVar) { tooEarly[name] = !with.Recursive })
			parse.Each(statement, func(name *pg.RangeVar) {
				if name.Relname == query.GetCommonTableExpr().Ctename && !tooEarly[name] && !written[name] {
					found[name] = true
				}
			})
		}
	})
	return found
}

// routineOptions ignores those that only tune PostgreSQL's planner.
func (d *change) routineOptions(r *catalog.Routine, options []*pg.Node) {
	for _, n := range options {
		switch def := n.GetDefElem(); def.Defname {
		case "as":
			r.Body = plan.Strings(def.Arg.GetList().Items)[0]
		case "language":
			r.Language = strings.ToLower(def.Arg.GetString_().Sval)
		case "volatility":
			r.Volatility = catalog.Volatility(def.Arg.GetString_().Sval[0])
		case "strict":
			r.Strict = def.Arg.GetBoolean().GetBoolval()
		case "security":
			r.Definer = def.Arg.GetBoolean().GetBoolval()
		case "set":
			d.routineSetting(r, def.Arg.GetVariableSetStmt())
		case "leakproof":
			if def.Arg.GetBoolean().GetBoolval() {
				check(access.CheckSuperuser(d.Role(), "define a leakproof function"))
			}
		case "parallel", "cost", "rows":
		default:
			refuse(true, "a routine with "+strings.ToUpper(def.Defname))
		}
	}
}

func (d *change) routineSetting(r *catalog.Routine, s *pg.VariableSetStmt) {
	name := settings.Fold(s.Name)
	check(access.CheckSetter(d.Role(), name))
	r.Settings = slices.DeleteFunc(slices.Clone(r.Settings), func(o [2]string) bool { return o[0] == name || s.Kind == pg.VariableSetKind_VAR_RESET_ALL })
	value, _ := catalog.ViewerOf(d.Env()).Setting(name)
	if s.Kind == pg.VariableSetKind_VAR_SET_VALUE {
		value = must(settings.Text(name, s.Args))
	} else if s.Kind != pg.VariableSetKind_VAR_SET_CURRENT {
		return
	}
	if name == settings.LateUniqueChecks { // a node of 0.1.0 could not call the routine
		check(sqlerr.Unsupported("setting %s for a routine", name).WithHint("Set it for a database, a role or a session."))
	}
	trial := settings.Defaults()
	check(trial.Set(name, value))
	r.Settings = append(r.Settings, [2]string{name, value})
}

func (d *change) sameSignature(r *catalog.Routine) *catalog.Routine {
	return first(d.Scope().Routines(r.Parent, r.Name), func(o *catalog.Routine) bool { return slices.Equal(o.Signature(), r.Signature()) })
}

func (d *change) replaceRoutine(old, r *catalog.Routine, allowed bool) {
	same := func(a, b catalog.Param) bool { return a.TypeOID == b.TypeOID && a.Name == b.Name }
	if !allowed {
		fail(sqlerr.DuplicateFunction, "function %q already exists with same argument types", r.Name)
	}
	d.mustOwn(old)
	switch {
	case old.Procedure != r.Procedure || (old.Aggregate == nil) != (r.Aggregate == nil):
		fail(sqlerr.WrongObjectType, "cannot change routine kind")
	case old.Result != r.Result || old.Set != r.Set || r.Result == types.Record.OID && !slices.EqualFunc(old.Outputs(), r.Outputs(), same):
		fail(sqlerr.InvalidFunctionDefinition, "cannot change return type of existing function")
	case !slices.EqualFunc(old.Inputs(), r.Inputs(), func(a, b catalog.Param) bool {
		return (a.Name == "" || a.Name == b.Name) && (a.Default == "" || b.Default != "")
	}):
		fail(sqlerr.InvalidFunctionDefinition, "cannot change the name of an input parameter, or remove its default")
	}
	r.ID = old.ID
	r.Comment = old.Comment
	r.Owner = old.Owner
}

// FindRoutine finds the routine that a statement names. It is an access.RoutineFinder.
func FindRoutine(in catalog.Scope, kind pg.ObjectType, o *pg.ObjectWithArgs) (*catalog.Routine, error) {
	schema, name, err := plan.SplitName(in, plan.Strings(o.Objname))
	if err = cmp.Or(err, in.CheckUsage(schema)); err != nil {
		return nil, err
	}
	found := in.FindRoutines(schema, name)
	if found == nil && (schema == "" || schema == "pg_catalog") && builtin.Overloads(name) != nil {
		return nil, sqlerr.Unsupported("naming the built-in function %s here", name)
	}
	if found == nil && schema == "" && strings.HasSuffix(name, "_trigger") {
		if _, err := builtin.Function(name, nil); sqlerr.From(err).Code == sqlerr.FeatureNotSupported {
			return nil, err // it is one of PostgreSQL's own
		}
	}
	var signature []types.OID
	for _, n := range o.Objargs {
		_, oid, err := plan.TypeAndOID(plan.Options{Scope: in}, n.GetTypeName())
		if err != nil {
			return nil, err
		}
		signature = append(signature, oid)
	}
	if !o.ArgsUnspecified {
		found = slices.DeleteFunc(found, func(r *catalog.Routine) bool {
			return !slices.Equal(r.Signature(), signature) && !listsAllParams(o, signature, r)
		})
	}
	if len(found) > 1 && kind != pg.ObjectType_OBJECT_ROUTINE {
		wantsProcedure := kind == pg.ObjectType_OBJECT_PROCEDURE
		found = slices.DeleteFunc(found, func(r *catalog.Routine) bool { return r.Procedure != wantsProcedure })
	}
	switch len(found) {
	case 0:
		return nil, sqlerr.New(sqlerr.UndefinedFunction, "function %s does not exist", name)
	case 1:
		return found[0], nil
	}
	return nil, sqlerr.New(sqlerr.AmbiguousFunction, "function name %q is not unique", name)
}

// listsAllParams reports whether some types name a procedure in the SQL standard's way: with its outputs, and no modes.
func listsAllParams(o *pg.ObjectWithArgs, listed []types.OID, r *catalog.Routine) bool {
	hasMode := func(n *pg.Node) bool {
		return n.GetFunctionParameter().GetMode() != pg.FunctionParameterMode_FUNC_PARAM_DEFAULT
	}
	return r.Procedure && !slices.ContainsFunc(o.Objfuncargs, hasMode) &&
		slices.EqualFunc(r.Params, listed, func(p catalog.Param, oid types.OID) bool { return p.TypeOID == oid })
}

// findRoutine is FindRoutine for one that may be missing, in which case it returns nil.
func (d *change) findRoutine(kind pg.ObjectType, o *pg.ObjectWithArgs, missingOK bool) *catalog.Routine {
	r, err := FindRoutine(d.Scope(), kind, o)
	notMissing := []sqlerr.Code{sqlerr.AmbiguousFunction, sqlerr.InsufficientPrivilege}
	if err != nil && missingOK && !slices.Contains(notMissing, sqlerr.From(err).Code) {
		name := strings.Join(plan.Strings(o.Objname), ".")
		d.tolerate(true, sqlerr.UndefinedFunction, "function %s does not exist", name)
		return nil
	}
	d.mustOwn(must(r, err))
	return r
}

// editRoutine replaces a routine by a changed copy.
func (d *change) editRoutine(kind pg.ObjectType, o *pg.ObjectWithArgs, modify func(*catalog.Routine)) {
	r := *d.findRoutine(kind, o, false)
	modify(&r)
	if other := d.sameSignature(&r); other != nil && other.ID != r.ID {
		fail(sqlerr.DuplicateFunction, "function %q already exists with same argument types", r.Name)
	}
	d.put(&r)
}

func (d *change) alterRoutine(s *pg.AlterFunctionStmt) {
	d.editRoutine(s.Objtype, s.Func, func(r *catalog.Routine) {
		if r.Aggregate != nil {
			fail(sqlerr.WrongObjectType, "%q is an aggregate function", r.Name)
		} else if s.Objtype != pg.ObjectType_OBJECT_ROUTINE && r.Procedure != (s.Objtype == pg.ObjectType_OBJECT_PROCEDURE) {
			fail(sqlerr.WrongObjectType, "%s is not a %s", r.Name, strings.ToLower(kindName(s.Objtype)))
		}
		d.routineOptions(r, s.Actions)
	})
}

func (d *change) dropRoutine(r *catalog.Routine) {
	for _, t := range d.tables() {
		for _, trigger := range t.Triggers {
			if trigger.Routine == r.ID {
				d.dependent("function "+r.Name, t, "trigger "+trigger.Name+" on table "+t.Name)
				d.dropTrigger(t.ID, trigger.ID)
			}
		}
	}
	for _, other := range catalog.All[*catalog.Routine](d.Scope().Snapshot) {
		if def := other.Aggregate; def != nil && (def.Step.Routine == r.ID || def.Final.Routine == r.ID) {
			d.dependent("function "+r.Name, other, "function "+other.Name)
			d.dropRoutine(other)
		}
	}
	d.remove(r.ID)
}

// dropRoutinesOver drops the routines that take or return a type, or arrays of it.
func (d *change) dropRoutinesOver(what string, oids ...types.OID) {
	for _, r := range catalog.All[*catalog.Routine](d.Scope().Snapshot) {
		if r.Aggregate != nil && slices.Contains(oids, r.Aggregate.State) || slices.Contains(oids, r.Result) ||
			slices.ContainsFunc(r.Params, func(p catalog.Param) bool { return slices.Contains(oids, p.TypeOID) }) {
			d.dependent(what, r, "function "+r.Name)
			d.dropRoutine(r)
		}
	}
}
