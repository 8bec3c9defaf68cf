package pgwire

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

// abruptEnd takes the end of a socket for an error, as libpq does if TLS has not announced it.
type abruptEnd struct{ net.Conn }

func (a abruptEnd) Read(p []byte) (int, error) {
	n, err := a.Conn.Read(p)
	if err == io.EOF {
		err = io.ErrClosedPipe
	}
	return n, err
}

func TestAnEncryptedCancelRequestEndsCleanly(t *testing.T) {
	server, client := secure(t)
	f := serveOn(t, loopback(t), Config{TLS: server})
	stream := tls.Client(abruptEnd{f.askForTLS()}, client)
	defer stream.Close()
	request, err := (&pgproto3.CancelRequest{ProcessID: 1, SecretKey: make([]byte, 4)}).Encode(nil)
	f.must(err)
	_, err = stream.Write(request)
	f.must(err)
	if answer, err := io.ReadAll(stream); err != nil || len(answer) > 0 {
		t.Errorf("got %q, %v", answer, err)
	}
}
