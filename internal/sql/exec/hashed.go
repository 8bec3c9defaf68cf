package exec

import (
	"errors"
	"slices"
)

// Hashed is a tree that runs for each row of an outer query, and whose conditions on that row no index serves well. Its
// first run passes its rows on, and keeps them in a hash table, in which the later runs find theirs.
type Hashed struct {
	Input Node // which reads nothing of the outer row
	// Keys are of the input's rows, and must equal Probes, which are of the outer row.
	Keys, Probes []*Expr
	Ways         []Way
	Carry        []Slot
	Cache        int
	// LookUp, if not nil, finds the same rows through an index. It serves the first so many runs, until it has
	// read so many rows. It serves all the runs if the table would be too large.
	LookUp              Node
	LookUps, LookUpRows int
	// Otherwise, if not nil, gives the rows of a run that finds none in the table.
	Otherwise Node
}

// leastHashedBytes is what the table may take even on a small node.
const leastHashedBytes = 64 << 20

// hashedRows is what a Hashed keeps for its statement.
type hashedRows struct {
	hashTable
	// If the table would be too large, or a key fails for some row, the input is read again for each run.
	built, forgone bool
	runs           int
	rowsLeft       int  // for LookUp to read
	mayInterrupt   bool // LookUp is running, and emits nothing until it has read all its rows
}

// Parts implements Node.
func (h *Hashed) Parts() Parts {
	p := Parts{Inputs: []Node{h.Input}, Exprs: slices.Concat(h.Keys, h.Probes)}
	for _, way := range h.Ways {
		p.Exprs = append(p.Exprs, way.Keys...)
		for _, bound := range way.Bounds {
			p.Exprs = append(p.Exprs, bound.Value)
		}
	}
	if h.LookUp != nil {
		p.Inputs = append(p.Inputs, h.LookUp)
	}
	return p
}

// Run implements Node. Unless it has a LookUp it may emit rows that do not match, so the conditions must then be
// applied above it too.
func (h *Hashed) Run(c *Context, emit func() error) error {
	t, again := c.caches[h.Cache].(*hashedRows)
	if !again {
		t = &hashedRows{rowsLeft: c.scaled(h.LookUpRows)}
		c.caches[h.Cache] = t
		if c.rehearsing() == nil && h.LookUp == nil { // this may be the only run, and its reader may want only one row
			return h.fill(c, t, emit)
		}
	}
	t.runs++
	if !t.built && !t.forgone && (t.runs > c.scaled(h.LookUps) || t.rowsLeft < 0) {
		if err := h.build(c, t); err != nil {
			return err
		}
	}
	if h.LookUp != nil && !t.isReady() {
		return h.lookUp(c, t, emit)
	} else if t.forgone {
		return c.metered(h.Input).Run(c, emit)
	}
	_, err := t.keys.encode(c, h.Probes)
	if ownFault(err) && h.LookUp != nil { // the conditions report that, if a row comes to it
		return c.metered(h.LookUp).Run(c, emit)
	} else if ownFault(err) {
		return t.replay(c, h.Carry, emit)
	} else if err != nil {
		return err
	}
	bucket, found := t.keys.find()
	if !found && h.Otherwise != nil {
		return h.Otherwise.Run(c, emit)
	} else if !found {
		return nil
	}
	return t.eachCandidate(c, bucket, h.Ways, h.Carry, func(int32) (bool, error) { return false, emit() })
}

var errLongLookUp = errors.New("a subquery had better read its whole table")

func (h *Hashed) lookUp(c *Context, t *hashedRows, emit func() error) error {
	_, isAggregate := h.LookUp.(*Aggregate)
	t.mayInterrupt = isAggregate && !t.forgone
	err := c.metered(h.LookUp).Run(c, emit)
	t.mayInterrupt = false
	if err == errLongLookUp {
		return h.Run(c, emit)
	}
	return err
}

// countLookedUp follows a scan's read of so many rows.
func (s *Scan) countLookedUp(c *Context, rows int) error {
	if s.Hashed == 0 {
		return nil
	}
	t, ok := c.caches[s.Hashed].(*hashedRows)
	if !ok {
		return nil
	}
	t.rowsLeft -= rows
	if t.rowsLeft < 0 && t.mayInterrupt {
		return errLongLookUp
	}
	return nil
}

func (h *Hashed) build(c *Context, t *hashedRows) error {
	rehearsal := c.rehearsal
	c.rehearsal = nil // which would only put off this one read
	defer func() { c.rehearsal = rehearsal }()
	err := h.fill(c, t, nil)
	if ownFault(err) && h.LookUp != nil { // it may be that of a row which no run will ask for
		t.forgone = true
		return nil
	}
	return err
}

// fill reads the input into the table, and passes its rows on unless emit is nil. A table that is not whole is dropped.
func (h *Hashed) fill(c *Context, t *hashedRows, emit func() error) error {
	err := runUntil(c, h.Input, func() (enough bool, _ error) {
		if err := h.keep(c, t); err != nil || emit == nil {
			return t.forgone, err
		}
		return false, emit()
	})
	t.built = err == nil
	if err != nil {
		t.drop(c)
	}
	return err
}

// keep adds the row in the slots to the table, unless that has been forgone.
func (h *Hashed) keep(c *Context, t *hashedRows) error {
	if t.forgone {
		return nil
	}
	err := t.insert(c, h.Keys, h.Carry, false)
	if ownFault(err) || err == nil && t.size() > max(c.gauge().share, leastHashedBytes) {
		t.forgone = true
		t.drop(c)
		return nil
	}
	return err
}

func (t *hashedRows) drop(c *Context) {
	t.release(c)
	t.hashTable = hashTable{}
}

func (t *hashedRows) isReady() bool { return t.built && !t.forgone }

// isSuperseded reports whether a scan is of a Hashed's LookUp, and will not run again.
func (s *Scan) isSuperseded(c *Context) bool {
	t, ok := c.caches[s.Hashed].(*hashedRows)
	return ok && t.isReady()
}
