package builtin

import (
	"cmp"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/decimal"
)

func isInf(f float64) bool { return math.IsInf(f, 0) }

// floatResult is for functions that check their own result.
var floatResult = raw(types.Float8)

func init() {
	floats := []sqlType[float64]{{types.Float4, float8.get, float8.put}, float8}
	for i, left := range floats {
		for j, right := range floats {
			defineFloatArithmetic(left, right, floats[max(i, j)].Type)
		}
		pure1("+", left, left, func(f float64) float64 { return f })
		pure1("-", left, left, func(f float64) float64 { return -f })
		pure1("@ abs", left, left, math.Abs)
	}
	pure1("ceil ceiling", float8, float8, math.Ceil)
	pure1("floor", float8, float8, math.Floor)
	pure1("round", float8, float8, math.RoundToEven)
	pure1("trunc", float8, float8, math.Trunc)
	pure1("||/ cbrt", float8, float8, libm["cbrt"])
	for name := range strings.FieldsSeq("sin cos tan cot asin acos atan sinh cosh tanh asinh acosh atanh") {
		f := libm[name]
		try1(name, float8, float8, func(x float64) (float64, error) {
			if y := f(x); !math.IsNaN(y) || math.IsNaN(x) {
				return y, nil
			}
			return 0, sqlerr.New(sqlerr.NumericValueOutOfRange, "input is out of range")
		})
	}
	pure2("atan2", float8, float8, float8, libmAtan2)
	pure1("sign", float8, float8, func(x float64) float64 {
		if math.IsNaN(x) {
			return 0
		}
		return float64(cmp.Compare(x, 0))
	})
	try1("degrees", float8, floatResult, func(x float64) (value, error) { return types.Float8.CheckFloat(x/(math.Pi/180), isInf(x), x == 0) })
	try1("radians", float8, floatResult, func(x float64) (value, error) { return types.Float8.CheckFloat(x*(math.Pi/180), isInf(x), x == 0) })
	try1("exp", float8, floatResult, func(x float64) (value, error) { return types.Float8.CheckFloat(libm["exp"](x), isInf(x), isInf(x)) })
	try1("|/ sqrt", float8, float8, func(x float64) (float64, error) {
		if x < 0 {
			return 0, sqlerr.New(sqlerr.InvalidArgumentForPower, "cannot take square root of a negative number")
		}
		return math.Sqrt(x), nil
	})
	try1("ln", float8, float8, logarithm(libm["log"]))
	try1("log log10", float8, float8, logarithm(libm["log10"]))
	try2("^ power pow", float8, float8, floatResult, powFloats)
	define("width_bucket", of(types.Float8, types.Float8, types.Float8, types.Int4), types.Int4, func(_ *env, a []value) (value, error) {
		return int4.result(widthBucket(floatNumber(a[0].Float()), floatNumber(a[1].Float()), floatNumber(a[2].Float()), a[3].Int()))
	})
	define("pi", nil, types.Float8, func(*env, []value) (value, error) { return types.NewFloat(math.Pi), nil })
	define("random", nil, types.Float8, func(*env, []value) (value, error) { return types.NewFloat(rand.Float64()), nil }).volatile()
}

func defineFloatArithmetic(left, right sqlType[float64], t *types.Type) {
	try2("+", left, right, raw(t), func(a, b float64) (value, error) { return t.CheckFloat(a+b, isInf(a) || isInf(b), true) })
	try2("-", left, right, raw(t), func(a, b float64) (value, error) { return t.CheckFloat(a-b, isInf(a) || isInf(b), true) })
	try2("*", left, right, raw(t), func(a, b float64) (value, error) { return t.CheckFloat(a*b, isInf(a) || isInf(b), a == 0 || b == 0) })
	try2("/", left, right, raw(t), func(a, b float64) (value, error) {
		if b == 0 && !math.IsNaN(a) {
			return null, errDivisionByZero()
		}
		return t.CheckFloat(a/b, isInf(a), a == 0 || isInf(b))
	})
}

// floatNumber returns the shortest numeric that reads back as f.
func floatNumber(f float64) number {
	d, _ := decimal.Parse(strconv.FormatFloat(f, 'e', -1, 64)) // numeric holds every float
	return d
}

func logarithm(log func(float64) float64) func(float64) (float64, error) {
	return func(x float64) (float64, error) {
		switch {
		case x == 0:
			return 0, sqlerr.New(sqlerr.InvalidArgumentForLogarithm, "cannot take logarithm of zero")
		case x < 0:
			return 0, sqlerr.New(sqlerr.InvalidArgumentForLogarithm, "cannot take logarithm of a negative number")
		}
		return log(x), nil
	}
}

func powFloats(x, y float64) (value, error) {
	switch {
	case x == 0 && y < 0:
		return null, sqlerr.New(sqlerr.InvalidArgumentForPower, "zero raised to a negative power is undefined")
	case x < 0 && y != math.Trunc(y) && !math.IsNaN(y):
		return null, sqlerr.New(sqlerr.InvalidArgumentForPower, "a negative number raised to a non-integer power yields a complex result")
	}
	infinite := isInf(x) || isInf(y)
	return types.Float8.CheckFloat(libmPow(x, y), infinite, infinite || x == 0)
}
