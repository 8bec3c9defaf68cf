package client

import (
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"regionfast/internal/lab/wan"
)

// fake serves a node that answers each batch as it is told: with "silence", "hang up", a SQLSTATE, or
// for "" a row that holds its region's number.
func fake(t *testing.T, region wan.Region, answer string) Endpoint {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	serve := func(conn net.Conn) {
		defer conn.Close()
		wire := pgproto3.NewBackend(conn, conn)
		wire.ReceiveStartupMessage()
		wire.Send(&pgproto3.AuthenticationOk{})
		wire.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		for wire.Flush() == nil {
			message, err := wire.Receive()
			if err != nil {
				return
			}
			switch message.(type) {
			case *pgproto3.Sync:
				wire.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
			case *pgproto3.Execute:
				switch answer {
				case "":
					wire.Send(&pgproto3.DataRow{Values: [][]byte{{0, 0, 0, 0, 0, 0, 0, byte(region)}}})
				case "silence":
					wire.Receive() // the Sync
				case "hang up":
					return
				default:
					wire.Send(&pgproto3.ErrorResponse{Severity: "ERROR", Code: answer})
				}
			}
		}
	}
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go serve(conn)
		}
	}()
	dsn := "postgres://admin@" + l.Addr().String() + "?sslmode=disable"
	return Endpoint{Name: region.String(), Region: region, DSN: dsn}
}

func TestAClientMovesToTheNearestRegionOnlyIfItsNodeIsAtFault(t *testing.T) {
	for _, c := range []struct {
		answer       string
		moves, doubt bool
	}{{"silence", true, true}, {"hang up", true, true}, {"40003", true, true}, {"57P03", true, false}, {"23514", false, false}} {
		ask := func(conn *Conn) (Result, error) {
			conn.Queue(0)
			return conn.Sync()
		}
		fleet, err := New(Config{
			Endpoints:  []Endpoint{fake(t, wan.EUWest, c.answer), fake(t, wan.USEast, ""), fake(t, wan.EUCentral, "")},
			Statements: []Statement{{SQL: "SELECT 1"}}, Connections: 30,
			Probe: func(conn *Conn, _ wan.Region) error { _, err := ask(conn); return err },
		})
		if err != nil {
			t.Fatal(err)
		}
		var result Result
		var doubt bool
		_, err = fleet.Do(t.Context(), wan.EUWest, func(conn *Conn) (err error) {
			result, err = ask(conn)
			doubt = doubt || Ambiguous(err)
			return err
		})
		if moved := err == nil && result.Int == int64(wan.EUCentral); moved != c.moves || doubt != c.doubt || !moved && Code(err) != c.answer {
			t.Errorf("%s: got %+v and %v, in doubt: %v", c.answer, result, err, doubt)
		}
		fleet.Close()
	}
}
