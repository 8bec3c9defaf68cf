package sequence

import (
	"errors"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
)

// Nodes that lock a position take turns, and their callers may hold the locks of hot rows meanwhile. So while other
// nodes draw from a sequence too, a reservation only adds to the position, which commutes. Blocks are then in the order
// of their commits, and the reservation learns its own afterwards. It cannot give values back, but with others drawing
// it seldom could.

// errNeedsLock means that a reservation must look at the position, which may be near the sequence's end.
var errNeedsLock = errors.New("the position cannot simply be added to")

// addition returns the change that reserves so many values, or nil if the sequence is too short for that.
func addition(def *catalog.SequenceDef, size int64) *row.Delta {
	const share = 1024 // as in blockAfter
	step := uint64(max(def.Increment, -def.Increment))
	if uint64(size) > uint64(def.Max-def.Min)/(2*share)/step {
		return nil
	}
	total := size * def.Increment
	lowest, highest := def.Min, def.Max-share*total
	if total < 0 {
		lowest, highest = def.Min-share*total, def.Max
	}
	integer := func(column row.Column, n int64) row.Field {
		return row.Field{Column: column, Kind: row.Integer, Int: n}
	}
	return &row.Delta{
		Tests: []row.Test{
			{Comparison: row.AtLeast, Operand: integer(calledColumn, 1)},
			{Comparison: row.AtLeast, Operand: integer(lastColumn, lowest)},
			{Comparison: row.AtMost, Operand: integer(lastColumn, highest)},
		},
		Adds: []row.Add{integer(lastColumn, total)},
	}
}

// reserveByAdding makes a reservation without an exclusive lock. After errNeedsLock, some values may have been skipped.
func (q *Allocators) reserveByAdding(r *reservation) error {
	o := r.ordered
	def := r.table.Sequence
	o.mu.Lock()
	r.gather()
	r.epoch = o.epoch
	r.beganAt = time.Now()
	size := r.size()
	delta := addition(def, size)
	if delta != nil {
		o.repeaters = 0
	}
	o.mu.Unlock()
	if delta == nil || len(r.served) == 0 {
		return errNeedsLock
	}

	var after []byte
	add := func(optimistic bool) error {
		txn := q.db.Begin(kv.Options{Optimistic: optimistic, Guard: r})
		defer txn.Rollback()
		ops := []kv.Op{{Kind: kv.Delta, Key: r.table.SequenceKey(), Delta: delta, After: &after}}
		if err := txn.Do(q.life(), ops); err != nil {
			return err
		} else if !ops[0].Done {
			return errNeedsLock
		}
		return txn.Commit(q.life())
	}
	err := add(true)
	if errors.Is(err, kv.ErrWrongAssumption) || errors.Is(err, kv.ErrConflict) {
		err = add(false) // which waits for a node that has the lock, and keeps no other out
	}
	switch {
	case errors.Is(err, kv.ErrConflict), errors.Is(err, kv.ErrAmbiguous):
		return errNeedsLock
	case err != nil:
		return err
	}
	end := decodePosition(def, after)
	r.granted = q.grantsIn(after, r.committedAt)
	r.found = Position{end.Last - size*def.Increment, true}
	r.block = block{r.found.Last + def.Increment, size}
	return nil
}
