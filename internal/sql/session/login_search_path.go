package session

import (
	"slices"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/settings"
)

// A search path leaves out the schemas on which the user has no USAGE. Plans are cached by what is left, so roles that
// may use the same schemas still share them.

// scope returns the session's, and what making it has read of the catalog.
func (lg *login) scope() (catalog.Scope, scopeReads) {
	s := lg.s
	path := s.settings.current.Path
	user := lg.user
	role := lg.roleID()
	if role != lg.loginRole {
		user = s.User()
	}
	i := slices.Index(path, "$user")
	if i >= 0 && s.pin.HasUserSchema(s.database, user) {
		path = slices.Clone(path)
		path[i] = user
	}
	scope := catalog.Scope{
		Snapshot: s.pin.Snapshot(), DatabaseID: s.database, Path: path, Temp: s.schema.tempSchema, UserID: role,
		SessionID: lg.sessionRole(), Env: &s.env, Namer: access.Namer(catalog.OwnerRole),
		Replicates: s.replication.subscriber != nil,
	}
	if s.schema.tempSchema != "" {
		scope.Definer = lg.definer
	}
	reads := scopeReads{userSchema: i >= 0}
	if role != catalog.OwnerRole {
		reads.path = lg.paths.restrict(&scope)
	}
	if lg.definer == 0 && s.settings.current.Role == "" && lg.sessionUser() == lg.user {
		reads.under = s.settings.current
	}
	return scope, reads
}

// scopeReads is what the making of a scope has read of the catalog.
type scopeReads struct {
	under      settings.Values // the zero value if the other fields are not all that was read
	userSchema bool
	path       *catalog.Reads
}

// reuseScope reports whether the session's scope is sure to be an earlier one. If so, it notes that one's reads again.
func (lg *login) reuseScope(earlier *catalog.Scope, reads *scopeReads) bool {
	s := lg.s
	in := s.pin.Snapshot()
	sameSession := earlier.UserID == lg.loginRole && earlier.DatabaseID == s.database && earlier.Temp == s.schema.tempSchema
	if !sameSession || !reads.under.SameAs(&s.settings.current) || !earlier.Same(in) || lg.definer != 0 {
		return false
	}
	if reads.userSchema {
		s.pin.HasUserSchema(s.database, lg.user)
	}
	in.Reuse(reads.path)
	return true
}

// usablePaths is a session's last two search paths: usually its client's, and that of a SECURITY DEFINER routine.
type usablePaths [2]usablePath

type usablePath struct {
	in            *catalog.Snapshot // nil if the place is unused
	role          catalog.ID
	given, usable []string
	reads         *catalog.Reads
	namer         catalog.Namer // making one allocates
}

// restrict makes a scope find only what its user may look at, and returns what that has read of the catalog.
func (paths *usablePaths) restrict(scope *catalog.Scope) *catalog.Reads {
	p := &paths[0]
	if !p.isFor(scope) {
		p = &paths[1]
	}
	if !p.isFor(scope) {
		paths[1] = paths[0]
		paths[0] = newUsablePath(*scope)
		p = &paths[0]
	}
	scope.Reuse(p.reads)
	scope.Path = p.usable
	scope.Namer = p.namer
	return p.reads
}

func (p *usablePath) isFor(scope *catalog.Scope) bool {
	return p.role == scope.UserID && p.in != nil && p.in.Same(scope.Snapshot) && slices.Equal(p.given, scope.Path)
}

func newUsablePath(scope catalog.Scope) usablePath {
	in, reads := scope.Record()
	defer scope.Finish(reads)
	usable := access.UsablePath(in, catalog.Get[*catalog.Role](in, scope.UserID), scope.DatabaseID, scope.Path)
	return usablePath{in, scope.UserID, scope.Path, usable, reads, access.Namer(scope.UserID)}
}
