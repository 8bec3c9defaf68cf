package directory

import (
	"slices"
	"unsafe"

	"regionfast/internal/base/codec"
)

// packed is a descriptor together with what it points to. A node keeps two for each range, and Go's collector waits for
// memory at every object: see journal/fewer-objects.md. So would a leader that reads the members and the bounds.
type packed struct {
	Descriptor
	replicas [5]Replica
	text     [64]byte // the whole then fills four cache lines
}

// packString moves a string into some room, if it fits, and returns the rest of that.
func packString[T ~string](room []byte, s *T) []byte {
	if len(*s) == 0 || len(*s) > len(room) {
		return room
	}
	n := copy(room, *s)
	*s = T(unsafe.String(&room[0], n))
	return room[n:]
}

// codeShared is the binary form of a descriptor that a reader makes, in one object if it is of the usual size.
func codeShared(c *codec.Coder, d **Descriptor) {
	if !c.Reading() {
		(*d).Code(c)
		return
	}
	p := new(packed)
	p.Code(c)
	if n := len(p.Replicas); n > 0 && n <= len(p.replicas) {
		p.Replicas = slices.Clip(append(p.replicas[:0], p.Replicas...))
	}
	packString(packString(packString(p.text[:], &p.Span.Start), &p.Span.End), &p.Home)
	*d = &p.Descriptor
}

// CodeOptional is the binary form of a descriptor that may be nil.
func CodeOptional(d **Descriptor, c *codec.Coder) {
	if present := *d != nil; c.Bool(&present) {
		codeShared(c, d)
	}
}
