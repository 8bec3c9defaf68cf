package exec

import (
	"cmp"
	"container/heap"
	"math"
	"slices"

	"regionfast/internal/sql/spill"
	"regionfast/internal/sql/types"
)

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
	bytes int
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
	values := make([]types.Value, 0, len(s.keys)+len(slots)+len(more))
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
func (s *sorter) sort(c *Context) (err error) {
	type numbered struct {
		first  types.Value // the first key, which mostly spares a look at the row
		number int
	}
	if len(s.keys) == 0 || len(s.rows) < 2 {
		return nil
	}
	order := make([]numbered, len(s.rows))
	for i, row := range s.rows {
		order[i] = numbered{row[0], i}
	}
	comparisons := 0
	slices.SortFunc(order, func(a, b numbered) int {
		comparisons++
		if comparisons%8 == 0 && err == nil {
			err = c.Env.Interrupted()
		}
		if err != nil {
			return 0 // with all rows equal, the sort soon ends
		} else if order := s.keys[0].compare(a.first, b.first); order != 0 {
			return order
		}
		return cmp.Or(compareKeys(s.keys[1:], s.rows[a.number][1:], s.rows[b.number][1:]), a.number-b.number)
	})
	sorted := make([][]types.Value, len(order))
	for i := range order {
		sorted[i] = s.rows[order[i].number]
	}
	s.rows = sorted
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
	clear(s.rows[count:])
	s.rows = s.rows[:count]
	return err
}

// One operator may hold one part in operatorShares of a node's memory for SQL, before it turns to the disk.
const operatorShares = 6

// workMemory returns that many bytes.
func (c *Context) workMemory() int {
	if c.Env.Account() == nil || c.Session == nil {
		return math.MaxInt
	}
	return cmp.Or(c.Session.Spilling().WorkMemory, int(c.Env.Account().Pool.Limit/operatorShares))
}

// Spilling says where a statement's operators put what does not fit in memory, and when.
type Spilling struct {
	Folder     *spill.Folder // if it is nil, they take all the memory that they can get
	WorkMemory int           // if it is not zero, it replaces an operator's usual share, as tests need
}

// mustSpill reports whether an operator that holds so many bytes is to take no more.
func (c *Context) mustSpill(bytes int) bool {
	return bytes > c.workMemory() && c.Session.Spilling().Folder != nil
}

// largeSorter sorts any number of rows. It writes them to the disk in sorted runs if need be, and merges those.
type largeSorter struct {
	sorter
	file    *spill.File
	heads   []runHead // a heap, once all rows are in
	buffers int       // bytes for reading the runs
	taken   int       // of the rows in memory
}

// runHead is the next row of a run.
type runHead struct {
	row    []types.Value
	run    *spill.Run
	number int
}

// addKeyed adds a row that begins with some values, and goes on with those of some slots.
func (s *largeSorter) addKeyed(c *Context, first []types.Value, slots []Slot) error {
	row := append(make([]types.Value, 0, len(first)+len(slots)), first...)
	for _, slot := range slots {
		row = append(row, c.slots[slot])
	}
	if err := s.keep(c, row); err != nil || !c.mustSpill(s.bytes) {
		return err
	}
	return s.spill(c)
}

func (s *largeSorter) spill(c *Context) (err error) {
	if s.file == nil {
		if s.file, err = c.Session.Spilling().Folder.Create(); err != nil {
			return err
		}
	}
	if err := s.sort(c); err != nil || len(s.rows) == 0 {
		return err
	}
	run, err := s.file.Write(s.rows)
	if err != nil {
		return err
	}
	s.heads = append(s.heads, runHead{run: run, number: len(s.heads)})
	s.buffers += run.Memory()
	s.free(c)
	s.sorter = sorter{keys: s.keys}
	return c.Grow(run.Memory())
}

// finish comes after the last row has been added, and before next.
func (s *largeSorter) finish(c *Context) error {
	if s.file == nil {
		return s.sort(c)
	}
	err := s.spill(c)
	for i := 0; i < len(s.heads) && err == nil; i++ {
		err = s.advance(c, &s.heads[i])
	}
	if err == nil {
		heap.Init((*runHeap)(s))
	}
	return err
}

func (s *largeSorter) advance(c *Context, head *runHead) (err error) {
	before := SizeOf(head.row)
	head.row, err = head.run.Next()
	more := SizeOf(head.row) - before
	s.bytes += more
	return cmp.Or(err, c.Grow(more))
}

// next returns the next row, with its keys first, or nil at the end.
func (s *largeSorter) next(c *Context) ([]types.Value, error) {
	if s.taken < len(s.rows) {
		s.taken++
		return s.rows[s.taken-1], c.tick()
	} else if len(s.heads) == 0 {
		return nil, nil
	}
	row := s.heads[0].row
	if err := s.advance(c, &s.heads[0]); err != nil {
		return nil, err
	}
	if s.heads[0].row == nil {
		heap.Pop((*runHeap)(s))
	} else {
		heap.Fix((*runHeap)(s), 0)
	}
	return row, c.tick()
}

// each follows the last row. It puts the rows' other values into some slots, in order, and gives visit their keys.
func (s *largeSorter) each(c *Context, slots []Slot, visit func(keys []types.Value) error) error {
	err := s.finish(c)
	for err == nil {
		var row []types.Value
		if row, err = s.next(c); row == nil || err != nil {
			break
		}
		c.load(slots, row[len(s.keys):])
		err = visit(row[:len(s.keys)])
	}
	return err
}

func (s *largeSorter) release(c *Context) {
	s.free(c)
	if s.file != nil {
		s.file.Close()
		c.used -= int64(s.buffers)
	}
	*s = largeSorter{}
}

// runHeap is a largeSorter as a heap.Interface of its heads.
type runHeap largeSorter

func (h *runHeap) Len() int      { return len(h.heads) }
func (h *runHeap) Swap(i, j int) { h.heads[i], h.heads[j] = h.heads[j], h.heads[i] }
func (h *runHeap) Push(head any) { h.heads = append(h.heads, head.(runHead)) }

func (h *runHeap) Less(i, j int) bool {
	a, b := &h.heads[i], &h.heads[j]
	return cmp.Or(compareKeys(h.keys, a.row, b.row), a.number-b.number) < 0
}

func (h *runHeap) Pop() any {
	last := h.heads[len(h.heads)-1]
	h.heads = h.heads[:len(h.heads)-1]
	return last
}

// Sort is ORDER BY.
type Sort struct {
	Input Node
	Keys  []SortKey
	Carry []Slot
	Top   *Expr // if set, only so many rows are needed
}

// Parts implements Node.
func (s *Sort) Parts() Parts { return Parts{Inputs: []Node{s.Input}, Exprs: keyExprs(s.Keys)} }

// Run implements Node.
func (s *Sort) Run(c *Context, emit func() error) error {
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
