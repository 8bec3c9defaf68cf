package plan

// PostgreSQL's ctid is where a row lies, and migrations use it to update or delete rows in batches. Here it stands for
// the row's key. That serves them, but it has neither pages nor PostgreSQL's text. So only a statement that updates or
// deletes may name it. It has a type of its own, which follows it through aliases, subqueries and arrays. That type is
// not converted to or from any other, is not returned, and is given only to functions that cannot show it.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/types"
)

const (
	rowKeyName   = "ctid"
	rowKeyMisuse = "the system column ctid, other than to match rows in an UPDATE or a DELETE,"
)

// rowKeyRef binds a mention of ctid.
func (b *builder) rowKeyRef(c *column) *expr {
	if b.Scope.Replicates {
		return relabel(c.ref(), types.Bytea)
	}
	b.refuse(b.root == nil || !changesRows(b.root), rowKeyMisuse)
	return c.ref()
}

// matchRowKey returns the look-up of the rows that a condition on ctid names. A scan would read, and might fence, the
// whole table.
func matchRowKey(scan *exec.Scan, primary *exec.Index, own slotSet, conditions []*expr) (_ path, found bool) {
	if scan.Key == 0 {
		return path{}, false
	}
	for _, e := range conditions {
		term, isBound, ok := keyTerm(slotExpr(scan.Key, types.Bytea), own, e)
		if !ok || isBound || term.Value == nil {
			continue
		}
		term.Type, term.IsRowKey = types.Bytea, true
		p := path{index: primary, ranges: []exec.KeyRange{{Equal: []exec.KeyTerm{term}}}, used: []*expr{e}, point: true, rows: 1}
		if term.Many {
			p.rows = listRows
		}
		return p, true
	}
	return path{}, false
}

func changesRows(root *pg.Node) (changes bool) {
	parse.Each(root, func(*pg.UpdateStmt) { changes = true })
	parse.Each(root, func(*pg.DeleteStmt) { changes = true })
	return changes
}

func holdsRowKey(t *types.Type) bool {
	if t.Elem != nil {
		t = t.Elem
	}
	return t == types.RowKey || slices.ContainsFunc(t.Fields, func(f types.Field) bool { return holdsRowKey(f.Type) })
}

// compareRowKeys has an operator between two row keys compare their bytes.
func (b *builder) compareRowKeys(operator string, args []*expr) {
	if left, right := args[0].Type, args[1].Type; left == types.RowKey || right == types.RowKey {
		b.refuse(left != right || flipped[operator] == "", rowKeyMisuse)
		args[0], args[1] = relabel(args[0], types.Bytea), relabel(args[1], types.Bytea)
	}
}

// onlyMatches reports whether a function at most compares, counts or gathers its arguments.
func onlyMatches(f *builtin.Func) bool {
	return flipped[f.Name] != "" || slices.Contains([]string{"count", "array_agg", "unnest"}, f.Name)
}
