package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// addConstraints adds constraints, keys before what may refer to them. A fresh table has no rows to check.
func (d *change) addConstraints(table catalog.ID, list []*pg.Constraint, fresh bool) {
	order := []pg.ConstrType{pg.ConstrType_CONSTR_CHECK, pg.ConstrType_CONSTR_PRIMARY, pg.ConstrType_CONSTR_UNIQUE, pg.ConstrType_CONSTR_FOREIGN}
	slices.SortStableFunc(list, func(a, b *pg.Constraint) int { return slices.Index(order, a.Contype) - slices.Index(order, b.Contype) })
	if fresh {
		list = withoutRepeatedKeys(list)
	}
	for _, c := range list {
		refuse(!slices.Contains(order, c.Contype), "an exclusion constraint")
		d.checkNewConstraint(d.table(table), c)
		var id catalog.ID
		switch c.Contype {
		case pg.ConstrType_CONSTR_CHECK:
			id = d.addCheck(table, c, !fresh)
		case pg.ConstrType_CONSTR_FOREIGN:
			id = d.addForeignKey(table, c, !fresh)
		default:
			d.addKey(table, c, fresh)
		}
		if id != 0 && !fresh && !c.SkipValidation {
			d.validate(table, id)
		}
	}
}

// withoutRepeatedKeys leaves out each UNIQUE that repeats an earlier key. That takes its name, if it has none.
func withoutRepeatedKeys(list []*pg.Constraint) (kept []*pg.Constraint) {
	for _, c := range list {
		i := slices.IndexFunc(kept, func(k *pg.Constraint) bool { return repeatsKey(c, k) })
		if i < 0 {
			kept = append(kept, c)
		} else if kept[i].Conname == "" {
			kept[i] = proto.CloneOf(kept[i])
			kept[i].Conname = c.Conname
		}
	}
	return kept
}

func repeatsKey(c, key *pg.Constraint) bool {
	isKey := key.Contype == pg.ConstrType_CONSTR_PRIMARY || key.Contype == pg.ConstrType_CONSTR_UNIQUE
	return isKey && c.Contype == pg.ConstrType_CONSTR_UNIQUE && c.Keys != nil &&
		slices.Equal(plan.Strings(c.Keys), plan.Strings(key.Keys)) &&
		slices.Equal(plan.Strings(c.Including), plan.Strings(key.Including)) &&
		c.NullsNotDistinct == key.NullsNotDistinct && c.Deferrable == key.Deferrable &&
		c.Initdeferred == key.Initdeferred
}

// checkNewConstraint fails if a table has the constraint already. Migrations that may run twice catch these codes.
func (d *change) checkNewConstraint(t *catalog.Table, c *pg.Constraint) {
	primary := c.Contype == pg.ConstrType_CONSTR_PRIMARY
	makesIndex := c.Indexname == "" && (primary || c.Contype == pg.ConstrType_CONSTR_UNIQUE)
	switch {
	case primary && t.HasPrimaryKey():
		fail(sqlerr.InvalidTableDefinition, "multiple primary keys for table %q are not allowed", t.Name)
	case c.Conname == "":
	case makesIndex && d.taken(t.Parent, c.Conname):
		fail(sqlerr.DuplicateTable, "relation %q already exists", c.Conname)
	case hasConstraint(t, c.Conname):
		fail(sqlerr.DuplicateObject, "constraint %q for relation %q already exists", c.Conname, t.Name)
	}
}

func hasConstraint(t *catalog.Table, name string) bool {
	check, key, index := constraintNamed(t, name)
	return check != nil || key != nil || index != nil
}

// constraintNamed returns the one of the three kinds of constraint that has a name.
func constraintNamed(t *catalog.Table, name string) (*catalog.Check, *catalog.ForeignKey, *catalog.Index) {
	return first(t.Checks, func(c *catalog.Check) bool { return c.Name == name }),
		first(t.ForeignKeys, func(k *catalog.ForeignKey) bool { return k.Name == name }),
		first(t.AllIndexes(), func(x *catalog.Index) bool { return x.Name == name && x.ConstraintID != 0 })
}

func first[T any](list []*T, match func(*T) bool) *T {
	if i := slices.IndexFunc(list, match); i >= 0 {
		return list[i]
	}
	return nil
}

// constraintName returns the given name, or else makes one that no constraint in the table's schema has.
func (d *change) constraintName(t *catalog.Table, given string, columns []string, label string) string {
	if given != "" {
		return given
	}
	tables := d.tables()
	return chooseName(t.Name, columns, label, func(name string) bool {
		return hasConstraint(t, name) || slices.ContainsFunc(tables, func(other *catalog.Table) bool {
			return other.Parent == t.Parent && hasConstraint(other, name)
		})
	})
}

func (d *change) addCheck(table catalog.ID, c *pg.Constraint, notValid bool) catalog.ID {
	t := d.table(table)
	if c.IsNoInherit && t.Partitioning != nil {
		fail(sqlerr.InvalidTableDefinition, "cannot add NO INHERIT constraint to partitioned table %q", t.Name)
	}
	condition := d.settled(t, c.RawExpr, nil)
	defined := must(plan.Define(d.Scope(), t, condition, "check constraint", types.Bool))
	def := &catalog.Check{Uses: defined.Uses, NotValid: notValid}
	var names []string
	if len(def.Uses) == 1 {
		names = []string{t.Column(def.Uses[0]).Name}
	}
	def.ID, def.Name, def.Expr = d.newID(), d.constraintName(t, c.Conname, names, "check"), exprText(condition)
	if defined.Routines != nil || defined.Volatility != builtin.Immutable {
		def.Origin = d.originOf(def.Expr)
	}
	d.edit(table, func(t *catalog.Table) { t.Checks = append(t.Checks, def) })
	return def.ID
}

func columnIDs(t *catalog.Table, names []string, missing string) (ids []row.Column) {
	for _, name := range names {
		i := t.Named(name)
		if i < 0 {
			fail(sqlerr.UndefinedColumn, "column %q %sdoes not exist", name, missing)
		}
		ids = append(ids, t.Columns[i].ID)
	}
	return ids
}

func (d *change) addForeignKey(table catalog.ID, c *pg.Constraint, notValid bool) catalog.ID {
	const missing = "referenced in foreign key constraint "
	t := d.table(table)
	parent := d.usedTable(namesOf(c.Pktable), access.References)
	names := plan.Strings(c.FkAttrs)
	key := &catalog.ForeignKey{
		Name: d.constraintName(t, c.Conname, names, "fkey"), Parent: parent.ID,
		Columns: columnIDs(t, names, missing), ParentColumns: columnIDs(parent, plan.Strings(c.PkAttrs), missing),
		OnDelete: catalog.Action(c.FkDelAction[0]), OnUpdate: catalog.Action(c.FkUpdAction[0]),
		MatchFull: c.FkMatchtype == "f", Deferrable: c.Deferrable, Deferred: c.Initdeferred, NotValid: notValid,
	}
	for _, id := range columnIDs(t, plan.Strings(c.FkDelSetCols), missing) {
		if !slices.Contains(key.DeleteSets, id) {
			key.DeleteSets = append(key.DeleteSets, id)
		}
		if !slices.Contains(key.Columns, id) {
			fail(sqlerr.InvalidColumnReference, "column %q referenced in ON DELETE SET action must be part of foreign key", t.Column(id).Name)
		}
	}
	if c.PkAttrs == nil && !parent.HasPrimaryKey() {
		fail(sqlerr.UndefinedObject, "there is no primary key for referenced table %q", parent.Name)
	} else if c.PkAttrs == nil {
		key.ParentColumns = keyColumns(parent.Primary)
	}
	index := first(parent.AllIndexes(), func(x *catalog.Index) bool {
		return x.Unique && d.Scope().Complete(parent, x) && x.Where == "" &&
			slices.Equal(sorted(keyColumns(x)), sorted(key.ParentColumns))
	})
	if index == nil && slices.ContainsFunc(parent.Indexes, func(x *catalog.Index) bool {
		return x.Deferrable && slices.Equal(sorted(keyColumns(x)), sorted(key.ParentColumns))
	}) {
		fail(sqlerr.ObjectNotInPrerequisiteState, "cannot use a deferrable unique constraint for referenced table %q", parent.Name)
	} else if index == nil {
		fail(sqlerr.InvalidForeignKey, "there is no unique constraint matching given keys for referenced table %q", parent.Name)
	} else if len(key.Columns) != len(key.ParentColumns) {
		fail(sqlerr.InvalidForeignKey, "number of referencing and referenced columns for foreign key disagree")
	}
	if d.temporary(t) != d.temporary(parent) {
		fail(sqlerr.InvalidTableDefinition, "a foreign key cannot join a temporary table and a permanent one")
	}
	refuse(parent.EmptyOnCommit && (!t.EmptyOnCommit || t.Partitioning != nil) || d.temporary(t) && parent.Partitioning != nil,
		"a foreign key to a temporary table that is partitioned or ON COMMIT DELETE ROWS")
	checkKeyTypes(t, parent, key)
	sets := func(action catalog.Action) bool { return action == catalog.SetNull || action == catalog.SetDefault }
	for _, id := range key.Columns {
		if t.Column(id).Generated != "" && (sets(key.OnDelete) || sets(key.OnUpdate) ||
			key.OnUpdate == catalog.Cascade) {
			fail(sqlerr.SyntaxError, "invalid action for foreign key constraint containing generated column")
		}
	}
	key.ID, key.ParentIndex = d.newID(), index.ID
	d.edit(table, func(t *catalog.Table) { t.ForeignKeys = append(t.ForeignKeys, key) })
	d.needBarrier(parent.ID)
	return key.ID
}

func sorted(ids []row.Column) []row.Column { return slices.Sorted(slices.Values(ids)) }

func keyColumns(index *catalog.Index) (ids []row.Column) {
	for _, key := range index.Keys {
		ids = append(ids, key.Column)
	}
	return ids
}

// compareDirectly reports whether PostgreSQL compares two types without converting either. A key here must be converted.
func compareDirectly(a, b *types.Type) bool {
	hasDate := func(t *types.Type) bool { return t.Is(types.Date) || t.Is(types.Timestamp) || t.Is(types.Timestamptz) }
	return hasDate(a) && hasDate(b) || a.Kind == types.KindFloat && b.Kind == types.KindFloat
}

func checkKeyTypes(child, parent *catalog.Table, key *catalog.ForeignKey) {
	for i, id := range key.Columns {
		from := child.Column(id)
		to := parent.Column(key.ParentColumns[i])
		if _, ok := plan.KeyCast(from.Type, to.Type); !ok {
			refuse(compareDirectly(from.Type, to.Type), "a foreign key from "+from.Type.Plain()+" to "+to.Type.Plain())
			check(sqlerr.New(sqlerr.DatatypeMismatch, "foreign key constraint %q cannot be implemented", key.Name).
				WithDetail("Key columns %q and %q are of incompatible types: %s and %s.", from.Name, to.Name, from.Type.Plain(), to.Type.Plain()))
		}
	}
}

// validate checks the rows against a CHECK or a foreign key, and marks it valid; or leaves that for later.
func (d *change) validate(table, id catalog.ID) {
	_, key := constraintByID(d.table(table), id)
	if d.later != nil && (key == nil || d.table(key.Parent).Partitioning == nil) {
		*d.later = append(*d.later, id)
		return
	}
	if c, _ := constraintByID(d.table(table), id); c != nil {
		d.vetCheck(d.table(table), *c, func(d *change) { d.checkRows(table, id) })
	} else {
		d.vetKey(d.table(table), *key)
	}
	d.markValid(table, id)
}

func (d *change) markValid(table, id catalog.ID) {
	d.edit(table, func(t *catalog.Table) {
		if c, key := constraintByID(t, id); c != nil {
			c.NotValid = false
			c.Adding = false
			c.Doubted = false
			c.Outdated = false
		} else {
			key.NotValid = false
			key.Adding = false
			key.Doubted = false
		}
	})
}

func constraintByID(t *catalog.Table, id catalog.ID) (*catalog.Check, *catalog.ForeignKey) {
	return first(t.Checks, func(c *catalog.Check) bool { return c.ID == id }), first(t.ForeignKeys, func(k *catalog.ForeignKey) bool { return k.ID == id })
}

func (d *change) checkRows(table, id catalog.ID) {
	t := d.table(table)
	c, key := constraintByID(t, id)
	if key != nil {
		d.checkParents(t, key)
	} else if d.first(t, "SELECT 1 FROM ONLY %s WHERE NOT (%s)", d.Scope().FullName(t), c.Expr) != nil {
		check(violatedBySomeRow(t, c.Name))
	}
}

func violatedBySomeRow(t *catalog.Table, name string) error {
	err := sqlerr.New(sqlerr.CheckViolation, "check constraint %q of relation %q is violated by some row", name, t.Name)
	err.Table = t.Name
	err.Constraint = name
	return err
}

func containsNulls(t *catalog.Table, column string) error {
	err := sqlerr.New(sqlerr.NotNullViolation, "column %q of relation %q contains null values", column, t.Name)
	err.Table = t.Name
	err.Column = column
	return err
}

// hasValue returns the condition that NOT NULL asks for. IS NOT NULL would look at a composite's fields.
func hasValue(c *catalog.Column) string {
	if c.Type.Fields != nil {
		return "pg_catalog.num_nulls(" + catalog.QuoteAlways(c.Name) + ") = 0"
	}
	return catalog.QuoteAlways(c.Name) + " IS NOT NULL"
}

func (d *change) checkNotNull(t *catalog.Table, column string) {
	if d.first(t, "SELECT 1 FROM ONLY %s WHERE NOT (%s)", d.Scope().FullName(t), hasValue(columnOf(t, column))) != nil {
		check(containsNulls(t, column))
	}
}

func (d *change) checkParents(t *catalog.Table, key *catalog.ForeignKey) {
	parent := d.table(key.Parent)
	var columns, given, matches []string
	for i, id := range key.Columns {
		name := "c." + catalog.QuoteAlways(t.Column(id).Name)
		columns = append(columns, name)
		given = append(given, name+" IS NOT NULL")
		referenced := parent.Column(key.ParentColumns[i])
		value := plan.AsParentKey(name, t.Column(id).Type, referenced.Type)
		matches = append(matches, "p."+catalog.QuoteAlways(referenced.Name)+" = "+value)
	}
	connective := " AND "
	if key.MatchFull {
		connective = " OR "
	}
	orphan := d.first(t, "SELECT %s FROM ONLY %s c WHERE (%s) AND NOT EXISTS (SELECT FROM %s p WHERE %s)",
		strings.Join(columns, ", "), d.Scope().FullName(t), strings.Join(given, connective), d.Scope().FullName(parent), strings.Join(matches, " AND "))
	if orphan != nil {
		err := sqlerr.New(sqlerr.ForeignKeyViolation, "insert or update on table %q violates foreign key constraint %q", t.Name, key.Name)
		err.Table = t.Name
		err.Constraint = key.Name
		check(err.WithDetail("Key %s is not present in table %q.", exec.DescribeKey(d.Env(), t, key.Columns, orphan), parent.Name))
	}
}

func (d *change) dropConstraint(t *catalog.Table, name string, missingOK bool) {
	switch c, key, index := constraintNamed(t, name); {
	case c != nil:
		for _, part := range d.Scope().Partitions(t) {
			d.dropConstraint(part, name, false)
		}
		d.edit(t.ID, func(t *catalog.Table) {
			t.Checks = slices.DeleteFunc(t.Checks, func(o *catalog.Check) bool { return o.ID == c.ID })
		})
	case key != nil:
		d.dropForeignKey(t.ID, key)
	case index != nil:
		d.dropIndex(t.ID, index, "constraint "+name+" on table "+t.Name)
	default:
		d.tolerate(missingOK, sqlerr.UndefinedObject, "constraint %q of relation %q does not exist", name, t.Name)
	}
}

func (d *change) dropForeignKey(table catalog.ID, key *catalog.ForeignKey) {
	for _, part := range d.Scope().Partitions(d.table(table)) {
		if own := copyOfKey(part, key.ID); own != nil {
			d.dropForeignKey(part.ID, own)
		}
	}
	d.edit(table, func(t *catalog.Table) {
		t.ForeignKeys = slices.DeleteFunc(t.ForeignKeys, func(o *catalog.ForeignKey) bool { return o.ID == key.ID })
	})
	d.needBarrier(key.Parent)
}
