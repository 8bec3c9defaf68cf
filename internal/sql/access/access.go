// Package access decides who may do what: roles, their passwords, GRANT and REVOKE.
//
// The model is PostgreSQL 15's, without grant options and privileges on columns. A superuser may do anything, and
// nobody else may change roles. An object may be changed by its owner, and by the members of that role. Beyond that, a
// role may do to a database, a schema, a relation or a routine what it, a role that it is a member of, or PUBLIC holds
// on it. An owner starts with every privilege. PUBLIC starts with EXECUTE, CONNECT and TEMPORARY, and with USAGE on the
// schema public. All else must be granted:
//
//	CREATE ROLE teller LOGIN PASSWORD '...';
//	GRANT SELECT, INSERT ON entries TO teller;   -- it can add entries, but never change them
//
// Roles are part of the catalog, so a transaction has the privileges that hold at its timestamp.
package access

import (
	"iter"
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// The privileges. They are stored, so their values must not change.
const (
	Insert catalog.Privileges = 1 << iota
	Select
	Update
	Delete
	Truncate
	References
	Trigger
	Usage   // of a sequence or a schema
	Execute // of a routine
	Create  // in a schema or a database
	Temporary
	Connect
)

// Privilege is one privilege, as SQL and as an ACL spell it.
type Privilege struct {
	Bit    catalog.Privileges
	Name   string
	Letter string
}

// Privileges lists them in PostgreSQL's order.
var Privileges = []Privilege{
	{Insert, "insert", "a"}, {Select, "select", "r"}, {Update, "update", "w"}, {Delete, "delete", "d"},
	{Truncate, "truncate", "D"}, {References, "references", "x"}, {Trigger, "trigger", "t"}, {Usage, "usage", "U"},
	{Execute, "execute", "X"}, {Create, "create", "C"}, {Temporary, "temporary", "T"}, {Connect, "connect", "c"},
}

// Named returns the privilege with a name in lower case, or 0.
func Named(name string) catalog.Privileges {
	if name == "temp" {
		return Temporary
	}
	for _, p := range Privileges {
		if p.Name == name {
			return p.Bit
		}
	}
	return 0
}

// The kinds of object that have privileges, as pg_default_acl spells them.
const (
	kindTable    = 'r' // or a view
	kindSequence = 'S'
	kindRoutine  = 'f'
	kindSchema   = 'n'
	kindDatabase = 'd'
)

// kindOf returns 0 for an object that has no privileges.
func kindOf(object catalog.Object) byte {
	switch o := object.(type) {
	case *catalog.Routine:
		return kindRoutine
	case *catalog.Schema:
		return kindSchema
	case *catalog.Database:
		return kindDatabase
	case *catalog.Table:
		if o.Kind == catalog.Sequence {
			return kindSequence
		}
		if !o.IsType() && o.Policy == nil {
			return kindTable
		}
	}
	return 0
}

// allOn returns the privileges that there are on a kind of object.
func allOn(kind byte) catalog.Privileges {
	switch kind {
	case kindTable:
		return Insert | Select | Update | Delete | Truncate | References | Trigger
	case kindSequence:
		return Select | Update | Usage
	case kindRoutine:
		return Execute
	case kindSchema:
		return Usage | Create
	case kindDatabase:
		return Create | Temporary | Connect
	}
	return 0
}

// ungranted returns what a role holds on a kind of object before any GRANT or REVOKE.
func ungranted(role catalog.ID, kind byte, owner catalog.ID) catalog.Privileges {
	switch role {
	case owner:
		return allOn(kind)
	case catalog.Everybody:
		return allOn(kind) & (Execute | Temporary | Connect)
	}
	return 0
}

// Initial returns what a role holds on an object before any GRANT or REVOKE.
func Initial(role *catalog.Role, object catalog.Object) catalog.Privileges {
	if schema, ok := object.(*catalog.Schema); ok && !schema.Private && role.ID == catalog.Everybody {
		return Usage
	}
	return ungranted(role.ID, kindOf(object), object.Header().OwnerID())
}

// Direct returns what a role holds on an object in its own name, which is its entry in PostgreSQL's ACL.
func Direct(role *catalog.Role, object catalog.Object) catalog.Privileges {
	id := object.Header().ID
	return Initial(role, object)&^role.Waived[id] | role.Grants[id]
}

// Memberships yields a role and every role that it is a member of, once each.
func Memberships(s *catalog.Snapshot, role *catalog.Role) iter.Seq[*catalog.Role] {
	return func(yield func(*catalog.Role) bool) {
		queue := append(make([]catalog.ID, 0, 8), role.ID, catalog.Everybody)
		for i := 0; i < len(queue); i++ {
			next := catalog.Get[*catalog.Role](s, queue[i])
			if !yield(next) {
				return
			}
			for _, id := range next.MemberOf {
				if !slices.Contains(queue, id) {
					queue = append(queue, id)
				}
			}
		}
	}
}

// forSuperusers is the tables of pg_catalog that PostgreSQL keeps from other roles. They hold no secret here.
var forSuperusers = []string{"pg_authid", "pg_largeobject", "pg_user_mapping"}

// Held returns what a role may do to an object. A nil role is one that has been dropped.
func Held(s *catalog.Snapshot, role *catalog.Role, object catalog.Object) (held catalog.Privileges) {
	t, _ := object.(*catalog.Table)
	switch {
	case role == nil:
		return 0
	case role.Superuser:
		return allOn(kindOf(object))
	case t != nil && t.Parent == catalog.PgCatalog && slices.Contains(forSuperusers, t.Name):
		return 0
	case t != nil && t.Kind != catalog.Stored && catalog.IsSystem(t):
		return Select
	}
	for member := range Memberships(s, role) {
		held |= Direct(member, object)
	}
	return held
}

// Need is something that a statement does to an object.
type Need struct {
	Object     catalog.Object
	Privileges catalog.Privileges
	Superuser  bool // no privilege is enough
	// ViewOwner, if a view's query or an aggregate does it, is the role that must hold the privileges in place of the user.
	ViewOwner catalog.ID
}

// Check returns an error unless all that is needed is held.
func Check(s *catalog.Snapshot, user *catalog.Role, needs ...Need) error {
	for _, need := range needs {
		role := user
		if need.ViewOwner != 0 {
			role = catalog.Get[*catalog.Role](s, need.ViewOwner)
		}
		if need.Privileges&^Held(s, role, need.Object) != 0 || need.Superuser && CheckSuperuser(role, "") != nil {
			return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for %s %s",
				noun(need.Object), need.Object.Header().Name)
		}
	}
	return nil
}

// noun says what an object is, for a message.
func noun(object catalog.Object) string {
	switch o := object.(type) {
	case *catalog.Routine:
		if o.Procedure {
			return "procedure"
		}
		return "function"
	case *catalog.Schema:
		return "schema"
	case *catalog.Database:
		return "database"
	case *catalog.Publication:
		return "publication"
	case *catalog.Extension:
		return "extension"
	case *catalog.Enum:
		return "type"
	case *catalog.Table:
		if o.IsMaterialized() {
			return "materialized view"
		}
		switch o.Kind {
		case catalog.View:
			return "view"
		case catalog.Sequence:
			return "sequence"
		case catalog.Composite, catalog.Domain:
			return "type"
		}
	}
	return "table"
}

// CheckKeyUser returns an error unless the role may use idempotency keys. All roles share them, so one that may could
// use up the key of a payment to come.
func CheckKeyUser(s *catalog.Snapshot, role *catalog.Role) error {
	if Held(s, role, catalog.IdempotencyKeys)&Insert == 0 {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to use an idempotency key").
			WithHint("A superuser can allow it with GRANT INSERT ON regionfast.idempotency_keys.")
	}
	return nil
}

// AppendKeyUsers appends those whom an idempotency key is for if a role uses it: that role, and those of its groups
// that have been granted the use of keys. Such a group is one service, whichever login it has. PUBLIC is not.
//
// If the role sets the key through a SECURITY DEFINER routine, a group that has been granted that routine is a service
// too. It is one only for that routine, since it may have been granted those of several services.
func AppendKeyUsers(ids []uint64, s *catalog.Snapshot, role *catalog.Role, routine catalog.ID) []uint64 {
	for member := range Memberships(s, role) {
		if member.ID == catalog.Everybody {
			continue
		}
		if member == role || member.Grants[catalog.IdempotencyKeys.ID]&Insert != 0 {
			ids = append(ids, uint64(member.ID))
		}
		if routine != 0 && member.Grants[routine]&Execute != 0 {
			ids = append(ids, uint64(routine)<<32|uint64(member.ID))
		}
	}
	return ids
}

// CheckSuperuser returns an error unless the role is one. The action completes "permission denied to".
func CheckSuperuser(role *catalog.Role, action string) error {
	if role == nil || !role.Superuser {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to %s", action).WithHint("Only a superuser may.")
	}
	return nil
}

// CheckOwner returns an error unless the role is a superuser, or an object's owner, or a member of that.
func CheckOwner(s *catalog.Snapshot, role *catalog.Role, object catalog.Object) error {
	if role != nil && role.Superuser || isMember(s, role, object.Header().OwnerID()) {
		return nil
	}
	return sqlerr.New(sqlerr.InsufficientPrivilege, "must be owner of %s %s", noun(object), object.Header().Name)
}

// CheckMember returns an error unless the role is a superuser or a member of another.
func CheckMember(s *catalog.Snapshot, role *catalog.Role, of catalog.ID) error {
	if role != nil && role.Superuser || isMember(s, role, of) {
		return nil
	}
	return sqlerr.New(sqlerr.InsufficientPrivilege, "must be member of role %q", catalog.Get[*catalog.Role](s, of).Name)
}

// Covers reports whether a role can do all that another can. Being a superuser does not pass to members.
func Covers(s *catalog.Snapshot, role, other *catalog.Role) bool {
	return role != nil && other != nil && (role.Superuser || !other.Superuser && isMember(s, role, other.ID))
}

// isMember reports whether a role, which may be nil, is one of some roles or a member of one.
func isMember(s *catalog.Snapshot, role *catalog.Role, of ...catalog.ID) bool {
	if role == nil {
		return false
	}
	for member := range Memberships(s, role) {
		if slices.Contains(of, member.ID) {
			return true
		}
	}
	return false
}

// Assume returns the role that SET ROLE names, if the role that logged in may act as it.
func Assume(s *catalog.Snapshot, login catalog.ID, name string) (*catalog.Role, error) {
	role := s.Role(name)
	if role == nil || role.ID == catalog.Everybody {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, "role %q does not exist", name)
	}
	if user := catalog.Get[*catalog.Role](s, login); user == nil || !user.Superuser && !isMember(s, user, role.ID) {
		return nil, sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to set role %q", name)
	}
	return role, nil
}

// Restricted reports whether a table's policies apply to a role. A nil role is one that has been dropped.
func Restricted(s *catalog.Snapshot, role *catalog.Role, table *catalog.Table) bool {
	if !table.RowSecurity || role != nil && (role.Superuser || role.BypassRLS) {
		return false
	}
	return table.ForceRowSecurity || !isMember(s, role, table.OwnerID())
}

// ReadsAll reports whether a role may read every row of a table, and so may be shown its values. See also SeesKeys.
func ReadsAll(s *catalog.Snapshot, role *catalog.Role, table *catalog.Table) bool {
	restricts := func(t *catalog.Table) bool { return Restricted(s, role, t) }
	return Selects(s, role, table) && !slices.ContainsFunc(append(s.Ancestors(table), table), restricts)
}

// GuardDiffers reports whether a table has another owner, or other row security, in a later catalog.
func GuardDiffers(s, later *catalog.Snapshot, table *catalog.Table) bool {
	now := catalog.Get[*catalog.Table](later, table.ID)
	if now == nil {
		return false
	}
	if now.OwnerID() != table.OwnerID() || now.RowSecurity != table.RowSecurity {
		return true
	}
	return table.RowSecurity && (now.ForceRowSecurity != table.ForceRowSecurity ||
		!slices.Equal(s.Policies(table.ID), later.Policies(table.ID)))
}

// PoliciesFor returns those of a table's policies that are for a role and a command.
func PoliciesFor(s *catalog.Snapshot, role *catalog.Role, table catalog.ID, c catalog.PolicyCommand) []*catalog.Table {
	return slices.DeleteFunc(s.Policies(table), func(t *catalog.Table) bool {
		return t.Policy.Command != c && t.Policy.Command != catalog.ForAll || !isMember(s, role, t.Policy.Roles...)
	})
}
