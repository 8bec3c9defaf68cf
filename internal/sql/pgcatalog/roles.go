package pgcatalog

import (
	"slices"
	"strings"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// owner is the name of catalog.OwnerRole.
const owner = "admin"

// hidden stands for every password: verifiers are never shown, not even to superusers.
const hidden = "********"

func (s scope) roles() []*catalog.Role {
	return slices.DeleteFunc(catalog.All[*catalog.Role](s.Snapshot), func(r *catalog.Role) bool { return r.ID == catalog.Everybody })
}

func pgRoles(s scope, add func(fields)) {
	for _, r := range s.roles() {
		add(fields{"oid": r.ID, "rolname": r.Name, "rolsuper": r.Superuser, "rolcreaterole": r.Superuser, "rolcreatedb": r.Superuser,
			"rolcanlogin": r.Login, "rolinherit": true, "rolreplication": false, "rolbypassrls": false, "rolconnlimit": -1, "rolpassword": hidden})
	}
}

func pgUser(s scope, add func(fields)) {
	for _, r := range s.roles() {
		if r.Login {
			add(fields{"usesysid": r.ID, "usename": r.Name, "usesuper": r.Superuser, "usecreatedb": r.Superuser, "userepl": false, "usebypassrls": false, "passwd": hidden})
		}
	}
}

func pgAuthMembers(s scope, add func(fields)) {
	for _, r := range s.roles() {
		for _, group := range r.MemberOf {
			add(fields{"roleid": group, "member": r.ID, "grantor": catalog.OwnerRole})
		}
	}
}

// grants calls visit with the owner, and with every other role that has been granted something on t.
func (s scope) grants(t *catalog.Table, visit func(*catalog.Role, []access.Privilege)) {
	of := func(r *catalog.Role, held catalog.Privileges) {
		if held != 0 {
			visit(r, slices.DeleteFunc(slices.Clone(access.Privileges), func(p access.Privilege) bool { return held&p.Bit == 0 }))
		}
	}
	of(s.Role(owner), access.All(t))
	for _, r := range catalog.All[*catalog.Role](s.Snapshot) {
		of(r, choose(r.ID == catalog.OwnerRole, 0, r.Grants[t.ID]))
	}
}

// acl is pg_class.relacl, which is NULL if only the owner has privileges.
func (s scope) acl(t *catalog.Table) any {
	var items []string
	s.grants(t, func(r *catalog.Role, privileges []access.Privilege) {
		item := choose(r.ID == catalog.Everybody, "", catalog.Quote(r.Name)) + "="
		for _, p := range privileges {
			item += p.Letter
		}
		items = append(items, item+"/"+owner)
	})
	return when(len(items) > 1, items)
}

func tablePrivileges(s scope, add func(fields)) {
	for _, t := range s.relations(catalog.Stored, catalog.View) {
		s.grants(t, func(r *catalog.Role, privileges []access.Privilege) {
			for _, p := range privileges {
				add(s.ofTable(t, fields{"grantor": owner, "grantee": choose(r.ID == catalog.Everybody, "PUBLIC", r.Name),
					"privilege_type": strings.ToUpper(p.Name), "is_grantable": yesNo(r.Superuser), "with_hierarchy": yesNo(p.Bit == access.Select)}))
			}
		})
	}
}

func init() {
	lookup("acldefault", types.ACLItem.Array(), func(_ scope, a args) any {
		letters := map[string]string{"r": "arwdDxt", "s": "rwU", "n": "UC", "d": "CTc", "t": "C", "f": "X", "T": "U"}[a[0].Str()]
		return choose(letters == "", []string{}, []string{owner + "=" + letters + "/" + owner})
	}, "char oid")

	for _, kind := range []string{"table", "sequence", "any_column"} {
		inquiry("has_"+kind+"_privilege", types.RegClass, func(s scope, role *catalog.Role, id catalog.ID, privilege string) bool {
			return s.table(id) != nil && access.Held(s.Snapshot, role, s.table(id))&access.Named(privilege) != 0
		})
	}
	mayUse := func(_ scope, role *catalog.Role, _ catalog.ID, privilege string) bool {
		return role.Superuser || privilege == "usage" || privilege == "connect"
	}
	inquiry("has_schema_privilege", types.RegNamespace, mayUse)
	inquiry("has_type_privilege", types.RegType, mayUse)
	inquiry("has_database_privilege", nil, mayUse)
	inquiry("pg_has_role", types.RegRole, func(s scope, role *catalog.Role, id catalog.ID, _ string) bool {
		return role.Superuser || slices.ContainsFunc(slices.Collect(access.Memberships(s.Snapshot, role)), func(r *catalog.Role) bool { return r.ID == id })
	})
}

// inquiry registers name([role,] object, privileges), where the role and the object are names or OIDs.
// An object's name is looked up as a kind, unless that is nil.
func inquiry(name string, kind *types.Type, holds func(scope, *catalog.Role, catalog.ID, string) bool) {
	eval := func(env *types.Env, a []types.Value) (_ types.Value, err error) {
		s := scopeOf(env)
		who := types.NewString(catalog.ViewerOf(env).User())
		if len(a) == 3 {
			who, a = a[0], a[1:]
		}
		role := choose(who.Kind() == types.KindInt, catalog.Get[*catalog.Role](s.Snapshot, catalog.ID(who.Int())), s.Role(who.Str()))
		if role == nil {
			return types.Null, sqlerr.New(sqlerr.UndefinedObject, "role %q does not exist", who.Str())
		}
		id := catalog.ID(a[0].Int())
		if a[0].Kind() != types.KindInt && kind != nil {
			id, err = s.OIDOf(kind, a[0].Str())
		}
		return types.NewBool(slices.ContainsFunc(strings.Split(strings.ToLower(a[1].Str()), ","), func(privilege string) bool {
			return holds(s, role, id, strings.TrimSpace(privilege))
		})), err
	}
	for _, who := range [][]*types.Type{nil, {types.Name}, {types.Oid}} {
		for _, object := range []*types.Type{types.Text, types.Oid} {
			builtin.Register(builtin.Func{Name: name, Args: append(slices.Clone(who), object, types.Text), Result: types.Bool, Volatility: builtin.Stable, Eval: eval})
		}
	}
}
