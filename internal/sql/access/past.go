package access

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
)

// SameWay reports whether a plan of the present catalog, with these needs and relations, would have been allowed in an
// earlier one, through the same views and under the same policies. The user is of the earlier catalog, or nil.
func SameWay(then, now *catalog.Snapshot, user *catalog.Role, needs []Need, uses []*catalog.Table) bool {
	isNew := func(t *catalog.Table) bool { return t.Written > then.Version() } // a table is written with its policies
	if user == nil || slices.ContainsFunc(uses, isNew) {
		return false
	}
	for _, need := range needs {
		table, isTable := need.Object.(*catalog.Table)
		if !isTable {
			continue
		}
		role := user
		if need.ViewOwner != 0 {
			role = catalog.Get[*catalog.Role](then, need.ViewOwner)
		}
		was := catalog.Get[*catalog.Table](then, table.ID)
		if was == nil || need.Privileges&^Held(then, role, was) != 0 {
			return false
		}
		if need.ViewOwner == 0 && !reaches(then, role, was) {
			return false
		}
		if !Restricted(then, role, was) {
			continue
		}
		roleNow := catalog.Get[*catalog.Role](now, role.ID)
		if !Restricted(now, roleNow, table) || !sameMemberships(then, now, role, roleNow) {
			return false
		}
	}
	return true
}

// sameMemberships reports whether a role, which may since have been dropped, is a member of the same roles as it was.
func sameMemberships(then, now *catalog.Snapshot, was, is *catalog.Role) bool {
	sameID := func(a, b *catalog.Role) bool { return a.ID == b.ID }
	return is != nil &&
		slices.EqualFunc(slices.Collect(Memberships(then, was)), slices.Collect(Memberships(now, is)), sameID)
}

// SeesKeys reports whether a view may show a table's keys to a role that is connected to some database.
func SeesKeys(s *catalog.Snapshot, role *catalog.Role, connectedTo catalog.ID, table *catalog.Table) bool {
	database := databaseOf(s, table)
	mayEnter := database == nil || database.ID == connectedTo || Held(s, role, database)&Connect != 0
	return mayEnter && ReadsAll(s, role, table)
}

// SeesOldKeys is SeesKeys for a key that was noted under an earlier version of the catalog, and whose row may be gone.
// That catalog is not at hand, so all that the role's rights rest on must be as old.
func SeesOldKeys(s *catalog.Snapshot, role *catalog.Role, connectedTo catalog.ID, table *catalog.Table, then base.Timestamp) bool {
	if !SeesKeys(s, role, connectedTo, table) {
		return false
	} else if role.Superuser {
		return true
	}
	written := catalog.Get[*catalog.Schema](s, table.Parent).Written
	if database := databaseOf(s, table); database != nil {
		written = max(written, database.Written)
	}
	for _, t := range append(s.Ancestors(table), table) {
		written = max(written, t.Written)
	}
	for member := range Memberships(s, role) {
		written = max(written, member.Written)
	}
	return written <= then
}

// SeesKeysOfAllTime reports whether a role that SeesKeys may also be shown a key of unknown age, whose row may be gone.
func SeesKeysOfAllTime(s *catalog.Snapshot, role *catalog.Role, table *catalog.Table) bool {
	return CheckOwner(s, role, table) == nil && (role.Superuser || !table.HandedOver)
}

// databaseOf returns nil for a table that all databases share.
func databaseOf(s *catalog.Snapshot, table *catalog.Table) *catalog.Database {
	return catalog.Get[*catalog.Database](s, catalog.Get[*catalog.Schema](s, table.Parent).Parent)
}
