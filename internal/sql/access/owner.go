package access

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
)

// FindRole returns the role that a user's statement names, which cannot be PUBLIC.
func FindRole(scope catalog.Scope, user *catalog.Role, spec *pg_query.RoleSpec) (*catalog.Role, error) {
	c := change{Scope: scope, user: user}
	return c.find(spec)
}

// HandOver returns the catalog once the privileges of an object's owner have gone to its new owner. It is given the
// object as it was and as it is.
func HandOver(scope catalog.Scope, was, now catalog.Object) *catalog.Snapshot {
	c := change{Scope: scope}
	from := c.role(was.Header().OwnerID())
	to := c.role(now.Header().OwnerID())
	if from != to {
		c.setDirect(to.ID, now, Direct(from, was)|Direct(to, was))
		c.setDirect(from.ID, now, 0)
	}
	return c.Snapshot
}

// isNeeded reports whether a role owns something or is named by some privilege, and so cannot be dropped.
func isNeeded(s *catalog.Snapshot, role *catalog.Role) bool {
	return slices.ContainsFunc(catalog.All[catalog.Object](s), func(object catalog.Object) bool {
		if creator, ok := object.(*catalog.Role); ok {
			return slices.ContainsFunc(Defaults(s, creator), func(d catalog.DefaultGrant) bool {
				return creator.ID == role.ID || d.Grantee == role.ID
			})
		}
		if t, ok := object.(*catalog.Table); ok && t.Policy != nil {
			return slices.Contains(t.Policy.Roles, role.ID)
		}
		if database, ok := object.(*catalog.Database); ok && ownsPartOf(role, database) {
			return true
		}
		return object.Header().OwnerID() == role.ID || role.Grants[object.Header().ID] != 0
	})
}

func ownsPartOf(role *catalog.Role, database *catalog.Database) bool {
	return ownsAny(role, database.Publications) || ownsAny(role, database.Extensions) ||
		slices.ContainsFunc(database.Subscriptions, func(s catalog.Meta) bool { return s.OwnerID() == role.ID })
}

func ownsAny[T catalog.Object](role *catalog.Role, objects []T) bool {
	return slices.ContainsFunc(objects, func(object T) bool { return object.Header().OwnerID() == role.ID })
}

// Strip returns the catalog once a role has lost its privileges on those of some objects that the user owns, and once no
// default privilege of the scope's database is from it or for it. That is a part of DROP OWNED.
func Strip(scope catalog.Scope, user *catalog.Role, role catalog.ID, objects []catalog.Object) Outcome {
	c := change{Scope: scope, user: user}
	for _, object := range objects {
		switch {
		case c.role(role).Grants[object.Header().ID] == 0:
		case CheckOwner(c.Snapshot, user, object) == nil:
			c.setDirect(role, object, 0)
		default:
			_ = c.grantNothing(object, false) // it only warns, since the user has the role's privileges
		}
	}
	for _, creator := range catalog.All[*catalog.Role](c.Snapshot) {
		goes := func(d catalog.DefaultGrant) bool {
			return d.Database == c.DatabaseID && (creator.ID == role || d.Grantee == role)
		}
		if slices.ContainsFunc(creator.Defaults, goes) {
			c.edit(creator.ID, func(r *catalog.Role) { r.Defaults = slices.DeleteFunc(r.Defaults, goes) })
		}
	}
	return Outcome{After: c.Snapshot, Warnings: c.warnings}
}
