package transport

import (
	"math"
	"sync"

	"regionfast/internal/base/host"
)

// QueueLimit bounds the bytes waiting for one peer. Beyond it, new messages are dropped.
var QueueLimit = [host.Classes]int{
	host.Control: 4 << 20,  // pings, and both rounds of 60,000 elections at 30 bytes a message
	host.Live:    32 << 20, // over half a second at 50 MiB/s
	host.Bulk:    64 << 20, // senders are paced, and stay far below this
}

const (
	// A message above hugeMessage counts against a second limit of the same size, so that one of
	// 256 MiB passes, and does not cost the small ones behind it their place.
	hugeMessage = 8 << 20
	// downLimit bounds the queue of a peer that could not be dialled. Here the oldest messages go.
	downLimit = 1 << 20
)

// buffers holds empty frames, so that an idle queue keeps no memory.
var buffers = sync.Pool{New: func() any { return new([frameSize]byte) }}

// batch is frames whose headers are yet to be filled in.
type batch struct {
	frames   [][]byte
	messages int
	bytes    [2]int // ordinary, huge
	urgency  urgency
}

// recycle empties the batch.
func (b *batch) recycle() {
	for _, f := range b.frames {
		if cap(f) == frameSize {
			buffers.Put((*[frameSize]byte)(f[:frameSize]))
		}
	}
	clear(b.frames)
	*b = batch{frames: b.frames[:0]}
}

// queue gathers messages from many goroutines into frames for one writer.
type queue struct {
	limit int

	mu      sync.Mutex
	waiting batch
	bytes   [2]int // of waiting, and of the batch that is being written
	down    bool
	taken   uint64 // how many batches have been, which is the number of the one that waits
}

// pushed is what a sender must do after a push.
type pushed struct {
	dropped int    // messages
	wake    bool   // the waiting batch has become due
	held    bool   // the batch has begun or become more urgent, and is not due
	number  uint64 // of the batch
}

// push copies a message in. One that can wait makes the batch due only by filling a frame.
func (q *queue) push(port host.Port, message []byte, u urgency) (p pushed) {
	if len(message) > MaxMessage {
		return pushed{dropped: 1}
	}
	size := len(message) + messageOverhead
	kind := 0
	if len(message) > hugeMessage {
		kind = 1
	}
	var alone []byte
	if headerSize+size > frameSize { // copy it before taking the lock
		alone = appendMessage(make([]byte, headerSize, headerSize+size), port, message)
	}

	q.mu.Lock()
	defer q.mu.Unlock()
	if q.down && q.bytes[0]+q.bytes[1] > downLimit {
		p.dropped = q.discard()
	}
	if q.bytes[kind] >= q.limit {
		p.dropped++
		return p
	}
	w := &q.waiting
	if alone != nil {
		w.frames = append(w.frames, alone)
	} else {
		if n := len(w.frames); n == 0 || len(w.frames[n-1])+size > frameSize {
			w.frames = append(w.frames, buffers.Get().(*[frameSize]byte)[:headerSize])
		}
		last := &w.frames[len(w.frames)-1]
		*last = appendMessage(*last, port, message)
	}
	w.messages++
	w.bytes[kind] += size
	q.bytes[kind] += size
	if w.bytes[0]+w.bytes[1] >= frameSize {
		u = atOnce
	}
	if u > w.urgency {
		w.urgency = u
		p.wake = u == atOnce
		p.held = u != atOnce
	}
	p.number = q.taken
	return p
}

// release makes a batch due if it is still held, and reports whether it was.
func (q *queue) release(number uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.taken != number || q.waiting.urgency == atOnce || q.waiting.messages == 0 {
		return false
	}
	q.waiting.urgency = atOnce
	return true
}

func (q *queue) due() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waiting.urgency == atOnce
}

// take moves everything that waits into b, which must be empty. The bytes still count until done.
func (q *queue) take(b *batch) { q.takeUpTo(b, math.MaxInt) }

// takeUpTo is take, unless more than so many bytes wait.
func (q *queue) takeUpTo(b *batch, most int) (taken bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting.bytes[0]+q.waiting.bytes[1] > most {
		return false
	}
	*b, q.waiting = q.waiting, *b
	q.taken++
	return true
}

// done empties a batch that has been written, or lost.
func (q *queue) done(b *batch) {
	q.mu.Lock()
	q.bytes[0] -= b.bytes[0]
	q.bytes[1] -= b.bytes[1]
	q.mu.Unlock()
	b.recycle()
}

// setDown records whether the latest dial failed. If so, it drops what waits and returns how many that was.
func (q *queue) setDown(down bool) (dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.down = down
	if down {
		return q.discard()
	}
	return 0
}

func (q *queue) discard() int {
	dropped := q.waiting.messages
	q.bytes[0] -= q.waiting.bytes[0]
	q.bytes[1] -= q.waiting.bytes[1]
	q.waiting.recycle()
	return dropped
}

func (q *queue) size() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes[0] + q.bytes[1]
}

// watchGrowth returns a function that reports whether messages have come since its last call, while none are taken.
func (q *queue) watchGrowth() func() bool {
	seen := 0
	grew := func() bool {
		q.mu.Lock()
		defer q.mu.Unlock()
		before := seen
		seen = q.waiting.messages
		return seen != before
	}
	grew()
	return grew
}
