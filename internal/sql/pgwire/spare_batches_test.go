package pgwire

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
)

// rowsUntil returns the first column of the rows that come before a message of some type.
func rowsUntil[Last pgproto3.BackendMessage](f *fixture, conn *pgx.Conn) (values []string) {
	for {
		message, err := conn.PgConn().Frontend().Receive()
		f.must(err)
		switch m := message.(type) {
		case *pgproto3.DataRow:
			values = append(values, string(bytes.Clone(m.Values[0])))
		case *pgproto3.ErrorResponse:
			f.must(fmt.Errorf("%s: %s", m.Code, m.Message))
		}
		if _, isLast := message.(Last); isLast {
			return values
		}
	}
}

// All connections borrow their lists of requests, parameters and formats from one pool. So what a portal keeps beyond
// its batch must be a copy, and a batch that has only half arrived must keep its lists.
func TestConnectionsThatShareSpareBatchesGetTheirOwnRows(t *testing.T) {
	const clients, rounds = 6, 40
	f := serve(t)
	var conns []*pgx.Conn
	for range clients {
		conn := f.connect()
		f.send(conn, &pgproto3.Parse{Name: "twice", Query: "SELECT $1::int4 FROM generate_series(1, 2)"}, &pgproto3.Sync{})
		rowsUntil[*pgproto3.ReadyForQuery](f, conn)
		conns = append(conns, conn)
	}
	for seed := range uint64(rounds) {
		dice := rand.New(rand.NewPCG(seed, 0))
		got := make([][]string, clients)
		want := make([][]string, clients)
		for _, i := range dice.Perm(clients) {
			number := byte(dice.IntN(200))
			format := int16(dice.IntN(2))
			value := []string{fmt.Sprint(number), string([]byte{0, 0, 0, number})}[format]
			want[i] = []string{value, value}
			f.send(conns[i], &pgproto3.Bind{
				PreparedStatement: "twice", Parameters: [][]byte{[]byte(value)},
				ParameterFormatCodes: []int16{format}, ResultFormatCodes: []int16{format},
			})
			switch dice.IntN(3) {
			case 0: // the batch stays unfinished
			case 1:
				f.send(conns[i], &pgproto3.Flush{})
				rowsUntil[*pgproto3.BindComplete](f, conns[i])
			case 2:
				f.send(conns[i], &pgproto3.Execute{MaxRows: 1}, &pgproto3.Flush{})
				got[i] = rowsUntil[*pgproto3.PortalSuspended](f, conns[i])
			}
		}
		for _, i := range dice.Perm(clients) {
			f.send(conns[i], &pgproto3.Execute{}, &pgproto3.Sync{})
			got[i] = append(got[i], rowsUntil[*pgproto3.ReadyForQuery](f, conns[i])...)
			if !slices.Equal(got[i], want[i]) {
				t.Fatalf("seed %d: client %d has got %q, and not %q", seed, i, got[i], want[i])
			}
		}
	}
}
