package spill

import (
	"sort"

	"regionfast/internal/sql/types"
)

// maxFilesBesideLists bounds the open Files at which a List is still given one. A List may stay for as long as its
// client likes, and must not take the descriptors that the store needs.
const maxFilesBesideLists = 128

// A role whose Lists have fewer than fewLists Files may have another up to maxFilesBesideFewLists, so that no other
// role's cursors can keep its own from the disk.
const fewLists, maxFilesBesideFewLists = 16, 256

// List is rows on the disk that can be read by their numbers, as a cursor's are. The zero List is empty. It is for one
// goroutine, and must be closed.
type List struct {
	file      *File
	blocks    []block
	length    int64
	isRefused bool // it has found no room, and nobody to give way

	// The block that was read last, from 1, and its rows.
	loaded int
	rows   [][]types.Value
}

// block is some rows that are read together.
type block struct {
	*Run
	first int64
	bytes int // in memory
}

// Len returns the number of rows.
func (l *List) Len() int64 { return l.length }

// Memory returns how many bytes the List holds in memory.
func (l *List) Memory() int {
	const bytesPerBlock = 128
	if l.file == nil {
		return 0
	}
	bytes := l.file.writer.Size() + bytesPerBlock*len(l.blocks)
	if l.loaded != 0 {
		bytes += l.blocks[l.loaded-1].bytes
	}
	return bytes
}

// CanGrow reports whether a folder, which may be nil, seems to have a file and some room for the List.
func (l *List) CanGrow(in *Folder, h *Holder) bool {
	if l.file != nil || in == nil || !in.hasFileFor(h) {
		return l.file != nil
	} else if l.isRefused {
		return in.Used() < in.Room()
	}
	l.isRefused = !in.MakeRoom(h, 1)
	return !l.isRefused
}

func (d *Folder) hasFileFor(h *Holder) bool {
	files := d.files.Load()
	return files < maxFilesBesideLists || files < maxFilesBesideFewLists && d.countLists(h, 0) < fewLists
}

// countLists changes the number of Lists that have a File for a Holder's role, and returns it.
func (d *Folder) countLists(h *Holder, by int) int {
	var role uint32
	if h != nil {
		role = h.Role
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lists == nil {
		d.lists = map[uint32]int{}
	}
	d.lists[role] += by
	count := d.lists[role]
	if count == 0 {
		delete(d.lists, role)
	}
	return count
}

// Append adds a block of rows, which are all of one width and take so many bytes in memory.
func (l *List) Append(in *Folder, h *Holder, rows [][]types.Value, bytes int) (err error) {
	if l.file == nil {
		if l.file, err = in.Create(h); err != nil {
			return err
		}
		in.countLists(h, 1)
	}
	rest := rows
	run, err := l.file.Write(func() (row []types.Value, _ error) {
		if len(rest) > 0 {
			row, rest = rest[0], rest[1:]
		}
		return row, nil
	})
	if err != nil {
		return err
	}
	l.blocks = append(l.blocks, block{run, l.length, bytes})
	l.length += int64(len(rows))
	return nil
}

// At returns a row, counted from zero.
func (l *List) At(n int64) ([]types.Value, error) {
	number := sort.Search(len(l.blocks), func(i int) bool { return l.blocks[i].first > n })
	b := l.blocks[number-1]
	if number != l.loaded {
		run := *b.Run // so that its buffers do not stay
		rows := make([][]types.Value, run.rows)
		for i := range rows {
			var err error
			if rows[i], err = run.Next(); err != nil {
				return nil, err
			}
		}
		l.loaded, l.rows = number, rows
	}
	return l.rows[n-b.first], nil
}

// Close empties the List, and gives its room back.
func (l *List) Close() {
	if l.file != nil {
		l.file.folder.countLists(l.file.holder, -1)
		l.file.Close()
	}
	*l = List{}
}
