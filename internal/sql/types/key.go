package types

import (
	"math"
	"math/bits"
	"strings"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/types/decimal"
	"regionfast/internal/sql/types/jsontext"
)

// A key is its columns one after another. Each begins with a tag:
//
//	01, fe    NULL, first or last
//	integer   a tag from 70 to 77 and 8 to 1 bytes if negative; 78 + n up to 119; f0 to f7 and 1 to 8 bytes
//	string    10, the bytes with 00 as 00 ff, 00 01
//	uuid      10, its 16 bytes
//	float     10, its 8 bytes with the sign flipped, and the rest too if negative
//	numeric   a tag for its class; the power of its first digit; digits in pairs, 00; inverted if negative
//	interval  days and microseconds, as integers
//	list      10, the elements, 00, the lower bound
//	jsonb     a tag for its kind, then a scalar, or a count and the parts
//
// No value's bytes are a prefix of another's, so inverting them all gives descending order. Tags stay
// within 02 to fd either way, which leaves room for NULL at both ends.
const (
	tagEnd       = 0x00
	tagNullFirst = 0x01
	tagValue     = 0x10
	tagZero      = 0x78
	tagLarge     = 0xf0
	tagNullLast  = 0xfe
	maxSmall     = tagLarge - tagZero - 1
)

// The classes of numeric.
const (
	tagNegInfinity = tagValue + iota
	tagNegative
	tagNumericZero
	tagPositive
	tagInfinity
	tagNaN
)

// A jsonb's tag is tagJSON plus its kind. A lone empty array sorts below everything, by an accident that
// PostgreSQL has kept.
const (
	tagEmptyJSON = tagValue
	tagJSON      = tagValue + 1
)

// Order is a column's direction in a key. The zero Order is ASC NULLS LAST.
type Order struct{ Descending, NullsFirst bool }

// NotNullKeys returns the bounds [start, end) of the keys of all values but NULL, in every Order.
func NotNullKeys() (start, end string) { return "\x02", "\xfe" }

// KeyIsExact reports whether DecodeKey returns the very value. If not, it is only equal (1.0 for 1.00),
// and the row must hold the column too.
func (t *Type) KeyIsExact() bool {
	if t.Elem != nil {
		return t.Elem.KeyIsExact()
	}
	return t.Kind == KindInt || t.Kind == KindString
}

// EqualMeansIdentical reports whether values that compare as equal cannot be told apart, as 1.0 and 1.00 can.
func (t *Type) EqualMeansIdentical() bool {
	return t.KeyIsExact() || t.Kind == KindNumeric && t.Mod >= 0
}

// KeyShape says how a range can find the end of a key of this type, ascending and not NULL, if it can.
func (t *Type) KeyShape() (_ row.Shape, ok bool) {
	switch {
	case t == UUID:
		return row.UUIDKey, true
	case t.Kind == KindInt:
		return row.IntegerKey, true
	}
	return row.StringKey, t.Kind == KindString || t.Kind == KindPadded
}

// AppendKey appends bytes that sort as v does, never begin with 0xff, and are a prefix of no other value's.
// All integer types encode alike.
func (t *Type) AppendKey(buf []byte, v Value, order Order) []byte {
	start := len(buf)
	switch {
	case v.IsNull() && order.NullsFirst:
		return append(buf, tagNullFirst)
	case v.IsNull():
		return append(buf, tagNullLast)
	case t == UUID:
		buf = append(append(buf, tagValue), v.Str()...)
	default:
		buf = AppendHashKey(buf, v)
	}
	if order.Descending {
		invert(buf[start:])
	}
	return buf
}

func invert(b []byte) {
	for i := range b {
		b[i] = ^b[i]
	}
}

// AppendHashKey appends bytes that are the same exactly when Compare gives 0, for map keys. NULL is fine.
// They also sort as the values do.
func AppendHashKey(buf []byte, v Value) []byte {
	switch v.kind {
	case KindInt:
		return appendIntKey(buf, v.n)
	case KindString:
		return appendStringKey(buf, v.Str())
	case KindPadded:
		return appendStringKey(buf, unpadded(v))
	case KindFloat:
		return wire.AppendUint64(append(buf, tagValue), floatKey(v.Float()))
	case KindNumeric:
		return appendNumericKey(buf, v.Numeric())
	case KindInterval:
		days, micros := v.Interval().Span()
		return appendIntKey(appendIntKey(buf, days), micros)
	case KindJSONB:
		if v.Str() == "[]" {
			return append(buf, tagEmptyJSON)
		}
		return appendJSONKey(buf, v.Str())
	case KindList:
		buf = append(buf, tagValue)
		for _, e := range v.List() {
			buf = AppendHashKey(buf, e)
		}
		return appendIntKey(append(buf, tagEnd), v.LowerBound())
	}
	return append(buf, tagNullLast)
}

func appendIntKey(buf []byte, n int64) []byte {
	size := int16(bits.Len64(uint64(max(n, ^n))|1)+7) / 8
	switch {
	case n < 0:
		return appendSized(append(buf, tagZero-byte(size)), n, size)
	case n > maxSmall:
		return appendSized(append(buf, tagLarge-1+byte(size)), n, size)
	}
	return append(buf, tagZero+byte(n))
}

func appendStringKey(buf []byte, s string) []byte {
	return append(append(append(buf, tagValue), strings.ReplaceAll(s, "\x00", "\x00\xff")...), 0, 1)
}

func floatKey(f float64) uint64 {
	switch {
	case math.IsNaN(f):
		return math.MaxUint64
	case f < 0:
		return ^math.Float64bits(f)
	}
	return math.Float64bits(f) | 1<<63 // which also makes -0 into 0
}

func appendNumericKey(buf []byte, d *decimal.Number) []byte {
	switch {
	case decimal.IsNaN(d):
		return append(buf, tagNaN)
	case !decimal.IsFinite(d) && d.Negative:
		return append(buf, tagNegInfinity)
	case !decimal.IsFinite(d):
		return append(buf, tagInfinity)
	case d.IsZero():
		return append(buf, tagNumericZero)
	}
	start := len(buf)
	buf = appendIntKey(append(buf, tagPositive), int64(decimal.Magnitude(d)))
	for digits := decimal.Digits(d) + "0"; len(digits) >= 2; digits = digits[2:] {
		buf = append(buf, 1+10*(digits[0]-'0')+digits[1]-'0')
	}
	buf = append(buf, tagEnd)
	if d.Negative {
		buf[start] = tagNegative
		invert(buf[start+1:])
	}
	return buf
}

func appendJSONKey(buf []byte, text string) []byte {
	kind := jsontext.KindOf(text)
	buf = append(buf, tagJSON+byte(kind))
	switch kind {
	case jsontext.String:
		buf = appendStringKey(buf, jsontext.Unquote(text))
	case jsontext.Number:
		buf = appendNumericKey(buf, jsontext.NumberOf(text))
	case jsontext.Boolean:
		buf = appendIntKey(buf, NewBool(text == "true").n)
	case jsontext.Array:
		elements := jsontext.Elements(text)
		buf = appendIntKey(buf, int64(len(elements)))
		for _, e := range elements {
			buf = appendJSONKey(buf, e)
		}
	case jsontext.Object:
		members := jsontext.Members(text)
		buf = appendIntKey(buf, int64(len(members)))
		for _, m := range members {
			buf = appendJSONKey(appendStringKey(buf, m.Key), m.Value)
		}
	}
	return buf
}

// AppendTextKeyStart appends what the keys of all texts that begin with start have in common.
func AppendTextKeyStart(buf []byte, start string, order Order) []byte {
	const terminator = 2 // bytes: see appendStringKey
	key := Text.AppendKey(buf, NewString(start), order)
	return key[:len(key)-terminator]
}
