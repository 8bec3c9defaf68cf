package exec

import (
	"slices"

	"regionfast/internal/base/codec"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/types"
)

// Aggregate emits a row for each group. That row is the group's first input row with the aggregates
// added, so expressions above need no rewriting: the planner has checked that they read only what is the
// same throughout a group.
type Aggregate struct {
	Input Node
	Keys  []*Expr // none: one group, even of no rows
	Calls []*AggregateCall
	Carry []Slot
	Reads []Slot // all of the input's that are read here or above
	// With grouping sets, Set is the key that numbers them. Totals are the empty ones, which have a group
	// even if there are no rows.
	Set    Slot
	Totals []types.Value
	// Counting has a tally for each call, and no clauses, if Input is a Scan and the ranges can do the work.
	Counting *row.Pushdown
}

// AggregateCall is a call of an aggregate or a window function.
type AggregateCall struct {
	Func     *builtin.Func
	Fold     *Fold // if it is an aggregate of the user's
	Args     []*Expr
	Distinct bool
	Filter   *Expr
	Order    []SortKey
	Slot     Slot
}

// Exprs returns the expressions that the call evaluates on each row.
func (a *AggregateCall) Exprs() []*Expr {
	return append(append(keyExprs(a.Order), a.Filter), a.Args...)
}

func callParts(input Node, exprs []*Expr, calls []*AggregateCall) Parts {
	p := Parts{Inputs: []Node{input}, Exprs: append([]*Expr(nil), exprs...)}
	for _, call := range calls {
		p.Exprs = append(p.Exprs, call.Exprs()...)
		p.Makes = append(p.Makes, call.Slot)
		if fold := call.Fold; fold != nil {
			p.Exprs = append(p.Exprs, fold.Initial, fold.Step, fold.Final)
			p.Uses = append(append(p.Uses, fold.State), fold.Args...)
		}
	}
	return p
}

// Parts implements Node.
func (a *Aggregate) Parts() Parts { return callParts(a.Input, a.Keys, a.Calls) }

// accumulation is one call's state for one group.
type accumulation struct {
	builtin.Accumulator
	seen   *keySet // for DISTINCT
	sorted *sorter // for ORDER BY
}

func (a *AggregateCall) start(c *Context) accumulation {
	state := accumulation{Accumulator: a.Func.Aggregate()}
	if a.Fold != nil {
		state.Accumulator = &folding{Fold: a.Fold, c: c}
	}
	if a.Distinct && c.worker == nil {
		state.seen = new(keySet)
	}
	if a.Order != nil {
		state.sorted = &sorter{keys: a.Order}
	}
	return state
}

// add takes in the row in the slots, and returns how much memory the accumulator has kept.
func (a *AggregateCall) add(c *Context, state accumulation) (kept int, _ error) {
	if args, ok := a.flatArgs(c); ok {
		if ok, err := a.Filter.Holds(c); !ok || err != nil {
			return 0, err
		} else if err := a.Func.Accumulate(c.Env, state.Accumulator, args); err != nil {
			return 0, err
		}
		return 0, c.step(0)
	}
	return a.addComputed(c, state)
}

// flatArgs returns the arguments of a plain count, sum or the like, if they are in a slot and hold no memory.
func (a *AggregateCall) flatArgs(c *Context) (_ []types.Value, ok bool) {
	if !a.combines() || a.Func.Grows || len(a.Args) > 1 {
		return nil, false
	} else if len(a.Args) == 0 {
		return nil, true
	}
	arg := a.Args[0]
	if arg.Op != Column || !c.slots[arg.Slot].IsFlat() {
		return nil, false
	}
	return c.slots[arg.Slot:][:1], true
}

func (a *AggregateCall) addComputed(c *Context, state accumulation) (kept int, _ error) {
	if err := c.tick(); err != nil {
		return 0, err
	}
	if ok, err := a.Filter.Holds(c); !ok || err != nil {
		return 0, err
	}
	args, err := c.push(a.Args)
	if err != nil {
		return 0, err
	}
	defer c.pop(args)
	if a.Distinct && c.worker != nil {
		if isNew, err := c.worker.isNewInGroup(a, args); !isNew || err != nil {
			return 0, err
		}
	} else if seen := state.seen; seen != nil {
		seen.key = seen.key[:0]
		for _, v := range args {
			if err := seen.extend(c, v); err != nil {
				return 0, err
			}
		}
		if _, added, err := seen.add(c); !added || err != nil {
			return 0, err
		}
	}
	if a.Func.Grows {
		kept = ExtentOf(args)
		if err := c.Grow(kept); err != nil {
			return kept, err
		}
	}
	if state.sorted != nil {
		return kept, state.sorted.add(c, nil, args)
	}
	if a.Func.Picks && args[0].ShallowSize() > 0 {
		return a.pick(c, state, args)
	}
	return kept, a.Func.Accumulate(c.Env, state.Accumulator, args)
}

// pick adds a string or an array to an accumulator that keeps one of its inputs, and returns how much that has grown.
func (a *AggregateCall) pick(c *Context, state accumulation, args []types.Value) (grown int, _ error) {
	before, _ := state.Result()
	if err := a.Func.Accumulate(c.Env, state.Accumulator, args); err != nil {
		return 0, err
	}
	after, _ := state.Result()
	grown = after.Size() - before.Size()
	return grown, c.Grow(grown)
}

func (a *AggregateCall) finish(c *Context, state accumulation) (types.Value, error) {
	if state.seen != nil {
		state.seen.free(c)
	}
	if sorted := state.sorted; sorted != nil {
		defer sorted.free(c)
		if err := sorted.sort(c); err != nil {
			return types.Null, err
		}
		for _, values := range sorted.rows {
			if err := c.tick(); err != nil {
				return types.Null, err
			}
			if err := a.Func.Accumulate(c.Env, state.Accumulator, values[len(a.Order):]); err != nil {
				return types.Null, err
			}
		}
	}
	return state.Result()
}

// Run implements Node.
func (a *Aggregate) Run(c *Context, emit func() error) error {
	// If the ranges are small or on other nodes, they do better to count for themselves.
	if s := c.planSweep(a.Input); s != nil && (s.isHere || a.Counting == nil) && a.suitsWorkers() {
		if done, err := s.try(func() error { return a.sweep(s, emit) }); done {
			return err
		}
	}
	var groups groupTable
	defer func() { c.used -= int64(groups.bytes()) }()
	others := largeSorter{sorter: sorter{keys: byKeyAndNumber[:1]}}
	defer others.release(c)
	err := a.addInput(c, &groups, &others)
	if err == nil && groups.firsts.rows == 0 {
		return a.emitOfNoRows(c, emit)
	}
	for group := 0; group < groups.firsts.rows && err == nil; group++ {
		err = groups.emit(c, a, group, emit)
	}
	if err != nil || !groups.isFull {
		return err
	}
	c.used -= int64(groups.bytes())
	c.giveBack(groups.bytes())
	groups = groupTable{}
	return a.emitSorted(c, &others, emit)
}

// emitSorted emits the groups of the rows that have been set aside, one at a time.
func (a *Aggregate) emitSorted(c *Context, rows *largeSorter, emit func() error) error {
	if err := rows.finish(c); err != nil {
		return err
	}
	row, err := rows.next(c)
	for row != nil && err == nil {
		var group groupTable
		c.load(a.Reads, row[2:])
		err = group.open(c, a)
		for key := row[0].Str(); err == nil && row != nil && row[0].Str() == key; {
			if err = a.addSetAside(c, &group, row); err == nil {
				row, err = rows.next(c)
			}
		}
		if err == nil {
			err = group.emit(c, a, 0, emit)
		}
		c.used -= int64(group.bytes())
	}
	return err
}

// addSetAside adds to a table's only group a row that has been set aside. That has the group's key, the totals of a range
// or else NULL, and the values of a.Reads.
func (a *Aggregate) addSetAside(c *Context, group *groupTable, values []types.Value) error {
	if values[1].IsNull() {
		c.load(a.Reads, values[2:])
		return group.accumulate(c, a, 0)
	}
	var coder codec.Coder
	coder.Borrow([]byte(values[1].Str()))
	totals := make([]row.Total, len(a.Calls))
	for i := range totals {
		totals[i].Code(&coder)
	}
	if err := coder.Err(); err != nil {
		return err
	}
	return group.merge(c, a, 0, totals)
}

// addInput adds the input's rows to their groups. Once those fill their memory, it sets the rows of any others aside.
func (a *Aggregate) addInput(c *Context, groups *groupTable, others *largeSorter) error {
	groups.mayFill = len(a.Keys) > 0
	setAside := func(totals types.Value) error {
		return others.addKeyed(c, []types.Value{types.NewString(string(groups.keys.key)), totals}, a.Reads)
	}
	add := func() error {
		group, hasRoom, err := groups.current(c, a)
		if err != nil {
			return err
		} else if !hasRoom {
			return setAside(types.Null)
		}
		return groups.accumulate(c, a, group)
	}
	scan, ok := a.Input.(*Scan)
	if !ok || a.Counting == nil || slices.Contains(c.largeJoins, Node(a)) {
		return c.metered(a.Input).Run(c, add)
	}
	merge := func(totals []row.Total) error {
		group, hasRoom, err := groups.current(c, a)
		if err != nil {
			return err
		} else if hasRoom {
			return groups.merge(c, a, group, totals)
		}
		var coder codec.Coder
		for i := range a.Calls {
			totals[i].Code(&coder)
		}
		return setAside(types.NewString(string(coder.Written())))
	}
	return c.measured(scan, add, func(add func() error) error { return scan.run(c, a.Counting, merge, add) })
}

// emitOfNoRows emits the groups that an empty input has.
func (a *Aggregate) emitOfNoRows(c *Context, emit func() error) error {
	var groups groupTable
	defer func() { c.used -= int64(groups.bytes()) }()
	count := len(a.Totals)
	if len(a.Keys) == 0 {
		count = 1
	}
	for group := range count {
		c.setNull(a.Carry)
		if len(a.Keys) > 0 {
			c.slots[a.Set] = a.Totals[group]
		}
		if err := groups.open(c, a); err != nil {
			return err
		}
		if err := groups.emit(c, a, group, emit); err != nil {
			return err
		}
	}
	return nil
}
