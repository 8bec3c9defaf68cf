package exec

import (
	"slices"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Op says what an Expr computes.
type Op uint8

// The operations, each with the fields that it uses.
const (
	Const    Op = iota // Value
	Param              // Slot, as an index into Context.Params
	Column             // Slot
	Call               // Func(Args)
	Convert            // Cast of Args[0]
	And                // Args
	Or                 // Args
	Not                // Args[0]
	IsNull             // Args[0]
	IsTrue             // Args[0]
	Case               // Args: condition, result, ..., otherwise
	Coalesce           // Args
	Greatest           // Args
	Least              // Args
	Let                // Args[1], with Args[0] in Slot
	Any                // whether Args[1] holds with some element of Args[0] in Slot
	List               // an array or a record of Args
	Element            // Args[0][Args[1]]; a record's fields count from one too
	Slice              // Args[0][Args[1]:Args[2]]
	Replace            // Args[0] with Args[2] at subscript Args[1]
	Once               // Args[0], which is the same throughout the statement; Slot is a cache
	Query              // Sub; Args[0] is the test of an AnyRow, which without one gives its values as an array
)

// Expr is a typed expression, in which every name and overload has been resolved.
type Expr struct {
	Op Op
	// Clearance is one more than the number of Barriers that it was written behind, or 0 if the planner has not noted it.
	Clearance uint8
	// Hashes says that the test of an Any is x = element or NOT x <> element, of values that are alike.
	Hashes bool
	// Collation, if there is one, overrides those of Args. Only binding reads it.
	Collation types.Collation
	Slot      Slot
	Type      *types.Type
	Args      []*Expr
	Value     types.Value
	Func      *builtin.Func
	Routine   *catalog.Routine // that a Call runs, if Func only describes it
	Cast      types.Cast
	Sub       *Subquery
	Name      string     // of a Column, for messages
	Domain    catalog.ID // that PostgreSQL would give as its type, if any; Type is then that domain's base
	CalledFor catalog.ID // the role that needs EXECUTE on Routine in place of the user, or 0
}

// Holds reports whether a condition is true. A nil one is.
func (e *Expr) Holds(c *Context) (bool, error) {
	if e == nil {
		return true, nil
	}
	v, err := e.Eval(c)
	return v.Bool(), err
}

// Passes is Holds for a condition that selects rows. As in PostgreSQL, an AND then stops at a NULL too, so that a term
// guards the later ones from all the rows that it rejects.
func (e *Expr) Passes(c *Context) (bool, error) {
	if e == nil || e.Op != And {
		return e.Holds(c)
	}
	for _, term := range e.Args {
		if ok, err := term.Passes(c); !ok || err != nil {
			return false, err
		}
	}
	return true, nil
}

// Eval computes the expression from the Context's slots.
func (e *Expr) Eval(c *Context) (types.Value, error) {
	switch e.Op {
	case Const:
		return e.Value, nil
	case Param:
		return c.Params[e.Slot], nil
	case Column:
		return c.slots[e.Slot], nil
	case Call:
		if e.Func.Answers != nil && e.Args[0].isAtHand() && e.Args[1].isAtHand() {
			return e.compare(c)
		}
		return e.call(c)
	case And, Or:
		return e.connective(c)
	case Case:
		return e.choose(c)
	case Coalesce, Greatest, Least:
		return e.pick(c)
	case List, Element, Slice, Replace:
		return e.list(c)
	case Any:
		return e.anyElement(c)
	case Once:
		if v, ok := c.caches[e.Slot].(types.Value); ok {
			return v, nil
		} else if c.worker != nil {
			return c.worker.once(int(e.Slot), e)
		}
		return c.once(int(e.Slot), e.readLiteral)
	case Query:
		if c.worker != nil && e.Sub.Kind != AnyRow {
			return c.worker.once(e.Sub.Cache, e)
		}
		v, err := e.Sub.eval(c, e.Args)
		if err != nil {
			return types.Null, err
		}
		return c.keep(e, v, 0)
	}
	v, err := e.Args[0].Eval(c)
	if err != nil {
		return types.Null, err
	}
	switch e.Op {
	case Convert:
		return e.convert(c, v)
	case IsNull:
		return types.NewBool(v.IsNull()), nil
	case IsTrue:
		return types.NewBool(v.Bool()), nil
	case Let:
		c.slots[e.Slot] = v
		return e.Args[1].Eval(c)
	}
	if v.IsNull() {
		return v, nil
	}
	return types.NewBool(!v.Bool()), nil
}

// isAtHand reports whether an expression only fetches a value that something else holds.
func (e *Expr) isAtHand() bool { return e.Op <= Column || e.Op == Once }

// compare is call for a comparison of values that are at hand. It needs no stack, and no count of memory.
func (e *Expr) compare(c *Context) (types.Value, error) {
	left, err := e.Args[0].Eval(c)
	if err != nil {
		return types.Null, err
	}
	right, err := e.Args[1].Eval(c)
	if err != nil || left.IsNull() || right.IsNull() {
		return types.Null, err
	}
	if !left.IsFlat() || !right.IsFlat() {
		err = c.tick()
	} else {
		err = c.step(0)
	}
	return types.NewBool(err == nil && e.Func.Answers[types.Compare(left, right)+1]), err
}

func (e *Expr) call(c *Context) (types.Value, error) {
	args, err := c.push(e.Args)
	if err != nil {
		return types.Null, err
	}
	if e.Routine != nil {
		return e.invoke(c, args)
	}
	var v types.Value
	input, err := c.beforeCall(e, args)
	if err == nil {
		v, err = e.Func.Call(c.Env, args)
	}
	c.pop(args)
	if err != nil {
		return types.Null, err
	}
	return c.keep(e, v, input)
}

func (e *Expr) convert(c *Context, from types.Value) (types.Value, error) {
	if err := c.tick(); err != nil {
		return types.Null, err
	}
	v, err := e.Cast.Apply(c.Env, from)
	if err != nil {
		return types.Null, err
	}
	return c.keep(e, v, from.ShallowSize())
}

func (e *Expr) invoke(c *Context, args []types.Value) (types.Value, error) {
	defer c.pop(args)
	results, err := c.callRoutine(e, args)
	if err != nil || len(results) == 0 {
		return types.Null, err
	}
	return c.keep(e, results[0], 0)
}

func (c *Context) callRoutine(call *Expr, args []types.Value) ([]types.Value, error) {
	results, err := c.Session.Call(c, call, args)
	if call.Routine.Volatility == catalog.Volatile {
		c.spoil(err)
	}
	return results, err
}

// push evaluates arguments onto the stack, from which the caller pops them.
func (c *Context) push(args []*Expr) ([]types.Value, error) {
	start := len(c.stack)
	for _, arg := range args {
		v, err := arg.Eval(c)
		if err != nil {
			c.stack = c.stack[:start]
			return nil, err
		}
		c.stack = append(c.stack, v)
	}
	return c.stack[start:], nil
}

func (c *Context) pop(args []types.Value) {
	kept := len(c.stack) - len(args)
	if c.large != nil { // so that they can be collected
		clear(c.stack[kept:])
	}
	c.stack = c.stack[:kept]
}

func (e *Expr) connective(c *Context) (types.Value, error) {
	deciding := e.Op == Or
	result := types.NewBool(!deciding)
	for _, arg := range e.Args {
		switch v, err := arg.Eval(c); {
		case err != nil:
			return v, err
		case v.IsNull():
			result = v
		case v.Bool() == deciding:
			return v, nil
		}
	}
	return result, nil
}

func (e *Expr) choose(c *Context) (types.Value, error) {
	args := e.Args
	for ; len(args) > 1; args = args[2:] {
		if holds, err := args[0].Holds(c); err != nil {
			return types.Null, err
		} else if holds {
			return args[1].Eval(c)
		}
	}
	return args[0].Eval(c)
}

func (e *Expr) pick(c *Context) (best types.Value, _ error) {
	for _, arg := range e.Args {
		if err := c.tick(); err != nil {
			return types.Null, err
		}
		switch v, err := arg.Eval(c); {
		case err != nil:
			return v, err
		case v.IsNull():
		case e.Op == Coalesce:
			return v, nil
		case best.IsNull(), e.Op == Greatest && types.Compare(v, best) > 0, e.Op == Least && types.Compare(v, best) < 0:
			best = v
		}
	}
	return best, nil
}

func (e *Expr) list(c *Context) (types.Value, error) {
	args, err := c.push(e.Args)
	if err != nil {
		return types.Null, err
	}
	defer c.pop(args)
	v, err := e.listOf(args)
	if err == nil {
		err = c.tick()
	}
	if err != nil {
		return types.Null, err
	} else if e.Op == Slice {
		return c.keep(e, v, args[0].ShallowSize())
	}
	return c.keep(e, v, 0)
}

func (e *Expr) listOf(args []types.Value) (types.Value, error) {
	switch {
	case e.Op == List:
		return types.NewList(slices.Clone(args)), nil
	case e.Op == Replace:
		return WithElement(args[0], args[1], args[2])
	case slices.ContainsFunc(args, types.Value.IsNull):
		return types.Null, nil
	case e.Op == Element:
		return args[0].Element(args[1].Int()), nil
	}
	return args[0].Slice(args[1].Int(), args[2].Int()), nil
}

// WithElement sets an element of an array, which grows with NULLs to reach it.
func WithElement(array, subscript, element types.Value) (types.Value, error) {
	const maxGrowth = 1 << 20
	i := subscript.Int()
	list := array.List()
	first := i
	if len(list) > 0 {
		first = array.LowerBound()
	}
	before := max(first-i, 0)
	after := max(i+1-first-int64(len(list)), 0)
	if subscript.IsNull() {
		return types.Null, sqlerr.New(sqlerr.NullValueNotAllowed, "array subscript in assignment must not be null")
	} else if before+after > maxGrowth {
		return types.Null, types.ErrTooLarge()
	} else if after == 1 && len(list) > 0 && array.Size()+element.Size() <= types.MaxValueBytes {
		return array.Appended(element)
	}
	list = slices.Concat(make([]types.Value, before), list, make([]types.Value, after))
	list[i-first+before] = element
	return types.NewList(list).WithLowerBound(int32(first - before)), nil
}

// Walk calls visit on an expression and, while that returns true, on its arguments. It does not enter
// the plans of subqueries.
func (e *Expr) Walk(visit func(*Expr) bool) {
	if e != nil && visit(e) {
		for _, arg := range e.Args {
			arg.Walk(visit)
		}
	}
}

// Contains reports whether the expression has a part that matches.
func (e *Expr) Contains(match func(*Expr) bool) (found bool) {
	e.Walk(func(part *Expr) bool {
		found = found || match(part)
		return !found
	})
	return found
}

// SubqueryKind says what is made of a subquery's rows.
type SubqueryKind uint8

// The kinds of subquery.
const (
	Exists   SubqueryKind = iota
	OneValue              // or NULL if there is no row
	OneRow                // as a record
	AllRows               // as an array
	AnyRow                // whether some row passes the test
)

// Subquery is a query inside an expression.
type Subquery struct {
	Kind    SubqueryKind
	Plan    Node
	Outputs []Slot
	// Free are the slots of enclosing queries that Plan reads. If there are none, it runs only once.
	Free     []Slot
	Cache    int
	Volatile bool
	// Probe and Build, if set, say that an AnyRow's test is Probe = Build, of which only Build reads Outputs.
	Probe, Build *Expr
	// Probes and Builds are the same for a test of several columns, which are all equal.
	Probes, Builds []*Expr
	KeepsValues    bool // some expression may ask such an AnyRow for its values
}

// rowSet is the rows of an uncorrelated AnyRow.
type rowSet struct {
	buffer
	keys    keySet
	hasNull bool
	partial []int // of a test of several columns, the rows that have a NULL
}

func (s *Subquery) eval(c *Context, args []*Expr) (types.Value, error) {
	switch {
	case s.Kind == AnyRow && len(args) == 0:
		set, err := s.rowSet(c)
		return types.NewList(set.values), err
	case s.Kind == AnyRow:
		return s.anyRow(c, args[0])
	case len(s.Free) > 0:
		return s.compute(c)
	}
	return c.once(s.Cache, s.compute)
}

func (c *Context) once(cache int, compute func(*Context) (types.Value, error)) (types.Value, error) {
	if v, ok := c.caches[cache].(types.Value); ok {
		return v, nil
	}
	v, err := compute(c)
	if err == nil {
		c.caches[cache] = v
	}
	return v, err
}

func (s *Subquery) compute(c *Context) (types.Value, error) {
	var rows buffer
	defer rows.free(c)
	err := runUntil(c, s.Plan, func() (bool, error) {
		if rows.rows > 0 && s.Kind != AllRows {
			return false, sqlerr.New(sqlerr.CardinalityViolation, "more than one row returned by a subquery used as an expression")
		}
		return s.Kind == Exists, rows.add(c, s.Outputs)
	})
	switch {
	case s.Kind == Exists:
		return types.NewBool(rows.rows > 0), err
	case s.Kind == AllRows || s.Kind == OneRow && rows.rows > 0:
		return types.NewList(rows.values), err
	case rows.rows > 0:
		return rows.values[0], err
	}
	return types.Null, err
}

func (s *Subquery) anyRow(c *Context, test *Expr) (types.Value, error) {
	result := types.NewBool(false)
	visit := func() (bool, error) {
		v, err := test.Eval(c)
		if v.IsNull() || v.Bool() {
			result = v
		}
		return v.Bool(), err
	}
	if len(s.Free) > 0 {
		err := runUntil(c, s.Plan, visit)
		return result, err
	}
	set, err := s.rowSet(c)
	if err != nil {
		return types.Null, err
	}
	if s.Probe != nil && set.keys.len() > 0 {
		return set.keys.has(c, s.Probe, set.hasNull)
	}
	// Without an equal row, only a NULL on one side or the other can make the answer anything but false.
	count, row := set.rows, func(i int) int { return i }
	if s.Probes != nil && set.rows > 0 {
		hasNull, err := set.keys.encode(c, s.Probes)
		if _, found := set.keys.find(); found && !hasNull || err != nil {
			return types.NewBool(true), err
		} else if !hasNull {
			count, row = len(set.partial), func(i int) int { return set.partial[i] }
		}
	}
	for i := range count {
		if err := c.tick(); err != nil {
			return types.Null, err
		}
		set.load(c, s.Outputs, row(i))
		if found, err := visit(); found || err != nil {
			return result, err
		}
	}
	return result, nil
}

func (s *Subquery) rowSet(c *Context) (*rowSet, error) {
	if set, ok := c.caches[s.Cache].(*rowSet); ok {
		return set, nil
	}
	if c.worker != nil {
		return c.worker.rowSet(s)
	}
	set := new(rowSet)
	err := c.metered(s.Plan).Run(c, func() error {
		if s.Probes != nil {
			return set.addTuple(c, s)
		} else if s.Probe == nil {
			return set.add(c, s.Outputs)
		}
		isNull, err := set.keys.encode(c, []*Expr{s.Build})
		set.hasNull = set.hasNull || isNull
		if err != nil {
			return err
		}
		if _, added, err := set.keys.add(c); !added || !s.KeepsValues || err != nil {
			return err
		}
		return set.add(c, s.Outputs)
	})
	if err == nil {
		c.caches[s.Cache] = set
	}
	return set, err
}

// addTuple adds a row of several columns, unless the set has it.
func (set *rowSet) addTuple(c *Context, s *Subquery) error {
	hasNull, err := set.keys.encode(c, s.Builds)
	if err != nil {
		return err
	}
	if _, added, err := set.keys.add(c); !added || err != nil {
		return err
	}
	if hasNull {
		set.partial = append(set.partial, set.rows)
	}
	return set.add(c, s.Outputs)
}

// readLiteral computes a Once: see Plan.ReadsLiterals.
func (e *Expr) readLiteral(c *Context) (types.Value, error) {
	if env := c.Env; c.plan != nil && c.plan.ReadsLiterals && !c.notation.Equal(env.Notation()) {
		zone, styles := env.Zone, env.Styles
		defer func() { env.Zone, env.Styles = zone, styles }()
		env.Zone, env.Styles = c.notation.Zone, c.notation.Styles
	}
	return e.Args[0].Eval(c)
}
