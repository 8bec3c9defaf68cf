package frontend

import (
	"bytes"
	"io"
	"slices"

	"regionfast/internal/base/codec"
	"regionfast/internal/sql/sqlerr"
)

// AnswerLog is the Client of a shipped transaction. It keeps the answers, which the gateway plays to the real client.
// A transaction that would need any other part of the protocol is not shipped, or is sent back before it gets that far.
type AnswerLog struct{ answers []answer }

// answer is one message for the client.
type answer struct {
	kind   answerKind
	end    int    // the AnswerLog's Buffered after it
	text   string // a command's tag, or a notice's severity
	oids   []uint32
	fields []Field
	values [][]byte
	notice *sqlerr.Error
}

type answerKind uint8

const (
	parseComplete answerKind = iota
	bindComplete
	parameterDescription
	rowDescription
	noData
	dataRow
	commandComplete
	emptyQueryResponse
	portalSuspended
	noticeResponse
)

// answerBytes is about what an answer takes in memory, apart from its values.
const answerBytes = 128

func (r *AnswerLog) add(a answer, bytes int) {
	a.end = r.Buffered() + answerBytes + bytes
	r.answers = append(r.answers, a)
}

func (r *AnswerLog) ParseComplete()   { r.add(answer{kind: parseComplete}, 0) }
func (r *AnswerLog) BindComplete()    { r.add(answer{kind: bindComplete}, 0) }
func (r *AnswerLog) NoData()          { r.add(answer{kind: noData}, 0) }
func (r *AnswerLog) EmptyQuery()      { r.add(answer{kind: emptyQueryResponse}, 0) }
func (r *AnswerLog) PortalSuspended() { r.add(answer{kind: portalSuspended}, 0) }

func (r *AnswerLog) CommandComplete(tag string) { r.add(answer{kind: commandComplete, text: tag}, 0) }

func (r *AnswerLog) ParameterDescription(oids []uint32) {
	r.add(answer{kind: parameterDescription, oids: slices.Clone(oids)}, 4*len(oids))
}

func (r *AnswerLog) RowDescription(fields []Field) {
	r.add(answer{kind: rowDescription, fields: slices.Clone(fields)}, 64*len(fields))
}

func (r *AnswerLog) DataRow(values [][]byte) {
	row := answer{kind: dataRow, values: make([][]byte, len(values))}
	size := 0
	for i, value := range values {
		row.values[i] = bytes.Clone(value)
		size += 24 + len(value)
	}
	r.add(row, size)
}

func (r *AnswerLog) Notice(severity string, notice *sqlerr.Error) {
	size := len(notice.Message) + len(notice.Detail) + len(notice.Hint) +
		len(notice.Constraint) + len(notice.Table) + len(notice.Column) + len(notice.Schema)
	r.add(answer{kind: noticeResponse, text: severity, notice: new(*notice)}, size)
}

func (r *AnswerLog) Buffered() int {
	if len(r.answers) == 0 {
		return 0
	}
	return r.answers[len(r.answers)-1].end
}

func (r *AnswerLog) Truncate(n int) {
	for r.Buffered() > n {
		r.answers = r.answers[:len(r.answers)-1]
	}
}

const notShipped = "a shipped transaction has used a part of the protocol that only its gateway has"

func (*AnswerLog) CloseComplete()                      { panic(notShipped) }
func (*AnswerLog) ParameterStatus(_, _ string)         { panic(notShipped) }
func (*AnswerLog) Error(*sqlerr.Error)                 { panic(notShipped) }
func (*AnswerLog) ReadyForQuery(byte)                  { panic(notShipped) }
func (*AnswerLog) CopyOutResponse(bool, int)           { panic(notShipped) }
func (*AnswerLog) CopyData([]byte)                     { panic(notShipped) }
func (*AnswerLog) CopyDone()                           { panic(notShipped) }
func (*AnswerLog) InsertDataRow(int, [][]byte)         { panic(notShipped) }
func (*AnswerLog) Flush() error                        { panic(notShipped) }
func (*AnswerLog) CopyIn(bool, int) (io.Reader, error) { panic(notShipped) }

// Play gives the answers to a client.
func (r *AnswerLog) Play(client Client) {
	for i := range r.answers {
		r.answers[i].play(client)
	}
}

func (a *answer) play(client Client) {
	switch a.kind {
	case parseComplete:
		client.ParseComplete()
	case bindComplete:
		client.BindComplete()
	case parameterDescription:
		client.ParameterDescription(a.oids)
	case rowDescription:
		client.RowDescription(a.fields)
	case noData:
		client.NoData()
	case dataRow:
		client.DataRow(a.values)
	case commandComplete:
		client.CommandComplete(a.text)
	case emptyQueryResponse:
		client.EmptyQuery()
	case portalSuspended:
		client.PortalSuspended()
	case noticeResponse:
		client.Notice(a.text, a.notice)
	}
}

// Code implements codec.Message.
func (r *AnswerLog) Code(c *codec.Coder) { codec.Slice(c, &r.answers, (*answer).code) }

func (a *answer) code(c *codec.Coder) {
	codec.Uint(c, &a.kind)
	codec.String(c, &a.text)
	codec.Uints(c, &a.oids)
	codec.Slice(c, &a.fields, func(f *Field, c *codec.Coder) {
		codec.String(c, &f.Name)
		codec.Uint(c, &f.TableOID)
		codeInt16(&f.Column, c)
		codec.Uint(c, &f.TypeOID)
		codeInt16(&f.Size, c)
		codec.Uint(c, &f.Modifier)
		codeInt16(&f.Format, c)
	})
	codeValues(c, &a.values)
	codec.Optional(c, &a.notice, CodeError)
}
