package session

import (
	"cmp"

	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/spill"
	"regionfast/internal/sql/types"
)

// A cursor's rows go to the disk once they take spillFrom, and then in blocks of spillBlock. An idle cursor thus holds
// little, and a fetch from the disk decodes about a thousand rows.
const spillFrom, spillBlock = 1 << 20, 128 << 10

// keptRows is the rows that a cursor's query has given, numbered from 1:
//
//	dropped | on the disk | in memory
type keptRows struct {
	dropped      int64
	spilled      spill.List
	spilledBytes int // that those would take in memory
	rows         [][]types.Value
	bytes        int // of rows, and of whatever else the cursor holds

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

func (k *keptRows) cover() error { return k.share.Cover(k.account, k.bytes+k.spilled.Memory()) }

func (k *keptRows) mustSpill() bool {
	return k.isFull() && k.spilled.CanGrow(k.spilling.Folder, k.spilling.Holder)
}

// lacksSpareRoom reports whether the next row would take more memory, or more than half of the room on the disk.
func (k *keptRows) lacksSpareRoom() bool {
	folder := k.spilling.Folder
	return k.isFull() && (folder == nil || folder.Used() > folder.Room()/2 || !k.mustSpill())
}

func (k *keptRows) isFull() bool {
	most := spillFrom
	if k.spilled.Len() > 0 {
		most = spillBlock
	}
	return k.bytes > cmp.Or(k.spilling.WorkMemory, most)
}

// spill moves the rows from memory to the disk.
func (k *keptRows) spill() error {
	for len(k.rows) > 0 {
		rows, bytes := 0, 0
		for ; rows < len(k.rows) && bytes <= spillBlock; rows++ {
			bytes += exec.SizeOf(k.rows[rows])
		}
		if err := k.spilled.Append(k.spilling.Folder, k.spilling.Holder, k.rows[:rows], bytes); err != nil {
			return err
		}
		k.rows = k.rows[rows:]
		k.bytes -= bytes
		k.spilledBytes += bytes
	}
	k.rows = nil
	k.share.Shrink(k.account, k.spilled.Memory()+spillBlock)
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
