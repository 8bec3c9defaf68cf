// Package decimal is the arithmetic of PostgreSQL's numeric, on apd's representation.
//
// apd rounds to a number of significant digits, and PostgreSQL to a number of digits after the point,
// the scale, which it also shows: 1.50 is not printed as 1.5. So we keep
//
//	value = coefficient / 10^scale,   scale = -Exponent >= 0
//
// and do the exact operations on the coefficients. No function modifies its arguments, and a result may
// be one of them. NaN equals itself and is above everything, infinity included.
package decimal

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"regionfast/internal/sql/sqlerr"
)

// Number is a numeric.
type Number = apd.Decimal

// PostgreSQL's limits on the digits before and after the point.
const (
	MaxWhole = 131072
	MaxScale = 16383
)

// Shared values.
var (
	NaN         = &Number{Form: apd.NaN}
	Infinity    = &Number{Form: apd.Infinite}
	NegInfinity = &Number{Form: apd.Infinite, Negative: true}
	Zero        = FromInt(0)
	One         = FromInt(1)
)

func errOverflow() error {
	return sqlerr.New(sqlerr.NumericValueOutOfRange, "value overflows numeric format")
}

// FromInt returns n with a scale of zero.
func FromInt(n int64) *Number { return apd.New(n, 0) }

// Scaled returns n / 10^scale.
func Scaled(n int64, scale int) *Number { return apd.New(n, int32(-scale)) }

// IsFinite reports whether d is neither NaN nor infinite.
func IsFinite(d *Number) bool { return d.Form == apd.Finite }

// IsNaN reports whether d is NaN.
func IsNaN(d *Number) bool { return d.Form == apd.NaN }

// Scale returns the number of digits that d shows after the point.
func Scale(d *Number) int { return int(-d.Exponent) }

// Magnitude returns the power of ten of d's first digit, or 0 for zero.
func Magnitude(d *Number) int {
	if d.IsZero() {
		return 0
	}
	return int(d.NumDigits()) - 1 - Scale(d)
}

var smallPowers = func() (powers [64]apd.BigInt) {
	powers[0].SetInt64(1)
	for i := 1; i < len(powers); i++ {
		powers[i].Mul(&powers[i-1], apd.NewBigInt(10))
	}
	return powers
}()

func pow10(n int) *apd.BigInt {
	if n < len(smallPowers) {
		return &smallPowers[n]
	}
	return new(apd.BigInt).Exp(apd.NewBigInt(10), apd.NewBigInt(int64(n)), nil)
}

// Normalize brings a number that is not yet shared into our form: no positive exponent, no minus zero.
func Normalize(d *Number) *Number {
	if d.Form != apd.Finite {
		return d
	}
	if d.Exponent > 0 {
		d.Coeff.Mul(&d.Coeff, pow10(int(d.Exponent)))
		d.Exponent = 0
	}
	if d.Negative && d.Coeff.Sign() == 0 {
		d.Negative = false
	}
	return d
}

// Checked returns d, or an error if it has too many digits before the point.
func Checked(d *Number) (*Number, error) {
	if d.Coeff.BitLen() > 3*MaxWhole && Magnitude(d) >= MaxWhole { // a digit takes more than 3 bits
		return nil, errOverflow()
	}
	return d, nil
}

// Parse reads a numeric.
func Parse(text string) (*Number, error) {
	if short, ok := ParseShort(text); ok {
		return short.Number(), nil
	}
	s := strings.Trim(text, " \t\n\r\f\v")
	d := new(Number)
	signed := s != "" && (s[0] == '-' || s[0] == '+')
	if signed {
		d.Negative = s[0] == '-'
		s = s[1:]
	}
	switch {
	case strings.EqualFold(s, "nan") && !signed:
		return NaN, nil
	case strings.EqualFold(s, "inf") || strings.EqualFold(s, "infinity"):
		d.Form = apd.Infinite
		return d, nil
	}
	exponent := 0
	valid := true
	if i := strings.IndexAny(s, "eE"); i >= 0 {
		var err error
		if exponent, err = strconv.Atoi(s[i+1:]); exponent >= math.MaxInt32/2 || exponent <= -math.MaxInt32/2 {
			return nil, errOverflow()
		}
		s = s[:i]
		valid = err == nil
	}
	whole, fraction, _ := strings.Cut(s, ".")
	digits := whole + fraction
	if !valid || digits == "" || strings.ContainsFunc(digits, func(r rune) bool { return r < '0' || r > '9' }) {
		return nil, sqlerr.New(sqlerr.InvalidTextRepresentation, `invalid input syntax for type numeric: "%s"`, text)
	}
	exponent -= len(fraction)
	digits = strings.TrimLeft(digits, "0")
	if digits == "" {
		digits = "0"
		exponent = min(exponent, 0)
	}
	if -exponent > MaxScale || len(digits)+exponent > MaxWhole {
		return nil, errOverflow()
	}
	d.Coeff.SetString(digits, 10)
	d.Exponent = int32(exponent)
	return Normalize(d), nil
}

// Append appends d's text, which never has an exponent.
func Append(buf []byte, d *Number) []byte { return d.Append(buf, 'f') }

// String returns d's text.
func String(d *Number) string { return string(Append(nil, d)) }

// Int returns d rounded to an integer, or false if an int64 cannot hold that.
func Int(d *Number) (int64, bool) {
	if !IsFinite(d) {
		return 0, false
	}
	var n apd.BigInt
	signedAt(&n, Round(d, 0), 0)
	return n.Int64(), n.IsInt64()
}

// Float returns the nearest float64, which may be infinite.
func Float(d *Number) float64 {
	f, _ := strconv.ParseFloat(d.Text('e'), 64)
	return f
}

// signedAt sets n to d * 10^scale. The scale is at least d's.
func signedAt(n *apd.BigInt, d *Number, scale int) {
	n.Mul(&d.Coeff, pow10(scale-Scale(d)))
	if d.Negative {
		n.Neg(n)
	}
}

// Compare orders two numbers, whatever their scales.
func Compare(a, b *Number) int {
	if IsNaN(a) || IsNaN(b) {
		return cmp.Compare(a.Form, b.Form) // apd numbers its forms from finite to NaN
	}
	const longBits = 1024
	if !IsFinite(a) || !IsFinite(b) || max(a.Coeff.BitLen(), b.Coeff.BitLen()) < longBits || a.Sign() != b.Sign() {
		return a.Cmp(b)
	}
	// apd would first count the digits, which takes milliseconds for the longest numbers.
	scale := max(Scale(a), Scale(b))
	var x, y apd.BigInt
	x.Mul(&a.Coeff, pow10(scale-Scale(a)))
	y.Mul(&b.Coeff, pow10(scale-Scale(b)))
	return a.Sign() * x.Cmp(&y)
}

// Neg returns -d.
func Neg(d *Number) *Number {
	if IsNaN(d) {
		return d
	}
	return new(Number).Neg(d)
}

// Abs returns |d|.
func Abs(d *Number) *Number { return new(Number).Abs(d) }

// viaFloat does an operation in which an infinity or a NaN takes part, where only the signs matter.
func viaFloat(a, b *Number, op func(x, y float64) float64) *Number {
	standIn := func(d *Number) float64 {
		if IsFinite(d) {
			return float64(d.Sign())
		}
		return Float(d)
	}
	return special(op(standIn(a), standIn(b)))
}

// special converts a NaN, an infinity or a whole number.
func special(f float64) *Number {
	switch {
	case math.IsNaN(f):
		return NaN
	case math.IsInf(f, 1):
		return Infinity
	case math.IsInf(f, -1):
		return NegInfinity
	}
	return FromInt(int64(f))
}

// Add returns a+b, which may need to be Checked.
func Add(a, b *Number) *Number {
	if !IsFinite(a) || !IsFinite(b) {
		return viaFloat(a, b, func(x, y float64) float64 { return x + y })
	}
	scale := max(Scale(a), Scale(b))
	var x, y apd.BigInt
	signedAt(&x, a, scale)
	signedAt(&y, b, scale)
	x.Add(&x, &y)
	sum := &Number{Negative: x.Sign() < 0, Exponent: int32(-scale)}
	sum.Coeff.Abs(&x)
	return sum
}

// Sub returns a-b, which may need to be Checked.
func Sub(a, b *Number) *Number { return Add(a, Neg(b)) }

// Mul returns a*b, which may need to be Checked.
func Mul(a, b *Number) *Number {
	product := MulExactly(a, b)
	if !IsFinite(product) {
		return product
	}
	return Round(product, min(Scale(product), MaxScale))
}

// MulExactly is Mul for a step on the way to a result. It may give more digits than a value can have.
func MulExactly(a, b *Number) *Number {
	if !IsFinite(a) || !IsFinite(b) {
		return viaFloat(a, b, func(x, y float64) float64 { return x * y })
	}
	product := &Number{Negative: a.Negative != b.Negative, Exponent: a.Exponent + b.Exponent}
	product.Coeff.Mul(&a.Coeff, &b.Coeff)
	return Normalize(product)
}

// Div returns a/b with at least 16 significant digits, and no fewer after the point than either has.
func Div(a, b *Number) (*Number, error) {
	// PostgreSQL estimates the quotient's size from the first digits in base 10,000, and the scale shows it.
	weightA, firstA := leadingGroup(a)
	weightB, firstB := leadingGroup(b)
	weight := weightA - weightB
	if firstA <= firstB {
		weight--
	}
	return divide(a, b, resultScale(4*weight, a, b), true)
}

// Quotient returns a/b cut to a whole number.
func Quotient(a, b *Number) (*Number, error) { return divide(a, b, 0, false) }

// resultScale is the scale of an inexact result whose first digit has about the given power of ten.
func resultScale(magnitude int, inputs ...*Number) int {
	const significant, maxScale = 16, 1000
	scale := max(significant-magnitude, 0)
	for _, d := range inputs {
		scale = max(scale, Scale(d))
	}
	return min(scale, maxScale)
}

// leadingGroup returns the power and the value of d's first digit in base 10,000.
func leadingGroup(d *Number) (weight int, digit int64) {
	weight = Magnitude(d) >> 2
	var n apd.BigInt
	if shift := Scale(d) + 4*weight; shift >= 0 {
		n.Quo(&d.Coeff, pow10(shift))
	} else {
		n.Mul(&d.Coeff, pow10(-shift))
	}
	return weight, n.Int64()
}

func divide(a, b *Number, scale int, round bool) (*Number, error) {
	switch {
	case b.IsZero() && !IsNaN(a):
		return nil, sqlerr.New(sqlerr.DivisionByZero, "division by zero")
	case !IsFinite(a) || !IsFinite(b):
		return viaFloat(a, b, func(x, y float64) float64 { return x / y }), nil
	}
	var x, y apd.BigInt
	shift := scale + Scale(b) - Scale(a)
	x.Mul(&a.Coeff, pow10(max(shift, 0)))
	y.Mul(&b.Coeff, pow10(max(-shift, 0)))
	q := &Number{Negative: a.Negative != b.Negative, Exponent: int32(-scale)}
	quotient(&q.Coeff, &x, &y, round)
	return Checked(Normalize(q))
}

// quotient sets q to x/y, for x >= 0 and y > 0. Rounding takes a half up.
func quotient(q, x, y *apd.BigInt, round bool) {
	var rest apd.BigInt
	q.QuoRem(x, y, &rest)
	if round && rest.Add(&rest, &rest).Cmp(y) >= 0 {
		q.Add(q, pow10(0))
	}
}

// Mod returns what Quotient leaves, with a's sign.
func Mod(a, b *Number) (*Number, error) {
	q, err := Quotient(a, b)
	switch {
	case err != nil:
		return nil, err
	case !IsFinite(q):
		return NaN, nil
	case !IsFinite(b):
		return a, nil
	}
	return Sub(a, Mul(q, b)), nil
}

// GCD returns the highest number of which both are whole multiples.
func GCD(a, b *Number) *Number {
	if !IsFinite(a) || !IsFinite(b) {
		return NaN
	}
	scale := max(Scale(a), Scale(b))
	divisor := &Number{Exponent: int32(-scale)}
	divisor.Coeff.GCD(nil, nil, &Round(a, scale).Coeff, &Round(b, scale).Coeff)
	return divisor
}

// Round returns d with the given scale, a half going away from zero. A negative scale rounds to tens,
// hundreds and so on.
func Round(d *Number, scale int) *Number { return rescale(d, scale, true) }

// Trunc is Round towards zero.
func Trunc(d *Number, scale int) *Number { return rescale(d, scale, false) }

func rescale(d *Number, scale int, round bool) *Number {
	scale = min(max(scale, -MaxWhole-1), MaxScale)
	if !IsFinite(d) || scale == Scale(d) {
		return d
	}
	r := &Number{Negative: d.Negative, Exponent: int32(-scale)}
	if scale > Scale(d) {
		r.Coeff.Mul(&d.Coeff, pow10(scale-Scale(d)))
	} else {
		quotient(&r.Coeff, &d.Coeff, pow10(Scale(d)-scale), round)
	}
	return Normalize(r)
}

// Floor returns the highest whole number that is not above d.
func Floor(d *Number) *Number {
	whole := Trunc(d, 0)
	if Compare(whole, d) > 0 {
		return Sub(whole, One)
	}
	return whole
}

// Ceil returns the lowest whole number that is not below d.
func Ceil(d *Number) *Number { return Neg(Floor(Neg(d))) }

// Digits returns d's digits without the zeros at either end: none for zero.
func Digits(d *Number) string { return strings.TrimRight(d.Coeff.String(), "0") }

// MinScale returns the lowest scale that loses nothing of d.
func MinScale(d *Number) int { return max(len(Digits(d))-1-Magnitude(d), 0) }

// Fit rounds d for a column of numeric(precision, scale).
func Fit(d *Number, precision, scale int) (*Number, error) {
	d = Round(d, scale)
	if IsNaN(d) || d.IsZero() || IsFinite(d) && Magnitude(d) < precision-scale {
		return d, nil
	}
	limit := "must round to an absolute value less than 10^" + strconv.Itoa(precision-scale)
	if !IsFinite(d) {
		limit = "cannot hold an infinite value"
	} else if precision == scale {
		limit = "must round to an absolute value less than 1"
	}
	return nil, sqlerr.New(sqlerr.NumericValueOutOfRange, "numeric field overflow").
		WithDetail("A field with precision %d, scale %d %s.", precision, scale, limit)
}
