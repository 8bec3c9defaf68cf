// Package frontend is the two sides of a client's conversation with its session: the requests that come in, and the
// Client that takes the answers. PostgreSQL's protocol calls the client the frontend.
//
// Package pgwire decodes requests from a socket, and implements Client for it. A transaction that is shipped to another
// node has no socket there. So its requests can be encoded, and its Client is an AnswerLog, which travels back.
package frontend

import (
	"io"

	"regionfast/internal/base/codec"
	"regionfast/internal/sql/sqlerr"
)

// RequestKind says which message of PostgreSQL's protocol a Request is.
type RequestKind uint8

// The kinds of request, each with the fields that it uses.
const (
	Query             RequestKind = iota // SQL
	Parse                                // Statement, SQL, ParamOIDs
	Bind                                 // Portal, Statement, Params, ParamFormats, ResultFormats
	DescribeStatement                    // Statement
	DescribePortal                       // Portal
	Execute                              // Portal, MaxRows
	CloseStatement                       // Statement
	ClosePortal                          // Portal
	Sync
)

// Request is one message from the client. The session may keep its strings, but none of its slices
// once Run has returned.
type Request struct {
	Kind              RequestKind
	Statement, Portal string
	SQL               string
	ParamOIDs         []uint32
	Params            [][]byte // nil is NULL
	ParamFormats      []int16  // as on the wire: none, one for all, or one each
	ResultFormats     []int16
	MaxRows           int // 0: all
}

// Code implements codec.Message, for a transaction that is shipped.
func (r *Request) Code(c *codec.Coder) {
	codec.Uint(c, &r.Kind)
	codec.String(c, &r.Statement)
	codec.String(c, &r.Portal)
	codec.String(c, &r.SQL)
	codec.Uints(c, &r.ParamOIDs)
	codeValues(c, &r.Params)
	codec.Slice(c, &r.ParamFormats, codeInt16)
	codec.Slice(c, &r.ResultFormats, codeInt16)
	codec.Uint(c, &r.MaxRows)
}

// Field describes one column of a result.
type Field struct {
	Name     string
	TableOID uint32
	Column   int16
	TypeOID  uint32
	Size     int16
	Modifier int32
	Format   int16
}

// Client is the far end of a session. Each of its first methods buffers one message of the protocol,
// and keeps none of its arguments. Nothing may leave the buffer until Flush, or until Run has returned,
// because the session takes back the answers of a transaction that it runs again.
type Client interface {
	ParseComplete()
	BindComplete()
	CloseComplete()
	ParameterDescription(oids []uint32)
	RowDescription(fields []Field)
	NoData()
	DataRow(values [][]byte) // nil is NULL
	CommandComplete(tag string)
	EmptyQuery()
	PortalSuspended()
	ParameterStatus(name, value string)
	Notice(severity string, notice *sqlerr.Error) // "NOTICE" or "WARNING"
	Error(err *sqlerr.Error)
	ReadyForQuery(status byte)
	CopyOutResponse(binary bool, columns int)
	CopyData(data []byte)
	CopyDone()

	// Buffered returns how many bytes wait to be sent, and Truncate drops those after the first n.
	Buffered() int
	Truncate(n int)
	// InsertDataRow is DataRow, but goes after the first n bytes, which end a message.
	InsertDataRow(n int, values [][]byte)
	// Flush sends what is buffered. An error means that the connection is lost.
	Flush() error
	// CopyIn sends CopyInResponse, flushes, and returns the data that follows. The reader ends with
	// io.EOF at CopyDone, or with a *sqlerr.Error at CopyFail. The session may stop reading early.
	CopyIn(binary bool, columns int) (io.Reader, error)
}
