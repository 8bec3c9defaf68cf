// Package sorted holds many rows in flat memory, in the order of their keys. It is the form in which bulk work travels
// from a gateway, through the Raft log, to the row store:
//
//	rows in any order --> Builder --Sort--> Block --Cut--> one part for each range
//
// Nobody on the way decodes a block, or keeps anything for one of its rows. A key is found by binary search, and a
// block is cut without copying.
package sorted

import (
	"encoding/binary"
	"iter"
	"sort"
	"unsafe"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// Block is rows with distinct keys, in order. It never changes. The zero Block is empty.
type Block struct {
	// offsets has four bytes for the start of each row, and for the end of the last. They count from before the cuts
	// that have made the block, so data begins at the first of them.
	offsets string
	data    string // for each row: the length of its key, the key and the value
	packed  string // its binary form, or empty: see pack.go
}

const offsetBytes = 4

// Len returns the number of rows.
func (b Block) Len() int { return max(len(b.offsets)/offsetBytes-1, 0) }

// Size returns about how many bytes the block takes, in memory, and at most in a message.
func (b Block) Size() int { return len(b.offsets) + len(b.data) }

func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

func (b Block) start(i int) int {
	offsets := bytesOf(b.offsets)
	return int(binary.LittleEndian.Uint32(offsets[i*offsetBytes:]) - binary.LittleEndian.Uint32(offsets))
}

// Row returns a key and its value, which is never nil. Both point into the block.
func (b Block) Row(i int) (base.Key, []byte) {
	return splitRow(bytesOf(b.data)[b.start(i):b.start(i+1)])
}

func splitRow(coded []byte) (base.Key, []byte) {
	length, n := binary.Uvarint(coded)
	key := coded[n : n+int(length)]
	return base.Key(unsafe.String(unsafe.SliceData(key), len(key))), coded[n+len(key) : len(coded) : len(coded)]
}

// Key returns the key of a row.
func (b Block) Key(i int) base.Key {
	key, _ := b.Row(i)
	return key
}

// All yields the rows in order.
func (b Block) All() iter.Seq2[base.Key, []byte] {
	return func(yield func(base.Key, []byte) bool) {
		for i := 0; i < b.Len() && yield(b.Row(i)); i++ {
		}
	}
}

// Span returns the smallest span that holds a block which is not empty. It does not point into the block.
func (b Block) Span() base.Span {
	return base.Span{Start: b.Key(0).Clone(), End: b.Key(b.Len() - 1).Next()}
}

// From returns the number of the first row at or above a key.
func (b Block) From(key base.Key) int {
	return sort.Search(b.Len(), func(i int) bool { return b.Key(i) >= key })
}

// Has reports whether a key is among the block's.
func (b Block) Has(key base.Key) bool {
	i := b.From(key)
	return i < b.Len() && b.Key(i) == key
}

// HasAny reports whether any of the block's keys is in a span.
func (b Block) HasAny(span base.Span) bool {
	i := b.From(span.Start)
	return i < b.Len() && b.Key(i) < span.End
}

// Slice returns the rows from one number up to another.
func (b Block) Slice(from, to int) Block {
	if from == to {
		return Block{}
	} else if to-from == b.Len() {
		return b
	}
	return Block{offsets: b.offsets[from*offsetBytes : (to+1)*offsetBytes], data: b.data[b.start(from):b.start(to)]}
}

// Cut returns the rows below a key, and the rest.
func (b Block) Cut(at base.Key) (below, rest Block) {
	i := b.From(at)
	return b.Slice(0, i), b.Slice(i, b.Len())
}

// Chunks yields the block in parts of at most so many rows. A part also ends with the row that fills so many bytes.
func (b Block) Chunks(rows, bytes int) iter.Seq[Block] {
	return func(yield func(Block) bool) {
		for from := 0; from < b.Len(); {
			most := min(rows, b.Len()-from)
			to := from + 1 + sort.Search(most-1, func(n int) bool { return b.start(from+n+1)-b.start(from) >= bytes })
			if !yield(b.Slice(from, to)) {
				return
			}
			from = to
		}
	}
}

// MaxClumps bounds the spans that one block becomes in a commit, since each of its ranges costs a step for each.
const MaxClumps = 512

// Clumps cuts the block wherever its rows pass over a whole range, given the span of the range that has a key. It
// returns false, and the block in one piece, if that would make more than MaxClumps.
func (b Block) Clumps(rangeOf func(base.Key) base.Span) (clumps []Block, ok bool) {
	first := 0
	var end base.Key
	for next := 0; next < b.Len(); {
		in := rangeOf(b.Key(next))
		if next > 0 && in.Start > end {
			clumps = append(clumps, b.Slice(first, next))
			first = next
		}
		if len(clumps) == MaxClumps {
			return []Block{b}, false
		}
		end = in.End
		next = max(b.From(end), next+1)
	}
	return append(clumps, b.Slice(first, b.Len())), true
}

// Shared yields the keys that two blocks have in common.
func (b Block) Shared(other Block) iter.Seq[base.Key] {
	return func(yield func(base.Key) bool) {
		if b.Len() == 0 || other.Len() == 0 {
			return
		}
		for i, j := b.From(other.Key(0)), other.From(b.Key(0)); i < b.Len() && j < other.Len(); {
			switch ours, theirs := b.Key(i), other.Key(j); {
			case ours < theirs:
				i++
			case ours > theirs:
				j++
			case !yield(ours):
				return
			default:
				i++
			}
		}
	}
}

// Without returns a copy of the block that lacks some keys.
func (b Block) Without(keys []base.Key) Block {
	dropped := make(map[base.Key]bool, len(keys))
	for _, key := range keys {
		dropped[key] = true
	}
	var kept Builder
	for key, value := range b.All() {
		if !dropped[key] {
			kept.Add(key, value, 0)
		}
	}
	return kept.Sort().Block
}

// Code is the block's binary form. A reader makes sure that the rows are whole and in order.
func (b *Block) Code(c *codec.Coder) {
	ok := true
	codec.String(c, &b.packed)
	if b.packed == "" {
		codec.String(c, &b.offsets)
		codec.String(c, &b.data)
	} else if c.Reading() {
		*b, ok = unpack(b.packed)
	}
	if c.Reading() && !(ok && b.isWellFormed()) {
		*b = Block{}
		c.Fail()
	}
}

func (b Block) isWellFormed() bool {
	if b.Len() == 0 || len(b.offsets)%offsetBytes != 0 {
		return b == Block{}
	}
	data := bytesOf(b.data)
	var last base.Key
	from := 0
	for i := range b.Len() {
		to := b.start(i + 1)
		if to <= from || to > len(data) {
			return false
		}
		if length, n := binary.Uvarint(data[from:to]); n <= 0 || length > uint64(to-from-n) {
			return false
		}
		key, _ := splitRow(data[from:to])
		if i > 0 && key <= last {
			return false
		}
		last = key
		from = to
	}
	return from == len(data)
}
