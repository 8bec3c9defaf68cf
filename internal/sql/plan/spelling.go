package plan

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/types"
)

// The catalog keeps defaults, constraints, index expressions and views as text, and that text must mean one
// thing for ever. But '2030-01-01' is another instant in each time zone, 'now' in each transaction, and a name
// depends on the search path and on renames. So the text is bound where it is known to be right, and each such
// part is spelled anew for where it will be read:
//
//	at >= '2030-01-01' AND kind <> 'fee'::kind   ->   at >= '2030-01-01 05:00:00+00' AND kind <> 'fee'::app.kind

// Respelling says where a definition means the right thing, and where it is to mean the same.
type Respelling struct {
	From, To catalog.Scope
	Env      *types.Env // for the time and the zone; may be nil

	// ToShow leaves the schema out of a literal that names an object, if To finds the object without it. A definition
	// that is kept needs the schema, since such a literal is read when a statement runs, with that session's path.
	ToShow bool
	// ExpandStars has each * of a select list, a ROW or a VALUES replaced by the columns that it stands for.
	ExpandStars bool
	// Mentions is for a view that is to be shown.
	Mentions Mentions

	// ShowCasts has implicit casts written out, so that they stay when a column is given another type.
	ShowCasts bool
	// Meaning, if not nil, collects what the names stand for.
	Meaning *Meaning
}

// speller changes a syntax tree once the whole of it has been bound.
type speller struct {
	Respelling
	depth     int // of views, at which the tree is bound
	literals  map[*expr]*pg.String
	edits     []func()
	uncast    map[*expr]*pg.Node      // for ShowCasts, the syntax of each expression that has not been given one
	castCalls map[*pg.FuncCall]bool   // whose arguments are to be cast
	stars     map[*pg.Node][]*pg.Node // items of lists, and what is to replace them

	ofStatement bool // of a routine
}

// TableScope returns the scope in which the expressions of a table's definition are read.
func TableScope(in catalog.Scope, table *catalog.Table) catalog.Scope {
	in.Path = []string{catalog.Get[*catalog.Schema](in.Snapshot, table.Parent).Name, "public"}
	in.Temp = ""
	return in.Unchecked()
}

// ViewScope returns the scope in which a view's query is read.
func ViewScope(in catalog.Scope, view *catalog.ViewDef) catalog.Scope {
	in.Path = view.Path
	in.Temp = ""
	return in.Unchecked()
}

// Expr respells in place an expression over a table, as From has that. Unless as is nil, it is assigned to that type.
func (r Respelling) Expr(table *catalog.Table, n *pg.Node, as *types.Type) error {
	return r.respell(0, func(b *builder) {
		e := b.site(b.scopeOf(b.transition(table, &exec.Trigger{Old: b.newSlot(), New: b.newSlot()}), b.tableRelation(table, b.newSlots(len(table.Columns)))), "this expression").expr(n)
		if as != nil {
			b.convert(e, as, types.Assignment, nowhere)
		}
	})
}

// View respells in place a view's query, but not the names of the relations in it.
func (r Respelling) View(def *catalog.ViewDef, query *pg.Node) error {
	return r.respell(1, func(b *builder) {
		b.view = def
		b.statement(query, &scope{nested: true})
		b.speller.edits = append(b.speller.edits, func() { b.speller.replaceStars(query) })
	})
}

// Statement respells in place a statement of a routine, whose variables are in o.
func (r Respelling) Statement(o Options, n *pg.Node) error {
	return r.respell(0, func(b *builder) {
		o.Scope = b.Scope
		b.Options = o
		b.speller.ofStatement = true
		shareSources(n)
		b.statement(n, b.outermost())
		b.speller.edits = append(b.speller.edits, func() { b.speller.replaceStars(n) })
	})
}

// shareSources gives the columns of each SET (a, b) = ... one tree as their source, so that it is respelled for all.
func shareSources(statement *pg.Node) {
	var source *pg.Node
	parse.Each(statement, func(ref *pg.MultiAssignRef) {
		if ref.Colno == 1 {
			source = ref.Source
		}
		ref.Source = source
	})
}

func (r Respelling) respell(depth int, bind func(*builder)) error {
	s := &speller{Respelling: r, depth: depth, literals: map[*expr]*pg.String{}, stars: map[*pg.Node][]*pg.Node{}}
	s.uncast = map[*expr]*pg.Node{}
	s.castCalls = map[*pg.FuncCall]bool{}
	_, err := build(Options{Scope: r.From}, func(b *builder) bool {
		b.speller = s
		b.viewDepth = depth
		if r.Env != nil {
			b.env.Zone = r.Env.Zone
			b.env.DateOrder = r.Env.DateOrder
			b.env.TxnTime = r.Env.TxnTime
		}
		bind(b)
		return true
	})
	for _, edit := range s.edits {
		edit()
	}
	return err
}

func (b *builder) respelling() bool { return b.speller != nil && b.speller.depth == b.viewDepth }

// namingTypes are the types whose literals are the names of objects.
var namingTypes = map[*types.Type]BindingKind{
	types.RegClass: BoundRelation, types.RegType: BoundType, types.RegProc: BoundRoutine,
	types.RegProcedure: BoundRoutine,
}

// passLiteral notes that a constant has been made of another, which may be a quoted literal. It returns the new one.
func (b *builder) passLiteral(from, to *expr) *expr {
	if b.speller != nil && b.speller.literals[from] != nil {
		b.speller.literals[to] = b.speller.literals[from]
	}
	return to
}

// spellLiteral notes that a quoted literal has been read as a value of a type.
func (b *builder) spellLiteral(e *expr, t *types.Type, v types.Value) {
	if !b.respelling() || b.speller.literals[e] == nil {
		return
	}
	element := t
	to := b.speller.To
	if t.Elem != nil {
		element = t.Elem
	}
	if !b.speller.ToShow {
		to.Path = nil
		to.Temp = ""
	}
	if element.Category == types.CategoryEnum || t.Composite != 0 || t.RowOf != 0 {
		t = to.Type(cmp.Or(t.RowOf, t.Declared()))
	} else if kind, ok := namingTypes[element]; ok {
		oids := []types.Value{v}
		if t.Elem != nil {
			oids = v.List()
		}
		for _, oid := range oids {
			b.noteBinding(kind, catalog.ID(oid.Int()))
		}
	} else if element.Category != types.CategoryDateTime && element != types.RegNamespace {
		return
	}
	text := t.Format(&types.Env{Names: to}, v)
	literal := b.speller.literals[e]
	b.speller.edits = append(b.speller.edits, func() { literal.Sval = text })
}

// noteSyntax remembers what an expression was bound from, for spellCast.
func (b *builder) noteSyntax(e *expr, n *pg.Node) {
	if b.respelling() && b.speller.ShowCasts && b.definitionDepth == 0 {
		b.speller.uncast[e] = n
	}
}

// spellCast notes that an expression has been cast implicitly. PostgreSQL needs no cast between two kinds of integer,
// of float or of date, as it has operators for each pair.
func (b *builder) spellCast(e *expr, to *types.Type) {
	if b.speller == nil || b.speller.uncast[e] == nil {
		return
	}
	from := e.Type
	if e.Domain != 0 {
		from = types.Unknown
	}
	needless := from.Is(to) || from.IsInteger() && to.IsInteger() ||
		from.Kind == types.KindFloat && to.Kind == types.KindFloat ||
		from.Category == types.CategoryDateTime && to.Category == types.CategoryDateTime
	if needless || types.ByOID(to.Declared()) == nil || cmp.Or(to.Elem, to).Category == types.CategoryPseudo {
		return
	}
	n := b.speller.uncast[e]
	delete(b.speller.uncast, e)
	b.writeCast(n, to.Declared())
}

// keepName is called once an expression has been bound that gives its name to a column or a relation. If it will be
// respelled with the new name of a function or a type, that is given its present name as an alias.
func (b *builder) keepName(n *pg.Node, alias func(string)) {
	if !b.respelling() {
		return
	}
	name := ColumnName(n)
	b.speller.edits = append(b.speller.edits, func() {
		if ColumnName(n) != name {
			alias(name)
		}
	})
}
