package poll

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

// Socket is a connection that moves to its Poller while that gathers, and back to Go's afterwards. It moves only as a
// Read begins, so an idle one costs nothing either way.
type Socket struct {
	reading, writing sync.Mutex // held for a whole Read or Write
	poller           *Poller    // or nil; guarded by reading

	// These change only with all three mutexes held.
	conn   net.Conn
	polled bool

	mu                          sync.Mutex
	readDeadline, writeDeadline time.Time
}

// NewSocket returns a socket that replaces a connection, and has no poller yet.
func NewSocket(conn net.Conn) *Socket { return &Socket{conn: conn} }

// Follow gives the socket its poller, which may be nil. Only one of TCP ever moves.
func (s *Socket) Follow(p *Poller) {
	s.reading.Lock()
	defer s.reading.Unlock()
	if _, isTCP := s.conn.(*net.TCPConn); isTCP {
		s.poller = p
	}
}

func (s *Socket) Read(p []byte) (int, error) {
	s.reading.Lock()
	defer s.reading.Unlock()
	if s.poller != nil && s.poller.wantsSockets() != s.polled {
		s.move()
	}
	return s.conn.Read(p)
}

// move leaves the socket where it is if a write is under way, or no descriptor is free. It works there too.
func (s *Socket) move() {
	if !s.writing.TryLock() {
		return
	}
	defer s.writing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	moved, err := s.poller.copyAcross(s.conn)
	if err != nil {
		return
	}
	s.conn.Close()
	s.conn = moved
	s.polled = !s.polled
	moved.SetReadDeadline(s.readDeadline)
	moved.SetWriteDeadline(s.writeDeadline)
}

func (s *Socket) Write(p []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.conn.Write(p)
}

// Close is as in net.Conn.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conn.Close()
}

// LocalAddr is as in net.Conn.
func (s *Socket) LocalAddr() net.Addr {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conn.LocalAddr()
}

// RemoteAddr is as in net.Conn.
func (s *Socket) RemoteAddr() net.Addr {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conn.RemoteAddr()
}

// SetDeadline is as in net.Conn.
func (s *Socket) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

// SetReadDeadline is as in net.Conn.
func (s *Socket) SetReadDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readDeadline = t
	return s.conn.SetReadDeadline(t)
}

// SetWriteDeadline is as in net.Conn.
func (s *Socket) SetWriteDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writeDeadline = t
	return s.conn.SetWriteDeadline(t)
}

// Abort closes the connection, and discards what it has not sent.
func (s *Socket) Abort() {
	_ = s.Control(func(fd int) { // if either fails, it is closed all the same
		_ = syscall.SetsockoptLinger(fd, syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
	})
	s.Close()
}

// Control calls use with the socket's descriptor. It fails if that is closed, or with errors.ErrUnsupported if there is
// none. use must not wait.
func (s *Socket) Control(use func(fd int)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	withDescriptor, ok := s.conn.(syscall.Conn)
	if !ok {
		return errors.ErrUnsupported
	}
	raw, err := withDescriptor.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) { use(int(fd)) })
}
