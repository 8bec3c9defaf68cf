package session

import "regionfast/internal/sql/catalog"

// noteMembersRank keeps ordinary roles from stopping a superuser's shipped transaction, which has had no login here.
func (l *login) noteMembersRank() {
	role := catalog.Get[*catalog.Role](l.s.engine.catalog.Current().Snapshot, l.loginRole)
	l.superuser = role != nil && role.Superuser
}
