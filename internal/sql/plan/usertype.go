package plan

import (
	"cmp"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// A value of a domain is one of its base type, that was checked when it was stored or cast. One of a table's or
// a composite type is a record, and the type of the latter says which composite type it is.

// domainChecks compiles the constraints of the domains in a type, over a value in a slot.
func (b *builder) domainChecks(oid types.OID, at slot) []exec.Check {
	if !b.Scope.HasDomain(oid) {
		return nil
	}
	domain := b.Scope.Domain(oid)
	if domain == nil {
		return b.partChecks(slotExpr(at, b.Scope.Type(oid)))
	}
	value := domain.Columns[0]
	checks := b.domainChecks(value.DeclaredType(), at)
	if value.NotNull {
		notNull := not(boolean(exec.IsNull, slotExpr(at, value.Type)))
		checks = slices.Insert(checks, 0, exec.Check{Def: new(catalog.Check), Domain: domain, Expr: notNull})
	}
	byName := func(a, b *catalog.Check) int { return cmp.Compare(a.Name, b.Name) }
	for _, def := range slices.SortedFunc(slices.Values(domain.Checks), byName) {
		condition := b.argument(b.tableExpr(domain, []slot{at}, def.Expr), types.Bool, "CHECK")
		checks = append(checks, exec.Check{Def: def, Domain: domain, Expr: condition})
	}
	return checks
}

// partChecks is domainChecks for the fields of a composite value, or for the elements of an array of those.
func (b *builder) partChecks(whole *expr) (checks []exec.Check) {
	if t := whole.Type.Elem; t != nil {
		element := b.newSlot()
		for _, check := range b.domainChecks(t.Composite, element) {
			check.Expr = not(&expr{Op: exec.Any, Type: types.Bool, Slot: element, Args: []*expr{whole, not(check.Expr)}})
			checks = append(checks, check)
		}
		return checks
	}
	return b.fieldChecks(whole)
}

// fieldChecks is domainChecks for the fields of any row.
func (b *builder) fieldChecks(whole *expr) (checks []exec.Check) {
	for i, f := range whole.Type.Fields {
		field := b.newSlot()
		own := b.domainChecks(cmp.Or(f.Domain, f.Type.Declared()), field)
		if f.Domain == 0 && f.Type.Composite == 0 {
			own = b.fieldChecks(slotExpr(field, f.Type))
		}
		for _, check := range own {
			holds := &expr{Op: exec.Let, Slot: field, Type: types.Bool, Args: []*expr{fieldOf(whole, i), check.Expr}}
			check.Expr = boolean(exec.Case, not(boolean(exec.IsNull, whole)), holds, constant(types.Bool, types.Null))
			checks = append(checks, check)
		}
	}
	return checks
}

// constrained returns an expression that fails where e is outside a domain of a type.
func (b *builder) constrained(e *expr, oid types.OID) *expr {
	if !b.Scope.HasDomain(oid) {
		return e
	}
	value := standIn(b.newSlot(), e)
	return b.checkedAs(e, value, b.domainChecks(oid, value.Slot))
}

// newRowOf is constrained for a value that a cast or a function has just made. It may be a row of any kind, and the
// OID may be 0.
func (b *builder) newRowOf(e *expr, oid types.OID) *expr {
	if b.Scope.HasDomain(oid) || !HasDomain(b.Scope, e.Type) {
		return b.constrained(e, oid)
	}
	value := slotExpr(b.newSlot(), e.Type)
	return b.checkedAs(e, value, b.partChecks(value))
}

// HasDomain reports whether a type has a field that is of a domain, at any depth.
func HasDomain(in catalog.Scope, t *types.Type) bool {
	return in.HasDomain(t.Composite) ||
		slices.ContainsFunc(t.Fields, func(f types.Field) bool { return f.Domain != 0 || HasDomain(in, f.Type) })
}

// checkedAs returns e, or fails unless some checks hold. Those find e in the slot of value.
func (b *builder) checkedAs(e, value *expr, checks []exec.Check) *expr {
	if b.omitsCastChecks {
		return e
	}
	b.castChecks = append(b.castChecks, checks...)
	choice := &expr{Op: exec.Case, Type: e.Type}
	for _, check := range checks {
		f := &builtin.Func{Name: check.Domain.Name, Result: e.Type}
		f.Eval = func(*types.Env, []types.Value) (types.Value, error) { return types.Null, check.OutsideDomain() }
		refusal := &expr{Op: exec.Call, Func: f, Type: e.Type, Domain: check.Domain.ID}
		choice.Args = append(choice.Args, not(check.Expr), refusal)
	}
	if choice.Args == nil {
		return e
	}
	choice.Collation = value.Collation
	choice.Args = append(choice.Args, value)
	return &expr{Op: exec.Let, Slot: value.Slot, Type: e.Type, Args: []*expr{e, choice}}
}

// declaredAs returns e as a value of the type that a cast or a routine names, which may be a domain.
func (b *builder) declaredAs(e *expr, oid types.OID) *expr {
	return inDomain(e, b.Scope.IfDomain(oid))
}

// inDomain returns e as a value of a domain, or of none. It checks nothing.
func inDomain(e *expr, domain catalog.ID) *expr {
	if e.Domain == domain {
		return e
	}
	declared := *e
	declared.Domain = domain
	return &declared
}

// inferDomain notes that e is wanted as a type, which may be a domain. A parameter that had no type is then of that
// domain, as in PostgreSQL, and is read with its modifier: one that is too long is refused, where a cast would cut it,
// and all of its uses see it rounded. The first use decides.
func (b *builder) inferDomain(e *expr, oid types.OID) {
	if e.Op != exec.Param || e.Type != types.Unknown && b.firstReturned[e.Slot] != e {
		return
	} else if b.Scope.IfDomain(oid) == 0 || b.paramsReadAs[e.Slot] != nil {
		return
	}
	if t := b.Scope.Type(oid); t.Mod >= 0 {
		b.paramsReadAs[e.Slot] = t
	}
}

// buildTypingRows is build for a statement whose parameters may have no types. A parameter is read by the type of the
// place where it ends up, but ROW(...) must take it for text before that place is known. So if such a parameter has
// ended up in a field, the statement is bound again with the field's type declared for it. Each round types at least
// one more parameter, so the rounds end.
func buildTypingRows(o Options, bind func(b *builder) *exec.Plan) (*exec.Plan, error) {
	fields := map[slot]types.Field{}
	for {
		var late map[slot]types.Field
		p, err := build(o, func(b *builder) *exec.Plan {
			late = b.lateFields
			for param, field := range fields {
				b.declareAs(param, field)
			}
			return bind(b)
		})
		if len(late) == 0 {
			return p, err
		}
		maps.Copy(fields, late)
	}
}

// declareAs gives a parameter the type of a field, and the modifier of the field's domain.
func (b *builder) declareAs(param slot, field types.Field) {
	for len(b.Params) <= int(param) {
		b.Params = append(b.Params, nil)
	}
	b.inferDomain(&expr{Op: exec.Param, Slot: param, Type: types.Unknown}, field.Domain)
	b.Params[param] = field.Type.Base()
}

// returningFirst binds an UPDATE's RETURNING, after its SET. PostgreSQL analyses them in the other order, so for inferDomain
// a use in RETURNING is the first, unless the parameter had a type before SET.
func (b *builder) returningFirst(beforeSet []*types.Type, bind func() *query) *query {
	b.firstReturned = map[slot]*expr{}
	defer func() { b.firstReturned = nil }()
	for i := range b.Params {
		if i >= len(beforeSet) || beforeSet[i] == nil || beforeSet[i] == types.Unknown {
			b.firstReturned[slot(i)] = nil
		}
	}
	return bind()
}

// commonDomain returns the domain that all of a construct's branches are of, or 0.
func commonDomain(branches ...*expr) catalog.ID {
	if slices.ContainsFunc(branches, func(e *expr) bool { return e.Domain != branches[0].Domain }) {
		return 0
	}
	return branches[0].Domain
}

// An array here does not know the domain of its elements. PostgreSQL's does, which matters to a cast that would change
// an element's collation, and to a function that is overloaded on the domain. So a statement notes the domains that it
// puts in arrays, and refuses those two uses of a value that may have come out of one.

// noteArrayOf notes that an array is made of some values. It keeps the lowest collation that those of a domain have.
func (b *builder) noteArrayOf(elements ...*expr) {
	for _, e := range elements {
		if e.Domain == 0 || e.Type.Elem != nil {
			continue
		}
		collation := collationOf(e).Implicit()
		if lowest, ok := b.arrayed[e.Domain]; !ok || collation < lowest {
			b.arrayed[e.Domain] = collation
		}
	}
}

// mayHaveLost reports whether PostgreSQL may have a value be of a domain, though we have it be of none.
func (b *builder) mayHaveLost(e *expr, domain catalog.ID) bool {
	_, arrayed := b.arrayed[domain]
	return arrayed && e.Domain == 0 && e.Op != exec.Const && e.Op != exec.Param && e.Op != exec.Convert
}

// InDomain plans a query that fails if a value is outside a domain: the one with an OID, or that of a field.
func InDomain(in catalog.Scope, oid types.OID, t *types.Type, v types.Value) (*exec.Plan, error) {
	return build(Options{Scope: in}, func(b *builder) *exec.Plan {
		p := &exec.Project{Input: exec.OneEmptyRow}
		checked := b.projected(p, b.newRowOf(constant(t, v), oid))
		return b.finish(&query{root: p, outputs: []*column{checked}})
	})
}

// asComposite converts a record to a composite type, or an array of records to an array of that, field by field.
func (b *builder) asComposite(e *expr, to *types.Type, context types.Coercion, location int32) *expr {
	if to.Elem == nil {
		if e.Type.Composite != 0 && context != types.Explicit || len(e.Type.Fields) != len(to.Fields) {
			return nil
		}
		return b.constrained(b.asType(e, to, max(context, types.Assignment), location), to.Composite)
	}
	if e.Op != exec.List {
		fits := func(from, to types.Field) bool {
			return from.Type.Declared() == to.Type.Declared() && (to.Type.Mod < 0 || to.Type.Mod == from.Type.Mod)
		}
		b.refuse(!slices.EqualFunc(e.Type.Elem.Fields, to.Elem.Fields, fits),
			"converting an array of records to another type of record")
		return b.constrained(relabel(e, to), to.Composite)
	}
	array := &expr{Op: exec.List, Type: to}
	for _, element := range e.Args {
		array.Args = append(array.Args, b.implicit(element, to.Elem, "ARRAY"))
	}
	return array
}

// asType is convert for a type that the user has named, and so may be that of a row. It does not return nil.
func (b *builder) asType(e *expr, to *types.Type, context types.Coercion, location int32) *expr {
	switch element := cmp.Or(to.Elem, to); {
	case element.Fields == nil, e.Type == types.Unknown, e.Type.Category == types.CategoryString:
	case to.Composite != 0 && (to.Elem != nil || e.Type.Composite == to.Composite):
	case to.Elem != nil:
		b.refuse(e.Type.Is(to) && !sameShape(e.Type.Elem, element), "converting an array of records to another type of record")
	case e.Op == exec.List && e.Type.Fields != nil:
		return b.asRow(e.Args, to, context, location)
	case len(e.Type.Fields) == len(to.Fields):
		return b.reuse(e, func(record *expr) *expr {
			row := b.asRow(fieldsOf(record), to, context, location)
			return &expr{Op: exec.Case, Type: to, Args: []*expr{boolean(exec.IsNull, record), constant(to, types.Null), row}}
		})
	default:
		b.fail(location, sqlerr.CannotCoerce, "cannot cast type %s to a row of %d columns", e.Type.Plain(), len(to.Fields))
	}
	converted := b.convert(e, to, context, location)
	if converted == nil {
		b.fail(location, sqlerr.CannotCoerce, "cannot cast type %s to %s", e.Type.Plain(), to.Plain())
	}
	return converted
}

func (b *builder) asRow(items []*expr, to *types.Type, context types.Coercion, location int32) *expr {
	if len(items) != len(to.Fields) {
		b.fail(location, sqlerr.CannotCoerce, "cannot cast a row of %d columns to one of %d", len(items), len(to.Fields))
	}
	row := &expr{Op: exec.List, Type: to}
	for i, field := range to.Fields {
		item := items[i]
		// ROW() has taken a literal or a parameter of no type for text.
		if item.Op == exec.Const && item.Type == types.Text {
			item = b.passLiteral(item, relabel(item, types.Unknown))
		} else if item.Op == exec.Param && item.Type == types.Text {
			if _, noted := b.lateFields[item.Slot]; b.takenForText[item] && !noted {
				b.lateFields[item.Slot] = field
			}
			item = b.asType(item, field.Type.Base(), types.Explicit, location)
		}
		b.inferDomain(item, field.Domain)
		row.Args = append(row.Args, b.asType(item, field.Type, context, location))
	}
	return row
}

// castTo binds an expression that is cast to a type, which then says what ROW(...) and ARRAY[...] hold. For any other
// expression, it also returns what it was before the cast.
func (s site) castTo(n *pg.Node, t *types.Type, location int32) (value, operand *expr) {
	if array := n.GetAArrayExpr(); array != nil && t.Elem != nil {
		return s.array(array, t), nil
	} else if row := n.GetRowExpr(); row != nil && t.Fields != nil {
		return s.asRow(s.rowItems(row), t, types.Explicit, location), nil
	} else if c := n.GetAConst(); c != nil {
		location = c.Location
	}
	operand = s.expr(n)
	return s.asType(operand, t, types.Explicit, location), operand
}

func sameShape(a, b *types.Type) bool {
	return slices.EqualFunc(a.Fields, b.Fields, func(x, y types.Field) bool { return x.Type.Is(y.Type) })
}
