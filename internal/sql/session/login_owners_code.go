package session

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
	// impartial is set during IsImpartial, until the code does something whose result may depend on its session.
	impartial bool
	// cascades says that a foreign key's action is running.
	cascades bool
}

// As implements ddl.Session.
func (c changer) As(role catalog.ID, work func() error) error {
	defer func(was bool) { c.login.confinement.restricted = was }(c.login.confinement.restricted)
	defer c.restoreSettings(c.settings)
	c.login.confinement.restricted = true
	// The client's own deferred checks are set aside, so that the code cannot have them made with its rights.
	deferred := c.txn.deferred
	c.txn.deferred = nil
	defer func() { c.txn.deferred = deferred }()
	if err := c.Session.As(role, work); err != nil || len(c.txn.deferred) == 0 {
		return err
	}
	return c.login.unlessRestricted("fire deferred trigger")
}

// isWaivedForMending reports whether a table's owner may do without a privilege while a node mends the table. Its writers
// may have had more than it has. To call a routine that lends no rights gives it nothing of theirs.
func isWaivedForMending(need access.Need) bool {
	r, isCall := need.Object.(*catalog.Routine)
	return isCall && !r.Definer && r.Aggregate == nil
}

// unlessRestricted returns an error inside changer.As. The action completes "cannot".
func (lg *login) unlessRestricted(action string) error {
	if lg.confinement.restricted {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "cannot %s within security-restricted operation", action)
	}
	return nil
}

// Cascade implements exec.Session. In PostgreSQL a trigger runs the action, and so other triggers can tell it from a
// client's statement by their depth.
func (s *Session) Cascade(need access.Need, work func() error) error {
	s.routines.enterTrigger()
	defer s.routines.leaveTrigger()
	defer func(outer bool) { s.login.confinement.cascades = outer }(s.login.confinement.cascades)
	s.login.confinement.cascades = true
	owner := need.Object.Header().OwnerID()
	if owner == catalog.OwnerRole {
		return s.As(owner, work)
	}
	return s.As(owner, func() error {
		if err := s.login.permit(func() error { return access.Check(s.pin.Snapshot(), s.login.role(), need) }); err != nil {
			return err
		}
		return work()
	})
}

// As does some work with the rights of a role, as a SECURITY DEFINER routine of that role's would.
func (s *Session) As(role catalog.ID, work func() error) error {
	defer s.login.setDefiner(s.login.definer)
	s.login.setDefiner(role)
	return work()
}

// setDefiner has the session act with the rights of a role, or with its client's again if that is zero.
func (lg *login) setDefiner(role catalog.ID) { lg.definer = role }

// beginMending marks a session that rebuilds or checks what an upgrade or a recovery has put in doubt.
func (lg *login) beginMending() { lg.confinement.mending = true }
