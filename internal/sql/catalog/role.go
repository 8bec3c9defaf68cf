package catalog

// The roles that every cluster starts with.
const (
	// Everybody is SQL's PUBLIC, of which every role is a member.
	Everybody ID = 9
	// OwnerRole is "admin", which owns every object.
	OwnerRole ID = 10
)

// Privileges is a set of the things that GRANT allows. Package access says what they are.
type Privileges uint16

// Role is a user or a group, in all databases.
type Role struct {
	Meta
	Login, Superuser bool
	Password         string            `json:",omitempty"` // a SCRAM verifier, never the password itself
	MemberOf         []ID              `json:",omitempty"`
	Grants           map[ID]Privileges `json:",omitempty"` // by relation; those that are gone may linger
}

// Role returns a role by name, or nil.
func (s *Snapshot) Role(roleName string) *Role {
	s.derive()
	role, _ := s.names[name{parent: roleNames, name: roleName}].(*Role)
	return role
}

// roleNames is the ID of no object, and keeps the names of roles apart from all others.
const roleNames ID = 1
