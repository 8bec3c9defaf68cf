package exec

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/datetime"
	"regionfast/internal/sql/types/decimal"
)

// Window adds to each row the results of the window functions that share one window.
type Window struct {
	Input      Node
	Partition  []SortKey
	Order      []SortKey
	Unit       FrameUnit
	Start, End FrameBound
	Exclude    Exclusion
	Calls      []*AggregateCall
	Carry      []Slot
}

// FrameUnit is what the offsets of a frame count.
type FrameUnit uint8

// The units.
const (
	RangeUnit FrameUnit = iota
	RowsUnit
	GroupsUnit
)

// Exclusion is the rows that are left out of a frame.
type Exclusion uint8

// The exclusions, numbered as the parser does.
const (
	ExcludeRow Exclusion = 1 << iota
	ExcludeGroup
	ExcludeTies
)

// kept returns the rows of a frame that are not excluded.
func (x Exclusion) kept(at *builtin.WindowRow) (rows []int) {
	for i := at.FrameStart; i < at.FrameEnd; i++ {
		peer := at.PeerStart <= i && i < at.PeerEnd
		if !peer || x == ExcludeRow && i != at.Index || x == ExcludeTies && i == at.Index {
			rows = append(rows, i)
		}
	}
	return rows
}

// FrameBound is one end of a frame. The zero FrameBound is CURRENT ROW.
type FrameBound struct {
	Unbounded bool
	Preceding bool
	// Offset is computed once in each run of the Window, and put in Distance.
	Offset   *Expr
	Distance Slot
	// Beyond, for an Offset in RangeUnit, compares the sort key of a row, which is put in Other, with
	// the current row's key moved by Distance: it holds from the first row of the frame on (for a
	// Start), or from the first row after it (for an End).
	Beyond *Expr
	Other  Slot
}

// Parts implements Node.
func (w *Window) Parts() Parts {
	exprs := append(keyExprs(slices.Concat(w.Partition, w.Order)), w.Start.Offset, w.End.Offset, w.Start.Beyond, w.End.Beyond)
	p := callParts(w.Input, exprs, w.Calls)
	p.Uses = append(p.Uses, w.Start.Distance, w.Start.Other, w.End.Distance, w.End.Other)
	return p
}

// windowPartition is the sorted rows of one partition, divided into groups of peers.
type windowPartition struct {
	*sorter
	size   int
	groups []int // where each group of peers starts, and then size
}

// Run implements Node.
func (w *Window) Run(c *Context, emit func() error) error {
	for _, bound := range []FrameBound{w.Start, w.End} {
		if err := bound.measure(c); err != nil {
			return err
		}
	}
	if w.onlyNumbers() {
		return w.number(c, emit)
	}
	rows := &largeSorter{sorter: sorter{keys: slices.Concat(w.Partition, w.Order)}}
	defer rows.release(c)
	err := c.metered(w.Input).Run(c, func() error {
		keys, err := c.pushKeys(rows.keys)
		if err != nil {
			return err
		}
		defer c.pop(keys)
		return rows.addKeyed(c, keys, w.Carry)
	})
	if err != nil {
		return err
	} else if err := rows.finish(c); err != nil {
		return err
	}
	if done, err := w.trySweep(c, rows, emit); done {
		return err
	}
	return w.emitPartitions(c, rows, emit)
}

// emitPartitions takes the sorted rows.
func (w *Window) emitPartitions(c *Context, rows *largeSorter, emit func() error) error {
	p := windowPartition{sorter: &sorter{keys: rows.keys}}
	row, err := rows.next(c)
	for row != nil && err == nil {
		if row, err = w.readPartition(c, &p, row, rows); err == nil {
			err = w.runPartition(c, p, emit)
		}
		p.reset(c)
	}
	return err
}

// reset readies the partition's memory for the next.
func (p *windowPartition) reset(c *Context) {
	p.free(c)
	clear(p.rows)
	*p.sorter = sorter{keys: p.keys, rows: p.rows[:0]}
	p.size = 0
	p.groups = p.groups[:0]
}

// readPartition fills a partition from its first row on, and returns the first row of the next, or nil.
func (w *Window) readPartition(
	c *Context, p *windowPartition, first []types.Value, rest *largeSorter,
) (row []types.Value, err error) {
	for row = first; row != nil && err == nil && compareKeys(w.Partition, first, row) == 0; p.size++ {
		if p.size == 0 || compareKeys(p.keys, p.rows[p.size-1], row) != 0 {
			p.groups = append(p.groups, p.size)
		}
		if rest.file == nil { // then it still counts the row
			p.rows = append(p.rows, row)
		} else if err := p.keep(c, row); err != nil {
			return nil, err
		}
		row, err = rest.next(c)
	}
	p.groups = append(p.groups, p.size)
	return row, err
}

// onlyNumbers reports whether the window is just row_number() OVER (), which need not wait for the end of its input.
func (w *Window) onlyNumbers() bool {
	return w.Partition == nil && w.Order == nil && len(w.Calls) == 1 &&
		w.Calls[0].Fold == nil && w.Calls[0].Func.Name == "row_number"
}

func (w *Window) number(c *Context, emit func() error) error {
	var n int64
	return c.metered(w.Input).Run(c, func() error {
		n++
		c.slots[w.Calls[0].Slot] = types.NewInt(n)
		return emit()
	})
}

// measure computes the offset, if there is one.
func (b FrameBound) measure(c *Context) error {
	if b.Offset == nil {
		return nil
	}
	v, err := b.Offset.Eval(c)
	switch {
	case err != nil:
		return err
	case v.IsNull():
		return sqlerr.New(sqlerr.NullValueNotAllowed, "frame offset must not be null")
	case v.Int() < 0 && v.Kind() == types.KindInt, v.Kind() == types.KindFloat && !(v.Float() >= 0),
		v.Kind() == types.KindNumeric && (v.Numeric().Negative || decimal.IsNaN(v.Numeric())),
		v.Kind() == types.KindInterval && types.Compare(v, types.NewInterval(datetime.Interval{})) < 0:
		return sqlerr.New(sqlerr.InvalidPrecedingOrFollowingSize, "frame offset must not be negative")
	}
	c.slots[b.Distance] = v
	return nil
}

// running is an aggregate over the rows [start, end) of a partition. A frame that only grows costs one
// addition a row. If the frame's start has moved, tails has the aggregates over each [i, start) that a frame may yet
// begin with, the shortest first. A row is then added twice: once to the running aggregate, and once to a tail.
type running struct {
	accumulation
	start, end int
	tails      []builtin.Accumulator
	kept       int // bytes that the accumulators hold
}

func (r *running) free(c *Context) {
	c.used -= int64(r.kept)
	if r.seen != nil {
		r.seen.free(c)
	}
}

func (w *Window) runPartition(c *Context, p windowPartition, emit func() error) (err error) {
	states := make([]running, len(w.Calls))
	results := make([]types.Value, len(w.Calls))
	defer func() {
		for i := range states {
			states[i].free(c)
		}
	}()
	at := builtin.WindowRow{Rows: p.size}
	for ; at.Index < p.size; at.Index++ {
		if at.Index == p.groups[at.PeerGroup+1] {
			at.PeerGroup++
		}
		at.PeerStart = p.groups[at.PeerGroup]
		at.PeerEnd = p.groups[at.PeerGroup+1]
		p.load(c, w.Carry, at.Index)
		if at.FrameStart, err = w.locate(c, p, &at, w.Start, 0); err != nil {
			return err
		}
		if at.FrameEnd, err = w.locate(c, p, &at, w.End, 1); err != nil {
			return err
		}
		at.FrameEnd = max(at.FrameStart, at.FrameEnd)
		for i, call := range w.Calls {
			if results[i], err = w.compute(c, p, &at, call, &states[i]); err != nil {
				return err
			}
		}
		p.load(c, w.Carry, at.Index)
		for i, call := range w.Calls {
			c.slots[call.Slot] = results[i]
		}
		if err := emit(); err != nil {
			return err
		}
	}
	return nil
}

func (w *Window) compute(c *Context, p windowPartition, at *builtin.WindowRow, call *AggregateCall, state *running) (types.Value, error) {
	if err := c.tick(); err != nil {
		return types.Null, err
	}
	position := func(row int) int { return row }
	if w.Exclude != 0 && (call.Func.Window == nil || strings.HasSuffix(call.Func.Name, "_value")) {
		// A function that looks at the frame is shown one with the gaps closed, and the current row before it.
		rows := append([]int{at.Index}, w.Exclude.kept(at)...)
		closed := builtin.WindowRow{FrameStart: 1}
		closed.Rows = len(rows)
		closed.FrameEnd = len(rows)
		at = &closed
		state = new(running)
		position = func(row int) int { return rows[row] }
		defer state.free(c)
	}
	if call.Func.Window != nil {
		at.Arg = func(row, arg int) (types.Value, error) {
			p.load(c, w.Carry, position(row))
			return call.Args[arg].Eval(c)
		}
		return call.Func.Window(at)
	}
	load := func(row int) { p.load(c, w.Carry, position(row)) }
	return state.over(c, call, at.FrameStart, at.FrameEnd, load)
}

// over returns the aggregate over the rows [start, end).
func (r *running) over(c *Context, call *AggregateCall, start, end int, load func(row int)) (types.Value, error) {
	if r.Accumulator == nil || start > r.start || start < r.start-len(r.tails) || r.end > end {
		const shortFrame = 4
		slides := r.Accumulator != nil && call.combines() && end-start > shortFrame
		r.free(c)
		*r = running{accumulation: call.start(c), start: start, end: start}
		if slides {
			r.start, r.end = end, end
		}
	}
	for r.start-len(r.tails) > start {
		load(r.start - len(r.tails) - 1)
		if err := r.addTail(c, call); err != nil {
			return types.Null, err
		}
	}
	for ; r.end < end; r.end++ {
		load(r.end)
		kept, err := call.add(c, r.accumulation)
		r.kept += kept
		if err != nil {
			return types.Null, err
		}
	}
	if start == r.start {
		return r.Result()
	}
	whole := call.Func.Aggregate().(builtin.Combiner)
	if err := cmp.Or(whole.Combine(r.tails[r.start-start-1]), whole.Combine(r.Accumulator)); err != nil {
		return types.Null, err
	}
	return whole.Result()
}

// addTail adds the tail that begins with the row in the slots.
func (r *running) addTail(c *Context, call *AggregateCall) error {
	tail := call.start(c)
	kept, err := call.add(c, tail)
	if err == nil && len(r.tails) > 0 {
		err = tail.Accumulator.(builtin.Combiner).Combine(r.tails[len(r.tails)-1])
	}
	r.tails = append(r.tails, tail.Accumulator)
	r.kept += kept + stateBytes
	return cmp.Or(c.Grow(stateBytes), err)
}

// locate returns the first row of the frame (after is 0), or the first row after it (after is 1).
func (w *Window) locate(c *Context, p windowPartition, at *builtin.WindowRow, b FrameBound, after int) (_ int, err error) {
	if b.Unbounded {
		return after * p.size, nil
	}
	if b.Beyond != nil {
		key := func(i int) types.Value { return p.rows[i][len(w.Partition)] }
		if key(at.Index).IsNull() {
			return p.groups[at.PeerGroup+after], nil
		}
		return sort.Search(p.size, func(i int) (beyond bool) {
			c.slots[b.Other] = key(i)
			if key(i).IsNull() {
				return i > at.Index
			}
			if err == nil {
				beyond, err = b.Beyond.Holds(c)
			}
			return beyond
		}), err
	}
	offset := 0
	if b.Offset != nil {
		offset = int(min(c.slots[b.Distance].Int(), int64(p.size)))
		if b.Preceding {
			offset = -offset
		}
	}
	if w.Unit == RowsUnit {
		return min(max(at.Index+offset+after, 0), p.size), nil
	}
	return p.groups[min(max(at.PeerGroup+offset+after, 0), len(p.groups)-1)], nil
}
