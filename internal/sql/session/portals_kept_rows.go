package session

import (
	"cmp"
	"slices"

	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/exec"
	planner "regionfast/internal/sql/plan"
	"regionfast/internal/sql/spill"
	"regionfast/internal/sql/types"
)

// keptRows is the rows that a cursor's query has given, numbered from 1:
//
//	dropped | on the disk | in memory
type keptRows struct {
	dropped      int64
	spilled      spill.List
	spilledBytes int // that those would take in memory
	rows         [][]types.Value
	bytes        int // of rows
	besides      int // the bytes of whatever else the cursor holds

	spilling exec.Spilling // with no folder, all rows stay in memory
	account  *budget.Account
	share    budget.Share
}

// count returns how many rows there have been.
func (k *keptRows) count() int64 { return k.dropped + k.spilled.Len() + int64(len(k.rows)) }

// keep adds a row.
func (k *keptRows) keep(row []types.Value) error {
	if k.mustSpill() {
		if err := k.spill(); err != nil {
			return err
		}
	}
	k.rows = append(k.rows, row)
	k.bytes += exec.SizeOf(row)
	return k.cover()
}

func (k *keptRows) cover() error {
	return k.share.Cover(k.account, k.bytes+k.besides+k.spilled.Memory())
}

func (k *keptRows) mustSpill() bool {
	return k.isFull() && k.spilled.CanGrow(k.spilling.Folder, k.spilling.Holder)
}

// lacksSpareRoom reports whether the next row would take more memory, or more than half of the room on the disk.
func (k *keptRows) lacksSpareRoom() bool {
	folder := k.spilling.Folder
	return k.isFull() && (folder == nil || folder.Used() > folder.Room()/2 || !k.mustSpill())
}

func (k *keptRows) isFull() bool {
	most := exec.SpillFrom
	if k.spilled.Len() > 0 {
		most = exec.SpillBlock
	}
	return k.bytes > cmp.Or(k.spilling.WorkMemory, most)
}

// spill moves the rows from memory to the disk.
func (k *keptRows) spill() error {
	for len(k.rows) > 0 {
		rows, bytes, err := k.spilling.AppendBlock(&k.spilled, k.rows)
		if err != nil {
			return err
		}
		k.rows = k.rows[rows:]
		k.bytes -= bytes
		k.spilledBytes += bytes
	}
	k.rows = nil
	k.share.Shrink(k.account, k.besides+k.spilled.Memory()+exec.SpillBlock)
	return nil
}

// row returns one that has not been dropped.
func (k *keptRows) row(n int64) ([]types.Value, error) {
	i := n - k.dropped - 1
	if i >= k.spilled.Len() {
		return k.rows[i-k.spilled.Len()], nil
	}
	row, err := k.spilled.At(i)
	return row, cmp.Or(err, k.cover())
}

// dropAll forgets all the rows so far.
func (k *keptRows) dropAll() {
	k.dropped = k.count()
	k.spilled.Close()
	k.rows = nil
	k.bytes, k.spilledBytes = 0, 0
	k.share.Release(k.account)
}

// cursorOverQueue gives a portal a cursor over some rows, and closes their queue.
func (ps *portals) cursorOverQueue(p *portal, command string, rows *exec.RowQueue) error {
	defer rows.Close()
	p.cursor = ps.newCursor(p, command)
	if rows != nil {
		p.cursor.spilling = rows.Spilling
	}
	for rows.Len() > 0 {
		row, err := rows.Pop()
		if err == nil {
			err = p.cursor.keep(row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// collectAhead runs a cursor's query to its end. The caller closes the queue, unless there is an error.
func (ps *portals) collectAhead(plan *exec.Plan, params []types.Value) (*exec.RowQueue, *exec.ReadAhead, error) {
	s := ps.s
	readAhead := &exec.ReadAhead{EachRow: planner.WritesForEachRow(plan)}
	s.run.ReadAhead = readAhead
	defer func() { s.run.ReadAhead = nil }()
	rows := new(exec.RowQueue)
	if plan.LockedKeys == nil { // see lockedRows, which takes rows out of the middle
		rows.Spilling = s.Spilling()
	}
	counted := 0
	count, err := s.runPlan(plan, params, nil, sinkFunc(func(row []types.Value) (int, error) {
		if s.execution.rows == 1 { // the statement may have started over
			rows.Close()
			counted = 0
		}
		err := rows.Push(slices.Clone(row))
		more := max(rows.Memory()-counted, 1) // a sink that keeps nothing would have the client's buffer sent
		counted = max(counted, rows.Memory())
		return more, err
	}))
	if err != nil || count == 0 {
		rows.Close()
	}
	return rows, readAhead, err
}
