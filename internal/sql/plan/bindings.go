package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// Binding is an object that a definition needs.
type Binding struct {
	Kind BindingKind
	ID   catalog.ID
	// Indirect says that the text does not name it: a domain's CHECK or a parameter's default does.
	Indirect bool
}

// BindingKind says how an object is needed. A table and the type of its rows have one ID.
type BindingKind uint8

// The kinds of binding.
const (
	BoundRelation BindingKind = iota
	BoundType
	BoundRoutine
	BoundConstraint // a primary key, which lets a query group by it and show the table's other columns
	BoundExtension  // one of whose functions is called
)

// Meaning is what the names in a definition stand for, in the order in which they were bound.
type Meaning struct {
	Bindings []Binding
	columns  []boundColumn
}

// boundColumn is a column or a variable that a name stands for. If it is not stored, its table is 0.
type boundColumn struct {
	qualifier string
	computed  bool
	table     catalog.ID
	id        row.Column
	typ       types.OID
	modifier  int32
	domain    catalog.ID
}

// IsKeptBy reports whether each name stands for the same in a later meaning.
func (m Meaning) IsKeptBy(o Meaning) bool {
	return KeepsBindings(m.Bindings, o.Bindings) && slices.Equal(m.columns, o.columns)
}

// KeepsBindings reports whether each name in a definition still stands for what it did. Its text may have been given
// casts since, which name more types.
func KeepsBindings(was, is []Binding) bool {
	isIndirect := func(b Binding) bool { return b.Indirect } // another definition keeps those
	was = slices.DeleteFunc(slices.Clone(was), isIndirect)
	for _, b := range is {
		if len(was) > 0 && b == was[0] {
			was = was[1:]
		} else if !b.Indirect && b.Kind != BoundType {
			return false
		}
	}
	return len(was) == 0
}

// Bindings returns the routines, types and relations of the user's that the names in a table's expression stand for.
// It respells the expression in passing.
func Bindings(in catalog.Scope, table *catalog.Table, n *pg.Node, as *types.Type) ([]Binding, error) {
	var found Meaning
	in = TableScope(in, table)
	err := Respelling{From: in, To: in, Meaning: &found}.Expr(table, n, as)
	return found.Bindings, err
}

// ViewBindings is Bindings for a view's query, but for the relations that it reads.
func ViewBindings(in catalog.Scope, def *catalog.ViewDef, query *pg.Node) ([]Binding, error) {
	var found Meaning
	in = ViewScope(in, def)
	err := Respelling{From: in, To: in, Meaning: &found}.View(def, query)
	return found.Bindings, err
}

// ViewShape returns the relation in which a view's query now finds each column that it reads, and then the names and
// types of its own columns.
func ViewShape(in catalog.Scope, view *catalog.Table) ([]string, error) {
	return build(Options{Scope: in}, func(b *builder) (shape []string) {
		b.columnsFound = &shape
		for _, c := range b.viewQuery(view).outputs {
			shape = append(shape, c.name, c.typ.String())
		}
		return shape
	})
}

// notesMeaning reports whether the names that are being bound count for a Meaning. The constraints, defaults and indexes
// of a table are no part of a statement that writes it.
func (b *builder) notesMeaning() bool {
	return b.respelling() && b.speller.Meaning != nil && (!b.speller.ofStatement || b.definitionDepth == 0)
}

// noteBinding records what the definition that is being respelled needs.
func (b *builder) noteBinding(kind BindingKind, id catalog.ID) {
	if b.notesMeaning() {
		b.speller.Meaning.Bindings = append(b.speller.Meaning.Bindings, Binding{kind, id, b.definitionDepth > 0})
	}
}

// noteColumns records that the definition that is being respelled reads some columns.
func (b *builder) noteColumns(columns ...*column) {
	if b.columnsFound != nil && b.viewDepth == 1 {
		for _, c := range columns {
			*b.columnsFound = append(*b.columnsFound, c.qualifier)
		}
	}
	if !b.notesMeaning() {
		return
	}
	for _, c := range columns {
		bound := boundColumn{"", c.computed != nil, c.table, c.id, c.typ.Declared(), c.typ.Mod, c.domain}
		if c.table != 0 {
			bound.qualifier = c.qualifier // a table may be there twice
		}
		b.speller.Meaning.columns = append(b.speller.Meaning.columns, bound)
	}
}

// noteWritten is noteColumns for a column that it assigns to.
func (b *builder) noteWritten(c *catalog.Column) {
	b.noteColumns(&column{id: c.ID, typ: c.Type, domain: c.Domain})
}
