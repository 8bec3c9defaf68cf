package pgwire

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionfast/internal/check/faketime"
)

// secure returns the settings of a server and of admin's client.
func secure(t testing.TB) (server, client *tls.Config) {
	authority, trusted := issue(t, "authority", nil), x509.NewCertPool()
	trusted.AddCert(authority.Leaf)
	node := issue(t, "node", authority, x509.ExtKeyUsageServerAuth)
	admin := issue(t, "admin", authority, x509.ExtKeyUsageClientAuth)
	server = &tls.Config{Certificates: []tls.Certificate{*node}, ClientCAs: trusted, SessionTicketsDisabled: true}
	client = &tls.Config{Certificates: []tls.Certificate{*admin}, RootCAs: trusted, ServerName: "node"}
	return server, client
}

// askForTLS returns a connection on which the server awaits a hello.
func (f *fixture) askForTLS() net.Conn {
	socket, err := f.dial()
	f.must(err)
	request, _ := (&pgproto3.SSLRequest{}).Encode(nil)
	socket.Write(request)
	socket.Read(make([]byte, 1))
	return socket
}

func TestKeyExchangesTakeTurnsAndAreNotWasted(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		server, client := secure(t)
		var running atomic.Int32
		server.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			if int(running.Add(1)) > keyExchanges() {
				t.Error("too many key exchanges are running at once")
			}
			time.Sleep(time.Millisecond)
			running.Add(-1)
			return nil, nil
		}
		f := serveOnPipes(t, Config{TLS: server})

		// These stop after the handshake, so none of them may keep its turn while it waits for its client.
		streams := make(chan *tls.Conn, 3*keyExchanges())
		for range cap(streams) {
			stream := tls.Client(f.askForTLS(), client)
			go func() {
				stream.Handshake()
				streams <- stream
			}()
		}
		first := <-streams
		for range cap(streams) - 1 {
			defer (<-streams).NetConn().Close()
		}
		defer first.NetConn().Close()
		for range maxStrangers + 1 {
			f.askForTLS()
		}
		hello, _ := (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30,
			Parameters: map[string]string{"user": "admin", "database": "regionfast"}}).Encode(nil)
		first.Write(hello)
		var answer struct{ Kind byte }
		if err := binary.Read(first, binary.BigEndian, &answer); err != nil || answer.Kind != 'R' {
			t.Errorf("after a flood of arrivals, a client that had done its handshake got %q, %v", answer.Kind, err)
		}
	})
}

// BenchmarkNewConnection connects with TLS and a password, prepares and runs a transfer, and closes. The time and the
// allocations include the client's, whose hashing of the password is most of the time.
func BenchmarkNewConnection(b *testing.B) {
	server, client := secure(b)
	f := serveOn(b, loopback(b), Config{TLS: server})
	config := f.config()
	config.TLSConfig = client
	admin, err := pgx.ConnectConfig(b.Context(), config)
	f.must(err)
	f.exec(admin, ledger)
	f.exec(admin, "CREATE USER teller PASSWORD 'secret'; GRANT ALL ON accounts, entries TO teller")
	config.User, config.Password, config.TLSConfig.Certificates = "teller", "secret", nil
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		conn, err := pgx.ConnectConfig(b.Context(), config)
		f.must(err)
		f.transfer(conn, i)
		f.must(conn.Close(b.Context()))
	}
}

func TestAStrangerThatIsPushedOutIsToldWhy(t *testing.T) {
	f := serveOn(t, loopback(t), Config{})
	silent, err := f.dial()
	f.must(err)
	defer silent.Close()
	f.connect()            // so the first has been accepted too
	crowd, err := f.dial() // stands for many from the same address
	f.must(err)
	defer crowd.Close()
	for range maxStrangers {
		defer f.server.arriving.Enter(crowd)()
	}
	message, err := pgproto3.NewFrontend(silent, silent).Receive()
	if refusal, ok := message.(*pgproto3.ErrorResponse); !ok || refusal.Code != "53300" {
		t.Errorf("it got %v, %v", message, err)
	}
}
