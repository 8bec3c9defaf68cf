package copyio

import (
	"bytes"
	"encoding/binary"
	"strings"
)

const (
	binarySignature = "PGCOPY\n\xff\r\n\x00"
	endMarker       = `\.`
	// In the text format a backslash and one of these letters stand for the control character below it.
	escapeLetters = "bfnrtv"
	escapedBytes  = "\b\f\n\r\t\v"
)

// Writer formats rows.
type Writer struct {
	Options
	columns []string
}

// NewWriter returns a writer of rows with the named columns.
func NewWriter(options Options, columns []string) *Writer { return &Writer{options, columns} }

// AppendHeader appends what comes before the rows, which may be nothing.
func (w *Writer) AppendHeader(dst []byte) []byte {
	switch {
	case w.Binary:
		return append(append(dst, binarySignature...), make([]byte, 8)...) // no flags, no extension
	case w.header:
		names := make([][]byte, len(w.columns))
		for i, name := range w.columns {
			names[i] = []byte(name)
		}
		return w.appendLine(dst, names, nil)
	}
	return dst
}

// AppendTrailer appends what comes after the rows, which may be nothing.
func (w *Writer) AppendTrailer(dst []byte) []byte {
	if w.Binary {
		return append(dst, 0xff, 0xff)
	}
	return dst
}

// AppendRow appends a row, which has a field for each column.
func (w *Writer) AppendRow(dst []byte, fields [][]byte) []byte {
	if !w.Binary {
		return w.appendLine(dst, fields, w.forceQuote)
	}
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(fields)))
	for _, field := range fields {
		length := int32(len(field))
		if field == nil {
			length = -1
		}
		dst = append(binary.BigEndian.AppendUint32(dst, uint32(length)), field...)
	}
	return dst
}

func (w *Writer) appendLine(dst []byte, fields [][]byte, forceQuote columnSet) []byte {
	for i, field := range fields {
		if i > 0 {
			dst = append(dst, w.delimiter)
		}
		switch {
		case field == nil:
			dst = append(dst, w.null...)
		case !w.csv:
			dst = w.appendEscaped(dst, field)
		case forceQuote.has(w.columns[i]) || w.needsQuotes(field):
			dst = w.appendQuoted(dst, field)
		default:
			dst = append(dst, field...)
		}
	}
	return append(dst, '\n')
}

func (w *Writer) appendEscaped(dst, field []byte) []byte {
	for _, b := range field {
		if b >= '\b' && b <= '\r' {
			dst = append(dst, '\\', escapeLetters[strings.IndexByte(escapedBytes, b)])
		} else if b == '\\' || b == w.delimiter {
			dst = append(dst, '\\', b)
		} else {
			dst = append(dst, b)
		}
	}
	return dst
}

func (w *Writer) needsQuotes(field []byte) bool {
	return string(field) == w.null || len(w.columns) == 1 && string(field) == endMarker ||
		bytes.HasPrefix(field, []byte(byteOrderMark)) ||
		bytes.IndexByte(field, w.delimiter) >= 0 || bytes.IndexByte(field, w.quote) >= 0 || bytes.ContainsAny(field, "\r\n")
}

func (w *Writer) appendQuoted(dst, field []byte) []byte {
	dst = append(dst, w.quote)
	for _, b := range field {
		if b == w.quote || b == w.escape {
			dst = append(dst, w.escape)
		}
		dst = append(dst, b)
	}
	return append(dst, w.quote)
}
