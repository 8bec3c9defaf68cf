package catalog

import (
	"encoding/binary"
	"slices"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/kv"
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

// The order of a transaction's statements is not stored. So one that writes to a table, and then drops it or takes it
// out of a publication, leaves a note for change feeds, which would otherwise take the writes for unpublished ones.
// The note is the deletion of a key that never has a row, so it goes when the history does.
const departurePrefix = kv.FirstSQLKey + "d"

// DepartureSpan holds those notes.
var DepartureSpan = base.Prefix(departurePrefix)

// Departure is a note that a table was written while it was still published.
type Departure struct {
	Table       ID
	Truncations uint32 // the table's, when it left
	From        ID     // the publication; or zero for the feeds of all tables, which a table leaves by being dropped
}

func (d Departure) key() base.Key {
	key := []byte(departurePrefix)
	for _, n := range []uint32{d.Table, d.Truncations, d.From} {
		key = binary.BigEndian.AppendUint32(key, n)
	}
	return base.Key(key)
}

// ParseDeparture reads a key of DepartureSpan.
func ParseDeparture(key base.Key) Departure {
	number := func(i int) uint32 { return binary.BigEndian.Uint32([]byte(key[len(departurePrefix)+4*i:])) }
	return Departure{number(0), number(1), number(2)}
}

// NoteDepartures is called after each statement that changes the catalog, with the catalogs before and after it.
func NoteDepartures(txn kv.Txn, committed, before, after *Snapshot) {
	committed, before, after = committed.Unnoted(), before.Unnoted(), after.Unnoted()
	for _, t := range All[*Table](before) {
		was := Get[*Table](committed, t.ID)
		if was == nil || !before.CanPublish(t) || t.Partitioning != nil {
			continue
		}
		for _, from := range feedsLeft(t, before, after) {
			if txn.Holds(t.Primary.Span()) || was.Truncations != t.Truncations {
				txn.Put(Departure{t.ID, t.Truncations, from}.key(), nil)
			}
		}
	}
}

// feedsLeft returns those that send less of a table under one catalog than they did under another: see Departure.From.
func feedsLeft(t *Table, before, after *Snapshot) (left []ID) {
	now := Get[*Table](after, t.ID)
	if now == nil {
		left = append(left, 0)
	}
	database := Get[*Schema](before, t.Parent).Parent
	for _, p := range before.Publications(database) {
		next := after.PublicationWithID(database, p.ID)
		stays := now != nil && next != nil && next.Covers(after, now) && p.Operations&^next.Operations == 0
		if !stays && p.Covers(before, t) {
			left = append(left, p.ID)
		}
	}
	return left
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
