package plan

// PostgreSQL's ctid is where a row lies, and migrations use it to update or delete rows in batches. Here it stands for
// the row's key. That serves them, but it has neither pages nor PostgreSQL's text. So only a statement that updates or
// deletes may name it, and may neither return it, store it nor compare it with a value.

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionfast/internal/sql/parse"
)

const rowKeyName = "ctid"

// permitRowKey is called when the statement names a row's key.
func (b *builder) permitRowKey() {
	if b.Scope.Replicates || b.namesRowKeys {
		return
	}
	b.refuse(b.root == nil || !changesRows(b.root) || !onlyMatchesRowKeys(b.root),
		"the system column ctid, other than to match rows in an UPDATE or a DELETE,")
	b.namesRowKeys = true
}

func changesRows(root *pg.Node) (changes bool) {
	parse.Each(root, func(*pg.UpdateStmt) { changes = true })
	parse.Each(root, func(*pg.DeleteStmt) { changes = true })
	return changes
}

// onlyMatchesRowKeys reports whether each mention of ctid is in one of the places where its value cannot show.
func onlyMatchesRowKeys(root *pg.Node) bool {
	left := map[*pg.ColumnRef]bool{}
	parse.Each(root, func(ref *pg.ColumnRef) {
		if isRowKey(ref) {
			left[ref] = true
		}
	})
	allow := func(nodes ...*pg.Node) {
		for _, n := range nodes {
			delete(left, n.GetColumnRef())
		}
	}
	parse.Each(root, func(s *pg.SelectStmt) {
		allow(s.GroupClause...)
		for _, node := range s.TargetList {
			isShown := s == root.GetSelectStmt() || s == root.GetInsertStmt().GetSelectStmt().GetSelectStmt()
			if target := node.GetResTarget(); !isShown && cmp.Or(target.Name, rowKeyName) == rowKeyName {
				allow(target.Val)
			}
		}
	})
	parse.Each(root, func(e *pg.A_Expr) {
		if mentionsRowKey(e.Lexpr) && mentionsRowKey(e.Rexpr) && !slices.Contains(Strings(e.Name), "||") {
			allow(e.Lexpr, e.Rexpr)
		}
	})
	parse.Each(root, func(call *pg.FuncCall) {
		if name := Strings(call.Funcname); slices.Contains([]string{"count", "array_agg"}, name[len(name)-1]) {
			allow(call.Args...)
		}
	})
	parse.Each(root, func(link *pg.SubLink) { allow(link.Testexpr) })
	parse.Each(root, func(by *pg.SortBy) { allow(by.Node) })
	parse.Each(root, func(test *pg.NullTest) { allow(test.Arg) })
	return len(left) == 0
}

func isRowKey(ref *pg.ColumnRef) bool {
	return ref != nil && ref.Fields[len(ref.Fields)-1].GetString_().GetSval() == rowKeyName
}

func mentionsRowKey(tree proto.Message) (found bool) {
	parse.Each(tree, func(ref *pg.ColumnRef) { found = found || isRowKey(ref) })
	return found
}
