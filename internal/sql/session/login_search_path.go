package session

import (
	"slices"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
)

// A search path leaves out the schemas on which the user has no USAGE. Plans are cached by what is left, so roles that
// may use the same schemas still share them.

// usablePaths is a session's last two search paths: usually its client's, and that of a SECURITY DEFINER routine.
type usablePaths [2]usablePath

type usablePath struct {
	in            *catalog.Snapshot // nil if the place is unused
	role          catalog.ID
	given, usable []string
	reads         *catalog.Reads
	namer         catalog.Namer // making one allocates
}

// restrict makes a scope find only what its user may look at.
func (paths *usablePaths) restrict(scope *catalog.Scope) {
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
