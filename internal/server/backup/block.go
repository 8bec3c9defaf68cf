package backup

import (
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// rowBlock is rows in order of key, as a file has them before they are compressed. A node makes one of each page that it
// reads, so a full backup never looks at a row again. Each key leaves out what it shares with the one before, since to
// find that was most of the compressor's work.
//
//	block    0 | lengths | data
//	lengths  for each row: the bytes shared with the key before | the key's other bytes | the value's + 1, or 0 for none
//	data     for each row: those other bytes | the value
//
// The lengths are apart because they then compress to almost nothing. Up to format 11 a block was a list of pairs,
// which is never empty, and so does not begin with 0.
type rowBlock struct {
	lengths, data []byte
	first, last   []byte // keys
	rows, size    int    // size is that of the whole keys and values
}

func (b *rowBlock) codeRows(c *codec.Coder) {
	c.Bytes(&b.lengths)
	c.Bytes(&b.data)
}

func (b *rowBlock) Code(c *codec.Coder) {
	b.codeRows(c)
	c.Bytes(&b.first)
	c.Bytes(&b.last)
	codec.Uint(c, &b.rows)
	codec.Uint(c, &b.size)
}

func (b *rowBlock) weight() int { return b.size + rowWeight*b.rows }

// reset empties the block, and keeps most of its memory.
func (b *rowBlock) reset() { *b = rowBlock{lengths: b.lengths[:0], data: b.data[:0]} }

// add copies a row.
func (b *rowBlock) add(key base.Key, value []byte) {
	shared := 0
	for most := min(len(key), len(b.last)); shared < most && key[shared] == b.last[shared]; {
		shared++
	}
	valueBytes := 0
	if value != nil {
		valueBytes = len(value) + 1
	}
	for _, length := range [...]int{shared, len(key) - shared, valueBytes} {
		b.lengths = binary.AppendUvarint(b.lengths, uint64(length))
	}
	b.data = append(append(b.data, key[shared:]...), value...)
	b.last = append(b.last[:shared], key[shared:]...)
	if b.rows == 0 {
		b.first = []byte(key)
	}
	b.rows++
	b.size += len(key) + len(value)
}

// writeTo writes the block as a file has it.
func (b *rowBlock) writeTo(file *codec.Coder) {
	file.Put([]byte{0})
	b.codeRows(file)
}

// appendBlock appends the rows of the block with which some of a file begins, and returns the rest of that.
func appendBlock(rows pairs, file []byte) (_ pairs, rest []byte, err error) {
	var c codec.Coder
	if file[0] != 0 {
		var listed pairs
		c.Borrow(file)
		listed.Code(&c)
		return append(rows, listed...), c.Rest(), c.Err()
	}
	var b rowBlock
	c.Borrow(file[1:])
	b.codeRows(&c)
	rows, err = b.appendRows(rows)
	return rows, c.Rest(), cmp.Or(c.Err(), err)
}

// appendRows appends the rows, whose values point into the block.
func (b *rowBlock) appendRows(rows pairs) (pairs, error) {
	const keysAtOnce = 32 << 10
	var keys, last []byte // no byte of keys is written twice
	data := b.data
	for coded := b.lengths; len(coded) > 0; {
		var lengths [3]uint64
		for i := range lengths {
			length, n := binary.Uvarint(coded)
			if n <= 0 {
				return rows, codec.ErrMalformed
			}
			lengths[i], coded = length, coded[n:]
		}
		shared, other, valueBytes := lengths[0], lengths[1], max(lengths[2], 1)-1
		if shared > uint64(len(last)) || other > uint64(len(data)) || valueBytes > uint64(len(data))-other {
			return rows, codec.ErrMalformed
		}
		if keyBytes := int(shared + other); cap(keys)-len(keys) < keyBytes {
			keys = slices.Grow([]byte(nil), max(keyBytes, min(keysAtOnce, 2*len(data))))
		}
		start := len(keys)
		keys = append(append(keys, last[:shared]...), data[:other]...)
		last = keys[start:]
		row := pair{key: base.Key(unsafe.String(unsafe.SliceData(last), len(last)))}
		if lengths[2] > 0 {
			row.value = data[other : other+valueBytes : other+valueBytes]
		}
		rows = append(rows, row)
		data = data[other+valueBytes:]
	}
	if len(data) > 0 {
		return rows, codec.ErrMalformed
	}
	return rows, nil
}
