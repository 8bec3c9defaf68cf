package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
)

// create adds a new object. Unless it has an owner already, it belongs to the user.
func (d *change) create(o catalog.Object) {
	o.Header().Owner = cmp.Or(o.Header().Owner, d.user().ID)
	d.Change(d.Scope().With(o))
	d.Change(access.Created(d.Scope(), o))
}

// user returns the current user. Another transaction may have dropped that role before this one got the catalog's lock.
func (d *change) user() *catalog.Role {
	if !d.ActsForOwner() {
		check(access.CheckSuperuser(d.Role(), "change the schema"))
	}
	return d.Role()
}

// IsForOwners reports whether a superuser who has taken on a lesser role may run a statement.
func IsForOwners(n *pg.Node) bool {
	switch n.Node.(type) {
	case *pg.Node_CreatedbStmt, *pg.Node_DropdbStmt, *pg.Node_CreatePublicationStmt, *pg.Node_AlterPublicationStmt,
		*pg.Node_CreateExtensionStmt, *pg.Node_ReassignOwnedStmt:
		return false
	}
	return true
}

// mustOwn fails unless the user may change an object.
func (d *change) mustOwn(o catalog.Object) { check(access.CheckOwner(d.Scope().Snapshot, d.Role(), o)) }

// usedTable is find for a stored table that the statement only needs a privilege on.
func (d *change) usedTable(names []string, privilege catalog.Privileges) *catalog.Table {
	d.borrowing = true
	defer func() { d.borrowing = false }()
	t := d.find(names, catalog.Stored, false)
	check(access.Check(d.Scope().Snapshot, d.Role(), access.Need{Object: t, Privileges: privilege}))
	return t
}

func (d *change) role(spec *pg.RoleSpec) catalog.ID {
	return must(access.FindRole(d.Scope(), d.user(), spec)).ID
}

// setOwner gives an object to a role, and with a table the sequences of its columns.
func (d *change) setOwner(was catalog.Object, owner catalog.ID) {
	if was.Header().OwnerID() == owner {
		return
	}
	d.mustOwn(was)
	must(access.Assume(d.Scope().Snapshot, d.user().ID, catalog.Get[*catalog.Role](d.Scope().Snapshot, owner).Name))
	var now catalog.Object
	switch o := was.(type) {
	case *catalog.Table:
		now = o.Clone()
	case *catalog.Routine:
		now = new(*o)
	case *catalog.Schema:
		now = new(*o)
	case *catalog.Database:
		now = new(*o)
	case *catalog.Enum:
		d.editEnum(o, func(e *catalog.Enum) { e.Owner = owner })
		return
	}
	now.Header().Owner = owner
	d.put(now)
	d.Change(access.HandOver(d.Scope(), was, now))
	for _, t := range d.tables() {
		if t.Sequence != nil && t.Sequence.OwnerTable == now.Header().ID {
			d.setOwner(t, owner)
		}
	}
}

// setRelationOwner is ALTER TABLE, VIEW, SEQUENCE or INDEX ... OWNER TO. An index always belongs to its table's owner.
func (d *change) setRelationOwner(t *catalog.Table, index *catalog.Index, spec *pg.RoleSpec) {
	owner := d.role(spec)
	switch {
	case owner == t.OwnerID():
	case index != nil:
		d.Notice(sqlerr.New(sqlerr.WrongObjectType, "cannot change owner of index %q", index.Name))
	case t.Sequence != nil && t.Sequence.OwnerTable != 0:
		fail(sqlerr.FeatureNotSupported, "cannot change owner of sequence %q, which is linked to a table", t.Name)
	default:
		d.setOwner(t, owner)
	}
}

// alterOwner is OWNER TO for all but relations.
func (d *change) alterOwner(s *pg.AlterOwnerStmt) {
	var object catalog.Object
	switch s.ObjectType {
	case pg.ObjectType_OBJECT_FUNCTION, pg.ObjectType_OBJECT_PROCEDURE, pg.ObjectType_OBJECT_ROUTINE,
		pg.ObjectType_OBJECT_AGGREGATE:
		object = d.findRoutine(s.ObjectType, s.Object.GetObjectWithArgs(), false)
	case pg.ObjectType_OBJECT_TYPE, pg.ObjectType_OBJECT_DOMAIN:
		object = d.userType(plan.Strings(s.Object.GetList().Items), false)
	case pg.ObjectType_OBJECT_SCHEMA:
		object = d.schema(s.Object.GetString_().Sval)
	case pg.ObjectType_OBJECT_PUBLICATION:
		d.editPublication(s.Object.GetString_().Sval, func(p *catalog.Publication) { p.Owner = d.role(s.Newowner) })
		return
	case pg.ObjectType_OBJECT_DATABASE:
		object = d.database(s.Object.GetString_().Sval, false)
	default:
		refuse(true, "OWNER TO for a "+kindName(s.ObjectType))
	}
	d.setOwner(object, d.role(s.Newowner))
}

// reassignOwned gives away what some roles own in this database, and the databases that they own.
func (d *change) reassignOwned(s *pg.ReassignOwnedStmt) {
	var from []catalog.ID
	for _, spec := range s.Roles {
		from = append(from, d.role(spec.GetRoleSpec()))
	}
	if slices.Contains(from, catalog.OwnerRole) {
		fail(sqlerr.DependentObjectsStillExist, "cannot reassign what admin owns, because the database system needs it")
	}
	to := d.role(s.Newrole)
	for _, listed := range catalog.All[catalog.Object](d.Scope().Snapshot) {
		object := catalog.Get[catalog.Object](d.Scope().Snapshot, listed.Header().ID) // it may have gone with its table
		if slices.Contains(from, object.Header().OwnerID()) && d.isHere(object) {
			d.setOwner(object, to)
		}
	}
}

// isHere reports whether an object is in the current database, or else in none.
func (d *change) isHere(object catalog.Object) bool {
	parent := object.Header().Parent
	if schema := catalog.Get[*catalog.Schema](d.Scope().Snapshot, parent); schema != nil {
		parent = schema.Parent
	}
	return parent == 0 || parent == d.Scope().DatabaseID
}

// userScope is Scope for a query of the user's own, to which row security applies. The checks of rows must see them all.
func (d *change) userScope() catalog.Scope {
	scope := d.Scope()
	scope.UserID = d.user().ID
	return scope
}
