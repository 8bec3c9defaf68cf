package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
)

// Compression costs more CPU than the rest of a frame's journey, so it is kept for when bytes are dearer: a
// link that has a queue, and a burst that is about to make one. journal/full-links.md has the measurements.
const (
	// A link is full if an acknowledgement takes this much longer than the quickest. Catching up stays well below it.
	fullAbove = 40 * time.Millisecond
	// squeezeFor outlasts two acknowledgements, which come once a second.
	squeezeFor = 3 * time.Second
	// A receiver that sees frames fall behind says so at once, but no more often than this.
	warnEvery = 100 * time.Millisecond

	minSqueezed = 256
	// restFor is how long a link stops trying after a full frame that shrank by less than a third.
	restFor = time.Second
)

var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4),
			zstd.WithWindowSize(128<<10), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true)) // fails only for bad options
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(hugeMessage))
		return d
	})
)

// squeezer decides which of a connection's frames are compressed.
type squeezer struct {
	fullUntil atomic.Int64
	quickest  time.Duration // belongs to the reader of acknowledgements
	restUntil time.Duration // belongs to the writer
}

func (s *squeezer) acknowledged(now, roundTrip time.Duration) {
	if s.quickest == 0 {
		s.quickest = roundTrip
	}
	// A path that has become longer for good is believed in the end.
	if s.quickest = min(roundTrip, s.quickest+100*time.Microsecond); roundTrip > s.quickest+fullAbove {
		s.fullUntil.Store(int64(now + squeezeFor))
	}
}

// squeeze compresses a frame in place, if that is called for. burst says that more than one frame's worth was waiting.
func (s *squeezer) squeeze(now time.Duration, frame []byte, burst bool) (_ []byte, squeezed bool) {
	body := frame[headerSize:]
	if !burst && now >= time.Duration(s.fullUntil.Load()) || now < s.restUntil || len(body) < minSqueezed || len(body) > hugeMessage {
		return frame, false
	}
	scratch := buffers.Get().(*[frameSize]byte)
	defer buffers.Put(scratch)
	small := compressor().EncodeAll(body, scratch[:0])
	if len(body) > frameSize/2 && len(small) > len(body)*2/3 {
		s.restUntil = now + restFor
	}
	if len(small) >= len(body) {
		return frame, false
	}
	return append(frame[:headerSize], small...), true
}
