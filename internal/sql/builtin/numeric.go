package builtin

import (
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/decimal"
)

type (
	number = *decimal.Number
	short  = decimal.Short
)

// orShort gives a function of one or two numbers a way that does not allocate, and that it takes if it can.
func (all aliases) orShort(quick func(a, b short) (short, bool)) aliases {
	return all.with(func(f *Func) {
		general := f.Eval
		f.Eval = func(env *env, args []value) (value, error) {
			a, isShort := shortOf(args[0])
			if b, ok := shortOf(args[len(args)-1]); ok && isShort {
				if result, ok := quick(a, b); ok {
					return types.NewShort(result), nil
				}
			}
			return general(env, args)
		}
	})
}

// shortOf takes an integer or a numeric.
func shortOf(v value) (short, bool) {
	if v.Kind() == types.KindInt {
		return decimal.NewShort(v.Int(), 0)
	}
	return v.Short()
}

func init() {
	pure2("+", numeric, numeric, numeric, decimal.Add).orShort(decimal.Short.Add)
	pure2("-", numeric, numeric, numeric, decimal.Sub).orShort(decimal.Short.Sub)
	pure2("*", numeric, numeric, numeric, decimal.Mul).orShort(decimal.Short.Mul)
	try2("/", numeric, numeric, numeric, decimal.Div)
	try2("% mod", numeric, numeric, numeric, decimal.Mod)
	try2("div", numeric, numeric, numeric, decimal.Quotient)
	try2("^ power pow", numeric, numeric, numeric, decimal.Pow)
	pure1("+", numeric, numeric, func(d number) number { return d })
	pure1("-", numeric, numeric, decimal.Neg).orShort(func(a, _ short) (short, bool) { return a.Neg(), true })
	pure1("@ abs", numeric, numeric, decimal.Abs).orShort(func(a, _ short) (short, bool) { return a.Abs(), true })
	pure1("ceil ceiling", numeric, numeric, decimal.Ceil)
	pure1("floor", numeric, numeric, decimal.Floor)
	pure2("round", numeric, int4, numeric, func(d number, scale int64) number { return decimal.Round(d, int(scale)) }).
		orShort(func(a, scale short) (short, bool) { return a.Round(int(scale.Coefficient)) }).
		withDefaults(types.NewInt(0))
	pure2("trunc", numeric, int4, numeric, func(d number, scale int64) number { return decimal.Trunc(d, int(scale)) }).withDefaults(types.NewInt(0))
	pure1("trim_scale", numeric, numeric, func(d number) number { return decimal.Trunc(d, decimal.MinScale(d)) })
	pure1("sign", numeric, numeric, func(d number) number {
		if decimal.IsNaN(d) {
			return d
		}
		return decimal.FromInt(int64(d.Sign()))
	})
	try1("sqrt", numeric, numeric, decimal.Sqrt)
	try1("exp", numeric, numeric, decimal.Exp)
	try1("ln", numeric, numeric, decimal.Ln)
	try2("log", numeric, numeric, numeric, decimal.Log)
	try1("log log10", numeric, numeric, func(d number) (number, error) { return decimal.Log(decimal.FromInt(10), d) })
	pure2("gcd", numeric, numeric, numeric, decimal.GCD)
	try2("lcm", numeric, numeric, numeric, func(a, b number) (number, error) {
		divisor := decimal.GCD(a, b)
		if divisor.IsZero() {
			return divisor, nil
		}
		cofactor, err := decimal.Quotient(a, divisor)
		if err != nil {
			return nil, err
		}
		return decimal.Round(decimal.Abs(decimal.Mul(cofactor, b)), decimal.Scale(divisor)), nil
	})
	try1("factorial", int8, numeric, factorial)
	for name, scale := range map[string]func(number) int{"scale": decimal.Scale, "min_scale": decimal.MinScale} {
		pure1(name, numeric, raw(types.Int4), func(d number) value {
			if !decimal.IsFinite(d) {
				return null
			}
			return types.NewInt(int64(scale(d)))
		})
	}
	define("width_bucket", of(types.Numeric, types.Numeric, types.Numeric, types.Int4), types.Int4, func(_ *env, a []value) (value, error) {
		return int4.result(widthBucket(a[0].Numeric(), a[1].Numeric(), a[2].Numeric(), a[3].Int()))
	})
}

func factorial(n int64) (number, error) {
	const highest = 32177 // whose factorial is the last to fit a numeric
	if n < 0 {
		return nil, sqlerr.New(sqlerr.NumericValueOutOfRange, "factorial of a negative number is undefined")
	} else if n > highest {
		return nil, sqlerr.New(sqlerr.NumericValueOutOfRange, "value overflows numeric format")
	}
	product := new(decimal.Number)
	product.Coeff.MulRange(1, n)
	return product, nil
}

func widthBucket(x, from, to number, count int64) (int64, error) {
	direction := decimal.Compare(to, from)
	switch {
	case count <= 0 || direction == 0 || decimal.IsNaN(x) || !decimal.IsFinite(from) || !decimal.IsFinite(to):
		return 0, sqlerr.New(sqlerr.InvalidArgumentForWidthBucket, "width_bucket needs a number, two different finite bounds, and a count above zero")
	case decimal.Compare(from, x) == direction:
		return 0, nil
	case decimal.Compare(to, x) != direction:
		return count + 1, nil
	}
	below, err := decimal.Quotient(decimal.Mul(decimal.Sub(x, from), decimal.FromInt(count)), decimal.Sub(to, from))
	if err != nil {
		return 0, err
	}
	n, _ := decimal.Int(below)
	return n + 1, nil
}
