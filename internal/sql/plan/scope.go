package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plpgsql"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// column is a column that a name can refer to.
type column struct {
	name      string
	qualifier string // for messages
	typ       *types.Type
	domain    catalog.ID      // as in exec.Expr
	collation types.Collation // that of its expression, of which a reference has the implicit form
	slot      slot
	table     catalog.ID // with id: the stored column that it shows, if any
	id        row.Column
	yields    bool   // to an earlier column of the same name, as the fields of a routine's record do
	used      *bool  // set when it is referred to, if not nil
	isRowKey  bool   // it is ctid
	untyped   **expr // where its expression is, while that is a literal or parameter of unknown type
	// computed, if it has no slot, returns what it stands for. The planner changes expressions and subqueries in
	// place, so each call returns one that nothing else shares.
	computed func() *expr
}

func (c *column) ref() *expr {
	if c.used != nil {
		*c.used = true
	}
	if c.computed != nil {
		return c.computed()
	}
	name := catalog.Qualified(c.qualifier, c.name)
	return &expr{Op: exec.Column, Slot: c.slot, Type: c.typ, Domain: c.domain, Collation: c.collation.Implicit(), Name: name}
}

// relation is an item of a FROM clause that has a name.
type relation struct {
	name, schema string // schema is empty if name is an alias
	columns      []*column
	table        *catalog.Table      // if it is one
	source       *catalog.ViewSource // if a view mentions it
	scans        []*exec.Scan        // as in query
	joined       []*relation         // that its alias hides, if it is a join
	inJoin       bool                // so its system columns need a qualifier
	noLocks      string
	working      bool        // as in cte
	xmax         *column     // in the RETURNING of an upsert
	rowKey       slot        // if not zero, the statement may name it as ctid
	tableOID     func() slot // of a stored table; it is called if the statement names that system column
	used         *bool       // as in column, for its system columns
	// present, on the nullable side of an outer join, returns what is NULL where the join found no row.
	present func() *expr
	scalar  bool // it is a function of one column, which its name stands for
	// fields, if its rows have a named type, are the columns as that type has them now. Aliases do not rename them,
	// and a view sees those that were added after it was made.
	fields []*column
	rowOf  catalog.ID // see types.Type.RowOf
}

// scope is the names that one level of a statement can see.
type scope struct {
	outer     *scope
	relations []*relation
	columns   []*column // those that need no qualifier, in the order of *
	ctes      []*cte
	level     *level // of a SELECT, once its FROM clause is bound
	variables bool   // its columns are a routine's variables
	nested    bool   // it is inside another statement
}

func (s *scope) inner() *scope { return &scope{outer: s, nested: true} }

// areOuter reports whether all of some slots are columns of enclosing queries.
func (s *scope) areOuter(slots slotSet) bool {
	var outer slotSet
	for in := s.outer; in != nil && !slots.empty(); in = in.outer {
		for _, r := range in.relations {
			for _, c := range r.columns {
				outer.add(c.slot)
			}
		}
	}
	return slots.minus(outer).empty()
}

// add brings in the names of a FROM item.
func (b *builder) add(s *scope, relations []*relation, columns []*column) {
	for _, r := range relations {
		if slices.ContainsFunc(s.relations, func(o *relation) bool {
			return o.name == r.name && r.name != "" && (o.schema == r.schema || o.schema == "" || r.schema == "")
		}) {
			b.fail(nowhere, sqlerr.DuplicateAlias, "table name %q specified more than once", r.name)
		}
		s.relations = append(s.relations, r)
	}
	s.columns = append(s.columns, columns...)
}

// named returns the one column with a name, or nil.
func (b *builder) named(columns []*column, name string, location int32) (found *column) {
	for _, c := range columns {
		if c.name == name && (found == nil || !c.yields) {
			if found != nil {
				b.fail(location, sqlerr.AmbiguousColumn, "column reference %q is ambiguous", name)
			}
			found = c
		}
	}
	return found
}

// relation returns the innermost relation of a name, or nil.
func (s site) relation(schema, name string) (found *relation) {
	for in := s.scope; in != nil && found == nil; in = in.outer {
		for _, r := range in.relations {
			if r.name != name || schema != "" && schema != r.schema {
				continue
			} else if in.variables { // where one hides another
				return r
			} else if found != nil {
				s.fail(nowhere, sqlerr.AmbiguousAlias, "table reference %q is ambiguous", name)
			}
			found = r
		}
	}
	return found
}

// qualifier returns the relation that the first parts of a column reference name.
func (s site) qualifier(ref *pg.ColumnRef) *relation {
	location := ref.Location
	schema, name := s.split(Strings(ref.Fields[:len(ref.Fields)-1]), location)
	r := s.relation(schema, name)
	for v := s.Variables; r == nil && v != nil; v = v.Earlier {
		if v.Name == name && s.Params[v.Index] == types.Record {
			s.fail(location, sqlerr.ObjectNotInPrerequisiteState, "record %q is not assigned yet", name)
		}
	}
	if r == nil {
		s.fail(location, sqlerr.UndefinedTable, "missing FROM-clause entry for table %q", name)
	}
	s.spellQualifier(ref, r)
	return r
}

// split divides a name that may have a schema, and before that the database.
func (b *builder) split(names []string, location int32) (schema, name string) {
	schema, name, err := SplitName(b.Scope, names)
	b.check(location, err)
	b.check(location, b.needUsage(schema))
	return schema, name
}

// SplitName divides a name that may have a schema, and before that the current database.
func SplitName(scope catalog.Scope, names []string) (schema, name string, _ error) {
	switch n := len(names); {
	case n == 1:
		return "", names[0], nil
	case n > 3:
		return "", "", sqlerr.New(sqlerr.SyntaxError, "improper qualified name (too many dotted names): %s", strings.Join(names, "."))
	case n == 3 && names[0] != "" && scope.Database(names[0]) != catalog.Get[*catalog.Database](scope.Snapshot, scope.DatabaseID):
		return "", "", sqlerr.New(sqlerr.FeatureNotSupported, "cross-database references are not implemented: %s", strings.Join(names, "."))
	default:
		return names[n-2], names[n-1], nil
	}
}

// Strings returns the names in a list of String nodes.
func Strings(nodes []*pg.Node) []string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.GetString_().GetSval()
	}
	return names
}

// Describe names the kind of a node for a message: "CreateTrigStmt" becomes "CREATE TRIG".
func Describe(n *pg.Node) string {
	name := strings.TrimSuffix(strings.TrimPrefix(fmt.Sprintf("%T", n.GetNode()), "*pg_query.Node_"), "Stmt")
	var words strings.Builder
	for i, r := range name {
		if i > 0 && r >= 'A' && r <= 'Z' {
			words.WriteByte(' ')
		}
		words.WriteRune(r)
	}
	return strings.NewReplacer("TRIG", "TRIGGER").Replace(strings.ToUpper(words.String()))
}

func isStar(ref *pg.ColumnRef) bool {
	return ref != nil && ref.Fields[len(ref.Fields)-1].GetAStar() != nil
}

// star returns the columns of * or t.*.
func (s site) star(ref *pg.ColumnRef) []*column {
	if len(ref.Fields) > 1 {
		return s.qualifier(ref).columns
	}
	if len(s.scope.relations) == 0 {
		s.fail(ref.Location, sqlerr.SyntaxError, "SELECT * with no tables specified is not valid")
	}
	return s.scope.columns
}

// spelledOut returns a list of values with the columns of each t.* in its place.
func (s site) spelledOut(list []*pg.Node) []*pg.Node {
	for i, n := range slices.Backward(list) {
		if ref := n.GetColumnRef(); isStar(ref) && len(ref.Fields) > 1 {
			s.spellStarOf(n, ref)
			var columns []*pg.Node
			const nodeBytes = 400 // of the syntax of a column's name
			s.spend(len(s.star(ref)) * nodeBytes)
			for _, c := range s.star(ref) {
				columns = append(columns, pg.MakeColumnRefNode(append(slices.Clip(ref.Fields[:len(ref.Fields)-1]), pg.MakeStrNode(c.name)), ref.Location))
			}
			list = slices.Concat(list[:i], columns, list[i+1:])
		}
	}
	return list
}

// findColumn returns the column that a reference names, or nil if it may name a whole row.
func (s site) findColumn(ref *pg.ColumnRef) *column {
	names := Strings(ref.Fields)
	name := names[len(names)-1]
	if isStar(ref) {
		return nil
	}
	if len(names) > 1 {
		r := s.qualifier(ref)
		c := cmp.Or(s.named(r.columns, name, ref.Location), r.systemColumn(name))
		if c == nil {
			s.refuseSystemColumn(name, r)
			isCall := slices.ContainsFunc(s.Scope.FindRoutines("", name), s.takesOneRow)
			s.refuse(isCall, "a function call written as a column")
			s.fail(ref.Location, sqlerr.UndefinedColumn, "column %s.%s does not exist", r.name, name)
		}
		return c
	}
	for in := s.scope; in != nil; in = in.outer {
		if c := s.named(in.columns, name, ref.Location); c != nil {
			if in.variables && s.Conflict == plpgsql.UseColumn && s.hasTable(name) {
				return nil
			}
			return s.orVariable(c, in, ref.Location)
		}
		var system []*column
		for _, r := range in.relations {
			// In PostgreSQL these have a ctid of their own, so the name must not be taken for an outer table's.
			if name == rowKeyName && r.table != nil {
				s.refuse(r.table.Parent == catalog.PgCatalog || r.table.Kind == catalog.Sequence,
					"ctid beside a sequence or a table of pg_catalog")
			}
			if c := r.systemColumn(name); c != nil && !r.inJoin {
				system = append(system, c)
			}
		}
		if system != nil {
			return s.named(system, name, ref.Location)
		}
	}
	return nil
}

// hasTable reports whether a name is that of a relation in some FROM.
func (s site) hasTable(name string) bool {
	for in := s.scope; in != nil && !in.variables; in = in.outer {
		if slices.ContainsFunc(in.relations, func(r *relation) bool { return r.name == name }) {
			return true
		}
	}
	return false
}

// systemColumn returns one of the three that clients have: ctid (see rowkey.go), tableoid, which names a row's partition and which pg_dump
// reads from the tables of pg_catalog, and xmax, which is how applications ask whether an upsert inserted.
func (r *relation) systemColumn(name string) *column {
	if name == "xmax" {
		return r.xmax
	}
	if name == rowKeyName && r.rowKey != 0 {
		return &column{name: name, typ: types.RowKey, slot: r.rowKey, used: r.used, isRowKey: true}
	}
	if name == "tableoid" && r.tableOID != nil {
		return &column{name: name, typ: types.Oid, slot: r.tableOID(), used: r.used}
	}
	if name != "tableoid" || r.table == nil || r.table.Parent != catalog.PgCatalog {
		return nil
	}
	missing := boolean(exec.IsNull, r.columns[0].ref()) // as an outer join makes it
	id := constant(types.Oid, types.NewInt(int64(r.table.ID)))
	oid := &expr{Op: exec.Case, Type: types.Oid, Args: []*expr{missing, constant(types.Oid, types.Null), id}}
	return &column{name: name, typ: types.Oid, computed: copiesOf(oid)}
}

// copiesOf returns column.computed for an expression that has no subquery.
func copiesOf(e *expr) func() *expr {
	return func() *expr {
		copied := *e
		copied.Args = nil
		for _, arg := range e.Args {
			copied.Args = append(copied.Args, copiesOf(arg)())
		}
		return &copied
	}
}

// SystemColumns are those that every table has in PostgreSQL.
var SystemColumns = []string{"ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"}

func (b *builder) refuseSystemColumn(name string, r *relation) {
	isRow := r.table != nil || r.name == "new" || r.name == "old" // as in a trigger's WHEN
	b.refuse(isRow && slices.Contains(SystemColumns, name), "the system column "+name)
}

func (s site) columnRef(ref *pg.ColumnRef) *expr {
	if s.allow&noColumns != 0 {
		s.fail(ref.Location, sqlerr.FeatureNotSupported, "cannot use column reference in %s", s.clause)
	}
	if c := s.findColumn(ref); c != nil {
		s.noteColumns(c)
		if c.isRowKey {
			return s.rowKeyRef(c)
		}
		return c.ref()
	}
	if isStar(ref) && len(ref.Fields) > 1 {
		return s.rowOf(s.qualifier(ref))
	} else if isStar(ref) {
		return wholeRow(s.star(ref))
	}
	name := Strings(ref.Fields)[0]
	r := s.relation("", name)
	if r == nil {
		for _, r := range s.scope.relations {
			s.refuseSystemColumn(name, r)
		}
		s.fail(ref.Location, sqlerr.UndefinedColumn, "column %q does not exist", name)
	}
	s.spellRowName(ref, r)
	return s.rowOf(r)
}

// rowOf binds a relation's whole row. That of a table follows its columns, and that of a join must keep those it has.
// That of a function which returns a scalar is the scalar.
func (s site) rowOf(r *relation) *expr {
	if r.scalar {
		return r.columns[0].ref()
	} else if r.rowOf == 0 {
		s.noteColumns(r.columns...)
		s.noteCounted(r.joined...)
	}
	return r.row()
}

// row returns a relation's row as one value. One that an outer join has made up is NULL, and not a row of NULLs.
func (r *relation) row() *expr {
	columns := r.columns
	if r.fields != nil {
		columns = r.fields
	}
	e := wholeRow(columns)
	for i, c := range columns {
		if c.table == r.rowOf {
			e.Type.Fields[i].Column = c.id
		}
	}
	e.Type = types.NewRow(r.rowOf, e.Type.Fields)
	if r.present == nil {
		return e
	}
	return &expr{Op: exec.Case, Type: e.Type, Args: []*expr{boolean(exec.IsNull, r.present()), constant(e.Type, types.Null), e}}
}

// keepFields records the relation's columns as the fields of its rows, before anything renames them.
func (r *relation) keepFields() {
	for _, c := range r.columns {
		r.fields = append(r.fields, new(*c))
	}
}

// namedRelation returns the relation whose whole row an expression is, or nil.
func (s site) namedRelation(n *pg.Node) *relation {
	ref := n.GetColumnRef()
	switch {
	case isStar(ref) && len(ref.Fields) > 1:
		return s.qualifier(ref)
	case ref == nil || isStar(ref) || len(ref.Fields) > 1 || s.findColumn(ref) != nil:
		return nil
	}
	r := s.relation("", Strings(ref.Fields)[0])
	s.spellRowName(ref, r)
	return r
}

// recordToTakeApart binds an expression whose fields are about to be named. A relation's are its columns.
func (s site) recordToTakeApart(n *pg.Node) *expr {
	if r := s.namedRelation(n); r != nil && r.fields != nil {
		return wholeRow(r.columns)
	}
	e := s.expr(n)
	if row := n.GetRowExpr(); row != nil {
		return s.beforeCollating(e, row)
	}
	return e
}

func wholeRow(columns []*column) *expr {
	e := &expr{Op: exec.List}
	var fields []types.Field
	for _, c := range columns {
		e.Args = append(e.Args, c.ref())
		fields = append(fields, types.Field{Name: c.name, Type: c.typ, Domain: c.domain, Collation: c.collation.Implicit()})
	}
	e.Type = types.NewRecord(fields)
	return e
}

// tableRelation returns a relation that shows a table's columns in the given slots.
func (b *builder) tableRelation(table *catalog.Table, slots []slot) *relation {
	r := &relation{name: table.Name, table: table, rowOf: table.ID}
	if schema := catalog.Get[*catalog.Schema](b.Scope.Snapshot, table.Parent); schema != nil {
		r.schema = schema.Name
	}
	for i, c := range table.Columns {
		r.columns = append(r.columns, &column{name: c.Name, qualifier: r.name, typ: c.Type, slot: slots[i], table: table.ID, id: c.ID})
		r.columns[i].domain = c.Domain
		r.columns[i].collation = c.Collation
		if table.Kind == catalog.Domain { // in PostgreSQL, the VALUE of a CHECK has the collation of the base type
			r.columns[i].collation = domainCollation(b.Scope, c.Domain)
		}
	}
	return r
}

// alias renames a relation and its first columns. It copies the columns, which may belong to others.
func (b *builder) alias(r *relation, alias *pg.Alias) *relation {
	names := Strings(alias.GetColnames())
	if alias != nil {
		r.name = alias.Aliasname
		r.schema = ""
	}
	if len(names) > len(r.columns) {
		b.fail(nowhere, sqlerr.InvalidColumnReference, "table %q has %d columns available but %d columns specified", r.name, len(r.columns), len(names))
	}
	r.columns = slices.Clone(r.columns)
	for i, c := range r.columns {
		renamed := *c
		renamed.qualifier = r.name
		if i < len(names) {
			renamed.name = names[i]
		}
		r.columns[i] = &renamed
	}
	return r
}

// takesOneRow reports whether PostgreSQL could call a routine as if it were a column of its argument.
func (s site) takesOneRow(r *catalog.Routine) bool {
	return len(r.Inputs()) == 1 && s.Scope.TypeOf(r.Inputs()[0]).Is(types.Record)
}
