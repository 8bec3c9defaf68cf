package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
)

func (d *change) rename(s *pg.RenameStmt) {
	before := d.Scope()
	switch s.RenameType {
	case pg.ObjectType_OBJECT_SCHEMA:
		schema := *d.schema(s.Subname)
		d.vacantSchema(s.Newname, false)
		d.mustOwn(&schema)
		d.mustHold(d.currentDatabase(), access.Create)
		schema.Name = s.Newname
		d.put(&schema)
		for _, t := range d.tables() {
			if t.Parent == schema.ID {
				d.needBarrier(t.ID)
			}
		}
	case pg.ObjectType_OBJECT_PUBLICATION:
		d.editPublication(s.Object.GetString_().Sval, func(p *catalog.Publication) { p.Name = s.Newname })
	case pg.ObjectType_OBJECT_TYPE, pg.ObjectType_OBJECT_DOMAIN:
		d.editType(d.userType(plan.Strings(s.Object.GetList().Items), false), func(m *catalog.Meta) { m.Name = s.Newname })
	case pg.ObjectType_OBJECT_FUNCTION, pg.ObjectType_OBJECT_PROCEDURE, pg.ObjectType_OBJECT_ROUTINE,
		pg.ObjectType_OBJECT_AGGREGATE:
		d.editRoutine(s.RenameType, s.Object.GetObjectWithArgs(), func(r *catalog.Routine) {
			d.mayCreateIn(r.Parent)
			r.Name = s.Newname
		})
	case pg.ObjectType_OBJECT_TRIGGER:
		t := d.findTriggered(namesOf(s.Relation), false)
		if triggerNamed(t, s.Newname) != nil {
			fail(sqlerr.DuplicateObject, "trigger %q for relation %q already exists", s.Newname, t.Name)
		}
		d.editTriggers(t.ID, func(t *catalog.Table) { triggerOf(t, s.Subname).Name = s.Newname })
		d.checkTriggerNames(t.ID)
		return
	case pg.ObjectType_OBJECT_POLICY:
		d.renamePolicy(s)
		return
	case pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_SEQUENCE, pg.ObjectType_OBJECT_INDEX,
		pg.ObjectType_OBJECT_COLUMN, pg.ObjectType_OBJECT_TABCONSTRAINT, pg.ObjectType_OBJECT_MATVIEW:
		t, index := d.relation(namesOf(s.Relation), s.MissingOk)
		if t == nil {
			return
		}
		if s.RenameType != pg.ObjectType_OBJECT_COLUMN && s.RenameType != pg.ObjectType_OBJECT_TABCONSTRAINT {
			d.mayCreateIn(t.Parent)
		}
		d.checkKind(s.Relation, s.RenameType)
		for _, t := range append([]*catalog.Table{t}, d.renamedWith(t, s)...) {
			d.keepPolicies(t, s)
			d.edit(t.ID, func(t *catalog.Table) { d.renameIn(t, index, s) })
		}
		if s.RenameType == pg.ObjectType_OBJECT_COLUMN {
			d.keepViews(before, false)
			return
		}
	default:
		refuse(true, "renaming a "+kindName(s.RenameType))
	}
	d.followRenames(before)
}

// checkKind fails if ALTER VIEW, SEQUENCE or MATERIALIZED VIEW names something else. ALTER TABLE may name any relation.
func (d *change) checkKind(name *pg.RangeVar, kind pg.ObjectType) {
	switch kind {
	case pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_SEQUENCE, pg.ObjectType_OBJECT_MATVIEW:
		d.findAs(namesOf(name), kind)
	}
}

func (d *change) renameIn(t *catalog.Table, index *catalog.Index, s *pg.RenameStmt) {
	switch {
	case s.RenameType == pg.ObjectType_OBJECT_COLUMN:
		if t.Named(s.Subname) < 0 {
			fail(sqlerr.UndefinedColumn, "column %q does not exist", s.Subname)
		} else if t.Named(s.Newname) >= 0 {
			fail(sqlerr.DuplicateColumn, "column %q of relation %q already exists", s.Newname, t.Name)
		}
		checkColumnName(t, s.Newname)
		refuseHidingRow(t, s.Newname)
		columnOf(t, s.Subname).Name = s.Newname
		for _, e := range t.Expressions() {
			n := parseExpr(*e.Text)
			parse.Each(n, func(ref *pg.ColumnRef) {
				isRow := e.When && len(ref.Fields) == 1 // as in OLD IS DISTINCT FROM NEW
				if name := ref.Fields[len(ref.Fields)-1].GetString_(); name.GetSval() == s.Subname && !isRow {
					name.Sval = s.Newname
				}
			})
			*e.Text = exprText(n)
		}
	case s.RenameType == pg.ObjectType_OBJECT_TABCONSTRAINT:
		switch c, key, index := constraintNamed(t, s.Subname); {
		case hasConstraint(t, s.Newname):
			fail(sqlerr.DuplicateObject, "constraint %q for relation %q already exists", s.Newname, t.Name)
		case c != nil:
			c.Name = s.Newname
		case key != nil:
			key.Name = s.Newname
		case index != nil && d.vacant(t.Parent, s.Newname, false):
			index.Name = s.Newname
		default:
			fail(sqlerr.UndefinedObject, "constraint %q for table %q does not exist", s.Subname, t.Name)
		}
	case d.vacant(t.Parent, s.Newname, false) && index != nil:
		t.Index(index.ID).Name = s.Newname
	default:
		t.Name = s.Newname
	}
}

// setSchema moves a type, or a relation, with its indexes and its own sequences.
func (d *change) setSchema(s *pg.AlterObjectSchemaStmt) {
	before := d.Scope()
	if s.ObjectType == pg.ObjectType_OBJECT_EXTENSION {
		d.moveExtension(s.Object.GetString_().Sval, s.Newschema)
		return
	}
	if s.ObjectType == pg.ObjectType_OBJECT_TYPE || s.ObjectType == pg.ObjectType_OBJECT_DOMAIN {
		d.editType(d.userType(plan.Strings(s.Object.GetList().Items), false), func(m *catalog.Meta) {
			m.Parent = d.destination(m, s.Newschema).ID
		})
		d.followRenames(before)
		return
	}
	if routine := s.Object.GetObjectWithArgs(); routine != nil && s.ObjectType != pg.ObjectType_OBJECT_OPERATOR {
		if r := must(FindRoutine(before, s.ObjectType, routine)); d.destination(r, s.Newschema).ID == r.Parent {
			return
		}
		hasDefault := func(p catalog.Param) bool { return p.Default != "" }
		refuse(slices.ContainsFunc(d.findRoutine(s.ObjectType, routine, false).Params, hasDefault), "SET SCHEMA for a routine with defaults")
		d.editRoutine(s.ObjectType, routine, func(r *catalog.Routine) { r.Parent = d.destination(r, s.Newschema).ID })
		d.followRenames(before)
		return
	}
	refuse(s.Relation == nil, "SET SCHEMA for a "+kindName(s.ObjectType))
	moved, index := d.relation(namesOf(s.Relation), s.MissingOk)
	if moved == nil {
		return
	}
	d.checkKind(s.Relation, s.ObjectType)
	refuse(s.Newschema == "pg_catalog", "moving a relation into pg_catalog")
	schema := d.destination(moved, s.Newschema)
	if moved.Parent == schema.ID {
		return
	} else if index != nil {
		fail(sqlerr.WrongObjectType, "cannot change schema of index %q", index.Name)
	} else if moved.Kind == catalog.Sequence && moved.Sequence.OwnerTable != 0 {
		fail(sqlerr.FeatureNotSupported, "cannot move an owned sequence into another schema")
	}
	for _, t := range d.tables() {
		if t == moved || t.Kind == catalog.Sequence && t.Sequence.OwnerTable == moved.ID ||
			t.Policy != nil && t.Policy.Table == moved.ID {
			d.vacant(schema.ID, t.Name, false)
			for _, index := range t.AllIndexes() {
				d.vacant(schema.ID, index.Name, false)
			}
			d.edit(t.ID, func(t *catalog.Table) { t.Parent = schema.ID })
		}
	}
	d.followRenames(before)
}

// destination finds the schema to which an object is to move.
func (d *change) destination(moved catalog.Object, name string) *catalog.Schema {
	from := catalog.Get[*catalog.Schema](d.Scope().Snapshot, moved.Header().Parent)
	to := d.schemaToCreateIn(name)
	d.mayCreateIn(to.ID)
	refuse(from.IsTemporary() || to.IsTemporary(), "moving an object into or out of a temporary schema")
	return to
}

func (d *change) comment(s *pg.CommentStmt) {
	names := plan.Strings(s.Object.GetList().GetItems())
	switch s.Objtype {
	case pg.ObjectType_OBJECT_SCHEMA:
		schema := *d.ownedSchema(s.Object.GetString_().Sval)
		schema.Comment = s.Comment
		d.put(&schema)
	case pg.ObjectType_OBJECT_DATABASE:
		database := *d.database(s.Object.GetString_().Sval, false)
		d.mustOwn(&database)
		database.Comment = s.Comment
		d.put(&database)
	case pg.ObjectType_OBJECT_TYPE, pg.ObjectType_OBJECT_DOMAIN:
		d.editType(d.userType(plan.Strings(s.Object.GetTypeName().Names), false), func(m *catalog.Meta) { m.Comment = s.Comment })
	case pg.ObjectType_OBJECT_FUNCTION, pg.ObjectType_OBJECT_PROCEDURE, pg.ObjectType_OBJECT_ROUTINE,
		pg.ObjectType_OBJECT_AGGREGATE:
		d.editRoutine(s.Objtype, s.Object.GetObjectWithArgs(), func(r *catalog.Routine) { r.Comment = s.Comment })
	case pg.ObjectType_OBJECT_TABCONSTRAINT:
		d.edit(d.find(names[:len(names)-1], catalog.Stored, false).ID, func(t *catalog.Table) {
			c, key, index := constraintNamed(t, names[len(names)-1])
			id := cmp.Or(c, new(catalog.Check)).ID + cmp.Or(key, new(catalog.ForeignKey)).ID + cmp.Or(index, new(catalog.Index)).ConstraintID
			if id == 0 {
				fail(sqlerr.UndefinedObject, "constraint %q for table %q does not exist", names[len(names)-1], t.Name)
			} else if t.ConstraintComments == nil {
				t.ConstraintComments = map[catalog.ID]string{}
			}
			t.ConstraintComments[id] = s.Comment
		})
	case pg.ObjectType_OBJECT_TRIGGER:
		d.edit(d.findTriggered(names[:len(names)-1], false).ID, func(t *catalog.Table) { triggerOf(t, names[len(names)-1]).Comment = s.Comment })
	case pg.ObjectType_OBJECT_COLUMN:
		if len(names) < 2 {
			fail(sqlerr.SyntaxError, "column name must be qualified")
		}
		t, _ := d.relation(names[:len(names)-1], false)
		d.editColumn(t.ID, names[len(names)-1], func(c *catalog.Column) { c.Comment = s.Comment })
	case pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_SEQUENCE,
		pg.ObjectType_OBJECT_MATVIEW:
		d.edit(d.findAs(names, s.Objtype).ID, func(t *catalog.Table) { t.Comment = s.Comment })
	case pg.ObjectType_OBJECT_INDEX:
		t, index := d.relation(names, false)
		if index == nil {
			fail(sqlerr.WrongObjectType, "%q is not an index", t.Name)
		}
		d.edit(t.ID, func(t *catalog.Table) { t.Index(index.ID).Comment = s.Comment })
	case pg.ObjectType_OBJECT_EXTENSION:
		d.commentOnExtension(s.Object.GetString_().Sval, s.Comment)
	default:
		refuse(true, "COMMENT ON "+s.Objtype.String()[len("OBJECT_"):])
	}
}
