package ddl

import (
	"bytes"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/partition"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file makes partitioned tables, and attaches and detaches their partitions. inherit.go keeps the partitions'
// definitions in step with their parent's.

var strategies = map[pg.PartitionStrategy]partition.Strategy{
	pg.PartitionStrategy_PARTITION_STRATEGY_RANGE: partition.Range,
	pg.PartitionStrategy_PARTITION_STRATEGY_LIST:  partition.List,
	pg.PartitionStrategy_PARTITION_STRATEGY_HASH:  partition.Hash,
}

// partitionBy makes a new table a partitioned one.
func (d *change) partitionBy(table catalog.ID, spec *pg.PartitionSpec) {
	t := d.table(table)
	p := &catalog.Partitioning{Scheme: partition.Scheme{Strategy: strategies[spec.Strategy]}}
	if p.Strategy == partition.List && len(spec.PartParams) > 1 {
		fail(sqlerr.InvalidObjectDefinition, `cannot use "list" partition strategy with more than one column`)
	}
	if len(spec.PartParams) > maxIndexKeys {
		fail(sqlerr.TooManyColumns, "cannot partition using more than %d columns", maxIndexKeys)
	}
	for _, n := range spec.PartParams {
		elem := n.GetPartitionElem()
		check(plan.CheckCollation(elem.Collation))
		refuse(elem.Opclass != nil, "an operator class in a partition key")
		e := elem.Expr
		if e == nil {
			columnIDs(t, []string{elem.Name}, "named in partition key ")
			e = pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(elem.Name)}, -1)
		}
		e = d.settled(t, e, nil)
		defined := immutable(must(plan.Define(d.Scope(), t, e, "partition key expression", nil)), "partition key expression")
		if defined.Uses == nil {
			fail(sqlerr.InvalidObjectDefinition, "cannot use constant expression as partition key")
		}
		for _, id := range defined.Uses {
			if t.Column(id).Generated != "" {
				fail(sqlerr.InvalidObjectDefinition, "cannot use generated column in partition key")
			}
		}
		checkKeyType(new(catalog.Index), defined.Type)
		refuse(p.Strategy == partition.Hash && !builtin.Hashable(defined.Type), "partitioning by the hash of "+defined.Type.Plain())
		key := catalog.IndexKey{Expr: exprText(e)}
		if e.GetColumnRef() != nil {
			key = catalog.IndexKey{Column: defined.Uses[0]}
		}
		p.Keys = append(p.Keys, key)
		p.KeyTypeOIDs = append(p.KeyTypeOIDs, defined.Type.OID)
		p.Uses = append(p.Uses, defined.Uses...)
	}
	d.edit(table, func(t *catalog.Table) { t.Partitioning = p })
}

func mustBePartitioned(t *catalog.Table) *catalog.Table {
	if t.Partitioning == nil {
		fail(sqlerr.InvalidObjectDefinition, "table %q is not partitioned", t.Name)
	}
	return t
}

// createPartition is CREATE TABLE ... PARTITION OF, for a table that has been made with no columns.
func (d *change) createPartition(id catalog.ID, parent *catalog.Table, s *pg.CreateStmt) {
	for _, c := range parent.Columns {
		d.inheritColumn(id, parent, c)
	}
	var constraints []*pg.Constraint
	var named []string
	for _, element := range s.TableElts {
		def := element.GetColumnDef()
		if def == nil {
			constraints = append(constraints, element.GetConstraint())
			continue
		}
		if slices.Contains(named, def.Colname) {
			fail(sqlerr.DuplicateColumn, "column %q specified more than once", def.Colname)
		}
		named = append(named, def.Colname)
		columnIDs(parent, []string{def.Colname}, "")
		refuse(slices.ContainsFunc(def.Constraints, func(n *pg.Node) bool {
			kind := n.GetConstraint().Contype
			return kind == pg.ConstrType_CONSTR_IDENTITY || kind == pg.ConstrType_CONSTR_GENERATED
		}), "an identity or generated column of a partition")
		constraints = append(constraints, d.columnClauses(id, def)...)
	}
	if s.Partspec != nil {
		d.partitionBy(id, s.Partspec)
	}
	d.attach(parent, d.table(id), s.Partbound)
	d.inherit(id, 0)
	for _, c := range d.table(id).Checks { // it has no rows, so it obeys even those that are NOT VALID in its parent
		d.markValid(id, c.ID)
	}
	d.addConstraints(id, slices.DeleteFunc(constraints, func(c *pg.Constraint) bool {
		same, _, _ := constraintNamed(d.table(id), c.Conname) // PostgreSQL merges a CHECK with the parent's
		return same != nil && c.RawExpr != nil &&
			d.sameExpr(d.table(id), same.Expr, exprText(d.settled(d.table(id), c.RawExpr, nil)))
	}), true)
}

// attachPartition is ALTER TABLE ... ATTACH PARTITION.
func (d *change) attachPartition(parent *catalog.Table, command *pg.PartitionCmd) {
	mustBePartitioned(parent)
	t := d.find(namesOf(command.Name), catalog.Stored, false)
	if t.PartitionOf != 0 {
		fail(sqlerr.WrongObjectType, "%q is already a partition", t.Name)
	}
	if slices.Contains(d.Scope().Tree(t), parent) {
		fail(sqlerr.DuplicateTable, "circular inheritance not allowed")
	}
	d.checkLikeParent(t, parent)
	d.attach(parent, t, command.Bound)
	d.checkTriggerNames(t.ID)
	d.checkPlaced(t.ID, "partition constraint of relation %q is violated by some row")
	d.inherit(t.ID, 0)
	d.needBarrier(t.ID)
}

func (d *change) checkLikeParent(t, parent *catalog.Table) {
	for _, c := range t.Columns {
		if parent.Named(c.Name) < 0 {
			fail(sqlerr.DatatypeMismatch, "table %q contains column %q not found in parent %q", t.Name, c.Name, parent.Name)
		}
	}
	for _, model := range parent.Columns {
		if t.Named(model.Name) < 0 {
			fail(sqlerr.DatatypeMismatch, "child table is missing column %q", model.Name)
		}
		switch c := columnOf(t, model.Name); {
		case c.TypeOID != model.TypeOID || c.TypeMod != model.TypeMod || c.Domain != model.Domain:
			fail(sqlerr.DatatypeMismatch, "child table %q has different type for column %q", t.Name, c.Name)
		case c.Collated() != model.Collated():
			fail(sqlerr.CollationMismatch, "child table %q has different collation for column %q", t.Name, c.Name)
		case model.NotNull && !c.NotNull:
			fail(sqlerr.DatatypeMismatch, "column %q in child table must be marked NOT NULL", c.Name)
		case model.Generated != "" && c.Generated != d.textFor(t, parent, model.Generated):
			fail(sqlerr.DatatypeMismatch, "column %q in child table must be generated as in its parent", c.Name)
		}
	}
	for _, model := range parent.Checks {
		if c, _, _ := constraintNamed(t, model.Name); c == nil {
			fail(sqlerr.DatatypeMismatch, "child table is missing constraint %q", model.Name)
		} else if !d.sameExpr(t, c.Expr, d.textFor(t, parent, model.Expr)) {
			fail(sqlerr.DatatypeMismatch, "child table %q has different definition for check constraint %q", t.Name, c.Name)
		} else if c.NotValid && !model.NotValid {
			fail(sqlerr.InvalidObjectDefinition, "constraint %q conflicts with NOT VALID constraint on child table %q", c.Name, t.Name)
		}
	}
	for i, c := range t.Columns {
		refuse(c.Name != parent.Columns[i].Name, "a partition whose columns are in another order than its parent's")
		refuse(c.Generated != "" && parent.Columns[i].Generated == "", "a generated column of a partition")
	}
}

// attach enters a table in its parent's scheme.
func (d *change) attach(parent, t *catalog.Table, spec *pg.PartitionBoundSpec) {
	if d.temporary(t) != d.temporary(parent) {
		fail(sqlerr.WrongObjectType, "a table and its partitions must all be temporary, or all permanent")
	}
	scheme := parent.Partitioning
	bound := d.bound(parent, spec)
	if bound.From != nil && bound.Spans()[0].Empty() {
		fail(sqlerr.InvalidObjectDefinition, "empty range bound specified for partition %q", t.Name)
	}
	for _, other := range scheme.Parts {
		switch name := d.table(other.Table).Name; {
		case bound.Default && other.Default:
			fail(sqlerr.InvalidObjectDefinition, "partition %q conflicts with existing default partition %q", t.Name, name)
		case bound.Modulus != 0 && max(bound.Modulus, other.Modulus)%min(bound.Modulus, other.Modulus) != 0:
			fail(sqlerr.InvalidObjectDefinition, "every hash partition modulus must be a factor of the next larger modulus")
		case bound.Overlaps(other.Bound):
			fail(sqlerr.InvalidObjectDefinition, "partition %q would overlap partition %q", t.Name, name)
		}
	}
	d.edit(t.ID, func(t *catalog.Table) { t.PartitionOf = parent.ID })
	d.edit(parent.ID, func(parent *catalog.Table) {
		parent.Partitioning.Parts = append(parent.Partitioning.Parts, partition.Part{Table: t.ID, Bound: bound})
	})
	if i := scheme.Default(); i >= 0 {
		d.checkPlaced(scheme.Parts[i].Table, "updated partition constraint for default partition %q would be violated by some row")
	}
}

// checkPlaced fails if a partition has a row outside its bounds, and keeps its writers from adding one.
func (d *change) checkPlaced(id catalog.ID, message string) {
	t := d.table(id)
	d.close(d.Scope().Tree(t)...)
	check(d.Run(must(plan.Misplaced(d.Scope(), t)), func([]types.Value) error {
		err := sqlerr.New(sqlerr.CheckViolation, message, t.Name)
		err.Table = t.Name
		return err
	}))
}

func (d *change) bound(parent *catalog.Table, spec *pg.PartitionBoundSpec) (bound partition.Bound) {
	scheme := parent.Partitioning
	switch {
	case spec.IsDefault && scheme.Strategy == partition.Hash:
		fail(sqlerr.InvalidTableDefinition, "a hash-partitioned table may not have a default partition")
	case spec.IsDefault:
		bound.Default = true
	case spec.Strategy != string(rune(scheme.Strategy)):
		fail(sqlerr.InvalidTableDefinition, "invalid bound specification for a table partitioned by %s", scheme.Strategy)
	case scheme.Strategy == partition.Hash:
		if spec.Modulus <= 0 || spec.Remainder >= spec.Modulus {
			fail(sqlerr.InvalidTableDefinition, "a hash partition's modulus must be above zero, and above its remainder")
		}
		bound.Modulus = uint64(spec.Modulus)
		bound.Remainder = uint64(spec.Remainder)
	case scheme.Strategy == partition.List:
		for _, n := range spec.Listdatums {
			value := partition.DatumOf(scheme.KeyTypes()[0], d.boundValue(parent, 0, n))
			if !slices.ContainsFunc(bound.In, func(earlier partition.Datum) bool { return bytes.Equal(earlier, value) }) {
				bound.In = append(bound.In, value)
			}
		}
	default:
		bound.From = d.rangeEnd(parent, spec.Lowerdatums)
		bound.To = d.rangeEnd(parent, spec.Upperdatums)
	}
	return bound
}

func (d *change) rangeEnd(parent *catalog.Table, list []*pg.Node) (end []partition.Datum) {
	keyTypes := parent.Partitioning.KeyTypes()
	if len(list) != len(keyTypes) {
		fail(sqlerr.InvalidTableDefinition, "FROM and TO must specify exactly one value per partitioning column")
	}
	var infinite partition.Datum
	for i, n := range list {
		var datum partition.Datum
		if n.GetColumnRef() != nil {
			datum = map[string]partition.Datum{"minvalue": partition.MinValue, "maxvalue": partition.MaxValue}[plan.ColumnName(n)]
		}
		if infinite != nil && !bytes.Equal(infinite, datum) {
			fail(sqlerr.DatatypeMismatch, "every bound following MINVALUE or MAXVALUE must be the same")
		}
		infinite = datum
		if datum == nil {
			value := d.boundValue(parent, i, n)
			if value.IsNull() {
				fail(sqlerr.InvalidObjectDefinition, "cannot specify NULL in range bound")
			}
			datum = partition.DatumOf(keyTypes[i], value)
		}
		end = append(end, datum)
	}
	return end
}

func (d *change) boundValue(parent *catalog.Table, position int, n *pg.Node) (value types.Value) {
	to := parent.Partitioning.KeyTypes()[position]
	if c := parent.Column(parent.Partitioning.Keys[position].Column); c != nil {
		to = c.Type
	}
	must(plan.Define(d.Scope(), parent, d.settled(parent, n, to), "DEFAULT expression", to))
	p := must(plan.Values(plan.Options{Scope: d.Scope()}, []*pg.Node{n}, []*types.Type{to}))
	check(d.Run(p, func(row []types.Value) error {
		value = row[0]
		return nil
	}))
	return value
}

// detachPartition is ALTER TABLE ... DETACH PARTITION. It reads no row, so CONCURRENTLY has nothing to add.
func (d *change) detachPartition(parent *catalog.Table, command *pg.PartitionCmd) {
	mustBePartitioned(parent)
	defer d.excusing(anyObject)() // it is enough to own the parent
	t := d.find(namesOf(command.Name), catalog.Stored, false)
	if t.PartitionOf != parent.ID {
		fail(sqlerr.UndefinedTable, "relation %q is not a partition of relation %q", t.Name, parent.Name)
	}
	staysAudited := d.isAudited(t) && !d.user().Superuser // or else an owner could write unseen, and attach it again
	d.leaveParent(t)
	d.edit(t.ID, func(t *catalog.Table) {
		t.Audited = t.Audited || staysAudited
		t.PartitionOf = 0
		for _, index := range t.AllIndexes() {
			index.Model = 0
		}
		for _, key := range t.ForeignKeys {
			key.Model = 0
		}
	})
	for _, key := range t.ForeignKeys {
		d.needBarrier(key.Parent)
	}
	for _, part := range d.Scope().Partitions(t) { // the foreign keys of its former parent no longer refer to them
		d.needBarrier(part.ID)
	}
	for _, ref := range d.Scope().ReferencesToRows(d.table(parent.ID)) {
		if !ref.Key.NotValid {
			d.close(append(d.Scope().Tree(d.table(ref.Key.Parent)), ref.Child)...)
			d.checkParents(ref.Child, ref.Key)
		}
		refuse(ref.Key.NotValid, "detaching a partition that a foreign key which is NOT VALID refers to")
	}
}

// leaveParent takes a table out of its parent's scheme, if it has a parent that is still there.
func (d *change) leaveParent(t *catalog.Table) {
	if d.table(t.PartitionOf) == nil {
		return
	}
	d.edit(t.PartitionOf, func(parent *catalog.Table) {
		scheme := parent.Partitioning
		scheme.Parts = slices.DeleteFunc(scheme.Parts, func(p partition.Part) bool { return p.Table == t.ID })
	})
}
