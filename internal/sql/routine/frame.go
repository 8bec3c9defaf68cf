package routine

import (
	"cmp"
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/plpgsql"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// frame is one call of a routine.
type frame struct {
	*compiled
	routine       *catalog.Routine
	session       Session
	caller, inner *exec.Context // memory is counted in the one, and statements run in the other

	// For each variable: its value, that value's type, and what it was declared as.
	values   []types.Value
	types    []*types.Type
	declared []declared
	typesOf  *catalog.Snapshot // the catalog that those types are of
	carried  map[int]given     // the variables that have followed a schema change since they were assigned
	sizes    []int
	found    int           // the variable FOUND
	trigger  *exec.Trigger // that has called it, or nil

	// What RETURN has given is converted once every block has been left, so that no handler catches that error.
	returned     types.Value
	returnedType *types.Type

	result      *types.Type
	results     []types.Value
	bytes       int // of results and variables
	rowCount    int64
	handling    *sqlerr.Error
	laps        int
	cursorLoops int // that are running
	runner      runner

	beganInMigration bool // its transaction had locked the catalog already
}

// declared is what a variable's values must be.
type declared struct {
	typeOID   types.OID       // which may be that of a domain
	loose     bool            // it takes the type of what it is given, as a record does
	collation types.Collation // of the column that it is like, if any
}

func newFrame(in catalog.Scope, r *catalog.Routine, body *compiled) *frame {
	f := &frame{compiled: body, routine: r, result: in.ResultOf(r), found: len(params(r)), declared: make([]declared, body.Variables),
		sizes: make([]int, body.Variables), values: make([]types.Value, body.Variables), types: slices.Repeat([]*types.Type{types.Text}, body.Variables)}
	for i, p := range params(r) {
		f.types[i], f.declared[i].typeOID = in.TypeOf(p), p.DeclaredType()
	}
	if r.Language != "sql" {
		f.types[f.found] = types.Bool
		f.setFound(false)
	}
	return f
}

// variableBytes is what a frame takes for each variable, whatever its value.
const variableBytes = 56

// hold counts memory until the call ends.
func (f *frame) hold(bytes int) error {
	f.bytes += bytes
	return f.caller.Grow(bytes)
}

func (f *frame) setFound(found bool) { f.values[f.found] = types.NewBool(found) }

// namedType is the type that a declaration has named in one scope.
type namedType struct {
	scope     catalog.Scope
	reads     *catalog.Reads // what was read of the catalog to find it
	typ       *types.Type
	oid       types.OID
	collation types.Collation
}

// typeNamedBy returns a declaration's type. It is looked up again only when the catalog or the search path has changed.
func (c *compiled) typeNamedBy(in catalog.Scope, d plpgsql.Declaration) (*namedType, error) {
	known := c.namedTypes[d.Index].Load()
	if known != nil && known.scope.Same(in.Snapshot) && known.scope.FindsSameNames(&in) {
		in.Reuse(known.reads)
		return known, nil
	}
	found := &namedType{scope: in}
	found.scope.Snapshot, found.reads = in.Record()
	var err error
	found.typ, found.oid, err = plan.TypeAndOID(plan.Options{Scope: found.scope}, d.Type)
	if err == nil {
		found.collation, err = plan.TypeCollation(plan.Options{Scope: found.scope}, d.Type)
	}
	in.Finish(found.reads)
	if err == nil {
		found.scope.Env = nil // other sessions will use it
		c.namedTypes[d.Index].Store(found)
	}
	return found, err
}

func (f *frame) declare(d plpgsql.Declaration) (err error) {
	i := d.Index
	in := f.session.Scope()
	f.follow(in.Snapshot)
	delete(f.carried, i)
	f.values[i] = types.Null
	if d.Like != nil {
		var field int
		f.declared[i] = f.declared[d.Like.Index]
		f.types[i], field, err = f.place(*d.Like)
		if err == nil && field >= 0 {
			model := f.types[d.Like.Index].Fields[field]
			f.declared[i] = declared{typeOID: model.Domain, collation: model.Collation}
		}
	} else {
		var named *namedType
		named, err = f.typeNamedBy(in, d)
		f.types[i] = named.typ
		f.declared[i] = declared{typeOID: named.oid, loose: named.typ == types.Record, collation: named.collation}
	}
	if err != nil {
		return f.session.UnlessStale(err)
	} else if d.Value == nil {
		return f.inDomain(types.Null, f.declared[i].typeOID)
	}
	return f.evaluateInto(plpgsql.Target{Variable: d.Variable}, d.Value)
}

// place returns the type of a variable or of its field, and that field's position or -1.
func (f *frame) place(t plpgsql.Target) (*types.Type, int, error) {
	whole := f.types[t.Index]
	if t.Field == "" {
		return whole, -1, nil
	} else if whole == types.Record {
		return nil, 0, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "record %q is not assigned yet", t.Name)
	}
	i := slices.IndexFunc(whole.Fields, func(field types.Field) bool { return field.Name == t.Field })
	if i < 0 {
		return nil, 0, sqlerr.New(sqlerr.UndefinedColumn, "record %q has no field %q", t.Name, t.Field)
	}
	return whole.Fields[i].Type, i, whole.Fields[i].CheckName()
}

func (f *frame) evaluateInto(t plpgsql.Target, q *plpgsql.Query) error {
	v, from, err := f.evaluate(q)
	if err != nil {
		return err
	}
	rowType := from
	if from.RowOf == 0 && from.Fields != nil && t.Field == "" && t.Subscript == nil && !f.declared[t.Index].loose {
		rowType = f.types[t.Index] // as for ROW(r.*)
	}
	was, err := f.givenBehind(q, v, rowType)
	if err == nil {
		err = f.assign(t, v, from)
	}
	if err == nil && was != nil && t.Field == "" && t.Subscript == nil && f.types[t.Index].RowOf == from.RowOf {
		f.carried[t.Index] = *was
	}
	return err
}

func (f *frame) assign(t plpgsql.Target, v types.Value, from *types.Type) error {
	if f.returnTo(t) {
		defer func() { f.typesOf = nil }()
	}
	if err := f.readyFor(t.Index, from, t.Field == "" && t.Subscript == nil); err != nil {
		return err
	}
	if t.Field == "" && f.declared[t.Index].loose && !(v.IsNull() && f.types[t.Index].Is(types.Record) && from.Fields == nil) {
		if f.types[t.Index] != from && from.FollowsCatalog() {
			f.typesOf = nil // the row may be of a query that began before a schema change
		}
		f.types[t.Index] = from
	}
	to, field, err := f.place(t)
	if err != nil {
		return err
	}
	whole := f.values[t.Index]
	if t.Subscript == nil {
		v, err = f.convert(v, from, to)
	} else if field < 0 {
		v, err = f.withElement(whole, to, t.Subscript, v, from)
	} else {
		v, err = f.withElement(whole.Element(int64(field+1)), to, t.Subscript, v, from)
	}
	switch {
	case err != nil:
	case field >= 0:
		v, err = f.withField(t.Index, field, v)
	case v.IsNull() && t.NotNull:
		err = sqlerr.New(sqlerr.NullValueNotAllowed, "null value cannot be assigned to variable %q declared NOT NULL", t.Name)
	default:
		err = f.inDomain(v, f.declared[t.Index].typeOID)
	}
	if err != nil {
		return err
	}
	more := v.Size() - f.sizes[t.Index]
	f.values[t.Index] = v
	delete(f.carried, t.Index)
	f.sizes[t.Index] = f.sizes[t.Index] + more
	f.bytes = f.bytes + more
	return f.caller.Grow(more)
}

// withField returns a variable's row with one field replaced.
func (f *frame) withField(variable, field int, v types.Value) (types.Value, error) {
	t := f.types[variable]
	fields := make([]types.Value, len(t.Fields))
	copy(fields, f.values[variable].List())
	fields[field] = v
	row := types.NewList(fields)
	if err := f.inDomain(v, t.Fields[field].Domain); err != nil {
		return row, err
	}
	return row, f.inDomain(row, f.declared[variable].typeOID)
}

func (f *frame) withElement(array types.Value, t *types.Type, subscript *plpgsql.Query, v types.Value, from *types.Type) (types.Value, error) {
	if t.Elem == nil {
		return v, sqlerr.Unsupported("assigning by subscript to a variable of type %s", t.Plain())
	}
	i, err := f.evaluateAs(subscript, types.Int4)
	if err == nil {
		v, err = f.convert(v, from, t.Elem)
	}
	if err != nil {
		return v, err
	}
	return exec.WithElement(array, i, v)
}

// assignRow gives a row to one variable that holds rows, or else its fields to several, of which any left over get
// NULL.
func (f *frame) assignRow(targets []plpgsql.Target, row []types.Value, t *types.Type) error {
	if row == nil {
		row = make([]types.Value, len(t.Fields))
	}
	if first := targets[0]; len(targets) == 1 && first.Field == "" && f.types[first.Index].Is(types.Record) {
		return f.assign(first, types.NewList(row), t)
	}
	for i, target := range targets {
		v := types.Null
		from := types.Text
		if i < len(row) {
			v = row[i]
			from = t.Fields[i].Type
		}
		if err := f.assign(target, v, from); err != nil {
			return err
		}
	}
	return nil
}

// convert converts as an assignment to a column does, or failing that by way of text. Rows go field by field.
func (f *frame) convert(v types.Value, from, to *types.Type) (_ types.Value, err error) {
	switch {
	case v.IsNull() || from == to:
		return v, nil
	case cmp.Or(to.Elem, to).Fields != nil && (from == types.Unknown || from.Category == types.CategoryString):
		if v, err = to.Parse(f.inner.Env, v.Str()); err != nil || !plan.HasDomain(f.session.Scope(), to) {
			return v, err
		}
		return v, f.checkDomains(v, 0, to)
	case to.Is(types.Record) && !from.Is(types.Record):
		return v, sqlerr.New(sqlerr.DatatypeMismatch, "cannot use a value of type %s as a row", from.Plain())
	case to.Fields != nil:
		fields := make([]types.Value, len(to.Fields))
		source := func(i int) int {
			if to.RowOf != 0 && from.RowOf == to.RowOf { // perhaps of another catalog
				return from.PositionOf(to.Fields[i])
			}
			return i
		}
		for i := range fields {
			if at := source(i); at >= 0 && at < len(v.List()) {
				field := v.List()[at]
				if fields[i], err = f.convert(field, from.FieldType(at, field), to.Fields[i].Type); err != nil {
					return v, err
				}
			}
		}
		for i := 0; i < len(fields) && err == nil; i++ {
			if at := source(i); at < 0 || at >= len(from.Fields) || from.Fields[at].Domain != to.Fields[i].Domain {
				err = f.inDomain(fields[i], to.Fields[i].Domain)
			}
		}
		return types.NewList(fields), err
	case to.Elem != nil && to.Elem.Fields != nil && from.Elem != nil:
		elements := slices.Clone(v.List())
		for i := 0; i < len(elements) && err == nil; i++ {
			elements[i], err = f.convert(elements[i], from.Elem, to.Elem)
		}
		return types.NewList(elements), err
	}
	if cast, ok := types.FindCast(from, to, types.Assignment); ok {
		return cast.Apply(f.inner.Env, v)
	}
	text, err := from.Text(f.inner.Env, v)
	if err != nil {
		return v, err
	}
	return to.Parse(f.inner.Env, text)
}

// inDomain fails if a type is a domain, and a value is outside it. The fields of a row are for convert to check.
func (f *frame) inDomain(v types.Value, oid types.OID) error {
	if oid < catalog.FirstUserID || f.session.Scope().Domain(oid) == nil {
		return nil
	}
	return f.checkDomains(v, oid, f.session.Scope().Type(oid))
}

func (f *frame) checkDomains(v types.Value, oid types.OID, t *types.Type) error {
	p, err := plan.InDomain(f.session.Scope(), oid, t, v)
	if err == nil {
		_, err = f.run(p, nil, noRows)
	}
	return err
}

// yield adds a value to the results.
func (f *frame) yield(v types.Value, from *types.Type) (err error) {
	byPosition := from.Is(types.Record) && (from.RowOf == 0 || from.RowOf != f.result.RowOf)
	if !v.IsNull() && f.result.Fields != nil && byPosition && len(v.List()) != len(f.result.Fields) {
		return sqlerr.New(sqlerr.DatatypeMismatch, "the returned row has %d columns, and %s must return %d", len(v.List()), f.routine.Name, len(f.result.Fields))
	}
	if v, err = f.convert(v, from, f.result); err == nil {
		err = f.inDomain(v, f.routine.DeclaredResult())
	}
	if err != nil {
		return err
	}
	f.results, f.bytes = append(f.results, v), f.bytes+v.Size()
	return f.caller.Grow(v.Size())
}

func (f *frame) yieldRows(found rows) (err error) {
	fields := found.typ.Fields
	// One column is the whole result, unless that is a row and the column is its one field.
	whole := len(fields) == 1 && (f.result.Fields == nil || fields[0].Type.Is(types.Record))
	whole = whole && !(f.routine.Procedure && f.result.Fields != nil) // a procedure's result is always a row of outputs
	if !whole && len(fields) != len(f.result.Fields) {
		return sqlerr.New(sqlerr.DatatypeMismatch, "structure of query does not match function result type")
	}
	for i := 0; i < len(found.kept) && err == nil; i++ {
		if whole {
			err = f.yield(found.kept[i][0], fields[0].Type)
		} else {
			err = f.yield(types.NewList(found.kept[i]), found.typ)
		}
	}
	return err
}

// yieldOutputs adds the values of the output parameters to the results.
func (f *frame) yieldOutputs() error {
	var outputs []types.Value
	for i, p := range params(f.routine) {
		if !p.IsOutput() {
			continue
		}
		v := f.values[i]
		if v.Kind() == types.KindList && f.result.FollowsCatalog() { // the variable may have followed a schema change
			to := f.result
			if f.routine.Result == types.Record.OID {
				to = f.result.Fields[len(outputs)].Type
			}
			was, _ := f.lastGiven(i)
			var err error
			if v, err = f.convert(was.value, was.typ, to); err != nil {
				return err
			}
		}
		outputs = append(outputs, v)
	}
	switch {
	case f.result == types.Void:
		return f.yield(types.NewString(""), f.result)
	case outputs == nil:
		return nil
	case f.routine.Result == types.Record.OID:
		return f.yield(types.NewList(outputs), f.result)
	}
	return f.yield(outputs[0], f.result)
}
