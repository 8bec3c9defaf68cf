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
	Ways                []Way // in which On can hold, if that is known
	// LeftCarry and RightCarry are the slots of each side that are read here or above.
	LeftCarry, RightCarry []Slot
	Fallback              *Fallback // or nil
	InBulk                bool      // Left may have many rows, and workers may look their matches up
}

// Fallback is a hash join that takes over from look-ups, once there have been so many left rows. It has no Left.
type Fallback struct {
	Join  *Join
	After int
}

// Parts implements Node.
func (j *Join) Parts() Parts {
	return Parts{Inputs: []Node{j.Left, j.Right}, Exprs: slices.Concat([]*Expr{j.On}, j.LeftKeys, j.RightKeys)}
}

// pair is called with a left row and a candidate in the slots. It reports whether they match.
func (j *Join) pair(c *Context, emit func() error) (bool, error) {
	if err := c.step(0); err != nil {
		return false, err
	}
	ok, err := j.On.Passes(c)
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
		return j.hash(c, emit, func(probe func() error) error { return c.metered(j.Left).Run(c, probe) })
	}
	lookUp := func() error {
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
	}
	batches, ok := j.Left.(*Prefetch)
	if !ok || j.Fallback == nil || c.rehearsal != nil {
		return c.metered(j.Left).Run(c, lookUp)
	}
	leftRows := 0
	changesOver := func(rows int) (bool, error) {
		if c.worker != nil {
			return c.worker.changesOver(j, rows)
		}
		leftRows += rows
		return leftRows >= c.scaled(j.Fallback.After), nil
	}
	return j.Fallback.Join.hash(c, emit, func(probe func() error) error {
		return c.measured(batches, lookUp, func(lookUp func() error) error {
			return batches.run(c, lookUp, changesOver, probe)
		})
	})
}

// hashTable is the right side of a hash join.
type hashTable struct {
	buffer
	keys     keySet
	buckets  [][]int32
	spare    []int32           // room for the first rows of buckets, most of which have no more
	narrowed map[int]*narrowed // by bucket
}

func (t *hashTable) size() int { return t.bytes + t.keys.bytes }

func (t *hashTable) newBucket() []int32 {
	if len(t.spare) == 0 {
		t.spare = make([]int32, min(t.rows+4, 1024))
	}
	bucket := t.spare[:0:1]
	t.spare = t.spare[1:]
	return bucket
}

// insert adds the row that is in the slots, unless one row for each key will do and the table has that.
func (t *hashTable) insert(c *Context, keys []*Expr, carry []Slot, oneWillDo bool) error {
	hasNull, err := t.keys.encode(c, keys)
	if err != nil {
		return err
	}
	if !hasNull {
		if isWanted, err := t.index(c, wordOf(t.keys.key), t.keys.key, oneWillDo); !isWanted || err != nil {
			return err
		}
	}
	return t.add(c, carry)
}

// index puts the row that is to be added next into its key's bucket, and reports whether it is wanted.
func (t *hashTable) index(c *Context, word keyWord, key []byte, oneWillDo bool) (isWanted bool, _ error) {
	n, added, err := t.keys.addKey(c, word, key)
	if err != nil || oneWillDo && !added {
		return false, err
	} else if added {
		t.buckets = append(t.buckets, t.newBucket())
	}
	t.buckets[n] = append(t.buckets[n], int32(t.rows))
	return true, nil
}

func (t *hashTable) release(c *Context) {
	t.free(c)
	t.keys.free(c)
}

// build reads the right side into a table. If that grows too large, it calls overflow, and gives the remaining rows to the
// function that this returns. A plan with effects must take its left rows one by one, and so cannot do without the table.
func (j *Join) build(c *Context, t *hashTable, overflow func() (add func() error, _ error)) error {
	mayOverflow := j.RightKeys != nil && c.plan != nil && !c.plan.Effects && !c.plan.Calls && c.plan.Writes != ForUpdate
	var add func() error
	return c.metered(j.Right).Run(c, func() (err error) {
		if add != nil {
			return add()
		}
		err = t.insert(c, j.RightKeys, j.RightCarry, j.oneWillDo())
		if err == nil && mayOverflow && c.tableMustSpill(t.size()) {
			add, err = overflow()
		}
		return err
	})
}

// oneWillDo reports whether the join needs only one right row for each key.
func (j *Join) oneWillDo() bool { return j.Kind >= Semi && j.On == nil }

// match pairs the left row with those of a bucket. For a full join, it marks the right rows that match.
func (j *Join) match(c *Context, t *hashTable, bucket int, used []bool, emit func() error) (matched bool, _ error) {
	visit := func(row int32) (enough bool, _ error) {
		ok, err := j.pair(c, emit)
		matched = matched || ok
		if ok && j.Kind == FullOuter {
			used[row] = true
		}
		return matched && j.Kind >= Semi, err
	}
	err := t.eachCandidate(c, bucket, j.Ways, j.RightCarry, visit)
	return matched, err
}

// hashJoin is one run of a join that reads its right side once.
type hashJoin struct {
	*Join
	parts    []hashTable  // its table, by keyWord.part; nil until that is built, which no left row may mean never
	own      [1]hashTable // the table, if it is built on one core
	probe    keySet       // only for its present key
	used     []bool       // for each of a full join's right rows
	large    *largeJoin   // if it has taken over
	leftRows int
}

func (h *hashJoin) ensureTable(c *Context) (err error) {
	if h.parts != nil {
		return nil
	} else if c.worker != nil {
		h.probe = h.probe.forWorker()
		h.parts, err = c.worker.table(h.Join, false)
		return err
	}
	if h.parts, err = h.buildInParts(c); h.parts != nil || err != nil {
		return err
	}
	h.parts = h.own[:]
	table := &h.own[0]
	err = h.build(c, table, func() (func() error, error) {
		h.large = newLargeJoin(h.Join)
		add := func() error { return h.large.addRight(c) }
		err := table.replay(c, h.RightCarry, add)
		freed := table.size()
		table.release(c)
		c.giveBack(freed)
		*table = hashTable{}
		return add, err
	})
	if h.Kind == FullOuter {
		h.used = make([]bool, table.rows)
	}
	return err
}

func (h *hashJoin) takeLeftRow(c *Context, emit func() error) error {
	if err := h.ensureTable(c); err != nil {
		return err
	}
	if h.large != nil {
		h.leftRows++
		return h.large.addSide(c, &h.large.left, h.LeftKeys, h.LeftCarry, h.leftRows)
	}
	if _, err := h.probe.encode(c, h.LeftKeys); err != nil {
		return err
	}
	word := wordOf(h.probe.key)
	table := &h.parts[word.part(len(h.parts))]
	bucket, found := table.keys.numberOf(word, h.probe.key)
	if !found {
		return h.conclude(c, false, emit)
	}
	matched, err := h.match(c, table, bucket, h.used, emit)
	if err != nil {
		return err
	}
	return h.conclude(c, matched, emit)
}

// hash joins the rows for which runLeft calls probe.
func (j *Join) hash(c *Context, emit func() error, runLeft func(probe func() error) error) error {
	h := hashJoin{Join: j}
	defer func() {
		h.probe.free(c)
		if c.worker == nil {
			builtTable{parts: h.parts}.release(c)
		}
		if h.large != nil {
			h.large.release(c)
		}
	}()
	err := runLeft(func() error { return h.takeLeftRow(c, emit) })
	if err == nil && j.Kind == FullOuter {
		err = h.ensureTable(c)
	}
	if err == nil && h.large != nil {
		return h.large.finish(c, emit)
	}
	for i := 0; i < len(h.used) && err == nil; i++ {
		if !h.used[i] {
			c.setNull(j.LeftCarry)
			h.own[0].load(c, j.RightCarry, i)
			err = emit()
		}
	}
	return err
}
