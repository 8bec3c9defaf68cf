package types

import (
	"encoding/binary"
	"math"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types/decimal"
)

// maxAddableBits keeps a row.Decimal, and any sum of them, far within the exponents that apd can add and
// within the limits of numeric. A longer number, of more than some 9,800 digits, is stored as Opaque.
const maxAddableBits = 1 << 15

// The first two columns of a stored array are its length and its shift.
const firstElement = 2

// Field returns v as it is stored. Bytes may point into v.
func (t *Type) Field(column row.Column, v Value) row.Field {
	f := row.Field{Column: column, Kind: row.Opaque}
	switch v.kind {
	case KindNull:
		f.Kind = row.Null
	case KindInt:
		if t.IsInteger() {
			f.Kind = row.Integer
			f.Int = v.n
		} else {
			f.Bytes = binary.AppendVarint(make([]byte, 0, binary.MaxVarintLen64), v.n)
		}
	case KindFloat:
		f.Bytes = wire.AppendUint64(nil, uint64(v.n))
	case KindNumeric:
		if v.isAddable() {
			return row.Field{Column: column, Kind: row.Decimal, Bytes: v.appendDecimal(make([]byte, 0, 32))}
		}
		f.Bytes = decimal.Append(nil, v.Numeric())
	case KindInterval:
		f.Bytes = t.AppendBinary(nil, v)
	case KindList:
		f.Bytes = row.Append(nil, row.Field{Column: 0, Kind: row.Integer, Int: v.n})
		f.Bytes = row.Append(f.Bytes, row.Field{Column: 1, Kind: row.Integer, Int: int64(v.shift)})
		for i, e := range v.List() {
			f.Bytes = row.Append(f.Bytes, t.partType(i, e).Field(row.Column(firstElement+i), e))
		}
	default:
		f.Bytes = bytesOf(v.Str())
	}
	return f
}

// partType returns the type of an array's element or a record's field.
func (t *Type) partType(i int, v Value) *Type {
	if t.Elem != nil {
		return t.Elem
	}
	return t.FieldType(i, v)
}

func (v Value) isAddable() bool {
	return v.p == nil || decimal.IsFinite(v.Numeric()) && v.Numeric().Coeff.BitLen() <= maxAddableBits
}

// appendDecimal is row.AppendDecimal for a numeric.
func (v Value) appendDecimal(buf []byte) []byte {
	const plainScale = 6 // with more digits after the point, a small number is stored with an exponent
	if short, ok := v.Short(); ok && short.Scale <= plainScale {
		return short.Append(buf)
	}
	return row.AppendDecimal(buf, v.Numeric())
}

// AppendField adds a value's Field to a row. Times and amounts take no allocation on the way.
func (t *Type) AppendField(stored []byte, column row.Column, v Value) []byte {
	var room [48]byte
	switch {
	case v.kind == KindInt && !t.IsInteger():
		return row.Append(stored, row.Field{Column: column, Kind: row.Opaque, Bytes: binary.AppendVarint(room[:0], v.n)})
	case v.kind == KindNumeric && v.isAddable():
		text := v.appendDecimal(room[:0])
		return row.Append(stored, row.Field{Column: column, Kind: row.Decimal, Bytes: text})
	}
	return row.Append(stored, t.Field(column, v))
}

// FromField is the inverse of Field. The value does not point into f.
func (t *Type) FromField(f row.Field) (Value, error) {
	switch {
	case f.Kind == row.Null:
		return Null, nil
	case f.Kind == row.Integer && t.Kind == KindInt:
		return NewInt(f.Int), nil
	case f.Kind == row.Integer:
		return Null, t.errCorrupt()
	}
	switch t.Kind {
	case KindString, KindPadded, KindJSONB:
		v := NewString(string(f.Bytes))
		v.kind = t.Kind
		return v, nil
	case KindInt:
		if n, size := binary.Varint(f.Bytes); size > 0 {
			return NewInt(n), nil
		}
	case KindNumeric:
		return numericOfText(f.Bytes)
	case KindFloat:
		if len(f.Bytes) == 8 {
			return NewFloat(math.Float64frombits(wire.Uint64(f.Bytes))), nil
		}
	case KindInterval:
		if len(f.Bytes) == 16 {
			return binaryInterval(f.Bytes), nil
		}
	case KindList:
		return t.listFromRow(f.Bytes)
	}
	return Null, t.errCorrupt()
}

func numericOfText(text []byte) (Value, error) {
	if short, ok := decimal.ParseShort(text); ok {
		return NewShort(short), nil
	}
	return numericResult(decimal.Parse(string(text)))
}

func (t *Type) listFromRow(stored []byte) (_ Value, err error) {
	elements := make([]Value, row.Find(stored, 0).Int)
	for f := range row.Fields(stored) {
		if i := int(f.Column) - firstElement; i >= 0 {
			if elements[i], err = t.partType(i, Null).FromField(f); err != nil {
				return Null, err
			}
		}
	}
	return NewList(elements).WithLowerBound(int32(row.Find(stored, 1).Int + 1)), nil
}

func (t *Type) errCorrupt() error {
	return sqlerr.New(sqlerr.DataCorrupted, "stored data is not of type %s", t.display)
}
