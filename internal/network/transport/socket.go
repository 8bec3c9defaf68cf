package transport

import (
	"net"
	"sync"

	"regionfast/internal/base/host"
	"regionfast/internal/network/poll"
)

// socket is a TCP connection, beneath TLS. It can move to a poller once its hello has said which class it is of.
// Only a handshake has deadlines, so those stay behind.
type socket struct {
	net.Conn // as it was at first

	mu    sync.Mutex
	moved net.Conn // or nil
}

// NetConn returns the connection that has the socket now.
func (s *socket) NetConn() net.Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.moved != nil {
		return s.moved
	}
	return s.Conn
}

func (s *socket) Read(p []byte) (int, error)  { return s.NetConn().Read(p) }
func (s *socket) Write(p []byte) (int, error) { return s.NetConn().Write(p) }

func (s *socket) Close() error {
	err := s.Conn.Close() // first, so that it cannot move afterwards
	if now := s.NetConn(); now != s.Conn {
		return now.Close()
	}
	return err
}

// moveTo is called once at most, while nobody reads or writes.
func (s *socket) moveTo(p *poll.Poller) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.moved, err = p.Adopt(s.Conn)
	return err
}

type wrapper interface{ NetConn() net.Conn }

// socketOf returns the socket under TLS and other wrappers.
func socketOf(c net.Conn) *socket {
	for {
		if s, ok := c.(*socket); ok {
			return s
		}
		c = c.(wrapper).NetConn()
	}
}

// underlying returns what is under all wrappers.
func underlying(c net.Conn) net.Conn {
	for {
		w, ok := c.(wrapper)
		if !ok {
			return c
		}
		c = w.NetConn()
	}
}

// abort closes a connection and discards what it has not sent. It never waits, as closing TLS might.
func abort(c net.Conn) {
	if tcp, ok := underlying(c).(interface{ SetLinger(int) error }); ok {
		tcp.SetLinger(0)
	}
	socketOf(c).Close()
}

// poll gives a Live connection to the node's poller. Pings must not wait for the beat, and Bulk has no need to. After an
// error the connection is closed.
func (n *Network) poll(c net.Conn, class host.Class) error {
	if class != host.Live {
		return nil
	}
	return socketOf(c).moveTo(n.cfg.Poller)
}
