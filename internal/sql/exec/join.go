package exec

import "slices"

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

// Join combines two inputs, and keeps the order of the left one.
type Join struct {
	Kind JoinKind
	// Again says that the right side reads the left row, and is run for each (with a Prefetch on the left,
	// if that saves trips). Otherwise it is read once, into a table by RightKeys.
	Again               bool
	Left, Right         Node
	On                  *Expr
	LeftKeys, RightKeys []*Expr
	// LeftCarry and RightCarry are the slots of each side that are read here or above.
	LeftCarry, RightCarry []Slot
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
	if done, err := c.trySweep(j, emit); done {
		return err
	}
	if !j.Again {
		return j.hash(c, emit)
	}
	return c.metered(j.Left).Run(c, func() error {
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

// insert adds the row that is in the slots.
func (t *hashTable) insert(c *Context, keys []*Expr, carry []Slot) error {
	hasNull, err := t.keys.encode(c, keys)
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
	return t.add(c, carry)
}

func (t *hashTable) release(c *Context) {
	t.free(c)
	t.keys.free(c)
}

func (j *Join) build(c *Context, t *hashTable) error {
	return c.metered(j.Right).Run(c, func() error { return t.insert(c, j.RightKeys, j.RightCarry) })
}

// builtTable is the right side of a join in a sweep.
type builtTable struct {
	table *hashTable
	err   error
}

// table returns the right side of a join, which the session builds when the first worker needs it.
func (w *worker) table(j *Join) (*hashTable, error) {
	if t := w.tables[j]; t != nil {
		return t, nil
	}
	shared, err := ask(w, func(c *Context) (*hashTable, error) {
		built, ok := w.sweep.tables[j]
		if !ok {
			built.table = new(hashTable)
			built.err = j.build(c, built.table)
			w.sweep.tables[j] = built
		}
		return built.table, built.err
	})
	if err != nil {
		return nil, err
	}
	own := *shared
	own.keys = shared.keys.forWorker()
	w.tables[j] = &own
	return &own, nil
}

func (j *Join) hash(c *Context, emit func() error) error {
	var own hashTable
	defer own.release(c)
	var t *hashTable // nil until it is built, which no left row may mean never
	var used []bool  // of a full join's right rows
	ensure := func() (err error) {
		switch {
		case t != nil:
		case c.worker != nil:
			t, err = c.worker.table(j)
		default:
			t = &own
			err = j.build(c, t)
			if j.Kind == FullOuter {
				used = make([]bool, t.rows)
			}
		}
		return err
	}
	err := c.metered(j.Left).Run(c, func() error {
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
				matched = matched || ok
				if ok && j.Kind == FullOuter {
					used[i] = true
				}
				if matched && j.Kind >= Semi {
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
