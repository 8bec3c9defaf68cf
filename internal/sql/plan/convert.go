package plan

import (
	"cmp"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/datetime"
)

// relabel returns e as another type that holds its values in the same way.
func relabel(e *expr, t *types.Type) *expr {
	switch {
	case e.Type == t:
		return e
	case e.Op == exec.Column || e.Op == exec.Param || e.Op == exec.Const:
		copied := *e
		copied.Type = t
		copied.Domain = 0
		copied.Collation = collationOf(e)
		return &copied
	}
	return &expr{Op: exec.Convert, Type: t, Args: []*expr{e}}
}

// convert returns e as another type, or nil if there is no such cast. This is where literals and
// parameters get their types.
func (b *builder) convert(e *expr, to *types.Type, context types.Coercion, location int32) *expr {
	b.refuse(holdsRowKey(e.Type) != holdsRowKey(to), rowKeyMisuse)
	if e.Op == exec.Param && e.Type == types.Unknown {
		e = b.latest(e)
		if e.Type == types.Unknown {
			b.Params[e.Slot] = to.Base()
			e = relabel(e, to.Base())
		}
	}
	if context == types.Implicit {
		b.spellCast(e, to)
	}
	if e.Type == to || (to == types.Record || to == types.Record.Array()) && e.Type.Is(to) {
		return e
	} else if to.Composite != 0 && e.Type.Is(to) && e.Type.Composite != to.Composite {
		return b.asComposite(e, to, context, location)
	} else if to.RowOf != 0 && e.Op == exec.List && e.Type.Is(to) && e.Type.RowOf == 0 {
		return b.asRow(e.Args, to, max(context, types.Assignment), location)
	} else if to.Composite == 0 && e.Type.Is(to) {
		b.refuse(!canShow(to, e), "mixing records whose fields have unlike names or types")
	}
	cast, ok := types.FindCast(e.Type, to, context)
	if !ok {
		return nil
	}
	if cast.Convert == nil {
		return relabel(e, to)
	}
	if cast.Stable && e.Type != types.Unknown && cmp.Or(e.Type.Elem, e.Type).Category == types.CategoryString {
		b.readPresent() // the text may be "today", or name a table
	}
	converted := &expr{Op: exec.Convert, Type: to, Cast: cast, Args: []*expr{e}}
	if e.Op != exec.Const || e.Type != types.Unknown {
		return b.fold(converted)
	}
	// Bad input is an error at once, but a value that is merely too long only if it is used.
	checked := to.Base()
	if checked == types.Interval { // whose modifier says what a bare number means
		checked = to
	}
	v, err := b.parseLiteral(checked, e.Value.Str())
	b.env.Memory.ReleaseScratch()
	if !e.Value.IsNull() {
		b.check(location, err)
		b.spellLiteral(e, checked, v)
	}
	if _, names := namingTypes[to]; names && b.foldsNames && !e.Value.IsNull() {
		return constant(to, v)
	} else if cast.Stable && !e.Value.IsNull() {
		b.plan.ReadsLiterals = true
		return &expr{Op: exec.Once, Slot: slot(b.newCache()), Type: to, Args: []*expr{converted}}
	}
	return b.fold(converted)
}

// canShow is types.Type.CanShow, for an expression. A NULL in a ROW(...) has the type text, and yet fits any field.
func canShow(t *types.Type, e *expr) bool {
	if e.Op != exec.List || len(e.Args) != len(e.Type.Fields) || !t.Is(types.Record) {
		return t.CanShow(e.Type)
	}
	for i, field := range e.Args {
		isNull := field.Op == exec.Const && field.Value.IsNull()
		if !isNull && !t.CanShowField(i, e.Type.Fields[i]) {
			return false
		}
	}
	return true
}

// parseLiteral reads a literal while planning. Sessions with any DateStyle share a plan, and read its dates again when
// they run it. So a date is refused here only if no order of its parts makes sense.
func (b *builder) parseLiteral(t *types.Type, text string) (types.Value, error) {
	v, err := t.Parse(b.env, text)
	if err == nil || b.speller != nil {
		return v, err
	}
	for _, order := range []datetime.DateOrder{datetime.DayFirst, datetime.YearFirst} {
		env := *b.env
		env.DateOrder = order
		if v, otherErr := t.Parse(&env, text); otherErr == nil {
			return v, nil
		}
	}
	return v, err
}

// fold computes an expression of constants now, unless that fails: it may be in a branch that is never taken.
func (b *builder) fold(e *expr) *expr {
	if b.enumsSpelled != nil {
		*b.enumsSpelled = append(*b.enumsSpelled, spelledEnums(e)...)
	}
	if e.Op == exec.Call && (e.Func.Volatility != builtin.Immutable || e.Func.Eval == nil) || e.Cast.Stable && !e.Args[0].Value.IsNull() ||
		slices.ContainsFunc(e.Args, func(arg *expr) bool { return arg.Op != exec.Const }) {
		return e
	}
	const maxKept = 64 << 10 // since plans are cached
	v, err := e.EvalAlone(b.env)
	if err != nil || v.Size() > maxKept && e.Op == exec.Call || exprversion.HasChanged() && b.dependsOnRules(e, v) {
		return e
	}
	b.spend(v.Size())
	folded := constant(e.Type, v)
	folded.Collation = collationOf(e)
	return folded
}

// known makes text of what has no type.
func (b *builder) known(e *expr) *expr {
	if e.Type != types.Unknown {
		return e
	} else if e.Op == exec.Param && b.Params[e.Slot] != types.Unknown {
		return b.latest(e)
	}
	return b.passLiteral(e, b.implicit(e, types.Text, ""))
}

func (b *builder) implicit(e *expr, to *types.Type, construct string) *expr {
	converted := b.convert(e, to, types.Implicit, nowhere)
	if converted == nil && e.Op == exec.Param {
		b.fail(nowhere, sqlerr.AmbiguousParameter, "inconsistent types deduced for parameter $%d", e.Slot+1)
	} else if converted == nil {
		b.fail(nowhere, sqlerr.CannotCoerce, "%s could not convert type %s to %s", construct, e.Type.Plain(), to.Plain())
	}
	return converted
}

func (b *builder) explicit(e *expr, to *types.Type, location int32) *expr {
	converted := b.convert(e, to, types.Explicit, location)
	if converted == nil {
		b.fail(location, sqlerr.CannotCoerce, "cannot cast type %s to %s", e.Type.Plain(), to.Plain())
	}
	return converted
}

// argument converts what a construct such as WHERE or LIMIT is given.
func (b *builder) argument(e *expr, to *types.Type, construct string) *expr {
	converted := b.convert(e, to, types.Assignment, nowhere)
	if converted == nil {
		b.fail(nowhere, sqlerr.DatatypeMismatch, "argument of %s must be type %s, not type %s", construct, to.Plain(), e.Type.Plain())
	}
	return converted
}

// assign converts a value for a column.
func (b *builder) assign(e *expr, to *types.Type, columnName string, location int32) *expr {
	converted := b.convert(e, to, types.Assignment, location)
	if converted == nil {
		b.check(location, sqlerr.New(sqlerr.DatatypeMismatch, "column %q is of type %s but expression is of type %s", columnName, to.Plain(), e.Type.Plain()).
			WithHint("You will need to rewrite or cast the expression."))
	}
	return converted
}

// common returns the type of a construct's branches, with its modifier if all have the same.
func (b *builder) common(construct string, branches ...*types.Type) *types.Type {
	t, err := types.Common(construct, branches...)
	b.check(nowhere, err)
	if cmp.Or(t.Elem, t).Fields != nil {
		return t
	} else if !slices.ContainsFunc(branches, func(o *types.Type) bool { return !o.Is(t) || o.Mod != branches[0].Mod }) {
		return branches[0]
	}
	return t.Base()
}

// unify converts branches to their common type.
func (b *builder) unify(construct string, branches ...*expr) ([]*expr, *types.Type) {
	t := b.common(construct, typesOf(branches)...)
	converted := make([]*expr, len(branches))
	for i, e := range branches {
		converted[i] = b.implicit(e, t, construct)
	}
	return converted, t
}

func typesOf(exprs []*expr) []*types.Type {
	list := make([]*types.Type, len(exprs))
	for i, e := range exprs {
		list[i] = e.Type
	}
	return list
}

func (s site) typeCast(n *pg.TypeCast) *expr {
	t, oid := s.namedType(n.TypeName)
	value, operand := s.castTo(n.Arg, t, n.Location)
	if operand != nil {
		s.inferDomain(operand, oid)
	}
	if operand != nil && t.Collation() != types.NoCollation && operand.Domain == s.Scope.IfDomain(oid) {
		s.idleCasts[n] = operand.Type == types.Unknown && t.Mod < 0 || operand.Type.Is(t) && (t.Mod < 0 || t.Mod == operand.Type.Mod)
	}
	collation := s.castCollation(value, oid)
	if clause := n.Arg.GetCollateClause(); clause != nil && collation != types.NoCollation { // which applies after the cast
		collation = NamedCollation(clause)
	}
	return collated(s.declaredAs(s.newRowOf(value, oid), oid), collation)
}

// TypeAndOID is Type, with the OID of what is named. For a domain or a table, that is not the OID of its values' type.
func TypeAndOID(o Options, name *pg.TypeName) (t *types.Type, oid types.OID, err error) {
	_, err = build(o, func(b *builder) bool { t, oid = b.namedType(name); return true })
	return t, oid, err
}

// Type resolves the name of a type.
func Type(o Options, name *pg.TypeName) (*types.Type, error) {
	return build(o, func(b *builder) *types.Type { return b.typeName(name) })
}

// missingTypes are PostgreSQL's own that we lack.
var missingTypes = []string{"money", "macaddr", "macaddr8", "xml", "timetz", "point", "line", "lseg", "box",
	"path", "polygon", "circle", "tsvector", "tsquery", "int4range", "int8range", "numrange", "tsrange", "tstzrange", "daterange", "tid",
	"anyrange", "anymultirange", "anycompatiblerange", "anycompatiblemultirange", "anycompatiblenonarray", "internal",
	"int4multirange", "int8multirange", "nummultirange", "tsmultirange", "tstzmultirange", "datemultirange", "cid",
	"regconfig", "regdictionary", "regoper", "regoperator", "regcollation", "pg_snapshot", "txid_snapshot", "event_trigger"}

func (b *builder) typeName(n *pg.TypeName) *types.Type {
	t, _ := b.namedType(n)
	return t
}

// namesColumn reports whether a type is written as table.column%TYPE.
func namesColumn(n *pg.TypeName) bool { return n.PctType && len(n.Names) > 1 }

func (b *builder) modelColumn(n *pg.TypeName) *catalog.Column {
	names := Strings(n.Names)
	last := len(names) - 1
	table, err := b.Scope.FindTable(b.split(names[:last], n.Location))
	b.check(n.Location, err)
	return table.Columns[b.ordinal(table, &pg.ResTarget{Name: names[last], Location: n.Location})]
}

func (b *builder) namedType(n *pg.TypeName) (t *types.Type, oid types.OID) {
	names := Strings(n.Names)
	if namesColumn(n) {
		c := b.modelColumn(n)
		return c.Type, c.DeclaredType()
	}
	schema, name := b.split(names, n.Location)
	if schema == "pg_catalog" || schema == "" && !b.Scope.HidesBuiltInType(name) {
		t = types.ByName(name)
	}
	if t != nil {
		oid = t.OID
		if b.respelling() && schema == "" {
			b.spellBuiltInType(&n.Names, name)
		}
	} else if object := b.Scope.FindType(schema, name); object != nil {
		oid = object.Header().ID
		t = b.Scope.Type(oid)
		if b.respelling() {
			b.noteBinding(BoundType, oid)
			b.spellUserType(&n.Names, oid)
		}
		if table, ok := object.(*catalog.Table); ok && n.Typmods != nil {
			b.fail(n.Location, sqlerr.SyntaxError, "type modifier is not allowed for type %q", name)
		} else if ok && n.ArrayBounds != nil {
			b.refuse(table.Kind != catalog.Composite, "an array of a domain, or of a table's rows,")
			return t.Array(), oid + 1
		}
	} else {
		b.refuse(schema == "information_schema", "a domain of information_schema")
		b.refuse((schema == "" || schema == "pg_catalog") && slices.Contains(missingTypes, name), "the type "+name)
		b.fail(n.Location, sqlerr.UndefinedObject, "type %q does not exist", catalog.Qualified(schema, name))
	}
	if n.Typmods != nil {
		var modifiers []int32
		for _, m := range n.Typmods {
			number, err := strconv.ParseInt(m.GetAConst().GetSval().GetSval(), 10, 32)
			if i := m.GetAConst().GetIval(); i != nil {
				number = int64(i.Ival)
			} else if err != nil {
				b.fail(n.Location, sqlerr.SyntaxError, "type modifiers must be simple constants or identifiers")
			}
			modifiers = append(modifiers, int32(number))
		}
		var err error
		t, err = t.WithModifiers(modifiers)
		b.check(n.Location, err)
	}
	if n.ArrayBounds != nil {
		return b.arrayOf(t), t.Array().OID
	}
	return t, oid
}

// dependsOnRules reports whether an expression of constants has another value by the rules that are not in force. It must
// then stay as it is, since an index and the routines that it calls may be evaluated by those.
func (b *builder) dependsOnRules(e *expr, v types.Value) bool {
	other := exprversion.Former
	if b.env.Rules == other {
		other = exprversion.Latest
	}
	defer b.env.PinRules(other)()
	w, err := e.EvalAlone(b.env)
	return err != nil || v.IsNull() != w.IsNull() || !v.IsNull() && !sameText(constant(e.Type, v), constant(e.Type, w))
}
