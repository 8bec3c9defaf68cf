package mvcc

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// The footer of a table of rows has no checksum. But all that it says follows from the rest of the table, which has:
//
//	data | filter | index | tombstones | properties | metaindex | footer: metaindex's handle, index's handle, format
//
// The metaindex is the last block, and the index ends where the first of the blocks after it begins.
const (
	footerBytes  = 53
	handlesBytes = 40
	// tableMagic ends a table. No block's trailer can equal it.
	tableMagic = "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"
	rowsFormat = 4
	// From this format on a footer has a checksum. The tables of columns that earlier builds wrote are among them.
	firstCheckedFormat = 6
)

// endsWithDamagedFooter reports whether some bytes, which end at an offset of a table, are a footer that does not fit
// the table. Pebble would believe it, and would then panic, leave rows out, or give each a byte too many.
func endsWithDamagedFooter(table io.ReaderAt, read []byte, end int64) (bool, error) {
	if len(read) < footerBytes || !bytes.HasSuffix(read, []byte(tableMagic)) {
		return false, nil
	}
	handles := read[len(read)-footerBytes+1:] // after the kind of checksum, with which no block passes if it is wrong
	if format := binary.LittleEndian.Uint32(handles[handlesBytes:]); format != rowsFormat {
		return format < firstCheckedFormat, nil
	}
	fields := bytes.NewReader(handles[:handlesBytes])
	meta := readHandle(fields)
	index := readHandle(fields)
	if meta.Length > largeBlock || meta.Offset > uint64(end) || endOf(meta) != uint64(end)-footerBytes {
		return true, nil
	}
	metaindex := make([]byte, meta.Length+block.TrailerLen)
	if _, err := table.ReadAt(metaindex, int64(meta.Offset)); err != nil {
		return false, err
	}
	return !passesChecksum(metaindex) || endOf(index) != firstAfterIndex(metaindex[:meta.Length]), nil
}

// readHandle returns zero for bytes that are no handle, where Pebble's own decoder may panic.
func readHandle(from io.ByteReader) block.Handle {
	offset, offsetErr := binary.ReadUvarint(from)
	length, lengthErr := binary.ReadUvarint(from)
	if offsetErr != nil || lengthErr != nil {
		return block.Handle{}
	}
	return block.Handle{Offset: offset, Length: length}
}

func endOf(h block.Handle) uint64 { return h.Offset + h.Length + block.TrailerLen }

// firstAfterIndex returns the lowest offset in a metaindex but the filter's, or zero if it is no metaindex. An entry has
// three lengths of a byte each, a whole name, and a handle. The entries' offsets and their number follow the last.
func firstAfterIndex(metaindex []byte) (first uint64) {
	if len(metaindex) < 4 {
		return 0
	}
	rest := metaindex
	for range binary.LittleEndian.Uint32(metaindex[len(metaindex)-4:]) {
		if len(rest) < 3 || len(rest) < 3+int(rest[1])+int(rest[2]) {
			return 0
		}
		name := rest[3:][:rest[1]]
		handle := readHandle(bytes.NewReader(rest[3+len(name):][:rest[2]]))
		rest = rest[3+len(name)+int(rest[2]):]
		if !bytes.HasPrefix(name, []byte("fullfilter.")) && (first == 0 || handle.Offset < first) {
			first = handle.Offset
		}
	}
	return first
}
