package exec

import (
	"slices"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Values emits rows of expressions.
type Values struct {
	Rows  [][]*Expr
	Slots []Slot
}

// OneEmptyRow is the input of a query with no FROM.
var OneEmptyRow = &Values{Rows: [][]*Expr{{}}}

// Parts implements Node.
func (v *Values) Parts() Parts { return Parts{Exprs: slices.Concat(v.Rows...), Makes: v.Slots} }

// Run implements Node.
func (v *Values) Run(c *Context, emit func() error) error {
	for _, exprs := range v.Rows {
		if err := c.tick(); err != nil {
			return err
		}
		if err := c.assign(v.Slots, exprs); err != nil {
			return err
		}
		if err := emit(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Context) assign(slots []Slot, exprs []*Expr) error {
	for i, e := range exprs {
		v, err := e.Eval(c)
		if err != nil {
			return err
		}
		c.slots[slots[i]] = v
	}
	return nil
}

// Project adds computed columns to each row.
type Project struct {
	Input Node
	Exprs []*Expr
	Slots []Slot
}

// Parts implements Node.
func (p *Project) Parts() Parts {
	return Parts{Inputs: []Node{p.Input}, Exprs: p.Exprs, Makes: p.Slots}
}

// Run implements Node.
func (p *Project) Run(c *Context, emit func() error) error {
	if p.Input == Node(OneEmptyRow) { // as for each expression of a routine, which would cost less than the closure
		if err := c.tick(); err != nil {
			return err
		} else if err := c.assign(p.Slots, p.Exprs); err != nil {
			return err
		}
		return emit()
	}
	if done, err := c.trySweep(p, emit); done {
		return err
	}
	return c.metered(p.Input).Run(c, func() error {
		if err := c.assign(p.Slots, p.Exprs); err != nil {
			return err
		}
		return emit()
	})
}

// Filter drops the rows for which a condition is not true.
type Filter struct {
	Input     Node
	Condition *Expr
}

// Parts implements Node.
func (f *Filter) Parts() Parts { return Parts{Inputs: []Node{f.Input}, Exprs: []*Expr{f.Condition}} }

// Run implements Node.
func (f *Filter) Run(c *Context, emit func() error) error {
	if done, err := c.trySweep(f, emit); done {
		return err
	}
	return c.metered(f.Input).Run(c, func() error {
		if ok, err := f.Condition.Passes(c); !ok || err != nil {
			return err
		}
		return emit()
	})
}

// Limit is LIMIT and OFFSET, either of which may be nil.
type Limit struct {
	Input         Node
	Count, Offset *Expr
	Ties          []Slot // for WITH TIES, what the rows are sorted by
	Needed        Slot   // if not 0, it gets the sum of Count and Offset, for a LockRows below
}

// Parts implements Node.
func (l *Limit) Parts() Parts {
	return Parts{Inputs: []Node{l.Input}, Exprs: []*Expr{l.Count, l.Offset}, Reads: l.Ties}
}

func rowCount(c *Context, e *Expr, ifNull int64, code sqlerr.Code, clause string) (int64, error) {
	if e == nil {
		return ifNull, nil
	}
	v, err := e.Eval(c)
	if v.IsNull() {
		return ifNull, err
	} else if v.Int() < 0 {
		return 0, sqlerr.New(code, "%s must not be negative", clause)
	}
	return v.Int(), err
}

// Run implements Node.
func (l *Limit) Run(c *Context, emit func() error) error {
	skip, err := rowCount(c, l.Offset, 0, sqlerr.InvalidRowCountInOffset, "OFFSET")
	if err != nil {
		return err
	}
	left, err := rowCount(c, l.Count, -1, sqlerr.InvalidRowCountInLimit, "LIMIT")
	if err != nil || left == 0 {
		return err
	}
	if l.Needed != 0 {
		c.slots[l.Needed] = types.Null
		if left > 0 && left+skip > 0 {
			c.slots[l.Needed] = types.NewInt(left + skip)
		}
	}
	if scan, ok := l.Input.(*Scan); ok && skip == 0 && scan.readsOneRow() { // as in PL/pgSQL's SELECT INTO
		return c.metered(scan).Run(c, emit)
	}
	return l.count(c, skip, left, emit)
}

// count skips some rows, and then emits as many as are left, or all if that is negative.
func (l *Limit) count(c *Context, skip, left int64, emit func() error) error {
	var last []types.Value
	return runUntil(c, l.Input, func() (bool, error) {
		switch {
		case skip > 0:
			skip--
			return false, nil
		case left == 0:
			if !slices.EqualFunc(last, l.Ties, func(v types.Value, slot Slot) bool { return types.Compare(v, c.slots[slot]) == 0 }) {
				return true, nil
			}
		default:
			left--
			if left == 0 {
				for _, slot := range l.Ties {
					last = append(last, c.slots[slot])
				}
			}
		}
		return left == 0 && l.Ties == nil, emit()
	})
}

// Distinct passes the first row with each value of Keys.
type Distinct struct {
	Input Node
	Keys  []Slot
	// Grouped, if not nil, gives the same rows once it has read them all, and can do so on many cores.
	Grouped *Aggregate
}

// Parts implements Node.
func (d *Distinct) Parts() Parts { return Parts{Inputs: []Node{d.Input}, Reads: d.Keys} }

// Run implements Node.
func (d *Distinct) Run(c *Context, emit func() error) error {
	if d.Grouped != nil {
		s := c.planSweep(d.Input)
		if done, err := s.try(func() error { return d.Grouped.sweep(s, emit) }); done {
			return err
		}
	}
	var seen keySet
	defer seen.free(c)
	return c.metered(d.Input).Run(c, func() error {
		if err := seen.encodeSlots(c, d.Keys); err != nil {
			return err
		}
		if _, added, err := seen.add(c); !added || err != nil {
			return err
		}
		return emit()
	})
}

// Expand joins each row with the rows of set-returning functions, which advance side by side.
type Expand struct {
	Input      Node
	Calls      []SetCall
	Ordinality Slot
	InList     bool // its calls are in a select list, and not in FROM
}

// SetCall is a call of a set-returning function, or any other expression as a set of one.
type SetCall struct {
	Call  *Expr
	Slots []Slot
	Cache int // if not 0, it is made only once in the statement, as PostgreSQL does in FROM, and its result is kept here
}

// Parts implements Node.
func (e *Expand) Parts() Parts {
	p := Parts{Inputs: []Node{e.Input}, Makes: []Slot{e.Ordinality}}
	for _, call := range e.Calls {
		p.Exprs = append(p.Exprs, call.Call)
		p.Makes = append(p.Makes, call.Slots...)
	}
	return p
}

func (s SetCall) open(c *Context) (builtin.Next, error) {
	if !s.Call.ReturnsSet() {
		v, err := s.result(c, s.Call.Eval)
		values := []types.Value{v}
		return func() (next []types.Value, _ error) {
			next = values
			values = nil
			return next, nil
		}, err
	}
	if s.Call.Routine == nil {
		args, err := c.push(s.Call.Args)
		if err != nil {
			return nil, err
		}
		defer c.pop(args)
		return s.openBuiltin(c, slices.Clone(args))
	}
	all, err := s.result(c, s.allRows)
	if err != nil {
		return nil, err
	}
	results := all.List()
	size := SizeOf(results)
	if s.Cache != 0 { // allRows has counted them, until the statement ends
		size = 0
	}
	return func() (next []types.Value, _ error) {
		if len(results) == 0 {
			return nil, c.Grow(-size)
		}
		next = results[:1]
		results = results[1:]
		return next, nil
	}, c.Grow(size)
}

// result makes the call, unless its result is kept.
func (s SetCall) result(c *Context, compute func(*Context) (types.Value, error)) (types.Value, error) {
	if s.Cache == 0 {
		return compute(c)
	}
	return c.once(s.Cache, compute)
}

// allRows calls a routine, and returns its rows as a list.
func (s SetCall) allRows(c *Context) (types.Value, error) {
	args, err := c.push(s.Call.Args)
	if err != nil {
		return types.Null, err
	}
	defer c.pop(args)
	rows, err := c.callRoutine(s.Call, args)
	if err == nil && s.Cache != 0 {
		err = c.Grow(SizeOf(rows))
	}
	return types.NewList(rows), err
}

// openBuiltin goes on counting the function's working space, since many make all their rows at once.
func (s SetCall) openBuiltin(c *Context, args []types.Value) (builtin.Next, error) {
	input, err := c.beforeCall(s.Call, args)
	if err != nil {
		return nil, err
	}
	next, err := s.Call.Func.Open(c.Env, args)
	if err != nil {
		return nil, err
	}
	held := c.Env.Account().ReleaseScratch()
	if held < largeValue && input < largeValue {
		return next, nil
	}
	if c.large == nil {
		c.large = map[*Expr]int{}
	}
	more := held - c.large[s.Call]
	c.large[s.Call] = held
	return func() ([]types.Value, error) {
		values, err := next()
		values = slices.Clone(values)
		for i, v := range values {
			values[i] = v.Detached() // or a row that is kept would keep the whole argument
		}
		return values, err
	}, c.Grow(more)
}

// ReturnsSet reports whether an expression is a call of a set-returning function.
func (e *Expr) ReturnsSet() bool {
	return e.Op == Call && (e.Func.Rows != nil || e.Routine != nil && e.Routine.Set)
}

// Run implements Node.
func (e *Expand) Run(c *Context, emit func() error) error {
	sets := make([]builtin.Next, len(e.Calls))
	return c.metered(e.Input).Run(c, func() (err error) {
		c.overran = false
		for i, call := range e.Calls {
			if sets[i], err = call.open(c); err != nil {
				return err
			}
		}
		overran := c.overran && e.InList
		for n := int64(1); ; n++ {
			if more, err := e.advance(c, sets); !more {
				return err
			}
			if e.Ordinality != 0 {
				c.slots[e.Ordinality] = types.NewInt(n)
			}
			if err := emit(); err != nil {
				if err == errEnough && overran {
					if more, _ := e.advance(c, sets); more {
						return ErrOverran()
					}
				}
				return err
			}
		}
	})
}

func (e *Expand) advance(c *Context, sets []builtin.Next) (more bool, err error) {
	for i, next := range sets {
		var values []types.Value
		if next != nil {
			if values, err = next(); err != nil {
				return false, err
			}
		}
		slots := e.Calls[i].Slots
		if values == nil {
			sets[i] = nil
			c.setNull(slots)
			continue
		}
		more = true
		if len(values) > len(slots) {
			values = []types.Value{types.NewList(slices.Clone(values))}
		}
		for j, slot := range slots {
			c.slots[slot] = values[j]
		}
	}
	if err := c.tick(); err != nil {
		return false, err
	}
	return more, nil
}
