// Package row is as much of a row as a range needs to know: enough to add to a column and to check
// its bounds, with no schema and no SQL.
//
// A stored row is a list of fields in order of column, and a NULL is a field that is left out:
//
//	column  kind  payload | column  kind  payload | ...
//
// A row with no fields is empty but not nil. Everywhere, a nil row means that there is no row.
package row

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"

	"github.com/cockroachdb/apd/v3"

	"regionfast/internal/base/codec"
)

// Column numbers a column within its table for life, whatever it is renamed to.
type Column uint32

// Kind says how a field's payload is to be read.
type Kind uint8

// The kinds. Only Integer and Decimal can be added to.
const (
	Null    Kind = iota // never stored
	Integer             // in Int
	Decimal             // in Bytes, as apd's text; finite
	Opaque              // in Bytes, in a form that only SQL knows
)

// Field is the value of one column.
type Field struct {
	Column Column
	Kind   Kind
	Int    int64
	Bytes  []byte
}

// Append adds a field to a row. Its column must be above those that are there.
func Append(row []byte, f Field) []byte {
	if f.Kind == Null {
		return row
	}
	row = binary.AppendUvarint(row, uint64(f.Column)<<2|uint64(f.Kind))
	if f.Kind == Integer {
		return binary.AppendVarint(row, f.Int)
	}
	return append(binary.AppendUvarint(row, uint64(len(f.Bytes))), f.Bytes...)
}

// Fields returns the fields of a row that Append made. Their Bytes point into it.
func Fields(row []byte) iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for rest := row; len(rest) > 0; {
			tag, n := binary.Uvarint(rest)
			rest = rest[n:]
			f := Field{Column: Column(tag >> 2), Kind: Kind(tag & 3)}
			if f.Kind == Integer {
				f.Int, n = binary.Varint(rest)
				rest = rest[n:]
			} else {
				size, n := binary.Uvarint(rest)
				f.Bytes = rest[n:][:size:size]
				rest = rest[n:][size:]
			}
			if !yield(f) {
				return
			}
		}
	}
}

// Find returns one field of a row, which is of kind Null if the row lacks it.
func Find(row []byte, column Column) Field {
	f, _ := Seek(row, column)
	return f
}

// Seek is Find, and also returns the fields of the later columns.
func Seek(row []byte, column Column) (_ Field, later []byte) {
	for at := 0; at < len(row); {
		tag, payload := uvarintAt(row, at)
		if Column(tag>>2) > column {
			return Field{Column: column}, row[at:]
		}
		n, start := uvarintAt(row, payload)
		kind := Kind(tag & 3)
		at = start
		if kind != Integer {
			at += int(n)
		}
		switch {
		case Column(tag>>2) < column:
		case kind == Integer:
			return Field{Column: column, Kind: kind, Int: int64(n>>1) ^ -int64(n&1)}, row[at:]
		default:
			return Field{Column: column, Kind: kind, Bytes: row[start:at:at]}, row[at:]
		}
	}
	return Field{Column: column}, nil
}

// uvarintAt is binary.Uvarint for bytes that are known to be sound. It returns where the next ones begin.
func uvarintAt(row []byte, at int) (n uint64, next int) {
	for shift := 0; ; shift += 7 {
		b := row[at]
		at++
		n |= uint64(b&0x7f) << (shift & 63)
		if b < 0x80 {
			return n, at
		}
	}
}

// With returns a copy of the row in which f replaces the field of its column.
func With(row []byte, f Field) []byte {
	out := make([]byte, 0, len(row)+len(f.Bytes)+8)
	placed := false
	for old := range Fields(row) {
		if !placed && old.Column >= f.Column {
			out = Append(out, f)
			placed = true
		}
		if old.Column != f.Column {
			out = Append(out, old)
		}
	}
	if !placed {
		out = Append(out, f)
	}
	return out
}

// DecimalField returns a field that holds d, which must be finite.
func DecimalField(column Column, d *apd.Decimal) Field {
	return Field{Column: column, Kind: Decimal, Bytes: AppendDecimal(make([]byte, 0, 32), d)}
}

// AppendDecimal appends the Bytes of a DecimalField.
func AppendDecimal(buf []byte, d *apd.Decimal) []byte { return d.Append(buf, 'G') }

// Number sets d to the field's value, and reports whether it has one that can be added to.
func (f Field) Number(d *apd.Decimal) bool {
	switch f.Kind {
	case Integer:
		d.SetInt64(f.Int)
		return true
	case Decimal:
		if setShort(d, f.Bytes) {
			return true
		}
		_, _, err := d.SetString(string(f.Bytes))
		return err == nil
	}
	return false
}

// setShort reads a number like -12.50 that surely fits in 128 bits, many times faster than apd would. It reports
// whether the text was of that form. Amounts fit in 64, but a test against the limit of their type seldom does.
func setShort(d *apd.Decimal, text []byte) bool {
	const maxDigits = 38
	digits, negative := bytes.CutPrefix(text, []byte("-"))
	var high, low uint64
	scale := 0
	for i, c := range digits {
		switch {
		case c >= '0' && c <= '9' && i < maxDigits+min(scale, 1):
			over, product := bits.Mul64(low, 10)
			sum, carry := bits.Add64(product, uint64(c-'0'), 0)
			high = 10*high + over + carry
			low = sum
		case c == '.' && scale == 0 && i < len(digits)-1:
			scale = len(digits) - 1 - i
		default:
			return false
		}
	}
	d.SetFinite(0, int32(-scale))
	if high == 0 {
		d.Coeff.SetUint64(low)
	} else {
		d.Coeff.SetBytes(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), high), low))
	}
	d.Negative = negative
	return len(digits) > 0
}

// Same reports whether two fields are stored alike.
func (f Field) Same(o Field) bool {
	return f.Kind == o.Kind && f.Int == o.Int && bytes.Equal(f.Bytes, o.Bytes)
}

// Code is the field's form in messages.
func (f *Field) Code(c *codec.Coder) {
	codec.Uint(c, &f.Column)
	codec.Uint(c, &f.Kind)
	if f.Kind == Integer {
		codec.Uint(c, &f.Int)
	} else {
		c.Bytes(&f.Bytes)
	}
}
