package exec

import (
	"cmp"

	"regionfast/internal/sql/spill"
	"regionfast/internal/sql/types"
)

// Rows that are kept for a cursor or a loop go to the disk once they take SpillFrom, and then in blocks of SpillBlock.
// An idle cursor thus holds little, and a fetch from the disk decodes about a thousand rows.
const SpillFrom, SpillBlock = 1 << 20, 128 << 10

// RowQueue is the rows of a query that has had to run ahead of its reader. All are pushed before any is popped. It is for
// one goroutine, and must be closed. A nil RowQueue is empty, and can take no row.
type RowQueue struct {
	Spilling Spilling // with no folder, all rows stay in memory

	spilled spill.List
	taken   int64           // of those
	rows    [][]types.Value // that come after them
	bytes   int             // of rows
	widest  int             // of the blocks, one of which is in memory while it is read
}

// Len returns how many rows are left.
func (q *RowQueue) Len() int64 {
	if q == nil {
		return 0
	}
	return q.spilled.Len() - q.taken + int64(len(q.rows))
}

// HasSpilled reports whether some rows have gone to the disk, so that Memory does not cover those that are popped.
func (q *RowQueue) HasSpilled() bool { return q != nil && q.spilled.Len() > 0 }

// Memory returns the most that the rows pushed so far will take in memory.
func (q *RowQueue) Memory() int {
	if q == nil {
		return 0
	}
	return q.bytes + q.widest + q.spilled.Memory()
}

// Push adds a row, which it keeps.
func (q *RowQueue) Push(row []types.Value) error {
	most := SpillFrom
	if q.HasSpilled() {
		most = SpillBlock
	}
	if to := q.Spilling; q.bytes > cmp.Or(to.WorkMemory, most) && q.spilled.CanGrow(to.Folder, to.Holder) {
		for len(q.rows) > 0 {
			count, bytes, err := to.AppendBlock(&q.spilled, q.rows)
			if err != nil {
				return err
			}
			q.rows, q.bytes, q.widest = q.rows[count:], q.bytes-bytes, max(q.widest, bytes)
		}
		q.rows = nil
	}
	q.rows = append(q.rows, row)
	q.bytes += SizeOf(row)
	return nil
}

// Pop takes the first row that is left. There must be one.
func (q *RowQueue) Pop() ([]types.Value, error) {
	if q.taken < q.spilled.Len() {
		q.taken++
		return q.spilled.At(q.taken - 1)
	}
	row := q.rows[0]
	q.rows[0] = nil
	q.rows = q.rows[1:]
	return row, nil
}

// Close empties the queue, and gives its room on the disk back.
func (q *RowQueue) Close() {
	if q != nil {
		q.spilled.Close()
		*q = RowQueue{Spilling: q.Spilling}
	}
}

// AppendBlock adds the first of some rows to a list. It returns how many, and the bytes that they take in memory.
func (to Spilling) AppendBlock(list *spill.List, rows [][]types.Value) (count, bytes int, _ error) {
	for ; count < len(rows) && bytes <= SpillBlock; count++ {
		bytes += SizeOf(rows[count])
	}
	return count, bytes, list.Append(to.Folder, to.Holder, rows[:count], bytes)
}
