package poll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// conn is a TCP connection that a Poller watches.
//
// The epoll reports each arrival once. So after a read that has emptied the socket, the next one waits for a report.
// A report that has been overtaken by a read costs only a read that finds nothing.
type conn struct {
	fd     int
	poller *Poller

	use    sync.RWMutex // read-locked during each system call, so that none meets the descriptor's next owner
	closed atomic.Bool

	emptied bool        // by the last read; guarded by reading.turn
	unusual atomic.Bool // a short read no longer shows that
	asleep  atomic.Bool // the reader waits, and the poller does not count it as starting

	reading, writing direction
	local, remote    net.Addr
}

// direction is what a connection's readers share, or its writers.
type direction struct {
	turn     sync.Mutex                // held for a whole Read or Write
	news     chan struct{}             // the socket may be ready, or closed, or its deadline past
	deadline atomic.Pointer[time.Time] // or nil

	mu    sync.Mutex
	alarm *time.Timer // for the deadline; nil until the first
}

func (c *conn) takeEvents(events uint32) {
	if events&unusual != 0 {
		c.unusual.Store(true)
	}
	if events&(unix.EPOLLOUT|unusual) != 0 {
		notify(c.writing.news)
	}
	if events&(unix.EPOLLIN|unusual) != 0 {
		c.poller.starting.Add(1) // first, since the reader may be waking for another reason
		if !c.asleep.Swap(false) {
			c.poller.noteStart()
		}
		notify(c.reading.news)
	}
}

func (c *conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	c.reading.turn.Lock()
	defer c.reading.turn.Unlock()
	for {
		if err := c.check(&c.reading); err != nil {
			return 0, c.failure("read", err)
		}
		switch n, err := c.readWhenReady(p); {
		case err == syscall.EAGAIN || err == syscall.EINTR:
		case err != nil:
			return 0, c.failure("read", err)
		case n == 0:
			return 0, io.EOF
		default:
			return n, nil
		}
	}
}

func (c *conn) readWhenReady(p []byte) (int, error) {
	if c.emptied {
		c.asleep.Store(true)
		<-c.reading.news
		if !c.asleep.Swap(false) {
			defer c.poller.noteStart()
		}
	}
	n, err := c.call(&c.reading, syscall.Read, p)
	c.emptied = err == syscall.EAGAIN || n > 0 && n < len(p) && !c.unusual.Load()
	return n, err
}

func (c *conn) Write(p []byte) (written int, _ error) {
	c.writing.turn.Lock()
	defer c.writing.turn.Unlock()
	for written < len(p) {
		switch n, err := c.call(&c.writing, syscall.Write, p[written:]); err {
		case nil:
			written += n
		case syscall.EAGAIN:
			<-c.writing.news
		case syscall.EINTR:
		default:
			return written, c.failure("write", err)
		}
	}
	return written, nil
}

// call makes a read or a write that does not wait.
func (c *conn) call(d *direction, call func(int, []byte) (int, error), p []byte) (int, error) {
	c.use.RLock()
	defer c.use.RUnlock()
	if err := c.check(d); err != nil {
		return 0, err
	}
	return call(c.fd, p)
}

// check returns why the connection cannot be used in a direction, or nil.
func (c *conn) check(d *direction) error {
	if c.closed.Load() {
		return net.ErrClosed
	}
	if deadline := d.deadline.Load(); deadline != nil && time.Until(*deadline) <= 0 {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// failure returns an error as package net would.
func (c *conn) failure(operation string, err error) error {
	if errno, ok := err.(syscall.Errno); ok {
		err = os.NewSyscallError(operation, errno)
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

func (c *conn) Close() error {
	if c.closed.Swap(true) {
		return c.failure("close", net.ErrClosed)
	}
	notify(c.reading.news)
	notify(c.writing.news)
	c.poller.remove(c)
	c.use.Lock()
	defer c.use.Unlock()
	return os.NewSyscallError("close", unix.Close(c.fd))
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.reading.setDeadline(t)
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.writing.setDeadline(t)
	return nil
}

func (d *direction) setDeadline(t time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.alarm != nil {
		d.alarm.Stop()
	}
	if t.IsZero() {
		d.deadline.Store(nil)
		return
	}
	left := time.Until(t)
	d.deadline.Store(new(time.Now().Add(left))) // on the monotonic clock, as the alarm is
	if d.alarm == nil {
		d.alarm = time.AfterFunc(left, func() { notify(d.news) })
	} else {
		d.alarm.Reset(left)
	}
}

// SyscallConn implements syscall.Conn, for Control only.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return rawConn{c}, nil }

type rawConn struct{ conn *conn }

func (r rawConn) Control(use func(fd uintptr)) error {
	c := r.conn
	c.use.RLock()
	defer c.use.RUnlock()
	if c.closed.Load() {
		return net.ErrClosed
	}
	use(uintptr(c.fd))
	return nil
}

func (rawConn) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (rawConn) Write(func(uintptr) bool) error { return errors.ErrUnsupported }
