package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/pgcatalog"
	"regionfast/internal/sql/sqlerr"
)

// This file records extensions. catalog/extension.go says what that is for.

func (d *change) currentDatabase() *catalog.Database {
	database := catalog.Get[*catalog.Database](d.Scope().Snapshot, d.Scope().DatabaseID)
	if database == nil {
		fail(sqlerr.InvalidCatalogName, "the current database has been dropped")
	}
	return database
}

// setExtension replaces the record of an extension, or for nil removes it.
func (d *change) setExtension(name string, now *catalog.Extension) {
	database := *d.currentDatabase()
	database.Extensions = slices.DeleteFunc(slices.Clone(database.Extensions), func(e *catalog.Extension) bool {
		return e.Name == name
	})
	if now != nil {
		database.Extensions = append(database.Extensions, now)
	}
	d.put(&database)
}

func (d *change) createExtension(s *pg.CreateExtensionStmt) {
	exists := s.Extname == "plpgsql" || d.currentDatabase().Extension(s.Extname) != nil
	if s.Extname == catalog.StatementsExtension && !d.Scope().Switched(catalog.StatementsSwitch) && d.user().Superuser {
		d.Change(d.Scope().WithSwitch(catalog.StatementsSwitch, true))
		exists = false // ALTER SYSTEM may have stopped it, and this starts it again
	}
	if exists {
		d.tolerate(s.IfNotExists, sqlerr.DuplicateObject, "extension %q already exists", s.Extname)
		return
	}
	available := catalog.ExtensionNamed(s.Extname)
	refuse(available == nil, "the extension "+s.Extname)
	if s.Extname == catalog.StatementsExtension { // the others are trusted, as in PostgreSQL
		check(access.CheckSuperuser(d.Role(), "create extension "+s.Extname))
	}
	d.mustHold(d.currentDatabase(), access.Create)
	schema := ""
	if n := first(s.Options, func(n *pg.Node) bool { return n.GetDefElem().Defname == "schema" }); n != nil {
		schema = optionText(n.GetDefElem().Arg)
	}
	e := &catalog.Extension{Name: s.Extname, Schema: d.extensionHome(schema), Comment: available.Comment}
	e.Owner = d.user().ID
	if available.Functions != nil {
		d.Notice(sqlerr.New(sqlerr.SuccessfulCompletion,
			"of extension %q, only the functions for random UUIDs, random bytes and digests are built in", e.Name))
	}
	d.setExtension(e.Name, e)
}

// extensionHome returns the schema with a name, or with none the first of the search path.
func (d *change) extensionHome(name string) catalog.ID {
	if name == "pg_catalog" {
		return catalog.PgCatalog
	}
	schema := d.schemaToCreateIn(name)
	refuse(schema.IsTemporary(), "an extension in a temporary schema")
	return schema.ID
}

// extension returns a copy of an extension's record. If it may be missing and is, it returns nil.
func (d *change) extension(name string, missingOK bool) *catalog.Extension {
	refuse(name == "plpgsql", "dropping or moving plpgsql")
	if available := catalog.ExtensionNamed(name); available != nil {
		if e := pgcatalog.Extension(d.Scope(), available); e != nil {
			d.mustOwn(e)
			return new(*e)
		}
	}
	d.tolerate(missingOK, sqlerr.UndefinedObject, "extension %q does not exist", name)
	return nil
}

func (d *change) commentOnExtension(name, comment string) {
	if name != "plpgsql" { // old dumps comment on it
		e := d.extension(name, false)
		e.Comment = comment
		d.setExtension(name, e)
	}
}

func (d *change) moveExtension(name, schema string) {
	e := d.extension(name, false)
	check(access.CheckSuperuser(d.Role(), "move the functions of an extension"))
	e.Schema = d.extensionHome(schema)
	d.setExtension(name, e)
}

// dropExtension leaves the definitions that call its functions to dropBroken.
func (d *change) dropExtension(name string) {
	d.setExtension(name, nil)
	d.droppedExtensions = append(d.droppedExtensions, catalog.ExtensionNamed(name))
	hasIt := func(database *catalog.Database) bool { return database.Extension(name) != nil }
	isElsewhere := slices.ContainsFunc(catalog.All[*catalog.Database](d.Scope().Snapshot), hasIt)
	if name == catalog.StatementsExtension && !isElsewhere {
		d.Change(d.Scope().WithSwitch(catalog.StatementsSwitch, false))
	}
}

// dropExtensionsIn drops those of a schema that is dropped.
func (d *change) dropExtensionsIn(schema *catalog.Schema) {
	for _, e := range d.currentDatabase().Extensions {
		if e.Schema == schema.ID {
			d.dependent("schema "+schema.Name, d.currentDatabase(), "extension "+e.Name)
			d.dropExtension(e.Name)
		}
	}
}

// extensionsOfTemplate returns those of template1, for a new database with the given schema public.
func (d *change) extensionsOfTemplate(public catalog.ID) (copies []*catalog.Extension) {
	template := catalog.Get[*catalog.Database](d.Scope().Snapshot, catalog.TemplateDatabase)
	if template == nil {
		return nil
	}
	for _, e := range template.Extensions {
		copied := *e
		if e.Schema != catalog.PgCatalog {
			copied.Schema = public
		}
		copies = append(copies, &copied)
	}
	return copies
}
