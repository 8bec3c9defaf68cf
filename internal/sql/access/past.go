package access

import (
	"slices"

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
