package catalog

import "slices"

// The functions of an extension are built in, and work whether or not it has been created. But a dump must create it,
// and must name those functions with its schema, or else PostgreSQL cannot load the definitions that call them.

// Extension is what CREATE EXTENSION has recorded in a database.
type Extension struct {
	Name    string
	Schema  ID
	Comment string `json:",omitempty"`
	Owner   ID     `json:",omitempty"` // as in Meta
}

// Header lets an extension's owner be checked as any object's is. It has no ID of its own.
func (e *Extension) Header() *Meta { return &Meta{Name: e.Name, Owner: e.Owner} }

// AvailableExtension is one that CREATE EXTENSION accepts.
type AvailableExtension struct {
	ID        ID // its OID in every database
	Name      string
	Version   string
	Comment   string
	Functions []string // those that are built in
}

// StatementsExtension is the extension that turns StatementsSwitch on. Its view, of the same name, is built in too.
const StatementsExtension = "pg_stat_statements"

// firstExtensionID is far above any object's ID. pg_dump would leave out an extension whose OID is below FirstUserID.
const firstExtensionID ID = 1 << 30

// AvailableExtensions leaves out plpgsql, which every database has.
var AvailableExtensions = []*AvailableExtension{
	{firstExtensionID, StatementsExtension, "1.10", "planning and execution statistics of statements", nil},
	{firstExtensionID + 1, "pgcrypto", "1.3", "cryptographic functions", []string{"digest", "hmac", "gen_random_bytes"}},
	{firstExtensionID + 2, "uuid-ossp", "1.1", "universally unique identifiers", []string{"uuid_generate_v4"}},
}

// ExtensionNamed returns an available extension, or nil.
func ExtensionNamed(name string) *AvailableExtension {
	return availableExtension(func(e *AvailableExtension) bool { return e.Name == name })
}

// ExtensionOf returns the extension that a built-in function belongs to, or nil.
func ExtensionOf(function string) *AvailableExtension {
	return availableExtension(func(e *AvailableExtension) bool { return slices.Contains(e.Functions, function) })
}

func availableExtension(fits func(*AvailableExtension) bool) *AvailableExtension {
	if i := slices.IndexFunc(AvailableExtensions, fits); i >= 0 {
		return AvailableExtensions[i]
	}
	return nil
}

// Extension returns one that has been created in the database, which may be nil; or else nil.
func (d *Database) Extension(name string) *Extension {
	if d == nil {
		return nil
	}
	if i := slices.IndexFunc(d.Extensions, func(e *Extension) bool { return e.Name == name }); i >= 0 {
		return d.Extensions[i]
	}
	return nil
}

// ExtensionSchema returns the schema in which an extension's functions are said to be. Until the extension is created,
// that is public, or without such a schema pg_catalog.
func (s Scope) ExtensionSchema(name string) *Schema {
	if e := Get[*Database](s.Snapshot, s.DatabaseID).Extension(name); e != nil {
		return Get[*Schema](s.Snapshot, e.Schema)
	} else if public := s.Schema(s.DatabaseID, "public"); public != nil {
		return public
	}
	return Get[*Schema](s.Snapshot, PgCatalog)
}
