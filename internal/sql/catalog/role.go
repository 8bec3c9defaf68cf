package catalog

import "slices"

// The roles that every cluster starts with.
const (
	// Everybody is SQL's PUBLIC, of which every role is a member.
	Everybody ID = 9
	// OwnerRole is "admin", which owns the built-in objects, and those that name no other owner.
	OwnerRole ID = 10
)

// Privileges is a set of the things that GRANT allows. Package access says what they are.
type Privileges uint16

// Role is a user or a group, in all databases.
type Role struct {
	Meta
	Login, Superuser bool
	Replication      bool              `json:",omitempty"` // it may use replication slots, and so read every table
	BypassRLS        bool              `json:",omitempty"` // no policy applies to it
	CreateDB         bool              `json:",omitempty"` // it may create databases
	Password         string            `json:",omitempty"` // a SCRAM verifier, never the password itself
	MemberOf         []ID              `json:",omitempty"`
	Grants           map[ID]Privileges `json:",omitempty"` // by object; those that are gone may linger
	// Waived is what has been revoked of the privileges that come without a grant: an owner's, and PUBLIC's EXECUTE.
	Waived   map[ID]Privileges `json:",omitempty"`
	Defaults []DefaultGrant    `json:",omitempty"` // for the objects that this role creates

	ConnectionLimit *int      `json:",omitempty"` // in the whole cluster; nil for none
	ValidUntil      *int64    `json:",omitempty"` // when its password expires, as a timestamptz; nil for never
	Settings        []Setting `json:",omitempty"` // that its sessions start with; Everybody's are for all roles
	Switches        []string  `json:",omitempty"` // only Everybody has these: see Switched
	// DecoySecret makes the salts of roles that do not exist, alike on every node. Only OwnerRole has it.
	DecoySecret string `json:",omitempty"`
}

// Setting is the value that a parameter starts with.
type Setting struct {
	Database    ID `json:",omitempty"` // zero for all
	Name, Value string
}

// The switches are settings of the cluster that plans depend on, or that each statement asks about.
const (
	AuditSwitch      = "regionfast.audit_log"
	StatementsSwitch = "regionfast.track_statements"
)

// Switched reports whether a switch is on.
func (s *Snapshot) Switched(name string) bool {
	return slices.Contains(Get[*Role](s, Everybody).Switches, name)
}

// WithSwitch returns the catalog with a switch on or off.
func (s *Snapshot) WithSwitch(name string, on bool) *Snapshot {
	if s.Switched(name) == on {
		return s
	}
	role := *Get[*Role](s, Everybody)
	role.Switches = slices.DeleteFunc(slices.Clone(role.Switches), func(other string) bool { return other == name })
	if on {
		role.Switches = append(role.Switches, name)
	}
	return s.With(&role)
}

// DefaultScope is the new objects that an ALTER DEFAULT PRIVILEGES is about.
type DefaultScope struct {
	Database ID
	Schema   ID   // zero for all of the database's
	Kind     byte // as in pg_default_acl: 'r' for tables and views, 'S' for sequences, 'f' for routines, 'n' for schemas
}

// DefaultGrant is what one role gets on each new object of a scope. One for a whole database replaces the privileges
// that come without a grant. One for a schema adds to that.
type DefaultGrant struct {
	DefaultScope
	Grantee    ID
	Privileges Privileges
}

// Role returns a role by name, or nil.
func (s *Snapshot) Role(roleName string) *Role {
	role, _ := s.named(name{parent: roleNames, name: roleName}).(*Role)
	return role
}

// roleNames is the ID of no object, and keeps the names of roles apart from all others.
const roleNames ID = 1
