package types

import (
	"math"
	"strconv"
	"strings"

	"regionfast/internal/sql/types/datetime"
	"regionfast/internal/sql/types/decimal"
	"regionfast/internal/sql/types/jsontext"
)

// DecodeKey reads one value off the front of a key. The value may point into the key. Any bytes are safe
// to try, since a range can begin in the middle of a value.
func (t *Type) DecodeKey(key string, order Order) (v Value, rest string, err error) {
	if key != "" && (key[0] == tagNullFirst || key[0] == tagNullLast) {
		return Null, key[1:], nil
	}
	if t.Kind == KindInt && !order.Descending {
		if n, size := largeIntKey(key); size > 0 {
			return NewInt(n), key[size:], nil
		}
	}
	r := keyReader{rest: key}
	if order.Descending {
		r.mask = 0xff
	}
	if t == UUID {
		r.expect(tagValue)
		v = NewString(r.take(16))
	} else {
		v = r.value(t)
	}
	if r.failed {
		return Null, "", t.errCorrupt()
	}
	return v, r.rest, nil
}

// largeIntKey reads the commonest key, an ascending id or time, and returns its size. That is 0 for any other.
func largeIntKey(key string) (n int64, size int) {
	if key == "" || key[0]-tagLarge >= 8 || len(key) < int(key[0]-tagLarge)+2 {
		return 0, 0
	}
	size = int(key[0]-tagLarge) + 2
	for _, b := range []byte(key[1:size]) {
		n = n<<8 | int64(b)
	}
	return n, size
}

// keyReader undoes the encodings of key.go. Once it has failed it reads zeros.
type keyReader struct {
	rest   string
	mask   byte // 0xff where the bytes are inverted
	failed bool
}

func (r *keyReader) require(ok bool) {
	if !ok {
		r.rest = ""
		r.failed = true
	}
}

func (r *keyReader) peek() byte {
	r.require(r.rest != "")
	if r.failed {
		return 0
	}
	return r.rest[0] ^ r.mask
}

func (r *keyReader) next() byte {
	b := r.peek()
	r.rest = r.rest[min(1, len(r.rest)):]
	return b
}

func (r *keyReader) expect(b byte) { r.require(r.next() == b) }

func (r *keyReader) take(n int) string {
	r.require(n >= 0 && n <= len(r.rest))
	if r.failed {
		return ""
	}
	s := r.rest[:n]
	r.rest = r.rest[n:]
	if r.mask == 0 {
		return s
	}
	b := []byte(s)
	invert(b)
	return string(b)
}

// fixed shifts size bytes into n.
func (r *keyReader) fixed(n int64, size int) int64 {
	r.require(size <= 8)
	for range size {
		n = n<<8 | int64(r.next())
	}
	return n
}

func (r *keyReader) integer() int64 {
	switch tag := int(r.next()); {
	case tag < tagZero:
		return r.fixed(-1, tagZero-tag)
	case tag >= tagLarge:
		return r.fixed(0, tag-tagLarge+1)
	default:
		return int64(tag - tagZero)
	}
}

func (r *keyReader) text() string {
	r.expect(tagValue)
	end := "\x00\x01"
	if r.mask != 0 {
		end = "\xff\xfe"
	}
	s := r.take(strings.Index(r.rest, end))
	r.fixed(0, len(end))
	return strings.ReplaceAll(s, "\x00\xff", "\x00")
}

func (r *keyReader) value(t *Type) Value {
	switch t.Kind {
	case KindInt:
		return NewInt(r.integer())
	case KindString:
		return NewString(r.text())
	case KindPadded:
		return NewPadded(r.text())
	case KindFloat:
		r.expect(tagValue)
		n := r.fixed(0, 8)
		f := math.Float64frombits(uint64(n & math.MaxInt64))
		if n >= 0 {
			f = math.Float64frombits(uint64(^n))
		}
		r.require(t != Float4 || f == float64(float32(f)) || math.IsNaN(f))
		return NewFloat(f)
	case KindNumeric:
		return NewNumeric(r.numeric())
	case KindInterval:
		return r.interval()
	case KindJSONB:
		if r.peek() == tagEmptyJSON {
			r.next()
			return NewJSONB("[]")
		}
		return NewJSONB(r.json())
	}
	r.expect(tagValue)
	var elements []Value
	for r.peek() != tagEnd {
		if r.peek() == tagNullLast {
			r.next()
			elements = append(elements, Null)
		} else {
			elements = append(elements, r.value(t.partType(len(elements), Null)))
		}
	}
	r.next()
	return NewList(elements).WithLowerBound(int32(r.integer()))
}

// interval puts as much as fits into days, and the rest into months and then microseconds.
func (r *keyReader) interval() Value {
	span := r.integer()
	micros := r.integer()
	clamp := func(n int64) int64 { return min(max(n, math.MinInt32), math.MaxInt32) }
	var months int64
	if span != clamp(span) {
		months = clamp(span / 30)
	}
	days := clamp(span - 30*months)
	micros += (span - 30*months - days) * datetime.Day
	return NewInterval(datetime.Interval{Months: int32(months), Days: int32(days), Micros: micros})
}

func (r *keyReader) numeric() *decimal.Number {
	text := []byte("+.")
	switch tag := r.next(); tag {
	case tagNaN:
		return decimal.NaN
	case tagInfinity:
		return decimal.Infinity
	case tagNegInfinity:
		return decimal.NegInfinity
	case tagNumericZero:
		return decimal.Zero
	case tagNegative:
		text[0] = '-'
		r.mask = ^r.mask
		defer func() { r.mask = ^r.mask }()
	default:
		r.require(tag == tagPositive)
	}
	magnitude := r.integer()
	for pair := r.next(); pair != tagEnd; pair = r.next() {
		text = append(text, '0'+(pair-1)/10, '0'+(pair-1)%10)
	}
	d, err := decimal.Parse(strings.TrimSuffix(string(text), "0") + "e" + strconv.FormatInt(magnitude+1, 10))
	r.require(err == nil)
	if r.failed {
		return decimal.Zero
	}
	return d
}

func (r *keyReader) json() string {
	switch kind := jsontext.Kind(r.next() - tagJSON); kind {
	case jsontext.String:
		return string(jsontext.AppendQuoted(nil, r.text()))
	case jsontext.Number:
		d := r.numeric()
		r.require(decimal.IsFinite(d))
		return decimal.String(d)
	case jsontext.Boolean:
		return strconv.FormatBool(r.integer() != 0)
	case jsontext.Array:
		var elements []string
		for n := r.integer(); n > 0 && !r.failed; n-- {
			elements = append(elements, r.json())
		}
		return jsontext.NewArray(elements)
	case jsontext.Object:
		var members []jsontext.ObjectMember
		for n := r.integer(); n > 0 && !r.failed; n-- {
			members = append(members, jsontext.ObjectMember{Key: r.text(), Value: r.json()})
		}
		return jsontext.NewObject(members)
	default:
		r.require(kind == jsontext.Null)
		return "null"
	}
}
