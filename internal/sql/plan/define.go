package plan

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is what schema changes need of the planner.

// Defined is what is known of an expression in a table's definition.
type Defined struct {
	Type       *types.Type
	Uses       []row.Column
	Volatility builtin.Volatility
	// OfWidth says that it may give another result if a column becomes a wider integer.
	OfWidth  bool
	Routines []catalog.ID // that it calls
	Spelled  []catalog.ID // the enums whose labels it turns into text, or reads from text
}

// Define checks an expression for a clause of a table's definition, and that it can be assigned to a
// type unless that is nil. A "DEFAULT expression" may name no column.
func Define(in catalog.Scope, table *catalog.Table, n *pg.Node, clause string, as *types.Type) (Defined, error) {
	return build(Options{Scope: in}, func(b *builder) (d Defined) {
		var slots []slot
		if clause != "DEFAULT expression" {
			slots = b.newSlots(len(table.Columns))
		}
		b.enumsSpelled = &d.Spelled
		e := b.definedExpr(table, slots, n, clause)
		if as != nil {
			e = b.argument(e, as, clause)
		}
		d.Type = b.known(e).Type
		read := reads(e)
		for i, at := range slots {
			if read.has(at) {
				d.Uses = append(d.Uses, table.Columns[i].ID)
			}
		}
		d.OfWidth = e.Contains(dependsOnWidth)
		e.Walk(func(e *expr) bool {
			if e.Routine != nil {
				d.Routines = append(d.Routines, e.Routine.ID)
			}
			return true
		})
		d.Volatility = volatilityOf(e)
		return d
	})
}

// volatilityOf returns the highest volatility in an expression of a table's definition.
func volatilityOf(e *expr) (highest builtin.Volatility) {
	e.Walk(func(e *expr) bool {
		if e.Op == exec.Call && !joinsFixedText(e) {
			highest = max(highest, e.Func.Volatility)
		} else if e.Cast.Stable {
			highest = max(highest, builtin.Stable)
		}
		return e.Op != exec.Once // a literal
	})
	return highest
}

// SameExpr reports whether two expressions of a table's definition differ at most in spelling, as in a cast that is implied.
func SameExpr(in catalog.Scope, table *catalog.Table, one, other string) (bool, error) {
	if one == other {
		return true, nil
	}
	return build(Options{Scope: in}, func(b *builder) bool {
		slots := b.newSlots(len(table.Columns))
		return equal(b.tableExpr(table, slots, one), b.tableExpr(table, slots, other))
	})
}

// dependsOnWidth reports whether one operation may give another result for a wider integer, as << and to_hex do.
func dependsOnWidth(e *expr) bool {
	if e.Op != exec.Call || flipped[e.Func.Name] != "" {
		return false
	}
	return !slices.Contains([]string{"+", "-", "*", "/", "%", "abs", "num_nulls", "num_nonnulls"}, e.Func.Name) &&
		slices.ContainsFunc(e.Args, func(arg *expr) bool { return arg.Type.IsInteger() && !reads(arg).empty() })
}

// spelledEnums returns the enums that a cast or a || takes to or from text.
func spelledEnums(e *expr) (enums []catalog.ID) {
	if e.Op != exec.Convert && (e.Op != exec.Call || e.Func.Name != "||") {
		return nil
	}
	hasText := false
	for _, t := range append(typesOf(e.Args), e.Type) {
		t = cmp.Or(t.Elem, t)
		if t.Category == types.CategoryEnum {
			enums = append(enums, t.OID)
		}
		hasText = hasText || t.Category == types.CategoryString
	}
	if !hasText {
		return nil
	}
	return enums
}

// joinsFixedText reports whether a call is a || of text with a value whose text no setting can change.
func joinsFixedText(call *expr) bool {
	return call.Func.Name == "||" && call.Type == types.Text && !slices.ContainsFunc(call.Args, func(arg *expr) bool {
		cast, _ := types.FindCast(arg.Type, types.Text, types.Explicit)
		return cast.Stable
	})
}

// DefineView checks a view's query, and returns its columns and the relations that it names.
func DefineView(in catalog.Scope, sql string) (columns []exec.Output, sources []catalog.ViewSource, err error) {
	columns, err = build(Options{Scope: in}, func(b *builder) []exec.Output {
		p := b.finish(b.statement(b.parse(sql), &scope{nested: true}))
		sources = b.sources
		return p.Columns
	})
	return columns, sources, err
}

// Default plans a query of a column's default.
func Default(in catalog.Scope, table *catalog.Table, c *catalog.Column) (*exec.Plan, error) {
	return build(Options{Scope: in}, func(b *builder) *exec.Plan {
		project := &exec.Project{Input: exec.OneEmptyRow}
		return b.finish(&query{root: project, outputs: []*column{b.projected(project, b.defaultOf(table, c))}})
	})
}

// Rewrite plans the copying of a table's rows to a new definition of it, whose indexes are empty. A
// column gets its expression in using, which reads the old row; or else its old value; or else its default.
func Rewrite(in catalog.Scope, old, now *catalog.Table, using map[row.Column]*pg.Node) (*exec.Plan, error) {
	return rewrite(in, old, now, using, false)
}

// RewriteGiven is Rewrite for the rows in exec.Context.Given.
func RewriteGiven(in catalog.Scope, old, now *catalog.Table, using map[row.Column]*pg.Node) (*exec.Plan, error) {
	return rewrite(in, old, now, using, true)
}

func rewrite(in catalog.Scope, old, now *catalog.Table, using map[row.Column]*pg.Node, given bool) (*exec.Plan, error) {
	return build(Options{Scope: in}, func(b *builder) *exec.Plan {
		scan := b.newScan(old, "")
		scan.Only = true
		n := &exec.Insert{Input: scan, Target: b.unlinkedTarget(now, b.newSlots(len(now.Columns)))}
		if !old.HasPrimaryKey() && !now.HasPrimaryKey() {
			scan.Key = b.newSlot()
			n.Target.MovesFrom.Key = slotExpr(scan.Key, types.Bytea)
			n.Target.MovesFrom.Prefix = old.Primary.Prefix()
		}
		if given {
			n.Input = &exec.Given{Table: old, Slots: scan.Slots, Key: scan.Key, Carries: CarriedIndexes(old, now, using)}
		}
		n.Target.Builds = true
		hasPassed := passedChecks(old, n.Target, using)
		n.Target.Checks = slices.DeleteFunc(n.Target.Checks, func(c exec.Check) bool {
			return c.Def.NotValid && !c.Def.Adding || hasPassed(c) // old rows may break the former
		})
		for i, c := range now.Columns {
			if c.Generated != "" && old.Column(c.ID) != nil { // as in PostgreSQL, it is converted like any other
				n.Target.Generated[i] = nil
			}
			e := b.defaultOf(now, c)
			if using[c.ID] != nil {
				e = b.definedExpr(old, scan.Slots, using[c.ID], "transform expression")
			} else if i := old.Ordinal(c.ID); i >= 0 {
				e = slotExpr(scan.Slots[i], old.Columns[i].Type)
			}
			e = b.convert(e, c.Type, types.Assignment, nowhere)
			if e == nil {
				b.check(nowhere, sqlerr.New(sqlerr.DatatypeMismatch, "column %q cannot be cast automatically to type %s", c.Name, c.Type.Plain()).
					WithHint("You might need to specify \"USING %s::%s\".", catalog.Quote(c.Name), c.Type))
			}
			n.Columns = append(n.Columns, e)
		}
		return b.finish(&query{root: n, silent: true})
	})
}

// CarriedIndexes returns the indexes whose entry records RewriteGiven takes along. That is for a rewrite which only moves the
// rows, as a large load or a new primary key does. PostgreSQL needs none for those, and so calls no routine.
func CarriedIndexes(old, now *catalog.Table, using map[row.Column]*pg.Node) (list []exec.Carried) {
	isSame := func(a, b *catalog.Column) bool {
		return a.ID == b.ID && a.DeclaredType() == b.DeclaredType() && a.TypeMod == b.TypeMod && a.Collated() == b.Collated()
	}
	if len(using) > 0 || !slices.EqualFunc(old.Columns, now.Columns, isSame) {
		return nil
	}
	for _, to := range now.Indexes {
		from := old.Index(to.ID)
		if to.Mends {
			from = old.Index(to.Replaces)
		}
		if from != nil && from.Recorded && !from.MayComputeOtherwise() && from.Expressions == to.Expressions {
			list = append(list, exec.Carried{From: from, To: to})
		}
	}
	return list
}

// passedChecks returns a function that reports whether a rewrite leaves a check, and all that it reads, as they were. As in
// PostgreSQL, such a check is not made again. It is its owner's code, which whoever moves the rows has not asked to run.
func passedChecks(old *catalog.Table, to *exec.Target, using map[row.Column]*pg.Node) func(exec.Check) bool {
	var changed slotSet
	for i, c := range to.Table.Columns {
		was := old.Column(c.ID)
		_, converted := using[c.ID]
		if was == nil || converted || was.DeclaredType() != c.DeclaredType() || was.Collated() != c.Collated() {
			changed.add(to.Row[i])
		}
	}
	return func(c exec.Check) bool {
		isIt := func(was *catalog.Check) bool { return was.ID == c.Def.ID && was.Expr == c.Def.Expr && !was.NotValid }
		return !reads(c.Expr).meets(changed) && (c.Domain != nil || slices.ContainsFunc(old.Checks, isIt))
	}
}

// Fill plans the storing of a query's rows in a new table that has the same columns. The scope need not have the table.
func Fill(o Options, table *catalog.Table, source *pg.Node) (*exec.Plan, error) {
	return build(o, func(b *builder) *exec.Plan {
		b.foldsNames = true // by the time it runs, the new table may hide another
		q := b.statement(source, b.outermost())
		n := &exec.Insert{Input: q.root, Target: b.unlinkedTarget(table, b.newSlots(len(table.Columns)))}
		// As in PostgreSQL, a value that is of a domain already is not checked again: an outer join may make it NULL.
		n.Target.Checks = nil
		for _, output := range q.outputs {
			n.Columns = append(n.Columns, output.ref())
		}
		b.plan.Writes = "INSERT"
		b.use(table)
		b.writes(n.Target, catalog.OnInsert, nil)
		return b.finish(&query{root: n, command: "INSERT", silent: true})
	})
}

// Backfill plans the making of entries in an index: see exec.Backfill.
func Backfill(in catalog.Scope, table *catalog.Table, index *catalog.Index) (*exec.Plan, error) {
	return build(Options{Scope: in}, func(b *builder) *exec.Plan {
		t := &exec.Target{Table: table, Row: b.newSlots(len(table.Columns)), Builds: true}
		finished := *index
		finished.Building, finished.Clearing = false, false // the old rows' faults are the build's own
		t.Indexes = []*exec.Index{b.index(table, t.Row, &finished)}
		root := &exec.Backfill{Target: t, Index: t.Indexes[0]}
		if index.Mends {
			root.Mended = table.Index(index.Replaces)
		}
		b.plan.Root = root
		return b.plan
	})
}

// AwaitsRecords reports whether an index calls a routine, and an earlier release has made it: see catalog.Index.Recorded.
func AwaitsRecords(in catalog.Scope, table *catalog.Table, index *catalog.Index) bool {
	if index.Recorded || !index.HasExpression() || table.Partitioning != nil {
		return false
	}
	records, _ := build(Options{Scope: in}, func(b *builder) bool { // if this fails, so does every write
		return b.index(table, b.newSlots(len(table.Columns)), index).Records
	})
	return records
}

// ParentKeys returns a plan for exec.Indexer.Parents.
func ParentKeys(in catalog.Scope, table *catalog.Table, key *catalog.ForeignKey) (*exec.Plan, error) {
	return build(Options{Scope: in}, func(b *builder) *exec.Plan {
		finished := *key
		finished.Adding = false // the old rows' faults are the check's own
		t := &exec.Target{Table: table, Row: b.newSlots(len(table.Columns))}
		t.Parents = []*exec.Parent{b.parent(table, &finished)}
		b.plan.Root = &exec.Backfill{Target: t}
		return b.plan
	})
}
