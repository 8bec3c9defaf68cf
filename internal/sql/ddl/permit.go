package ddl

import (
	"slices"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
)

// This file is the checks of what the user may change. They are made under the catalog's lock, so they stay true.

// user returns the current user. Another transaction may have dropped that role before this one got the catalog's lock.
func (d *change) user() *catalog.Role {
	if d.Role() == nil {
		fail(sqlerr.InsufficientPrivilege, "permission denied, as the current role has been dropped")
	}
	return d.Role()
}

// owns reports whether the user has the rights of an object's owner.
func (d *change) owns(o catalog.Object) bool {
	return access.CheckOwner(d.Scope().Snapshot, d.Role(), o) == nil
}

// mustOwn fails unless the user may change an object.
func (d *change) mustOwn(o catalog.Object) {
	if d.excuses == nil || !d.excuses(o) {
		check(access.CheckOwner(d.Scope().Snapshot, d.Role(), o))
	}
}

// excusing lets the statement find some objects that the user does not own, until the result is called.
func (d *change) excusing(some func(catalog.Object) bool) (end func()) {
	d.excuses = some
	return func() { d.excuses = nil }
}

func anyObject(catalog.Object) bool { return true }

// ownsSchemaOf reports whether the user owns an object's schema, and so may drop the object.
func (d *change) ownsSchemaOf(o catalog.Object) bool {
	schema := catalog.Get[*catalog.Schema](d.Scope().Snapshot, o.Header().Parent)
	return schema != nil && d.owns(schema)
}

// mustHold fails unless the user has a privilege.
func (d *change) mustHold(o catalog.Object, privilege catalog.Privileges) {
	check(access.Check(d.Scope().Snapshot, d.Role(), access.Need{Object: o, Privileges: privilege}))
}

func (d *change) mustBeMember(of catalog.ID) {
	check(access.CheckMember(d.Scope().Snapshot, d.Role(), of))
}

// mayCreateIn fails unless the user may add a name to a schema.
func (d *change) mayCreateIn(id catalog.ID) { d.mayHaveIn(d.user(), id) }

// mayHaveIn fails unless a role could have created an object in a schema.
func (d *change) mayHaveIn(role *catalog.Role, id catalog.ID) {
	schema := catalog.Get[*catalog.Schema](d.Scope().Snapshot, id)
	need := access.Need{Object: schema, Privileges: access.Create}
	if schema.IsTemporary() && schema.Name == must(d.TempSchema()) {
		need = access.Need{Object: d.currentDatabase(), Privileges: access.Temporary}
	}
	check(access.Check(d.Scope().Snapshot, role, need))
}

// mayIndex fails unless the user may add an index to the schema of one of its tables.
func (d *change) mayIndex(t *catalog.Table) {
	check(d.Scope().CheckUsage(catalog.Get[*catalog.Schema](d.Scope().Snapshot, t.Parent).Name))
	d.mayCreateIn(t.Parent)
}

func (d *change) mayCreateDatabases() {
	if user := d.user(); !user.Superuser && !user.CreateDB {
		check(sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to create database").
			WithHint("A superuser can allow it with ALTER ROLE ... CREATEDB."))
	}
}

// usedTable is find for a stored table that the statement only needs a privilege on.
func (d *change) usedTable(names []string, privilege catalog.Privileges) *catalog.Table {
	defer d.excusing(anyObject)()
	t := d.find(names, catalog.Stored, false)
	d.mustHold(t, privilege)
	return t
}

// ownedSchema finds a schema that is to be changed.
func (d *change) ownedSchema(name string) *catalog.Schema {
	schema := d.schema(name)
	d.mustOwn(schema)
	return schema
}

// mayCheckNew fails unless the user may call the routines of the CHECKs that a table has gained, even if it has no rows.
func (d *change) mayCheckNew(old *catalog.Table) {
	t := d.table(old.ID)
	for _, c := range t.Checks {
		if was, _ := constraintByID(old, c.ID); was != nil {
			continue
		}
		for _, id := range must(plan.Define(d.Scope(), t, parseExpr(c.Expr), "a definition", nil)).Routines {
			d.mustHold(catalog.Get[*catalog.Routine](d.Scope().Snapshot, id), access.Execute)
		}
	}
}

// asRewriter runs a plan that computes a table's rows anew. PostgreSQL does that as the user, and then builds the
// indexes as the owner. Here one plan does both, so if an index calls a routine, all of it has the owner's rights.
func (d *change) asRewriter(t *catalog.Table, run func() error) error {
	if slices.ContainsFunc(t.Indexes, func(index *catalog.Index) bool { return CallsRoutines(d.Scope(), t, index) }) {
		return d.As(t.OwnerID(), run)
	}
	return run()
}

// ExprCallsRoutines reports whether an expression of a table's definition, which may be empty, may run a user's code.
func ExprCallsRoutines(in catalog.Scope, t *catalog.Table, text string) bool {
	if text == "" {
		return false
	}
	defined, err := plan.Define(in, t, parseExpr(text), "a definition", nil)
	return err != nil || len(defined.Routines) > 0
}

// CallsRoutines reports whether an index may run a user's code.
func CallsRoutines(in catalog.Scope, t *catalog.Table, index *catalog.Index) bool {
	calls := func(text string) bool { return ExprCallsRoutines(in, t, text) }
	return calls(index.Where) || slices.ContainsFunc(index.Keys, func(k catalog.IndexKey) bool { return calls(k.Expr) })
}
