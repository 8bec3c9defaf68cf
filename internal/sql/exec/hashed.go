package exec

import "slices"

// Hashed is a tree that runs for each row of an outer query, and whose conditions on that row no index serves. Its first
// run passes its rows on, and keeps them in a hash table, in which the later runs find theirs.
type Hashed struct {
	Input Node // which reads nothing of the outer row
	// Keys are of the input's rows, and must equal Probes, which are of the outer row.
	Keys, Probes []*Expr
	Ways         []Way
	Carry        []Slot
	Cache        int
}

// leastHashedBytes is what the table may take even on a small node.
const leastHashedBytes = 64 << 20

// hashedRows is what a Hashed keeps for its statement.
type hashedRows struct {
	hashTable
	// If the table would be too large, or a key fails for some row, the input is read again for each run.
	built, forgone bool
}

// Parts implements Node.
func (h *Hashed) Parts() Parts {
	return Parts{Inputs: []Node{h.Input}, Exprs: slices.Concat(h.Keys, h.Probes)}
}

// Run implements Node. It may emit rows that do not match, so the conditions must be applied above it too.
func (h *Hashed) Run(c *Context, emit func() error) error {
	t, again := c.caches[h.Cache].(*hashedRows)
	if !again {
		t = new(hashedRows)
		c.caches[h.Cache] = t
		if c.rehearsing() == nil { // this may be the only run, and its reader may want only one row
			return h.fill(c, t, emit)
		}
	}
	if !t.built && !t.forgone {
		if err := h.build(c, t); err != nil {
			return err
		}
	}
	if t.forgone {
		return c.metered(h.Input).Run(c, emit)
	}
	if t.rows == 0 {
		return nil
	}
	if _, err := t.keys.encode(c, h.Probes); ownFault(err) { // which the conditions report, if a row comes to it
		return t.replay(c, h.Carry, emit)
	} else if err != nil {
		return err
	}
	bucket, found := t.keys.find()
	if !found {
		return nil
	}
	return t.eachCandidate(c, bucket, h.Ways, h.Carry, func(int32) (bool, error) { return false, emit() })
}

func (h *Hashed) build(c *Context, t *hashedRows) error {
	rehearsal := c.rehearsal
	c.rehearsal = nil // which would only put off this one read
	defer func() { c.rehearsal = rehearsal }()
	return h.fill(c, t, nil)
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
	if ownFault(err) || err == nil && t.size() > max(c.workMemory(), leastHashedBytes) {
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
