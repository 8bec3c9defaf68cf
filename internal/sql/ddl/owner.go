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

func (d *change) role(spec *pg.RoleSpec) catalog.ID {
	return must(access.FindRole(d.Scope(), d.user(), spec)).ID
}

// giveAway is setOwner for a user who may be no superuser. Such a user can only bring about what it could have by making
// the object again as the new owner.
func (d *change) giveAway(object catalog.Object, owner catalog.ID) {
	if object.Header().OwnerID() != owner && !d.user().Superuser {
		d.mustOwn(object)
		d.mustBeMember(owner)
		successor := catalog.Get[*catalog.Role](d.Scope().Snapshot, owner)
		switch o := object.(type) {
		case *catalog.Database:
			d.mayCreateDatabases()
		case *catalog.Schema:
			d.mustHold(d.currentDatabase(), access.Create)
		case *catalog.Publication:
			need := access.Need{Object: d.currentDatabase(), Privileges: access.Create}
			check(access.Check(d.Scope().Snapshot, successor, need))
			if o.AllTables || o.Schemas != nil {
				check(access.CheckSuperuser(successor, "own a publication of whole schemas"))
			}
		default:
			d.mayHaveIn(successor, object.Header().Parent)
		}
	}
	d.setOwner(object, owner)
}

// setOwner gives an object to a role. A table takes the sequences of its columns along, and a database its first schema.
func (d *change) setOwner(was catalog.Object, owner catalog.ID) {
	if was.Header().OwnerID() == owner {
		return
	}
	var now catalog.Object
	switch o := was.(type) {
	case *catalog.Table:
		t := o.Clone()
		t.HandedOver = t.Kind == catalog.Stored && (t.HandedOver || owner != o.OwnerID())
		now = t
	case *catalog.Routine:
		now = new(*o)
	case *catalog.Schema:
		now = new(*o)
	case *catalog.Database:
		if public := d.Scope().OwnersSchema(o); public != nil {
			d.setOwner(public, owner)
		}
		now = new(*o)
	case *catalog.Publication:
		given := *o
		given.Owner = owner
		d.replacePublication(o, &given)
		return
	case *catalog.Extension:
		given := *o
		given.Owner = owner
		d.setExtension(o.Name, &given)
		return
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
		d.giveAway(t, owner)
	}
}

// alterOwner is OWNER TO for all but relations.
func (d *change) alterOwner(s *pg.AlterOwnerStmt) {
	var object catalog.Object
	found := d.excusing(anyObject) // anybody may say what is so already
	switch s.ObjectType {
	case pg.ObjectType_OBJECT_FUNCTION, pg.ObjectType_OBJECT_PROCEDURE, pg.ObjectType_OBJECT_ROUTINE,
		pg.ObjectType_OBJECT_AGGREGATE:
		object = d.findRoutine(s.ObjectType, s.Object.GetObjectWithArgs(), false)
	case pg.ObjectType_OBJECT_TYPE, pg.ObjectType_OBJECT_DOMAIN:
		object = d.userType(plan.Strings(s.Object.GetList().Items), false)
	case pg.ObjectType_OBJECT_SCHEMA:
		object = d.schema(s.Object.GetString_().Sval)
	case pg.ObjectType_OBJECT_PUBLICATION:
		object = d.publication(s.Object.GetString_().Sval, false)
	case pg.ObjectType_OBJECT_DATABASE:
		object = d.database(s.Object.GetString_().Sval, false)
	default:
		refuse(true, "OWNER TO for a "+kindName(s.ObjectType))
	}
	found()
	if schema, ok := object.(*catalog.Schema); ok && d.owns(schema) && !schema.Private && !schema.Given {
		given := *schema
		given.Given = true
		object = &given
		d.put(object)
	}
	d.giveAway(object, d.role(s.Newowner))
}

// formerOwners returns the roles that REASSIGN OWNED or DROP OWNED is about.
func (d *change) formerOwners(specs []*pg.Node) (roles []catalog.ID) {
	for _, spec := range specs {
		role := d.role(spec.GetRoleSpec())
		d.mustBeMember(role)
		roles = append(roles, role)
	}
	if slices.Contains(roles, catalog.OwnerRole) {
		fail(sqlerr.DependentObjectsStillExist, "cannot take away what admin owns, because the database system needs it")
	}
	return roles
}

// objectsHere returns what is in the current database or in none, but for publications and extensions.
func (d *change) objectsHere() []catalog.Object {
	isElsewhere := func(object catalog.Object) bool { return !d.isHere(object) }
	return slices.DeleteFunc(catalog.All[catalog.Object](d.Scope().Snapshot), isElsewhere)
}

// ownedBy returns what some roles own in this database, and the databases that they own.
func (d *change) ownedBy(roles []catalog.ID) []catalog.Object {
	database := d.currentDatabase()
	objects := d.objectsHere()
	for _, p := range database.Publications {
		objects = append(objects, p)
	}
	for _, e := range database.Extensions {
		objects = append(objects, e)
	}
	goesWithDatabase := d.Scope().OwnersSchema(database)
	return slices.DeleteFunc(objects, func(object catalog.Object) bool {
		return !slices.Contains(roles, object.Header().OwnerID()) || object == goesWithDatabase
	})
}

func (d *change) reassignOwned(s *pg.ReassignOwnedStmt) {
	from := d.formerOwners(s.Roles)
	to := d.role(s.Newrole)
	d.mustBeMember(to)
	for _, listed := range d.ownedBy(from) {
		// A sequence may have gone with its table.
		object := cmp.Or(catalog.Get[catalog.Object](d.Scope().Snapshot, listed.Header().ID), listed)
		switch object.(type) {
		case *catalog.Table, *catalog.Enum, *catalog.Extension, *catalog.Database: // of these PostgreSQL asks no more
			d.setOwner(object, to)
		default:
			d.giveAway(object, to)
		}
	}
	d.reassignSubscriptions(from, to)
}

// reassignSubscriptions covers those of every database, as PostgreSQL does.
func (d *change) reassignSubscriptions(from []catalog.ID, to catalog.ID) {
	moves := func(s catalog.Meta) bool { return s.OwnerID() != to && slices.Contains(from, s.OwnerID()) }
	for _, database := range catalog.All[*catalog.Database](d.Scope().Snapshot) {
		if !slices.ContainsFunc(database.Subscriptions, moves) {
			continue
		}
		check(access.CheckSuperuser(d.user(), "manage subscriptions"))
		check(access.CheckSuperuser(catalog.Get[*catalog.Role](d.Scope().Snapshot, to), "own a subscription"))
		changed := *database
		changed.Subscriptions = slices.Clone(database.Subscriptions)
		for i, s := range changed.Subscriptions {
			if moves(s) {
				changed.Subscriptions[i].Owner = to
			}
		}
		d.put(&changed)
	}
}

// dropOwned drops what some roles own in this database, and revokes what they hold here and on any database.
func (d *change) dropOwned(s *pg.DropOwnedStmt) {
	d.cascade = s.Behavior == pg.DropBehavior_DROP_CASCADE
	roles := d.formerOwners(s.Roles)
	before := d.Scope()
	for _, role := range roles {
		outcome := access.Strip(d.Scope(), d.user(), role, d.objectsHere())
		d.Change(outcome.After)
		for _, warning := range outcome.Warnings {
			d.Warning(warning)
		}
		d.dropFromPolicies(role)
	}
	owned := d.ownedBy(roles)
	for _, object := range owned {
		_, stays := object.(*catalog.Database)
		d.doomed[object.Header().ID] = !stays
	}
	var schemas []*catalog.Schema
	for _, object := range slices.Backward(owned) {
		switch o := object.(type) {
		case *catalog.Schema:
			schemas = append(schemas, o)
		case *catalog.Publication:
			d.replacePublication(o, nil)
		case *catalog.Extension:
			d.dropExtension(o.Name)
		case *catalog.Routine:
			d.dropRoutine(o)
		case *catalog.Enum:
			d.dropType(o)
		case *catalog.Table:
			d.dropTableOrType(o)
		}
	}
	for _, schema := range schemas {
		d.dropSchema(schema)
	}
	d.dropBroken(before)
}

// dropFromPolicies takes a role out of the policies that name it, and drops those that are then for nobody.
func (d *change) dropFromPolicies(role catalog.ID) {
	for _, t := range d.tables() {
		if t.Policy == nil || !slices.Contains(t.Policy.Roles, role) {
			continue
		}
		t = d.edit(t.ID, func(t *catalog.Table) {
			t.Policy.Roles = slices.DeleteFunc(t.Policy.Roles, func(id catalog.ID) bool { return id == role })
		})
		d.needBarrier(t.Policy.Table)
		if len(t.Policy.Roles) == 0 {
			d.dropRelation(t.ID)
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
