// Package charset converts between UTF-8, in which all text is stored, and the encodings of clients and their files.
//
// It has those of PostgreSQL's encodings that take one byte for a character. They all agree with ASCII, so a file's
// lines and fields can be found before it is converted.
package charset

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"regionfast/internal/sql/sqlerr"
)

// Encoding is one of them. The zero Encoding is UTF-8.
type Encoding uint8

// encodings has PostgreSQL's name of each, and then the others that it accepts.
var encodings = []struct {
	names string
	*charmap.Charmap
}{
	{"UTF8 UNICODE SQL_ASCII", nil},
	{"LATIN1 ISO88591", charmap.ISO8859_1},
	{"LATIN2 ISO88592", charmap.ISO8859_2},
	{"LATIN3 ISO88593", charmap.ISO8859_3},
	{"LATIN4 ISO88594", charmap.ISO8859_4},
	{"LATIN5 ISO88599", charmap.ISO8859_9},
	{"LATIN6 ISO885910", charmap.ISO8859_10},
	{"LATIN7 ISO885913", charmap.ISO8859_13},
	{"LATIN8 ISO885914", charmap.ISO8859_14},
	{"LATIN9 ISO885915", charmap.ISO8859_15},
	{"LATIN10 ISO885916", charmap.ISO8859_16},
	{"ISO_8859_5", charmap.ISO8859_5},
	{"ISO_8859_6", charmap.ISO8859_6},
	{"ISO_8859_7", charmap.ISO8859_7},
	{"ISO_8859_8", charmap.ISO8859_8},
	{"KOI8R KOI8", charmap.KOI8R},
	{"KOI8U", charmap.KOI8U},
	{"WIN866 WINDOWS866 ALT", charmap.CodePage866},
	{"WIN874 WINDOWS874", charmap.Windows874},
	{"WIN1250 WINDOWS1250", charmap.Windows1250},
	{"WIN1251 WINDOWS1251 WIN", charmap.Windows1251},
	{"WIN1252 WINDOWS1252", charmap.Windows1252},
	{"WIN1253 WINDOWS1253", charmap.Windows1253},
	{"WIN1254 WINDOWS1254", charmap.Windows1254},
	{"WIN1255 WINDOWS1255", charmap.Windows1255},
	{"WIN1256 WINDOWS1256", charmap.Windows1256},
	{"WIN1257 WINDOWS1257", charmap.Windows1257},
	{"WIN1258 WINDOWS1258", charmap.Windows1258},
}

// Find returns the encoding with a name, in which only letters and digits count.
func Find(name string) (_ Encoding, found bool) {
	for i, e := range encodings {
		for known := range strings.FieldsSeq(e.names) {
			if plain(known) == plain(name) {
				return Encoding(i), true
			}
		}
	}
	return 0, false
}

func plain(name string) string {
	return strings.Map(func(r rune) rune {
		if r >= 'A' && r <= 'Z' || r >= '0' && r <= '9' {
			return r
		}
		return -1
	}, strings.ToUpper(name))
}

// Hint says which encodings there are.
const Hint = "Use UTF8, or an encoding with one byte for each character, such as WIN1252 or LATIN1."

// String returns PostgreSQL's name.
func (e Encoding) String() string {
	name, _, _ := strings.Cut(encodings[e].names, " ")
	return name
}

// Decode appends text that is in the encoding, as UTF-8.
func (e Encoding) Decode(dst, text []byte) ([]byte, error) {
	if e == 0 {
		return append(dst, text...), nil
	}
	for _, b := range text {
		r := encodings[e].DecodeByte(b)
		if r == utf8.RuneError {
			return dst, sqlerr.New(sqlerr.UntranslatableCharacter,
				`character with byte sequence %#x in encoding "%v" has no equivalent in encoding "UTF8"`, b, e)
		}
		dst = utf8.AppendRune(dst, r)
	}
	return dst, nil
}

// Encode is the reverse of Decode. If it fails, it has appended a question mark for each character that is lacking.
func (e Encoding) Encode(dst, text []byte) (_ []byte, err error) {
	if e == 0 {
		return append(dst, text...), nil
	}
	for _, r := range string(text) {
		b, ok := encodings[e].EncodeRune(r)
		if !ok && err == nil {
			err = sqlerr.New(sqlerr.UntranslatableCharacter,
				`character with byte sequence % #x in encoding "UTF8" has no equivalent in encoding "%v"`, string(r), e)
		}
		if !ok {
			b = '?'
		}
		dst = append(dst, b)
	}
	return dst, err
}
