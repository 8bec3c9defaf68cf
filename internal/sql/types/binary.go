package types

import (
	"encoding/binary"
	"math"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types/datetime"
	"regionfast/internal/sql/types/decimal"
)

const jsonbVersion = 1

var wire = binary.BigEndian

// AppendBinary appends the binary form of v, which is not NULL.
func (t *Type) AppendBinary(buf []byte, v Value) []byte {
	if t.Category == CategoryNetwork {
		return appendBinaryInet(buf, v.Inet(), t == Cidr)
	}
	if t.Category == CategoryBits {
		return appendBinaryBits(buf, v.Str())
	}
	switch v.kind {
	case KindInt:
		switch {
		case t.Category == CategoryEnum:
			return t.appendInt(nil, buf, v.n)
		case t == Date:
			return appendSized(buf, min(max(v.n, math.MinInt32), math.MaxInt32), t.Size)
		}
		return appendSized(buf, v.n, t.Size)
	case KindFloat:
		if t == Float4 {
			return wire.AppendUint32(buf, math.Float32bits(float32(v.Float())))
		}
		return wire.AppendUint64(buf, uint64(v.n))
	case KindNumeric:
		return decimal.AppendBinary(buf, v.Numeric())
	case KindInterval:
		iv := v.Interval()
		return appendWords(appendSized(buf, iv.Micros, 8), int64(iv.Days), int64(iv.Months))
	case KindJSONB:
		buf = append(buf, jsonbVersion)
	case KindList:
		return t.appendBinaryList(buf, v)
	}
	if t == QChar && v.n == 0 {
		return append(buf, 0)
	} else if t == JSONPath {
		buf = append(buf, jsonbVersion)
	}
	return append(buf, v.Str()...)
}

func appendSized(buf []byte, n int64, size int16) []byte {
	for size--; size >= 0; size-- {
		buf = append(buf, byte(n>>(8*size)))
	}
	return buf
}

func appendWords(buf []byte, words ...int64) []byte {
	for _, word := range words {
		buf = wire.AppendUint32(buf, uint32(word))
	}
	return buf
}

// signed reads a big-endian integer of any size.
func signed(data []byte) int64 {
	n := int64(int8(data[0]))
	for _, b := range data[1:] {
		n = n<<8 | int64(b)
	}
	return n
}

func (t *Type) appendBinaryList(buf []byte, v Value) []byte {
	switch {
	case t.Elem == nil:
		buf = appendWords(buf, v.n)
	case v.n == 0:
		return appendWords(buf, 0, 0, int64(t.Elem.Declared()))
	default:
		var hasNull int64
		for _, e := range v.List() {
			hasNull |= NewBool(e.IsNull()).n
		}
		buf = appendWords(buf, 1, hasNull, int64(t.Elem.Declared()), v.n, v.LowerBound())
	}
	for i, e := range v.List() {
		elem := t.Elem
		if elem == nil {
			elem = t.FieldType(i, e)
			oid := elem.Declared()
			if t.Composite != 0 && t.Fields[i].Domain != 0 { // as pg_attribute has it
				oid = t.Fields[i].Domain
			}
			buf = appendWords(buf, int64(oid))
		}
		buf = appendWords(buf, -1)
		if !e.IsNull() {
			start := len(buf)
			buf = elem.AppendBinary(buf, e)
			wire.PutUint32(buf[start-4:], uint32(len(buf)-start))
		}
	}
	return buf
}

func (t *Type) errBinary() error {
	return sqlerr.New(sqlerr.InvalidBinaryRepresentation, "incorrect binary data format for type %s", t.display)
}

// Receive is Parse for the binary form. The value does not point into data.
func (t *Type) Receive(env *Env, data []byte) (Value, error) {
	if t.Elem != nil {
		return t.receiveArray(env, data)
	}
	switch {
	case t.Fields != nil:
		return t.receiveRecord(env, data)
	case (t == JSONB || t == JSONPath) && len(data) > 0 && data[0] == jsonbVersion:
		return t.Parse(env, string(data[1:]))
	case t.Category == CategoryBits:
		return t.receiveBits(env, data)
	case t.Category == CategoryNetwork:
		if p, ok := receiveInet(data); ok && (t == Inet || p == p.Masked()) {
			return NewInet(p), nil
		}
	case t == Bytea, t == UUID && len(data) == 16:
		return NewString(string(data)), nil
	case t == QChar && len(data) == 1:
		return qchar(data[0]), nil
	case t.Category == CategoryEnum, t.Kind == KindPadded, t.Kind == KindString && t != UUID:
		return t.Parse(env, string(data))
	case t.Kind == KindNumeric:
		if d, ok := decimal.ParseBinary(data); ok {
			return t.fit(NewNumeric(d), false)
		}
	case len(data) < int(t.Size):
		return Null, sqlerr.New(sqlerr.ProtocolViolation, "insufficient data left in message")
	case len(data) > int(t.Size):
	case t.Kind == KindInt:
		n, err := t.receiveInt(signed(data))
		if err != nil {
			return Null, err
		}
		return t.fit(NewInt(n), false)
	case t == Float4:
		return NewFloat(float64(math.Float32frombits(wire.Uint32(data)))), nil
	case t == Float8:
		return NewFloat(math.Float64frombits(wire.Uint64(data))), nil
	case t.Kind == KindInterval:
		return t.fit(binaryInterval(data), false)
	}
	return Null, t.errBinary()
}

func qchar(b byte) Value {
	if b == 0 {
		return NewString("")
	}
	return NewString(string([]byte{b}))
}

func binaryInterval(data []byte) Value {
	return NewInterval(datetime.Interval{Micros: signed(data[:8]), Days: int32(signed(data[8:12])), Months: int32(signed(data[12:]))})
}

func (t *Type) receiveInt(n int64) (int64, error) {
	switch t.Base() {
	case Int2, Int4, Int8:
		return n, nil
	case Xid8:
		if n < 0 {
			return 0, sqlerr.New(sqlerr.NumericValueOutOfRange, "value \"%d\" is out of range for type xid8", uint64(n))
		}
		return n, nil
	case LSN:
		if n < 0 {
			return 0, LSN.errSyntax(string(appendLSN(nil, n)))
		}
		return n, nil
	case Bool:
		return NewBool(n != 0).n, nil
	case Timestamp, Timestamptz:
		return datetime.Shift(n, 0)
	case Time:
		if n < 0 || n > datetime.Day {
			return 0, sqlerr.New(sqlerr.DatetimeFieldOverflow, "time out of range")
		}
		return n, nil
	case Date:
		switch n {
		case math.MinInt32:
			return datetime.NegInfinity, nil
		case math.MaxInt32:
			return datetime.Infinity, nil
		}
		return datetime.CheckDate(n)
	}
	return int64(uint32(n)), nil
}

func (t *Type) receiveArray(env *Env, data []byte) (Value, error) {
	word := func(i int) int64 { return signed(data[4*i:][:4]) }
	switch {
	case len(data) < 12 || word(0) < 0:
		return Null, t.errBinary()
	case word(1) != 0 && word(1) != 1: // the only flag says that there may be NULLs
		return Null, t.errBinary()
	case word(0) > 1:
		return Null, ErrDimensions()
	case OID(word(2)) != t.Elem.Declared():
		return Null, sqlerr.New(sqlerr.DatatypeMismatch, "binary data has array element type %d instead of expected %d (%s)",
			OID(word(2)), t.Elem.Declared(), t.Elem.display)
	case word(0) == 0 && len(data) == 12:
		return NewList(nil), nil
	case word(0) == 0 || len(data) < 20 || word(3) < 0 || word(3) > int64(len(data)/4),
		word(4) == math.MinInt32 || word(3)+word(4) > math.MaxInt32:
		return Null, t.errBinary()
	}
	if word(3) > int64(maxElements) {
		return Null, ErrTooLarge()
	} else if err := env.Reserve(len(data) + 2*valueBytes*int(word(3))); err != nil {
		return Null, err
	}
	pieces := make([]Value, word(3))
	first := int32(word(4))
	data = data[20:]
	for i := range pieces {
		if len(data) < 4 || word(0) < -1 || word(0) > int64(len(data)-4) {
			return Null, t.errBinary()
		}
		size := word(0)
		data = data[4:]
		if size >= 0 {
			pieces[i] = NewString(string(data[:size]))
			data = data[size:]
		}
	}
	if len(data) > 0 {
		return Null, t.errBinary()
	}
	return mapElements(env, NewList(pieces).WithLowerBound(first), func(piece Value) (Value, error) {
		return t.Elem.Receive(env, bytesOf(piece.Str()))
	})
}
