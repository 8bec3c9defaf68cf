package exec

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"regionfast/internal/sql/types"
)

// This file builds a join's table on many cores, and lets a sweep's workers share one.
//
//	workers read pieces of the right side --> rows with their keys --> each core takes those of its own part, in order

// keyedRows is the rows of one piece, on their way into a table.
type keyedRows struct {
	buffer
	keys  keyList
	words []keyWord
}

// buildInParts is build, if workers can read the right side and it fits in memory. Otherwise it returns no parts.
func (j *Join) buildInParts(c *Context) (parts []hashTable, _ error) {
	if j.RightKeys == nil || j.Kind == FullOuter || slices.Contains(c.largeJoins, Node(j)) {
		return nil, nil
	}
	s := c.planSweep(j.Right)
	if s == nil || !suitWorkers(j.RightKeys) {
		return nil, nil
	}
	var pieces []*keyedRows
	done, err := s.try(func() (err error) {
		pieces, err = j.readRight(s)
		return err
	})
	if !done || err == errTableTooLarge {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	rows, bytes := 0, 0
	for _, piece := range pieces {
		rows += piece.rows
		bytes += piece.bytes
	}
	before := c.used
	parts = make([]hashTable, c.tasksFor(rows))
	if err = c.Grow(2*bytes + rows*keyBytes); err == nil {
		err = c.inParallel(len(parts), func(c *Context, part int) (err error) {
			parts[part], err = j.buildPart(c, pieces, part, len(parts))
			return err
		})
	}
	c.used = before
	for i := range parts {
		c.used += int64(parts[i].size())
	}
	return parts, err
}

// readRight returns the rows of each piece, in order.
func (j *Join) readRight(s *sweep) (inOrder []*keyedRows, _ error) {
	var mu sync.Mutex
	pieces := map[int]*keyedRows{}
	gauge, bytes := s.c.gauge(), 0
	work := func(w *worker) error {
		piece, err := j.readPiece(&w.Context)
		mu.Lock()
		defer mu.Unlock()
		pieces[w.job.number] = piece
		bytes += piece.bytes
		if gauge.tableIsFull(2 * bytes) { // the table is built beside the pieces
			return cmp.Or(err, errTableTooLarge)
		}
		return err
	}
	if err := s.run(work, nil); err != nil {
		return nil, err
	}
	for _, number := range slices.Sorted(maps.Keys(pieces)) {
		inOrder = append(inOrder, pieces[number])
	}
	return inOrder, nil
}

func (j *Join) readPiece(c *Context) (*keyedRows, error) {
	piece := new(keyedRows)
	scratch := new(keySet).forWorker()
	defer scratch.free(c)
	return piece, c.metered(j.Right).Run(c, func() error {
		if hasNull, err := scratch.encode(c, j.RightKeys); hasNull || err != nil {
			return err
		}
		if j.oneWillDo() && piece.rows > 0 && string(piece.keys.at(piece.rows-1)) == string(scratch.key) {
			return nil
		}
		const bytesPerKey = 16
		piece.keys.push(scratch.key)
		piece.words = append(piece.words, wordOf(scratch.key))
		return cmp.Or(piece.add(c, j.RightCarry), piece.charge(c, len(scratch.key)+bytesPerKey))
	})
}

// buildPart returns the table of the rows whose keys belong to one part.
func (j *Join) buildPart(c *Context, pieces []*keyedRows, part, parts int) (t hashTable, _ error) {
	type rowAt struct{ piece, row int32 }
	var own []rowAt
	for p, piece := range pieces {
		for i, word := range piece.words {
			if word.part(parts) == part {
				own = append(own, rowAt{int32(p), int32(i)})
			}
		}
	}
	width := len(j.RightCarry)
	t.values = make([]types.Value, 0, len(own)*width)
	t.buckets = make([][]int32, 0, len(own))
	t.keys.makeRoomFor(len(own) + 1)
	for _, at := range own {
		piece, i := pieces[at.piece], int(at.row)
		isWanted, err := t.index(c, piece.words[i], piece.keys.at(i), j.oneWillDo())
		if isWanted && err == nil {
			err = t.addValues(c, piece.row(i, width))
		}
		if err := cmp.Or(err, c.step(0)); err != nil {
			return t, err
		}
	}
	return t, nil
}

// builtTable is the right side of a join in a sweep.
type builtTable struct {
	parts []hashTable
	err   error
}

func (b builtTable) release(c *Context) {
	for i := range b.parts {
		b.parts[i].release(c)
	}
}

// buildShared reads the right side into memory, or fails with errTableTooLarge.
func (j *Join) buildShared(c *Context) (built builtTable) {
	built.parts, built.err = j.buildInParts(c)
	if built.parts == nil && built.err == nil {
		built.parts = make([]hashTable, 1)
		built.err = j.build(c, &built.parts[0], func() (func() error, error) { return nil, errTableTooLarge })
	}
	if built.err != nil {
		built.release(c)
		built.parts = nil
	}
	return built
}

// table returns the right side of a join, which the session builds when the first worker needs it. If that is too large,
// it ends the sweep, or else returns nil if the worker can do without.
func (w *worker) table(j *Join, isOptional bool) ([]hashTable, error) {
	if parts, ok := w.tables[j]; ok {
		return parts, nil
	}
	shared, err := ask(w, func(c *Context) ([]hashTable, error) {
		built, ok := w.sweep.tables[j]
		if !ok {
			built = j.buildShared(c)
			w.sweep.tables[j] = built
		}
		if built.err == errTableTooLarge && isOptional {
			return nil, nil
		} else if built.err == errTableTooLarge {
			w.sweep.tooLarge = j
		}
		return built.parts, built.err
	})
	if err != nil {
		return nil, err
	}
	w.tables[j] = slices.Clone(shared) // each worker narrows buckets for itself
	return w.tables[j], nil
}
