package pgcatalog

import (
	"cmp"
	"slices"
	"strings"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is the functions that ask about privileges, such as has_table_privilege.

// question is whether a role has one privilege on an object.
type question struct {
	role      *catalog.Role
	object    catalog.ID
	privilege string
	toGrant   bool // WITH GRANT OPTION, or WITH ADMIN OPTION
}

func init() {
	const onColumns = "select insert update references"
	inquiry("has_table_privilege", types.RegClass, onColumns+" delete truncate trigger", scope.mayUseTable)
	inquiry("has_any_column_privilege", types.RegClass, onColumns, scope.mayUseTable)
	inquiry("has_sequence_privilege", types.RegClass, "select update usage", scope.mayUseSequence)
	inquiry("has_function_privilege", types.RegProcedure, "execute", scope.mayCall)
	inquiry("has_schema_privilege", types.RegNamespace, "usage create", scope.mayUseSchema)
	inquiry("has_type_privilege", types.RegType, "usage", scope.mayUseType)
	inquiry("has_database_privilege", nil, "connect create temporary temp", scope.mayUseDatabase)
	inquiry("pg_has_role", types.RegRole, "member usage", scope.isMember)
	registerColumnInquiries()
}

// answer is for an object that exists. Only its owner may grant anything on it.
func (s scope) answer(q question, object catalog.Object) types.Value {
	if q.toGrant {
		return types.NewBool(access.CheckOwner(s.Snapshot, q.role, object) == nil)
	}
	return types.NewBool(access.Held(s.Snapshot, q.role, object)&access.Named(q.privilege) != 0 || q.role.Superuser)
}

func (s scope) mayUseTable(q question) (types.Value, error) {
	if t := s.table(q.object); t != nil {
		return s.answer(q, t), nil
	} else if _, index := s.Index(q.object); index != nil {
		return types.NewBool(q.role.Superuser), nil
	}
	return types.Null, nil
}

func (s scope) mayUseSequence(q question) (types.Value, error) {
	if t := s.table(q.object); t != nil && t.Kind != catalog.Sequence {
		return types.Null, sqlerr.New(sqlerr.WrongObjectType, "%q is not a sequence", t.Name)
	}
	return s.mayUseTable(q)
}

func (s scope) mayCall(q question) (types.Value, error) {
	if r := catalog.Get[*catalog.Routine](s.Snapshot, q.object); r != nil {
		return s.answer(q, r), nil
	} else if _, builtIn := s.NameOf(types.RegProc, q.object); builtIn || q.role.Superuser {
		return types.NewBool(q.role.Superuser || !q.toGrant), nil
	}
	return types.Null, nil
}

func (s scope) mayUseSchema(q question) (types.Value, error) {
	schema := catalog.Get[*catalog.Schema](s.Snapshot, q.object)
	switch {
	case q.role.Superuser:
		return types.NewBool(true), nil
	case schema == nil:
		return types.Null, nil
	case schema.Name != s.Temp || q.toGrant:
		return s.answer(q, schema), nil
	case q.privilege == "usage":
		return types.NewBool(true), nil
	}
	return s.mayUseDatabase(question{role: q.role, object: s.DatabaseID, privilege: "temporary"})
}

func (s scope) mayUseDatabase(q question) (types.Value, error) {
	if database := catalog.Get[*catalog.Database](s.Snapshot, q.object); database != nil {
		return s.answer(q, database), nil
	} else if q.role.Superuser {
		return types.NewBool(true), nil
	}
	return types.Null, nil
}

// mayUseType answers for types, which every role may use.
func (s scope) mayUseType(q question) (types.Value, error) {
	return types.NewBool(q.role.Superuser || !q.toGrant), nil
}

// askedObject finds an object by its name, as a kind or, if that is nil, as a database.
func (s scope) askedObject(kind *types.Type, name string) (catalog.ID, error) {
	if kind != nil {
		return s.OIDOf(kind, choose(kind == types.RegNamespace, catalog.QuoteAlways(name), name))
	} else if database := s.Database(name); database != nil {
		return database.ID, nil
	}
	return 0, sqlerr.New(sqlerr.InvalidCatalogName, "database %q does not exist", name)
}

func (s scope) isMember(q question) (types.Value, error) {
	found := q.role.Superuser
	for r := range access.Memberships(s.Snapshot, q.role) {
		found = found || r.ID == q.object && !q.toGrant
	}
	return types.NewBool(found), nil
}

// askedRole finds a role by its name or OID. An OID that no role has stands for one with only what PUBLIC has.
func (s scope) askedRole(who types.Value) (*catalog.Role, error) {
	everybody := catalog.Get[*catalog.Role](s.Snapshot, catalog.Everybody)
	if who.Kind() == types.KindInt {
		return cmp.Or(catalog.Get[*catalog.Role](s.Snapshot, catalog.ID(who.Int())), everybody), nil
	} else if who.Str() == "public" {
		return everybody, nil
	} else if role := s.Role(who.Str()); role != nil {
		return role, nil
	}
	return nil, sqlerr.New(sqlerr.UndefinedObject, "role %q does not exist", who.Str())
}

// inquiry registers name([role,] object, privileges), where the role and the object are names or OIDs. An object's name
// is looked up by askedObject. known lists the privileges that it has.
func inquiry(name string, kind *types.Type, known string, ask func(scope, question) (types.Value, error)) {
	privileges := strings.Fields(known)
	eval := func(env *types.Env, a []types.Value) (found types.Value, err error) {
		s := scopeOf(env)
		who := types.NewString(catalog.ViewerOf(env).User())
		if len(a) == 3 {
			who = a[0]
			a = a[1:]
		}
		q := question{object: catalog.ID(a[0].Int())}
		q.role, err = s.askedRole(who)
		if err == nil && a[0].Kind() != types.KindInt {
			q.object, err = s.askedObject(kind, a[0].Str())
		}
		if err != nil {
			return types.Null, err
		}
		if s.IsElsewhere(q.object) {
			return types.Null, nil
		}
		for text := range strings.SplitSeq(a[1].Str(), ",") {
			text = strings.TrimSpace(text)
			q.privilege, q.toGrant = strings.CutSuffix(strings.ToLower(text), " with grant option")
			if kind == types.RegRole && !q.toGrant {
				q.privilege, q.toGrant = strings.CutSuffix(q.privilege, " with admin option")
			}
			if !slices.Contains(privileges, q.privilege) {
				return types.Null, sqlerr.New(sqlerr.InvalidParameterValue, "unrecognized privilege type: %.100q", text)
			}
			if err := env.Context.Err(); err != nil { // the list may be long
				return types.Null, err
			}
			if found.IsNull() || !found.Bool() {
				if found, err = ask(s, q); err != nil {
					return types.Null, err
				}
			}
		}
		return found, nil
	}
	for _, who := range [][]*types.Type{nil, {types.Name}, {types.Oid}} {
		for _, object := range []*types.Type{types.Text, types.Oid} {
			builtin.Register(builtin.Func{Name: name, Args: append(slices.Clone(who), object, types.Text),
				Result: types.Bool, Volatility: builtin.Stable, Eval: eval})
		}
	}
}

// registerColumnInquiries makes has_column_privilege out of each has_any_column_privilege, since privileges are
// granted only on whole tables. The column, a name or a number, comes before the last argument.
func registerColumnInquiries() {
	for _, onTable := range builtin.Overloads("has_any_column_privilege") {
		at := len(onTable.Args) - 1
		eval := func(env *types.Env, a []types.Value) (types.Value, error) {
			exists, err := scopeOf(env).hasColumn(a[at-1], a[at])
			if !exists {
				return types.Null, err
			}
			return onTable.Eval(env, slices.Concat(a[:at], a[at+1:]))
		}
		for _, column := range []*types.Type{types.Text, types.Int2} {
			builtin.Register(builtin.Func{Name: "has_column_privilege", Result: types.Bool, Volatility: builtin.Stable,
				Args: slices.Insert(slices.Clone(onTable.Args), at, column), Eval: eval})
		}
	}
}

// hasColumn takes a name or a number for each. Only a name that is unknown is an error.
func (s scope) hasColumn(table, column types.Value) (_ bool, err error) {
	id := catalog.ID(table.Int())
	if table.Kind() != types.KindInt {
		id, err = s.OIDOf(types.RegClass, table.Str())
	}
	switch t := s.table(id); {
	case err != nil || t == nil || s.IsElsewhere(id):
		return false, err
	case column.Kind() == types.KindInt:
		return column.Int() > 0 && t.Column(row.Column(column.Int())) != nil, nil
	case t.Named(column.Str()) < 0:
		return false, sqlerr.New(sqlerr.UndefinedColumn, "column %q of relation %q does not exist", column.Str(), t.Name)
	}
	return true, nil
}
