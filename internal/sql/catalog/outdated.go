package catalog

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/types"
)

// A table's row in the catalog names the version of expressions that wrote it. Whoever reads a row of another version
// marks, in its own copy, all that rests on an expression whose results may differ:
//
//   - An index is Stale, so that no query reads it, and no write relies on it, until it has been rebuilt.
//   - A generated column is Outdated, until its values have been computed again.
//   - A CHECK is Doubted, and so is a partition, until it has been compared with the rows.
//
// Every node finds the same marks, so that takes no transaction, and there is no moment before it: not after an upgrade,
// and not after a restore. The next change of the table stores the marks that are left, under this version.

// outdate marks what another version has stored for a table. above has the tables of which it is a partition.
func (s *Snapshot) outdate(t *Table, above []*Table, writer exprversion.Version) {
	if t.Kind != Stored {
		return
	}
	differs := func(of *Table, text string) bool {
		return text != "" && !(plainForms{s, of, writer}).include(text)
	}
	keysDiffer := func(of *Table, keys []IndexKey) bool {
		return slices.ContainsFunc(keys, func(key IndexKey) bool { return differs(of, key.Expr) })
	}
	for _, c := range t.Checks {
		if !c.NotValid && differs(t, c.Expr) {
			c.NotValid = true
			c.Doubted = true
			c.Outdated = true
		}
	}
	if t.Partitioning != nil { // it has no rows of its own
		return
	}
	for _, c := range t.Columns {
		c.Outdated = c.Outdated || differs(t, c.Generated)
	}
	for _, index := range t.Indexes {
		// The values of an Outdated column may be about to become duplicates.
		mayCollide := (index.Unique || index.Deferrable) && t.IsAnyOutdated(index.Uses)
		if mayCollide || differs(t, index.Where) || keysDiffer(t, index.Keys) {
			index.Stale = true
			index.Unmendable = false
		}
	}
	for _, parent := range above {
		t.Doubted = t.Doubted || keysDiffer(parent, parent.Partitioning.Keys)
	}
}

// IsAnyOutdated reports whether one of some columns is Outdated.
func (t *Table) IsAnyOutdated(columns []row.Column) bool {
	return slices.ContainsFunc(t.Columns, func(c *Column) bool { return c.Outdated && slices.Contains(columns, c.ID) })
}

// HasOutdatedColumns reports whether any column is Outdated.
func (t *Table) HasOutdatedColumns() bool {
	return slices.ContainsFunc(t.Columns, func(c *Column) bool { return c.Outdated })
}

// plainForms are the expressions over a table whose results no version has changed, such as deleted_at IS NULL,
// balance + overdraft >= 0 and lower(email). Writes wait while a unique index is rebuilt, so the common ones must be
// spared. A revision that changes one of these forms must take it out of here.
type plainForms struct {
	catalog *Snapshot
	table   *Table
	writer  exprversion.Version
}

var (
	plainOperators = []string{"=", "<>", "<", "<=", ">", ">=", "+", "-", "*"}
	// The text of a date or a float is read by rules that have changed, so those types are not here.
	plainTypes = []*types.Type{
		types.Bool, types.Int2, types.Int4, types.Int8, types.Numeric, types.Text, types.Varchar, types.UUID,
	}
)

func (p plainForms) include(text string) bool {
	statements, err := parse.Statements("SELECT " + text)
	return err == nil && p.has(statements[0].Node.GetSelectStmt().TargetList[0].GetResTarget().Val)
}

func (p plainForms) has(n *pg.Node) bool {
	switch e := n.GetNode().(type) {
	case *pg.Node_AConst:
		return true
	case *pg.Node_ColumnRef:
		c := p.column(n)
		return c != nil && (slices.ContainsFunc(plainTypes, c.Type.Is) || c.Type.Category == types.CategoryEnum)
	case *pg.Node_TypeCast: // as a dump writes its constants
		name := e.TypeCast.TypeName
		to := types.ByName(builtInName(name.Names))
		isPlain := slices.Contains(plainTypes, to) && name.ArrayBounds == nil && name.Typmods == nil
		return isPlain && (e.TypeCast.Arg.GetAConst() != nil || to == types.Text && p.isText(e.TypeCast.Arg))
	case *pg.Node_NullTest:
		c := p.column(e.NullTest.Arg)
		return c != nil && c.Type.Fields == nil
	case *pg.Node_BooleanTest:
		return p.has(e.BooleanTest.Arg)
	case *pg.Node_BoolExpr:
		return p.hasAll(e.BoolExpr.Args)
	case *pg.Node_CoalesceExpr:
		return p.hasAll(e.CoalesceExpr.Args)
	case *pg.Node_AExpr:
		return p.hasOperation(e.AExpr)
	case *pg.Node_FuncCall:
		return p.hasCall(e.FuncCall)
	}
	return false
}

func (p plainForms) hasAll(list []*pg.Node) bool {
	return !slices.ContainsFunc(list, func(n *pg.Node) bool { return !p.has(n) })
}

func (p plainForms) hasOperation(e *pg.A_Expr) bool {
	switch e.Kind {
	case pg.A_Expr_Kind_AEXPR_OP:
		isPlain := slices.Contains(plainOperators, builtInName(e.Name))
		return isPlain && (e.Lexpr == nil || p.has(e.Lexpr)) && p.has(e.Rexpr)
	case pg.A_Expr_Kind_AEXPR_IN, pg.A_Expr_Kind_AEXPR_BETWEEN:
		list := e.Rexpr.GetList()
		return list != nil && p.has(e.Lexpr) && p.hasAll(list.Items)
	}
	return false
}

func (p plainForms) hasCall(call *pg.FuncCall) bool {
	name := builtInName(call.Funcname)
	isCase := (name == "lower" || name == "upper") && p.writer.Unicode == exprversion.Current.Unicode
	if !isCase && name != "length" && name != "char_length" || len(call.Args) != 1 || !p.isText(call.Args[0]) {
		return false
	}
	for _, object := range p.catalog.all() {
		if r, ok := object.(*Routine); ok && r.Name == name { // the call may be of that
			return false
		}
	}
	return true
}

// isText reports whether an expression is a column of text, or that cast to text. It must have no collation of its own,
// since some versions ignored those.
func (p plainForms) isText(n *pg.Node) bool {
	if n.GetTypeCast() != nil {
		return p.has(n) && p.isText(n.GetTypeCast().Arg)
	}
	c := p.column(n)
	return c != nil && (c.Type.Is(types.Text) || c.Type.Is(types.Varchar)) && c.Collated() != types.CCollation
}

// column returns the column that an expression is, or nil.
func (p plainForms) column(n *pg.Node) *Column {
	fields := n.GetColumnRef().GetFields()
	if len(fields) != 1 {
		return nil
	}
	if i := p.table.Named(fields[0].GetString_().GetSval()); i >= 0 {
		return p.table.Columns[i]
	}
	return nil
}

// builtInName returns a name that is bare or in pg_catalog, and nothing for any other.
func builtInName(parts []*pg.Node) string {
	if len(parts) > 2 || len(parts) == 2 && parts[0].GetString_().GetSval() != "pg_catalog" {
		return ""
	}
	return parts[len(parts)-1].GetString_().GetSval()
}
