package kv

import "sync/atomic"

// Habit is what transactions have been seen to do after one operation of a statement. Applications repeat
// themselves, so it predicts what the next transaction will do, in time to take the right lock at once:
//
//   - A Delta whose row is usually read afterwards takes the exclusive lock, as in PostgreSQL. A shared lock would
//     have to be upgraded, and two upgrades deadlock. So does one that is usually followed by a draw: see DrawOrder.HoldRows.
//   - A Get whose row is usually written afterwards, and that has lost a race for it, waits for its turn among the
//     others that do the same. Otherwise all would read one version, and all but one would fail.
//
// A wrong prediction costs time, and never changes a result. The zero Habit predicts nothing. It is safe for
// concurrent use; of two updates at once one may be lost, which does no harm.
type Habit struct {
	score     atomic.Int32 // how much more often, of late, the operation was followed than not
	contended atomic.Bool
	draws     atomic.Bool
	sinceDraw atomic.Int32 // above zero once drawMemory transactions in a row have not drawn, or the very first
}

// maxScore is how many transactions it takes to unlearn a habit.
const maxScore = 32

// drawMemory is how many it takes to forget a draw. It is more, since to be wrong about that can cause a deadlock.
const drawMemory = 1024

// Observe notes whether, in one transaction, a Delta was followed by a read of its row, or a Get by a write.
func (h *Habit) Observe(followed bool) {
	score := h.score.Load()
	switch {
	case followed && score < maxScore:
		h.score.Store(score + 1)
	case !followed && score > 0:
		h.score.Store(score - 1)
	case !followed && h.Contended():
		h.SetContended(false)
	}
}

// Usual reports whether the operation is followed more often than not.
func (h *Habit) Usual() bool { return h.score.Load() > 0 }

// SetContended notes that a Get has lost a race for its row, or else that waiting for a turn has not helped.
func (h *Habit) SetContended(contended bool) { h.contended.Store(contended) }

// Contended returns what was last set.
func (h *Habit) Contended() bool { return h.contended.Load() }

// SetDraws notes whether a transaction has drawn from a sequence after a Delta.
func (h *Habit) SetDraws(draws bool) {
	if draws != h.Draws() {
		h.draws.Store(draws)
	}
	if since := h.sinceDraw.Load(); draws && since != -drawMemory {
		h.sinceDraw.Store(-drawMemory)
	} else if !draws && since <= 0 {
		h.sinceDraw.Store(since + 1)
	}
}

// MayDraw reports whether some recent transaction has drawn after a Delta, or nothing is known yet.
func (h *Habit) MayDraw() bool { return h.sinceDraw.Load() <= 0 }

// Draws returns what was last set.
func (h *Habit) Draws() bool { return h.draws.Load() }
