package pgcatalog

import (
	"slices"
	"strings"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// hidden stands for every password: verifiers are never shown, not even to superusers.
const hidden = "********"

func (s scope) roles() []*catalog.Role {
	return slices.DeleteFunc(catalog.All[*catalog.Role](s.Snapshot), func(r *catalog.Role) bool { return r.ID == catalog.Everybody })
}

func pgRoles(s scope, add func(fields)) {
	for _, r := range s.roles() {
		row := roleRow(r, hidden)
		row["rolconfig"] = roleConfig(r, 0)
		add(row)
	}
}

func roleRow(r *catalog.Role, password any) fields {
	limit := -1
	if r.ConnectionLimit != nil {
		limit = *r.ConnectionLimit
	}
	return fields{"oid": r.ID, "rolname": r.Name, "rolsuper": r.Superuser, "rolcreaterole": r.Superuser,
		"rolcreatedb": r.Superuser || r.CreateDB, "rolcanlogin": r.Login, "rolinherit": true,
		"rolreplication": r.Replication || r.ID == catalog.OwnerRole,
		"rolbypassrls":   r.BypassRLS, "rolconnlimit": limit, "rolpassword": password, "rolvaliduntil": validUntil(r)}
}

func validUntil(r *catalog.Role) any {
	if r.ValidUntil == nil {
		return nil
	}
	return *r.ValidUntil
}

// roleConfig is what a role's sessions start with in one database, or with zero in all.
func roleConfig(r *catalog.Role, database catalog.ID) any {
	var config []string
	for _, setting := range r.Settings {
		if setting.Database == database {
			config = append(config, setting.Name+"="+setting.Value)
		}
	}
	return when(config != nil, config)
}

func pgDBRoleSetting(s scope, add func(fields)) {
	databases := []catalog.ID{0}
	for _, database := range catalog.All[*catalog.Database](s.Snapshot) {
		databases = append(databases, database.ID)
	}
	for _, r := range catalog.All[*catalog.Role](s.Snapshot) {
		role := choose(r.ID == catalog.Everybody, 0, r.ID)
		for _, database := range databases {
			if config := roleConfig(r, database); config != nil {
				add(fields{"setdatabase": database, "setrole": role, "setconfig": config})
			}
		}
	}
}

// authIDs is pg_authid. Its passwords are NULL, since pg_dumpall would make a password of any text that stood for
// one. The warning, which pg_dumpall prints, says that the dump lacks them.
func (t *table) authIDs(env *types.Env, emit func([]types.Value) error) error {
	roles := scopeOf(env).roles()
	if slices.ContainsFunc(roles, func(r *catalog.Role) bool { return r.Password != "" }) {
		catalog.ViewerOf(env).Warn("pg_authid does not show passwords, so a dump of the roles has none")
	}
	for _, r := range roles {
		if err := emit(t.row(roleRow(r, nil))); err != nil {
			return err
		}
	}
	return nil
}

func pgUser(s scope, add func(fields)) {
	for _, r := range s.roles() {
		if r.Login {
			add(fields{"usesysid": r.ID, "usename": r.Name, "usesuper": r.Superuser,
				"usecreatedb": r.Superuser || r.CreateDB,
				"userepl":     r.Replication, "usebypassrls": r.BypassRLS, "passwd": hidden, "valuntil": validUntil(r),
				"useconfig": roleConfig(r, 0)})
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

func (s scope) roleName(id catalog.ID) string {
	if role := catalog.Get[*catalog.Role](s.Snapshot, id); role != nil {
		return role.Name
	}
	return "unknown (OID=" + itoa(id) + ")"
}

func (s scope) ownerName(object catalog.Object) string { return s.roleName(object.Header().OwnerID()) }

func privilegesIn(set catalog.Privileges) []access.Privilege {
	return slices.DeleteFunc(slices.Clone(access.Privileges), func(p access.Privilege) bool { return set&p.Bit == 0 })
}

// aclItem spells what one role holds. The grantor is always the owner, as it is in PostgreSQL when a superuser grants.
func (s scope) aclItem(grantee catalog.ID, letters string, owner catalog.ID) string {
	name := choose(grantee == catalog.Everybody || grantee == 0, "", s.aclName(grantee))
	return name + "=" + letters + "/" + s.aclName(owner)
}

// aclName spells a role in an aclitem, and one that is not there by its number.
func (s scope) aclName(id catalog.ID) string {
	if role := catalog.Get[*catalog.Role](s.Snapshot, id); role != nil {
		return catalog.Quote(role.Name)
	}
	return itoa(id)
}

// aclOf lists what every role holds, the owner first.
func (s scope) aclOf(owner catalog.ID, holds func(*catalog.Role) catalog.Privileges) []string {
	items := []string{}
	for _, r := range catalog.All[*catalog.Role](s.Snapshot) {
		letters := ""
		for _, p := range privilegesIn(holds(r)) {
			letters += p.Letter
		}
		if letters != "" {
			items = slices.Insert(items, choose(r.ID == owner, 0, len(items)), s.aclItem(r.ID, letters, owner))
		}
	}
	return items
}

// acl is a column such as pg_class.relacl, which is NULL if every role holds just what acldefault says.
func (s scope) acl(object catalog.Object) any {
	schema, isSchema := object.(*catalog.Schema)
	changed := isSchema && !schema.Private && !catalog.IsSystem(schema)
	items := s.aclOf(object.Header().OwnerID(), func(r *catalog.Role) catalog.Privileges {
		changed = changed || access.Direct(r, object) != access.Initial(r, object)
		return access.Direct(r, object)
	})
	return when(changed, items)
}

func pgDefaultACL(s scope, add func(fields)) {
	for _, creator := range s.roles() {
		var listed []catalog.DefaultScope
		for _, d := range access.Defaults(s.Snapshot, creator) {
			if d.Database != s.DatabaseID || slices.Contains(listed, d.DefaultScope) {
				continue
			}
			listed = append(listed, d.DefaultScope)
			items := s.aclOf(creator.ID, func(r *catalog.Role) catalog.Privileges {
				return access.ByDefault(creator, d.DefaultScope, r.ID)
			})
			add(fields{"oid": derivedOID(creator.ID, len(listed)), "defaclrole": creator.ID, "defaclacl": items,
				"defaclnamespace": d.Schema, "defaclobjtype": string(rune(d.Kind))})
		}
	}
}

func tablePrivileges(s scope, add func(fields)) { tableGrants(s, true, add) }

func roleTableGrants(s scope, add func(fields)) { tableGrants(s, false, add) }

// tableGrants lists what the role's memberships have granted or been granted, and perhaps what PUBLIC has.
func tableGrants(s scope, withPublic bool, add func(fields)) {
	var own []*catalog.Role
	if user := s.user(); user != nil {
		own = slices.Collect(access.Memberships(s.Snapshot, user))
	}
	for _, t := range s.unmaterialized(catalog.Stored, catalog.View) {
		owns := s.owns(t)
		for _, r := range catalog.All[*catalog.Role](s.Snapshot) {
			if !owns && !choose(r.ID == catalog.Everybody, withPublic, slices.Contains(own, r)) {
				continue
			}
			for _, p := range privilegesIn(access.Direct(r, t)) {
				grantee := choose(r.ID == catalog.Everybody, "PUBLIC", r.Name)
				add(s.ofTable(t, fields{"grantor": s.ownerName(t), "grantee": grantee,
					"privilege_type": strings.ToUpper(p.Name), "is_grantable": yesNo(r.Superuser),
					"with_hierarchy": yesNo(p.Bit == access.Select)}))
			}
		}
	}
}

// aclDefault is what a NULL ACL stands for, on a kind of object with some owner.
func aclDefault(s scope, a args) (any, error) {
	rights, ok := initialRights[a[0].Str()]
	if !ok {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, "unrecognized objtype abbreviation: %s", a[0].Str())
	}
	owner := a.oid(1)
	items := []string{}
	if rights.everybody != "" {
		items = append(items, s.aclItem(catalog.Everybody, rights.everybody, owner))
	}
	if rights.owner != "" {
		items = append(items, s.aclItem(owner, rights.owner, owner))
	}
	return items, nil
}

// initialRights has what PostgreSQL grants on a new object, by the letter of its kind.
var initialRights = map[string]struct{ everybody, owner string }{
	"c": {}, "r": {"", "arwdDxt"}, "s": {"", "rwU"}, "d": {"Tc", "CTc"}, "f": {"X", "X"}, "l": {"U", "U"}, "L": {"", "rw"},
	"n": {"", "UC"}, "p": {"", "sA"}, "t": {"", "C"}, "F": {"", "U"}, "S": {"", "U"}, "T": {"U", "U"},
}

func init() {
	define("acldefault", types.ACLItem.Array(), aclDefault, "char oid")
}
