package client

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// Statement is prepared on every connection, and known by its index in Config.Statements.
type Statement struct {
	SQL    string
	Params []uint32 // type OIDs
}

// Conn is a connection, lent to one attempt.
//
// pgconn opens it, and from then on it speaks through pgproto3 alone. pgconn's own way to give up on
// a silent server is a cancel request on a second connection, and up to 15 s with both open; when a
// region falls silent under load, that would use up the process's files.
type Conn struct {
	socket   net.Conn
	wire     *pgproto3.Frontend
	distance time.Duration // the round trip to add to each exchange
	patience time.Duration // for each exchange
	broken   bool
	inBlock  bool // inside BEGIN, failed or not

	bind    pgproto3.Bind
	execute pgproto3.Execute
	numbers []byte
}

// Result is what an exchange returned.
type Result struct {
	Rows int
	Int  int64 // the first column of the last row, if that is a bigint
}

var binaryFormat = []int16{pgproto3.BinaryFormat}

func dial(ctx context.Context, config *pgconn.Config, statements []Statement) (*Conn, error) {
	pg, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	raw, err := pg.Hijack()
	if err != nil {
		return nil, err
	}
	c := &Conn{socket: raw.Conn, wire: pgproto3.NewFrontend(raw.Conn, raw.Conn)}
	c.bind.ParameterFormatCodes = binaryFormat
	c.bind.ResultFormatCodes = binaryFormat
	for i, s := range statements {
		c.wire.SendParse(&pgproto3.Parse{Name: statementName(i), Query: s.SQL, ParameterOIDs: s.Params})
	}
	c.wire.SendSync(&pgproto3.Sync{})
	deadline, _ := ctx.Deadline()
	if _, err := c.exchange(deadline, nil); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func statementName(i int) string { return strconv.Itoa(i) } // allocates nothing below 100

// Int encodes a bigint argument. The bytes last until the next Sync.
func (c *Conn) Int(n int64) []byte {
	c.numbers = binary.BigEndian.AppendUint64(c.numbers, uint64(n))
	return c.numbers[len(c.numbers)-8:]
}

// Queue adds a statement to the batch, with arguments in binary format.
func (c *Conn) Queue(statement int, args ...[]byte) {
	c.bind.PreparedStatement = statementName(statement)
	c.bind.Parameters = append(c.bind.Parameters[:0], args...)
	c.wire.SendBind(&c.bind)
	c.wire.SendExecute(&c.execute)
}

// Sync sends the batch and waits for all its answers, for no longer than Config.Patience.
func (c *Conn) Sync() (Result, error) { return c.SyncRows(nil) }

// SyncRows is Sync that also shows each row to visit, in binary format. The bytes last until visit returns.
func (c *Conn) SyncRows(visit func(row [][]byte)) (Result, error) {
	c.numbers = c.numbers[:0]
	c.wire.SendSync(&pgproto3.Sync{})
	deadline := time.Now().Add(c.patience)
	time.Sleep(c.distance / 2)
	defer time.Sleep(c.distance / 2)
	return c.exchange(deadline.Add(-c.distance/2), visit)
}

func (c *Conn) exchange(deadline time.Time, visit func(row [][]byte)) (result Result, err error) {
	c.broken = true // until the server says that it is ready again
	if err := errors.Join(c.socket.SetDeadline(deadline), c.wire.Flush()); err != nil {
		return result, err
	}
	for {
		message, lost := c.wire.Receive()
		if lost != nil {
			return result, lost
		}
		switch m := message.(type) {
		case *pgproto3.DataRow:
			result.Rows++
			if visit != nil {
				visit(m.Values)
			}
			if len(m.Values) > 0 && len(m.Values[0]) == 8 {
				result.Int = int64(binary.BigEndian.Uint64(m.Values[0]))
			}
		case *pgproto3.ErrorResponse:
			failure := pgconn.ErrorResponseToPgError(m)
			if err = failure; fatal(failure) {
				return result, err
			}
		case *pgproto3.ReadyForQuery:
			c.broken = false
			c.inBlock = m.TxStatus != 'I'
			return result, err
		}
	}
}

func (c *Conn) rollBack() {
	c.wire.SendQuery(&pgproto3.Query{String: "ROLLBACK"})
	if _, err := c.exchange(time.Now().Add(Silence), nil); err != nil || c.inBlock {
		c.broken = true
	}
}

func (c *Conn) close() {
	if tcp, ok := c.socket.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // a storm of retries must not leave every port in TIME_WAIT
	}
	c.socket.Close()
}
