package poll

import (
	"errors"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"regionfast/internal/base/assert"
)

const (
	// unusual are the events after which a short read may leave something unread: an end, an error or urgent data.
	unusual = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR | unix.EPOLLPRI
	// eventsAtOnce is how many are taken in one system call.
	eventsAtOnce = 256
	// keepSocketsFor is how long the gate must stay open before sockets move back. A move takes some ten system calls.
	keepSocketsFor = 2 * time.Second
)

// Poller watches sockets. It is safe for concurrent use, but only one goroutine may call Gather.
type Poller struct {
	sockets  int      // the epoll
	gate     int      // an epoll that has only the first
	gateFile *os.File // the same, as Go's poller knows it

	wanted   atomic.Bool   // see wantsSockets
	starting atomic.Int64  // readers that have been woken, and have yet to finish their read
	started  chan struct{} // that count has fallen to zero
	patience *time.Timer   // of Gather

	mu      sync.Mutex
	conns   []*conn // by descriptor
	events  [eventsAtOnce]unix.EpollEvent
	shut    bool        // the gate
	opener  *time.Timer // runs while it is shut
	leaver  *time.Timer // runs for a while after it has opened
	stopped bool
}

// New returns a poller whose gate is open.
func New() (*Poller, error) {
	sockets, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	gate, err := newGate(sockets)
	if err != nil {
		unix.Close(sockets)
		return nil, err
	}
	p := &Poller{sockets: sockets, gate: gate, started: make(chan struct{}, 1), patience: time.NewTimer(0)}
	p.gateFile = os.NewFile(uintptr(gate), "epoll")
	p.opener = time.AfterFunc(math.MaxInt64, p.open)
	p.leaver = time.AfterFunc(math.MaxInt64, func() { p.wanted.Store(false) })
	go p.watch()
	return p, nil
}

func newGate(sockets int) (int, error) {
	gate, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return 0, os.NewSyscallError("epoll_create1", err)
	}
	err = unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLIN})
	if err != nil {
		unix.Close(gate)
		return 0, os.NewSyscallError("epoll_ctl", err)
	}
	assert.NoError(unix.SetNonblock(gate, true), "making an epoll non-blocking") // or Go would not poll it
	return gate, nil
}

// Close closes the poller, and the connections that it still has.
func (p *Poller) Close() {
	p.mu.Lock()
	p.stopped = true
	p.opener.Stop()
	p.leaver.Stop()
	conns := p.conns
	p.conns = nil
	p.mu.Unlock()
	for _, c := range conns {
		if c != nil {
			c.Close()
		}
	}
	p.gateFile.Close()
	unix.Close(p.sockets)
}

// wantsSockets reports whether Gather has been called lately.
func (p *Poller) wantsSockets() bool { return p.wanted.Load() }

// copyAcross returns a second connection on a socket: one of this poller's for one of Go's, or the reverse.
func (p *Poller) copyAcross(given net.Conn) (net.Conn, error) {
	fd, err := duplicate(given.(syscall.Conn))
	if err != nil {
		return nil, err
	}
	if _, isOurs := given.(*conn); isOurs {
		file := os.NewFile(uintptr(fd), "socket")
		defer file.Close()
		return net.FileConn(file)
	}
	c := &conn{fd: fd, poller: p, local: given.LocalAddr(), remote: given.RemoteAddr()}
	c.reading.news = make(chan struct{}, 1)
	c.writing.news = make(chan struct{}, 1)
	if err := p.add(c); err != nil {
		unix.Close(fd)
		return nil, err
	}
	return c, nil
}

func duplicate(c syscall.Conn) (copied int, _ error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(fd uintptr) { copied, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return copied, errors.Join(closed, err)
}

func (p *Poller) add(c *conn) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped {
		return net.ErrClosed
	}
	wanted := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLET | unusual, Fd: int32(c.fd)}
	if err := unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, c.fd, &wanted); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	for len(p.conns) <= c.fd {
		p.conns = append(p.conns, nil)
	}
	p.conns[c.fd] = c
	return nil
}

// remove comes before a descriptor is closed. That alone would leave it in the epoll while a forked child has a copy.
func (p *Poller) remove(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.stopped {
		p.conns[c.fd] = nil
		assert.NoError(unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, c.fd, nil), "removing a socket from an epoll")
	}
}

// watch passes on events while the gate is open, until Close.
func (p *Poller) watch() {
	if raw, err := p.gateFile.SyscallConn(); err == nil {
		_ = raw.Read(func(uintptr) (done bool) { // it fails when the file is closed
			p.mu.Lock()
			defer p.mu.Unlock()
			p.passOnEvents()
			return false
		})
	}
}

// Gather wakes the readers of all that has arrived, and waits until each has read, but for no longer than patience.
// Whatever arrives next wakes nobody until the next call, or until hold has passed.
func (p *Poller) Gather(hold, patience time.Duration) {
	p.mu.Lock()
	p.setGate(true)
	p.leaver.Stop()
	p.wanted.Store(true)
	p.opener.Reset(hold)
	p.passOnEvents()
	p.mu.Unlock()

	if p.starting.Load() == 0 {
		return
	}
	p.patience.Reset(patience)
	defer p.patience.Stop()
	for p.starting.Load() > 0 {
		select {
		case <-p.started:
		case <-p.patience.C:
			return
		}
	}
}

func (p *Poller) open() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.setGate(false)
	p.leaver.Reset(keepSocketsFor)
	p.passOnEvents() // the gate may not report those that have come meanwhile
}

// setGate needs p.mu.
func (p *Poller) setGate(shut bool) {
	if p.shut == shut || p.stopped {
		return
	}
	p.shut = shut
	var wanted unix.EpollEvent
	if !shut {
		wanted.Events = unix.EPOLLIN
	}
	assert.NoError(unix.EpollCtl(p.gate, unix.EPOLL_CTL_MOD, p.sockets, &wanted), "changing an epoll")
}

// passOnEvents tells the connections of all that the epoll has. It needs p.mu.
func (p *Poller) passOnEvents() {
	for count := eventsAtOnce; count == eventsAtOnce && !p.stopped; {
		var err error
		count, err = unix.EpollWait(p.sockets, p.events[:], 0) // which no signal interrupts, since it does not wait
		assert.NoError(err, "reading an epoll")
		for _, event := range p.events[:count] {
			p.conns[event.Fd].takeEvents(event.Events)
		}
	}
}

// noteStart takes a reader out of the count of those that are starting.
func (p *Poller) noteStart() {
	if p.starting.Add(-1) == 0 {
		notify(p.started)
	}
}

func notify(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
