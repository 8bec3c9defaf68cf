package sql

import (
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// To build an index or to refresh a view is to run its owner's code, perhaps in a superuser's session. The code has
// only the owner's rights. Nor may it leave anything behind that the session would later find or run with its own: a
// temporary object, a setting or a deferred trigger. PostgreSQL calls that a security-restricted operation.

// confinement is what limits the code that a session runs for a schema change.
type confinement struct {
	restricted bool // it is inside changer.As
	// mending says that it only computes again what was stored before an upgrade or a recovery.
	mending bool
}

// As implements ddl.Session.
func (c changer) As(role catalog.ID, work func() error) error {
	defer func(was bool) { c.confinement.restricted = was }(c.confinement.restricted)
	defer c.restoreSettings(c.settings)
	c.confinement.restricted = true
	// The client's own deferred checks are set aside, so that the code cannot have them made with its rights.
	deferred := c.txn.deferred
	c.txn.deferred = nil
	defer func() { c.txn.deferred = deferred }()
	if err := c.Session.As(role, work); err != nil || len(c.txn.deferred) == 0 {
		return err
	}
	return c.unlessRestricted("fire deferred trigger")
}

// isWaivedForMending reports whether a table's owner may do without a privilege while a node mends the table. Its writers
// may have had more than it has. To call a routine that lends no rights gives it nothing of theirs.
func isWaivedForMending(need access.Need) bool {
	r, isCall := need.Object.(*catalog.Routine)
	return isCall && !r.Definer && r.Aggregate == nil
}

// unlessRestricted returns an error inside changer.As. The action completes "cannot".
func (s *Session) unlessRestricted(action string) error {
	if s.confinement.restricted {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "cannot %s within security-restricted operation", action)
	}
	return nil
}
