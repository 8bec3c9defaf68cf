package pgcatalog

import (
	"slices"
	"strings"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/routine"
)

// plpgsqlExtension is below catalog.FirstUserID, which tells pg_dump that every database has the extension.
const plpgsqlExtension = catalog.RegionfastSchema - 1

// Extension returns an extension that the database has, or nil. One that was never created counts while a definition
// calls one of its functions, since a dump needs it then. Older versions did not record CREATE EXTENSION either.
func Extension(in catalog.Scope, available *catalog.AvailableExtension) *catalog.Extension {
	if e := catalog.Get[*catalog.Database](in.Snapshot, in.DatabaseID).Extension(available.Name); e != nil {
		return e
	} else if !(scope{Scope: in}).callsFunctionOf(available) {
		return nil
	}
	schema := in.ExtensionSchema(available.Name)
	return &catalog.Extension{Name: available.Name, Schema: schema.ID, Comment: available.Comment}
}

// callsFunctionOf reports whether some definition calls a function of an extension.
func (s scope) callsFunctionOf(e *catalog.AvailableExtension) bool {
	mayCall := func(text string) bool {
		return slices.ContainsFunc(e.Functions, func(name string) bool { return strings.Contains(text, name) })
	}
	var found []plan.Binding
	bind := func(t *catalog.Table, text string) {
		if mayCall(text) {
			bindings, _ := plan.Bindings(s.Scope, t, expression(text), nil)
			found = append(found, bindings...)
		}
	}
	for _, t := range catalog.All[*catalog.Table](s.Snapshot) {
		if catalog.IsSystem(t) || !s.holds(t.Parent) {
			continue
		}
		for _, e := range t.Expressions() {
			bind(t, *e.Text)
		}
		if t.View == nil || !mayCall(t.View.Query) {
			continue
		} else if statements, err := parse.Statements(t.View.Query); err == nil {
			bindings, _ := plan.ViewBindings(s.Scope, t.View, statements[0].Node)
			found = append(found, bindings...)
		}
	}
	for _, r := range s.routines() {
		for _, p := range r.Params {
			bind(&catalog.Table{Meta: r.Meta}, p.Default)
		}
		if r.Atomic && mayCall(r.Body) {
			var meaning plan.Meaning
			routine.Respelled(plan.Respelling{From: s.Scope, To: s.Scope, Meaning: &meaning}, r)
			found = append(found, meaning.Bindings...)
		}
	}
	return slices.ContainsFunc(found, func(b plan.Binding) bool { return b.Kind == plan.BoundExtension && b.ID == e.ID })
}

// eachExtension visits those that the database has, but for plpgsql.
func (s scope) eachExtension(visit func(*catalog.AvailableExtension, *catalog.Extension)) {
	for _, available := range catalog.AvailableExtensions {
		if e := Extension(s.Scope, available); e != nil {
			visit(available, e)
		}
	}
}

func pgExtension(s scope, add func(fields)) {
	add(fields{"oid": plpgsqlExtension, "extname": "plpgsql", "extowner": catalog.OwnerRole,
		"extnamespace": catalog.PgCatalog, "extversion": "1.0"})
	s.eachExtension(func(available *catalog.AvailableExtension, e *catalog.Extension) {
		add(fields{"oid": available.ID, "extname": e.Name, "extowner": e.Header().OwnerID(), "extnamespace": e.Schema,
			"extrelocatable": true, "extversion": available.Version})
	})
}

func pgAvailableExtensions(s scope, add func(fields)) {
	add(fields{"name": "plpgsql", "default_version": "1.0", "installed_version": "1.0",
		"comment": "PL/pgSQL procedural language"})
	for _, e := range catalog.AvailableExtensions {
		add(fields{"name": e.Name, "default_version": e.Version, "comment": e.Comment,
			"installed_version": when(Extension(s.Scope, e) != nil, e.Version)})
	}
}
