package sorted

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"unsafe"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
)

// Builder gathers rows in any order, up to 4 GiB of them. The zero Builder is empty.
type Builder struct {
	offsets, data []byte // as in a Block
	tags          []int64
	last          base.Key // points into data
	common        int      // how many bytes all the keys begin with
	unordered     bool
}

// Add copies a row. The tag is any number by which the caller knows it, such as its line in a file.
func (b *Builder) Add(key base.Key, value []byte, tag int64) {
	if len(b.tags) == 0 {
		b.offsets = append(b.offsets, 0, 0, 0, 0)
		b.common = len(key)
	} else {
		b.unordered = b.unordered || key <= b.last
		b.common = min(b.common, len(key))
		for key[:b.common] != b.last[:b.common] {
			b.common--
		}
	}
	start := len(b.data)
	b.data = grow(b.data, binary.MaxVarintLen32+len(key)+len(value))
	b.data = append(append(binary.AppendUvarint(b.data, uint64(len(key))), key...), value...)
	assert.That(len(b.data) <= math.MaxUint32, "a block is too large")
	b.last, _ = splitRow(b.data[start:])
	b.offsets = binary.LittleEndian.AppendUint32(grow(b.offsets, offsetBytes), uint32(len(b.data)))
	b.tags = append(grow(b.tags, 1), tag)
}

// Grow makes room for so many more rows, with so many bytes of keys and values in all.
func (b *Builder) Grow(rows, bytes int) {
	b.offsets = slices.Grow(b.offsets, (rows+1)*offsetBytes)
	b.data = slices.Grow(b.data, bytes+2*rows+binary.MaxVarintLen32)
	b.tags = slices.Grow(b.tags, rows)
}

// grow doubles a slice that lacks room. Left to append, a large one would be copied five times over.
func grow[T any](s []T, room int) []T {
	if cap(s)-len(s) >= room {
		return s
	}
	return slices.Grow(s, max(room, cap(s)))
}

// Len returns the number of rows.
func (b *Builder) Len() int { return len(b.tags) }

// InOrder reports whether each key was above the one before it.
func (b *Builder) InOrder() bool { return !b.unordered }

// AddAll copies the rows of another builder.
func (b *Builder) AddAll(other *Builder) {
	rows := Block{offsets: stringOf(other.offsets), data: stringOf(other.data)}
	for i, tag := range other.tags {
		key, value := rows.Row(i)
		b.Add(key, value, tag)
	}
}

// All yields the rows in the order in which they were added. They are valid until Reset.
func (b *Builder) All() iter.Seq2[base.Key, []byte] {
	return Block{offsets: stringOf(b.offsets), data: stringOf(b.data)}.All()
}

// Successor returns an empty builder with room for a few more rows than this one has.
func (b *Builder) Successor() Builder {
	room := func(used int) int { return used + used/16 }
	return Builder{
		offsets: make([]byte, 0, room(len(b.offsets))), data: make([]byte, 0, room(len(b.data))),
		tags: make([]int64, 0, room(len(b.tags))),
	}
}

// Reset empties the builder, and keeps its memory.
func (b *Builder) Reset() { *b = Builder{offsets: b.offsets[:0], data: b.data[:0], tags: b.tags[:0]} }

// RowOverhead is about what a row takes while it is sorted, apart from its key and its value.
const RowOverhead = 40

// Run is a builder's rows in order.
type Run struct {
	// Block has the first row that was added with each key, and Tags has their tags.
	Block
	Tags []int64
	// Repeats are the other rows, in the order in which they were added, or from a Merger in that of their tags.
	Repeats []Repeat
}

// Repeat is a row that a Run leaves out.
type Repeat struct {
	Key   base.Key
	Value []byte
	Tag   int64
}

// Sort returns the rows, and leaves the builder empty.
func (b *Builder) Sort() (run Run) {
	defer func() { *b = Builder{} }()
	rows := Block{offsets: stringOf(b.offsets), data: stringOf(b.data)}
	if !b.unordered {
		return Run{Block: rows, Tags: b.tags}
	}
	places := make([]place, rows.Len())
	for i := range places {
		var head [16]byte
		copy(head[:], rows.Key(i)[b.common:])
		places[i] = place{[2]uint64{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:])}, i}
	}
	sortPlaces(places, rows)

	offsets := make([]byte, offsetBytes, len(b.offsets))
	data := make([]byte, 0, len(b.data))
	run.Tags = make([]int64, 0, len(places))
	var repeats []int
	for i, p := range places {
		if before := places[max(i-1, 0)]; i > 0 && p.head == before.head && rows.Key(p.row) == rows.Key(before.row) {
			repeats = append(repeats, p.row)
			continue
		}
		data = append(data, rows.data[rows.start(p.row):rows.start(p.row+1)]...)
		offsets = binary.LittleEndian.AppendUint32(offsets, uint32(len(data)))
		run.Tags = append(run.Tags, b.tags[p.row])
	}
	run.Block = Block{offsets: stringOf(offsets), data: stringOf(data)}
	slices.Sort(repeats)
	for _, repeat := range repeats {
		key, value := rows.Row(repeat)
		run.Repeats = append(run.Repeats, Repeat{key, value, b.tags[repeat]})
	}
	return run
}

// stringOf takes bytes that nobody will change.
func stringOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
