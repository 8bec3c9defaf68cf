package plan

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// standsForOutput reports whether an argument is a parameter of the type void, which JDBC sends for each output of a call.
func (s site) standsForOutput(arg *pg.Node) bool {
	number := int(arg.GetParamRef().GetNumber())
	return 0 < number && number <= len(s.Params) && s.Params[number-1] == types.Void
}

// function binds a call. One in a FROM clause may itself return a set.
func (s site) function(n *pg.FuncCall, inFrom bool) *expr {
	if slices.ContainsFunc(n.Args, s.standsForOutput) {
		inputs := proto.CloneOf(n)
		inputs.Args = slices.DeleteFunc(inputs.Args, s.standsForOutput)
		if s.defined == n {
			s.defined = inputs
		}
		n = inputs
	}
	schema, name := s.split(Strings(n.Funcname), n.Location)
	s.checkArgumentNames(n)
	routines := s.Scope.FindRoutines(schema, name)
	bareName := name
	name = builtInName(schema, name, routines)
	inside := s
	if n.Over != nil {
		inside = s.within("window function calls", allowAggregates)
	} else if slices.ContainsFunc(builtin.Overloads(name), func(f *builtin.Func) bool { return f.Aggregate != nil }) ||
		slices.ContainsFunc(routines, func(r *catalog.Routine) bool { return r.Aggregate != nil }) {
		inside = s.within("aggregate function calls", 0)
	}
	var args []*expr
	if routines == nil {
		args = inside.exprs(s.inPosition(name, spread(n)))
		if n.FuncVariadic && !passesArray(n) {
			elements := args[min(len(n.Args)-1, len(args)):]
			s.refuse(slices.ContainsFunc(elements, func(e *expr) bool { return e.Type.Elem != nil }), "a multidimensional array")
		}
	} else {
		args = inside.exprs(unnamed(n.Args))
	}
	if n.AggWithinGroup {
		s.refuse(!slices.ContainsFunc(builtin.Overloads(name), func(f *builtin.Func) bool { return f.WithinGroup }), "WITHIN GROUP for "+name)
		s.refuse(reads(args...).meets(s.level.own), "a column as the direct argument of an ordered-set aggregate")
		for _, key := range inside.sortBy(n.AggOrder) {
			args = append(args, key.Expr)
		}
	}
	for i, arg := range args {
		args[i] = s.latest(arg)
	}
	if builtin.Overloads(name) == nil {
		if cast := s.userCastCall(n, routines, args); cast != nil {
			return s.plainCall(n, cast, inFrom)
		}
	}
	if call := s.routineCall(n, routines, builtin.Overloads(name), args, false); call != nil {
		if call.Routine == nil { // it is an aggregate's result
			return call
		}
		s.refuse(isUndefinedRecord(call) && s.defined != n, "a function that returns record, with no column definition list,")
		return s.plainCall(n, call, inFrom)
	}
	extension := catalog.ExtensionOf(bareName)
	if extension != nil && name != bareName && s.Scope.ExtensionSchema(extension.Name).Name == schema {
		name = bareName
	}
	s.typeKeys(name, args)
	s.refuse(routines == nil && slices.Contains(missingTypes, name), "the type "+name)
	namesField := func(field types.Field) bool { return field.Name == name }
	s.refuse(builtin.Overloads(name) == nil && len(args) == 1 && slices.ContainsFunc(args[0].Type.Fields, namesField),
		"a column written as a function call")
	resolve := builtin.Function
	if passesArray(n) {
		resolve = builtin.Spread
	}
	s.refuse(name == "timezone" && len(args) == 2 && args[1].Type.Is(types.Time), "time with time zone")
	f, err := resolve(name, typesOf(args))
	s.refuse(err != nil && slices.ContainsFunc(typesOf(args), holdsRowKey), rowKeyMisuse)
	s.check(n.Location, err)
	s.spellBuiltInCall(n, args)
	if f.Result.Elem != nil {
		s.noteArrayOf(args...)
	}
	if f.WithinGroup && !n.AggWithinGroup {
		s.fail(n.Location, sqlerr.WrongObjectType, "WITHIN GROUP is required for ordered-set aggregate %s", name)
	}
	if f.Aggregate != nil || f.Window != nil {
		result := s.aggregate(n, f, nil, s.arguments(f, args, n.Location))
		picksRow := slices.Contains([]string{"lag", "lead", "first_value", "last_value", "nth_value"}, name)
		if picksRow && (len(args) < 3 || args[2].Domain == args[0].Domain) {
			return s.declaredAs(result, args[0].Domain)
		}
		return result
	}
	if name == "pg_typeof" && args[0].Type == types.Unknown && args[0].Op == exec.Param {
		s.plan.ReusesParam = true
	} else if name == "pg_typeof" && args[0].Type == types.Unknown && args[0].Op == exec.Const {
		return s.plainCall(n, constant(f.Result, types.NewInt(int64(types.Unknown.OID))), inFrom)
	} else if name == "pg_typeof" && namedType(args[0]) != 0 {
		oid := constant(f.Result, types.NewInt(int64(namedType(args[0]))))
		return s.plainCall(n, &expr{Op: exec.Let, Slot: s.newSlot(), Type: f.Result, Args: []*expr{args[0], oid}}, inFrom)
	}
	call := s.call(f, args, n.Location)
	if strings.Contains(name, "_populate_record") {
		if !call.ReturnsSet() || !inFrom {
			return s.newRowOf(s.plainCall(n, call, inFrom), args[0].Domain)
		}
		s.uncheckedRows = call
	}
	return s.plainCall(n, call, inFrom)
}

// builtInName returns the name under which package builtin would have the function that a call names.
func builtInName(schema, name string, routines []*catalog.Routine) string {
	if schema == "" || schema == "pg_catalog" || schema == "public" && routines == nil {
		return name
	}
	return schema + "." + name
}

func (b *builder) checkArgumentNames(n *pg.FuncCall) {
	var names []string
	for _, arg := range n.Args {
		switch named := arg.GetNamedArgExpr(); {
		case named == nil && names != nil:
			b.fail(n.Location, sqlerr.SyntaxError, "positional argument cannot follow named argument")
		case named == nil:
		case slices.Contains(names, named.Name):
			b.fail(named.Location, sqlerr.SyntaxError, "argument name %q used more than once", named.Name)
		default:
			names = append(names, named.Name)
		}
	}
}

// namedType returns the domain or the table that PostgreSQL would give as an expression's type, or 0.
func namedType(e *expr) types.OID { return cmp.Or(e.Domain, e.Type.RowOf) }

// userCastCall binds the name of a domain or an enum that is used as a function, or returns nil.
func (s site) userCastCall(n *pg.FuncCall, routines []*catalog.Routine, args []*expr) *expr {
	oid := s.castTarget(n, s.Scope.FindCastType(s.split(Strings(n.Funcname), n.Location)), routines, args)
	if oid == 0 {
		return nil
	}
	if s.respelling() {
		s.noteBinding(BoundType, oid)
		s.spellCallee(n, oid, args)
	}
	s.inferDomain(args[0], oid)
	value := s.constrained(s.explicit(args[0], s.Scope.Type(oid), n.Location), oid)
	return collated(s.declaredAs(value, oid), s.castCollation(args[0], oid))
}

// castTarget returns the OID of the type that a call names, which may be nil, if the call is a cast to it; or else 0.
// As in PostgreSQL, the argument must be a literal, or have the type's representation already, or be converted by way
// of text, and only a routine that matches exactly comes first.
func (s site) castTarget(n *pg.FuncCall, object catalog.Object, routines []*catalog.Routine, args []*expr) types.OID {
	if object == nil || len(args) != 1 || len(n.Args) != 1 || n.FuncVariadic || n.Args[0].GetNamedArgExpr() != nil {
		return 0
	}
	matchesExactly := func(r *catalog.Routine) bool {
		m, ok := matchCall(r, n)
		return ok && m.argumentType(s.Scope, 0).Is(args[0].Type)
	}
	from := args[0].Type
	to := s.Scope.Type(object.Header().ID)
	isString := func(t *types.Type) bool { return t.Category == types.CategoryString }
	fits := from == types.Unknown || from.Is(to) || isString(from) || isString(to) && !from.Is(types.Record)
	if !fits || to.Is(types.Record) || slices.ContainsFunc(routines, matchesExactly) {
		return 0
	}
	return object.Header().ID
}

func (s site) plainCall(n *pg.FuncCall, call *expr, inFrom bool) *expr {
	if n.Over != nil || n.AggStar || n.AggDistinct || n.AggOrder != nil || n.AggFilter != nil {
		s.fail(n.Location, sqlerr.WrongObjectType, "%s is not an aggregate or a window function", Strings(n.Funcname)[len(n.Funcname)-1])
	} else if call.ReturnsSet() && !inFrom {
		return s.expansion(call, n)
	}
	return call
}

// passesArray reports whether a call has VARIADIC before an array whose elements it does not list.
func passesArray(n *pg.FuncCall) bool {
	return n.FuncVariadic && n.Args[len(n.Args)-1].GetAArrayExpr() == nil
}

// spread returns a call's arguments, with the elements of VARIADIC ARRAY[...] in its place.
func spread(n *pg.FuncCall) []*pg.Node {
	if !n.FuncVariadic || passesArray(n) {
		return n.Args
	}
	return slices.Concat(n.Args[:len(n.Args)-1], n.Args[len(n.Args)-1].GetAArrayExpr().Elements)
}

// parameterNames has those of the built-in functions that people call with names, and after "=" their defaults.
var parameterNames = map[string]string{
	"make_interval":          "years=0 months=0 weeks=0 days=0 hours=0 mins=0 secs=0",
	"make_date":              "year month day",
	"make_time":              "hour min sec",
	"make_timestamp":         "year month mday hour min sec",
	"make_timestamptz":       "year month mday hour min sec",
	"jsonb_set":              "jsonb_in path replacement create_if_missing=true",
	"jsonb_set_lax":          "jsonb_in path replacement create_if_missing=true null_value_treatment='use_json_null'",
	"jsonb_path_exists":      pathParameters,
	"jsonb_path_match":       pathParameters,
	"jsonb_path_query":       pathParameters,
	"jsonb_path_query_array": pathParameters,
	"jsonb_path_query_first": pathParameters,
	"jsonb_insert":           "jsonb_in path replacement insert_after=false",
}

const pathParameters = "target path vars='{}' silent=false"

// inPosition puts named arguments in their places, and defaults in the others. If it cannot, it returns args.
func (b *builder) inPosition(function string, args []*pg.Node) []*pg.Node {
	hasNames := slices.ContainsFunc(args, func(n *pg.Node) bool { return n.GetNamedArgExpr() != nil })
	if !hasNames && function != "make_interval" {
		return args
	}
	params := strings.Fields(parameterNames[function])
	if len(args) > len(params) {
		return args
	}
	placed := make([]*pg.Node, len(params))
	for i, arg := range args {
		if named := arg.GetNamedArgExpr(); named != nil {
			i = slices.IndexFunc(params, func(p string) bool { return strings.Split(p, "=")[0] == named.Name })
			arg = named.Arg
		}
		if i < 0 || placed[i] != nil {
			return args
		}
		placed[i] = arg
	}
	for i, param := range params {
		_, byDefault, hasDefault := strings.Cut(param, "=")
		if placed[i] == nil && !hasDefault {
			return args
		} else if placed[i] == nil {
			placed[i] = b.parseExpr(byDefault)
		}
	}
	return placed
}

// typeKeys gives the parameters of the placement functions the type of the named table's first key column,
// so that a driver can send them.
func (s site) typeKeys(function string, args []*expr) {
	keys := map[string]int{"regionfast.split_at": 1, "regionfast.unsplit_at": 1, "regionfast.set_home": 2}[function]
	if keys == 0 || len(args) <= keys || args[0].Op != exec.Const {
		return
	}
	id, err := s.Scope.OIDOf(types.RegClass, args[0].Value.Str())
	if table := tableByID(s.Scope, id); err == nil && table != nil && table.HasPrimaryKey() {
		for i := 1; i <= keys; i++ {
			if args[i].Type == types.Unknown {
				args[i] = s.implicit(args[i], table.Column(table.Primary.Keys[0].Column).Type.Base(), function)
			}
		}
	}
}

func (b *builder) builtinCall(name string, args ...*expr) *expr {
	f, err := builtin.Function(name, typesOf(args))
	b.check(nowhere, err)
	return b.call(f, args, nowhere)
}

// valueFunctionName returns "current_date" and the like.
func valueFunctionName(n *pg.SQLValueFunction) string {
	return strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(n.Op.String(), "SVFOP_"), "_N"))
}

func (s site) valueFunction(n *pg.SQLValueFunction) *expr {
	name := valueFunctionName(n)
	t := map[string]*types.Type{"current_date": types.Date, "current_timestamp": types.Timestamptz, "localtime": types.Time, "localtimestamp": types.Timestamp}[name]
	switch {
	case t != nil:
		if n.Typmod >= 0 {
			var err error
			t, err = t.WithModifiers([]int32{n.Typmod})
			s.check(n.Location, err)
		}
		return s.explicit(s.builtinCall("now"), t, n.Location)
	case name == "current_catalog":
		return s.builtinCall("current_database")
	case name == "current_schema", name == "session_user":
		return s.builtinCall(name)
	}
	s.refuse(name == "current_time", "time with time zone")
	return s.builtinCall("current_user")
}

// isUndefinedRecord reports whether a call is of a routine that RETURNS record and has no OUT parameters.
func isUndefinedRecord(call *expr) bool {
	return call.Routine != nil && call.Routine.Result == types.Record.OID && call.Type.Fields == nil
}
