package session

import (
	"cmp"
	"context"
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/xdg-go/scram"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/audit"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
)

// This file is where a session asks package access what it may do.

// Credentials returns what a user's password is checked against at present. A node that cannot be sure of the
// password, as when it is cut off, fails with 57P03.
func (e *Engine) Credentials(ctx context.Context, user string) (scram.StoredCredentials, error) {
	var pin catalog.Pin
	pin.Reset(e.catalog)
	for range maxAttempts {
		credentials := access.Credentials(pin.Snapshot(), user, e.config.WallClock())
		if err := pin.ConfirmNow(ctx); !errors.Is(err, catalog.ErrReplan) {
			return credentials, err
		}
	}
	return scram.StoredCredentials{}, catalog.ErrReplan
}

func (s *Session) logIn() error {
	defer func() { s.runner.ticket.SetRole(uint64(s.loginRole)) }()
	// Nothing can keep admin out, so an operator can still connect to a node that is cut off.
	if role := s.pin.Committed().Role(s.user); role != nil && role.ID == catalog.OwnerRole {
		s.loginRole = role.ID
		s.initial.Force("is_superuser", settings.OnOff(true))
		return nil
	}
	role, err := resolved(s, func() (*catalog.Role, error) {
		role := s.pin.Snapshot().Role(s.user)
		if role == nil {
			return nil, sqlerr.New(sqlerr.InvalidAuthorizationSpecification, "role %q does not exist", s.user).WithHint("The first role is called admin.")
		} else if !role.Login {
			return nil, sqlerr.New(sqlerr.InvalidAuthorizationSpecification, "role %q is not permitted to log in", s.user)
		}
		return role, nil
	})
	if err == nil {
		s.loginRole = role.ID
		s.initial.Force("is_superuser", settings.OnOff(role.Superuser))
	}
	return err
}

// noRole is the ID of no role, so it has no privileges.
const noRole = ^catalog.ID(0)

// roleID returns the role whose privileges apply. What SET ROLE has named is looked up each time, so it comes and goes
// with the other settings, and a session that loses its membership loses the privileges.
func (s *Session) roleID() catalog.ID {
	if s.definer != 0 {
		return s.definer
	}
	return s.callerID()
}

// callerID is roleID outside any SECURITY DEFINER routine.
func (s *Session) callerID() catalog.ID {
	if s.settings.current.Role == "" {
		return s.sessionRole()
	}
	role, err := access.Assume(s.pin.Snapshot(), s.sessionRole(), s.settings.current.Role)
	if err != nil {
		return noRole
	}
	return role.ID
}

// sessionUser returns the name of the role that logged in, or of the one that SET SESSION AUTHORIZATION has named.
func (s *Session) sessionUser() string { return cmp.Or(s.settings.current.Authorization, s.user) }

// sessionRole returns the ID of the sessionUser.
func (s *Session) sessionRole() catalog.ID {
	if s.sessionUser() == s.user {
		return s.loginRole
	}
	role := s.pin.Snapshot().Role(s.sessionUser())
	if role == nil || role.ID == catalog.Everybody || !s.loggedInAsSuperuser() {
		return noRole
	}
	return role.ID
}

// BeganAsSuperuser reports whether the session's role was a superuser when it logged in.
func (s *Session) BeganAsSuperuser() bool {
	was, _ := s.initial.Get("is_superuser")
	return was == settings.OnOff(true)
}

func (s *Session) loggedInAsSuperuser() bool {
	return access.CheckSuperuser(catalog.Get[*catalog.Role](s.pin.Snapshot(), s.loginRole), "") == nil
}

// setAuthorization is SET SESSION AUTHORIZATION, which also ends SET ROLE.
func (s *Session) setAuthorization(name string, local bool) error {
	if s.definer == 0 && name == s.user && name == s.sessionUser() && s.settings.current.Role == "" {
		return nil // tools put this back as they found it
	}
	if s.definer != 0 || name != s.user && !s.loggedInAsSuperuser() {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to set session authorization")
	}
	role, err := resolved(s, func() (*catalog.Role, error) { return access.Assume(s.pin.Snapshot(), s.loginRole, name) })
	if err != nil {
		return err
	}
	s.settings.current.SetAuthorization(name, settings.OnOff(role.Superuser))
	if !local {
		s.settings.session.SetAuthorization(name, settings.OnOff(role.Superuser))
	}
	return nil
}

// setRole is SET ROLE.
func (s *Session) setRole(name string, local bool) error {
	if s.definer != 0 {
		return sqlerr.New(sqlerr.InsufficientPrivilege, `cannot set parameter "role" within security-definer function`)
	}
	superuser, _ := s.initial.Get("is_superuser")
	if name != "none" || s.sessionUser() != s.user {
		role, err := resolved(s, func() (*catalog.Role, error) {
			if name == "none" {
				return access.Assume(s.pin.Snapshot(), s.loginRole, s.sessionUser())
			}
			return access.Assume(s.pin.Snapshot(), s.sessionRole(), name)
		})
		if err != nil {
			return err
		}
		superuser = settings.OnOff(role.Superuser)
	}
	s.settings.current.SetRole(name, superuser)
	if !local {
		s.settings.session.SetRole(name, superuser)
	}
	return nil
}

// role returns nil if the session's role has been dropped.
func (s *Session) role() *catalog.Role {
	return catalog.Get[*catalog.Role](s.pin.Snapshot(), s.roleID())
}

// permit returns the error of a check, unless a newer catalog lets it pass.
func (s *Session) permit(check func() error) error {
	if s.isAdmin() {
		return nil
	}
	return s.permitEvenAdmin(nil, check)
}

// isAdmin reports whether the session acts as admin, which is always a superuser.
func (s *Session) isAdmin() bool {
	return s.settings.current.Role == "" && s.sessionUser() == s.user && s.roleID() == catalog.OwnerRole
}

func (s *Session) permitEvenAdmin(plan *exec.Plan, check func() error) error {
	_, refusal := resolved(s, func() (struct{}, error) { return struct{}{}, check() })
	if needsNoCheck(refusal) {
		return refusal
	}
	return cmp.Or(s.confirmRights(plan), refusal)
}

// confirmRights fails if what a check has just read of roles and policies is no longer so. A transaction that stays at
// an old timestamp must not keep its rights. Nor must one that has locked the catalog, since that lock is lost with its
// leaseholder. plan is nil unless the check was for one.
func (s *Session) confirmRights(plan *exec.Plan) error {
	present := s.engine.catalog.Current().Snapshot
	if plan == nil || len(plan.Needs) > 0 { // most expressions of a routine need nothing
		var err error
		if present, err = s.pin.Present(s.env.Context); err != nil {
			return err
		}
	}
	if present.Same(s.pin.Committed()) || !s.rightsDifferIn(present, plan) {
		return nil
	}
	return s.pin.ConfirmNow(s.env.Context)
}

// rightsDifferIn reports whether another catalog differs in the session's roles, in the owners of a plan's views, in
// any role that those are members of, or in the row security of the plan's tables.
func (s *Session) rightsDifferIn(other *catalog.Snapshot, plan *exec.Plan) bool {
	in := s.pin.Snapshot()
	roles := []catalog.ID{s.roleID(), s.loginRole}
	if plan != nil {
		for _, need := range plan.Needs {
			roles = append(roles, need.ViewOwner)
		}
		if slices.ContainsFunc(plan.Uses, func(t *catalog.Table) bool { return access.GuardDiffers(in, other, t) }) {
			return true
		}
		if s.clientIsOrdinary() && s.lendersDifferIn(other, plan) {
			return true
		}
	}
	for _, id := range roles {
		role := catalog.Get[*catalog.Role](in, id)
		if role == nil {
			continue
		}
		for member := range access.Memberships(in, role) {
			if !other.Has(member) {
				return true
			}
		}
	}
	return false
}

// lendersDifferIn reports whether another catalog has changed or dropped something through which a plan has its
// rights: a view that the transaction has yet to use, a SECURITY DEFINER routine, or a routine that a policy calls.
func (s *Session) lendersDifferIn(other *catalog.Snapshot, plan *exec.Plan) bool {
	return slices.ContainsFunc(plan.Uses, func(t *catalog.Table) bool {
		return t.Kind == catalog.View && !s.pin.HasUsed(t) && !other.Has(t)
	}) || slices.ContainsFunc(plan.Needs, func(need access.Need) bool {
		r, ok := need.Object.(*catalog.Routine)
		return ok && r.Definer && !other.Has(r)
	}) || slices.ContainsFunc(plan.PolicyCalls, func(r *catalog.Routine) bool {
		return !other.Has(cmp.Or(r.Generic, r))
	})
}

// permitPlan returns an error unless the session's role may run a plan.
func (s *Session) permitPlan(plan *exec.Plan) error {
	err := s.checkPlan(plan)
	if err == nil {
		s.permitted = plan
	}
	return err
}

func (s *Session) checkPlan(plan *exec.Plan) error {
	if plan.ForNobody {
		return sqlerr.New(sqlerr.InternalError, "a plan that was made for no role cannot run as a role's statement")
	}
	if plan.ForRole != 0 && !plan.Suits(s.roleID()) {
		return sqlerr.Unsupported("changing the role between binding and running a statement that policies apply to")
	}
	if plan.Restricted != nil {
		if value, _ := s.Setting("row_security"); value == "off" {
			return sqlerr.New(sqlerr.InsufficientPrivilege,
				"query would be affected by row-level security policy for table %q", plan.Restricted.Name)
		}
	}
	needs := plan.Needs
	if s.confinement.mending {
		needs = slices.DeleteFunc(slices.Clone(needs), isWaivedForMending)
	}
	check := func() error { return access.Check(s.pin.Snapshot(), s.role(), needs...) }
	// A view can do no more than its owner may, whoever reads it.
	if s.isAdmin() && !slices.ContainsFunc(plan.Needs, func(need access.Need) bool { return need.ViewOwner != 0 }) {
		return nil
	}
	return s.permitEvenAdmin(plan, check)
}

// permitCall comes before every call of a routine. A plan lists the calls that it is known to make. Any other is checked
// here: one of a foreign key's action, of a schema change, or for a value that a trigger has set.
func (s *Session) permitCall(c *exec.Context, call *exec.Expr) error {
	r := cmp.Or(call.Routine.Generic, call.Routine)
	need := access.Need{Object: r, Privileges: access.Execute, ViewOwner: call.CalledFor}
	if r.ID == 0 || c.Covers(s.permitted, need) { // a DO block has no ID
		return nil
	}
	if s.confinement.mending && r.Volatility != catalog.Volatile {
		return nil
	}
	check := func() error {
		in := s.pin.Snapshot()
		err := access.Check(in, s.role(), need)
		table := c.Recomputing()
		switch {
		case err == nil || table == nil:
			return err
		case !r.Definer: // it can do nothing that its caller could not
			return nil
		}
		return access.Check(in, catalog.Get[*catalog.Role](in, table.OwnerID()), need)
	}
	if s.internal || s.confinement.restricted { // the work was permitted as a whole, under the catalog that it keeps to
		return check()
	}
	return s.permit(check)
}

// censored leaves the values of a row out of an error, unless the role may read them.
func (s *Session) censored(e *sqlerr.Error) *sqlerr.Error {
	e = s.withSchema(e)
	if e.Reveals == 0 || access.CheckSuperuser(s.role(), "") == nil {
		return e
	}
	in := s.pin.Snapshot()
	table := catalog.Get[*catalog.Table](in, e.Reveals)
	if table != nil && access.ReadsAll(in, s.role(), table) {
		return e
	}
	plain := *e
	plain.Detail = ""
	return &plain
}

// withSchema gives a constraint's error the schema of its table, of which the executor knows only the ID.
func (s *Session) withSchema(e *sqlerr.Error) *sqlerr.Error {
	if e.Reveals == 0 || e.Table == "" {
		return e
	}
	in := s.pin.Snapshot().Unnoted()
	table := catalog.Get[*catalog.Table](in, e.Reveals)
	if table == nil {
		return e
	}
	for _, ref := range in.ReferencesToRows(table) {
		if ref.Key.Name == e.Constraint && ref.Child.Name == e.Table {
			table = ref.Child
		}
	}
	named := *e
	named.Schema = catalog.Get[*catalog.Schema](in, table.Parent).Name
	return &named
}

// permitSequence lets whoever may insert into a table draw from the sequences that it owns.
func (s *Session) permitSequence(function string, sequence *catalog.Table) error {
	return s.permit(func() error {
		held := access.Held(s.pin.Snapshot(), s.role(), sequence)
		if owner := catalog.Get[*catalog.Table](s.pin.Snapshot(), sequence.Sequence.OwnerTable); owner != nil && access.Held(s.pin.Snapshot(), s.role(), owner)&access.Insert != 0 {
			held |= access.Usage
		}
		enough := access.Update | access.Usage
		switch function {
		case "setval":
			enough = access.Update
		case "currval":
			enough = access.Select | access.Usage
		}
		if held&enough != 0 {
			return nil
		}
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for sequence %s", sequence.Name)
	})
}

// permitConnection checks that the role which has logged in may connect to the session's database.
func (s *Session) permitConnection() error {
	return s.permit(func() error {
		database := catalog.Get[*catalog.Database](s.pin.Snapshot(), s.database)
		if database == nil {
			return sqlerr.New(sqlerr.InvalidCatalogName, "the database has just been dropped")
		}
		return access.Check(s.pin.Snapshot(), s.role(), access.Need{Object: database, Privileges: access.Connect})
	})
}

// changeAccess runs a statement about roles or privileges.
func (s *Session) changeAccess(n *pg.Node) error {
	// Refuse before taking the catalog's lock, which an open transaction would keep from everybody else.
	if err := s.permit(func() error { return access.Permit(s.Scope(), s.role(), n) }); err != nil {
		return err
	}
	if access.OnlySetsPassword(n) {
		if err := s.permitOwnPassword(); err != nil {
			return err
		}
	} else if s.isAuditedGuest() {
		if err := s.chargeOwnChange("its defaults or grants"); err != nil {
			return err
		}
	}
	s.txn.revokes = access.MayRevoke(n) && !s.clientIsOrdinary()
	if s.txn.revokes && !access.OnlySetsPassword(n) {
		s.txn.revokesFrom = s.topicToRevoke(n)
	}
	return s.changeCatalogBy(n, access.Tag(n), func() error {
		outcome, err := access.Apply(s.Scope(), s.role(), n, ddl.FindRoutine)
		if err == nil && access.SetsPassword(n) {
			err = s.auditPassword()
		}
		if err == nil {
			for _, warning := range outcome.Warnings {
				s.Warning(warning)
			}
			s.pin.Change(outcome.After)
			s.auditChange(outcome.After, audit.Privileges, access.Tag(n), outcome.Summary)
			s.engine.config.Log.Info("a transaction is changing roles or privileges",
				"user", s.user, "change", outcome.Summary)
		}
		return err
	})
}

// permitOwnPassword lets a role that is no superuser change a password only by itself, and not too often. That needs no
// privilege, so no REVOKE could stop a role that kept the catalog's lock in this way.
func (s *Session) permitOwnPassword() error {
	a := s.runner.shape()
	if alone := a.oneShot && a.isLoneStatement() && !a.lingers; !alone && s.clientIsOrdinary() {
		return sqlerr.New(sqlerr.ActiveSQLTransaction,
			"a role that is not a superuser can change its own password only in a transaction of that one statement")
	} else if s.definer != 0 {
		return nil
	}
	return s.chargeOwnChange("its password")
}
