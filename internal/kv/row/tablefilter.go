package row

import (
	"cmp"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// TagStart is the first byte of a TableFilter's Tag. No column of a key begins with it.
const TagStart = "\xff"

// TableFilter picks one table's keys out of a span in which several tables are interleaved, as in Spanner. All their
// keys begin with one prefix and a value of their first column. The table that was there first goes on with its other
// columns, and each of the others puts a tag of its own before them:
//
//	prefix 7                  accounts (7)
//	prefix 7 tag1 10:15       entries (7, 10:15)
//	prefix 7 tag1 10:20       entries (7, 10:20)
//	prefix 7 tag2 a3f0        transfers (7, a3f0)
//	prefix 8                  accounts (8)
//
// The zero TableFilter holds every key.
type TableFilter struct {
	Prefix uint8  // the number of bytes before the first column
	Shape  Shape  // of the first column
	Tag    string // empty, or TagStart and then bytes that are a prefix of no other tag
}

// headLength returns where a key's first column ends.
func (f TableFilter) headLength(key base.Key) int {
	prefix := min(int(f.Prefix), len(key))
	return prefix + f.Shape.Size(string(key[prefix:]))
}

// Holds reports whether a key that has the prefix is the table's.
func (f TableFilter) Holds(key base.Key) bool {
	if f.Prefix == 0 {
		return true
	}
	rest := string(key[f.headLength(key):])
	if f.Tag == "" {
		return !strings.HasPrefix(rest, TagStart)
	}
	return strings.HasPrefix(rest, f.Tag)
}

// Skip returns what is left of a span when a scan has come to a key that is not the table's. It leaves out the key,
// and as much after it as cannot be the table's either.
func (f TableFilter) Skip(span base.Span, key base.Key, reverse bool) base.Span {
	head := key[:f.headLength(key)]
	all := base.Prefix(head)
	own := base.Span{Start: head, End: head + TagStart}
	if f.Tag != "" {
		own = base.Prefix(head + base.Key(f.Tag))
	}
	switch {
	case reverse && key >= own.End:
		span.End = own.End
	case reverse:
		span.End = all.Start
	case key < own.Start:
		span.Start = own.Start
	default:
		span.Start = all.End
	}
	return span
}

// AppendNextHeld appends where a forward scan goes on from a key that is not the table's.
func (f TableFilter) AppendNextHeld(buf []byte, key base.Key) []byte {
	head := f.headLength(key)
	buf = append(buf, key[:head]...)
	if string(key[head:]) < f.Tag {
		return append(buf, f.Tag...)
	}
	return append(buf[:len(buf)-head], base.Prefix(key[:head]).End...)
}

// IsApartFrom reports whether two filters pick different tables of one group, and so hold no key in common.
func (f TableFilter) IsApartFrom(other TableFilter) bool {
	return f.Prefix != 0 && f.Prefix == other.Prefix && f.Shape == other.Shape && f.Tag != other.Tag
}

// Clone returns a filter that shares no memory with this one.
func (f TableFilter) Clone() TableFilter {
	f.Tag = strings.Clone(f.Tag)
	return f
}

// Compare orders filters arbitrarily, so that equal ones can be sorted together.
func (f TableFilter) Compare(other TableFilter) int {
	return cmp.Or(cmp.Compare(f.Prefix, other.Prefix), cmp.Compare(f.Shape, other.Shape), cmp.Compare(f.Tag, other.Tag))
}

// Code is the filter's form in messages and in the log.
func (f *TableFilter) Code(c *codec.Coder) {
	codec.Uint(c, &f.Prefix)
	if f.Prefix != 0 {
		codec.Uint(c, &f.Shape)
		codec.String(c, &f.Tag)
	}
}
