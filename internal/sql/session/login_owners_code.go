package session

import (
	"cmp"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/routine"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// To build an index or to refresh a view is to run its owner's code, perhaps in a superuser's session. The code has
// only the owner's rights. Nor may it leave anything behind that the session would later find or run with its own: a
// temporary object, a setting or a deferred trigger. PostgreSQL calls that a security-restricted operation.

// confinement is what limits the code that a session runs for a schema change.
type confinement struct {
	restricted bool // it is inside changer.As
	// mending says that it only computes again what was stored before an upgrade or a recovery.
	mending bool
	// recomputing is the owner of the routine whose call PostgreSQL would not make, or zero: see callAgain.
	recomputing catalog.ID
	// cascader is the role whose statement has begun the running foreign key's action, or zero.
	cascader catalog.ID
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

// callAgain makes a call for values that a row already has, which PostgreSQL does not: see exec/recompute.go. A foreign
// key's action has rights that its client lacks. It must not lend them to a routine that the client may have written,
// and put in by its search path. But the table trusts whoever may write the routine that its definition names.
func (lg *login) callAgain(c *exec.Context, r *catalog.Routine, args []types.Value) (results []types.Value, _ error) {
	defer func(was catalog.ID) { lg.confinement.recomputing = was }(lg.confinement.recomputing)
	lg.confinement.recomputing = cmp.Or(lg.confinement.recomputing, r.OwnerID())
	by := lg.confinement.cascader
	if by == 0 || lg.covers(by, lg.roleID()) || lg.covers(by, lg.confinement.recomputing) || !lg.covers(by, r.OwnerID()) {
		return routine.Call(host{lg.s}, c, r, args)
	}
	err := changer{lg.s}.As(r.OwnerID(), func() (err error) {
		results, err = routine.Call(host{lg.s}, c, r, args)
		return err
	})
	return results, err
}

// covers reports whether a role can do all that another can.
func (lg *login) covers(role, other catalog.ID) bool {
	in := lg.s.pin.Snapshot()
	return role == other || access.Covers(in, catalog.Get[*catalog.Role](in, role), catalog.Get[*catalog.Role](in, other))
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
	defer func(outer catalog.ID) { s.login.confinement.cascader = outer }(s.login.confinement.cascader)
	s.login.confinement.cascader = cmp.Or(s.login.confinement.cascader, s.login.roleID())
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
