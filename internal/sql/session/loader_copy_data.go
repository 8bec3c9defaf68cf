package session

import (
	"bytes"
	"io"

	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// copyData is the client's side of COPY FROM, as a reader that can start over.
type copyData struct {
	from   io.Reader
	err    error // that from has ended with
	binary bool
	fields []types.Field // that the table had when the client was asked for the data

	chunks       [][]byte // all full but the last
	next, offset int      // the chunk to read, and the place in it
	bytes, lines int      // of all that has been kept
	taken        int64    // by Read, since the last rewind
	blocksError  error    // with which the last run by the route inBlocks has failed before its commit
	// lacksMemoryForInserts says that a run as inserts was refused for memory, although blocks would have done.
	lacksMemoryForInserts bool

	// letsGo, if not nil, is asked before more is kept. If it says so, the data can no longer be rewound.
	letsGo  func() bool
	passing bool // no more is kept

	account *budget.Account
	share   budget.Share // covers the chunks
}

const copyChunkBytes = 32 << 10

// rewind has the data read again from its start, and reports whether it can be.
func (d *copyData) rewind() bool {
	d.next, d.offset, d.taken = 0, 0, 0
	d.letsGo = nil
	return !d.passing
}

func (d *copyData) Read(p []byte) (int, error) {
	n, err := d.read(p)
	d.taken += int64(n)
	return n, err
}

func (d *copyData) read(p []byte) (int, error) {
	for {
		if d.next < len(d.chunks) && d.offset < len(d.chunks[d.next]) {
			n := copy(p, d.chunks[d.next][d.offset:])
			d.offset += n
			return n, nil
		}
		switch {
		case d.next < len(d.chunks)-1:
			d.next++
			d.offset = 0
		case d.err != nil:
			return 0, d.err
		case d.passing:
			d.chunks = nil
			d.share.Release(d.account)
			return d.from.Read(p)
		case d.letsGo != nil && d.letsGo():
			d.passing = true
		default:
			d.receive()
		}
	}
}

// receive keeps the next bytes that come.
func (d *copyData) receive() {
	if n := len(d.chunks); n == 0 || len(d.chunks[n-1]) == copyChunkBytes {
		d.err = d.share.Cover(d.account, (n+1)*copyChunkBytes)
		if d.err != nil {
			return
		}
		d.chunks = append(d.chunks, make([]byte, 0, copyChunkBytes))
	}
	last := &d.chunks[len(d.chunks)-1]
	room := (*last)[len(*last):copyChunkBytes]
	var n int
	n, d.err = d.from.Read(room)
	*last = (*last)[:len(*last)+n]
	d.bytes += n
	d.lines += max(bytes.Count(room[:n], []byte("\n")), bytes.Count(room[:n], []byte("\r")))
}

// readAhead keeps data until there is enough, and reports false if it ends before that.
func (d *copyData) readAhead(enough func() bool) bool {
	for !enough() && d.err == nil {
		d.receive()
	}
	return enough()
}

// rows returns about how many rows have been kept.
func (d *copyData) rows() int {
	const narrowRow = 48
	if d.binary {
		return d.bytes / narrowRow
	}
	return d.lines
}

// memory returns about how much those would take in a transaction.
func (d *copyData) memory(into []*catalog.Table, perKey int) int {
	return perByte*d.bytes + d.rows()*(1+len(into[0].Indexes))*perKey
}
