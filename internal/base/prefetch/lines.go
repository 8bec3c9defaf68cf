//go:build amd64 || arm64

package prefetch

func lines(address, bytes uintptr)

// stack reads the lines within some bytes of the stack pointer, as far as they are the goroutine's. Of so many hints in a
// row, the processor would drop some. A goroutine's record begins with the bounds of its stack, as cgo also assumes.
func stack(below, above uintptr)
