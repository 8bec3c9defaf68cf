package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/base"
)

// A stored key is a prefix, and for a version also a suffix:
//
//	row's key, 0x00 | time, transaction (24 bytes, inverted: newest first), isRow, isDeletion or isTrail
//	0xff, name, 0x00                                                        (metadata)
//
// The last byte tells whether there is a suffix, so keys need no escaping. Keys are ordered by
// prefix and then by suffix, and Bloom filters hold the prefix. That a version is a deletion is in
// its key because block properties (collect.go) cannot see values. A trail comes right after its
// version, as an older one would. So no read finds it, and it is collected as soon as the history before its version is.
const (
	suffixBytes = 25

	isBare     = 0
	isRow      = 1
	isDeletion = 2
	isTrail    = 3

	signBit = 1 << 63
)

// appendPrefix appends the stored key that is below all of a row's versions.
func appendPrefix(buf []byte, key base.Key) []byte { return append(append(buf, key...), isBare) }

func appendVersion(buf []byte, key base.Key, v base.Version, last byte) []byte {
	buf = appendPrefix(buf, key)
	buf = binary.BigEndian.AppendUint64(buf, ^(uint64(v.Time) ^ signBit))
	buf = binary.BigEndian.AppendUint64(buf, ^(uint64(v.Txn.Time) ^ signBit))
	buf = binary.BigEndian.AppendUint32(buf, ^uint32(v.Txn.Gateway.Node))
	buf = binary.BigEndian.AppendUint32(buf, ^v.Txn.Gateway.Incarnation)
	return append(buf, last)
}

// appendSeek appends, to a prefix, the suffix from which on versions have Time <= at.
func appendSeek(prefix []byte, at base.Timestamp) []byte {
	prefix = binary.BigEndian.AppendUint64(prefix, ^(uint64(at) ^ signBit))
	return append(append(prefix, make([]byte, suffixBytes-9)...), isRow)
}

func appendMeta(buf []byte, name string) []byte {
	return appendPrefix(append(buf, base.MaxKey...), base.Key(name))
}

// bounds returns the stored keys between which a span's versions lie.
func bounds(span base.Span) (lower, upper []byte) {
	end := min(span.End, base.MaxKey)
	return appendPrefix(nil, min(span.Start, end)), appendPrefix(nil, end)
}

func split(stored []byte) int {
	if n := len(stored); n > suffixBytes && stored[n-1] != isBare {
		return n - suffixBytes
	}
	return len(stored)
}

func prefixOf(stored []byte) []byte { return stored[:split(stored)] }
func keyOf(stored []byte) base.Key  { return base.Key(stored[:split(stored)-1]) }
func deleted(stored []byte) bool    { return stored[len(stored)-1] == isDeletion }
func holdsTrail(stored []byte) bool { return stored[len(stored)-1] == isTrail }

// isVersion reports whether bytes from outside have the form of a version's key.
func isVersion(stored []byte) bool {
	n := len(stored)
	return n > suffixBytes && stored[n-suffixBytes-1] == isBare && stored[n-1] >= isRow && stored[n-1] <= isTrail
}

func timeOf(stored []byte) base.Timestamp {
	return base.Timestamp(^binary.BigEndian.Uint64(stored[len(stored)-suffixBytes:]) ^ signBit)
}

func versionOf(stored []byte) base.Version {
	txn := stored[len(stored)-suffixBytes+8:]
	return base.Version{Time: timeOf(stored), Txn: base.TxnID{
		Time:    base.Timestamp(^binary.BigEndian.Uint64(txn) ^ signBit),
		Gateway: base.Process{Node: base.NodeID(^binary.BigEndian.Uint32(txn[8:])), Incarnation: ^binary.BigEndian.Uint32(txn[12:])},
	}}
}

func compare(a, b []byte) int {
	i := split(a)
	j := split(b)
	if c := bytes.Compare(a[:i], b[:j]); c != 0 {
		return c
	}
	return bytes.Compare(a[i:], b[j:])
}

var comparer = &pebble.Comparer{
	Name:                 "regionfast.versions.1",
	Split:                split,
	Compare:              compare,
	Equal:                bytes.Equal,
	ComparePointSuffixes: bytes.Compare,
	CompareRangeSuffixes: bytes.Compare,
	AbbreviatedKey:       func(stored []byte) uint64 { return pebble.DefaultComparer.AbbreviatedKey(prefixOf(stored)) },
	ImmediateSuccessor:   func(dst, prefix []byte) []byte { return append(append(dst, prefix...), isBare) },
	Successor:            func(dst, a []byte) []byte { return append(dst, a...) },
	// Between different rows, b's prefix cut just after it differs from a's keeps index blocks small.
	Separator: func(dst, a, b []byte) []byte {
		p := prefixOf(a)
		q := prefixOf(b)
		for i := 0; i < len(p) && i+2 < len(q); i++ {
			if p[i] != q[i] {
				if short := append(append(dst, q[:i+1]...), isBare); compare(short[len(dst):], b) < 0 {
					return short
				}
				break
			}
		}
		return append(dst, a...)
	},
}
