package plan

// PostgreSQL's ctid is where a row lies, and migrations use it to update or delete rows in batches. Here it stands for
// the row's key. That serves them, but it has neither pages nor PostgreSQL's text. So only a statement that updates or
// deletes may name it, and may neither return it nor compare it with a value.

import (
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
	changes, misuses := false, false
	if b.root != nil {
		parse.Each(b.root, func(s *pg.UpdateStmt) {
			changes, misuses = true, misuses || mentionsRowKey(&pg.List{Items: s.ReturningList})
		})
		parse.Each(b.root, func(s *pg.DeleteStmt) {
			changes, misuses = true, misuses || mentionsRowKey(&pg.List{Items: s.ReturningList})
		})
		parse.Each(b.root, func(cast *pg.TypeCast) { misuses = misuses || isRowKey(cast.Arg.GetColumnRef()) })
		parse.Each(b.root, func(e *pg.A_Expr) {
			misuses = misuses || isRowKey(e.Lexpr.GetColumnRef()) && !mentionsRowKey(e.Rexpr) ||
				isRowKey(e.Rexpr.GetColumnRef()) && !mentionsRowKey(e.Lexpr)
		})
	}
	b.refuse(!changes || misuses, "the system column ctid, other than to match rows in an UPDATE or a DELETE,")
	b.namesRowKeys = true
}

func isRowKey(ref *pg.ColumnRef) bool {
	return ref != nil && ref.Fields[len(ref.Fields)-1].GetString_().GetSval() == rowKeyName
}

func mentionsRowKey(tree proto.Message) (found bool) {
	parse.Each(tree, func(ref *pg.ColumnRef) { found = found || isRowKey(ref) })
	return found
}
