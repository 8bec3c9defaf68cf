package ddl

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
)

// The catalog keeps expressions as SQL text. This file goes between that and syntax trees.

func statementText(n *pg.Node) string {
	tree := must(pg.Parse("")) // for its version
	tree.Stmts = []*pg.RawStmt{{Stmt: n}}
	return must(pg.Deparse(tree))
}

// exprText returns the text of an expression over one table, with column from called to, and no qualifiers.
func exprText(n *pg.Node, from, to string) string {
	n = proto.CloneOf(n)
	eachColumnRef(n.ProtoReflect(), func(ref *pg.ColumnRef) {
		if name := ref.Fields[len(ref.Fields)-1].GetString_(); name != nil {
			if ref.Fields = ref.Fields[len(ref.Fields)-1:]; name.Sval == from {
				name.Sval = to
			}
		}
	})
	query := &pg.SelectStmt{TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(n, 0)}, Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT}
	return strings.TrimPrefix(statementText(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}), "SELECT ")
}

func parseExpr(sql string) *pg.Node {
	return parseOne("SELECT " + sql).GetSelectStmt().TargetList[0].GetResTarget().Val
}

func eachColumnRef(m protoreflect.Message, visit func(*pg.ColumnRef)) {
	if ref, ok := m.Interface().(*pg.ColumnRef); ok {
		visit(ref)
		return
	}
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for i := range v.List().Len() {
				eachColumnRef(v.List().Get(i).Message(), visit)
			}
		default:
			eachColumnRef(v.Message(), visit)
		}
		return true
	})
}

// expressions returns the places in a table's definition that hold an expression over its columns.
func expressions(t *catalog.Table) (list []*string) {
	add := func(text *string) {
		if *text != "" {
			list = append(list, text)
		}
	}
	for _, c := range t.Columns {
		add(&c.Default)
		add(&c.Generated)
	}
	for _, c := range t.Checks {
		add(&c.Expr)
	}
	for _, index := range t.Indexes {
		add(&index.Where)
		for i := range index.Keys {
			add(&index.Keys[i].Expr)
		}
	}
	return list
}

// broken returns a relation whose expressions or query no longer make sense, and why. It finds what
// depends on a type or a sequence by a name in its text.
func (d *change) broken() (*catalog.Table, error) {
	for _, t := range d.tables() {
		if t.Kind == catalog.View {
			if _, err := plan.Statement(plan.Options{Scope: d.Scope()}, parseOne("SELECT FROM "+d.Scope().FullName(t))); err != nil {
				return t, err
			}
		}
		for _, text := range expressions(t) {
			if _, err := plan.Define(d.Scope(), t, parseExpr(*text), "a definition", nil); err != nil {
				return t, err
			}
		}
	}
	return nil, nil
}

// refuseBreaking fails if a renaming has broken something.
func (d *change) refuseBreaking() {
	if t, err := d.broken(); t != nil {
		check(sqlerr.Unsupported("renaming what the definition of %q spells out", t.Name).WithDetail("It would fail with: %s", sqlerr.From(err).Message))
	}
}
