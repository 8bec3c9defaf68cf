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

// login knows which role a session acts as, and checks what that role may do.
type login struct {
	s         *Session
	user      string
	loginRole catalog.ID // it never changes, so other goroutines may read it
	superuser bool       // when it logged in; other goroutines may read this too

	definer     catalog.ID // inside a SECURITY DEFINER routine, its owner
	confinement confinement
	paths       usablePaths
	permitted   *exec.Plan // the latest that permitPlan has let through
}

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

// restorePermitted follows the end of a routine's statement, with its caller's plan, or the end of a batch, with nil.
func (lg *login) restorePermitted(outer *exec.Plan) { lg.permitted = outer }

func (lg *login) logIn() error {
	s := lg.s
	defer func() { s.runner.ticket.SetRole(uint64(lg.loginRole)) }()
	// Nothing can keep admin out, so an operator can still connect to a node that is cut off.
	if role := s.pin.Committed().Role(lg.user); role != nil && role.ID == catalog.OwnerRole {
		lg.loginRole = role.ID
		s.initial.Force("is_superuser", settings.OnOff(true))
		return nil
	}
	role, err := resolved(s, func() (*catalog.Role, error) {
		role := s.pin.Snapshot().Role(lg.user)
		if role == nil {
			return nil, sqlerr.New(sqlerr.InvalidAuthorizationSpecification, "role %q does not exist", lg.user).WithHint("The first role is called admin.")
		} else if !role.Login {
			return nil, sqlerr.New(sqlerr.InvalidAuthorizationSpecification, "role %q is not permitted to log in", lg.user)
		}
		return role, nil
	})
	if err == nil {
		lg.loginRole = role.ID
		s.initial.Force("is_superuser", settings.OnOff(role.Superuser))
	}
	return err
}

// noRole is the ID of no role, so it has no privileges.
const noRole = ^catalog.ID(0)

// roleID returns the role whose privileges apply. What SET ROLE has named is looked up each time, so it comes and goes
// with the other settings, and a session that loses its membership loses the privileges.
func (lg *login) roleID() catalog.ID {
	if lg.definer != 0 {
		return lg.definer
	}
	return lg.callerID()
}

// callerID is roleID outside any SECURITY DEFINER routine.
func (lg *login) callerID() catalog.ID {
	if lg.s.settings.current.Role == "" {
		return lg.sessionRole()
	}
	role, err := access.Assume(lg.s.pin.Snapshot(), lg.sessionRole(), lg.s.settings.current.Role)
	if err != nil {
		return noRole
	}
	return role.ID
}

// sessionUser returns the name of the role that logged in, or of the one that SET SESSION AUTHORIZATION has named.
func (lg *login) sessionUser() string { return cmp.Or(lg.s.settings.current.Authorization, lg.user) }

// sessionRole returns the ID of the sessionUser.
func (lg *login) sessionRole() catalog.ID {
	if lg.sessionUser() == lg.user {
		return lg.loginRole
	}
	role := lg.s.pin.Snapshot().Role(lg.sessionUser())
	if role == nil || role.ID == catalog.Everybody || !lg.loggedInAsSuperuser() {
		return noRole
	}
	return role.ID
}

// BeganAsSuperuser reports whether the session's role was a superuser when it logged in.
func (s *Session) BeganAsSuperuser() bool {
	was, _ := s.initial.Get("is_superuser")
	return was == settings.OnOff(true)
}

func (lg *login) loggedInAsSuperuser() bool {
	return access.CheckSuperuser(catalog.Get[*catalog.Role](lg.s.pin.Snapshot(), lg.loginRole), "") == nil
}

// setAuthorization is SET SESSION AUTHORIZATION, which also ends SET ROLE.
func (lg *login) setAuthorization(name string, local bool) error {
	s := lg.s
	if lg.definer == 0 && name == lg.user && name == lg.sessionUser() && s.settings.current.Role == "" {
		return nil // tools put this back as they found it
	}
	if lg.definer != 0 || name != lg.user && !lg.loggedInAsSuperuser() {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to set session authorization")
	}
	role, err := resolved(s, func() (*catalog.Role, error) { return access.Assume(s.pin.Snapshot(), lg.loginRole, name) })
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
func (lg *login) setRole(name string, local bool) error {
	s := lg.s
	if lg.definer != 0 {
		return sqlerr.New(sqlerr.InsufficientPrivilege, `cannot set parameter "role" within security-definer function`)
	}
	superuser, _ := s.initial.Get("is_superuser")
	if name != "none" || lg.sessionUser() != lg.user {
		role, err := resolved(s, func() (*catalog.Role, error) {
			if name == "none" {
				return access.Assume(s.pin.Snapshot(), lg.loginRole, lg.sessionUser())
			}
			return access.Assume(s.pin.Snapshot(), lg.sessionRole(), name)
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
func (lg *login) role() *catalog.Role {
	return catalog.Get[*catalog.Role](lg.s.pin.Snapshot(), lg.roleID())
}

// permit returns the error of a check, unless a newer catalog lets it pass.
func (lg *login) permit(check func() error) error {
	if lg.isAdmin() {
		return nil
	}
	return lg.permitEvenAdmin(nil, check)
}

// isAdmin reports whether the session acts as admin, which is always a superuser.
func (lg *login) isAdmin() bool {
	return lg.s.settings.current.Role == "" && lg.sessionUser() == lg.user && lg.roleID() == catalog.OwnerRole
}

func (lg *login) permitEvenAdmin(plan *exec.Plan, check func() error) error {
	_, refusal := resolved(lg.s, func() (struct{}, error) { return struct{}{}, check() })
	if needsNoCheck(refusal) {
		return refusal
	}
	return cmp.Or(lg.confirmRights(plan), refusal)
}

// confirmRights fails if what a check has just read of roles and policies is no longer so. A transaction that stays at
// an old timestamp must not keep its rights. Nor must one that has locked the catalog, since that lock is lost with its
// leaseholder. plan is nil unless the check was for one.
func (lg *login) confirmRights(plan *exec.Plan) error {
	s := lg.s
	present := s.engine.catalog.Current().Snapshot
	// Most expressions of a routine need nothing.
	if plan == nil || len(plan.Needs) > 0 && !s.pin.MaySkipPresent() {
		ask := s.pin.Present
		if s.runner.putsOffWitnesses(plan) {
			ask = s.pin.PresentByOwnClock
		}
		var err error
		if present, err = ask(s.env.Context); err != nil {
			return err
		}
	}
	if present.Same(s.pin.Committed()) || !lg.rightsDifferIn(present, plan) {
		return nil
	}
	return s.pin.ConfirmNow(s.env.Context)
}

// rightsDifferIn reports whether another catalog differs in the session's roles, in the owners of a plan's views, in
// any role that those are members of, or in the row security of the plan's tables.
func (lg *login) rightsDifferIn(other *catalog.Snapshot, plan *exec.Plan) bool {
	in := lg.s.pin.Snapshot()
	roles := []catalog.ID{lg.roleID(), lg.loginRole}
	if plan != nil {
		for _, need := range plan.Needs {
			roles = append(roles, need.ViewOwner)
		}
		if slices.ContainsFunc(plan.Uses, func(t *catalog.Table) bool { return access.GuardDiffers(in, other, t) }) {
			return true
		}
		if lg.s.schema.clientIsOrdinary() && lg.lendersDifferIn(other, plan) {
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
func (lg *login) lendersDifferIn(other *catalog.Snapshot, plan *exec.Plan) bool {
	return slices.ContainsFunc(plan.Uses, func(t *catalog.Table) bool {
		return t.Kind == catalog.View && !lg.s.pin.HasUsed(t) && !other.Has(t)
	}) || slices.ContainsFunc(plan.Needs, func(need access.Need) bool {
		r, ok := need.Object.(*catalog.Routine)
		return ok && r.Definer && !other.Has(r)
	}) || slices.ContainsFunc(plan.PolicyCalls, func(r *catalog.Routine) bool {
		return !other.Has(cmp.Or(r.Generic, r))
	})
}

// permitPlan returns an error unless the session's role may run a plan.
func (lg *login) permitPlan(plan *exec.Plan) error {
	err := lg.checkPlan(plan)
	if err == nil {
		lg.permitted = plan
	}
	return err
}

func (lg *login) checkPlan(plan *exec.Plan) error {
	if plan.ForNobody {
		return sqlerr.New(sqlerr.InternalError, "a plan that was made for no role cannot run as a role's statement")
	}
	if plan.ForRole != 0 && !plan.Suits(lg.roleID()) {
		return sqlerr.Unsupported("changing the role between binding and running a statement that policies apply to")
	}
	if plan.Restricted != nil {
		if value, _ := lg.s.Setting("row_security"); value == "off" {
			return sqlerr.New(sqlerr.InsufficientPrivilege,
				"query would be affected by row-level security policy for table %q", plan.Restricted.Name)
		}
	}
	needs := plan.Needs
	verdicts := plan.Permitted
	if lg.confinement.mending {
		needs = slices.DeleteFunc(slices.Clone(needs), isWaivedForMending)
		verdicts = nil
		lg.noteTables(plan.Uses)
	}
	// A view can do no more than its owner may, whoever reads it.
	if lg.isAdmin() && !slices.ContainsFunc(plan.Needs, func(need access.Need) bool { return need.ViewOwner != 0 }) {
		return nil
	}
	return lg.permitEvenAdmin(plan, func() error {
		return lg.recall(verdicts, func(in *catalog.Snapshot, role *catalog.Role) error {
			return access.Check(in, role, needs...)
		})
	})
}

// permitKey returns an error unless the session's role may use an idempotency key.
func (lg *login) permitKey() error {
	if lg.isAdmin() {
		return nil
	}
	return lg.permitEvenAdmin(writesKey, func() error { return lg.recall(&lg.s.engine.keyUsers, access.CheckKeyUser) })
}

// writesKey stands for the write of an idempotency key. Like a plan's writes, it has no effect before the commit.
var writesKey = &exec.Plan{Needs: []access.Need{{Object: catalog.IdempotencyKeys, Privileges: access.Insert}}}

// recall returns the error of a check for the session's role. The verdicts, which may be nil, are that check's.
func (lg *login) recall(verdicts *catalog.Verdicts, check func(*catalog.Snapshot, *catalog.Role) error) error {
	if verdicts == nil || lg.s.pin.Locked() { // a catalog that is being changed is not worth keeping alive
		return check(lg.s.pin.Snapshot(), lg.role())
	}
	return verdicts.Check(lg.s.pin.Snapshot(), lg.roleID(), check)
}

// permitCall comes before every call of a routine. A plan lists the calls that it is known to make. Any other is checked
// here: one of a foreign key's action, of a schema change, or for a value that a trigger has set.
func (lg *login) permitCall(c *exec.Context, call *exec.Expr) error {
	r := cmp.Or(call.Routine.Generic, call.Routine)
	need := access.Need{Object: r, Privileges: access.Execute, ViewOwner: call.CalledFor}
	if r.ID == 0 || c.Covers(lg.permitted, need) { // a DO block has no ID
		return nil
	}
	if lg.confinement.mending && r.Volatility != catalog.Volatile {
		return nil
	}
	check := func() error { return access.Check(lg.s.pin.Snapshot(), lg.role(), need) }
	if lg.s.internal || lg.confinement.restricted { // the work was permitted as a whole, under the catalog that it keeps to
		return check()
	}
	return lg.permit(check)
}

// roles is types.Env.Roles.
func (lg *login) roles() sqlerr.Roles { return sqlerr.Roles{lg.callerID(), lg.roleID()} }

// censored leaves the values of a row out of an error, unless the roles that it was raised for may read them, and so may
// the one that gets it.
func (lg *login) censored(e *sqlerr.Error) *sqlerr.Error {
	e = lg.withSchema(e)
	if e.Reveals == 0 {
		return e
	}
	in := lg.s.pin.Snapshot()
	mayRead := func(id catalog.ID) bool {
		role := catalog.Get[*catalog.Role](in, id)
		if id == 0 || access.CheckSuperuser(role, "") == nil {
			return true
		}
		table := catalog.Get[*catalog.Table](in, e.Reveals)
		return table != nil && access.ReadsAll(in, role, table)
	}
	client, acting := e.RaisedFor[0], e.RaisedFor[1]
	if lg.definer != 0 { // a handler may use what its own role can read, whoever has called it
		client = 0
	}
	if mayRead(lg.roleID()) && mayRead(acting) && mayRead(client) {
		return e
	}
	plain := *e
	plain.Detail = ""
	return &plain
}

// withSchema gives a constraint's error the schema of its table, of which the executor knows only the ID.
func (lg *login) withSchema(e *sqlerr.Error) *sqlerr.Error {
	if e.Reveals == 0 || e.Table == "" {
		return e
	}
	in := lg.s.pin.Snapshot().Unnoted()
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
func (lg *login) permitSequence(function string, sequence *catalog.Table) error {
	return lg.permit(func() error {
		held := access.Held(lg.s.pin.Snapshot(), lg.role(), sequence)
		if owner := catalog.Get[*catalog.Table](lg.s.pin.Snapshot(), sequence.Sequence.OwnerTable); owner != nil && access.Held(lg.s.pin.Snapshot(), lg.role(), owner)&access.Insert != 0 {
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
func (lg *login) permitConnection() error {
	return lg.permit(func() error {
		database := catalog.Get[*catalog.Database](lg.s.pin.Snapshot(), lg.s.database)
		if database == nil {
			return sqlerr.New(sqlerr.InvalidCatalogName, "the database has just been dropped")
		}
		return access.Check(lg.s.pin.Snapshot(), lg.role(), access.Need{Object: database, Privileges: access.Connect})
	})
}

// changeAccess runs a statement about roles or privileges.
func (lg *login) changeAccess(n *pg.Node) error {
	s := lg.s
	// Refuse before taking the catalog's lock, which an open transaction would keep from everybody else.
	if err := lg.permit(func() error { return access.Permit(s.Scope(), lg.role(), n) }); err != nil {
		return err
	}
	if access.OnlySetsPassword(n) {
		if err := lg.permitOwnPassword(); err != nil {
			return err
		}
	} else if s.auditor.isAuditedGuest() {
		if err := s.auditor.chargeOwnChange("its defaults or grants"); err != nil {
			return err
		}
	}
	s.txn.revokes = access.MayRevoke(n) && !s.schema.clientIsOrdinary()
	if s.txn.revokes && !access.OnlySetsPassword(n) {
		s.txn.revokesFrom = s.schema.topicToRevoke(n)
	}
	return s.schema.changeCatalogBy(n, access.Tag(n), func() error {
		outcome, err := access.Apply(s.Scope(), lg.role(), n, ddl.FindRoutine)
		if err == nil && access.SetsPassword(n) {
			err = s.auditor.auditPassword()
		}
		if err == nil {
			for _, warning := range outcome.Warnings {
				s.Warning(warning)
			}
			s.pin.Change(outcome.After)
			s.auditor.auditChange(outcome.After, audit.Privileges, access.Tag(n), outcome.Summary)
			s.engine.config.Log.Info("a transaction is changing roles or privileges",
				"user", lg.user, "change", outcome.Summary)
		}
		return err
	})
}

// permitOwnPassword lets a role that is no superuser change a password only by itself, and not too often. That needs no
// privilege, so no REVOKE could stop a role that kept the catalog's lock in this way.
func (lg *login) permitOwnPassword() error {
	a := lg.s.runner.shape()
	if alone := a.oneShot && a.isLoneStatement() && !a.lingers; !alone && lg.s.schema.clientIsOrdinary() {
		return sqlerr.New(sqlerr.ActiveSQLTransaction,
			"a role that is not a superuser can change its own password only in a transaction of that one statement")
	} else if lg.definer != 0 {
		return nil
	}
	return lg.s.auditor.chargeOwnChange("its password")
}
