package types

import (
	"slices"
	"sync/atomic"
	"unsafe"
)

// An array that is built by appending has room behind its elements, so that a loop of appends takes linear time. The arrays
// that share one room are prefixes of each other, and only the longest may grow in place. So each stays immutable.
//
//	[ header | 1 | 2 | 3 |   |   ]      a = {1,2} and b = a || 3 share this; a || 4 is a copy

// fewestRoomy is the length from which an array is given room.
const fewestRoomy = 32

// room is what the header points to.
type room struct {
	used atomic.Int64
	// sums has, for each length, the Size and the Extent of the array. Measuring it anew would take as long as a copy.
	sums []struct{ size, extent int }
}

func (v Value) room() *room { return (*room)((*Value)(unsafe.Add(v.p, -valueBytes)).p) }

// Appended returns an array with more elements at its end. NULL counts as an empty array.
func (v Value) Appended(more ...Value) (Value, error) {
	length := v.n + int64(len(more))
	switch {
	case length < fewestRoomy:
		v = NewList(slices.Concat(v.List(), more)).WithLowerBound(v.shift + 1)
	case v.roomy && length < int64(len(v.room().sums)) && v.room().used.CompareAndSwap(v.n, length):
		v = v.extended(more)
	default:
		capacity := length + length/4
		r := &room{sums: make([]struct{ size, extent int }, capacity+1)}
		r.used.Store(length)
		r.sums[0].size, r.sums[0].extent = valueBytes, NewList(nil).Extent(MaxValueBytes)
		memory := make([]Value, capacity+1)
		memory[0].p = unsafe.Pointer(r)
		empty := Value{p: unsafe.Pointer(&memory[1]), shape: shape{shift: v.shift, kind: KindList, roomy: true}}
		v = empty.extended(v.List()).extended(more)
	}
	if v.Size() > MaxValueBytes {
		return Null, ErrTooLarge()
	}
	return v, nil
}

// extended puts elements into room that the caller has taken.
func (v Value) extended(more []Value) Value {
	const beyondAnyLimit = 1 << 31
	sums := v.room().sums
	for _, e := range more {
		v.n++
		v.List()[v.n-1] = e
		before := sums[v.n-1]
		sums[v.n].size = before.size + e.Size()
		sums[v.n].extent = before.extent + e.extent(2, beyondAnyLimit-before.extent)
	}
	return v
}
