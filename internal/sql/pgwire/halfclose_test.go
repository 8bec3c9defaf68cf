package pgwire

import (
	"bytes"
	"io"
	"net"
	"testing"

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
