package exec

import (
	"cmp"
	"container/heap"
	"math"

	"regionfast/internal/sql/spill"
	"regionfast/internal/sql/types"
)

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
	TaskRows   int           // likewise, the fewest rows that are worth a core of their own
}

// mustSpill reports whether an operator that holds so many bytes is to take no more.
func (c *Context) mustSpill(bytes int) bool {
	return bytes > c.workMemory() && c.Session.Spilling().Folder != nil
}

// largeSorter sorts any number of rows. It writes them to the disk in sorted runs if need be, and merges those.
type largeSorter struct {
	sorter
	taken   int // of the rows in memory
	file    *spill.File
	runs    []sortedRun
	merging runMerger // of those, once all rows are in
}

// sortedRun is some of a sort's rows, on the disk.
type sortedRun struct {
	*spill.Run
	merges int           // that its rows have been through
	number int           // its place among the runs that are being merged
	row    []types.Value // its next, while they are
}

// mergeWidth runs of one size are merged into one, so that their buffers do not grow with the input.
const mergeWidth = 128

// addKeyed adds a row that begins with some values, and goes on with those of some slots.
func (s *largeSorter) addKeyed(c *Context, first []types.Value, slots []Slot) error {
	row := append(s.newRow(len(first)+len(slots)), first...)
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
	run, err := s.file.Write(func() ([]types.Value, error) { return s.next(c) })
	s.runs = append(s.runs, sortedRun{Run: run})
	s.free(c)
	s.sorter, s.taken = sorter{keys: s.keys}, 0
	for err == nil && len(s.runs) >= mergeWidth && s.runs[len(s.runs)-mergeWidth].merges == s.runs[len(s.runs)-1].merges {
		err = s.mergeLast(c)
	}
	return err
}

func (s *largeSorter) mergeLast(c *Context) (err error) {
	first := len(s.runs) - mergeWidth
	merged := sortedRun{merges: s.runs[first].merges + 1}
	m := runMerger{keys: s.keys, runs: s.runs[first:]}
	defer m.free(c)
	if err = m.begin(c); err == nil {
		merged.Run, err = s.file.Write(func() ([]types.Value, error) { return m.next(c) })
	}
	clear(s.runs[first:])
	s.runs = append(s.runs[:first], merged)
	return err
}

// finish comes after the last row has been added, and before next.
func (s *largeSorter) finish(c *Context) error {
	if s.file == nil {
		return s.sort(c)
	} else if err := s.spill(c); err != nil {
		return err
	}
	s.merging = runMerger{keys: s.keys, runs: s.runs}
	return s.merging.begin(c)
}

// next returns the next row, with its keys first, or nil at the end.
func (s *largeSorter) next(c *Context) ([]types.Value, error) {
	if s.taken == len(s.rows) {
		return s.merging.next(c)
	}
	s.taken++
	return s.rows[s.taken-1], c.step(s.bytes / len(s.rows))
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
		s.merging.free(c)
	}
	*s = largeSorter{}
}

// runMerger reads some runs as one. It is a heap.Interface of them.
type runMerger struct {
	keys  []SortKey
	runs  []sortedRun
	bytes int
}

func (m *runMerger) begin(c *Context) error {
	for i := range m.runs {
		run := &m.runs[i]
		run.number = i
		if err := cmp.Or(m.charge(c, run.Memory()), m.advance(c, run)); err != nil {
			return err
		}
	}
	heap.Init(m)
	return nil
}

func (m *runMerger) next(c *Context) ([]types.Value, error) {
	if len(m.runs) == 0 {
		return nil, nil
	}
	row := m.runs[0].row
	if err := m.advance(c, &m.runs[0]); err != nil {
		return nil, err
	}
	if m.runs[0].row == nil {
		heap.Pop(m)
	} else {
		heap.Fix(m, 0)
	}
	return row, c.tick()
}

func (m *runMerger) advance(c *Context, run *sortedRun) (err error) {
	before := SizeOf(run.row)
	run.row, err = run.Next()
	return cmp.Or(err, m.charge(c, SizeOf(run.row)-before))
}

func (m *runMerger) charge(c *Context, bytes int) error {
	m.bytes += bytes
	return c.Grow(bytes)
}

func (m *runMerger) free(c *Context) { c.used -= int64(m.bytes) }

func (m *runMerger) Len() int      { return len(m.runs) }
func (m *runMerger) Swap(i, j int) { m.runs[i], m.runs[j] = m.runs[j], m.runs[i] }
func (m *runMerger) Push(run any)  { m.runs = append(m.runs, run.(sortedRun)) }

func (m *runMerger) Less(i, j int) bool {
	a, b := &m.runs[i], &m.runs[j]
	return cmp.Or(compareKeys(m.keys, a.row, b.row), a.number-b.number) < 0
}

func (m *runMerger) Pop() any {
	last := m.runs[len(m.runs)-1]
	m.runs = m.runs[:len(m.runs)-1]
	return last
}
