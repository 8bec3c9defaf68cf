// Package access decides who may do what: roles, their passwords, GRANT and REVOKE.
//
// The model is the part of PostgreSQL's that a ledger needs. The role "admin" owns every object. A
// superuser may do anything, and nobody else may change the schema, roles or placement. Other roles may
// do to a relation what has been granted to them, to a role that they are members of, or to PUBLIC:
//
//	CREATE ROLE teller LOGIN PASSWORD '...';
//	GRANT SELECT, INSERT ON entries TO teller;   -- it can add entries, but never change them
//
// Roles are part of the catalog, and so are cached by every node. To keep a stale cache from admitting
// what has been revoked, a change that takes a privilege away is also a schema change of the tables
// concerned, whose ranges then turn away whoever has not heard of it.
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
	References // this and Trigger allow nothing, as only superusers change the schema
	Trigger
	Usage // of a sequence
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
}

// Named returns the privilege with a name in lower case, or 0.
func Named(name string) catalog.Privileges {
	for _, p := range Privileges {
		if p.Name == name {
			return p.Bit
		}
	}
	return 0
}

// All returns the privileges that there are on a relation.
func All(t *catalog.Table) catalog.Privileges {
	if t.Kind == catalog.Sequence {
		return Select | Update | Usage
	}
	return Usage - 1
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

// Held returns what a role may do to a relation. A nil role is one that has been dropped.
func Held(s *catalog.Snapshot, role *catalog.Role, t *catalog.Table) (held catalog.Privileges) {
	switch {
	case role == nil:
		return 0
	case role.Superuser:
		return All(t)
	case t.Kind != catalog.Stored && catalog.IsSystem(t):
		return Select
	}
	for member := range Memberships(s, role) {
		held |= member.Grants[t.ID]
	}
	return held
}

// Need is something that a statement does to a relation.
type Need struct {
	Table      *catalog.Table
	Privileges catalog.Privileges
}

// Check returns an error unless the role holds all that is needed.
func Check(s *catalog.Snapshot, role *catalog.Role, needs ...Need) error {
	for _, need := range needs {
		if need.Privileges&^Held(s, role, need.Table) != 0 {
			return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for table %s", need.Table.Name)
		}
	}
	return nil
}

// CheckWriter returns an error unless the role may write to some table. No other may use an idempotency key:
// it could use up that of a payment to come, which would then be taken to have been made.
func CheckWriter(s *catalog.Snapshot, role *catalog.Role) error {
	if role != nil {
		for member := range Memberships(s, role) {
			for id, held := range member.Grants {
				if t := catalog.Get[*catalog.Table](s, id); held&(Insert|Update|Delete) != 0 && t != nil && t.Kind == catalog.Stored {
					return nil
				}
			}
		}
	}
	if CheckSuperuser(role, "") == nil {
		return nil
	}
	return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to use an idempotency key").WithHint("Only a role that may write to some table may.")
}

// CheckSuperuser returns an error unless the role is one. The action completes "permission denied to".
func CheckSuperuser(role *catalog.Role, action string) error {
	if role == nil || !role.Superuser {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to %s", action).WithHint("Only a superuser may.")
	}
	return nil
}

// fenceLosses gives every relation on which somebody has lost a privilege a new, equal definition.
func fenceLosses(before, after *catalog.Snapshot) *catalog.Snapshot {
	roles := catalog.All[*catalog.Role](before)
	for _, t := range catalog.All[*catalog.Table](before) {
		loses := func(role *catalog.Role) bool {
			return Held(before, role, t)&^Held(after, catalog.Get[*catalog.Role](after, role.ID), t) != 0
		}
		if !catalog.IsSystem(t) && slices.ContainsFunc(roles, loses) {
			after = after.With(t.Clone())
		}
	}
	return after
}
