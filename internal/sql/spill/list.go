package spill

import (
	"sort"

	"regionfast/internal/sql/types"
)

// maxFilesBesideLists bounds the open Files at which a List is still given one. A List may stay for as long as its
// client likes, and must not take the descriptors that the store needs.
const maxFilesBesideLists = 128

// List is rows on the disk that can be read by their numbers, as a cursor's are. The zero List is empty. It is for one
// goroutine, and must be closed.
type List struct {
	file   *File
	blocks []block
	length int64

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
func (l *List) CanGrow(in *Folder) bool {
	return l.file != nil || in != nil && in.files.Load() < maxFilesBesideLists && in.Used() < in.Room()
}

// Append adds a block of rows, which are all of one width and take so many bytes in memory.
func (l *List) Append(in *Folder, rows [][]types.Value, bytes int) (err error) {
	if l.file == nil {
		if l.file, err = in.Create(); err != nil {
			return err
		}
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
		l.file.Close()
	}
	*l = List{}
}
