package access

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Tag returns the command tag of a statement that Apply runs, and "" for any other.
func Tag(statement *pg_query.Node) string {
	switch n := statement.Node.(type) {
	case *pg_query.Node_CreateRoleStmt:
		return "CREATE ROLE"
	case *pg_query.Node_AlterRoleStmt, *pg_query.Node_AlterRoleSetStmt:
		return "ALTER ROLE"
	case *pg_query.Node_AlterDatabaseSetStmt:
		return "ALTER DATABASE"
	case *pg_query.Node_DropRoleStmt:
		return "DROP ROLE"
	case *pg_query.Node_GrantStmt:
		return grantOrRevoke(n.GrantStmt.IsGrant)
	case *pg_query.Node_AlterDefaultPrivilegesStmt:
		return "ALTER DEFAULT PRIVILEGES"
	case *pg_query.Node_GrantRoleStmt:
		return grantOrRevoke(n.GrantRoleStmt.IsGrant) + " ROLE"
	}
	return ""
}

// MayRevoke reports whether a statement is one by which a role is stopped.
func MayRevoke(statement *pg_query.Node) bool {
	switch Tag(statement) {
	case "REVOKE", "REVOKE ROLE", "DROP ROLE":
		return true
	}
	return statement.GetAlterRoleStmt() != nil
}

func grantOrRevoke(isGrant bool) string {
	if isGrant {
		return "GRANT"
	}
	return "REVOKE"
}

// Permit returns an error if a statement is only for superusers, and the user is none. Apply checks who owns what.
func Permit(scope catalog.Scope, user *catalog.Role, statement *pg_query.Node) error {
	isSelf := func(spec *pg_query.RoleSpec) bool {
		role, err := FindRole(scope, user, spec)
		return err == nil && role.ID == user.ID
	}
	setFor := statement.GetAlterRoleSetStmt().GetRole()
	switch {
	case user == nil:
	case statement.GetGrantStmt() != nil, statement.GetAlterDefaultPrivilegesStmt() != nil,
		statement.GetAlterDatabaseSetStmt() != nil, setFor != nil && isSelf(setFor),
		OnlySetsPassword(statement) && isSelf(statement.GetAlterRoleStmt().Role):
		return nil
	}
	return CheckSuperuser(user, "change roles or privileges")
}

// OnlySetsPassword reports whether a statement is ALTER ROLE ... PASSWORD, with no other option.
func OnlySetsPassword(statement *pg_query.Node) bool {
	options := statement.GetAlterRoleStmt().GetOptions()
	return len(options) == 1 && options[0].GetDefElem().Defname == "password"
}

// RoutineFinder returns the routine that a statement names. That takes the planner, which itself needs this package.
type RoutineFinder func(catalog.Scope, pg_query.ObjectType, *pg_query.ObjectWithArgs) (*catalog.Routine, error)

// Outcome is what a statement has done.
type Outcome struct {
	After    *catalog.Snapshot
	Summary  string // a line for the log, which holds no password
	Warnings []*sqlerr.Error
}

// Apply runs a statement that user has sent.
func Apply(
	scope catalog.Scope, user *catalog.Role, statement *pg_query.Node, findRoutine RoutineFinder,
) (_ Outcome, err error) {
	if err := Permit(scope, user, statement); err != nil {
		return Outcome{}, err
	}
	c := change{Scope: scope, user: user, findRoutine: findRoutine}
	switch n := statement.Node.(type) {
	case *pg_query.Node_CreateRoleStmt:
		err = c.createRole(n.CreateRoleStmt)
	case *pg_query.Node_AlterRoleStmt:
		err = c.alterRole(n.AlterRoleStmt)
	case *pg_query.Node_AlterRoleSetStmt:
		err = c.alterSettings(n.AlterRoleSetStmt.Role, n.AlterRoleSetStmt.Database, n.AlterRoleSetStmt.Setstmt)
	case *pg_query.Node_AlterDatabaseSetStmt:
		err = c.alterSettings(nil, n.AlterDatabaseSetStmt.Dbname, n.AlterDatabaseSetStmt.Setstmt)
	case *pg_query.Node_DropRoleStmt:
		err = c.dropRoles(n.DropRoleStmt)
	case *pg_query.Node_GrantStmt:
		err = c.grant(n.GrantStmt)
	case *pg_query.Node_AlterDefaultPrivilegesStmt:
		err = c.alterDefaults(n.AlterDefaultPrivilegesStmt)
	case *pg_query.Node_GrantRoleStmt:
		err = c.grantRoles(n.GrantRoleStmt)
	}
	if err != nil {
		return Outcome{}, err
	}
	c.ensureDecoySecret()
	return Outcome{c.Snapshot, strings.Join(c.notes, "; "), c.warnings}, nil
}

// change is a statement at work. Its Snapshot is replaced as it goes.
type change struct {
	catalog.Scope
	user        *catalog.Role
	findRoutine RoutineFinder
	notes       []string // for the log
	warnings    []*sqlerr.Error
}

func (c *change) role(id catalog.ID) *catalog.Role { return catalog.Get[*catalog.Role](c.Snapshot, id) }

func (c *change) note(format string, args ...any) {
	c.notes = append(c.notes, fmt.Sprintf(format, args...))
}

// edit replaces a role with a changed copy.
func (c *change) edit(id catalog.ID, f func(*catalog.Role)) {
	role := *c.role(id)
	role.MemberOf = slices.Clone(role.MemberOf)
	role.Grants = maps.Clone(role.Grants)
	role.Waived = maps.Clone(role.Waived)
	role.Defaults = slices.Clone(role.Defaults)
	f(&role)
	c.Snapshot = c.With(&role)
}

// find returns a role other than PUBLIC.
func (c *change) find(spec *pg_query.RoleSpec) (*catalog.Role, error) {
	name := spec.Rolename
	switch spec.Roletype {
	case pg_query.RoleSpecType_ROLESPEC_PUBLIC:
		name = "public"
	case pg_query.RoleSpecType_ROLESPEC_CSTRING:
	case pg_query.RoleSpecType_ROLESPEC_SESSION_USER:
		if role := c.role(c.SessionID); role != nil { // unless it has been dropped
			name = role.Name
		}
	default:
		name = c.user.Name
	}
	if role := c.Role(name); role != nil && role.ID != catalog.Everybody {
		return role, nil
	}
	return nil, sqlerr.New(sqlerr.UndefinedObject, "role %q does not exist", name)
}

func (c *change) createRole(s *pg_query.CreateRoleStmt) error {
	if c.Role(s.Role) != nil {
		return sqlerr.New(sqlerr.DuplicateObject, "role %q already exists", s.Role)
	}
	id, next := c.NewID()
	role := &catalog.Role{Meta: catalog.Meta{ID: id, Name: s.Role}, Login: s.StmtType == pg_query.RoleStmtType_ROLESTMT_USER}
	c.Snapshot = next.With(role)
	c.note("create role %q", s.Role)
	return c.setOptions(role, s.Options)
}

func (c *change) alterRole(s *pg_query.AlterRoleStmt) error {
	role, err := c.find(s.Role)
	if err != nil {
		return err
	}
	return c.setOptions(role, s.Options)
}

func (c *change) setOptions(role *catalog.Role, options []*pg_query.Node) error {
	for _, node := range options {
		name := node.GetDefElem().Defname
		arg := node.GetDefElem().Arg
		on := arg.GetBoolean().GetBoolval()
		switch {
		case name == "password":
			stored, err := verifier(arg.GetString_().GetSval())
			if err != nil {
				return err
			}
			c.edit(role.ID, func(r *catalog.Role) { r.Password = stored })
			c.note("set the password of %q", role.Name)
		case (name == "canlogin" || name == "superuser") && role.ID == catalog.OwnerRole && !on:
			return sqlerr.New(sqlerr.InsufficientPrivilege, "role %q must stay a superuser that can log in", role.Name)
		case name == "canlogin":
			c.edit(role.ID, func(r *catalog.Role) { r.Login = on })
			c.note("set login of %q to %v", role.Name, on)
		case name == "superuser":
			c.edit(role.ID, func(r *catalog.Role) { r.Superuser = on })
			c.note("set superuser of %q to %v", role.Name, on)
		case name == "isreplication":
			c.edit(role.ID, func(r *catalog.Role) { r.Replication = on })
			c.note("set replication of %q to %v", role.Name, on)
		case name == "bypassrls":
			c.edit(role.ID, func(r *catalog.Role) { r.BypassRLS = on })
			c.note("set bypassrls of %q to %v", role.Name, on)
		case name == "createdb":
			c.edit(role.ID, func(r *catalog.Role) { r.CreateDB = on })
			c.note("set createdb of %q to %v", role.Name, on)
		case name == "connectionlimit":
			if err := c.setConnectionLimit(role, int(arg.GetInteger().GetIval())); err != nil {
				return err
			}
		case name == "validUntil":
			until, err := types.Timestamptz.Parse(c.Env, arg.GetString_().GetSval())
			if err != nil {
				return err
			}
			c.edit(role.ID, func(r *catalog.Role) { r.ValidUntil = new(until.Int()) })
			c.note("set the expiry of %q to %s", role.Name, types.Timestamptz.Format(c.Env, until))
		case name == "addroleto":
			for _, group := range arg.GetList().Items {
				if err := c.setMembership(group.GetRoleSpec(), named(role.Name), true); err != nil {
					return err
				}
			}
		case name == "createrole" && c.role(role.ID).Superuser:
			// A superuser may do that anyway. pg_dumpall names it after SUPERUSER.
		case arg.GetBoolean() != nil && on == (name == "inherit"): // NOCREATEROLE and the like: as every role is
		default:
			return sqlerr.Unsupported("the role option %q", name)
		}
	}
	return nil
}

func (c *change) setConnectionLimit(role *catalog.Role, limit int) error {
	if limit < -1 {
		return sqlerr.New(sqlerr.InvalidParameterValue, "invalid connection limit: %d", limit)
	}
	c.edit(role.ID, func(r *catalog.Role) {
		r.ConnectionLimit = nil
		if limit >= 0 {
			r.ConnectionLimit = &limit
		}
	})
	c.note("set the connection limit of %q to %d", role.Name, limit)
	return nil
}

func named(name string) *pg_query.RoleSpec {
	return &pg_query.RoleSpec{Roletype: pg_query.RoleSpecType_ROLESPEC_CSTRING, Rolename: name}
}

func (c *change) dropRoles(s *pg_query.DropRoleStmt) error {
	for _, spec := range s.Roles {
		role, err := c.find(spec.GetRoleSpec())
		switch {
		case err != nil && s.MissingOk:
			continue
		case err != nil:
			return err
		case role.ID == c.user.ID:
			return sqlerr.New(sqlerr.ObjectInUse, "current user cannot be dropped")
		case role.ID == c.SessionID:
			return sqlerr.New(sqlerr.ObjectInUse, "session user cannot be dropped")
		case role.ID == catalog.OwnerRole || isNeeded(c.Snapshot, role):
			return sqlerr.New(sqlerr.DependentObjectsStillExist, "role %q cannot be dropped because some objects depend on it", role.Name).
				WithHint("Run REASSIGN OWNED and DROP OWNED for it first, in each database.")
		}
		for _, member := range catalog.All[*catalog.Role](c.Snapshot) {
			if i := slices.Index(member.MemberOf, role.ID); i >= 0 {
				c.edit(member.ID, func(r *catalog.Role) { r.MemberOf = slices.Delete(r.MemberOf, i, i+1) })
			}
		}
		c.Snapshot = c.Without(role.ID)
		c.note("drop role %q", role.Name)
	}
	return nil
}

func (c *change) grantRoles(s *pg_query.GrantRoleStmt) error {
	if len(s.Opt) > 0 {
		return sqlerr.Unsupported("an option of a role's membership")
	}
	for _, group := range s.GrantedRoles {
		for _, member := range s.GranteeRoles {
			if err := c.setMembership(named(group.GetAccessPriv().PrivName), member.GetRoleSpec(), s.IsGrant); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *change) setMembership(groupSpec, memberSpec *pg_query.RoleSpec, isGrant bool) error {
	group, err := c.find(groupSpec)
	if err != nil {
		return err
	}
	member, err := c.find(memberSpec)
	switch {
	case err != nil:
		return err
	case group.ID == catalog.OwnerRole:
		return sqlerr.Unsupported("membership of the role admin").WithHint("Use ALTER ROLE ... SUPERUSER.")
	case isGrant && slices.Contains(slices.Collect(Memberships(c.Snapshot, group)), member):
		return sqlerr.New("0LP01", "role %q is a member of role %q", group.Name, member.Name)
	}
	c.edit(member.ID, func(r *catalog.Role) {
		r.MemberOf = slices.DeleteFunc(r.MemberOf, func(id catalog.ID) bool { return id == group.ID })
		if isGrant {
			r.MemberOf = append(r.MemberOf, group.ID)
		}
	})
	c.note("%s role %q, for %q", grantOrRevoke(isGrant), group.Name, member.Name)
	return nil
}
