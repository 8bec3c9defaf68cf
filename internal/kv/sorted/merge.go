package sorted

import (
	"cmp"
	"container/heap"
	"slices"
	"strings"

	"regionfast/internal/base"
)

// Parts returns the next part of a long run, and at its end an empty one. The parts have no Repeats.
type Parts func() (Run, error)

// Merger makes one order of several long runs. Of the rows with one key, all but that of the earliest run are Repeats.
type Merger struct {
	cursors cursors
	last    base.Key // the highest key so far, or empty
}

// cursor is the next row of one run.
type cursor struct {
	key    base.Key
	value  []byte
	part   Run
	next   int
	more   Parts
	number int
}

// advance reports false at the end of the run.
func (c *cursor) advance() (_ bool, err error) {
	if c.next == c.part.Len() {
		c.next = 0
		if c.part, err = c.more(); err != nil || c.part.Len() == 0 {
			return false, err
		}
	}
	c.key, c.value = c.part.Row(c.next)
	c.next++
	return true, nil
}

// cursors is a heap.
type cursors []*cursor

func (h cursors) Len() int      { return len(h) }
func (h cursors) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)   { *h = append(*h, c.(*cursor)) }

func (h *cursors) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

func (h cursors) Less(i, j int) bool {
	order := strings.Compare(string(h[i].key), string(h[j].key))
	return order < 0 || order == 0 && h[i].number < h[j].number
}

// NewMerger reads the first part of each run. No key may be empty.
func NewMerger(runs []Parts) (*Merger, error) {
	m := new(Merger)
	for number, more := range runs {
		c := &cursor{more: more, number: number}
		if ok, err := c.advance(); err != nil {
			return nil, err
		} else if ok {
			heap.Push(&m.cursors, c)
		}
	}
	return m, nil
}

// Done reports whether Next has returned every row.
func (m *Merger) Done() bool { return len(m.cursors) == 0 }

// Next returns the next rows, until they take so many bytes with their RowOverhead.
func (m *Merger) Next(bytes int) (Run, error) {
	var merged Builder
	var repeats []Repeat
	for bytes > 0 && !m.Done() {
		c := m.cursors[0]
		if tag := c.part.Tags[c.next-1]; c.key == m.last {
			repeats = append(repeats, Repeat{c.key.Clone(), slices.Clone(c.value), tag})
		} else {
			merged.Add(c.key, c.value, tag)
			m.last = c.key
		}
		bytes -= len(c.key) + len(c.value) + RowOverhead
		if ok, err := c.advance(); err != nil {
			return Run{}, err
		} else if ok {
			heap.Fix(&m.cursors, 0)
		} else {
			heap.Pop(&m.cursors)
		}
	}
	run := merged.Sort()
	run.Repeats = repeats
	slices.SortStableFunc(repeats, func(x, y Repeat) int { return cmp.Compare(x.Tag, y.Tag) })
	return run, nil
}
