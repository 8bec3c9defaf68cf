package row

import (
	"cmp"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// TagStart is the first byte of a Member's Tag. No column of a key begins with it.
const TagStart = "\xff"

// Member picks one table's keys out of a span in which several tables are interleaved, as in Spanner. All their
// keys begin with one prefix and a value of their first column. The table that was there first goes on with its other
// columns, and each of the others puts a tag of its own before them:
//
//	prefix 7                  accounts (7)
//	prefix 7 tag1 10:15       entries (7, 10:15)
//	prefix 7 tag1 10:20       entries (7, 10:20)
//	prefix 7 tag2 a3f0        transfers (7, a3f0)
//	prefix 8                  accounts (8)
//
// The zero Member holds every key.
type Member struct {
	Prefix uint8  // the number of bytes before the first column
	Shape  Shape  // of the first column
	Tag    string // empty, or TagStart and then bytes that are a prefix of no other tag
}

// headLength returns where a key's first column ends.
func (m Member) headLength(key base.Key) int {
	prefix := min(int(m.Prefix), len(key))
	return prefix + m.Shape.Size(string(key[prefix:]))
}

// Holds reports whether a key that has the prefix is the member's.
func (m Member) Holds(key base.Key) bool {
	if m.Prefix == 0 {
		return true
	}
	rest := string(key[m.headLength(key):])
	if m.Tag == "" {
		return !strings.HasPrefix(rest, TagStart)
	}
	return strings.HasPrefix(rest, m.Tag)
}

// Skip returns what is left of a span when a scan has come to a key that is not the member's. It leaves out the key,
// and as much after it as cannot be the member's either.
func (m Member) Skip(span base.Span, key base.Key, reverse bool) base.Span {
	head := key[:m.headLength(key)]
	all := base.Prefix(head)
	own := base.Span{Start: head, End: head + TagStart}
	if m.Tag != "" {
		own = base.Prefix(head + base.Key(m.Tag))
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

// AppendNextHeld appends where a forward scan goes on from a key that is not the member's.
func (m Member) AppendNextHeld(buf []byte, key base.Key) []byte {
	head := m.headLength(key)
	buf = append(buf, key[:head]...)
	if string(key[head:]) < m.Tag {
		return append(buf, m.Tag...)
	}
	return append(buf[:len(buf)-head], base.Prefix(key[:head]).End...)
}

// IsApartFrom reports whether two members are different tables of one group, and so hold no key in common.
func (m Member) IsApartFrom(other Member) bool {
	return m.Prefix != 0 && m.Prefix == other.Prefix && m.Shape == other.Shape && m.Tag != other.Tag
}

// Clone returns a member that shares no memory with this one.
func (m Member) Clone() Member {
	m.Tag = strings.Clone(m.Tag)
	return m
}

// Compare orders members arbitrarily, so that equal ones can be sorted together.
func (m Member) Compare(other Member) int {
	return cmp.Or(cmp.Compare(m.Prefix, other.Prefix), cmp.Compare(m.Shape, other.Shape), cmp.Compare(m.Tag, other.Tag))
}

// Code is the member's form in messages and in the log.
func (m *Member) Code(c *codec.Coder) {
	codec.Uint(c, &m.Prefix)
	if m.Prefix != 0 {
		codec.Uint(c, &m.Shape)
		codec.String(c, &m.Tag)
	}
}
