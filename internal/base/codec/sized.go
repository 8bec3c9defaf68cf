package codec

import (
	"encoding/binary"
	"iter"
	"slices"
)

// Messages that travel together each have their length before them, so that a reader can pass over one that it cannot
// parse, and take the rest:
//
//	[length][message] [length][message] ...

// BeginSized has a writer begin such a message. EndSized takes the result, which is where the message's length goes.
func (c *Coder) BeginSized() (start int) {
	c.buf = append(c.buf, 0)
	return len(c.buf) - 1
}

// EndSized fills in the length of all that has been written since BeginSized.
func (c *Coder) EndSized(start int) {
	if size := len(c.buf) - start - 1; size < 0x80 {
		c.buf[start] = byte(size)
	} else {
		c.widenLength(start, size)
	}
}

// widenLength moves a message to make room for a length of several bytes.
func (c *Coder) widenLength(start, size int) {
	var room [binary.MaxVarintLen64]byte
	length := binary.AppendUvarint(room[:0], uint64(size))
	c.buf = slices.Replace(c.buf, start, start+1, length...)
}

// AppendSized appends m's length and its binary form to buf.
func AppendSized(buf []byte, m Message) []byte {
	c := Coder{buf: buf}
	start := c.BeginSized()
	m.Code(&c)
	c.EndSized(start)
	return c.buf
}

// EachSized yields the messages in data. If a length is wrong, it ends with an empty message, which no reader accepts.
func EachSized(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for c := (Coder{buf: data, reading: true}); c.More(); {
			if !yield(c.take(c.uvarint())) {
				return
			}
		}
	}
}
