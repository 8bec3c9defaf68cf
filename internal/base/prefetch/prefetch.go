// Package prefetch asks the processor for memory that is about to be used.
//
// A message for one of 60,000 ranges touches some thirty cache lines that have not been used for a second, and waits
// for each in turn. Asked for together, the lines of a whole batch arrive in little more than the time of one.
// It is only a hint: it changes nothing, cannot fault, and on other processors does nothing.
package prefetch

import "unsafe"

// mostBytes is as much of a long list as is worth asking for. The processor follows a longer walk by itself.
const mostBytes = 512

// Value asks for what a pointer, which may be nil, points to.
func Value[T any](p *T) {
	if p != nil {
		lines(addressOf(p), unsafe.Sizeof(*p))
	}
}

// Before asks for the fields of a struct that lie before one of them.
func Before[T, F any](p *T, field *F) {
	lines(addressOf(p), addressOf(field)-addressOf(p))
}

// Slice asks for the start of a list.
func Slice[T any](list []T) {
	if len(list) > 0 {
		lines(addressOf(&list[0]), min(uintptr(len(list))*unsafe.Sizeof(list[0]), mostBytes))
	}
}

// End asks for the last few items of a list, and for the room that the next will take.
func End[T any](list []T, last int) { Slice(list[max(len(list)-last, 0):min(len(list)+1, cap(list))]) }

// String asks for the start of a string.
func String[T ~string](s T) {
	if len(s) > 0 {
		lines(addressOf(unsafe.StringData(string(s))), min(uintptr(len(s)), mostBytes))
	}
}

// mostRoom is the same bound for a list that is filled anew for each use, and not walked from end to end at once.
const mostRoom = 3 << 10

// Room asks for the memory of a list, used or not.
func Room[T any](list []T) {
	if cap(list) > 0 {
		lines(addressOf(unsafe.SliceData(list)), min(uintptr(cap(list))*unsafe.Sizeof(list[0]), mostRoom))
	}
}

// RoomFor is Room for a list that will have only so many items.
func RoomFor[T any](list []T, items int) { Room(list[:0:min(items, cap(list))]) }

// stackBytes is about how deep a session's stack is while it waits for a range.
const stackBytes = 12 << 10

// Stack fetches the frames that the calling goroutine will return through.
func Stack() { stack(0, stackBytes) }

// FreeStack fetches the part of its stack that its next calls will use.
func FreeStack() { stack(stackBytes, 1<<10) }

func addressOf[T any](p *T) uintptr { return uintptr(unsafe.Pointer(p)) }
