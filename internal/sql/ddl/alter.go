package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

func (d *change) alterTable(s *pg.AlterTableStmt) {
	refuse(s.Objtype == pg.ObjectType_OBJECT_TYPE, "changing the attributes of a type")
	t, index := d.relation(namesOf(s.Relation), s.MissingOk)
	if t == nil {
		return
	}
	d.checkKind(s.Relation, s.Objtype)
	for _, command := range inPasses(s.Cmds) {
		if command.Subtype != pg.AlterTableType_AT_AlterColumnType {
			d.finishRetyping()
		}
		if command.Subtype == pg.AlterTableType_AT_ChangeOwner {
			d.setRelationOwner(d.table(t.ID), index, command.Newowner)
			continue
		}
		reset := command.Subtype == pg.AlterTableType_AT_ResetRelOptions
		changesOptions := reset || command.Subtype == pg.AlterTableType_AT_SetRelOptions
		wrongKind := s.Objtype == pg.ObjectType_OBJECT_INDEX && index == nil || s.Objtype == pg.ObjectType_OBJECT_VIEW
		if t.Kind == catalog.Stored && changesOptions && !wrongKind {
			alterParameters(command.Def.GetList().Items, reset, index != nil)
			if index == nil {
				d.setAudit(t.ID, command.Def.GetList().Items, reset)
			}
			continue
		}
		if t.View != nil && changesOptions {
			options := command.Def.GetList().Items
			d.checkCheckOption(d.edit(t.ID, func(t *catalog.Table) { setViewOptions(t.View, options, reset) }))
			continue
		}
		if s.Objtype == pg.ObjectType_OBJECT_INDEX && command.Subtype == pg.AlterTableType_AT_AttachPartition {
			d.attachIndex(t, index, command.Def.GetPartitionCmd())
			continue
		}
		isLogging := command.Subtype == pg.AlterTableType_AT_SetLogged || command.Subtype == pg.AlterTableType_AT_SetUnLogged
		if t.Kind == catalog.Sequence && isLogging || index != nil && command.Subtype == pg.AlterTableType_AT_SetStatistics {
			continue // these tune PostgreSQL's own log and planner
		}
		refuse(s.Objtype != pg.ObjectType_OBJECT_TABLE, "this form of ALTER "+kindName(s.Objtype))
		refuse(t.Kind == catalog.View && command.Subtype == pg.AlterTableType_AT_ColumnDefault, "a default in a view")
		if t.Kind != catalog.Stored || index != nil || t.IsMaterialized() {
			fail(sqlerr.WrongObjectType, "%q is not a table", s.Relation.Relname)
		}
		if d.setRowSecurity(t, command.Subtype) {
			continue
		}
		d.cascade = command.Behavior == pg.DropBehavior_DROP_CASCADE
		before := d.Scope()
		dropped := len(d.doomed)
		d.alterTree(d.table(t.ID), command, !s.Relation.Inh)
		if len(d.doomed) > dropped { // a column's sequence, say
			d.keepBodyMeanings(before, true, anyBody)
			d.dropBroken(before)
		}
		switch command.Subtype {
		case pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_DropConstraint:
			d.keepViews(before, true)
		case pg.AlterTableType_AT_AddColumn, pg.AlterTableType_AT_AlterColumnType:
			d.keepViews(before, false)
		}
	}
	d.finishRetyping()
}

// The passes in which PostgreSQL runs the parts of one ALTER TABLE.
const (
	dropPass = iota
	typePass
	lateDropPass // for a column that a USING reads
	columnPass
	notNullPass
	keyPass
	constraintPass
	lastPass
)

// inPasses returns the parts of an ALTER TABLE in the order in which they are to run.
func inPasses(list []*pg.Node) (commands []*pg.AlterTableCmd) {
	var read []string
	for _, n := range list {
		command := n.GetAlterTableCmd()
		commands = append(commands, command)
		if using := command.Def.GetColumnDef().GetRawDefault(); using != nil {
			parse.Each(using, func(ref *pg.ColumnRef) { read = append(read, plan.Strings(ref.Fields)...) })
		}
	}
	slices.SortStableFunc(commands, func(a, b *pg.AlterTableCmd) int { return passOf(a, read) - passOf(b, read) })
	return commands
}

func passOf(command *pg.AlterTableCmd, readByUsing []string) int {
	switch command.Subtype {
	case pg.AlterTableType_AT_DropColumn:
		if slices.Contains(readByUsing, command.Name) {
			return lateDropPass
		}
		return dropPass
	case pg.AlterTableType_AT_DropConstraint, pg.AlterTableType_AT_DropNotNull, pg.AlterTableType_AT_DropIdentity,
		pg.AlterTableType_AT_DropExpression:
		return dropPass
	case pg.AlterTableType_AT_ColumnDefault:
		if command.Def == nil {
			return dropPass
		}
		return constraintPass
	case pg.AlterTableType_AT_AlterColumnType:
		return typePass
	case pg.AlterTableType_AT_AddColumn:
		return columnPass
	case pg.AlterTableType_AT_SetNotNull:
		return notNullPass
	case pg.AlterTableType_AT_AddConstraint:
		kind := command.Def.GetConstraint().Contype
		if kind == pg.ConstrType_CONSTR_PRIMARY || kind == pg.ConstrType_CONSTR_UNIQUE {
			return keyPass
		}
		return constraintPass
	case pg.AlterTableType_AT_AddIdentity:
		return constraintPass
	}
	return lastPass
}

func (d *change) alter(t *catalog.Table, command *pg.AlterTableCmd) {
	switch name := command.Name; command.Subtype {
	case pg.AlterTableType_AT_AddColumn:
		d.addColumn(t, command.Def.GetColumnDef(), command.MissingOk)
	case pg.AlterTableType_AT_DropColumn:
		if t.Named(name) < 0 {
			d.tolerate(command.MissingOk, sqlerr.UndefinedColumn, "column %q of relation %q does not exist", name, t.Name)
		} else {
			d.dropColumn(t.ID, columnOf(t, name))
		}
	case pg.AlterTableType_AT_AlterColumnType:
		d.alterType(t, columnOf(t, name), command.Def.GetColumnDef())
	case pg.AlterTableType_AT_ColumnDefault:
		if c := columnOf(t, name); c.Identity != 0 || c.Generated != "" {
			fail(sqlerr.SyntaxError, "column %q of relation %q is an identity or generated column", name, t.Name)
		}
		d.setDefault(t.ID, name, command.Def)
	case pg.AlterTableType_AT_DropExpression:
		refuse(t.Partitioning != nil || t.PartitionOf != 0, "DROP EXPRESSION with partitions")
		if columnOf(t, name).Generated == "" {
			d.tolerate(command.MissingOk, sqlerr.ObjectNotInPrerequisiteState, "column %q is not a generated column", name)
		}
		d.editColumn(t.ID, name, func(c *catalog.Column) { c.Generated = "" })
	case pg.AlterTableType_AT_SetNotNull:
		d.setNotNull(t, columnOf(t, name))
	case pg.AlterTableType_AT_DropNotNull:
		if c := columnOf(t, name); slices.Contains(t.Primary.Uses, c.ID) {
			fail(sqlerr.InvalidTableDefinition, "column %q is in a primary key", name)
		} else if x := t.Index(t.IdentityIndex); t.IdentityIndex != 0 && x != nil && slices.Contains(keyColumns(x), c.ID) {
			fail(sqlerr.InvalidTableDefinition, "column %q is in index used as replica identity", name)
		} else if c.Identity != 0 {
			fail(sqlerr.SyntaxError, "column %q of relation %q is an identity column", name, t.Name)
		}
		d.editColumn(t.ID, name, func(c *catalog.Column) { c.NotNull = false })
	case pg.AlterTableType_AT_AddConstraint:
		d.addConstraints(t.ID, []*pg.Constraint{command.Def.GetConstraint()}, false)
		if c := command.Def.GetConstraint(); c.Contype == pg.ConstrType_CONSTR_CHECK && !c.SkipValidation {
			d.mayCheckNew(t)
		}
	case pg.AlterTableType_AT_DropConstraint:
		d.dropConstraint(t, name, command.MissingOk)
	case pg.AlterTableType_AT_ValidateConstraint, pg.AlterTableType_AT_AlterConstraint:
		d.alterConstraint(t, name, command.Def.GetConstraint())
	case pg.AlterTableType_AT_AddIdentity, pg.AlterTableType_AT_SetIdentity, pg.AlterTableType_AT_DropIdentity:
		d.alterIdentity(t, columnOf(t, name), command)
	case pg.AlterTableType_AT_EnableTrig, pg.AlterTableType_AT_EnableTrigUser, pg.AlterTableType_AT_EnableTrigAll:
		d.enableTriggers(t, name, true)
	case pg.AlterTableType_AT_DisableTrig, pg.AlterTableType_AT_DisableTrigUser, pg.AlterTableType_AT_DisableTrigAll:
		hasKeys := len(d.Scope().ReferencesToRows(t))+len(t.ForeignKeys) > 0
		refuse(command.Subtype == pg.AlterTableType_AT_DisableTrigAll && hasKeys, "disabling foreign keys")
		d.enableTriggers(t, name, false)
	case pg.AlterTableType_AT_ReplicaIdentity:
		d.setReplicaIdentity(t, command.Def.GetReplicaIdentityStmt())
	case pg.AlterTableType_AT_AttachPartition:
		d.attachPartition(t, command.Def.GetPartitionCmd())
	case pg.AlterTableType_AT_DetachPartition:
		d.detachPartition(t, command.Def.GetPartitionCmd())
	case pg.AlterTableType_AT_DropOids: // no table has them
	case pg.AlterTableType_AT_SetLogged, pg.AlterTableType_AT_SetUnLogged, pg.AlterTableType_AT_ClusterOn, pg.AlterTableType_AT_DropCluster:
		// These are for PostgreSQL's own log, and for CLUSTER.
	case pg.AlterTableType_AT_SetStatistics, pg.AlterTableType_AT_SetStorage, pg.AlterTableType_AT_SetOptions, pg.AlterTableType_AT_ResetOptions:
		columnOf(t, name) // these tune PostgreSQL's own planner and storage
	default:
		refuse(true, "ALTER TABLE ... "+strings.TrimPrefix(command.Subtype.String(), "AT_"))
	}
}

// alterConstraint validates a constraint or, given a definition, changes when it is checked.
func (d *change) alterConstraint(t *catalog.Table, name string, def *pg.Constraint) {
	if def != nil {
		name = def.Conname
	}
	switch c, key, index := constraintNamed(t, name); {
	case index != nil || c != nil && def != nil:
		fail(sqlerr.WrongObjectType, "constraint %q of relation %q is not a foreign key constraint", name, t.Name)
	case c == nil && key == nil:
		fail(sqlerr.UndefinedObject, "constraint %q of relation %q does not exist", name, t.Name)
	case def != nil:
		d.edit(t.ID, func(t *catalog.Table) {
			_, key := constraintByID(t, key.ID)
			key.Deferrable = def.Deferrable
			key.Deferred = def.Initdeferred
		})
		d.needBarrier(key.Parent)
		for _, part := range d.Scope().Partitions(t) {
			timing := &pg.Constraint{Conname: copyOfKey(part, key.ID).Name, Deferrable: def.Deferrable, Initdeferred: def.Initdeferred}
			d.alterConstraint(part, "", timing)
		}
	case c != nil && c.NotValid:
		d.validate(t.ID, c.ID)
	case key != nil && key.NotValid:
		d.validate(t.ID, key.ID)
		for _, part := range d.Scope().Partitions(t) {
			d.alterConstraint(part, copyOfKey(part, key.ID).Name, nil)
		}
	}
}

func (d *change) setNotNull(t *catalog.Table, c *catalog.Column) {
	switch condition := hasValue(c); {
	case c.NotNull:
	case d.later != nil:
		name := d.constraintName(t, "", []string{c.Name}, "not_null")
		d.validate(t.ID, d.addCheck(t.ID, &pg.Constraint{Conname: name, RawExpr: parseExpr(condition)}, true))
	default:
		d.vetCheck(t, catalog.Check{Expr: condition, Uses: []row.Column{c.ID}}, func(d *change) { d.checkNotNull(t, c.Name) })
		d.editColumn(t.ID, c.Name, func(c *catalog.Column) { c.NotNull = true })
	}
}

// addColumn touches no row unless each needs a value of its own.
func (d *change) addColumn(old *catalog.Table, def *pg.ColumnDef, ifNotExists bool) {
	if old.Named(def.Colname) >= 0 {
		d.tolerate(ifNotExists, sqlerr.DuplicateColumn, "column %q of relation %q already exists", def.Colname, old.Name)
		return
	}
	refuse(hasIndexOnWholeRow(old), "adding a column to a table whose whole row an index uses")
	refuseHidingRow(old, def.Colname)
	d.newColumn(old.ID, def)
	constraints := d.columnClauses(old.ID, def)
	d.checkGenerated(old.ID)
	allNull := d.fillColumn(old, def.Colname)
	d.passColumn(old.ID, def.Colname)
	needsNoCheck := func(c *pg.Constraint) bool { return allNull && c.Contype == pg.ConstrType_CONSTR_FOREIGN }
	for _, constraint := range constraints {
		if needsNoCheck(constraint) {
			d.addConstraints(old.ID, []*pg.Constraint{constraint}, true)
		}
	}
	d.addConstraints(old.ID, slices.DeleteFunc(constraints, needsNoCheck), false)
}

// fillColumn gives a table's rows their values in a column that its old definition lacks.
func (d *change) fillColumn(old *catalog.Table, name string) (allNull bool) {
	t := d.table(old.ID)
	c := columnOf(t, name)
	byDefault := must(plan.Default(d.Scope(), t, c))
	if c.Generated != "" || byDefault.Volatile || d.hasStrayFields(old) {
		d.rewrite(old, nil)
		return false
	}
	var value types.Value
	check(d.Run(byDefault, func(row []types.Value) error { value = row[0]; return nil }))
	if !value.IsNull() {
		d.editColumn(t.ID, c.Name, func(c *catalog.Column) { c.Missing = new(c.Type.Field(c.ID, value)) })
	} else if c.NotNull {
		d.checkNotNull(t, c.Name)
	}
	if !d.inDomain(c, value) {
		d.checkDomain(d.table(t.ID), c) // which passes if there are no rows
	}
	return value.IsNull()
}

// hasStrayFields reports whether some row has a field of a column that an unsafe recovery has lost, which a new
// column would take for its own. Only a table's first new column after such a recovery has the rows read for that.
func (d *change) hasStrayFields(old *catalog.Table) (found bool) {
	if !d.table(old.ID).StrayFields {
		return false
	}
	d.edit(old.ID, func(t *catalog.Table) { t.StrayFields = false })
	for rest := old.Primary.Span(); !rest.Empty() && !found; {
		// Nobody writes such fields any more, so the pages need not be of one moment.
		check(d.Apart(func(s Session) error {
			rows, after, err := old.Primary.Scan(s.Env().Context, s.Txn(), rest, 0)
			rest = after
			for _, r := range rows {
				for f := range row.Fields(r.Row) {
					id := (f.Column-1)%catalog.MaxColumns + 1 // see Column.NullMarker
					found = found || f.Column > 0 && id > old.LastColumn
				}
			}
			return err
		}))
	}
	return found
}

// viewsUsing returns the views that name a relation and, unless it is 0, use that column of it.
func (d *change) viewsUsing(table catalog.ID, column row.Column) []*catalog.Table {
	return slices.DeleteFunc(d.tables(), func(t *catalog.Table) bool {
		return t.View == nil || !slices.ContainsFunc(t.View.Sources, func(s catalog.ViewSource) bool {
			return s.Table == table && (column == 0 || slices.ContainsFunc(s.Columns, func(c catalog.ViewColumn) bool { return c.ID == column && c.Used }))
		})
	})
}

// dropColumn touches no row: the column's ID is never used again, so what rows hold under it is ignored.
func (d *change) dropColumn(table catalog.ID, c *catalog.Column) {
	t := d.table(table)
	what := "column " + c.Name + " of table " + t.Name
	refuse(usedOnlyInWholeRow(t, c), "dropping a column of a table whose whole row a CHECK or an index uses")
	for _, view := range d.viewsUsing(table, c.ID) {
		d.dependent(what, view, describe(view))
		d.dropRelation(view.ID)
	}
	for _, trigger := range triggersUsing(t, c) {
		d.dependent(what, t, "trigger "+trigger.Name+" on table "+t.Name)
		d.dropTrigger(table, trigger.ID)
	}
	for _, other := range t.Columns {
		if slices.Contains(d.generatedFrom(t, other), c.ID) {
			d.dependent(what, t, "column "+other.Name+" of table "+t.Name)
			d.dropColumn(table, other)
		}
	}
	for _, key := range d.table(table).ForeignKeys {
		if slices.Contains(key.Columns, c.ID) {
			d.dropForeignKey(table, key)
		}
	}
	for _, index := range d.table(table).AllIndexes() {
		if slices.Contains(index.Uses, c.ID) || slices.Contains(index.Include, c.ID) {
			d.dropIndex(table, index, what)
		}
	}
	d.edit(table, func(t *catalog.Table) {
		t.Checks = slices.DeleteFunc(t.Checks, func(check *catalog.Check) bool { return slices.Contains(check.Uses, c.ID) })
		t.Columns = slices.Delete(t.Columns, t.Ordinal(c.ID), t.Ordinal(c.ID)+1)
	})
	for _, other := range d.tables() {
		if other.Kind == catalog.Sequence && other.Sequence.OwnerTable == table && other.Sequence.OwnerColumn == c.ID {
			d.dropRelation(other.ID)
		}
	}
}

// usedOnlyInWholeRow reports whether a CHECK or an index uses a column without naming it, as CHECK (valid(t)) does.
// It must not be dropped along with the column.
func usedOnlyInWholeRow(t *catalog.Table, c *catalog.Column) bool {
	names := func(text string) (found bool) {
		if text != "" {
			parse.Each(parseExpr(text), func(ref *pg.ColumnRef) {
				found = found || plan.Strings(ref.Fields)[0] == c.Name
			})
		}
		return found
	}
	return slices.ContainsFunc(t.Checks, func(check *catalog.Check) bool {
		return slices.Contains(check.Uses, c.ID) && !names(check.Expr)
	}) || slices.ContainsFunc(t.Indexes, func(x *catalog.Index) bool {
		inKey := slices.ContainsFunc(x.Keys, func(k catalog.IndexKey) bool { return k.Column == c.ID || names(k.Expr) })
		return slices.Contains(x.Uses, c.ID) && !inKey && !slices.Contains(x.Include, c.ID) && !names(x.Where)
	})
}

// refuseHidingRow refuses a name for a column by which the table's definition means its whole row.
func refuseHidingRow(t *catalog.Table, column string) {
	for _, e := range t.Expressions() {
		if column == t.Name && !e.When {
			parse.Each(parseExpr(*e.Text), func(ref *pg.ColumnRef) {
				isRow := slices.Equal(plan.Strings(ref.Fields), []string{column})
				refuse(isRow, "a column with the name of its table, whose whole row a CHECK or an index uses,")
			})
		}
	}
}

func hasIndexOnWholeRow(t *catalog.Table) (found bool) {
	for _, index := range t.Indexes {
		texts := []string{index.Where}
		for _, key := range index.Keys {
			texts = append(texts, key.Expr)
		}
		for _, text := range slices.DeleteFunc(texts, func(text string) bool { return text == "" }) {
			parse.Each(parseExpr(text), func(ref *pg.ColumnRef) {
				found = found || t.Named(plan.Strings(ref.Fields)[len(ref.Fields)-1]) < 0
			})
		}
	}
	return found
}

// widens reports whether every stored value of one type is, as it stands, the same value of another.
func widens(from, to *types.Type) bool {
	switch {
	case from.IsInteger() && to.IsInteger():
		return from.Size <= to.Size
	case from.Is(types.Numeric) && to.Is(types.Numeric) && to.Mod != -1:
		precision, scale, bounded := exec.NumericMod(from)
		newPrecision, newScale, _ := exec.NumericMod(to)
		return bounded && precision <= newPrecision && scale == newScale
	case (from.Is(types.Varchar) || from.Is(types.Text)) && (to.Is(types.Varchar) || to.Is(types.Text)):
		return to.Mod == -1 || from.Mod != -1 && from.Mod <= to.Mod
	}
	return from.Is(to) && (to.Mod == -1 || to.Mod == from.Mod)
}

// retyping is the changes of type that one statement makes in one table. Its rows are converted once, for them all.
type retyping struct {
	old     *catalog.Table // before the first
	columns []row.Column
	using   map[row.Column]*pg.Node // for each that cannot stay as it is stored; nil for a plain cast
}

func (d *change) retypingOf(t *catalog.Table) *retyping {
	r := first(d.retypings, func(r *retyping) bool { return r.old.ID == t.ID })
	if r == nil {
		r = &retyping{old: t, using: map[row.Column]*pg.Node{}}
		d.retypings = append(d.retypings, r)
	}
	return r
}

// alterType changes a column's definition, and leaves the rows to finishRetyping.
func (d *change) alterType(t *catalog.Table, c *catalog.Column, def *pg.ColumnDef) {
	r := d.retypingOf(t)
	old := r.old
	refuse(slices.Contains(r.columns, c.ID), "altering the type of a column twice in one statement")
	if c.Generated != "" && def.RawDefault != nil {
		fail(sqlerr.InvalidColumnDefinition, "cannot specify USING when altering type of generated column")
	}
	r.columns = append(r.columns, c.ID)
	to := d.columnType(def)
	refuse(len(d.viewsUsing(old.ID, c.ID)) > 0, "altering the type of a column that a view uses")
	refuse(len(triggersUsing(old, c)) > 0, "altering the type of a column that a trigger uses")
	for _, other := range old.Columns {
		refuse(slices.Contains(d.generatedFrom(old, other), c.ID), "altering the type of a column that a generated column uses")
	}
	for _, index := range old.AllIndexes() {
		if slices.Contains(keyColumns(index), c.ID) {
			checkKeyType(index, to)
		}
	}
	if !widens(c.Type, to) && !c.Type.Is(to) {
		d.showCasts(old, c)
	}
	d.editColumn(old.ID, c.Name, func(c *catalog.Column) {
		if !c.Type.Is(to) && c.Default != "" {
			c.Default = d.typedLiteral(old, c.Default, c.Type)
		}
		c.SetType(to)
		c.Domain = d.domainOf(def)
		c.Collation = d.collationOf(def, to)
	})
	if c.Identity != 0 {
		d.setSequence(c.Sequence, nil, identityType(to))
	}
	using := def.RawDefault
	if cast := using.GetTypeCast(); cast.GetArg().GetColumnRef() != nil && plan.ColumnName(cast.Arg) == c.Name &&
		widens(c.Type, must(plan.Type(plan.Options{Scope: d.Scope()}, cast.TypeName))) {
		using = cast.Arg // as migration tools write it
	}
	inExpression := func(x *catalog.Index) bool {
		return slices.Contains(x.Uses, c.ID) && slices.Contains(keyColumns(x), 0)
	}
	unchanged := using == nil || using.GetColumnRef() != nil && plan.ColumnName(using) == c.Name
	if widens(c.Type, to) && unchanged && !slices.ContainsFunc(old.Indexes, inExpression) {
		return
	}
	r.using[c.ID] = nil
	if def.RawDefault != nil {
		r.using[c.ID] = d.settled(old, def.RawDefault, to)
	}
}

// finishRetyping converts the rows of every table whose types have been changed, and only then checks the foreign keys,
// which may have both their ends there, or a partitioned table at either.
func (d *change) finishRetyping() {
	retypings := d.retypings
	d.retypings = nil
	for _, r := range retypings {
		d.convertRows(r)
	}
	for _, r := range retypings {
		for _, column := range r.columns {
			_, converted := r.using[column]
			for _, ref := range d.linksOf(d.table(r.old.ID), column) {
				child := d.table(ref.Child.ID)
				parent := d.table(ref.Key.Parent)
				checkKeyTypes(child, parent, ref.Key)
				if converted && !ref.Key.NotValid {
					d.close(append(d.Scope().Tree(parent), child)...)
					d.checkParents(child, ref.Key)
				}
			}
		}
	}
}

func (d *change) convertRows(r *retyping) {
	t := d.edit(r.old.ID, func(t *catalog.Table) { // a literal beside a column may now be of another type
		for _, e := range t.Expressions() {
			*e.Text = exprText(d.resettled(r.old, d.table(t.ID), e))
		}
	})
	for _, id := range r.columns {
		c := t.Column(id)
		if _, err := plan.Default(d.Scope(), t, c); err != nil {
			fail(sqlerr.DatatypeMismatch, "default for column %q cannot be cast automatically to type %s",
				c.Name, c.Type.Plain())
		}
	}
	d.checkRetyped(r, t)
	if len(r.using) > 0 {
		d.rewrite(r.old, r.using)
		return
	}
	for _, id := range r.columns {
		d.checkDomain(t, t.Column(id))
	}
}

// textsOn returns the expressions of a table's CHECKs, and those of its indexes, that may use a column.
func textsOn(t *catalog.Table, column row.Column) (checks, indexed []*string) {
	for _, c := range t.Checks {
		if slices.Contains(c.Uses, column) {
			checks = append(checks, &c.Expr)
		}
	}
	for _, index := range t.Indexes {
		if !slices.Contains(index.Uses, column) {
			continue
		}
		indexed = append(indexed, &index.Where)
		for i := range index.Keys {
			indexed = append(indexed, &index.Keys[i].Expr)
		}
	}
	return checks, slices.DeleteFunc(indexed, func(text *string) bool { return *text == "" })
}

// showCasts has a column's CHECKs and indexes keep their implicit casts when it takes another type, as in PostgreSQL.
// Otherwise n / 2 would become a division of integers, and '12:00' beside a timestamp would become a date.
func (d *change) showCasts(old *catalog.Table, c *catalog.Column) {
	in := plan.TableScope(d.Scope(), old)
	d.edit(old.ID, func(t *catalog.Table) {
		checks, indexed := textsOn(t, c.ID)
		for _, text := range slices.Concat(checks, indexed) {
			n := parseExpr(*text)
			check(plan.Respelling{From: in, To: in, ShowCasts: true}.Expr(old, n, nil))
			*text = exprText(n)
		}
	})
}

// checkRetyped fails unless the CHECKs and indexes make sense with the new types. If one may now give another result,
// it has the rows converted, even though they would fit.
func (d *change) checkRetyped(r *retyping, t *catalog.Table) {
	for _, id := range r.columns {
		checks, indexed := textsOn(t, id)
		from := r.old.Column(id).Type
		for _, text := range slices.Concat(checks, indexed) {
			is := must(plan.Define(d.Scope(), t, parseExpr(*text), "a definition", nil))
			if slices.Contains(indexed, text) {
				immutable(is, "index expression")
			}
			was, _ := plan.Define(d.Scope(), r.old, parseExpr(*text), "a definition", nil)
			wider := from.IsInteger() && !from.Is(t.Column(id).Type)
			differs := wider && is.OfWidth || !slices.Equal(was.Routines, is.Routines) ||
				r.old.Column(id).Collated() != t.Column(id).Collated()
			if _, converts := r.using[id]; !converts && differs {
				r.using[id] = nil
			}
		}
	}
}

// linksOf returns the foreign keys that a column is at either end of.
func (d *change) linksOf(t *catalog.Table, column row.Column) (links []catalog.Reference) {
	for _, key := range t.ForeignKeys {
		if slices.Contains(key.Columns, column) {
			links = append(links, catalog.Reference{Child: t, Key: key})
		}
	}
	for _, ref := range d.Scope().References(t.ID) {
		if slices.Contains(ref.Key.ParentColumns, column) {
			links = append(links, ref)
		}
	}
	return links
}
