// Package prefetch asks the processor for memory that is about to be used.
//
// A message for one of 60,000 ranges touches some thirty cache lines that have not been used for a second, and waits
// for each in turn. Asked for together, the lines of a whole batch arrive in little more than the time of one.
// It is only a hint: it reads nothing, cannot fault, and on other processors does nothing.
package prefetch

import "unsafe"

// mostBytes is as much of a long list as is worth asking for. The processor follows a longer walk by itself.
const mostBytes = 512

// Value asks for what a pointer, which may be nil, points to.
func Value[T any](p *T) {
	if p != nil {
		lines(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Before asks for the fields of a struct that lie before one of them.
func Before[T, F any](p *T, field *F) {
	lines(unsafe.Pointer(p), uintptr(unsafe.Pointer(field))-uintptr(unsafe.Pointer(p)))
}

// Slice asks for the start of a list.
func Slice[T any](list []T) {
	if len(list) > 0 {
		lines(unsafe.Pointer(&list[0]), min(uintptr(len(list))*unsafe.Sizeof(list[0]), mostBytes))
	}
}

// End asks for the last few items of a list, and for the room that the next will take.
func End[T any](list []T, last int) { Slice(list[max(len(list)-last, 0):min(len(list)+1, cap(list))]) }

// String asks for the start of a string.
func String[T ~string](s T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(unsafe.StringData(string(s))), min(uintptr(len(s)), mostBytes))
	}
}
