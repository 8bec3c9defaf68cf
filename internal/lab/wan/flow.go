package wan

import (
	"bytes"
	"container/heap"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	window       = 8 << 20 // in flight in one flow, as TCP's window: 110 MB/s one way over our longest link
	maxChunk     = 64 << 10
	maxLinkQueue = 250 * time.Millisecond // a router's buffer; beyond it, flows take turns with a chunk each
	maxVector    = 64                     // chunks in one write
	late         = time.Millisecond
)

// flow is one direction of a connection.
type flow struct {
	src, dst int
	call     *call
	back     *flow
	link     *link
	cut      *atomic.Bool
	delay    time.Duration
	wide     bool // between two regions, so subject to the cap

	queue     []chunk
	queued    int           // bytes
	notBefore time.Duration // when the last chunk set out; none overtakes it
	wake      time.Duration // its key in worker.due, or zero if it is not there

	readable bool // src may have something to read
	ending   bool // src has been closed, so a short read does not mean that all is read
	drained  bool // the end of src is in the queue
	blocked  bool // dst is full
	stalled  bool // the head of the queue has waited for dst or a cut, which is not the relay's lateness
	held     bool // in worker.held
	broken   bool // src has failed, so its end is passed on as a reset
	done     bool
}

// chunk is what one read returned. No data stands for the end of the stream.
type chunk struct {
	due  time.Duration
	data []byte
}

func (w *worker) newFlow(c *call, from, to int) *flow {
	a := w.Sites[from].Region
	b := w.Sites[to].Region
	return &flow{
		src: noSocket, dst: noSocket, call: c,
		link: &w.board.links[a][b], cut: &w.board.cut[from][to], delay: a.RoundTrip(b) / 2, wide: a != b,
	}
}

// pump moves a flow on as far as it can go now, and arranges for the next time.
func (w *worker) pump(f *flow) {
	if f.done {
		return
	}
	if f.dst == noSocket {
		w.handshake(f.call)
		return
	}
	if f.cut.Load() {
		w.hold(f)
		return
	}
	w.deliver(f)
	w.fill(f)
	if len(f.queue) > 0 && !f.blocked {
		w.wakeAt(f, f.queue[0].due)
	}
}

// hold sets a flow aside until some cut is mended.
func (w *worker) hold(f *flow) {
	f.stalled = len(f.queue) > 0
	if !f.held {
		f.held = true
		w.held = append(w.held, f)
	}
}

// wakeAt has a flow pumped at the given time, unless that is due sooner.
func (w *worker) wakeAt(f *flow, at time.Duration) {
	if f.wake == 0 {
		f.wake = at
		heap.Push(&w.due, f)
	}
}

// fill reads while there is room, and works out when each chunk is due.
func (w *worker) fill(f *flow) {
	for f.readable && !f.drained && !f.done && f.queued < window {
		now := w.now()
		rate := w.board.bytesPerSecond.Load()
		capped := rate > 0 && f.wide
		if capped && len(f.queue) > 0 && time.Duration(f.link.busyUntil.Load())-now > maxLinkQueue {
			return
		}
		n, err := unix.Read(f.src, w.buffer)
		if err == unix.EAGAIN {
			f.readable = false
			return
		}
		f.broken = f.broken || err != nil
		n = max(n, 0)
		f.drained = n == 0
		f.readable = n == len(w.buffer) || f.ending
		leaves := w.now()
		if capped {
			leaves = f.link.enqueue(leaves, n, rate)
		}
		f.notBefore = max(f.notBefore, leaves)
		f.queue = append(f.queue, chunk{f.notBefore + f.delay, bytes.Clone(w.buffer[:n])})
		f.queued += n
	}
}

// deliver writes the chunks that are due.
func (w *worker) deliver(f *flow) {
	for now := w.now(); len(f.queue) > 0 && f.queue[0].due <= now && !f.blocked; {
		if ended := len(f.queue[0].data) == 0; ended && f.broken {
			w.reset(f.call)
			return
		} else if ended {
			w.finish(f)
			return
		}
		w.vector = w.vector[:0]
		for _, c := range f.queue[:min(len(f.queue), maxVector)] {
			if c.due > now || len(c.data) == 0 {
				break
			}
			w.vector = append(w.vector, c.data)
		}
		n, err := unix.Writev(f.dst, w.vector)
		if err == unix.EAGAIN {
			f.blocked = true
			f.stalled = true
			return
		} else if err != nil {
			f.back.broken = true // the kernel reports an error only once
			w.finish(f)
			return
		}
		f.link.bytes.Add(int64(n))
		f.link.writes.Add(1)
		if now-f.queue[0].due > late && !f.stalled {
			f.link.lateWrites.Add(1)
		}
		f.consume(n)
	}
	f.stalled = f.blocked
}

// consume drops n bytes from the head of the queue.
func (f *flow) consume(n int) {
	for f.queued -= n; n > 0; {
		head := &f.queue[0]
		if n < len(head.data) {
			head.data = head.data[n:]
			return
		}
		n -= len(head.data)
		head.data = nil
		f.queue = f.queue[1:]
	}
}

// finish passes a close on, and frees the connection once both directions have ended.
func (w *worker) finish(f *flow) {
	f.done = true
	f.queue = nil
	_ = unix.Shutdown(f.dst, unix.SHUT_WR) // fails if the other end is gone already
	if f.back.done {
		w.close(f.call)
	}
}
