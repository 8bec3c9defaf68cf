package types

import (
	"time"

	"regionfast/internal/row"
)

// String returns the type as format_type does: "numeric(10,2)".
func (t *Type) String() string { return t.display }

// WithModifiers applies what was written in brackets after the name, as in numeric(10,2).
func (t *Type) WithModifiers(modifiers []int32) (*Type, error) { panic("pending") }

// WithMod returns the type with a stored typmod.
func (t *Type) WithMod(mod int32) *Type { panic("pending") }

// Parse reads the text form, and applies the type's modifier as an assignment does.
func (t *Type) Parse(env *Env, text string) (Value, error) { panic("pending") }

// Receive is Parse for the binary form. The value does not point into data.
func (t *Type) Receive(env *Env, data []byte) (Value, error) { panic("pending") }

// AppendText appends the text form of v, which is not NULL.
func (t *Type) AppendText(env *Env, buf []byte, v Value) []byte { panic("pending") }

// AppendBinary appends the binary form of v, which is not NULL.
func (t *Type) AppendBinary(buf []byte, v Value) []byte { panic("pending") }

// Format returns the text form, or "null" as messages have it.
func (t *Type) Format(env *Env, v Value) string { panic("pending") }

// NumberLiteral types an unquoted number as integer, bigint or numeric.
func NumberLiteral(text string) (Value, *Type, error) { panic("pending") }

// Compare orders two values of one kind. NULL is equal to itself and above everything else.
func Compare(a, b Value) int { panic("pending") }

// AppendHashKey appends bytes that are the same exactly when Compare gives 0, for map keys. NULL is fine.
func AppendHashKey(buf []byte, v Value) []byte { panic("pending") }

// Order is a column's direction in a key. The zero Order is ASC NULLS LAST.
type Order struct{ Descending, NullsFirst bool }

// AppendKey appends bytes that sort as v does, never begin with 0xff, and are a prefix of no other value's.
// All integer types encode alike.
func (t *Type) AppendKey(buf []byte, v Value, order Order) []byte { panic("pending") }

// DecodeKey reads one value off the front of a key.
func (t *Type) DecodeKey(key string, order Order) (v Value, rest string, err error) { panic("pending") }

// KeyIsExact reports whether DecodeKey returns the very value. If not, it is only equal (1.0 for 1.00),
// and the row must hold the column too.
func (t *Type) KeyIsExact() bool { panic("pending") }

// NotNullKeys returns the bounds [start, end) of the keys of all values but NULL, in every Order.
func NotNullKeys() (start, end string) { panic("pending") }

// Field returns v as it is stored. Bytes may point into v.
func (t *Type) Field(column row.Column, v Value) row.Field { panic("pending") }

// FromField is the inverse of Field. The value does not point into f.
func (t *Type) FromField(f row.Field) (Value, error) { panic("pending") }

// Coercion says how readily a cast is made.
type Coercion uint8

// The contexts of a cast, each allowing more than the one before.
const (
	Implicit Coercion = iota
	Assignment
	Explicit
)

// Cast converts values from one type to another, the target's modifier included.
type Cast struct {
	// Convert is nil if the value stays as it is (integer to bigint, varchar to text). It is not for NULL.
	Convert func(*Env, Value) (Value, error)
	// Stable says that the result depends on the Env.
	Stable bool
}

// Apply converts any value, NULL included.
func (c Cast) Apply(env *Env, v Value) (Value, error) { panic("pending") }

// FindCast returns false if PostgreSQL makes no such cast in that context. From Unknown, it parses.
func FindCast(from, to *Type, context Coercion) (Cast, bool) { panic("pending") }

// Common returns the type to which the branches of a CASE, UNION, VALUES and so on are converted.
// The construct is for the error message.
func Common(construct string, branches ...*Type) (*Type, error) { panic("pending") }

// NewTimestamptz returns the timestamptz of an instant.
func NewTimestamptz(t time.Time) Value { panic("pending") }

// LoadZone reads a value of the setting TimeZone.
func LoadZone(name string) (*time.Location, error) { panic("pending") }
