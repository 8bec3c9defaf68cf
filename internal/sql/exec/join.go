package exec

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// JoinKind says which rows a Join emits.
type JoinKind uint8

// The kinds of join. A right join is a left one with its sides swapped.
const (
	Inner JoinKind = iota
	LeftOuter
	FullOuter
	Semi // each left row that has a match
	Anti // each left row that has none
)

// JoinMethod says how a Join finds the matches of a left row.
type JoinMethod uint8

// The methods.
const (
	Hash    JoinMethod = iota // read the right side once, into a table by RightKeys
	Lookup                    // the right side is a Scan whose keys come from the left; many rows share a trip
	Lateral                   // run the right side again
)

// Join combines two inputs, and keeps the order of the left one.
type Join struct {
	Kind                JoinKind
	Method              JoinMethod
	Left, Right         Node
	On                  *Expr
	LeftKeys, RightKeys []*Expr
	// LeftCarry and RightCarry are the slots of each side that are read here or above.
	LeftCarry, RightCarry []Slot
	Wanted                *Expr // as in Scan
}

// Parts implements Node.
func (j *Join) Parts() Parts {
	return Parts{Inputs: []Node{j.Left, j.Right}, Exprs: slices.Concat([]*Expr{j.On}, j.LeftKeys, j.RightKeys)}
}

// pair is called with a left row and a candidate in the slots. It reports whether they match.
func (j *Join) pair(c *Context, emit func() error) (bool, error) {
	if err := c.tick(); err != nil {
		return false, err
	}
	ok, err := j.On.Holds(c)
	if !ok || err != nil || j.Kind >= Semi {
		return ok, err
	}
	return true, emit()
}

// conclude is called after the last candidate of a left row.
func (j *Join) conclude(c *Context, matched bool, emit func() error) error {
	if j.Kind == Inner || matched != (j.Kind == Semi) {
		return nil
	}
	c.setNull(j.RightCarry)
	return emit()
}

// Run implements Node.
func (j *Join) Run(c *Context, emit func() error) error {
	switch j.Method {
	case Hash:
		return j.hash(c, emit)
	case Lookup:
		return j.lookup(c, emit)
	}
	return j.Left.Run(c, func() error {
		matched := false
		err := runUntil(c, j.Right, func() (bool, error) {
			ok, err := j.pair(c, emit)
			matched = matched || ok
			return matched && j.Kind >= Semi, err
		})
		if err != nil {
			return err
		}
		return j.conclude(c, matched, emit)
	})
}

// hashTable is the right side of a hash join.
type hashTable struct {
	buffer
	keys    keySet
	buckets [][]int32
}

func (j *Join) build(c *Context, t *hashTable) error {
	return j.Right.Run(c, func() error {
		hasNull, err := t.keys.encode(c, j.RightKeys)
		if err != nil {
			return err
		}
		if !hasNull {
			n, added, err := t.keys.add(c)
			if err != nil {
				return err
			} else if added {
				t.buckets = append(t.buckets, nil)
			}
			t.buckets[n] = append(t.buckets[n], int32(t.rows))
		}
		return t.add(c, j.RightCarry)
	})
}

func (j *Join) hash(c *Context, emit func() error) error {
	var t hashTable
	defer func() { t.free(c); t.keys.free(c) }()
	var used []bool // nil until the table is built, which no left row may mean never
	ensure := func() error {
		if used != nil {
			return nil
		}
		err := j.build(c, &t)
		used = make([]bool, t.rows)
		return err
	}
	err := j.Left.Run(c, func() error {
		if err := ensure(); err != nil {
			return err
		}
		if _, err := t.keys.encode(c, j.LeftKeys); err != nil {
			return err
		}
		matched := false
		if n, found := t.keys.find(); found {
			for _, i := range t.buckets[n] {
				t.load(c, j.RightCarry, int(i))
				ok, err := j.pair(c, emit)
				if err != nil {
					return err
				}
				if matched, used[i] = matched || ok, used[i] || ok; matched && j.Kind >= Semi {
					break
				}
			}
		}
		return j.conclude(c, matched, emit)
	})
	if err != nil || j.Kind != FullOuter {
		return err
	}
	if err := ensure(); err != nil {
		return err
	}
	for i, matched := range used {
		if !matched {
			c.setNull(j.LeftCarry)
			t.load(c, j.RightCarry, i)
			if err := emit(); err != nil {
				return err
			}
		}
	}
	return nil
}

// lookupBatch is left rows that await their matches.
type lookupBatch struct {
	buffer
	spans []base.Span
	ends  []int // of each row's spans
}

func (j *Join) lookup(c *Context, emit func() error) error {
	scan, size := j.Right.(*Scan), batchRows
	if !scan.Point {
		size = 256 // each row may have many matches, all of which are held
	}
	most := size
	if j.Wanted != nil {
		if v, err := j.Wanted.Eval(c); err == nil && v.Int() > 0 {
			size = int(min(v.Int(), int64(size)))
		}
	}
	var b lookupBatch
	err := j.Left.Run(c, func() (err error) {
		if b.spans, err = scan.spans(c, b.spans); err != nil {
			return err
		}
		b.ends = append(b.ends, len(b.spans))
		if err := b.add(c, j.LeftCarry); err != nil || b.rows < size {
			return err
		}
		size = min(size*4, most)
		return j.flush(c, scan, &b, emit)
	})
	if err != nil {
		return err
	}
	return j.flush(c, scan, &b, emit)
}

func (j *Join) flush(c *Context, scan *Scan, b *lookupBatch, emit func() error) error {
	type match struct {
		entry base.Key
		kv.Pair
	}
	var found []match
	bytes := 0
	defer func() {
		c.used -= int64(bytes)
		b.free(c)
		b.spans, b.ends = b.spans[:0], b.ends[:0]
	}()
	err := scan.read(c, union(slices.Clone(b.spans)), 0, func(entry base.Key, r kv.Pair) error {
		size := len(entry) + len(r.Row) + 80
		found, bytes = append(found, match{entry, r}), bytes+size
		return c.Grow(size)
	})
	if err != nil {
		return err
	}
	start := 0
	for i, end := range b.ends {
		b.load(c, j.LeftCarry, i)
		matched := false
		for _, span := range b.spans[start:end] {
			k, _ := slices.BinarySearchFunc(found, span.Start, func(m match, key base.Key) int { return cmp.Compare(m.entry, key) })
			for ; k < len(found) && (found[k].entry < span.End || found[k].entry == span.Start) && !(matched && j.Kind >= Semi); k++ {
				ok, err := scan.load(c, found[k].Key, found[k].Row)
				if ok {
					ok, err = j.pair(c, emit)
				}
				if err != nil {
					return err
				}
				matched = matched || ok
			}
		}
		if err := j.conclude(c, matched, emit); err != nil {
			return err
		}
		start = end
	}
	return nil
}
