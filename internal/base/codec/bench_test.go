package codec

import (
	"runtime"
	"testing"
)

// BenchmarkFields writes and reads 1,000 integers, with and without Go's collector at work on other cores.
func BenchmarkFields(b *testing.B) {
	coders := make([]Coder, 2)
	code := func(b *testing.B) {
		writer, reader := &coders[0], &coders[1]
		for b.Loop() {
			writer.Reset()
			for i := range uint64(1000) {
				field := i << (i % 4 * 16) >> 4
				Uint(writer, &field)
			}
			var field uint64
			for reader.Borrow(writer.Written()); reader.More(); {
				Uint(reader, &field)
			}
		}
	}
	b.Run("quiet", code)
	b.Run("marking", func(b *testing.B) {
		type link struct{ next *link }
		var heap *link
		for range 4 << 20 {
			heap = &link{heap}
		}
		ctx := b.Context()
		go func() {
			for ctx.Err() == nil {
				runtime.GC()
			}
			runtime.KeepAlive(heap)
		}()
		code(b)
	})
}
