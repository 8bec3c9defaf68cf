package types

import (
	"fmt"
	"math/bits"
	"strings"
	"unicode/utf8"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types/datetime"
	"regionfast/internal/sql/types/decimal"
)

// Clients decode typmods, so they are PostgreSQL's:
//
//	character(n), varchar(n)   n + 4
//	numeric(p,s)               (p << 16 | s) + 4, with s in 11 signed bits
//	bit(n), varbit(n)          n
//	time(p), timestamp(p)      p
//	interval FIELDS (p)        fields << 16 | p
const (
	modHeader    = 4
	maxLength    = 10 << 20
	maxPrecision = 1000
	allFields    = 0x7fff
	anyPrecision = 0xffff
)

// intervalFields is indexed by the bits of an interval's fields.
var intervalFields = map[int]struct {
	name string
	unit datetime.Unit
}{
	1: {"month", datetime.Months}, 2: {"year", datetime.Years}, 3: {"day", datetime.Days},
	10: {"hour", datetime.Hours}, 11: {"minute", datetime.Minutes}, 12: {"second", datetime.Seconds},
}

// WithMod returns the type with a stored typmod.
func (t *Type) WithMod(mod int32) *Type {
	switch {
	case mod < 0:
		return t.Base()
	case t.array == nil && t.Elem != nil:
		return t.Elem.WithMod(mod).array
	case t.array == nil || mod == t.Mod:
		return t
	}
	return t.variant(func(t *Type) { t.Mod = mod })
}

// WithModifiers applies what was written in brackets after the name, as in numeric(10,2).
func (t *Type) WithModifiers(modifiers []int32) (*Type, error) {
	if len(modifiers) == 0 {
		return t, nil
	}
	invalid := func(format string, args ...any) (*Type, error) {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, format, args...)
	}
	first := modifiers[0]
	scalar := t.Base()
	if t.Elem != nil {
		scalar = t.Elem.Base()
	}
	switch scalar {
	case Varchar, Bpchar:
		if len(modifiers) > 1 {
			return invalid("invalid type modifier")
		}
		if first < 1 || first > maxLength {
			return invalid("length for type %s must be between 1 and %d", scalar.display, maxLength)
		}
		return t.WithMod(first + modHeader), nil
	case Bit, VarBit:
		if len(modifiers) > 1 || first < 1 || first > maxLength {
			return invalid("length for type %s must be between 1 and %d", scalar.display, maxLength)
		}
		return t.WithMod(first), nil
	case Numeric:
		var scale int32
		if len(modifiers) == 2 {
			scale = modifiers[1]
		}
		switch {
		case len(modifiers) > 2:
			return invalid("invalid NUMERIC type modifier")
		case first < 1 || first > maxPrecision:
			return invalid("NUMERIC precision %d must be between 1 and %d", first, maxPrecision)
		case scale < -maxPrecision || scale > maxPrecision:
			return invalid("NUMERIC scale %d must be between %d and %d", scale, -maxPrecision, maxPrecision)
		}
		return t.WithMod((first<<16 | scale&0x7ff) + modHeader), nil
	case Time, Timestamp, Timestamptz:
		if len(modifiers) > 1 || first < 0 {
			return invalid("invalid type modifier")
		}
		return t.WithMod(min(first, 6)), nil
	case Interval:
		precision := int32(anyPrecision)
		if len(modifiers) == 2 {
			precision = min(modifiers[1], 6)
		}
		const known = 1<<1 | 1<<2 | 1<<3 | 1<<10 | 1<<11 | 1<<12
		if len(modifiers) > 2 || precision < 0 || first != allFields && (first == 0 || first&^known != 0) {
			return invalid("invalid INTERVAL type modifier")
		}
		return t.WithMod(first<<16 | precision), nil
	}
	return nil, sqlerr.New(sqlerr.SyntaxError, `type modifier is not allowed for type "%s"`, t.Name)
}

// PrecisionAndScale returns the modifiers of a numeric(p,s).
func (t *Type) PrecisionAndScale() (precision, scale int) {
	mod := int(t.Mod - modHeader)
	return mod >> 16, (mod&0x7ff ^ 0x400) - 0x400
}

// intervalRange returns the bits of the largest and the smallest field of an interval type. If it has
// none, they are both that of seconds.
func (t *Type) intervalRange() (largest, smallest int) {
	switch fields := uint(t.Mod >> 16); {
	case t.Mod < 0 || fields == allFields || fields == 0:
		return 12, 12
	case fields == 1<<1|1<<2:
		return 2, 1
	default:
		return bits.TrailingZeros(fields), bits.Len(fields) - 1
	}
}

// String returns the type as format_type does: "numeric(10,2)".
func (t *Type) String() string {
	if t.Mod < 0 {
		return t.display
	}
	switch t.Base() {
	case Varchar, Bpchar:
		return fmt.Sprintf("%s(%d)", t.display, t.Mod-modHeader)
	case Bit, VarBit:
		return fmt.Sprintf("%s(%d)", t.display, t.Mod)
	case Numeric:
		precision, scale := t.PrecisionAndScale()
		return fmt.Sprintf("numeric(%d,%d)", precision, scale)
	case Time, Timestamp, Timestamptz:
		return strings.Replace(t.display, " ", fmt.Sprintf("(%d) ", t.Mod), 1)
	case Interval:
		name := t.display
		if largest, smallest := t.intervalRange(); largest != smallest {
			name += " " + intervalFields[largest].name + " to " + intervalFields[smallest].name
		} else if t.Mod>>16 != allFields {
			name += " " + intervalFields[largest].name
		}
		if precision := t.Mod & anyPrecision; precision != anyPrecision {
			name += fmt.Sprintf("(%d)", precision)
		}
		return name
	}
	if t.Elem != nil {
		return t.Elem.String() + "[]"
	}
	return t.display
}

// fit makes a scalar suit the type's modifier. Only an explicit cast may cut more than spaces off a string.
func (t *Type) fit(v Value, explicit bool) (Value, error) {
	if t.Mod < 0 {
		return v, nil
	}
	switch t.Base() {
	case Varchar, Bpchar:
		length := max(int(t.Mod-modHeader), 0)
		s := FirstChars(v.Str(), length)
		if !explicit && strings.Trim(v.Str()[len(s):], " ") != "" {
			return Null, sqlerr.New(sqlerr.StringDataRightTruncation, "value too long for type %s", t)
		}
		if t.Kind == KindPadded {
			return NewPadded(s + strings.Repeat(" ", length-utf8.RuneCountInString(s))), nil
		}
		return NewString(s), nil
	case Bit, VarBit:
		return t.fitBits(v.Str(), explicit)
	case Numeric:
		precision, scale := t.PrecisionAndScale()
		if short, ok := v.Short(); ok {
			if fitted, ok := short.Fit(precision, scale); ok && fitted == short {
				return v, nil
			} else if ok {
				return NewShort(fitted), nil
			}
		}
		return numericResult(decimal.Fit(v.Numeric(), precision, scale))
	case Time, Timestamp, Timestamptz:
		return NewInt(datetime.RoundFraction(v.n, int(t.Mod))), nil
	case Interval:
		iv := v.Interval()
		if _, smallest := t.intervalRange(); intervalFields[smallest].unit > datetime.Seconds {
			iv = iv.Truncate(intervalFields[smallest].unit)
		}
		iv.Micros = datetime.RoundFraction(iv.Micros, int(t.Mod&anyPrecision))
		return NewInterval(iv), nil
	}
	return v, nil
}

// FirstChars returns the first n characters of s, or all of it.
func FirstChars(s string, n int) string {
	if len(s) <= n {
		return s
	}
	for i := range s {
		n--
		if n < 0 {
			return s[:i]
		}
	}
	return s
}

func numericResult(d *decimal.Number, err error) (Value, error) {
	if err != nil {
		return Null, err
	}
	return NewNumeric(d), nil
}

func intResult(n int64, err error) (Value, error) { return NewInt(n), err }
