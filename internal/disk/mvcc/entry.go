package mvcc

import (
	"encoding/binary"
	"slices"
)

// Batches and arenas are lists of entries, which never reach a disk in this form:
//
//	the key's length and the kind (4 bytes) | the value's length (4 bytes) | stored key | value
type entryKind uint8

const (
	setEntry    entryKind = iota
	deleteEntry           // removes a stored key; a row's deletion is a version, and so a setEntry
	clearEntry            // removes the stored keys from its key up to its value

	kindBits    = 2
	headerBytes = 8
)

func appendEntry(entries []byte, kind entryKind, key, value []byte) []byte {
	if size := headerBytes + len(key) + len(value); cap(entries)-len(entries) < size {
		entries = slices.Grow(entries, max(size, len(entries))) // append would copy a large batch five times over
	}
	header := uint64(len(value))<<32 | uint64(len(key))<<kindBits | uint64(kind)
	return append(append(binary.LittleEndian.AppendUint64(entries, header), key...), value...)
}

// entry is some bytes that begin with an entry.
type entry []byte

func (e entry) kind() entryKind { return entryKind(e[0] % (1 << kindBits)) }
func (e entry) keyEnd() int     { return headerBytes + int(binary.LittleEndian.Uint32(e)>>kindBits) }
func (e entry) size() int       { return e.keyEnd() + int(binary.LittleEndian.Uint32(e[4:])) }
func (e entry) key() []byte     { return e[headerBytes:e.keyEnd():e.keyEnd()] }
func (e entry) value() []byte   { return e[e.keyEnd():e.size():e.size()] }
func (e entry) next() entry     { return e[e.size():] }
