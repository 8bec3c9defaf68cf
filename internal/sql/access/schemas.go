package access

import (
	"slices"

	"regionfast/internal/sql/catalog"
)

// This file is what the privileges on schemas mean for the objects in them.

// Namer is the ID of a role. It implements catalog.Namer.
type Namer catalog.ID

// CheckUsage returns an error unless the role may look into a schema.
func (n Namer) CheckUsage(s *catalog.Snapshot, schema *catalog.Schema) error {
	if catalog.ID(n) == catalog.OwnerRole { // which is always a superuser, so its transactions need not depend on that
		return nil
	}
	return Check(s, catalog.Get[*catalog.Role](s, catalog.ID(n)), Need{Object: schema, Privileges: Usage})
}

// UsablePath returns a search path without the schemas that a role may not look into.
func UsablePath(s *catalog.Snapshot, role *catalog.Role, database catalog.ID, path []string) []string {
	return slices.DeleteFunc(slices.Clone(path), func(name string) bool {
		schema := s.Schema(database, name)
		// A role that has been dropped is told that it has no privilege, and not that its tables are missing.
		return role != nil && schema != nil && !schema.IsTemporary() && Held(s, role, schema)&Usage == 0
	})
}

// reaches reports whether a role may look into a table's schema, in some session.
func reaches(s *catalog.Snapshot, role *catalog.Role, table *catalog.Table) bool {
	schema := catalog.Get[*catalog.Schema](s, table.Parent)
	return schema.IsTemporary() || Held(s, role, schema)&Usage != 0
}

// Selects reports whether a role may name a table and read it.
func Selects(s *catalog.Snapshot, role *catalog.Role, table *catalog.Table) bool {
	return Held(s, role, table)&Select != 0 && reaches(s, role, table)
}

// Migrates reports whether a role has been trusted with more than temporary objects: it owns a permanent one, or may
// create one.
func Migrates(s *catalog.Snapshot, role *catalog.Role) bool {
	return slices.ContainsFunc(catalog.All[catalog.Object](s), func(object catalog.Object) bool {
		if schema := catalog.Get[*catalog.Schema](s, object.Header().Parent); schema != nil && schema.IsTemporary() {
			return false
		}
		takesObjects := allOn(kindOf(object))&Create != 0
		return CheckOwner(s, role, object) == nil || takesObjects && Held(s, role, object)&Create != 0
	})
}
