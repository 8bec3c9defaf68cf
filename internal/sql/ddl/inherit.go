package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
)

// This file keeps the definitions of partitions in step with their parent's. A statement first changes the parent,
// which has no rows, and then each partition by the ordinary steps, all in one transaction.

// textFor returns an expression of one table's definition, which may be empty, as another table must have it.
func (d *change) textFor(t, from *catalog.Table, text string) string {
	if text == "" {
		return ""
	}
	return exprText(d.borrowed(from, text, t))
}

func (d *change) sameExpr(t *catalog.Table, one, other string) bool {
	return must(plan.SameExpr(d.Scope(), t, one, other))
}

// translated returns the columns of a table that have the names of some of another's.
func translated(t, from *catalog.Table, ids []row.Column) (own []row.Column) {
	for _, id := range ids {
		own = append(own, columnOf(t, from.Column(id).Name).ID)
	}
	return own
}

// inheritColumn gives a partition a column of its parent. As in PostgreSQL 15, it does not get an identity.
func (d *change) inheritColumn(table catalog.ID, parent *catalog.Table, model *catalog.Column) {
	byDefault := d.textFor(d.table(table), parent, model.Default)
	generated := d.textFor(d.table(table), parent, model.Generated)
	d.edit(table, func(t *catalog.Table) {
		appendColumn(t, model.Name, model.Type)
		c := columnOf(t, model.Name)
		c.Domain = model.Domain
		c.Collation = model.Collation
		c.NotNull = model.NotNull
		c.Default = byDefault
		c.Generated = generated
		if model.Identity == 0 {
			c.Sequence = model.Sequence
		}
	})
}

// passColumn gives all the partitions of a table a column that has just been added to it.
func (d *change) passColumn(table catalog.ID, name string) {
	t := d.table(table)
	for _, part := range d.Scope().Partitions(t) {
		if columnOf(t, name).Identity != 0 {
			fail(sqlerr.InvalidTableDefinition, "cannot recursively add identity column to table that has child tables")
		}
		d.inheritColumn(part.ID, t, columnOf(t, name))
		d.fillColumn(part, name)
		d.passColumn(part.ID, name)
	}
}

// passOn has all the partitions of a table inherit what it has gained since an ID was the next to be given out.
func (d *change) passOn(table, since catalog.ID) {
	for _, part := range d.Scope().Partitions(d.table(table)) {
		d.inherit(part.ID, since)
	}
}

// inherit gives a partition its parent's constraints and indexes, of those whose IDs are at least since. Where it has
// an equal one already, that becomes the copy.
func (d *change) inherit(table, since catalog.ID) {
	parent := d.table(d.table(table).PartitionOf)
	for _, model := range parent.Checks {
		if model.ID >= since {
			d.inheritCheck(d.table(table), parent, model)
		}
	}
	for _, model := range parent.AllIndexes() {
		if max(model.ID, model.ConstraintID) >= since {
			d.inheritIndex(d.table(table), parent, model)
		}
	}
	for _, model := range parent.Columns {
		if t := d.table(table); model.NotNull { // a UNIQUE of its own may have become the copy of a new primary key
			d.setNotNull(t, columnOf(t, model.Name))
		}
	}
	for _, model := range parent.ForeignKeys {
		if model.ID >= since {
			d.inheritForeignKey(d.table(table), parent, model)
		}
	}
	d.passOn(table, since)
}

func (d *change) inheritCheck(t, parent *catalog.Table, model *catalog.Check) {
	own := *model
	own.Expr = d.textFor(t, parent, model.Expr)
	own.Uses = translated(t, parent, model.Uses)
	if c, _, _ := constraintNamed(t, own.Name); c != nil && d.sameExpr(t, c.Expr, own.Expr) {
		if c.NotValid && !model.NotValid {
			d.validate(t.ID, c.ID)
		}
		return
	}
	if hasConstraint(t, own.Name) {
		fail(sqlerr.DuplicateObject, "constraint %q for relation %q already exists", own.Name, t.Name)
	}
	own.ID = d.newID()
	own.NotValid = true
	d.edit(t.ID, func(t *catalog.Table) { t.Checks = append(t.Checks, &own) })
	if !model.NotValid {
		d.validate(t.ID, own.ID)
	}
}

// indexFor returns an index of a parent as its partition would have it, and the words that its name is made from.
func (d *change) indexFor(t, parent *catalog.Table, model *catalog.Index) (index *catalog.Index, words []string) {
	index = parent.Clone().Index(model.ID)
	index.Where = d.textFor(t, parent, index.Where)
	for i, key := range index.Keys {
		index.Keys[i].Expr = d.textFor(t, parent, key.Expr)
	}
	words = translateIndex(t, parent, index)
	index.Model = model.ID
	return index, words
}

// canStandFor reports whether a partition's index can be the copy of one of its parent's.
func canStandFor(own, wanted *catalog.Index) bool {
	return own.Model == 0 && !own.Building && sameIndex(own, wanted) && slices.Equal(own.Include, wanted.Include) &&
		(own.ConstraintID != 0 || wanted.ConstraintID == 0)
}

func (d *change) inheritIndex(t, parent *catalog.Table, model *catalog.Index) {
	if t.CopyOf(model.ID) != nil {
		return
	}
	index, words := d.indexFor(t, parent, model)
	if own := first(t.AllIndexes(), func(x *catalog.Index) bool { return canStandFor(x, index) }); own != nil {
		d.edit(t.ID, func(t *catalog.Table) { t.Index(own.ID).Model = model.ID })
		return
	}
	checkCoversPartitionKey(t, index)
	label := "idx"
	if index.ConstraintID != 0 {
		index.ConstraintID = d.newID()
		label = "key"
	}
	if model != parent.Primary {
		d.nameIndex(t, index, words, label)
		if index.Deferrable {
			d.addDeferrable(t, index, true)
		} else {
			d.addIndex(t.ID, index, true)
		}
		return
	}
	if t.HasPrimaryKey() {
		fail(sqlerr.InvalidTableDefinition, "multiple primary keys for table %q are not allowed", t.Name)
	}
	d.nameIndex(t, index, nil, "pkey")
	index.ID = d.newID()
	d.setPrimaryKey(t, index)
	d.rewrite(t, nil)
}

// checkCoversPartitionKey makes sure that rows which are equal in a unique index are in the same partition.
func checkCoversPartitionKey(t *catalog.Table, index *catalog.Index) {
	if t.Partitioning == nil || !index.Unique && !index.Deferrable {
		return
	}
	for _, key := range t.Partitioning.Keys {
		if key.Expr != "" || !slices.Contains(keyColumns(index), key.Column) {
			fail(sqlerr.FeatureNotSupported, "unique constraint on partitioned table must include all partitioning columns")
		}
	}
}

// attachIndex is ALTER INDEX ... ATTACH PARTITION.
func (d *change) attachIndex(parent *catalog.Table, model *catalog.Index, command *pg.PartitionCmd) {
	t, own := d.relation(namesOf(command.Name), false)
	if model == nil || own == nil || parent.Partitioning == nil {
		fail(sqlerr.InvalidObjectDefinition, "ATTACH PARTITION needs a partitioned index and an index of a partition")
	}
	if own.Model == model.ID {
		return
	}
	if t.PartitionOf != parent.ID || own.Model != 0 || t.CopyOf(model.ID) != nil {
		fail(sqlerr.ObjectNotInPrerequisiteState, "cannot attach index %q as a partition of index %q", own.Name, model.Name)
	}
	if wanted, _ := d.indexFor(t, parent, model); !canStandFor(own, wanted) {
		check(sqlerr.New(sqlerr.InvalidObjectDefinition, "cannot attach index %q as a partition of index %q", own.Name, model.Name).
			WithDetail("The index definitions do not match."))
	}
	d.edit(t.ID, func(t *catalog.Table) { t.Index(own.ID).Model = model.ID })
}

func copyOfKey(t *catalog.Table, model catalog.ID) *catalog.ForeignKey {
	return first(t.ForeignKeys, func(key *catalog.ForeignKey) bool { return key.Model == model })
}

// copyOfConstraint returns a partition's copy of a CHECK or a foreign key of its parent.
func copyOfConstraint(parent, t *catalog.Table, model catalog.ID) (*catalog.Check, *catalog.ForeignKey) {
	if c, _ := constraintByID(parent, model); c != nil {
		own, _, _ := constraintNamed(t, c.Name)
		return own, nil
	}
	return nil, copyOfKey(t, model)
}

func (d *change) inheritForeignKey(t, parent *catalog.Table, model *catalog.ForeignKey) {
	if copyOfKey(t, model.ID) != nil {
		return
	}
	key := *model
	key.Columns = translated(t, parent, model.Columns)
	key.DeleteSets = translated(t, parent, model.DeleteSets)
	own := first(t.ForeignKeys, func(own *catalog.ForeignKey) bool {
		return own.Model == 0 && !own.NotValid && own.Parent == key.Parent && slices.Equal(own.Columns, key.Columns) &&
			slices.Equal(own.ParentColumns, key.ParentColumns) && slices.Equal(own.DeleteSets, key.DeleteSets) &&
			own.OnDelete == key.OnDelete && own.OnUpdate == key.OnUpdate && own.MatchFull == key.MatchFull &&
			own.Deferrable == key.Deferrable && own.Deferred == key.Deferred
	})
	if own == nil {
		own = &key
		own.ID = d.newID()
		own.Model = 0
		own.NotValid = true
		if hasConstraint(t, own.Name) {
			own.Name = d.constraintName(t, "", nil, "fkey")
		}
		d.edit(t.ID, func(t *catalog.Table) { t.ForeignKeys = append(t.ForeignKeys, own) })
		d.validate(t.ID, own.ID)
	}
	d.edit(t.ID, func(t *catalog.Table) {
		_, stored := constraintByID(t, own.ID)
		stored.Model = model.ID
	})
	d.needBarrier(own.Parent)
}

// isInherited reports whether a partition's constraint is a copy of one of its parent's.
func (d *change) isInherited(t *catalog.Table, name string) bool {
	c, key, index := constraintNamed(t, name)
	if c != nil && t.PartitionOf != 0 {
		model, _, _ := constraintNamed(d.table(t.PartitionOf), name)
		return model != nil
	}
	return key != nil && key.Model != 0 || index != nil && index.Model != 0
}

// alterTree runs a command of ALTER TABLE on a table and, unless the statement says ONLY, on its partitions.
func (d *change) alterTree(t *catalog.Table, command *pg.AlterTableCmd, only bool) {
	d.checkAlterable(t, command)
	since := d.Scope().NextID()
	partitions := d.Scope().Tree(t)[1:]
	if only && len(partitions) > 0 {
		checkAlterableAlone(t, partitions, command)
		partitions = nil
	}
	d.alter(t, command)
	switch command.Subtype {
	case pg.AlterTableType_AT_AddColumn, pg.AlterTableType_AT_AddConstraint:
		if partitions != nil {
			d.passOn(t.ID, since)
		}
	case pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_AlterColumnType, pg.AlterTableType_AT_ColumnDefault,
		pg.AlterTableType_AT_SetNotNull, pg.AlterTableType_AT_DropNotNull:
		for _, part := range partitions {
			if t.Named(command.Name) >= 0 {
				d.alter(d.table(part.ID), command)
			}
		}
	case pg.AlterTableType_AT_ValidateConstraint:
		for _, part := range partitions {
			if c, _, _ := constraintNamed(part, command.Name); c != nil {
				d.alter(d.table(part.ID), command)
			}
		}
	}
}

// checkAlterable refuses what would make a partition differ from its parent, or change a partition key.
func (d *change) checkAlterable(t *catalog.Table, command *pg.AlterTableCmd) {
	name := command.Name
	switch command.Subtype {
	case pg.AlterTableType_AT_AddColumn:
		if t.PartitionOf != 0 {
			fail(sqlerr.WrongObjectType, "cannot add column to a partition")
		}
	case pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_AlterColumnType:
		if t.Named(name) < 0 {
			return
		}
		if t.PartitionOf != 0 {
			fail(sqlerr.InvalidTableDefinition, "cannot drop or alter inherited column %q", name)
		}
		for _, part := range d.Scope().Tree(t) {
			if part.Partitioning != nil && slices.Contains(part.Partitioning.Uses, columnOf(part, name).ID) {
				fail(sqlerr.InvalidTableDefinition, "column %q is part of the partition key of relation %q", name, part.Name)
			}
		}
	case pg.AlterTableType_AT_DropNotNull:
		if t.PartitionOf != 0 && columnOf(d.table(t.PartitionOf), name).NotNull {
			fail(sqlerr.InvalidTableDefinition, "column %q is marked NOT NULL in parent table", name)
		}
	case pg.AlterTableType_AT_DropConstraint:
		if d.isInherited(t, name) {
			fail(sqlerr.InvalidTableDefinition, "cannot drop inherited constraint %q of relation %q", name, t.Name)
		}
	case pg.AlterTableType_AT_AlterConstraint:
		if name := command.Def.GetConstraint().GetConname(); d.isInherited(t, name) {
			fail(sqlerr.ObjectNotInPrerequisiteState, "cannot alter inherited constraint %q of relation %q", name, t.Name)
		}
	case pg.AlterTableType_AT_AddConstraint:
		c := command.Def.GetConstraint()
		if t.Partitioning != nil && c.Contype == pg.ConstrType_CONSTR_FOREIGN && c.SkipValidation {
			fail(sqlerr.WrongObjectType, "cannot add NOT VALID foreign key on partitioned table %q", t.Name)
		}
		refuse(t.Partitioning != nil && c.Indexname != "", "USING INDEX on a partitioned table")
	}
}

// checkAlterableAlone refuses ONLY for a command that the partitions must follow.
func checkAlterableAlone(t *catalog.Table, partitions []*catalog.Table, command *pg.AlterTableCmd) {
	needNotNull := func(names ...string) {
		for _, part := range partitions {
			if slices.ContainsFunc(names, func(name string) bool { return !columnOf(part, name).NotNull }) {
				fail(sqlerr.InvalidTableDefinition, "constraint must be added to child tables too")
			}
		}
	}
	switch c := command.Def.GetConstraint(); command.Subtype {
	case pg.AlterTableType_AT_DropConstraint: // a key or a foreign key takes the partitions' copies with it
		if check, _, _ := constraintNamed(t, command.Name); check != nil {
			fail(sqlerr.InvalidTableDefinition,
				"cannot remove constraint from only the partitioned table when partitions exist")
		}
	case pg.AlterTableType_AT_AddColumn, pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_AlterColumnType,
		pg.AlterTableType_AT_DropNotNull, pg.AlterTableType_AT_ValidateConstraint:
		fail(sqlerr.InvalidTableDefinition, "cannot change only the partitioned table when partitions exist")
	case pg.AlterTableType_AT_SetNotNull:
		needNotNull(command.Name)
	case pg.AlterTableType_AT_AddConstraint:
		switch c.Contype {
		case pg.ConstrType_CONSTR_PRIMARY:
			needNotNull(plan.Strings(c.Keys)...)
		case pg.ConstrType_CONSTR_CHECK:
			fail(sqlerr.InvalidTableDefinition, "constraint must be added to child tables too")
		case pg.ConstrType_CONSTR_FOREIGN:
			fail(sqlerr.WrongObjectType, "cannot use ONLY for foreign key on partitioned table")
		}
	case pg.AlterTableType_AT_EnableTrig, pg.AlterTableType_AT_EnableTrigUser, pg.AlterTableType_AT_EnableTrigAll,
		pg.AlterTableType_AT_DisableTrig, pg.AlterTableType_AT_DisableTrigUser, pg.AlterTableType_AT_DisableTrigAll:
		refuse(true, "enabling or disabling a trigger of ONLY a partitioned table")
	}
}

// renamedWith returns the partitions that a RENAME in a table applies to as well.
func (d *change) renamedWith(t *catalog.Table, s *pg.RenameStmt) []*catalog.Table {
	c, _, _ := constraintNamed(t, s.Subname)
	isColumn := s.RenameType == pg.ObjectType_OBJECT_COLUMN
	if !isColumn && (s.RenameType != pg.ObjectType_OBJECT_TABCONSTRAINT || c == nil) {
		return nil
	}
	partitions := d.Scope().Tree(t)[1:]
	if isColumn && t.PartitionOf != 0 || !isColumn && d.isInherited(t, s.Subname) || len(partitions) > 0 && !s.Relation.Inh {
		fail(sqlerr.InvalidTableDefinition, "%q must be renamed in a partitioned table and all its partitions together", s.Subname)
	}
	return partitions
}
