package session

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"regionfast/internal/sql/charset"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file converts statements and values for a client whose client_encoding is not UTF-8. Package pgwire converts
// messages and the names of columns, and package copyio the lines of a file.

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
}

var maySetEncoding = regexp.MustCompile(`(?i)client_encoding|\bset\s+(\w+\s+)?names\b|\b(reset|discard)\s+all\b`)

// inOneEncoding returns how many requests can be read before any of them runs. That ends at a statement which is not
// ASCII, and comes after one that looks as if it set the encoding. checkEncoding sees to what does not look so.
func inOneEncoding(requests []frontend.Request) int {
	searched := 0
	for i := 1; i < len(requests); i++ {
		if isASCII(requests[i].SQL) {
			continue
		} else if slices.ContainsFunc(requests[searched:i], func(r frontend.Request) bool { return maySetEncoding.MatchString(r.SQL) }) {
			return i
		}
		searched = i
	}
	return len(requests)
}

// checkEncoding fails a message whose text was read in an encoding that has ended since.
func (b *batch) checkEncoding(at *step) error {
	if at.beginsRequest && b.timedRequest != nil && b.encoding != b.s.settings.current.Encoding && !isASCII(at.request.SQL) {
		return sqlerr.Unsupported("a statement that is not ASCII, after a change of client_encoding in its pipeline,").
			WithHint("Send a Sync after the change.")
	}
	return nil
}

// decodeStatement converts the text of a request.
func (b *batch) decodeStatement(r *frontend.Request) {
	if text, err := b.s.settings.current.Encoding.Decode(nil, []byte(r.SQL)); err == nil {
		r.SQL = string(text)
	} else {
		r.SQL += "\xff" // so that the parser refuses it, in its place among the requests
	}
}

// convertValue applies an Encoding's Decode or Encode to a value as it is on the wire, if that is text.
func convertValue(convert func(dst, text []byte) ([]byte, error), t *types.Type, data []byte, binary bool) ([]byte, error) {
	switch {
	case !slices.ContainsFunc(data, func(b byte) bool { return b >= utf8.RuneSelf }), binary && !holdsText(t):
		return data, nil
	case binary && t.Kind == types.KindList:
		return nil, sqlerr.Unsupported("the binary form of %s, with a client_encoding other than UTF8,", t.Plain())
	}
	return convert(nil, data)
}

// holdsText reports whether the binary form of a type may have text in it.
func holdsText(t *types.Type) bool {
	switch {
	case t.Elem != nil:
		return holdsText(t.Elem)
	case t.Kind == types.KindList:
		return true
	}
	return t.Category == types.CategoryString || t.Category == types.CategoryEnum ||
		t.Category == types.CategoryUnknown || t.Is(types.JSON) || t.Is(types.JSONB) || t.Is(types.JSONPath)
}

// encodeFor is encode for a client that has an encoding.
func (b *batch) encodeFor(
	to charset.Encoding, columns []exec.Output, formats []int16, row []types.Value,
) ([][]byte, error) {
	values, err := b.s.portals.encode(columns, formats, row)
	for i := 0; to != 0 && i < len(values) && err == nil; i++ {
		values[i], err = convertValue(to.Encode, columns[i].Type, values[i], formatAt(formats, i) == binaryFormat)
	}
	return values, err
}
