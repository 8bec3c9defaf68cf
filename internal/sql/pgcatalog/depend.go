package pgcatalog

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/routine"
	"regionfast/internal/sql/types"
)

// pg_dump writes each object after all that pg_depend says it needs. Where that goes round in a circle, as when a
// table's default calls a function that takes the table's rows, it splits the default off and adds it later. So a
// row that is missing here is a dump that does not restore.
//
// The catalog keeps expressions as text, so what they depend on is found by binding them again.

// The values of pg_depend.deptype.
const (
	dependsNormally = "n"
	droppedWith     = "a"
	partOf          = "i"
)

// address is how pg_depend names an object, or a column of one.
type address struct {
	class  int // the OID of the catalog table that lists it
	id     catalog.ID
	column row.Column
}

func relationAt(id catalog.ID) address { return address{class: classOfRelations, id: id} }

func columnAt(t *catalog.Table, column row.Column) address {
	return address{classOfRelations, t.ID, column}
}

func typeAt(id catalog.ID) address { return address{class: classOfTypes, id: id} }

// dependencies writes the rows of pg_depend.
type dependencies struct {
	scope
	add  func(fields)
	seen map[[2]address]bool
}

func pgDepend(s scope, add func(fields)) {
	d := dependencies{scope: s, add: add, seen: map[[2]address]bool{}}
	for _, e := range s.enums() {
		d.inSchema(typeAt(e.ID), e.Parent)
		d.on(typeAt(e.ArrayID), typeAt(e.ID), partOf)
	}
	s.eachExtension(func(available *catalog.AvailableExtension, e *catalog.Extension) {
		if e.Schema != catalog.PgCatalog {
			d.inSchema(address{class: classOfExtensions, id: available.ID}, e.Schema)
		}
	})
	for _, r := range s.routines() {
		d.ofRoutine(r)
	}
	for _, t := range append(s.relations(), s.relations(catalog.Domain)...) {
		switch {
		case catalog.IsSystem(t):
		case t.Kind == catalog.Domain:
			d.ofDomain(t)
		default:
			d.ofRelation(t)
		}
	}
	for _, c := range s.constraints() {
		if !catalog.IsSystem(c.table) {
			d.ofConstraint(c)
		}
	}
}

func (d dependencies) on(object, needed address, kind string) {
	if d.seen[[2]address{object, needed}] {
		return
	}
	d.seen[[2]address{object, needed}] = true
	d.add(fields{"classid": object.class, "objid": object.id, "objsubid": object.column,
		"refclassid": needed.class, "refobjid": needed.id, "refobjsubid": needed.column, "deptype": kind})
}

func (d dependencies) inSchema(object address, schema catalog.ID) {
	d.on(object, address{class: classOfSchemas, id: schema}, dependsNormally)
}

// onType leaves out the built-in types, as PostgreSQL does.
func (d dependencies) onType(object address, oid types.OID) {
	if types.ByOID(oid) == nil {
		d.on(object, typeAt(oid), dependsNormally)
	}
}

// onColumns depends on some columns of a table, or with none on the table itself.
func (d dependencies) onColumns(object address, t *catalog.Table, columns []row.Column, kind string) {
	if len(columns) == 0 {
		d.on(object, relationAt(t.ID), kind)
	}
	for _, id := range columns {
		d.on(object, columnAt(t, id), kind)
	}
}

// onExpression depends on what the names in an expression over a table stand for. The text may be empty.
func (d dependencies) onExpression(object address, t *catalog.Table, text string, as *types.Type) {
	if text != "" {
		found, _ := plan.Bindings(d.Scope, t, expression(text), as) // DDL lets no definition stop making sense
		d.onBindings(object, found)
	}
}

func (d dependencies) onBindings(object address, found []plan.Binding) {
	classes := map[plan.BindingKind]int{
		plan.BoundRelation: classOfRelations, plan.BoundType: classOfTypes,
		plan.BoundRoutine: classOfRoutines, plan.BoundConstraint: classOfConstraints,
		plan.BoundExtension: classOfExtensions,
	}
	for _, binding := range found {
		if binding.ID >= catalog.FirstUserID {
			d.on(object, address{class: classes[binding.Kind], id: binding.ID}, dependsNormally)
		}
	}
}

func (d dependencies) onDefault(object address, t *catalog.Table, c *catalog.Column) {
	if c.Sequence != 0 {
		d.on(object, relationAt(c.Sequence), dependsNormally)
	}
	d.onExpression(object, t, cmp.Or(c.Default, c.Generated), c.Type)
}

func (d dependencies) ofRoutine(r *catalog.Routine) {
	routine := address{class: classOfRoutines, id: r.ID}
	d.inSchema(routine, r.Parent)
	d.onType(routine, r.Result)
	if def := r.Aggregate; def != nil {
		d.onType(routine, def.State)
		for _, id := range []catalog.ID{def.Step.Routine, def.Final.Routine} {
			if id != 0 {
				d.on(routine, address{class: classOfRoutines, id: id}, dependsNormally)
			}
		}
	}
	for _, p := range r.Params {
		d.onType(routine, p.TypeOID)
		d.onExpression(routine, &catalog.Table{Meta: r.Meta}, p.Default, d.Type(p.TypeOID))
	}
	if r.Atomic && r.Body != "" {
		d.onBody(routine, r)
	}
}

// onBody depends on what a body with BEGIN ATOMIC or RETURN names. Its tables are written with their schemas.
func (d dependencies) onBody(object address, r *catalog.Routine) {
	var meaning plan.Meaning
	statements, _ := routine.Respelled(plan.Respelling{From: d.Scope, To: d.Scope, Meaning: &meaning}, r)
	d.onBindings(object, meaning.Bindings)
	named := func(name *pg.RangeVar) *catalog.Table {
		if t, _ := d.FindRelation(name.Schemaname, name.Relname); t != nil && name.Schemaname != "" && !catalog.IsSystem(t) {
			return t
		}
		return nil
	}
	for _, n := range statements {
		parse.Each(n, func(name *pg.RangeVar) {
			if t := named(name); t != nil {
				d.on(object, relationAt(t.ID), dependsNormally)
			}
		})
		parse.Each(n, func(insert *pg.InsertStmt) {
			if t := named(insert.Relation); t != nil {
				for _, x := range t.AllIndexes() {
					if x.ConstraintID != 0 && x.Name == insert.GetOnConflictClause().GetInfer().GetConname() {
						d.on(object, address{class: classOfConstraints, id: x.ConstraintID}, dependsNormally)
					}
				}
			}
		})
	}
}

func (d dependencies) ofDomain(t *catalog.Table) {
	d.inSchema(typeAt(t.ID), t.Parent)
	d.onType(typeAt(t.ID), t.Columns[0].DeclaredType())
	d.onDefault(typeAt(t.ID), t, t.Columns[0])
}

func (d dependencies) ofRelation(t *catalog.Table) {
	relation := relationAt(t.ID)
	switch t.Kind {
	case catalog.Composite:
		d.inSchema(typeAt(t.ID), t.Parent)
		d.on(relation, typeAt(t.ID), partOf)
		d.on(typeAt(t.ID+1), typeAt(t.ID), partOf)
	case catalog.Sequence:
		d.inSchema(relation, t.Parent)
		if q := t.Sequence; q.OwnerTable != 0 {
			d.on(relation, columnAt(d.table(q.OwnerTable), q.OwnerColumn), choose(d.IsOfIdentity(t), partOf, droppedWith))
		}
	default:
		d.inSchema(relation, t.Parent)
		d.on(typeAt(t.ID), relation, partOf)
	}
	for _, c := range t.Columns {
		d.onType(columnAt(t, c.ID), c.DeclaredType())
		if hasDefault(c) {
			byDefault := address{class: classOfDefaults, id: derivedOID(t.ID, int(c.ID))}
			d.on(byDefault, columnAt(t, c.ID), choose(c.Generated != "", partOf, droppedWith))
			d.onDefault(byDefault, t, c)
		}
	}
	if t.PartitionOf != 0 {
		d.on(relation, relationAt(t.PartitionOf), droppedWith)
	}
	if t.Partitioning != nil {
		for _, key := range t.Partitioning.Keys {
			if key.Expr != "" {
				found, _ := plan.Bindings(d.Scope, t, expression(key.Expr), nil)
				d.onBindings(relation, found)
			}
		}
	}
	for _, x := range t.AllIndexes() {
		d.ofIndex(t, x)
	}
	for _, x := range t.Triggers {
		trigger := address{class: classOfTriggers, id: x.ID}
		d.on(trigger, relation, droppedWith)
		d.on(trigger, address{class: classOfRoutines, id: x.Routine}, dependsNormally)
		d.onExpression(trigger, t, x.When, nil)
	}
	if t.View != nil {
		d.ofView(t)
	}
}

func (d dependencies) ofIndex(t *catalog.Table, x *catalog.Index) {
	index := relationAt(x.ID)
	if x.ConstraintID != 0 {
		d.on(index, address{class: classOfConstraints, id: x.ConstraintID}, partOf)
		return
	}
	d.onColumns(index, t, x.Uses, droppedWith)
	d.onExpression(index, t, x.Where, nil)
	for _, key := range x.Keys {
		d.onExpression(index, t, key.Expr, nil)
	}
}

// ofView lists what a view's query needs. In PostgreSQL that is a rule, apart from the view itself.
func (d dependencies) ofView(t *catalog.Table) {
	rule := address{class: classOfRules, id: derivedOID(t.ID, 0)}
	d.on(rule, relationAt(t.ID), partOf)
	for _, source := range t.View.Sources {
		var used []row.Column
		for _, c := range source.Columns {
			if c.Used {
				used = append(used, c.ID)
			}
		}
		d.onColumns(rule, d.table(source.Table), used, dependsNormally)
	}
	if statements, err := parse.Statements(t.View.Query); err == nil {
		found, _ := plan.ViewBindings(d.Scope, t.View, statements[0].Node)
		d.onBindings(rule, found)
	}
}

func (d dependencies) ofConstraint(c constraint) {
	object := address{class: classOfConstraints, id: c.id}
	if c.table.Kind == catalog.Domain {
		d.on(object, typeAt(c.table.ID), droppedWith)
	} else {
		d.onColumns(object, c.table, c.columns, droppedWith)
	}
	if c.check != nil {
		d.onExpression(object, c.table, c.check.Expr, nil)
	}
	if k := c.foreign; k != nil {
		d.onColumns(object, d.table(k.Parent), k.ParentColumns, dependsNormally)
		d.on(object, relationAt(k.ParentIndex), dependsNormally)
	}
}
