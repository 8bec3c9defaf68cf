package mvcc

import (
	"bytes"
	"encoding/binary"
)

// Pebble compacts by levels, which rewrites a ledger's row some ten times in its first hour. To keep sorted runs apart
// until the store itself merges them, each has keys of its own there, which overlap no other's:
//
//	rows | metadata | top | run 1: rows, metadata | run 2: rows, metadata | ...
//	`-- the bottom --'      the oldest run
//
// The bottom is older than every run. It has stored keys as they are, and is all that earlier builds wrote.

// keyspace is what the keys of a run begin with in Pebble. A newer run has a higher one.
type keyspace string

const (
	bottom keyspace = ""

	// A run's keyspace is runsPrefix, the number of its newest flush, and a count of the merges since.
	runsPrefix    = "\xff\xff\xff"
	keyspaceBytes = len(runsPrefix) + 8
	mergeBits     = 24
)

// In a run, a value begins with one of these bytes. A removal hides its stored key in the older runs and the bottom, and
// goes on with how many bytes that will free.
const isSet, isRemoval = 0, 1

// lowestKey is at or below every stored key, and top is above them all. Both are prefixes.
var lowestKey, top = []byte{isBare}, []byte(runsPrefix + "\x00")

func numberedKeyspace(number uint64) keyspace {
	return keyspace(binary.BigEndian.AppendUint64([]byte(runsPrefix), number))
}

func (k keyspace) number() uint64 {
	if k == bottom {
		return 0
	}
	return binary.BigEndian.Uint64([]byte(k[len(runsPrefix):]))
}

// nextFlush returns a keyspace above this one and all that merges can make of it.
func (k keyspace) nextFlush() keyspace {
	return numberedKeyspace((k.number()>>mergeBits + 1) << mergeBits)
}

// merged returns the keyspace for a merge whose newest input has this one.
func (k keyspace) merged() keyspace { return numberedKeyspace(k.number() + 1) }

// keyspaceOf returns the keyspace of one of Pebble's keys.
func keyspaceOf(key []byte) keyspace {
	if len(key) < keyspaceBytes || !bytes.HasPrefix(key, []byte(runsPrefix)) {
		return bottom
	}
	return keyspace(key[:keyspaceBytes])
}

// appendKey appends Pebble's key for a stored one.
func (k keyspace) appendKey(buf, stored []byte) []byte { return append(append(buf, k...), stored...) }

// keyRange is the stored keys from lower, and below upper.
type keyRange struct{ lower, upper []byte }

var allKeys = keyRange{lowestKey, top}

// rangeOf takes nil for no bound.
func rangeOf(lower, upper []byte) keyRange {
	r := allKeys
	if lower != nil {
		r.lower = lower
	}
	if upper != nil {
		r.upper = upper
	}
	return r
}

func (r keyRange) empty() bool { return compare(r.lower, r.upper) >= 0 }

// bounds returns Pebble's keys for a range.
func (k keyspace) bounds(r keyRange) (lower, upper []byte) {
	return k.appendKey(nil, r.lower), k.appendKey(nil, r.upper)
}
