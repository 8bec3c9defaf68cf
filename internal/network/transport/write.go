package transport

import (
	"cmp"
	"net"
	"time"

	"regionfast/internal/base/host"
)

// mostAtOnce bounds the batch that is written by whoever finds it due. A larger one is worth waking the link's goroutine.
const mostAtOnce = 2 * frameSize

// flush has a batch written that has become due. It does that by itself if it can without waiting.
func (l *link) flush() {
	c := l.current.Load()
	if c == nil || c != l.connection() || c.socket == nil || c.isFull(time.Since(epoch)) || !c.writing.TryLock() {
		l.wake()
		return
	}
	b := &c.batch
	if !l.queue.takeUpTo(b, mostAtOnce) {
		c.writing.Unlock()
		l.wake()
		return
	}
	c.socket.gather()
	err := l.writeBatch(c)
	someLeft, sendErr := c.socket.trySend()
	if !someLeft {
		l.endWrite(c, cmp.Or(err, sendErr))
		return
	}
	go func() { l.endWrite(c, cmp.Or(err, c.socket.sendRest())) }() // it ends with the connection
}

// write sends all that is queued, and waits for the kernel to take it. It is for the link's goroutine.
func (l *link) write(c *connection) {
	if l.class == host.Live {
		now := time.Since(epoch)
		lastWrite := time.Duration(l.lastWrite.Load())
		pause := c.gatherFor(now, lastWrite)
		if l.peer.isDistant() && l.net.pacer.busy(now) && !l.net.holding.hasBeat(now) {
			pause = max(pause, lastWrite+farGap-now)
		}
		if pause > 0 && l.queue.size() < frameSize {
			time.Sleep(pause)
		}
	}
	c.writing.Lock()
	l.queue.take(&c.batch)
	l.endWrite(c, l.writeBatch(c))
}

// endWrite lets the next write begin. If this one has failed, its messages are lost, and so is the connection.
func (l *link) endWrite(c *connection, err error) {
	if err != nil {
		c.fail(err)
	}
	l.queue.done(&c.batch)
	c.writing.Unlock()
}

// writeBatch makes frames of c.batch, and writes them. The caller holds c.writing.
func (l *link) writeBatch(c *connection) (err error) {
	b := &c.batch
	if b.messages == 0 { // another has written them
		return nil
	}
	now := time.Since(epoch)
	l.lastWrite.Store(int64(now))
	usual := frameSize
	if l.net.holding.hasBeat(now) { // a batch is then held until it is a little over a frame
		usual *= 2
	}
	size := 0
	for i, f := range b.frames {
		var flags uint32
		if l.class == host.Live { // Bulk keeps within the link by itself, and counts on knowing what it sends
			f, flags = c.compress(now, f, b.bytes[0] > usual && l.peer.isDistant())
			b.frames[i] = f
		}
		seal(f, uint32(now.Microseconds()), flags, l.net.ticker.gap())
		size += len(f)
	}
	c.written.Add(uint64(size))
	c.counters.sentBytes.Add(uint64(size))
	c.counters.sentFrames.Add(uint64(len(b.frames)))
	c.counters.sentMessages.Add(uint64(b.messages))
	if l.class == host.Live {
		l.net.pacer.note(now, b.messages)
	}
	if len(b.frames) == 1 {
		_, err = c.conn.Write(b.frames[0])
		return err
	}
	c.scratch = append(c.scratch[:0], b.frames...)
	consumed := net.Buffers(c.scratch)
	_, err = consumed.WriteTo(c.conn)
	clear(c.scratch)
	return err
}
