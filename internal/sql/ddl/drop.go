package ddl

import (
	"math"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
)

var relationKinds = map[pg.ObjectType]catalog.Kind{
	pg.ObjectType_OBJECT_TABLE: catalog.Stored, pg.ObjectType_OBJECT_VIEW: catalog.View, pg.ObjectType_OBJECT_SEQUENCE: catalog.Sequence,
}

// absentKinds are those of which no object can be made here, so DROP ... IF EXISTS has nothing to do.
var absentKinds = []pg.ObjectType{
	pg.ObjectType_OBJECT_RULE, pg.ObjectType_OBJECT_EVENT_TRIGGER, pg.ObjectType_OBJECT_STATISTIC_EXT,
	pg.ObjectType_OBJECT_FDW, pg.ObjectType_OBJECT_FOREIGN_SERVER, pg.ObjectType_OBJECT_FOREIGN_TABLE,
	pg.ObjectType_OBJECT_TRANSFORM, pg.ObjectType_OBJECT_CONVERSION, pg.ObjectType_OBJECT_COLLATION,
	pg.ObjectType_OBJECT_TSCONFIGURATION, pg.ObjectType_OBJECT_TSDICTIONARY, pg.ObjectType_OBJECT_TSPARSER,
	pg.ObjectType_OBJECT_TSTEMPLATE, pg.ObjectType_OBJECT_OPCLASS, pg.ObjectType_OBJECT_OPFAMILY,
	pg.ObjectType_OBJECT_OPERATOR, pg.ObjectType_OBJECT_CAST,
}

// dependent is called before something is dropped because it depends on what is. It belongs to owner.
func (d *change) dependent(what string, owner catalog.Object, dependent string) {
	t, _ := owner.(*catalog.Table)
	switch {
	case d.doomed[owner.Header().ID], t != nil && t.Policy != nil && d.doomed[t.Policy.Table]:
	case d.cascade:
		d.Notice(sqlerr.New(sqlerr.SuccessfulCompletion, "drop cascades to %s", dependent))
	default:
		check(sqlerr.New(sqlerr.DependentObjectsStillExist, "cannot drop %s because other objects depend on it", what).
			WithDetail("%s depends on %s", dependent, what).WithHint("Use DROP ... CASCADE to drop the dependent objects too."))
	}
}

func (d *change) drop(s *pg.DropStmt) {
	d.cascade = s.Behavior == pg.DropBehavior_DROP_CASCADE
	before := d.Scope()
	var drops []func()
	for _, object := range s.Objects {
		if drop := d.dropper(s.RemoveType, object, s.MissingOk); drop != nil {
			drops = append(drops, drop)
		}
	}
	for _, drop := range drops {
		drop()
	}
	if s.RemoveType == pg.ObjectType_OBJECT_INDEX || len(drops) == 0 {
		return
	}
	d.dropBroken(before)
}

// dropBroken follows a drop. It drops the definitions whose text needs what has gone, if the statement cascades.
func (d *change) dropBroken(before catalog.Scope) {
	d.dropByDefaults(before)
	for t, err := d.brokenByDrop(before); t != nil; t, err = d.brokenByDrop(before) {
		if t.View == nil && d.cascade && d.dropBrokenPart(before, t) {
			continue
		}
		if t.View == nil || !d.cascade {
			check(sqlerr.New(sqlerr.DependentObjectsStillExist, "cannot drop this because the definition of %q depends on it", t.Name).
				WithDetail("It would fail with: %s", sqlerr.From(err).Message))
		}
		d.dependent("", t, describe(t))
		d.dropRelation(t.ID)
	}
}

// brokenByDrop is broken, but also finds a definition that would go on working with something else: another overload,
// a type of another schema, or the built-in function of an extension.
func (d *change) brokenByDrop(before catalog.Scope) (*catalog.Table, error) {
	if t, err := d.broken(before); t != nil {
		return t, err
	}
	suspect := mentionsAny(d.changedNames(before))
	gone := sqlerr.New(sqlerr.UndefinedObject, "a function or a type that it names does not exist")
	for _, t := range d.tables() {
		if t.View != nil && suspect(t.View.Query) {
			if was, _ := plan.ViewBindings(before, t.View, parseOne(t.View.Query)); d.hasDropped(before, was) {
				return t, gone
			}
		}
		for _, e := range t.Expressions() {
			if suspect(*e.Text) && d.namesDropped(before, t, *e.Text) {
				return t, gone
			}
		}
	}
	return nil, nil
}

// namesDropped reports whether an expression of a table's definition named something that has been dropped.
func (d *change) namesDropped(before catalog.Scope, t *catalog.Table, text string) bool {
	was, _ := plan.Bindings(before, catalog.Get[*catalog.Table](before.Snapshot, t.ID), parseExpr(text), nil)
	return d.hasDropped(before, was)
}

// hasDropped reports whether the statement has dropped something that a definition names.
func (d *change) hasDropped(before catalog.Scope, bindings []plan.Binding) bool {
	return slices.ContainsFunc(bindings, func(b plan.Binding) bool {
		if b.Indirect {
			return false
		} else if b.Kind == plan.BoundExtension {
			isIt := func(e *catalog.AvailableExtension) bool { return e.ID == b.ID }
			return slices.ContainsFunc(d.droppedExtensions, isIt)
		}
		return catalog.Get[catalog.Object](before.Snapshot, b.ID) != nil &&
			catalog.Get[catalog.Object](d.Scope().Snapshot, b.ID) == nil
	})
}

// dropBrokenPart drops one default, CHECK, index or trigger that needs what has been dropped, and reports
// whether it found any.
func (d *change) dropBrokenPart(before catalog.Scope, t *catalog.Table) bool {
	fails := func(text string) bool {
		if text == "" {
			return false
		}
		_, err := plan.Define(d.Scope(), t, parseExpr(text), "a definition", nil)
		return err != nil || d.namesDropped(before, t, text)
	}
	keyFails := func(key catalog.IndexKey) bool { return fails(key.Expr) }
	refuse(t.Partitioning != nil && slices.ContainsFunc(t.Partitioning.Keys, keyFails),
		"dropping what a partition key uses")
	of := " of " + describe(t)
	if c := first(t.Columns, func(c *catalog.Column) bool { return fails(c.Default) }); c != nil {
		refuse(t.Kind == catalog.Domain, "dropping what a domain's default uses")
		d.dependent("", t, "default value for column "+c.Name+of)
		d.editColumn(t.ID, c.Name, func(c *catalog.Column) { c.Default = "" })
	} else if c := first(t.Checks, func(c *catalog.Check) bool { return fails(c.Expr) }); c != nil {
		d.dependent("", t, "constraint "+c.Name+of)
		d.edit(t.ID, func(t *catalog.Table) {
			t.Checks = slices.DeleteFunc(t.Checks, func(o *catalog.Check) bool { return o.ID == c.ID })
		})
	} else if x := first(t.Indexes, func(x *catalog.Index) bool {
		return fails(x.Where) || slices.ContainsFunc(x.Keys, keyFails)
	}); x != nil {
		d.dependent("", t, "index "+x.Name)
		d.dropIndex(t.ID, x, "index "+x.Name)
	} else if trigger := first(t.Triggers, func(x *catalog.Trigger) bool {
		if x.When == "" {
			return false
		}
		_, _, err := plan.DefineWhen(d.Scope(), t, parseExpr(x.When))
		return err != nil || d.namesDropped(before, t, x.When)
	}); trigger != nil {
		d.dependent("", t, "trigger "+trigger.Name+of)
		d.dropTrigger(t.ID, trigger.ID)
	} else {
		refuse(slices.ContainsFunc(t.Columns, func(c *catalog.Column) bool { return fails(c.Generated) }),
			"dropping what a generated column uses")
		return false
	}
	return true
}

// dropper finds an object, dooms it, and returns the function that drops it; or nil if it is missing.
func (d *change) dropper(kind pg.ObjectType, object *pg.Node, missingOK bool) func() {
	scope := d.Scope()
	if kind != pg.ObjectType_OBJECT_POLICY && kind != pg.ObjectType_OBJECT_TRIGGER {
		defer d.excusing(d.ownsSchemaOf)()
	}
	switch kind {
	case pg.ObjectType_OBJECT_SCHEMA:
		name := object.GetString_().Sval
		if scope.Schema(scope.DatabaseID, name) == nil {
			d.tolerate(missingOK, sqlerr.InvalidSchemaName, "schema %q does not exist", name)
			return nil
		}
		schema := d.ownedSchema(name)
		return func() { d.dropSchema(schema) }
	case pg.ObjectType_OBJECT_TYPE, pg.ObjectType_OBJECT_DOMAIN:
		if t := d.userType(plan.Strings(object.GetTypeName().Names), missingOK); t != nil {
			d.doomed[t.Header().ID] = true
			return func() { d.dropType(t) }
		}
		return nil
	case pg.ObjectType_OBJECT_FUNCTION, pg.ObjectType_OBJECT_PROCEDURE, pg.ObjectType_OBJECT_ROUTINE,
		pg.ObjectType_OBJECT_AGGREGATE:
		if r := d.findRoutine(kind, object.GetObjectWithArgs(), missingOK); r != nil {
			isWrongKind := (kind == pg.ObjectType_OBJECT_AGGREGATE) != (r.Aggregate != nil) ||
				(kind == pg.ObjectType_OBJECT_PROCEDURE) != r.Procedure
			if kind != pg.ObjectType_OBJECT_ROUTINE && isWrongKind {
				fail(sqlerr.WrongObjectType, "%s is not a %s", r.Name, strings.ToLower(kindName(kind)))
			}
			d.doomed[r.ID] = true
			return func() { d.dropRoutine(r) }
		}
		return nil
	case pg.ObjectType_OBJECT_PUBLICATION:
		if p := d.publication(object.GetString_().Sval, missingOK); p != nil {
			return func() { d.replacePublication(p, nil) }
		}
		return nil
	case pg.ObjectType_OBJECT_EXTENSION:
		if e := d.extension(object.GetString_().Sval, missingOK); e != nil {
			return func() { d.dropExtension(e.Name) }
		}
		return nil
	case pg.ObjectType_OBJECT_POLICY:
		names := plan.Strings(object.GetList().Items)
		if t := d.find(names[:len(names)-1], catalog.Stored, missingOK); t != nil {
			if policy := d.policy(t, names[len(names)-1], missingOK); policy != nil {
				return func() { d.dropRelation(policy.ID) }
			}
		}
		return nil
	case pg.ObjectType_OBJECT_TRIGGER:
		names := plan.Strings(object.GetList().Items)
		t := d.findTriggered(names[:len(names)-1], missingOK)
		name := names[len(names)-1]
		if t != nil && triggerNamed(t, name) != nil {
			return func() { d.dropTrigger(t.ID, triggerNamed(t, name).ID) }
		} else if t != nil && d.inheritedTrigger(t, name) != nil {
			fail(sqlerr.DependentObjectsStillExist, "cannot drop trigger %s because its partitioned table requires it", name)
		} else if t != nil {
			d.tolerate(missingOK, sqlerr.UndefinedObject, "trigger %q for table %q does not exist", name, t.Name)
		}
		return nil
	}
	if missingOK && slices.Contains(absentKinds, kind) {
		d.tolerate(true, sqlerr.UndefinedObject, "that %s does not exist", strings.ToLower(kindName(kind)))
		return nil
	}
	_, isRelation := relationKinds[kind]
	isRelation = isRelation || kind == pg.ObjectType_OBJECT_MATVIEW
	refuse(!isRelation && kind != pg.ObjectType_OBJECT_INDEX, "DROP "+kindName(kind))
	names := plan.Strings(object.GetList().Items)
	schema, name := d.split(names)
	t, index := scope.FindRelation(schema, name)
	switch code := sqlerr.UndefinedTable; {
	case t == nil && schema != "" && scope.Schema(scope.DatabaseID, schema) == nil:
		d.tolerate(missingOK, sqlerr.InvalidSchemaName, "schema %q does not exist", schema)
		return nil
	case t == nil:
		if !isRelation {
			code = sqlerr.UndefinedObject
		}
		d.tolerate(missingOK, code, strings.ToLower(kindName(kind))+" %q does not exist", name)
		return nil
	case isRelation:
		d.doomed[d.findAs(names, kind).ID] = true
		return func() { d.dropRelation(t.ID) }
	case index == nil:
		fail(sqlerr.WrongObjectType, "%q is not an index", name)
	case index.Model != 0:
		fail(sqlerr.DependentObjectsStillExist, "cannot drop index %s because the index of its partitioned table requires it", name)
	case index.ConstraintID != 0:
		fail(sqlerr.DependentObjectsStillExist, "cannot drop index %s because constraint %s on table %s requires it", name, name, t.Name)
	}
	d.mustOwn(t)
	return func() { d.dropIndex(t.ID, index, "index "+name) }
}

// dropRelation drops a table, a view or a sequence, unless that has happened already.
func (d *change) dropRelation(id catalog.ID) {
	t := d.table(id)
	if t == nil {
		return
	}
	what := describe(t)
	d.doomed[id] = true
	for _, ref := range d.Scope().ReferencesToRows(t) {
		if d.table(ref.Child.ID) != nil && ref.Key.Model == 0 && !d.isDoomed(ref.Child) {
			d.dependent(what, ref.Child, "constraint "+ref.Key.Name+" on table "+ref.Child.Name)
			d.dropForeignKey(ref.Child.ID, ref.Key)
		}
	}
	for _, part := range d.Scope().Partitions(t) {
		d.dropRelation(part.ID)
	}
	for _, policy := range d.Scope().Policies(id) {
		d.remove(policy.ID)
	}
	if t.Policy != nil {
		d.needBarrier(t.Policy.Table)
	}
	d.leaveParent(t)
	d.dropRoutinesOver(what, id)
	d.abandonRows(t)
	d.remove(id)
	for _, view := range d.viewsUsing(id, 0) {
		d.dependent(what, view, describe(view))
		d.dropRelation(view.ID)
	}
	for _, ref := range d.Scope().References(id) { // those that are left belong to tables that will go too
		d.dropForeignKey(ref.Child.ID, ref.Key)
	}
	for _, key := range t.ForeignKeys {
		d.needBarrier(key.Parent)
	}
	for _, other := range d.tables() {
		if other.Kind == catalog.Sequence && other.Sequence.OwnerTable == id {
			d.dropRelation(other.ID)
		}
		for _, c := range other.Columns {
			if c.Sequence == id && c.Identity != 0 && !d.doomed[other.ID] {
				fail(sqlerr.DependentObjectsStillExist, "cannot drop %s because column %s of table %s requires it", what, c.Name, other.Name)
			} else if c.Sequence == id {
				if !d.losesColumn(other, c) {
					d.dependent(what, other, "default value for column "+c.Name+" of table "+other.Name)
				}
				d.editColumn(other.ID, c.Name, func(c *catalog.Column) { c.Sequence = 0 })
			}
		}
	}
}

// losesColumn reports whether a table is a partition of one that has just lost a column, as it is about to.
func (d *change) losesColumn(t *catalog.Table, c *catalog.Column) bool {
	return slices.ContainsFunc(d.Scope().Ancestors(t), func(a *catalog.Table) bool { return a.Named(c.Name) < 0 })
}

// isDoomed reports whether the statement drops a table, or one of which it is a partition.
func (d *change) isDoomed(t *catalog.Table) bool {
	return d.doomed[t.ID] || slices.ContainsFunc(d.Scope().Ancestors(t), func(a *catalog.Table) bool { return d.doomed[a.ID] })
}

func (d *change) dropSchema(schema *catalog.Schema) {
	tables := slices.DeleteFunc(d.tables(), func(t *catalog.Table) bool { return t.Parent != schema.ID })
	for _, t := range tables {
		if t.Kind != catalog.Sequence || t.Sequence.OwnerTable == 0 {
			d.dependent("schema "+schema.Name, t, describe(t))
		}
		d.doomed[t.ID] = true
	}
	for _, r := range catalog.All[*catalog.Routine](d.Scope().Snapshot) {
		if r.Parent == schema.ID {
			d.dependent("schema "+schema.Name, r, "function "+r.Name)
			d.dropRoutine(r)
		}
	}
	for _, t := range slices.Backward(tables) {
		d.dropTableOrType(t)
	}
	for _, enum := range catalog.All[*catalog.Enum](d.Scope().Snapshot) {
		if enum.Parent == schema.ID {
			d.dependent("schema "+schema.Name, enum, "type "+enum.Name)
			d.dropType(enum)
		}
	}
	d.dropExtensionsIn(schema)
	d.remove(schema.ID)
}

func (d *change) dropTableOrType(t *catalog.Table) {
	if t.IsType() {
		d.dropType(t)
	} else {
		d.dropRelation(t.ID)
	}
}

// DropTemporaries drops a schema of temporary tables, if it exists.
func DropTemporaries(s Session, name string) error {
	return do(s, func(d *change) {
		if schema := d.Scope().Schema(d.Scope().DatabaseID, name); schema != nil {
			d.cascade = true
			for _, object := range catalog.All[catalog.Object](d.Scope().Snapshot) {
				d.doomed[object.Header().ID] = object.Header().Parent == schema.ID
			}
			before := d.Scope()
			d.dropSchema(schema)
			d.dropUsersOfTemporaries(before, schema)
		}
	})
}

// dropUsersOfTemporaries drops the permanent definitions that needed a temporary routine or type. The session must be
// able to end, so it leaves any that cannot be dropped.
func (d *change) dropUsersOfTemporaries(before catalog.Scope, schema *catalog.Schema) {
	wasThere := func(o catalog.Object) bool {
		t, isTable := o.(*catalog.Table)
		return o.Header().Parent == schema.ID && (!isTable || t.IsType())
	}
	if slices.ContainsFunc(catalog.All[catalog.Object](before.Snapshot), wasThere) {
		do(d.Session, func(*change) { d.dropBroken(before) })
	}
}

// DropOnCommitTables drops the tables that were made with ON COMMIT DROP, and their rows, which need never be written.
func DropOnCommitTables(s Session) error {
	return do(s, func(d *change) {
		d.cascade = true
		for _, t := range d.tables() {
			if t.DropOnCommit {
				d.deleteAll(t, truncateInPlace)
				d.dropRelation(t.ID)
			}
		}
	})
}

// EmptyOnCommitTables empties the session's tables that were made with ON COMMIT DELETE ROWS.
func EmptyOnCommitTables(s Session) error {
	return do(s, func(d *change) {
		scope := d.Scope()
		scope.Snapshot = scope.Unnoted() // only this session makes or drops them
		schema := scope.Schema(scope.DatabaseID, scope.Temp)
		for _, t := range catalog.All[*catalog.Table](scope.Snapshot) {
			if t.EmptyOnCommit && schema != nil && t.Parent == schema.ID && d.holds(t) {
				d.deleteAll(t, math.MaxInt)
			}
		}
	})
}

// dropDatabase leaves it to the session to see that nobody is connected to the database.
func (d *change) dropDatabase(s *pg.DropdbStmt) {
	database := d.database(s.Dbname, s.MissingOk)
	if database == nil {
		return
	}
	d.mustOwn(database)
	if database.ID == catalog.TemplateDatabase {
		fail(sqlerr.WrongObjectType, "cannot drop a template database")
	} else if database.ID == d.Scope().DatabaseID {
		fail(sqlerr.ObjectInUse, "cannot drop the currently open database")
	} else if len(database.Subscriptions) > 0 {
		fail(sqlerr.ObjectInUse, "database %q is being used by logical replication subscription", database.Name)
	}
	d.doomed[database.ID] = true
	d.remove(database.ID)
	for _, schema := range catalog.All[*catalog.Schema](d.Scope().Snapshot) {
		d.doomed[schema.ID] = d.doomed[schema.Parent]
	}
	for _, object := range catalog.All[catalog.Object](d.Scope().Snapshot) {
		if d.doomed[object.Header().Parent] {
			d.remove(object.Header().ID)
		}
	}
}
