// Package codec is the binary form of everything that nodes send to each other or keep on disk.
//
// A type describes its fields once, and that one method both writes and reads them, so the two
// directions cannot drift apart:
//
//	func (p *Ping) Code(c *codec.Coder) {
//		codec.Uint(c, &p.Epoch)
//		c.Bytes(&p.Body)
//	}
//
// Decoded byte slices point into the input; strings are copied. Malformed input is an error and
// never a panic, and allocates no more than a small multiple of its own length.
package codec

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"unsafe"

	"regionfast/internal/base"
)

// Message is anything with a binary form.
type Message interface{ Code(*Coder) }

// ErrMalformed means that the input was not made by the same Code method.
var ErrMalformed = errors.New("malformed message")

// Coder writes or reads, according to how it was made. The zero Coder writes.
type Coder struct {
	// Neither reading nor writing stores a new pointer here for each field. While Go's collector marks, such a store
	// costs more than the field. So a reader counts, and a writer appends in place.
	buf     []byte
	read    int
	reading bool
	failed  bool
	borrows bool
}

// Append appends m's binary form to buf.
func Append(buf []byte, m Message) []byte {
	c := Coder{buf: buf}
	m.Code(&c)
	return c.buf
}

// Decode fills m, which must be zero, from all of data.
func Decode(data []byte, m Message) error {
	c := Reader(data)
	m.Code(c)
	return c.Finish()
}

// Finish returns ErrMalformed unless a reader has read all its input, and no more.
func (c *Coder) Finish() error {
	if c.More() {
		return ErrMalformed
	}
	return c.Err()
}

// Reader returns a Coder that reads data, for input that holds several messages in a row.
func Reader(data []byte) *Coder { return &Coder{buf: data, reading: true} }

// Borrow makes the Coder a reader of data, whose strings too point into the input. That must never change, and is
// kept in memory for as long as they are.
func (c *Coder) Borrow(data []byte) { *c = Coder{buf: data, reading: true, borrows: true} }

// Keep has strings copied from here on.
func (c *Coder) Keep() { c.borrows = false }

// Reading reports whether the Coder reads.
func (c *Coder) Reading() bool { return c.reading }

// More reports whether a reader has input left.
func (c *Coder) More() bool { return c.read < len(c.buf) }

// Written returns what a writer has written, valid until Reset.
func (c *Coder) Written() []byte { return c.buf }

// Reset empties a writer, keeping its buffer unless that has grown large.
func (c *Coder) Reset() {
	c.buf = c.buf[:0]
	c.read = 0
	if cap(c.buf) > 1<<20 {
		c.buf = nil
	}
}

// Fail marks the input as malformed.
func (c *Coder) Fail() { c.failed, c.buf, c.read = true, nil, 0 }

// Err returns ErrMalformed if any read has failed.
func (c *Coder) Err() error {
	if c.failed {
		return ErrMalformed
	}
	return nil
}

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Uint codes an integer that is seldom negative.
func Uint[T integer](c *Coder, v *T) {
	if u := c.varint(uint64(*v)); c.reading { // one call, so that the compiler can inline the rest
		*v = T(u)
	}
}

func (c *Coder) putUvarint(u uint64) { c.varint(u) }
func (c *Coder) uvarint() uint64     { return c.varint(0) }

// varint has a writer add u, or returns a reader's next integer. The form is that of package encoding/binary. A
// timestamp or a range's id takes nine bytes, so long ones are coded a word at a time.
func (c *Coder) varint(u uint64) uint64 {
	if !c.reading {
		switch n := len(c.buf); {
		case cap(c.buf)-n < binary.MaxVarintLen64:
			c.buf = binary.AppendUvarint(c.buf, u)
		case u < 0x80:
			c.buf = c.buf[:n+1]
			c.buf[n] = byte(u)
		case u>>56 == 0:
			last := (bits.Len64(u) - 1) / 7
			binary.LittleEndian.PutUint64(c.buf[n:n+8], splitGroups(u)|0x8080808080808080&(1<<(8*last&63)-1))
			c.buf = c.buf[:n+last+1]
		case u>>63 == 0:
			c.buf = c.buf[:n+9]
			binary.LittleEndian.PutUint64(c.buf[n:], splitGroups(u)|0x8080808080808080)
			c.buf[n+8] = byte(u >> 56)
		default:
			c.buf = binary.AppendUvarint(c.buf, u)
		}
		return u
	}
	b := c.Rest()
	if len(b) > 0 && b[0] < 0x80 {
		c.read++
		return uint64(b[0])
	}
	if len(b) > 8 {
		word := binary.LittleEndian.Uint64(b)
		if ends := ^word & 0x8080808080808080; ends != 0 {
			c.read += bits.TrailingZeros64(ends)/8 + 1
			return joinGroups(word & (ends ^ (ends - 1)))
		}
		if b[8] < 0x80 {
			c.read += 9
			return joinGroups(word) | uint64(b[8])<<56
		}
	}
	u, n := binary.Uvarint(b)
	if n <= 0 {
		c.Fail()
		return 0
	}
	c.read += n
	return u
}

// splitGroups puts each seven of the low 56 bits in a byte of a word.
func splitGroups(u uint64) uint64 {
	u = u&0x000000000fffffff | u<<4&0x0fffffff00000000
	u = u&0x00003fff00003fff | u<<2&0x3fff00003fff0000
	return u&0x007f007f007f007f | u<<1&0x7f007f007f007f00
}

// joinGroups joins the low seven bits of each byte of a word.
func joinGroups(w uint64) uint64 {
	w = w&0x007f007f007f007f | w&0x7f007f007f007f00>>1
	w = w&0x00003fff00003fff | w&0x3fff00003fff0000>>2
	return w&0x000000000fffffff | w&0x0fffffff00000000>>4
}

// Count reads the length of a list that Slice wrote, for a caller that takes the elements one at a time.
func (c *Coder) Count() int {
	n := c.uvarint()
	if n > c.left() {
		c.Fail()
		return 0
	}
	return int(n)
}

// Rest returns a reader's remaining input.
func (c *Coder) Rest() []byte { return c.buf[c.read:] }

func (c *Coder) left() uint64 { return uint64(len(c.buf) - c.read) }

// Put has a writer add bytes that are already in binary form.
func (c *Coder) Put(coded []byte) { c.buf = append(c.buf, coded...) }

func (c *Coder) take(n uint64) []byte {
	if n > c.left() {
		c.Fail()
		return nil
	}
	b := c.Rest()[:n:n]
	c.read += int(n)
	return b
}

// Bool codes a flag, and returns it so that optional parts can follow.
func (c *Coder) Bool(v *bool) bool {
	var b uint8
	if *v {
		b = 1
	}
	Uint(c, &b)
	if c.reading {
		*v = b != 0
	}
	return *v
}

// Bytes codes a byte slice. Nil and empty stay distinct.
func (c *Coder) Bytes(v *[]byte) {
	switch {
	case c.reading:
		if n := c.uvarint(); n > 0 {
			*v = c.take(n - 1)
		}
	case *v == nil:
		c.buf = append(c.buf, 0)
	default:
		c.putUvarint(uint64(len(*v)) + 1)
		c.buf = append(c.buf, *v...)
	}
}

// String codes a string or a key.
func String[T ~string](c *Coder, v *T) {
	if !c.reading {
		c.putUvarint(uint64(len(*v)))
		c.buf = append(c.buf, *v...)
	} else if b := c.take(c.uvarint()); c.borrows && len(b) > 0 {
		*v = T(unsafe.String(&b[0], len(b)))
	} else {
		*v = T(b)
	}
}

// Slice codes a slice, each element with code, which must take at least one byte.
func Slice[T any](c *Coder, v *[]T, code func(*T, *Coder)) {
	n := uint64(len(*v))
	Uint(c, &n)
	if c.reading && n > 0 {
		if n > c.left() {
			c.Fail()
			return
		}
		*v = make([]T, n)
	}
	for i := range *v {
		code(&(*v)[i], c)
	}
}

// Refill is Slice, but a reader uses the memory that the slice already has. Whatever that held is lost.
func Refill[T any](c *Coder, v *[]T, code func(*T, *Coder)) {
	if !c.reading {
		Slice(c, v, code)
		return
	}
	n := c.Count()
	*v = slices.Grow((*v)[:0], n)[:n]
	clear(*v)
	for i := range *v {
		code(&(*v)[i], c)
	}
}

// Uints codes a slice of integers.
func Uints[T integer](c *Coder, v *[]T) { Slice(c, v, func(e *T, c *Coder) { Uint(c, e) }) }

// Optional codes a pointer that may be nil.
func Optional[T any](c *Coder, v **T, code func(*T, *Coder)) {
	if present := *v != nil; c.Bool(&present) {
		if c.reading {
			*v = new(T)
		}
		code(*v, c)
	}
}

// Span codes a span.
func (c *Coder) Span(s *base.Span) {
	String(c, &s.Start)
	String(c, &s.End)
}

// Spans codes a list of spans.
func (c *Coder) Spans(v *[]base.Span) { Slice(c, v, func(s *base.Span, c *Coder) { c.Span(s) }) }

// Process codes a process.
func (c *Coder) Process(p *base.Process) {
	Uint(c, &p.Node)
	Uint(c, &p.Incarnation)
}

// Txn codes a transaction id.
func (c *Coder) Txn(id *base.TxnID) {
	Uint(c, &id.Time)
	c.Process(&id.Gateway)
}
