package ddl

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// After an unsafe recovery the catalog doubts whatever it says of the rows: see catalog/mend.go. After an upgrade it
// doubts some of that: see catalog/outdated.go. Writers go on obeying it, so the doubt is settled as a constraint is
// validated. Recheck only reads the rows, and Settle then changes the catalog in a short transaction.

// Findings is what Recheck has found in a table.
type Findings struct {
	Table catalog.ID
	// Problems has a sentence for each, for the operator.
	Problems []string
	// Lasting says that the catalog cannot own up to some problem, so the table stays Doubted until its rows are mended.
	Lasting bool

	rows   Checked
	holds  map[catalog.ID]bool          // of each constraint that was Doubted
	nulls  []row.Column                 // are NOT NULL, and have NULLs
	labels map[types.OID]map[int64]bool // by enum, the ranks that have no label
}

// Fences reports whether Settle will change what writers must obey.
func (f *Findings) Fences() bool { return len(f.nulls) > 0 || len(f.labels) > 0 }

// Recheck compares a table's rows with its definition.
func Recheck(s Session, table catalog.ID) (f *Findings, err error) {
	f = &Findings{Table: table, holds: map[catalog.ID]bool{}, labels: map[types.OID]map[int64]bool{}}
	err = do(s, func(d *change) {
		t := d.table(table)
		f.rows = d.rowsBehind(t)
		for id, name := range doubtedConstraints(t) {
			c, _ := constraintByID(t, id)
			if c != nil && c.Outdated && !d.isImmutable(t, c) {
				f.holds[id] = true // it only ever held at the time of each write
				continue
			}
			check(d.Mend(t, cmp.Or(c, new(catalog.Check)).Origin, func() error {
				f.holds[id] = f.passes(d, func(d *change) { d.checkRows(table, id) }, fmt.Sprintf(
					"Constraint %q is now NOT VALID; mend the rows, and run ALTER TABLE ... VALIDATE CONSTRAINT", name))
				return nil
			}))
		}
		if t.Doubted && t.Partitioning == nil {
			d.recheckColumns(t, f)
		}
	})
	return f, err
}

func (d *change) isImmutable(t *catalog.Table, c *catalog.Check) bool {
	defined, err := plan.Define(d.Scope(), t, parseExpr(c.Expr), "check constraint", types.Bool)
	return err != nil || defined.Volatility == builtin.Immutable // the check of the rows will report the error
}

func doubtedConstraints(t *catalog.Table) map[catalog.ID]string {
	names := map[catalog.ID]string{}
	for _, c := range t.Checks {
		if c.Doubted {
			names[c.ID] = c.Name
		}
	}
	for _, key := range t.ForeignKeys {
		if key.Doubted {
			names[key.ID] = key.Name
		}
	}
	return names
}

// rowsBehind is rowsOf for all of a table's constraints.
func (d *change) rowsBehind(t *catalog.Table) Checked {
	rows := d.rowsOf(Job{Table: t.ID})
	for _, key := range t.ForeignKeys {
		rows = append(rows, d.rowsOf(Job{Parent: key.Parent})...)
	}
	return rows
}

// passes runs a check, and notes a problem if a row is at fault. Any other error ends Recheck.
func (f *Findings) passes(d *change, checkRows func(*change), outcome string) bool {
	err := do(d.Session, checkRows)
	e, ok := errors.AsType[*sqlerr.Error](err)
	// These are the classes of bad data, of broken constraints, and of what a routine raises.
	if ok && slices.Contains([]string{"22", "23", "P0"}, string(e.Code[:2])) {
		f.Problems = append(f.Problems, fmt.Sprintf("%s. %s.", e.Message, outcome))
		return false
	}
	check(err)
	return true
}

func (d *change) recheckColumns(t *catalog.Table, f *Findings) {
	name := d.Scope().FullName(t)
	lasting := func(checkRows func(*change), outcome string) {
		if !f.passes(d, checkRows, outcome) {
			f.Lasting = true
		}
	}
	// Most tables pass, so one scan first looks at all the columns.
	suspect := !new(Findings).passes(d, func(d *change) { d.checkValues(t, t.Columns) }, "")
	for _, c := range t.Columns {
		if hasEnum(c.Type) {
			query := parseOne(fmt.Sprintf("SELECT %s FROM ONLY %s", catalog.QuoteAlways(c.Name), name))
			in := plan.Options{Scope: d.Scope().Unchecked()}
			check(d.Run(must(plan.Statement(in, query)), func(values []types.Value) error {
				f.noteLostLabels(c.Type, values[0])
				return nil
			}))
		}
		if !suspect {
			continue
		}
		const outcome = "A CHECK that is NOT VALID now stands for its NOT NULL; mend the rows, and run SET NOT NULL"
		if c.NotNull && !f.passes(d, func(d *change) { d.checkNotNull(t, c.Name) }, outcome) {
			f.nulls = append(f.nulls, c.ID)
		}
		nullable := *c
		nullable.NotNull = false
		remedy := "mend the rows"
		if c.Generated != "" {
			remedy = fmt.Sprintf("run UPDATE %s SET %s = DEFAULT, and mend what refuses that", name, catalog.Quote(c.Name))
		}
		lasting(func(d *change) { d.checkValues(t, []*catalog.Column{&nullable}) },
			fmt.Sprintf("Column %q has a value that its definition does not allow; %s", c.Name, remedy))
	}
	if t.PartitionOf != 0 {
		lasting(func(d *change) {
			check(d.Run(must(plan.Misplaced(d.Scope(), t)), func([]types.Value) error {
				return sqlerr.New(sqlerr.CheckViolation, "partition %q has a row outside its bounds", t.Name)
			}))
		}, "No query prunes it; move or delete such rows")
	}
}

// checkValues fails if one of some columns has a value that it would not take now.
func (d *change) checkValues(t *catalog.Table, columns []*catalog.Column) {
	var faults []string
	for _, c := range columns {
		name := catalog.QuoteAlways(c.Name)
		if c.NotNull && !c.InKey() {
			faults = append(faults, "NOT ("+hasValue(c)+")")
		}
		// A type can be widened without a rewrite. A cast from text applies its limits, where one from itself would not.
		if c.TypeOID < catalog.FirstUserID && (c.TypeMod != -1 || c.Type.IsInteger() && !c.Type.Is(types.Int8)) {
			faults = append(faults, fmt.Sprintf("%s::text::%s::text <> %[1]s::text", name, c.Type))
		}
		if c.TypeOID < catalog.FirstUserID && c.Generated != "" {
			faults = append(faults, fmt.Sprintf("%s::text IS DISTINCT FROM (%s)::%s::text", name, c.Generated, typeName(c)))
		}
		if c.Domain != 0 {
			faults = append(faults, fmt.Sprintf("pg_catalog.num_nulls(%s::%s) < 0", name, d.Scope().FullName(d.table(c.Domain))))
		}
	}
	if faults != nil && d.first(t, "SELECT 1 FROM ONLY %s WHERE %s", d.Scope().FullName(t), strings.Join(faults, " OR ")) != nil {
		fail(sqlerr.CheckViolation, "a row of relation %q does not fit its columns", t.Name)
	}
}

// typeName spells a built-in type for a cast. With no length, "character" and "bit" would mean one of 1.
func typeName(c *catalog.Column) string {
	if c.TypeMod != -1 {
		return c.Type.String()
	} else if c.Type.Elem != nil {
		return "pg_catalog." + catalog.QuoteAlways(c.Type.Elem.Name) + "[]"
	}
	return "pg_catalog." + catalog.QuoteAlways(c.Type.Name)
}

func hasEnum(t *types.Type) bool {
	inField := func(f types.Field) bool { return hasEnum(f.Type) }
	return t.Category == types.CategoryEnum || t.Elem != nil && hasEnum(t.Elem) || slices.ContainsFunc(t.Fields, inField)
}

func (f *Findings) noteLostLabels(t *types.Type, v types.Value) {
	switch {
	case v.IsNull():
	case t.Elem != nil:
		for _, element := range v.List() {
			f.noteLostLabels(t.Elem, element)
		}
	case t.Fields != nil:
		for i, field := range v.List() {
			f.noteLostLabels(t.Fields[i].Type, field)
		}
	case t.Category == types.CategoryEnum && !hasRank(t.Labels, v.Int()) && !f.labels[t.OID][v.Int()]:
		if f.labels[t.OID] == nil {
			f.labels[t.OID] = map[int64]bool{}
		}
		f.labels[t.OID][v.Int()] = true
		f.Problems = append(f.Problems, fmt.Sprintf("rows have a label that enum %q has lost. It is now called %q; "+
			"give it its name with ALTER TYPE ... RENAME VALUE.", t.Name, types.LostLabel(v.Int()).Name))
	}
}

func hasRank(labels []types.Label, rank int64) bool {
	return slices.ContainsFunc(labels, func(label types.Label) bool { return label.Rank == rank })
}

// Settle makes the catalog say what Recheck has found. It fails with ErrRewritten if that is out of date.
func Settle(s Session, f *Findings) error {
	return do(s, func(d *change) {
		t := d.table(f.Table)
		if t == nil || !slices.Equal(f.rows, d.rowsBehind(t)) {
			check(ErrRewritten)
		}
		for id := range doubtedConstraints(t) {
			if holds, checked := f.holds[id]; checked {
				d.settleConstraint(t, id, holds)
			}
		}
		for _, id := range f.nulls {
			if c := t.Column(id); c != nil && c.NotNull {
				d.weakenNotNull(t, c)
			}
		}
		for oid, ranks := range f.labels {
			d.addLostLabels(catalog.Get[*catalog.Enum](d.Scope().Snapshot, oid), slices.Sorted(maps.Keys(ranks)))
		}
		if t.Doubted && !f.Lasting {
			d.edit(t.ID, func(t *catalog.Table) { t.Doubted = false })
		}
	})
}

// settleConstraint ends the doubt of a constraint. That of a partitioned table holds if all its copies do.
func (d *change) settleConstraint(t *catalog.Table, id catalog.ID, holds bool) {
	for _, part := range d.Scope().Partitions(t) {
		c, key := copyOfConstraint(t, part, id)
		if c != nil && c.Doubted || key != nil && key.Doubted {
			return
		}
		holds = holds && (c != nil && !c.NotValid || key != nil && !key.NotValid)
	}
	d.edit(t.ID, func(t *catalog.Table) {
		if c, key := constraintByID(t, id); c != nil {
			c.NotValid = !holds
			c.Doubted = false
			c.Outdated = false
		} else {
			key.NotValid = !holds
			key.Doubted = false
		}
	})
}

// weakenNotNull replaces a NOT NULL that rows break by a CHECK, which can be NOT VALID.
func (d *change) weakenNotNull(t *catalog.Table, c *catalog.Column) {
	name := d.constraintName(d.table(t.ID), "", []string{c.Name}, "not_null")
	d.addCheck(t.ID, &pg.Constraint{Conname: name, RawExpr: parseExpr(hasValue(c))}, true)
	for _, each := range append(d.Scope().Ancestors(t), t) {
		d.editColumn(each.ID, c.Name, func(c *catalog.Column) { c.NotNull = false })
	}
}

func (d *change) addLostLabels(enum *catalog.Enum, ranks []int64) {
	if enum == nil {
		return
	}
	d.editEnum(enum, func(e *catalog.Enum) {
		for _, rank := range ranks {
			if !hasRank(e.Labels, rank) {
				e.Labels = append(e.Labels, types.LostLabel(rank))
			}
		}
		slices.SortFunc(e.Labels, func(a, b types.Label) int { return cmp.Compare(a.Rank, b.Rank) })
	})
}

// Furthest returns a column's highest value between two others, or with rising false its lowest. It only reads.
func Furthest(
	s Session, t *catalog.Table, c *catalog.Column, a, b int64, rising bool,
) (furthest int64, found bool, err error) {
	aggregate := "min"
	if rising {
		aggregate = "max"
	}
	err = do(s, func(d *change) {
		const query = "SELECT pg_catalog.%s(%s)::int8 FROM %s WHERE %[2]s BETWEEN '%[4]d'::int8 AND '%d'::int8"
		values := d.first(t, query, aggregate, catalog.QuoteAlways(c.Name), d.Scope().FullName(t), min(a, b), max(a, b))
		found = !values[0].IsNull()
		if found {
			furthest = values[0].Int()
		}
	})
	return furthest, found, err
}
