package exec

import (
	"slices"

	"regionfast/internal/sql/types"
)

// This file has workers compute the partitions of a window, once its rows have been sorted in memory.

// suitsWorkers reports whether the window has partitions, and its functions need nothing of the session.
func (w *Window) suitsWorkers() bool {
	needsSession := func(call *AggregateCall) bool { return call.Fold != nil || call.Distinct || !call.Func.SelfContained }
	return w.Partition != nil && suitWorkers(w.Parts().Exprs) && !slices.ContainsFunc(w.Calls, needsSession)
}

// trySweep is emitPartitions on many cores, if that pays. It reports whether it has been.
func (w *Window) trySweep(c *Context, rows *largeSorter, emit func() error) (done bool, _ error) {
	if rows.file != nil || !c.maySweep() || c.tasksFor(len(rows.rows)) < 2 || !w.suitsWorkers() {
		return false, nil
	}
	s := &sweep{c: c, workers: c.affordableWorkers()}
	if s.workers < 2 {
		return false, nil
	}
	slots := append(w.Parts().Makes, w.Carry...)
	work := func(k *worker) error {
		share := &largeSorter{sorter: sorter{keys: rows.keys, rows: k.job.rows}}
		share.bytes = rows.bytes / len(rows.rows) * len(share.rows)
		return k.handOver(slots, func(emit func() error) error { return w.emitPartitions(&k.Context, share, emit) })
	}
	pieces := func(yield func(piece) bool) {
		for rest := rows.rows; len(rest) > 0; {
			end := w.endOfPartition(rest, min(c.rowsPerTask(), len(rest))-1)
			if !yield(piece{rows: rest[:end]}) {
				return
			}
			rest = rest[end:]
		}
	}
	return true, s.runOver(pieces, work, func(batch *buffer) error { return batch.replay(c, slots, emit) })
}

// endOfPartition returns the first of some sorted rows that is in a later partition than one of them.
func (w *Window) endOfPartition(rows [][]types.Value, of int) int {
	end, _ := slices.BinarySearchFunc(rows, rows[of], func(row, within []types.Value) int {
		return 2*compareKeys(w.Partition, row, within) - 1
	})
	return end
}
