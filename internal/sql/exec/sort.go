package exec

import "regionfast/internal/sql/types"

// SortKey is one term of an ORDER BY.
type SortKey struct {
	Expr  *Expr
	Order types.Order
}

func keyExprs(keys []SortKey) []*Expr {
	exprs := make([]*Expr, len(keys))
	for i, key := range keys {
		exprs[i] = key.Expr
	}
	return exprs
}

func (k *SortKey) compare(a, b types.Value) int {
	order := types.Compare(a, b)
	if hasNull := a.IsNull() || b.IsNull(); hasNull && k.Order.NullsFirst || !hasNull && k.Order.Descending {
		return -order
	}
	return order
}

func compareKeys(keys []SortKey, a, b []types.Value) int {
	for i := range keys {
		if order := keys[i].compare(a[i], b[i]); order != 0 {
			return order
		}
	}
	return 0
}

// sorter holds rows, each of which is its sort keys and then its other values.
type sorter struct {
	keys  []SortKey
	rows  [][]types.Value
	spare []types.Value // room for more rows
	bytes int
}

// newRow returns an empty row with room for so many values.
func (s *sorter) newRow(width int) []types.Value {
	const mostSpare = 1024
	if len(s.spare) < width || s.spare == nil {
		s.spare = make([]types.Value, max(width, min(len(s.rows)*width, mostSpare)))
	}
	row := s.spare[:0:width]
	s.spare = s.spare[width:]
	return row
}

// SizeOf estimates the memory that a row holds.
func SizeOf(values []types.Value) int {
	size := 24
	for _, v := range values {
		size += v.Size()
	}
	return size
}

func (s *sorter) add(c *Context, slots []Slot, more []types.Value) error {
	values := s.newRow(len(s.keys) + len(slots) + len(more))
	values = append(values[:len(s.keys)], more...)
	for _, slot := range slots {
		values = append(values, c.slots[slot])
	}
	for i, key := range s.keys {
		var err error
		if values[i], err = key.Expr.Eval(c); err != nil {
			return err
		}
	}
	return s.keep(c, values)
}

func (s *sorter) keep(c *Context, values []types.Value) error {
	size := SizeOf(values)
	s.rows = append(s.rows, values)
	s.bytes = s.bytes + size
	return c.Grow(size)
}

func (s *sorter) load(c *Context, slots []Slot, i int) { c.load(slots, s.rows[i][len(s.keys):]) }

func (c *Context) load(slots []Slot, values []types.Value) {
	for i, slot := range slots {
		c.slots[slot] = values[i]
	}
}

func (s *sorter) free(c *Context) { c.used -= int64(s.bytes) }

// sort keeps the order of rows that are equal.
func (s *sorter) sort(c *Context) error {
	if len(s.keys) == 0 || len(s.rows) < 2 {
		return nil
	}
	r := ranking{s.keys, s.rows}
	ranks, err := r.rankRows(c)
	if err != nil {
		return err
	}
	err = r.sort(c, ranks)
	s.rows = make([][]types.Value, len(ranks))
	for i := range ranks {
		s.rows[i] = r.rows[ranks[i].number]
	}
	return err
}

// keepFirst sorts the rows, and drops all but so many.
func (s *sorter) keepFirst(c *Context, count int) error {
	err := s.sort(c)
	for _, dropped := range s.rows[count:] {
		size := SizeOf(dropped)
		s.bytes -= size
		c.used -= int64(size)
	}
	kept := s.rows[:count]
	s.rows, s.spare = nil, nil
	for _, row := range kept { // or each would keep its neighbours' memory
		s.rows = append(s.rows, append(s.newRow(len(row)), row...))
	}
	return err
}

// Sort is ORDER BY.
type Sort struct {
	Input Node
	Keys  []SortKey
	Carry []Slot
	Top   *Expr // if set, only so many rows are needed
	// Ordered, if not nil, is Input, each of whose partitions gives its rows in order.
	Ordered *Partitions
}

// Parts implements Node.
func (s *Sort) Parts() Parts { return Parts{Inputs: []Node{s.Input}, Exprs: keyExprs(s.Keys)} }

// Run implements Node.
func (s *Sort) Run(c *Context, emit func() error) error {
	if s.Ordered != nil {
		if isOne, err := s.Ordered.readsOnlyOne(c); err != nil {
			return err
		} else if isOne {
			return c.metered(s.Input).Run(c, emit)
		}
	}
	rows := largeSorter{sorter: sorter{keys: s.Keys}}
	defer rows.release(c)
	if err := s.addInput(c, &rows); err != nil {
		return err
	}
	return rows.each(c, s.Carry, func([]types.Value) error { return emit() })
}

func (s *Sort) addInput(c *Context, rows *largeSorter) error {
	top := -1
	if s.Top != nil {
		if v, err := s.Top.Eval(c); err == nil && !v.IsNull() && v.Int() < 1<<30 {
			top = int(v.Int())
		}
	}
	var last []types.Value // of the first rows so far, once there are enough
	add := func() error {
		if top > 0 && len(rows.rows) > 2*top+256 {
			if err := rows.keepFirst(c, top); err != nil {
				return err
			}
			last = rows.rows[top-1]
		}
		keys, err := c.pushKeys(s.Keys)
		if err != nil {
			return err
		}
		defer c.pop(keys)
		if last != nil && compareKeys(s.Keys, keys, last) >= 0 {
			return nil
		}
		return rows.addKeyed(c, keys, s.Carry)
	}
	if top > 0 && top <= BatchRows {
		if done, err := s.trySweep(c, top, add); done {
			return err
		}
	}
	return c.metered(s.Input).Run(c, add)
}

// trySweep is as in Context, but the workers hand over only the first so many rows of each piece.
func (s *Sort) trySweep(c *Context, top int, emit func() error) (done bool, _ error) {
	sweep := c.planSweep(s.Input)
	if sweep == nil || !suitWorkers(keyExprs(s.Keys)) {
		return false, nil
	}
	count := &Expr{Op: Const, Type: types.Int8, Value: types.NewInt(int64(top))}
	ofPiece := &Sort{Input: s.Input, Keys: s.Keys, Carry: slotsOfPipeline(s.Input), Top: count}
	return sweep.try(func() error { return sweep.gather(&Limit{Input: ofPiece, Count: count}, emit) })
}

// pushKeys is push for the keys of a sort.
func (c *Context) pushKeys(keys []SortKey) ([]types.Value, error) {
	start := len(c.stack)
	for _, key := range keys {
		if _, err := c.push([]*Expr{key.Expr}); err != nil {
			c.stack = c.stack[:start]
			return nil, err
		}
	}
	return c.stack[start:], nil
}
