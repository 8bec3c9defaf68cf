package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
)

// Compression costs more CPU than the rest of a frame's journey, so it is kept for when bytes are dearer: a
// link that has a queue, and a burst to another region that is about to make one. Inside a region the link is faster
// than the compressor. journal/full-links.md has the measurements.
const (
	// A link is full if every frame for a while takes this much longer than the quickest did. Catching up stays well
	// below that, and a collection or a busy core lets some frames through on time.
	fullAbove, fullAfter = 40 * time.Millisecond, 200 * time.Millisecond
	compressFor          = 4 * time.Second // after the receiver last said so

	// fullFrameGap spaces the frames on a full link. Each is compressed by itself, and a small one hardly shrinks.
	fullFrameGap = 8 * time.Millisecond

	minCompressed = 256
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

// gauge is how the receiver tells that a link is full, from the stamps of its frames.
type gauge struct {
	sent      uint32        // the last frame's stamp
	arrived   time.Duration // and when it came
	queue     time.Duration // that it met
	lateSince time.Duration
}

// full takes a frame, and reports whether to tell the sender now.
func (g *gauge) full(now time.Duration, sent uint32) bool {
	// The queue is forgotten at a millisecond a second, which covers drifting clocks and a path that has become longer.
	if gap := now - g.arrived; g.arrived != 0 && gap < time.Minute {
		g.queue = max(0, g.queue+gap-between(g.sent, sent)-gap/1000)
	} else {
		g.queue = 0
	}
	g.sent = sent
	g.arrived = now
	switch {
	case g.queue < fullAbove:
		g.lateSince = 0
	case g.lateSince == 0:
		g.lateSince = now
	case now-g.lateSince >= fullAfter:
		g.lateSince = now
		return true
	}
	return false
}

// frameCompressor decides which of a connection's frames are compressed.
type frameCompressor struct {
	fullUntil, restUntil atomic.Int64
}

func (s *frameCompressor) toldFull(now time.Duration) { s.fullUntil.Store(int64(now + compressFor)) }

func (s *frameCompressor) isFull(now time.Duration) bool {
	return now < time.Duration(s.fullUntil.Load())
}

// gatherFor returns how long a link that last wrote at lastWrite should let messages gather for the sake of compression.
func (s *frameCompressor) gatherFor(now, lastWrite time.Duration) time.Duration {
	if !s.isFull(now) || now < time.Duration(s.restUntil.Load()) {
		return 0
	}
	return lastWrite + fullFrameGap - now
}

// compress compresses a frame in place, if that is called for. burst says that more than one frame's worth was waiting.
// It returns the flags for seal.
func (s *frameCompressor) compress(now time.Duration, frame []byte, burst bool) (_ []byte, flags uint32) {
	body := frame[headerSize:]
	wanted := burst || s.isFull(now)
	if !wanted || now < time.Duration(s.restUntil.Load()) || len(body) < minCompressed || len(body) > hugeMessage {
		return frame, 0
	}
	scratch := buffers.Get().(*[frameSize]byte)
	defer buffers.Put(scratch)
	small := compressor().EncodeAll(body, scratch[:0])
	if len(body) > frameSize/2 && len(small) > len(body)*2/3 {
		s.restUntil.Store(int64(now + restFor))
	}
	if len(small) >= len(body) {
		return frame, 0
	}
	return append(frame[:headerSize], small...), compressedBit
}
