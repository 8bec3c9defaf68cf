package locks

import (
	"math/bits"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// A change is a few bytes in its prepare, but its outcome's log entry carries the whole resulting row. By then the
// transaction has committed, and it is too late to refuse it. So the table reserves room for that row when the
// change is admitted.
//
// The row can still grow, through other changes that commit first. So each key has a bound on its row that holds
// whichever of its pending changes commit, and reserves that bound once for each of them:
//
//	reserved = sum over keys of (pending changes) * (stored row + the most that they can add to it)
//
// A change that makes a row wider therefore pays for all the others on that row. If the sum would pass the limit,
// it is the newcomer that is refused.

const (
	// maxBacklog bounds the changes to one row that are not yet folded. One undecided transaction holds up all later
	// ones, for up to 5 s in a failover, and the busiest row takes 15,000 a second: 75,000.
	maxBacklog = 100_000
	// maxBacklogAge is how long a committed change may wait to be folded before its row takes no more. It is longer
	// than any failover. It also keeps the attempts that their gateways cannot finish close together in time, which
	// lets the ranges drop the outcomes of all others: see txn.Coordinator.Finished.
	maxBacklogAge = 10 * time.Second

	// A field that adds at most narrowField bytes to a row is not tracked. Instead every column that has a pending
	// change is allowed columnSlack: such a field, its header, and the digits that many additions can carry into.
	narrowField, columnSlack = 24, 48
)

// growth is what the pending changes of one key can do to the size of its row.
type growth struct {
	deltas   int // prepared, and neither aborted nor folded
	rowBound int // on the result of any of them, as worked out when the last was added
	wide     []wideFields
}

// wideFields counts the pending fields of one column whose widths are within a factor of two. An exact maximum
// could not be lowered again without a walk through all the claims of a hot row.
type wideFields struct {
	column        row.Column
	class         int // the number of bits in the width
	count, widest int
}

// count adds a change if sign is 1, and removes it if sign is -1.
func (g *growth) count(c *row.Delta, sign int) {
	g.deltas += sign
	for _, add := range c.Adds {
		// A sum may take its integer digits from one operand, and its fraction from another.
		g.countField(add.Column, 2*add.Width(), sign)
	}
	for _, set := range c.Sets {
		g.countField(set.Column, set.Width(), sign)
	}
}

func (g *growth) countField(column row.Column, width, sign int) {
	if width <= narrowField {
		return
	}
	class := bits.Len(uint(width))
	i := slices.IndexFunc(g.wide, func(w wideFields) bool { return w.column == column && w.class == class })
	if i < 0 {
		i = len(g.wide)
		g.wide = append(g.wide, wideFields{column: column, class: class})
	}
	fields := &g.wide[i]
	fields.count += sign
	fields.widest = max(fields.widest, width)
	if fields.count == 0 {
		g.wide = slices.Delete(g.wide, i, i+1)
	}
}

// bound returns the most that a row can come to through the counted changes, which touch at most so many columns.
func (g *growth) bound(stored []byte, columns int) int {
	bound := row.Width(stored) + columns*columnSlack
	for _, fields := range g.wide {
		bound += fields.widest
	}
	return bound
}

func (g *growth) reserved() int { return g.deltas * g.rowBound }

// growthWith returns what the key state's growth would be with one more change. The row must be loaded.
func (s *keyState) growthWith(c *row.Delta) growth {
	g := s.growth
	g.wide = slices.Clone(g.wide)
	g.count(c, 1)
	columns := len(c.Adds) + len(c.Sets)
	if s.growth.deltas > 0 {
		columns += len(s.escrow)
	}
	g.rowBound = g.bound(s.row, columns)
	return g
}

// resultBound returns the most that a row can come to through one change alone.
func resultBound(stored []byte, c *row.Delta) int {
	alone := keyState{row: stored}
	return alone.growthWith(c).rowBound
}

func changesRow(it *rpc.Item) bool { return it.Mode == rpc.Delta && it.Delta.Writes() }

// CheckSize says whether there is room for a record that Admit has just let in. It returns rpc.OK, rpc.TooLarge if
// there never will be, or rpc.Backlogged if there is none until others are resolved.
func (t *Table) CheckSize(r *state.PreparedTxn, limits rpc.SizeLimits) rpc.Status {
	own := 0
	reserved := t.reservedBytes
	size := r.Size()
	backlogged := t.preparedBytes+size > limits.Records()
	for i := range r.Items {
		it := &r.Items[i]
		if !changesRow(it) {
			continue
		}
		s := t.keyState(it.Key)
		g := s.growthWith(it.Delta)
		own += resultBound(s.row, it.Delta)
		reserved += g.reserved() - s.growth.reserved()
		// One row may have only half of the room, so that the rest of its range goes on.
		if g.deltas > maxBacklog || g.deltas > 1 && g.reserved() > limits.ChangedRows()/2 {
			backlogged = true
		}
		if s.unfolded() && r.Time.Sub(s.decided.At(s.folded).Time) > maxBacklogAge {
			backlogged = true
		}
	}
	switch {
	case own > limits.Transaction() || size > limits.Request():
		return rpc.TooLarge
	case backlogged || reserved > limits.ChangedRows() && reserved > t.reservedBytes:
		return rpc.Backlogged
	}
	return rpc.OK
}

// Weight returns about how many bytes a record that Admit has just let in will put in the log, with its outcome.
func (t *Table) Weight(r *state.PreparedTxn) int {
	bytes := r.Size()
	for i := range r.Items {
		if it := &r.Items[i]; changesRow(it) {
			bytes += len(t.keyState(it.Key).row)
		}
	}
	return bytes
}

// countHeld notes a row that stays in memory for as long as a transaction holds a delta on it.
func (t *Table) countHeld(owner base.TxnID, stored []byte) {
	if len(stored) <= smallRow {
		return
	}
	if t.heldBytes == nil {
		t.heldBytes = map[base.TxnID]int{}
	}
	t.heldBytes[owner] += len(stored)
}

// Outgrown reports whether the rows that have been read for a transaction's deltas, under its locks or for the
// attempt's prepare, are already more than CheckSize would admit. Reading the rest would only fill the memory.
func (t *Table) Outgrown(owner, attempt base.TxnID, limits rpc.SizeLimits) bool {
	if p := t.preloads[attempt]; p != nil && p.changedBytes > limits.Transaction() {
		return true
	}
	return t.heldBytes[owner] > limits.Transaction()
}

// HasReservedRoom reports whether anything counts against the limits of CheckSize.
func (t *Table) HasReservedRoom() bool { return t.preparedBytes != 0 || t.reservedBytes != 0 }

// reserve makes room for the row that will result from a prepared change.
func (t *Table) reserve(s *keyState, c *row.Delta) {
	t.load(s)
	t.reservedBytes -= s.growth.reserved()
	s.growth = s.growthWith(c)
	t.reservedBytes += s.growth.reserved()
}

// unreserve gives that room back, once the change is aborted or folded.
func (t *Table) unreserve(s *keyState, c *row.Delta) {
	t.reservedBytes -= s.growth.rowBound
	s.growth.count(c, -1)
}
