package pgcatalog

import (
	"cmp"
	"slices"
	"strings"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// args are a call's arguments. One that the overload lacks is NULL, which reads as zero.
type args []types.Value

func (a args) at(i int) types.Value {
	if i < len(a) {
		return a[i]
	}
	return types.Null
}

func (a args) oid(i int) types.OID { return types.OID(a.at(i).Int()) }

// unusedOID names nothing.
const unusedOID = 1<<32 - 2

// define registers a strict function. A signature is the names of its arguments' types. The body never gets the OID of
// another database's object as its first argument.
func define(name string, result *types.Type, body func(scope, args) (any, error), signatures ...string) {
	for _, signature := range signatures {
		f := builtin.Func{Name: name, Result: result, Volatility: builtin.Stable, CalledOnNull: name == "format_type"}
		for _, typeName := range strings.Fields(signature) {
			f.Args = append(f.Args, types.ByName(typeName))
		}
		takesObject := len(f.Args) > 0 && (f.Args[0] == types.Oid || f.Args[0] == types.RegClass) && name != "pg_get_userbyid"
		f.Eval = func(env *types.Env, values []types.Value) (types.Value, error) {
			s := scopeOf(env)
			if takesObject && s.IsElsewhere(args(values).oid(0)) {
				values = append([]types.Value{types.NewInt(unusedOID)}, values[1:]...)
			}
			content, err := body(s, values)
			return toValue(content), err
		}
		builtin.Register(f)
	}
}

// lookup is define for a function that cannot fail.
func lookup(name string, result *types.Type, body func(scope, args) any, signatures ...string) {
	define(name, result, func(s scope, a args) (any, error) { return body(s, a), nil }, signatures...)
}

func constant(name string, result *types.Type, content any, signatures ...string) {
	lookup(name, result, func(scope, args) any { return content }, signatures...)
}

func init() {
	lookup("format_type", types.Text, formatType, "oid int4")
	lookup("pg_get_expr", types.Text, getExpr, "pg_node_tree oid", "pg_node_tree oid bool")
	lookup("pg_get_indexdef", types.Text, getIndexDef, "oid", "oid int4 bool")
	lookup("pg_get_constraintdef", types.Text, getConstraintDef, "oid", "oid bool")
	lookup("pg_get_viewdef", types.Text, getViewDef, "oid", "oid bool", "oid int4")
	define("pg_get_viewdef", types.Text, byName(getViewDef), "text", "text bool")
	define("pg_get_serial_sequence", types.Text, getSerialSequence, "text text")
	lookup("pg_get_userbyid", types.Name, getUserByID, "oid")
	lookup("pg_table_is_visible", types.Bool, tableIsVisible, "oid")
	lookup("pg_type_is_visible", types.Bool, typeIsVisible, "oid")
	lookup("obj_description", types.Text, func(s scope, a args) any { return s.comment(a.oid(0), 0) }, "oid", "oid name")
	lookup("col_description", types.Text, func(s scope, a args) any { return s.comment(a.oid(0), row.Column(a[1].Int())) }, "oid int4")
	lookup("shobj_description", types.Text, func(s scope, a args) any { return s.comment(a.oid(0), 0) }, "oid name")
	lookup("pg_encoding_to_char", types.Name, func(_ scope, a args) any { return choose(a[0].Int() == utf8Encoding, "UTF8", "") }, "int4")
	for _, kind := range []*types.Type{types.RegClass, types.RegType, types.RegNamespace, types.RegRole, types.RegProc, types.RegProcedure} {
		builtin.Register(builtin.Func{Name: "to_" + kind.Name, Args: []*types.Type{types.Text}, Result: kind, Volatility: builtin.Stable,
			Eval: func(env *types.Env, a []types.Value) (types.Value, error) {
				oid, err := kind.Parse(env, a[0].Str())
				return choose(err == nil, oid, types.Null), nil
			}})
	}

	lookup("pg_char_to_encoding", types.Int4, func(_ scope, a args) any { return choose(strings.EqualFold(a[0].Str(), "UTF8"), utf8Encoding, -1) }, "name")
	lookup("oidvectortypes", types.Text, oidVectorTypes, "oidvector")
	constant("pg_jit_available", types.Bool, false, "")
	lookup("row_security_active", types.Bool, rowSecurityActive, "oid")
	define("row_security_active", types.Bool, byName(rowSecurityActive), "text")
	constant("pg_is_in_recovery", types.Bool, false, "")
	constant("getdatabaseencoding", types.Name, "UTF8", "")
	lookup("pg_my_temp_schema", types.Oid, func(s scope, _ args) any { return cmp.Or(s.Schema(s.DatabaseID, s.Temp), &catalog.Schema{}).ID }, "")
	lookup("pg_is_other_temp_schema", types.Bool, func(s scope, a args) any { return s.temporary(a.oid(0)) && s.schemaName(a.oid(0)) != s.Temp }, "oid")
	constant("pg_tablespace_location", types.Text, "", "oid")
	for _, kind := range []string{"collation", "operator", "opclass", "opfamily", "statistics_obj"} {
		constant("pg_"+kind+"_is_visible", types.Bool, true, "oid")
	}
	// These describe objects of which there are none, and PostgreSQL answers NULL for an unknown OID.
	for _, name := range []string{"ruledef", "statisticsobjdef", "statisticsobjdef_columns"} {
		constant("pg_get_"+name, types.Text, nil, "oid", "oid bool")
	}

	builtin.Register(
		noRows("pg_options_to_table", types.Text.Array(), types.Field{Name: "option_name", Type: types.Text}, types.Field{Name: "option_value", Type: types.Text}),
		builtin.Func{Name: "information_schema._pg_expandarray", Args: []*types.Type{types.AnyArray}, Result: types.Record, Rows: expandArray, Bind: func(f *builtin.Func) error {
			f.Columns = []types.Field{{Name: "x", Type: f.Args[0].Elem}, {Name: "n", Type: types.Int4}}
			f.Result = types.NewRecord(f.Columns)
			return nil
		}},
	)
}

// noRows declares a function that lists storage options, which no relation has.
func noRows(name string, arg *types.Type, columns ...types.Field) builtin.Func {
	return builtin.Func{Name: name, Args: []*types.Type{arg}, Columns: columns, Result: choose(len(columns) == 1, columns[0].Type, types.NewRecord(columns)),
		Rows: func(env *types.Env, _ []types.Value) (builtin.Next, error) {
			return expandArray(env, []types.Value{types.Null})
		}}
}

func expandArray(_ *types.Env, a []types.Value) (builtin.Next, error) {
	elements := a[0].List()
	n := 0
	return func() ([]types.Value, error) {
		n++
		if n > len(elements) {
			return nil, nil
		}
		return []types.Value{elements[n-1], types.NewInt(int64(n))}, nil
	}, nil
}

// byName adapts a function whose first argument is a relation's OID to take its name.
func byName(body func(scope, args) any) func(scope, args) (any, error) {
	return func(s scope, a args) (any, error) {
		oid, err := s.OIDOf(types.RegClass, a[0].Str())
		if err != nil {
			return nil, err
		}
		return body(s, append(args{toValue(oid)}, a[1:]...)), nil
	}
}

func formatType(s scope, a args) any {
	modifier := choose(a[1].IsNull(), -1, int32(a[1].Int()))
	return when(!a[0].IsNull(), s.typeName(a.oid(0), modifier, !a[1].IsNull()))
}

func oidVectorTypes(s scope, a args) any {
	var names []string
	for _, oid := range a[0].List() {
		names = append(names, s.typeName(types.OID(oid.Int()), -1, false))
	}
	return strings.Join(names, ", ")
}

// getExpr has little to do, because a pg_node_tree here is SQL already.
func getExpr(_ scope, a args) any {
	if a.at(2).Bool() {
		return withoutBrackets(a[0].Str())
	}
	return a[0].Str()
}

func getIndexDef(s scope, a args) any {
	t, x := s.Index(a.oid(0))
	switch n := int(a.at(1).Int()); {
	case x == nil:
		return nil
	case n == 0:
		return s.indexDefinition(t, x, a.at(2).Bool())
	case n < 0 || n > len(indexColumns(x)):
		return ""
	case n > len(x.Keys):
		return quote(t.Column(indexColumns(x)[n-1]).Name)
	default:
		return s.indexKey(t, x.Keys[n-1], true)
	}
}

func getConstraintDef(s scope, a args) any {
	for _, c := range s.constraints() {
		if c.id == a.oid(0) {
			return s.constraintDefinition(c, a.at(1).Bool())
		}
	}
	if _, x := s.trigger(a.oid(0)); x != nil && x.Constraint {
		return "TRIGGER" + choose(x.Deferrable, " DEFERRABLE", "") + choose(x.Deferred, " INITIALLY DEFERRED", "")
	}
	return nil
}

func getViewDef(s scope, a args) any {
	if t := s.table(a.oid(0)); t != nil && t.View != nil {
		return s.viewDefinition(t)
	}
	return nil
}

func getSerialSequence(s scope, a args) (any, error) {
	oid, err := s.OIDOf(types.RegClass, a[0].Str())
	if err != nil {
		return nil, err
	}
	t := s.table(oid)
	if t == nil || t.Named(a[1].Str()) < 0 {
		return nil, sqlerr.New(sqlerr.UndefinedColumn, "column %q of relation %q does not exist", a[1].Str(), a[0].Str())
	}
	for _, q := range s.relations(catalog.Sequence) {
		if q.Sequence.OwnerTable == t.ID && q.Sequence.OwnerColumn == t.Columns[t.Named(a[1].Str())].ID {
			return s.fullName(q), nil
		}
	}
	return nil, nil
}

func getUserByID(s scope, a args) any { return s.roleName(a.oid(0)) }

func tableIsVisible(s scope, a args) any {
	if _, x := s.Index(a.oid(0)); x != nil {
		_, found := s.FindRelation("", x.Name)
		return found == x
	}
	if t := s.table(a.oid(0)); t != nil {
		return s.visible(t)
	}
	return nil
}

func typeIsVisible(s scope, a args) any {
	if s.Type(a.oid(0)) == nil {
		return nil
	}
	return slices.ContainsFunc(s.Schemas(true), func(schema *catalog.Schema) bool { return schema.ID == s.schemaOfType(a.oid(0)) })
}

// comment needs no class, since an ID names only one object of any kind.
func (s scope) comment(id catalog.ID, column row.Column) any {
	if _, x := s.Index(id); x != nil && column == 0 {
		return orNull(x.Comment)
	}
	if t := s.table(id); t != nil && column != 0 {
		return orNull(cmp.Or(t.Column(column), &catalog.Column{}).Comment)
	}
	if object := catalog.Get[catalog.Object](s.Snapshot, id); object != nil && column == 0 {
		return orNull(object.Header().Comment)
	}
	for _, t := range s.relations(catalog.Stored, catalog.View) {
		if i := slices.IndexFunc(t.Triggers, func(x *catalog.Trigger) bool { return x.ID == id }); i >= 0 {
			return orNull(t.Triggers[i].Comment)
		} else if comment, ok := t.ConstraintComments[id]; ok {
			return orNull(comment)
		}
	}
	for _, available := range catalog.AvailableExtensions {
		if available.ID == id {
			return orNull(cmp.Or(Extension(s.Scope, available), new(catalog.Extension)).Comment)
		}
	}
	return nil
}
