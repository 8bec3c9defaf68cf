package transport

import (
	"net"
	"sync"
	"syscall"
)

// socket lies between a connection's TLS and its TCP. It can gather what is written, and then try to send all of that
// in one system call that never waits. So a task that serves many links can write to each by itself, and saves waking
// their goroutines. TLS allows no such thing: a write that it has begun cannot be given up.
type socket struct {
	net.Conn
	raw syscall.RawConn // nil if the connection has no descriptor

	mu       sync.Mutex
	gathered *[]byte // nil unless writes are being gathered
	sent     int     // of those bytes
	err      error   // of the last try
	try      func(fd uintptr) bool
}

var gatherBuffers = sync.Pool{New: func() any { return new([]byte) }}

func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn}
	if tcp, ok := conn.(*net.TCPConn); ok {
		s.raw, _ = tcp.SyscallConn() // without it, nothing is gathered
	}
	s.try = func(fd uintptr) bool {
		n, err := syscall.Write(int(fd), *s.gathered)
		s.sent = max(n, 0)
		if err != syscall.EAGAIN && err != syscall.EINTR {
			s.err = err
		}
		return true
	}
	return s
}

// socketOf returns the socket under a connection, or nil if it has none that can gather.
func socketOf(conn net.Conn) *socket {
	for {
		if s, ok := conn.(*socket); ok && s.raw != nil {
			return s
		}
		wrapper, ok := conn.(interface{ NetConn() net.Conn })
		if !ok {
			return nil
		}
		conn = wrapper.NetConn()
	}
}

// NetConn returns the connection under the socket.
func (s *socket) NetConn() net.Conn { return s.Conn }

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	if s.gathered == nil {
		s.mu.Unlock()
		return s.Conn.Write(p)
	}
	*s.gathered = append(*s.gathered, p...)
	s.mu.Unlock()
	return len(p), nil
}

// gather has writes kept, until trySend or sendRest has sent them all.
func (s *socket) gather() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathered = gatherBuffers.Get().(*[]byte)
}

// trySend sends as much as the kernel takes at once. If some is left, the caller must call sendRest.
func (s *socket) trySend() (someLeft bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err = s.raw.Write(s.try); err == nil {
		err = s.err
	}
	if err == nil && s.sent < len(*s.gathered) {
		return true, nil
	}
	s.stopGathering()
	return false, err
}

// sendRest waits until the kernel has taken the rest.
func (s *socket) sendRest() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.stopGathering()
	_, err := s.Conn.Write((*s.gathered)[s.sent:])
	return err
}

func (s *socket) stopGathering() {
	*s.gathered = (*s.gathered)[:0]
	gatherBuffers.Put(s.gathered)
	s.gathered = nil
}
