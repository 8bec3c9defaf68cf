package pgwire

import (
	"bytes"
	"context"
	"maps"
	"net"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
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

func TestOnlyAClientThatIsSentAwayLosesItsSessions(t *testing.T) {
	f := serve(t)
	admin := f.connect()
	f.exec(admin, "CREATE ROLE app LOGIN")
	login := func(application string) (*pgx.Conn, error) {
		config := f.config()
		config.User = "app"
		config.RuntimeParams["application_name"] = application
		return pgx.ConnectConfig(t.Context(), config)
	}
	connect := func(application string) *pgx.Conn {
		conn, err := login(application)
		f.must(err)
		t.Cleanup(func() { conn.Close(context.Background()) })
		return conn
	}
	idle, paying, locking := connect("payments"), connect("payments"), connect("payments")
	f.exec(paying, "BEGIN")
	f.exec(locking, "SELECT pg_advisory_lock(1)")
	payments := slices.Collect(maps.Keys(f.server.Sessions()))
	if len(payments) != 1 || f.server.Sessions()[payments[0]] != 3 {
		t.Fatalf("the clients are %v", f.server.Sessions())
	}
	reports := connect("reports")

	f.server.SendAway(payments)
	f.expectFatal(idle, "57P01")
	f.exec(paying, "SELECT 1")
	f.exec(paying, "COMMIT")
	f.expectFatal(paying, "57P01")
	_, err := login("payments")
	f.expectError(err, "FATAL 57P03")
	for _, stays := range []*pgx.Conn{admin, reports, locking} {
		f.exec(stays, "SELECT 1")
	}
	f.exec(locking, "SELECT pg_advisory_unlock(1)")
	f.expectFatal(locking, "57P01")

	f.server.SendAway(nil)
	f.exec(connect("payments"), "SELECT 1")
}
