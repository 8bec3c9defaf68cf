package exec

import "slices"

// Hashed is a tree that runs for each row of an outer query, and whose conditions on that row no index serves. From its
// second run on, it finds its rows in a hash table, which it builds by reading them once.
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
		c.caches[h.Cache] = new(hashedRows)
		return c.metered(h.Input).Run(c, emit)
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
	err := runUntil(c, h.Input, func() (enough bool, err error) {
		err = t.insert(c, h.Keys, h.Carry, false)
		t.forgone = ownFault(err) || t.size() > max(c.workMemory(), leastHashedBytes)
		if ownFault(err) {
			err = nil
		}
		return t.forgone, err
	})
	if err != nil || t.forgone {
		t.free(c)
		t.keys.free(c)
		t.hashTable = hashTable{}
	}
	t.built = err == nil
	return err
}
