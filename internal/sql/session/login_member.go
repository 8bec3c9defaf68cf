package session

import "regionfast/internal/sql/catalog"

// noteMembersRank keeps ordinary roles from stopping a superuser's shipped transaction, which has had no login here.
func (lg *login) noteMembersRank() {
	role := catalog.Get[*catalog.Role](lg.s.engine.catalog.Current().Snapshot, lg.loginRole)
	lg.superuser = role != nil && role.Superuser
}
