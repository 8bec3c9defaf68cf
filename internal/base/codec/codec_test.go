package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

// TestIntegersAreReadAsTheStandardLibraryReadsThem tries malformed input too.
func TestIntegersAreReadAsTheStandardLibraryReadsThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200_000 {
		input := make([]byte, random.IntN(14))
		continued := random.IntN(12)
		for i := range input {
			input[i] = byte(random.Uint32())
			if i < continued {
				input[i] |= 0x80
			}
		}
		want, size := binary.Uvarint(input)
		c := Reader(input)
		got := c.uvarint()
		if got != want || (c.Err() != nil) != (size <= 0) || size > 0 && len(c.Rest()) != len(input)-size {
			t.Fatalf("%x is read as %d (%v) and leaves %x, but is %d in %d bytes", input, got, c.Err(), c.Rest(), want, size)
		}
	}
}

func TestIntegersAreWrittenAsTheStandardLibraryWritesThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var c Coder
	var want []byte
	for range 200_000 {
		shift := random.IntN(64)
		u := []uint64{random.Uint64() >> shift, 1 << shift, 1<<shift - 1}[random.IntN(3)]
		Uint(&c, &u)
		want = binary.AppendUvarint(want, u)
	}
	if !bytes.Equal(c.Written(), want) {
		t.Error("the bytes differ")
	}
}
