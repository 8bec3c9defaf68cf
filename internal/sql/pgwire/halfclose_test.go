package pgwire

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestAClientThatHasHungUpItsOwnSideIsToldOfNoInternalError(t *testing.T) {
	f := serve(t)
	conn := f.connect()
	f.send(conn, &pgproto3.Query{String: "SELECT test_block()"})
	<-blocked
	socket := conn.PgConn().Conn().(*net.TCPConn)
	f.must(socket.CloseWrite())
	if said, _ := io.ReadAll(socket); bytes.Contains(said, []byte("XX000")) {
		t.Errorf("it got %q", said)
	}
}

func TestAHalfClosedClientThatReadsNothingCanBeTerminated(t *testing.T) {
	f := serve(t)
	admin, deaf := f.connect(), f.connect()
	f.exec(admin, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	f.exec(deaf, "BEGIN; DELETE FROM t")
	f.send(deaf, &pgproto3.Query{String: "SELECT repeat('x', 1000) FROM generate_series(1, 200000)"})
	socket := deaf.PgConn().Conn().(*net.TCPConn)
	_, err := io.ReadFull(socket, make([]byte, 1000)) // the answer has begun, and the buffers cannot take the rest
	f.must(err)
	f.must(socket.CloseWrite())
	for deadline := time.Now().Add(time.Minute); !slices.ContainsFunc(f.server.connections(), func(c *conn) bool { return c.ctx.Err() != nil }); {
		if time.Now().After(deadline) {
			t.Fatal("the server has not noticed the hang-up")
		}
		time.Sleep(10 * time.Millisecond)
	}
	f.exec(admin, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()")
	f.exec(admin, "SET lock_timeout = '30s'; SELECT * FROM t FOR UPDATE")
	f.expectRows(admin, 1)
}
