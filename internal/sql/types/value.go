package types

import (
	"math"
	"time"
	"unsafe"

	"regionfast/internal/sql/types/datetime"
	"regionfast/internal/sql/types/decimal"
)

// Kind is how a Value is held. Many types share one kind, and values of one kind can be compared.
type Kind uint8

// The kinds.
const (
	KindNull     Kind = iota
	KindInt           // integers, boolean, oid, enums (by rank), date (days), time and timestamps (microseconds)
	KindFloat         // real and double precision
	KindNumeric       // numeric
	KindString        // text, varchar, name, json, unknown, bytea, and uuid (its 16 bytes)
	KindPadded        // character(n), whose trailing spaces do not count
	KindInterval      // interval
	KindJSONB         // jsonb
	KindList          // arrays and records
)

// Value is one SQL value, in three words. The zero Value is NULL. It is immutable, and does not know
// its Type: the plan does. Asking for the wrong kind of content gives that kind's zero.
type Value struct {
	_ [0]func()      // == would compare addresses; use Compare
	p unsafe.Pointer // what kind says: bytes, Values, or a boxed struct
	n int64          // the number, a short numeric's coefficient, or the length of what p points to
	shape
}

// shape is a struct of its own because Go keeps a struct of more than four fields out of registers.
type shape struct {
	shift int32 // an array's lower bound, minus one; a short numeric's scale
	kind  Kind
	roomy bool // an array has a header before its elements: see appended.go
}

// Null is SQL's NULL, of every type.
var Null Value

// Kind returns how v is held.
func (v Value) Kind() Kind { return v.kind }

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.kind == KindNull }

// NewInt returns a value of any type of KindInt.
func NewInt(n int64) Value { return Value{shape: shape{kind: KindInt}, n: n} }

// Int returns the content of a value of KindInt.
func (v Value) Int() int64 {
	if v.kind != KindInt {
		return 0
	}
	return v.n
}

// NewBool returns a boolean.
func NewBool(b bool) Value {
	if b {
		return NewInt(1)
	}
	return NewInt(0)
}

// Bool reports whether v is true. NULL is not.
func (v Value) Bool() bool { return v.Int() != 0 }

// NewFloat returns a double precision, or a real if f has been rounded to one.
func NewFloat(f float64) Value {
	return Value{shape: shape{kind: KindFloat}, n: int64(math.Float64bits(f))}
}

// Float returns the content of a value of KindFloat.
func (v Value) Float() float64 {
	if v.kind != KindFloat {
		return 0
	}
	return math.Float64frombits(uint64(v.n))
}

// NewString returns a value of any type of KindString. It does not allocate.
func NewString(s string) Value {
	return Value{shape: shape{kind: KindString}, p: unsafe.Pointer(unsafe.StringData(s)), n: int64(len(s))}
}

// NewPadded returns a character(n).
func NewPadded(s string) Value {
	v := NewString(s)
	v.kind = KindPadded
	return v
}

// NewJSONB returns a jsonb, from text that is canonical as package jsontext has it.
func NewJSONB(canonical string) Value {
	v := NewString(canonical)
	v.kind = KindJSONB
	return v
}

// Str returns the content of a value of KindString, KindPadded or KindJSONB. To print any value, see
// Type.Format.
func (v Value) Str() string {
	if v.kind != KindString && v.kind != KindPadded && v.kind != KindJSONB {
		return ""
	}
	return unsafe.String((*byte)(v.p), v.n)
}

// NewNumeric returns a numeric, and takes d over.
func NewNumeric(d *decimal.Number) Value {
	return Value{shape: shape{kind: KindNumeric}, p: unsafe.Pointer(decimal.Normalize(d))}
}

// NewShort returns a numeric. It does not allocate.
func NewShort(s decimal.Short) Value {
	return Value{shape: shape{kind: KindNumeric, shift: s.Scale}, n: s.Coefficient}
}

// IsFlat reports whether v holds no memory but its own.
func (v Value) IsFlat() bool { return v.p == nil }

func (v Value) short() decimal.Short { return decimal.Short{Coefficient: v.n, Scale: v.shift} }

// Short returns the content of a numeric, if that is short, however it was made.
func (v Value) Short() (decimal.Short, bool) {
	if v.p != nil && v.kind == KindNumeric {
		return decimal.ShortOf((*decimal.Number)(v.p))
	}
	return v.short(), v.kind == KindNumeric
}

// Numeric returns the content of a numeric, which must not be modified. It allocates for one from NewShort.
func (v Value) Numeric() *decimal.Number {
	if v.kind != KindNumeric {
		return decimal.Zero
	} else if v.p == nil {
		return v.short().Number()
	}
	return (*decimal.Number)(v.p)
}

// NewTimestamptz returns the timestamptz of an instant.
func NewTimestamptz(t time.Time) Value { return NewInt(datetime.FromTime(t)) }

// NewInterval returns an interval.
func NewInterval(iv datetime.Interval) Value {
	return Value{shape: shape{kind: KindInterval}, p: unsafe.Pointer(&iv)}
}

// Interval returns the content of an interval.
func (v Value) Interval() datetime.Interval {
	if v.kind != KindInterval {
		return datetime.Interval{}
	}
	return *(*datetime.Interval)(v.p)
}

// NewList returns an array, numbered from one, or a record. It takes the elements over.
func NewList(elements []Value) Value {
	return Value{shape: shape{kind: KindList}, p: unsafe.Pointer(unsafe.SliceData(elements)), n: int64(len(elements))}
}

// List returns the elements of an array or the fields of a record, which must not be modified.
func (v Value) List() []Value {
	if v.kind != KindList {
		return nil
	}
	return unsafe.Slice((*Value)(v.p), v.n)
}

// LowerBound returns the subscript of an array's first element.
func (v Value) LowerBound() int64 { return int64(v.shift) + 1 }

// WithLowerBound returns the array numbered from another subscript, as int2vector is from zero.
func (v Value) WithLowerBound(first int32) Value {
	if v.n > 0 {
		v.shift = first - 1
	}
	return v
}

// Element returns array[i], which is NULL outside the bounds.
func (v Value) Element(i int64) Value {
	if list := v.List(); i >= v.LowerBound() && i-v.LowerBound() < int64(len(list)) {
		return list[i-v.LowerBound()]
	}
	return Null
}

// Slice returns array[from:to], cut to the bounds.
func (v Value) Slice(from, to int64) Value {
	if v.IsNull() {
		return Null
	}
	first := v.LowerBound()
	from = max(from, first)
	to = min(to, first+v.n-1)
	if from > to {
		return NewList(nil)
	}
	return NewList(v.List()[from-first : to-first+1])
}

// Size estimates the bytes of memory that v holds, itself included.
func (v Value) Size() int {
	if v.p == nil {
		return valueBytes
	}
	return v.sizeWithContent()
}

func (v Value) sizeWithContent() int {
	size := valueBytes
	switch v.kind {
	case KindString, KindPadded, KindJSONB:
		size += int(v.n)
	case KindNumeric:
		size += int(v.Numeric().Size())
	case KindInterval:
		size += 16
	case KindList:
		if v.roomy {
			return v.room().sums[v.n].size
		}
		for _, e := range v.List() {
			size += e.Size()
		}
	}
	return size
}
