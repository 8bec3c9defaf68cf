package types

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"regionfast/internal/sql/sqlerr"
)

// This file has the text forms of arrays and records.

// ErrDimensions returns the error for an array of arrays.
func ErrDimensions() error { return sqlerr.Unsupported("an array of more than one dimension") }

func (t *Type) isVector() bool { return t == Int2Vector || t == OidVector }

// FieldType returns the type of a record's field. If the plan has lost it, the value's kind must do.
func (t *Type) FieldType(i int, v Value) *Type {
	if t.settled != nil {
		t = t.settled
	}
	if i < len(t.Fields) && (v.IsNull() || v.kind == t.Fields[i].Type.Kind) {
		return t.Fields[i].Type
	}
	return [...]*Type{
		KindNull: Text, KindInt: Int8, KindFloat: Float8, KindNumeric: Numeric, KindString: Text,
		KindPadded: Bpchar, KindInterval: Interval, KindJSONB: JSONB, KindList: Record,
	}[v.kind]
}

func (t *Type) appendArray(p *printer, buf []byte, v Value) []byte {
	origin := len(buf)
	open := "{"
	separator := byte(',')
	closing := "}"
	if t.isVector() {
		open = ""
		separator = ' '
		closing = ""
	} else if v.shift != 0 {
		buf = fmt.Appendf(buf, "[%d:%d]=", v.LowerBound(), v.LowerBound()+v.n-1)
	}
	buf = append(buf, open...)
	for i, e := range v.List() {
		if i > 0 {
			buf = append(buf, separator)
		}
		if e.IsNull() {
			buf = append(buf, "NULL"...)
			continue
		}
		start := len(buf)
		buf = t.Elem.appendText(p, buf, e)
		if e.kind == KindList && !p.mayEscape(len(buf)-start, len(buf)-origin) {
			return buf
		}
		if text := buf[start:]; len(text) == 0 || bytes.ContainsAny(text, `{},"\`+spaces) || bytes.EqualFold(text, []byte("null")) {
			buf = append(buf[:start], `"`+elementEscaper.Replace(string(text))+`"`...)
		}
	}
	return append(buf, closing...)
}

var (
	elementEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`)
	fieldEscaper   = strings.NewReplacer(`"`, `""`, `\`, `\\`)
	arrayBounds    = regexp.MustCompile(`^\[(?:([+-]?\d+):)?([+-]?\d+)\]\s*=\s*`)
)

func (t *Type) appendRecord(p *printer, buf []byte, v Value) []byte {
	origin := len(buf)
	buf = append(buf, '(')
	for i, field := range v.List() {
		if i > 0 {
			buf = append(buf, ',')
		}
		if field.IsNull() {
			continue
		}
		start := len(buf)
		buf = t.FieldType(i, field).appendText(p, buf, field)
		if field.kind == KindList && !p.mayEscape(len(buf)-start, len(buf)-origin) {
			return buf
		}
		if text := buf[start:]; len(text) == 0 || bytes.ContainsAny(text, `(),"\`+spaces) {
			buf = append(buf[:start], `"`+fieldEscaper.Replace(string(text))+`"`...)
		}
	}
	return append(buf, ')')
}

func (t *Type) parseArray(env *Env, text string, explicit bool) (Value, error) {
	separator := ","
	if t.isVector() {
		separator = " "
	}
	const bytesPerElement = 4 * valueBytes // as text in a slice that grows, and then converted
	if err := env.Reserve(len(text) + bytesPerElement*strings.Count(text, separator)); err != nil {
		return Null, err
	}
	array, err := splitArray(env, text, t.isVector())
	if err != nil {
		return Null, err
	}
	return mapElements(env, array, func(e Value) (Value, error) { return t.Elem.parse(env, e.Str(), explicit) })
}

// MaxValueBytes bounds a value that can be much larger than what it is made from.
const MaxValueBytes = 64 << 20

const maxElements = MaxValueBytes / valueBytes

// ErrTooLarge returns the error for a value over MaxValueBytes.
func ErrTooLarge() error {
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "requested length too large").
		WithDetail("A value may take at most %d MiB.", MaxValueBytes>>20)
}

// mapElements converts the elements of an array that are not NULL.
func mapElements(env *Env, array Value, convert func(Value) (Value, error)) (_ Value, err error) {
	elements := make([]Value, array.n)
	grown := 0
	for i, e := range array.List() {
		if e.IsNull() {
			continue
		}
		if err := env.Interrupted(); err != nil {
			return Null, err
		}
		if elements[i], err = convert(e); err != nil {
			return Null, err
		}
		grown += elements[i].Size() - e.Size()
		if grown > MaxValueBytes {
			return Null, ErrTooLarge()
		}
	}
	return NewList(elements).WithLowerBound(array.shift + 1), nil
}

// splitArray reads an array's text as an array of strings.
func splitArray(env *Env, text string, vector bool) (Value, error) {
	var elements []Value
	if vector {
		for word := range strings.FieldsSeq(text) {
			if len(elements) == maxElements {
				return Null, ErrTooLarge()
			}
			elements = append(elements, NewString(word))
		}
		return NewList(elements).WithLowerBound(0), nil
	}
	malformed := func() (Value, error) {
		return Null, sqlerr.New(sqlerr.InvalidTextRepresentation, `malformed array literal: "%s"`, text)
	}
	s := strings.Trim(text, spaces)
	first := int64(1)
	count := int64(-1)
	if bounds := arrayBounds.FindStringSubmatch(s); bounds != nil {
		if bounds[1] != "" {
			first, _ = strconv.ParseInt(bounds[1], 10, 32)
		}
		last, _ := strconv.ParseInt(bounds[2], 10, 32)
		if first == math.MinInt32 {
			return Null, sqlerr.Unsupported("an array whose lower bound is %d or less", math.MinInt32)
		} else if last < first {
			return Null, sqlerr.New(sqlerr.ArraySubscriptError, "upper bound cannot be less than lower bound")
		}
		count = last - first + 1
		s = s[len(bounds[0]):]
	}
	if count < 0 && strings.HasPrefix(s, "[") && strings.Contains(s, "][") {
		return Null, ErrDimensions()
	}
	s, ok := strings.CutPrefix(s, "{")
	s = strings.TrimLeft(s, spaces)
	if ok && strings.HasPrefix(s, "{") {
		return Null, ErrDimensions()
	}
	for more := s != "}"; ok && more; {
		if err := env.Interrupted(); err != nil {
			return Null, err
		} else if len(elements) == maxElements {
			return Null, ErrTooLarge()
		}
		var e Value
		e, s, ok = cutElement(strings.TrimLeft(s, spaces))
		elements = append(elements, e)
		s, more = strings.CutPrefix(strings.TrimLeft(s, spaces), ",")
	}
	if !ok || s != "}" || count >= 0 && count != int64(len(elements)) {
		return malformed()
	}
	return NewList(elements).WithLowerBound(int32(first)), nil
}

// cutElement reads one element, in quotes or bare. Spaces after a bare one are not part of it.
func cutElement(s string) (e Value, rest string, ok bool) {
	s, quoted := strings.CutPrefix(s, `"`)
	var text []byte
	kept := 0
	escaped := false
	for i := 0; i < len(s); i++ {
		switch c := s[i]; {
		case c == '\\' && i+1 < len(s):
			i++
			text, kept, escaped = append(text, s[i]), len(text)+1, true
		case c == '"' && quoted:
			return NewString(string(text)), s[i+1:], true
		case !quoted && strings.IndexByte(`,{}"`, c) >= 0:
			if !escaped && bytes.EqualFold(text[:kept], []byte("null")) {
				return Null, s[i:], true
			}
			return NewString(string(text[:kept])), s[i:], kept > 0
		default:
			text = append(text, c)
			if strings.IndexByte(spaces, c) < 0 {
				kept = len(text)
			}
		}
	}
	return Null, "", false
}
