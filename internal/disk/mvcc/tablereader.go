package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
)

// blockReader goes through the entries of a block whose checksum is right.
type blockReader struct {
	rest       []byte
	key, value []byte
}

func (b *blockReader) reset(data []byte) {
	offsets := int(binary.LittleEndian.Uint32(data[len(data)-4:]))
	b.rest = data[:len(data)-4*(offsets+1)]
}

func (b *blockReader) next() bool {
	rest := b.rest
	if len(rest) == 0 {
		return false
	}
	shared, other, value := int(rest[0]), int(rest[1]), int(rest[2])
	if shared|other|value < 0x80 {
		rest = rest[3:]
	} else {
		shared, rest = cutLength(rest)
		other, rest = cutLength(rest)
		value, rest = cutLength(rest)
	}
	b.key = append(b.key[:shared], rest[:other]...)
	b.value = rest[other : other+value]
	b.rest = rest[other+value:]
	return true
}

func cutLength(data []byte) (length int, rest []byte) {
	n, width := binary.Uvarint(data)
	return int(n), data[width:]
}

func (b *blockReader) handle() block.Handle {
	offset, rest := cutLength(b.value)
	length, _ := cutLength(rest)
	return block.Handle{Offset: uint64(offset), Length: uint64(length)}
}

// userKey returns the key without its kind.
func (b *blockReader) userKey() []byte { return b.key[:len(b.key)-kindBytes] }

// nextFrom moves to the next entry that is not below a key.
func (b *blockReader) nextFrom(from []byte) bool {
	for b.next() {
		if from == nil || compare(b.userKey(), from) >= 0 {
			return true
		}
	}
	return false
}

const readAheadBytes = 128 << 10

// tableReader reads a table once, in order, for a merge. It takes a fifth of the time of Pebble's iterators, and leaves
// the block cache alone.
type tableReader struct {
	file vfs.File
	size uint64

	window   []byte // some of the file
	windowAt uint64

	named      map[string]block.Handle // by the metaindex
	properties map[string]string
	topIndex   block.Handle

	from   []byte        // the key to begin at, until that has been found
	levels []blockReader // of the index, and then the rows
	blocks [][]byte      // the memory of each of those
}

// describe reads what a table says of itself. That is nothing, unless it is a table of rows.
func (t *tableReader) describe() error {
	info, err := t.file.Stat()
	if err != nil {
		return err
	}
	t.size = uint64(info.Size())
	footer, err := t.read(t.size-footerBytes, footerBytes)
	if err != nil || binary.LittleEndian.Uint32(footer[1+handlesBytes:]) != rowsFormat {
		return err
	}
	damaged, err := endsWithDamagedFooter(t.file, footer, int64(t.size))
	if damaged || err != nil || !bytes.HasSuffix(footer, []byte(tableMagic)) {
		return err // Pebble will read it, and report that
	}
	handles := bytes.NewReader(footer[1:])
	meta := readHandle(handles)
	t.topIndex = readHandle(handles)
	t.named, t.properties = map[string]block.Handle{}, map[string]string{}
	if err := t.each(meta, func(b *blockReader) { t.named[string(b.key)] = b.handle() }); err != nil {
		return err
	}
	return t.each(t.named[propertiesName], func(b *blockReader) { t.properties[string(b.key)] = string(b.value) })
}

func (t *tableReader) isPlain() bool {
	_, plain := t.properties[plainProperty]
	return plain
}

// timeAbove returns a time above that of every version in the table.
func (t *tableReader) timeAbove() uint64 {
	coded, known := t.properties[timeProperty]
	if !known {
		return math.MaxUint64
	}
	lower, rest := cutLength([]byte(coded)[1:]) // after the property's id
	width, _ := cutLength(rest)
	return uint64(lower) + uint64(width)
}

func (t *tableReader) endOfRows() uint64 {
	end, _ := binary.Uvarint([]byte(t.properties["rocksdb.data.size"]))
	return end
}

const tombstonesName = "rocksdb.range_del2"

func (t *tableReader) hasOnlyTombstones() bool {
	_, some := t.named[tombstonesName]
	return some && t.properties["rocksdb.num.entries"] == t.properties["rocksdb.num.range-deletions"]
}

// read returns some of the file, which lasts until the next call.
func (t *tableReader) read(offset, length uint64) ([]byte, error) {
	if offset > t.size || length > t.size-offset {
		return nil, fmt.Errorf("%w: it is too short", pebble.ErrCorruption)
	}
	if offset < t.windowAt || offset+length > t.windowAt+uint64(len(t.window)) {
		size := int(min(max(length, readAheadBytes), t.size-offset))
		t.window, t.windowAt = slices.Grow(t.window[:0], size), offset
		if n, err := t.file.ReadAt(t.window[:size], int64(offset)); n < size {
			return nil, err
		}
		t.window = t.window[:size]
	}
	return t.window[offset-t.windowAt:][:length], nil
}

// readStored returns a block as it is in the file, with its trailer. It lasts until the next read.
func (t *tableReader) readStored(h block.Handle) ([]byte, error) {
	data, err := t.read(h.Offset, h.Length+block.TrailerLen)
	if len(data) > readAheadBytes {
		t.window = nil // or each run of a merge would keep its largest row twice
	}
	if err == nil && !passesChecksum(data) {
		return nil, fmt.Errorf("%w: the block of %d bytes at %d fails its checksum", pebble.ErrCorruption, h.Length, h.Offset)
	}
	return data, err
}

// readBlock returns a block in some memory, if that is large enough.
func (t *tableReader) readBlock(memory []byte, h block.Handle) ([]byte, error) {
	data, err := t.readStored(h)
	switch {
	case err != nil:
		return nil, err
	case data[h.Length] == snappyCompressed:
		return s2.Decode(memory[:cap(memory)], data[:h.Length])
	}
	return append(memory[:0], data[:h.Length]...), nil
}

// each visits the entries of one block.
func (t *tableReader) each(h block.Handle, visit func(*blockReader)) error {
	data, err := t.readBlock(nil, h)
	if err != nil {
		return err
	}
	var b blockReader
	for b.reset(data); b.next(); {
		visit(&b)
	}
	return nil
}

// begin readies a plain table to be read from one of Pebble's keys on.
func (t *tableReader) begin(from []byte) error {
	depth := 2
	if _, hasParts := t.properties["rocksdb.index.partitions"]; hasParts {
		depth++
	}
	t.from, t.levels, t.blocks = from, make([]blockReader, depth), make([][]byte, depth)
	return t.load(0, t.topIndex)
}

func (t *tableReader) load(level int, h block.Handle) (err error) {
	if t.blocks[level], err = t.readBlock(t.blocks[level], h); err == nil {
		t.levels[level].reset(t.blocks[level])
	}
	return err
}

// rows is at the entry that next has found.
func (t *tableReader) rows() *blockReader { return &t.levels[len(t.levels)-1] }

// index is at the entry of the block that has those rows. Its key is not below any of them, and is below all later ones.
func (t *tableReader) index() *blockReader { return &t.levels[len(t.levels)-2] }

func (t *tableReader) next() (found bool, _ error) { return t.nextAt(len(t.levels) - 1) }

// nextAt moves to the next entry of one level, and reads none of the blocks beneath it.
func (t *tableReader) nextAt(wanted int) (found bool, _ error) {
	for level := wanted; level >= 0; {
		switch b := &t.levels[level]; {
		case !b.nextFrom(t.from):
			level--
		case level == wanted:
			t.from = nil
			return true, nil
		default:
			level++
			if err := t.load(level, b.handle()); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}
