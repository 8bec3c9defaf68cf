package pgwire

import (
	"bytes"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

// watchedListener calls heard with what its connections have read, before their readers see it.
type watchedListener struct {
	net.Listener
	heard func([]byte)
}

type watchedConn struct {
	net.Conn
	heard func([]byte)
}

func (l watchedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return watchedConn{conn, l.heard}, err
}

func (c watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.heard(p[:n])
	return n, err
}

// Had the COPY begun, it could not have read its rows, and would have blamed the client's connection (08006).
func TestADismissalJustAsACopyArrivesSaysWhy(t *testing.T) {
	server := make(chan *Server, 1)
	f := serveOn(t, watchedListener{loopback(t), func(read []byte) {
		if bytes.Contains(read, []byte("COPY")) {
			(<-server).SetDismissing(true)
		}
	}}, Config{})
	server <- f.server
	conn := f.connect()
	f.exec(conn, "CREATE TABLE t (id int)")
	f.send(conn, &pgproto3.Query{String: "COPY t FROM STDIN"})
	first, err := conn.PgConn().ReceiveMessage(t.Context())
	if err == nil {
		t.Fatalf("the COPY began: %T", first)
	}
	f.expectError(err, "FATAL 57P01")
}
