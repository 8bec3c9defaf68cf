package catalog

import (
	"slices"
	"strings"

	"regionfast/internal/kv/row"
)

// Operations is a set of the kinds of change that a publication can send.
type Operations uint8

// The operations.
const (
	Insert Operations = 1 << iota
	Update
	Delete
	Truncate

	AllOperations = Insert | Update | Delete | Truncate
)

// Publication says which changes a change feed sends. It is kept in its Database, and never modified.
type Publication struct {
	Meta
	Operations Operations
	AllTables  bool `json:",omitempty"`
	// Tables and Schemas may name some that have been dropped. An ID is never used again.
	Tables  []ID `json:",omitempty"`
	Schemas []ID `json:",omitempty"`
}

// Covers reports whether the publication has a table, which must be among its database's Publishable.
func (p *Publication) Covers(s *Snapshot, t *Table) bool {
	named := func(t *Table) bool { return slices.Contains(p.Tables, t.ID) || slices.Contains(p.Schemas, t.Parent) }
	return p.AllTables || named(t) || slices.ContainsFunc(s.Ancestors(t), named)
}

// Publications returns those of a database.
func (s *Snapshot) Publications(database ID) []*Publication {
	if d := Get[*Database](s, database); d != nil {
		return d.Publications
	}
	return nil
}

// Publication returns a database's publication by name, or nil.
func (s *Snapshot) Publication(database ID, name string) *Publication {
	for _, p := range s.Publications(database) {
		if p.Name == name {
			return p
		}
	}
	return nil
}

// PublicationWithID returns a database's publication, whatever its name, or nil.
func (s *Snapshot) PublicationWithID(database, id ID) *Publication {
	for _, p := range s.Publications(database) {
		if p.ID == id {
			return p
		}
	}
	return nil
}

// CanPublish reports whether a relation is a user's table, and not a temporary one.
func (s *Snapshot) CanPublish(t *Table) bool {
	return t.Kind == Stored && t.View == nil && !IsSystem(t) &&
		!strings.HasPrefix(Get[*Schema](s, t.Parent).Name, TempPrefix)
}

// Publishable returns the tables of a database that a publication can have.
func (s *Snapshot) Publishable(database ID) []*Table {
	return slices.DeleteFunc(All[*Table](s), func(t *Table) bool {
		return !s.CanPublish(t) || t.Partitioning != nil || t.IsRestoring() ||
			Get[*Schema](s, t.Parent).Parent != database
	})
}

// The kinds of replica identity, as in pg_class.relreplident.
const (
	IdentityPrimaryKey byte = 'd'
	IdentityIndex      byte = 'i'
	IdentityFull       byte = 'f'
	IdentityNothing    byte = 'n'
)

// ReplicaIdentity returns how a change feed names a row that is updated or deleted, and by which columns unless that
// is by all. PostgreSQL refuses such changes to a published table with no identity. Here the whole old row is sent.
func (t *Table) ReplicaIdentity() (kind byte, columns []row.Column) {
	if index := t.IdentifyingIndex(); index == t.Primary {
		return IdentityPrimaryKey, index.Uses
	} else if index != nil {
		return IdentityIndex, index.Uses
	}
	return IdentityFull, nil
}

// IdentifyingIndex returns the index whose columns are the replica identity, or nil.
func (t *Table) IdentifyingIndex() *Index {
	if t.Identity == IdentityIndex {
		return t.Index(t.IdentityIndex)
	} else if t.Identity != IdentityFull && t.HasPrimaryKey() {
		return t.Primary
	}
	return nil
}

// Identifies reports whether a column is part of the replica identity.
func (t *Table) Identifies(c *Column) bool {
	kind, columns := t.ReplicaIdentity()
	return kind == IdentityFull || slices.Contains(columns, c.ID)
}

// Renamed returns a table's definition under another name, for reading its rows. It belongs to no catalog.
func (t *Table) Renamed(schema ID, name string) *Table {
	renamed := *t
	renamed.Parent = schema
	renamed.Name = name
	return &renamed
}
