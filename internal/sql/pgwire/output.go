package pgwire

import (
	"bytes"
	"io"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"regionfast/internal/sql/charset"
	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/sqlerr"
)

// keptOutput is the largest buffer that a connection keeps once its batch is answered.
const keptOutput = 8 << 10

// output buffers messages to the client. Its exported methods are those of frontend.Client.
type output struct {
	to    io.Writer
	buf   []byte
	final int   // so many bytes of it answer transactions that have ended
	err   error // once set, nothing more is sent

	encoding charset.Encoding // that the client has last been told of
}

// text converts a name or a message for the client. A character that its encoding lacks becomes a question mark.
func (o *output) text(s string) string {
	converted, _ := o.exactText(s)
	return converted
}

// exactText is text, with an error if that has replaced a character.
func (o *output) exactText(s string) (string, error) {
	if o.encoding == 0 {
		return s, nil
	}
	converted, err := o.encoding.Encode(nil, []byte(s))
	return string(converted), err
}

func (o *output) converted(e *pgproto3.ErrorResponse) *pgproto3.ErrorResponse {
	for _, s := range []*string{
		&e.Message, &e.Detail, &e.Hint, &e.Where, &e.ConstraintName, &e.TableName, &e.ColumnName, &e.SchemaName,
	} {
		*s = o.text(*s)
	}
	return e
}

// keep takes the result of a message's Encode(o.buf). Calling that directly, not through an
// interface, keeps the message off the heap.
func (o *output) keep(buf []byte, err error) {
	if err != nil {
		o.err = err
		return
	}
	o.buf = buf
}

func (o *output) Buffered() int  { return len(o.buf) }
func (o *output) Truncate(n int) { o.buf = o.buf[:n] }

func (o *output) Flush() error {
	if o.err == nil && len(o.buf) > 0 {
		_, o.err = o.to.Write(o.buf)
	}
	o.buf = o.buf[:0]
	o.final = 0
	return o.err
}

// shrink lets go of a buffer that a large result has left behind.
func (o *output) shrink() {
	if cap(o.buf) > keptOutput {
		o.buf = nil
	}
}

func (o *output) ParseComplete()   { o.keep((&pgproto3.ParseComplete{}).Encode(o.buf)) }
func (o *output) BindComplete()    { o.keep((&pgproto3.BindComplete{}).Encode(o.buf)) }
func (o *output) CloseComplete()   { o.keep((&pgproto3.CloseComplete{}).Encode(o.buf)) }
func (o *output) NoData()          { o.keep((&pgproto3.NoData{}).Encode(o.buf)) }
func (o *output) EmptyQuery()      { o.keep((&pgproto3.EmptyQueryResponse{}).Encode(o.buf)) }
func (o *output) PortalSuspended() { o.keep((&pgproto3.PortalSuspended{}).Encode(o.buf)) }
func (o *output) CopyDone()        { o.keep((&pgproto3.CopyDone{}).Encode(o.buf)) }

func (o *output) CopyData(data []byte)    { o.keep((&pgproto3.CopyData{Data: data}).Encode(o.buf)) }
func (o *output) DataRow(values [][]byte) { o.keep((&pgproto3.DataRow{Values: values}).Encode(o.buf)) }

func (o *output) InsertDataRow(n int, values [][]byte) {
	after := bytes.Clone(o.buf[n:])
	o.Truncate(n)
	o.DataRow(values)
	o.buf = append(o.buf, after...)
}

func (o *output) CommandComplete(tag string) {
	o.keep((&pgproto3.CommandComplete{CommandTag: []byte(tag)}).Encode(o.buf))
}

func (o *output) ReadyForQuery(status byte) {
	o.keep((&pgproto3.ReadyForQuery{TxStatus: status}).Encode(o.buf))
}

func (o *output) ParameterStatus(name, value string) {
	if name == "client_encoding" {
		o.encoding, _ = charset.Find(value)
	}
	o.keep((&pgproto3.ParameterStatus{Name: name, Value: o.text(printable(value))}).Encode(o.buf))
}

func (o *output) ParameterDescription(oids []uint32) {
	o.keep((&pgproto3.ParameterDescription{ParameterOIDs: oids}).Encode(o.buf))
}

func (o *output) RowDescription(fields []frontend.Field) {
	described := make([]pgproto3.FieldDescription, 0, 8)
	for _, f := range fields {
		described = append(described, pgproto3.FieldDescription{
			Name: []byte(o.text(f.Name)), TableOID: f.TableOID, TableAttributeNumber: uint16(f.Column),
			DataTypeOID: f.TypeOID, DataTypeSize: f.Size, TypeModifier: f.Modifier, Format: f.Format,
		})
	}
	o.keep((&pgproto3.RowDescription{Fields: described}).Encode(o.buf))
}

func (o *output) CopyOutResponse(binary bool, columns int) {
	overall, each := copyFormats(binary, columns)
	o.keep((&pgproto3.CopyOutResponse{OverallFormat: overall, ColumnFormatCodes: each}).Encode(o.buf))
}

func (o *output) copyInResponse(binary bool, columns int) {
	overall, each := copyFormats(binary, columns)
	o.keep((&pgproto3.CopyInResponse{OverallFormat: overall, ColumnFormatCodes: each}).Encode(o.buf))
}

func copyFormats(binary bool, columns int) (overall byte, each []uint16) {
	if binary {
		overall = 1
	}
	for range columns {
		each = append(each, uint16(overall))
	}
	return overall, each
}

func (o *output) Error(err *sqlerr.Error) { o.report("ERROR", err) }

func (o *output) report(severity string, err *sqlerr.Error) {
	o.keep(o.converted(errorResponse(severity, err)).Encode(o.buf))
}

func (o *output) Notice(severity string, notice *sqlerr.Error) {
	o.keep((*pgproto3.NoticeResponse)(o.converted(errorResponse(severity, notice))).Encode(o.buf))
}

func errorResponse(severity string, err *sqlerr.Error) *pgproto3.ErrorResponse {
	return &pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity, Code: string(err.Code),
		Message: printable(err.Message), Detail: printable(err.Detail), Hint: printable(err.Hint),
		Position: int32(err.Position), ConstraintName: err.Constraint, TableName: err.Table, ColumnName: err.Column,
		SchemaName: err.Schema, Where: printable(err.Context), Routine: err.Routine,
	}
}

// printable cleans text that may quote a client's bytes: a zero byte would end the field early, and
// let the rest pose as other fields, such as the SQLSTATE.
// It also cuts text that quotes a huge value, as nothing counts the memory of an error.
func printable(s string) string {
	const maxLength = 256 << 10
	if len(s) > maxLength {
		s = s[:maxLength] + "..."
	}
	return strings.ToValidUTF8(strings.ReplaceAll(s, "\x00", "\uFFFD"), "\uFFFD")
}
