package copyio

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"regionfast/internal/sql/sqlerr"
)

// MaxRow is twice the size of the longest message with an INSERT, since the text of a bytea is twice as long as the value.
const MaxRow = 128 << 20

func badFormat(format string, args ...any) error {
	return sqlerr.New(sqlerr.BadCopyFileFormat, format, args...)
}

func rowTooLong() error {
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "a row of COPY data exceeds %d bytes", MaxRow)
}

// Reader parses rows.
type Reader struct {
	Options
	columns []string
	from    *bufio.Reader
	started bool
	ending  string // of the first line, which the others must have too
	number  int64  // of the line that is being read, from 1
	line    []byte
	spare   []byte // for converting it
	whole   bool   // all of it has been read, and converted
	decoded []byte // what fields point into; never nil, so that an empty field is not NULL
	fields  [][]byte
}

// NewReader returns a reader of rows with the named columns.
func NewReader(from io.Reader, options Options, columns []string) *Reader {
	return &Reader{Options: options, columns: columns, from: bufio.NewReaderSize(from, 32<<10), decoded: []byte{}}
}

// Next returns a field for each column, valid until the next call. It returns io.EOF only once the
// stream beneath has ended well, even if the data marked its own end before that.
func (r *Reader) Next() ([][]byte, error) {
	if !r.started {
		r.started = true
		if err := r.readHeader(); err != nil {
			return nil, err
		}
	}
	if r.Binary {
		r.number++
		err := r.readBinary()
		return r.fields, err
	}
	err := r.readText()
	return r.fields, err
}

// Line returns the number of the line on which the last row ended, or at which reading has failed.
func (r *Reader) Line() int64 { return r.number }

// Text returns the start of that row as it was given, for an error to quote. It is empty if there is nothing to quote.
func (r *Reader) Text() string {
	if !r.whole {
		return ""
	}
	return Quote(r.line)
}

// Hint returns advice for the last row if that looks as files do when people save them in another way, or else "".
func (r *Reader) Hint() string {
	if !r.whole || len(r.fields) != 1 || len(r.columns) < 2 {
		return ""
	} else if len(bytes.TrimSpace(r.line)) == 0 {
		return "The line is empty. COPY takes every line for a row, so remove it."
	}
	for _, other := range []string{";", "\t", ",", "|"} {
		if other[0] != r.delimiter && bytes.Count(r.line, []byte(other)) >= len(r.columns)-1 {
			return fmt.Sprintf("The fields seem to be separated by %q. Name that with the option DELIMITER.", other)
		}
	}
	return ""
}

// Quote returns the start of some text as PostgreSQL has it in the context of an error, or "" if it is not UTF-8.
func Quote(text []byte) string {
	const longest = 100
	switch {
	case !utf8.Valid(text) || bytes.IndexByte(text, 0) >= 0:
		return ""
	case len(text) > longest:
		return fmt.Sprintf(`: "%s..."`, bytes.ToValidUTF8(text[:longest], nil))
	}
	return fmt.Sprintf(`: "%s"`, text)
}

// byteOrderMark is what spreadsheets put before a CSV file in UTF-8.
const byteOrderMark = "\uFEFF"

// skipByteOrderMark keeps that out of the first field, and refuses a file that has the mark of UTF-16.
func (r *Reader) skipByteOrderMark() error {
	start, err := r.from.Peek(len(byteOrderMark))
	switch {
	case err != nil && err != io.EOF:
		return err
	case bytes.HasPrefix(start, []byte("\xff\xfe")) || bytes.HasPrefix(start, []byte("\xfe\xff")):
		r.number = 1
		return sqlerr.New(sqlerr.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8": %#x`, start[0]).
			WithHint("The file is in UTF-16. Save it as UTF-8.")
	case r.csv && string(start) == byteOrderMark:
		r.from.Discard(len(start))
	}
	return nil
}

func (r *Reader) readHeader() error {
	if !r.Binary && r.Encoding == 0 {
		if err := r.skipByteOrderMark(); err != nil {
			return err
		}
	}
	switch {
	case r.Binary:
		return r.readBinaryHeader()
	case r.matchHeader:
		if err := r.readText(); err == io.EOF {
			return badFormat("the data is empty, and so has no header line to match")
		} else if err != nil {
			return err
		}
		for i, name := range r.fields {
			if string(name) != r.columns[i] {
				return badFormat("column name mismatch in header line field %d: got %q, expected %q", i+1, name, r.columns[i])
			}
		}
	case r.header:
		return r.readLine()
	}
	return nil
}

func (r *Reader) readText() error {
	if err := r.readLine(); err != nil {
		return err
	}
	if !r.csv && holdsEndMarker(r.line) {
		return badFormat("end-of-copy marker corrupt")
	}
	r.fields = r.fields[:0]
	r.decoded = r.decoded[:0]
	if len(r.columns) == 0 && len(r.line) == 0 {
		return nil
	}
	for rest := r.line; ; rest = rest[1:] {
		if len(r.fields) == len(r.columns) {
			return badFormat("extra data after last expected column")
		}
		if r.csv {
			rest = r.csvField(rest)
		} else {
			rest = r.textField(rest)
		}
		if len(rest) == 0 {
			break
		}
	}
	if len(r.fields) < len(r.columns) {
		return badFormat("missing data for column %q", r.columns[len(r.fields)])
	}
	return nil
}

// readLine reads one row's text, without its line ending. It may hold newlines, quoted or escaped.
func (r *Reader) readLine() error {
	r.number++
	err := r.readRawLine()
	if r.csv && r.ending != "\r" {
		r.number += int64(bytes.Count(r.line, []byte("\n")))
	} else if r.csv {
		r.number += int64(bytes.Count(r.line, []byte("\r")))
	}
	if err == nil && r.Encoding != 0 {
		r.spare, err = r.Encoding.Decode(r.spare[:0], r.line)
		r.line, r.spare = r.spare, r.line
	}
	r.whole = err == nil
	return err
}

func (r *Reader) readRawLine() error {
	r.line = r.line[:0]
	var within literalState
	for {
		_, err := r.from.Peek(1)
		switch {
		case err == nil:
		case err != io.EOF || len(r.line) == 0:
			return err
		case within.quoted:
			return badFormat("unterminated CSV quoted field")
		case within.escaped: // a last backslash escapes nothing
			r.line = r.line[:len(r.line)-1]
			return nil
		default: // with no newline after it, the end marker is not one
			return nil
		}
		buffered, _ := r.from.Peek(r.from.Buffered())
		n := r.untilLineEnding(buffered, &within)
		r.line = append(r.line, buffered[:n]...)
		if len(r.line) > MaxRow {
			return rowTooLong()
		}
		r.from.Discard(n)
		if n < len(buffered) {
			if err := r.readLineEnding(); err != nil {
				return err
			}
			return r.unlessEndMarker()
		}
	}
}

// literalState says whether the next byte stands for itself, even if it is a newline.
type literalState struct{ quoted, escaped bool }

// untilLineEnding returns how many bytes of the data belong to the present line.
func (r *Reader) untilLineEnding(data []byte, within *literalState) int {
	for i, b := range data {
		switch {
		case within.escaped:
			within.escaped = false
		case (b == '\n' || b == '\r') && !within.quoted:
			return i
		case !r.csv:
			within.escaped = b == '\\'
		case b == r.quote:
			within.quoted = !within.quoted
		default:
			within.escaped = within.quoted && b == r.escape
		}
	}
	return len(data)
}

// readLineEnding reads a newline, a carriage return or both, whichever ended the first line.
func (r *Reader) readLineEnding() error {
	ending := "\n"
	if first, _ := r.from.ReadByte(); first == '\r' {
		ending = "\r"
	}
	if ending == "\r" && r.ending != "\r" {
		next, err := r.from.Peek(1)
		if err != nil && err != io.EOF {
			return err
		}
		if string(next) == "\n" {
			ending = "\r\n"
			r.from.Discard(1)
		}
	}
	r.ending = cmp.Or(r.ending, ending)
	if ending != r.ending {
		return badFormat("found %q in data whose lines end in %q; it must be quoted or escaped", ending, r.ending)
	}
	return nil
}

// unlessEndMarker returns io.EOF if the line marks the end of the data, and the rest of the stream ends well.
func (r *Reader) unlessEndMarker() error {
	if string(r.line) != endMarker {
		return nil
	}
	if _, err := io.Copy(io.Discard, r.from); err != nil {
		return err
	}
	return io.EOF
}

// holdsEndMarker reports whether a line of the text format has a backslash, itself not escaped, before a full stop.
func holdsEndMarker(line []byte) bool {
	for {
		i := bytes.IndexByte(line, '\\')
		if i < 0 || i == len(line)-1 {
			return false
		} else if line[i+1] == '.' {
			return true
		}
		line = line[i+2:]
	}
}

// textField decodes the first field of line, and returns what follows, from its delimiter on.
func (r *Reader) textField(line []byte) []byte {
	start := len(r.decoded)
	i := 0
	for i < len(line) && line[i] != r.delimiter {
		b := line[i]
		i++
		if b == '\\' && i < len(line) {
			var n int
			b, n = unescape(line[i:])
			i += n
		}
		r.decoded = append(r.decoded, b)
	}
	r.addField(start, string(line[:i]) == r.null)
	return line[i:]
}

// unescape decodes what follows a backslash, and says how long that was.
func unescape(s []byte) (b byte, n int) {
	if b, n := number(s, "01234567", 3); n > 0 {
		return b, n
	}
	if b, n := number(s[1:], "0123456789abcdef", 2); s[0] == 'x' && n > 0 {
		return b, n + 1
	}
	if i := strings.IndexByte(escapeLetters, s[0]); i >= 0 {
		return escapedBytes[i], 1
	}
	return s[0], 1
}

func number(s []byte, digits string, longest int) (value byte, n int) {
	for ; n < min(longest, len(s)); n++ {
		b := s[n]
		if b >= 'A' && b <= 'F' {
			b += 'a' - 'A'
		}
		digit := strings.IndexByte(digits, b)
		if digit < 0 {
			break
		}
		value = value*byte(len(digits)) + byte(digit)
	}
	return value, n
}

// csvField is textField for CSV, where quotes may open and close anywhere in a field.
func (r *Reader) csvField(line []byte) []byte {
	start := len(r.decoded)
	i := 0
	var quoted, hadQuotes bool
	for ; i < len(line) && (quoted || line[i] != r.delimiter); i++ {
		switch b := line[i]; {
		case quoted && b == r.escape && i+1 < len(line) && (line[i+1] == r.quote || line[i+1] == r.escape):
			i++
			r.decoded = append(r.decoded, line[i])
		case b == r.quote:
			quoted = !quoted
			hadQuotes = true
		default:
			r.decoded = append(r.decoded, b)
		}
	}
	column := r.columns[len(r.fields)]
	mayBeNull := hadQuotes && r.forceNull.has(column) || !hadQuotes && !r.forceNotNull.has(column)
	r.addField(start, mayBeNull && string(r.decoded[start:]) == r.null)
	return line[i:]
}

func (r *Reader) addField(start int, null bool) {
	if null {
		r.fields = append(r.fields, nil)
	} else {
		r.fields = append(r.fields, slices.Clip(r.decoded[start:]))
	}
}

// take appends the next n bytes to decoded, and returns them.
func (r *Reader) take(n int) ([]byte, error) {
	start := len(r.decoded)
	if n < 0 {
		return nil, badFormat("invalid field size")
	} else if start+n > MaxRow {
		return nil, rowTooLong()
	}
	// The memory grows only with what has come, as a client may announce bytes that it never sends.
	const firstPart = 16 << 10
	var err error
	for have := 0; have < n && err == nil; {
		part := min(n-have, max(have, firstPart))
		r.decoded = slices.Grow(r.decoded, part)[:start+have+part]
		_, err = io.ReadFull(r.from, r.decoded[start+have:])
		have += part
	}
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		err = badFormat("unexpected EOF in COPY data")
	}
	return r.decoded[start:], err
}

func (r *Reader) readBinaryHeader() error {
	header, err := r.take(len(binarySignature) + 8)
	if err != nil {
		return err
	}
	rest, ok := bytes.CutPrefix(header, []byte(binarySignature))
	if !ok || binary.BigEndian.Uint16(rest) != 0 { // the flags that a reader must understand
		return badFormat("COPY file signature not recognized")
	}
	_, err = r.take(int(int32(binary.BigEndian.Uint32(rest[4:]))))
	return err
}

func (r *Reader) readBinary() error {
	r.fields = r.fields[:0]
	r.decoded = r.decoded[:0]
	if _, err := r.from.Peek(1); err != nil {
		return err // the trailer is optional
	}
	raw, err := r.take(2)
	if err != nil {
		return err
	}
	if count := int(int16(binary.BigEndian.Uint16(raw))); count == -1 {
		if _, err := r.from.Peek(1); err != nil {
			return err
		}
		return badFormat("received copy data after EOF marker")
	} else if count != len(r.columns) {
		return badFormat("row field count is %d, expected %d", count, len(r.columns))
	}
	for range r.columns {
		if raw, err = r.take(4); err != nil {
			return err
		}
		start := len(r.decoded)
		length := int(int32(binary.BigEndian.Uint32(raw)))
		if length != -1 {
			if _, err := r.take(length); err != nil {
				return err
			}
		}
		r.addField(start, length == -1)
	}
	return nil
}
