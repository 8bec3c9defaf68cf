package decimal

import (
	"math"

	"github.com/cockroachdb/apd/v3"

	"regionfast/internal/sql/sqlerr"
)

// The functions here choose PostgreSQL's scale, have apd compute some digits more, and round.

const (
	guardDigits = 12
	// maxDigits bounds the digits of an inexact result, and so the time that it takes. A longer one is
	// an overflow here, though PostgreSQL would compute it.
	maxDigits = 2000
	// maxExp is the size of x from which exp(x) overflows, or is zero.
	maxExp = 6000
)

// approximate runs apd's operations with enough digits for a result of that magnitude and scale.
func approximate(magnitude, scale int, compute func(c *apd.ErrDecimal, result *Number)) (*Number, error) {
	digits := max(magnitude+scale, 0) + guardDigits
	if digits > maxDigits {
		return nil, errOverflow()
	}
	c := apd.MakeErrDecimal(apd.BaseContext.WithPrecision(uint32(digits)))
	result := new(Number)
	compute(&c, result)
	if c.Err() != nil {
		return nil, errOverflow()
	}
	return Round(Normalize(result), scale), nil
}

// Sqrt returns the square root.
func Sqrt(d *Number) (*Number, error) {
	weight, _ := leadingGroup(d)
	return SqrtAt(d, resultScale(2*weight+1, d))
}

// SqrtAt returns the square root with a given scale.
func SqrtAt(d *Number, scale int) (*Number, error) {
	if d.Negative {
		return nil, sqlerr.New(sqlerr.InvalidArgumentForPower, "cannot take square root of a negative number")
	}
	if !IsFinite(d) {
		return d, nil
	}
	working := max(scale+1, Scale(d))
	root := &Number{Exponent: int32(-working)}
	root.Coeff.Sqrt(root.Coeff.Mul(&d.Coeff, pow10(2*working-Scale(d))))
	return Round(root, scale), nil
}

// Exp returns e to the power d.
func Exp(d *Number) (*Number, error) {
	x := Float(d)
	if !IsFinite(d) {
		return special(math.Exp(x)), nil
	}
	if x >= maxExp {
		return nil, errOverflow()
	}
	magnitude := int(max(x, -maxExp) * math.Log10E)
	scale := resultScale(magnitude, d)
	if x <= -maxExp {
		return Round(Zero, scale), nil
	}
	return approximate(magnitude, scale, func(c *apd.ErrDecimal, result *Number) { exp(c, result, d) })
}

// exp is apd's Exp, which takes an x that is too small for a float64 to be zero. The series is short for such an x.
func exp(c *apd.ErrDecimal, result, x *Number) {
	const tiny = -300
	if Magnitude(x) > tiny {
		c.Exp(result, x)
		return
	}
	result.Set(One)
	term := new(Number).Set(One)
	for n := int64(1); n <= maxDigits/-tiny+1; n++ {
		c.Quo(term, c.Mul(term, term, x), FromInt(n))
		c.Add(result, result, term)
	}
}

// roughLn returns ln|d| to about a float's precision, for a finite d of any size but zero.
func roughLn(d *Number) float64 {
	d = Abs(d)
	if Magnitude(d) == 0 || Magnitude(d) == -1 {
		return math.Log1p(Float(Sub(d, One)))
	}
	magnitude := Magnitude(d)
	d.Exponent -= int32(magnitude)
	return math.Log(Float(d)) + float64(float64(magnitude)*math.Ln10)
}

// roughLnOfPower returns exponent * ln|base| to about a float's precision, even if neither factor fits a float.
func roughLnOfPower(base, exponent *Number) float64 {
	if offset := Sub(Abs(base), One); Magnitude(offset) < -20 { // ln(1 + x) is then x, to 20 digits
		return Float(Mul(offset, exponent))
	}
	return roughLn(base) * Float(exponent)
}

// lnMagnitude estimates the power of ten of the first digit of ln(d).
func lnMagnitude(d *Number) int {
	if offset := Sub(d, One); Compare(Abs(offset), Scaled(1, 1)) <= 0 {
		return Magnitude(offset)
	}
	return int(math.Log10(math.Abs(roughLn(d))))
}

func checkLogarithm(d *Number) error {
	switch {
	case d.IsZero():
		return sqlerr.New(sqlerr.InvalidArgumentForLogarithm, "cannot take logarithm of zero")
	case d.Negative:
		return sqlerr.New(sqlerr.InvalidArgumentForLogarithm, "cannot take logarithm of a negative number")
	}
	return nil
}

// Ln returns the natural logarithm.
func Ln(d *Number) (*Number, error) {
	if err := checkLogarithm(d); err != nil || !IsFinite(d) {
		return d, err
	}
	magnitude := lnMagnitude(d)
	return approximate(magnitude, resultScale(magnitude, d), func(c *apd.ErrDecimal, result *Number) { c.Ln(result, d) })
}

// Log returns the logarithm of d to a base.
func Log(base, d *Number) (*Number, error) {
	if IsNaN(base) || IsNaN(d) {
		return NaN, nil
	}
	for _, x := range []*Number{base, d} {
		if err := checkLogarithm(x); err != nil {
			return nil, err
		}
	}
	if !IsFinite(base) || !IsFinite(d) {
		return viaFloat(d, base, func(x, y float64) float64 { return x / y }), nil
	}
	if Compare(base, One) == 0 {
		return nil, sqlerr.New(sqlerr.DivisionByZero, "division by zero")
	}
	magnitude := lnMagnitude(d) - lnMagnitude(base)
	return approximate(magnitude, resultScale(magnitude, base, d), func(c *apd.ErrDecimal, result *Number) {
		c.Quo(result, c.Ln(new(Number), d), c.Ln(new(Number), base))
	})
}

// Pow returns base to the power exponent.
func Pow(base, exponent *Number) (*Number, error) {
	whole := Compare(Trunc(exponent, 0), exponent) == 0
	switch {
	case base.IsZero() && exponent.Negative:
		return nil, sqlerr.New(sqlerr.InvalidArgumentForPower, "zero raised to a negative power is undefined")
	case base.Negative && !whole:
		return nil, sqlerr.New(sqlerr.InvalidArgumentForPower, "a negative number raised to a non-integer power yields a complex result")
	case !IsFinite(base) || !IsFinite(exponent):
		return specialPow(base, exponent), nil
	}
	n, small := Int(exponent)
	small = small && whole && n == int64(int32(n))
	switch {
	case exponent.IsZero():
		return Round(One, resultScale(0, base)), nil
	case base.IsZero() && small:
		return Round(Zero, resultScale(0, base)), nil
	case base.IsZero():
		return Round(Zero, resultScale(0)), nil
	}
	ln := 0.0
	if Compare(Abs(base), One) != 0 {
		ln = min(max(roughLnOfPower(base, exponent), -maxExp), 4*MaxWhole)
	}
	magnitude := int(ln * math.Log10E)
	scale := resultScale(magnitude, base, exponent)
	if small {
		scale = resultScale(0, base)
	}
	switch {
	case magnitude < -scale-1:
		return Round(Zero, scale), nil
	case small && max(n, -n)*(base.NumDigits()+int64(Scale(base))) <= 2*MaxWhole:
		return exactPow(base, n, scale)
	case ln >= maxExp:
		return nil, errOverflow()
	}
	result, err := approximate(magnitude, scale, func(c *apd.ErrDecimal, result *Number) {
		exp(c, result, c.Mul(new(Number), c.Ln(new(Number), Abs(base)), exponent))
	})
	if err == nil && base.Negative && Trunc(exponent, 0).Coeff.Bit(0) == 1 {
		result = Neg(result)
	}
	return result, err
}

// specialPow is Pow where an operand is infinite or NaN. A finite operand is replaced by a small one that gives the
// same result, because its nearest float may be 0, or 1, or even, when it is not.
func specialPow(base, exponent *Number) *Number {
	x := Float(base)
	if IsFinite(base) {
		x = float64(base.Sign()) * math.Exp2(float64(Compare(Abs(base), One)))
	}
	y := Float(exponent)
	if IsFinite(exponent) {
		y = float64(exponent.Sign()) * float64(2-Trunc(exponent, 0).Coeff.Bit(0))
	}
	return special(math.Pow(x, y))
}

func exactPow(base *Number, n int64, scale int) (*Number, error) {
	times := max(n, -n)
	power := &Number{Negative: base.Negative && times%2 == 1, Exponent: base.Exponent * int32(times)}
	power.Coeff.Exp(&base.Coeff, apd.NewBigInt(times), nil)
	if n < 0 {
		return divide(One, power, scale, true)
	}
	return Checked(Round(power, scale))
}
