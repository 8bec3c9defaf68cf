package node

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"regionfast/internal/network/preauth"
	"regionfast/internal/sql/sqlerr"
)

// From PostgreSQL's protocol.
const (
	tlsRequest        = 80877103
	maxStartupMessage = 10_000
)

// sqlListener is the SQL listener. The port is bound from the start, so that a busy one is reported at once; while
// the node does not serve, clients are told why and can go elsewhere, rather than hang in the backlog.
type sqlListener struct {
	net.Listener
	security *tls.Config // or nil
	why      func() string
	opened   atomic.Bool
	barred   atomic.Bool // while the node is too sick for clients
	admitted chan net.Conn
	closed   chan struct{}
	close    func()
	preauth  preauth.Set
}

func newSQLListener(l net.Listener, security *tls.Config, why func() string) *sqlListener {
	g := &sqlListener{Listener: l, security: security, why: why, admitted: make(chan net.Conn), closed: make(chan struct{})}
	g.close = sync.OnceFunc(func() { close(g.closed) })
	go g.accept()
	return g
}

func (g *sqlListener) open() { g.opened.Store(true) }

// Accept returns the connections that come while the SQL listener is open.
func (g *sqlListener) Accept() (net.Conn, error) {
	select {
	case conn := <-g.admitted:
		return conn, nil
	case <-g.closed:
		return nil, net.ErrClosed
	}
}

// Close goes back to turning clients away.
func (g *sqlListener) Close() error {
	g.close()
	return nil
}

// shut lets go of the port.
func (g *sqlListener) shut() {
	g.close()
	g.Listener.Close()
}

func (g *sqlListener) accept() {
	for {
		conn, err := g.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // out of file descriptors, most likely
			time.Sleep(minRetry)
			continue
		}
		if g.opened.Load() && !g.barred.Load() {
			select {
			case g.admitted <- conn:
				continue
			case <-g.closed:
			}
		}
		go g.turnAway(conn, g.preauth.Enter(conn))
	}
}

func (g *sqlListener) turnAway(conn net.Conn, leave func()) {
	defer conn.Close()
	defer leave()
	conn.SetDeadline(time.Now().Add(probeTimeout))
	for range 3 { // requests for GSS and for TLS, then the startup message
		var header struct{ Length, Code uint32 }
		if binary.Read(conn, binary.BigEndian, &header) != nil {
			return
		}
		if header.Length != 8 {
			_, _ = io.CopyN(io.Discard, conn, int64(min(header.Length-8, maxStartupMessage)))
			break
		}
		if header.Code == tlsRequest && g.security != nil {
			conn.Write([]byte{'S'})
			conn = tls.Server(conn, g.security)
		} else {
			conn.Write([]byte{'N'})
		}
	}
	refusal := pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: sqlerr.CannotConnectNow, Message: g.why()}
	if message, err := refusal.Encode(nil); err == nil {
		conn.Write(message)
	}
}

// SyscallConn lets the SQL server shorten the kernel's queue of connections.
func (g *sqlListener) SyscallConn() (syscall.RawConn, error) {
	if withDescriptor, ok := g.Listener.(syscall.Conn); ok {
		return withDescriptor.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
