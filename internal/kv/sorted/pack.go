package sorted

import (
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/zstd"

	"regionfast/internal/base"
)

// A block crosses four links, and goes into five logs. Each link would compress it, at more than all else that its rows
// cost the leaseholder. So its gateway packs it once: each key loses what it shares with the one before it, and zstd does
// the rest.

// maxPacked is the size of the largest block that is packed. A larger one will be cut into the shares of its ranges.
const maxPacked = 2 << 20

var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(3),
			zstd.WithWindowSize(64<<10), zstd.WithEncoderCRC(false)) // fails only for bad options
		return e
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*maxPacked))
		return d
	})
	scratch = sync.Pool{New: func() any { return new([]byte) }}
)

// Packed returns the same rows with a smaller binary form, which they keep until they are cut.
func (b Block) Packed() Block {
	if b.Len() == 0 || b.Size() > maxPacked {
		return b
	}
	plain := scratch.Get().(*[]byte)
	defer scratch.Put(plain)
	text := binary.AppendUvarint((*plain)[:0], uint64(b.Len()))
	text = binary.AppendUvarint(text, uint64(len(b.data)))
	var last base.Key
	for key, value := range b.All() {
		shared := 0
		for shared < min(len(key), len(last)) && key[shared] == last[shared] {
			shared++
		}
		text = binary.AppendUvarint(text, uint64(len(key)))
		text = binary.AppendUvarint(text, uint64(len(value)))
		text = binary.AppendUvarint(text, uint64(shared))
		text = append(append(text, key[shared:]...), value...)
		last = key
	}
	*plain = text
	b.packed = stringOf(packer().EncodeAll(text, make([]byte, 0, len(text)/2)))
	return b
}

// unpack returns a block that may not be well formed, or else reports false.
func unpack(packed string) (Block, bool) {
	plain := scratch.Get().(*[]byte)
	defer scratch.Put(plain)
	text, err := unpacker().DecodeAll(bytesOf(packed), (*plain)[:0])
	*plain = text
	ok := err == nil
	number := func() int {
		n, size := binary.Uvarint(text)
		if size <= 0 || n > maxPacked {
			ok = false
			return 0
		}
		text = text[size:]
		return int(n)
	}
	rows := number()
	offsets := make([]byte, offsetBytes, (rows+1)*offsetBytes)
	data := make([]byte, 0, number())
	var last []byte
	for range rows {
		keyBytes, valueBytes, shared := number(), number(), number()
		rest := keyBytes - shared + valueBytes
		if !ok || shared > min(keyBytes, len(last)) || rest > len(text) || len(data) > maxPacked {
			return Block{}, false
		}
		data = binary.AppendUvarint(data, uint64(keyBytes))
		start := len(data)
		data = append(append(data, last[:shared]...), text[:rest]...)
		last, text = data[start:start+keyBytes], text[rest:]
		offsets = binary.LittleEndian.AppendUint32(offsets, uint32(len(data)))
	}
	return Block{stringOf(offsets), stringOf(data), packed}, ok && len(text) == 0
}
