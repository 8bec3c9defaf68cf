package exec

import (
	"cmp"
	"container/heap"
	"slices"

	"regionfast/internal/sql/spill"
	"regionfast/internal/sql/types"
)

// largeSorter sorts any number of rows. It writes them to the disk in sorted runs if need be, and merges those.
type largeSorter struct {
	sorter
	taken   int // of the rows in memory
	widest  int // the largest average size of a row in any run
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

const (
	// At most maxMergeWidth runs are merged at once, so that their buffers do not grow with the input.
	maxMergeWidth = 128
	// A run is read through a buffer of between these sizes.
	leastRunBuffer, mostRunBuffer = 1 << 10, 32 << 10
)

// addKeyed adds a row that begins with some values, and goes on with those of some slots.
func (s *largeSorter) addKeyed(c *Context, first []types.Value, slots []Slot) error {
	row := append(s.newRow(len(first)+len(slots)), first...)
	for _, slot := range slots {
		row = append(row, c.slots[slot])
	}
	if err := s.keep(c, row); err != nil || !c.sortMustSpill(s.bytes) {
		return err
	}
	return s.spill(c)
}

func (s *largeSorter) spill(c *Context) (err error) {
	if s.file == nil {
		if s.file, err = c.createFile(); err != nil {
			return err
		}
	}
	if err := s.sort(c); err != nil || len(s.rows) == 0 {
		return err
	}
	run, err := s.file.Write(func() ([]types.Value, error) { return s.next(c) })
	s.runs = append(s.runs, sortedRun{Run: run})
	s.widest = max(s.widest, s.bytes/len(s.rows))
	s.free(c)
	c.giveBack(s.bytes)
	s.sorter, s.taken = sorter{keys: s.keys}, 0
	width := s.mergeWidth(c)
	for err == nil {
		merges := s.runs[len(s.runs)-1].merges
		first := slices.IndexFunc(s.runs, func(run sortedRun) bool { return run.merges == merges })
		if len(s.runs)-first < width {
			break
		}
		err = s.mergeFrom(c, first, width)
	}
	return err
}

// mergeWidth returns how many runs there is memory to merge at once.
func (s *largeSorter) mergeWidth(c *Context) int {
	return min(max(c.gauge().affordable(0)/(leastRunBuffer+s.widest), 2), maxMergeWidth)
}

// runBuffer returns the size of the buffer for each of so many runs that are read at once.
func runBuffer(c *Context, runs int) int {
	return min(max(c.gauge().affordable(0)/2/max(runs, 1), leastRunBuffer), mostRunBuffer)
}

// mergeFrom merges the runs from one on, so many at a time.
func (s *largeSorter) mergeFrom(c *Context, first, width int) (err error) {
	runs := slices.Clone(s.runs[:first])
	for some := range slices.Chunk(s.runs[first:], width) {
		merged := sortedRun{merges: some[0].merges + 1}
		m := runMerger{keys: s.keys, runs: some}
		if err = m.begin(c); err == nil {
			merged.Run, err = s.file.Write(func() ([]types.Value, error) { return m.next(c) })
		}
		m.free(c)
		if err != nil {
			return err
		}
		clear(some)
		runs = append(runs, merged)
	}
	s.runs = runs
	return nil
}

// finish comes after the last row has been added, and before next.
func (s *largeSorter) finish(c *Context) error {
	if s.file == nil {
		return s.sort(c)
	} else if err := s.spill(c); err != nil {
		return err
	}
	for width := s.mergeWidth(c); len(s.runs) > width; {
		surplus := len(s.runs) - width
		merges := (surplus + width - 2) / (width - 1) // each leaves width-1 runs fewer
		if err := s.mergeFrom(c, max(len(s.runs)-surplus-merges, 0), width); err != nil {
			return err
		}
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
	buffer := runBuffer(c, len(m.runs))
	for i := range m.runs {
		run := &m.runs[i]
		run.number = i
		if err := cmp.Or(m.charge(c, run.Open(buffer)), m.advance(c, run)); err != nil {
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
