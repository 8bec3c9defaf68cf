package plan

import (
	"slices"
	"strings"

	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// Regenerate plans the computing of some generated columns in some rows: see exec.Regenerate. As in any change of the
// schema, no trigger fires.
func Regenerate(in catalog.Scope, table *catalog.Table, columns []row.Column, rows []kv.Pair) (*exec.Plan, error) {
	return build(Options{Scope: in}, func(b *builder) *exec.Plan {
		b.use(table)
		width := len(table.Columns)
		t := b.unlinkedTarget(table, b.newSlots(width))
		t.Builds = true
		clear(t.GeneratedFrom) // no other column changes with the key
		t.Outdated = nil
		b.guardForeignKeys(t)
		t.Indexes = slices.DeleteFunc(t.Indexes, func(x *exec.Index) bool { return x.Def.Stale && !x.Def.Building })
		t.Checks = slices.DeleteFunc(t.Checks, func(c exec.Check) bool { // old rows may break these
			return c.Def.NotValid && !c.Def.Adding && !c.Def.Doubted
		})
		for _, pending := range table.PendingElements {
			b.addPendingElement(t, pending)
		}
		n := &exec.Regenerate{Target: t, Rows: rows, Old: b.newSlots(width)}
		for i, e := range t.Generated {
			switch c := table.Columns[i]; {
			case e == nil || !c.Outdated || !slices.Contains(columns, c.ID):
			case callsRoutine(e):
				n.Skipped = append(n.Skipped, i)
			case regenerates(c, e):
				n.Renewed = append(n.Renewed, i)
			default:
				n.Compared = append(n.Compared, i)
			}
		}
		b.plan.Writes = "UPDATE"
		b.plan.Targets = []*catalog.Table{table}
		b.plan.Changes = b.plan.Targets
		b.plan.Root = n
		return b.plan
	})
}

// regenerates reports whether a column is to get new values from its expression. Its old ones exist nowhere else, so only
// a known change of ours is a reason. A routine may have been replaced, and a cast to a later type may depend on the session.
func regenerates(c *catalog.Column, e *expr) bool {
	return c.Outdated && e != nil && e.Contains(hasChanged) && !callsRoutine(e) && !e.Cast.Stable
}

func callsRoutine(e *expr) bool {
	return e != nil && e.Contains(func(e *expr) bool { return e.Routine != nil })
}

// changedFunctions are the functions and operators that some release has given other results: those of regular expressions,
// of the cases and forms of letters, and of time zones. Whoever raises exprversion.Revision adds to them.
var changedFunctions = strings.Fields(`~ ~* !~ !~* similar_to_escape regexp_count regexp_instr regexp_like regexp_match
	regexp_replace regexp_split_to_array regexp_substr lower upper initcap ~~* !~~* normalize is_normalized timezone`)

// hasChanged reports whether some release has changed the results of one operation.
func hasChanged(e *expr) bool {
	if e.Op != exec.Call {
		return false
	}
	switch e.Func.Name {
	case "substring": // by a pattern
		return e.Args[1].Type.Category == types.CategoryString
	case "date_trunc": // in a zone
		return len(e.Args) == 3
	case "power", "pow", "^":
		return e.Type.Is(types.Numeric)
	}
	// The escapes of json are read by other rules than they were.
	return slices.Contains(changedFunctions, e.Func.Name) || len(e.Args) > 0 && e.Args[0].Type.Is(types.JSON)
}

// guardForeignKeys has a target refuse a row that would lose its parent or its children. No action runs, since SET NULL
// would lose a link, and CASCADE would fire triggers and change what users have written.
func (b *builder) guardForeignKeys(t *exec.Target) {
	for _, key := range t.Table.ForeignKeys {
		parent := b.parent(t.Table, key)
		neverAwaitIndex(parent)
		t.Parents = append(t.Parents, parent)
	}
	for _, ref := range b.Scope.ReferencesToRows(t.Table) {
		if ref.Key.Model == 0 { // or else its partitioned table acts for it
			ref.Key = new(*ref.Key)
			ref.Key.OnUpdate = catalog.Restrict
			t.Children = append(t.Children, b.child(t.Table, ref))
		}
	}
}

// neverAwaitIndex has a row fail if its parent's index is Stale. In a circle of foreign keys, that waits for this row.
func neverAwaitIndex(p *exec.Parent) {
	if p.Index.Stale {
		p.Index = new(*p.Index)
		p.Index.Unmendable = true
	}
	for _, part := range p.Parts {
		neverAwaitIndex(part)
	}
}

// isInUniqueKey reports whether an index enforces uniqueness by a column's values.
func isInUniqueKey(table *catalog.Table, column row.Column) bool {
	return slices.ContainsFunc(table.AllIndexes(), func(x *catalog.Index) bool {
		return (x.Unique || x.Deferrable) && slices.Contains(x.Uses, column)
	})
}
