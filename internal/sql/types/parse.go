package types

import (
	"encoding/hex"
	"errors"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types/datetime"
	"regionfast/internal/sql/types/decimal"
	"regionfast/internal/sql/types/jsonpath"
	"regionfast/internal/sql/types/jsontext"
)

const (
	spaces = " \t\n\r\f\v"
	// maxNameBytes is the length to which identifiers are cut.
	maxNameBytes = 63
)

// Parse reads the text form, and applies the type's modifier as an assignment does. The value may point
// into text.
func (t *Type) Parse(env *Env, text string) (Value, error) {
	if err := CheckText(text); err != nil {
		return Null, err
	}
	return t.parse(env, text, false)
}

// CheckText returns an error unless s is UTF-8 without a zero byte.
func CheckText(s string) error {
	if utf8.ValidString(s) && strings.IndexByte(s, 0) < 0 {
		return nil
	}
	for {
		r, size := utf8.DecodeRuneInString(s)
		if r == 0 || r == utf8.RuneError && size == 1 {
			return sqlerr.New(sqlerr.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8": 0x%02x`, s[0])
		}
		s = s[size:]
	}
}

func (t *Type) parse(env *Env, text string, explicit bool) (Value, error) {
	if t.Elem != nil {
		return t.parseArray(env, text, explicit)
	}
	v, err := t.parseScalar(env, text)
	if err != nil {
		return Null, err
	}
	return t.fit(v, explicit)
}

func (t *Type) errSyntax(text string) error {
	return sqlerr.New(sqlerr.InvalidTextRepresentation, `invalid input syntax for type %s: "%s"`, t.display, text)
}

func (t *Type) parseScalar(env *Env, text string) (Value, error) {
	switch t.Base() {
	case Int2, Int4, Int8:
		lowest, highest := t.IntRange()
		return t.parseInt(text, lowest, highest)
	case Xid8:
		return t.parseInt(text, 0, math.MaxInt64)
	case Oid, Xid:
		v, err := t.parseInt(text, math.MinInt32, math.MaxUint32)
		return NewInt(int64(uint32(v.n))), err
	case Text, CString, Varchar, Unknown, NodeTree, ACLItem, RefCursor:
		return NewString(text), nil
	case Bpchar:
		return NewPadded(text), nil
	case Name:
		return NewString(strings.ToValidUTF8(text[:min(len(text), maxNameBytes)], "")), nil
	case QChar:
		if octal, err := strconv.ParseUint(strings.TrimPrefix(text, `\`), 8, 8); err == nil && len(text) == 4 && text[0] == '\\' {
			return qchar(byte(octal)), nil
		}
		return NewString(text[:min(len(text), 1)]), nil
	case Void:
		return NewString(""), nil
	case Bool:
		return parseBool(text)
	case Float4, Float8:
		return t.parseFloat(text)
	case Numeric:
		return numericResult(decimal.Parse(text))
	case Bytea:
		return ParseBytea(text)
	case LSN:
		return parseLSN(text)
	case Bit, VarBit:
		return parseBits(text)
	case Inet:
		return parseInet(text)
	case Cidr:
		return parseCidr(text)
	case UUID:
		return parseUUID(text)
	case Date:
		return intResult(datetime.ParseDate(text, env.reading()))
	case Time:
		return intResult(datetime.ParseTime(text, env.reading()))
	case Timestamp:
		return intResult(datetime.ParseTimestamp(text, env.reading()))
	case Timestamptz:
		return intResult(datetime.ParseInstant(text, env.reading()))
	case Interval:
		largest, smallest := t.intervalRange()
		minutesFirst := intervalFields[largest].unit == datetime.Minutes && largest != smallest
		iv, err := datetime.ParseInterval(text, max(intervalFields[smallest].unit, datetime.Seconds), minutesFirst)
		return NewInterval(iv), err
	case JSON:
		return NewString(text), jsontext.Validate(text)
	case JSONPath:
		path, err := jsonpath.Parse(text)
		if err != nil {
			return Null, err
		}
		return NewString(path.String()), nil
	case JSONB:
		if err := env.Reserve(JSONWorkspace(text)); err != nil {
			return Null, err
		}
		canonical, err := jsontext.Canonical(text, env.Interrupted)
		return NewJSONB(canonical), err
	}
	switch {
	case t.isReg():
		return t.parseReg(env, text)
	case t.Fields != nil:
		return t.parseRecord(env, text)
	case t.Category == CategoryEnum:
		for _, label := range t.Labels {
			if label.Name == text {
				return NewInt(label.Rank), nil
			}
		}
		return Null, sqlerr.New(sqlerr.InvalidTextRepresentation, `invalid input value for enum %s: "%s"`, t.Name, text)
	}
	return Null, sqlerr.Unsupported("input of type %s", t.display)
}

func (t *Type) parseInt(text string, lowest, highest int64) (Value, error) {
	n, err := strconv.ParseInt(strings.Trim(text, spaces), 10, 64)
	switch {
	case errors.Is(err, strconv.ErrSyntax):
		return Null, t.errSyntax(text)
	case err != nil || n < lowest || n > highest:
		return Null, sqlerr.New(sqlerr.NumericValueOutOfRange, `value "%s" is out of range for type %s`, text, t.display)
	}
	return NewInt(n), nil
}

// NumberLiteral types an unquoted number as integer, bigint or numeric.
func NumberLiteral(text string) (Value, *Type, error) {
	switch n, err := strconv.ParseInt(text, 10, 64); {
	case err != nil:
		v, err := numericResult(decimal.Parse(text))
		return v, Numeric, err
	case n == int64(int32(n)):
		return NewInt(n), Int4, nil
	default:
		return NewInt(n), Int8, nil
	}
}

func parseBool(text string) (Value, error) {
	switch strings.ToLower(strings.Trim(text, spaces)) {
	case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1":
		return NewBool(true), nil
	case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0":
		return NewBool(false), nil
	}
	return Null, Bool.errSyntax(text)
}

func (t *Type) parseFloat(text string) (Value, error) {
	s := strings.Trim(text, spaces)
	exponent := "e"
	if strings.ContainsAny(s, "xX") {
		exponent = "p"
		if !strings.ContainsAny(s, "pP") { // C lets a hexadecimal float go without one, and Go does not
			s += "p0"
		}
	}
	f, err := strconv.ParseFloat(s, 8*int(t.Size))
	if errors.Is(err, strconv.ErrSyntax) || strings.Contains(s, "_") {
		return Null, t.errSyntax(text)
	}
	if math.IsNaN(f) {
		f = math.Float64frombits(0x7ff8 << 48) // C's NaN, which the binary format shows
	}
	mantissa, _, _ := strings.Cut(strings.ToLower(s), exponent)
	if underflow := f == 0 && strings.ContainsAny(mantissa, "123456789abcdef"); err != nil || underflow {
		return Null, sqlerr.New(sqlerr.NumericValueOutOfRange, `"%s" is out of range for type %s`, text, t.display)
	}
	return NewFloat(f), nil
}

// parseUUID takes 32 hex digits, perhaps in braces, with a hyphen after any group of four.
func parseUUID(text string) (Value, error) {
	s := text
	if len(s) > 2 && s[0] == '{' && s[len(s)-1] == '}' {
		s = s[1 : len(s)-1]
	}
	var id [16]byte
	for i := 0; i < len(id); i += 2 {
		if i > 0 {
			s = strings.TrimPrefix(s, "-")
		}
		group, err := strconv.ParseUint(s[:min(len(s), 4)], 16, 16)
		if err != nil || len(s) < 4 {
			return Null, UUID.errSyntax(text)
		}
		id[i] = byte(group >> 8)
		id[i+1] = byte(group)
		s = s[4:]
	}
	if s != "" {
		return Null, UUID.errSyntax(text)
	}
	return NewString(string(id[:])), nil
}

// ParseBytea reads hex digits after \x, or else bytes in which \\ and \ooo are escapes.
func ParseBytea(text string) (Value, error) {
	if digits, ok := strings.CutPrefix(text, `\x`); ok {
		return parseHex(digits)
	}
	var data []byte
	for {
		plain, rest, escaped := strings.Cut(text, `\`)
		data = append(data, plain...)
		if !escaped {
			return NewString(string(data)), nil
		}
		if strings.HasPrefix(rest, `\`) {
			data = append(data, '\\')
			text = rest[1:]
		} else if b, err := strconv.ParseUint(rest[:min(len(rest), 3)], 8, 8); err == nil && len(rest) >= 3 {
			data = append(data, byte(b))
			text = rest[3:]
		} else {
			return Null, sqlerr.New(sqlerr.InvalidTextRepresentation, "invalid input syntax for type bytea")
		}
	}
}

// parseHex reads pairs of hexadecimal digits, between which there may be spaces.
func parseHex(digits string) (Value, error) {
	const spaces = " \t\n\r"
	data := make([]byte, 0, len(digits)/2)
	for digits = strings.TrimLeft(digits, spaces); digits != ""; digits = strings.TrimLeft(digits, spaces) {
		length := strings.IndexAny(digits, spaces)
		if length < 0 {
			length = len(digits)
		}
		length = min(length+length%2, len(digits)) // a space that follows half a byte is its other half
		var err error
		data, err = hex.AppendDecode(data, []byte(digits[:length]))
		if invalid, ok := errors.AsType[hex.InvalidByteError](err); ok {
			return Null, sqlerr.New(sqlerr.InvalidParameterValue, `invalid hexadecimal digit: "%c"`, rune(invalid))
		} else if err != nil {
			return Null, sqlerr.New(sqlerr.InvalidParameterValue, "invalid hexadecimal data: odd number of digits")
		}
		digits = digits[length:]
	}
	return NewString(string(data)), nil
}
