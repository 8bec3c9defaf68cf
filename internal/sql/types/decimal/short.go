package decimal

import (
	"cmp"
	"math/bits"
	"strconv"
)

// Short is a number of at most 18 digits, as nearly every amount is. Its operations give what those of a Number do, with
// no allocation. Those that can leave the 18 digits report whether they have not.
type Short struct {
	Coefficient int64
	Scale       int32 // from 0 to shortDigits
}

const shortDigits = 18

var shortPowers = func() (powers [shortDigits + 1]int64) {
	powers[0] = 1
	for i := 1; i < len(powers); i++ {
		powers[i] = 10 * powers[i-1]
	}
	return powers
}()

// NewShort returns n / 10^scale, if that is short.
func NewShort(n int64, scale int32) (Short, bool) {
	const limit = 1e18
	return Short{n, scale}, -limit < n && n < limit && uint32(scale) <= shortDigits
}

// ShortOf returns a number as a Short, if it is one.
func ShortOf(d *Number) (Short, bool) {
	if !IsFinite(d) || !d.Coeff.IsInt64() {
		return Short{}, false
	}
	n := d.Coeff.Int64()
	if d.Negative {
		n = -n
	}
	return NewShort(n, -d.Exponent)
}

// ParseShort reads digits, perhaps with a point and a minus. It leaves anything else, and a long text, to Parse.
func ParseShort[T string | []byte](text T) (_ Short, ok bool) {
	negative := len(text) > 0 && text[0] == '-'
	if negative {
		text = text[1:]
	}
	if len(text) == 0 || len(text) > shortDigits {
		return Short{}, false
	}
	var s Short
	for i := range len(text) {
		if digit := text[i] - '0'; digit <= 9 {
			s.Coefficient = 10*s.Coefficient + int64(digit)
		} else if text[i] == '.' && s.Scale == 0 && i < len(text)-1 {
			s.Scale = int32(len(text) - 1 - i)
		} else {
			return Short{}, false
		}
	}
	if negative {
		return s.Neg(), true
	}
	return s, true
}

// Number returns s in the general form.
func (s Short) Number() *Number { return Scaled(s.Coefficient, int(s.Scale)) }

func (s Short) magnitude() int64 { return max(s.Coefficient, -s.Coefficient) }

// Neg returns -s.
func (s Short) Neg() Short { return Short{-s.Coefficient, s.Scale} }

// Abs returns |s|.
func (s Short) Abs() Short { return Short{s.magnitude(), s.Scale} }

// Add returns s+o.
func (s Short) Add(o Short) (_ Short, ok bool) {
	if s, o, ok = aligned(s, o); !ok {
		return s, false
	}
	return NewShort(s.Coefficient+o.Coefficient, s.Scale)
}

// Sub returns s-o.
func (s Short) Sub(o Short) (Short, bool) { return s.Add(o.Neg()) }

// Mul returns s*o.
func (s Short) Mul(o Short) (Short, bool) {
	if high, low := bits.Mul64(uint64(s.magnitude()), uint64(o.magnitude())); high != 0 || int64(low) < 0 {
		return s, false
	}
	return NewShort(s.Coefficient*o.Coefficient, s.Scale+o.Scale)
}

// Round returns s with a scale, a half going away from zero.
func (s Short) Round(scale int) (Short, bool) {
	if scale < 0 || scale > shortDigits {
		return s, false
	}
	more := int32(scale) - s.Scale
	if more >= 0 {
		return s.Mul(Short{shortPowers[more], more})
	}
	unit := shortPowers[-more]
	rounded := Short{(s.magnitude() + unit/2) / unit, int32(scale)}
	if s.Coefficient < 0 {
		return rounded.Neg(), true
	}
	return rounded, true
}

// Fit rounds s for a column of numeric(precision, scale). It leaves an overflow to the function Fit, to report.
func (s Short) Fit(precision, scale int) (Short, bool) {
	s, ok := s.Round(scale)
	return s, ok && s.magnitude() < shortPowers[min(precision, shortDigits)]
}

// aligned gives two numbers the same scale.
func aligned(a, b Short) (_, _ Short, ok bool) {
	ok = true
	if a.Scale < b.Scale {
		a, ok = a.Round(int(b.Scale))
	} else if b.Scale < a.Scale {
		b, ok = b.Round(int(a.Scale))
	}
	return a, b, ok
}

// Compare orders two numbers, whatever their scales.
func (s Short) Compare(o Short) int {
	if a, b, ok := aligned(s, o); ok {
		return cmp.Compare(a.Coefficient, b.Coefficient)
	} else if s.Scale < o.Scale { // the one that has too many digits is further from zero
		return cmp.Compare(s.Coefficient, 0)
	}
	return cmp.Compare(0, o.Coefficient)
}

// Float returns the nearest float64, if s has so few digits that no other such number has the same.
func (s Short) Float() (_ float64, ok bool) {
	const distinctDigits = 15
	return float64(s.Coefficient) / float64(shortPowers[s.Scale]), s.magnitude() < shortPowers[distinctDigits]
}

// Append appends s's text.
func (s Short) Append(buf []byte) []byte {
	if s.Coefficient < 0 {
		buf = append(buf, '-')
	}
	unit := shortPowers[s.Scale]
	buf = strconv.AppendInt(buf, s.magnitude()/unit, 10)
	if s.Scale > 0 {
		point := len(buf)
		buf = strconv.AppendInt(buf, unit+s.magnitude()%unit, 10)
		buf[point] = '.' // in place of the 1 that has kept the leading zeros
	}
	return buf
}
