package builtin

import (
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/decimal"
)

func init() {
	typed("pg_typeof", of(types.Any), types.RegType, func(_ *env, t []*types.Type, _ []value) (value, error) {
		return types.NewInt(int64(t[0].Declared())), nil
	}).onNull().stable()
	for name, counted := range map[string]bool{"num_nulls": true, "num_nonnulls": false} {
		define(name, of(types.Any), types.Int4, func(_ *env, a []value) (value, error) {
			var n int64
			for _, v := range a {
				if v.IsNull() == counted {
					n++
				}
			}
			return int4.put(n)
		}).onNull().variadic()
	}
	pure1("pg_size_pretty", numeric, text, prettySize)
	pure1("pg_size_pretty", int8, text, func(n int64) string { return prettySize(decimal.FromInt(n)) })
	pure1("textlen", text, int4, characters.count)
	try1("int4inc", int4, int4, func(n int64) (int64, error) { return addInts(n, 1) })
	try1("int8inc", int8, int8, func(n int64) (int64, error) { return addInts(n, 1) })
	try1("int8dec", int8, int8, func(n int64) (int64, error) { return addInts(n, -1) })
	defineEnumFunctions()
}

// prettySize gives a number of bytes in the smallest unit in which it is below 10,240.
func prettySize(size number) string {
	below := func(d number, limit int64) bool { return decimal.Compare(decimal.Abs(d), decimal.FromInt(limit)) < 0 }
	if below(size, 10240) {
		return decimal.String(size) + " bytes"
	}
	var pretty string
	for i, unit := range []string{"kB", "MB", "GB", "TB", "PB"} {
		halves, _ := decimal.Quotient(size, decimal.FromInt(512<<(10*i)))
		scaled := decimal.Round(decimal.Mul(halves, decimal.Scaled(5, 1)), 0)
		pretty = decimal.String(scaled) + " " + unit
		if below(scaled, 10240) {
			break
		}
	}
	return pretty
}

func defineEnumFunctions() {
	// labels returns the values of an enum from first to last, where NULL is no bound.
	labels := func(t *types.Type, first, last value) (values []value) {
		for _, label := range t.Labels {
			if v := types.NewInt(label.Rank); (first.IsNull() || label.Rank >= first.Int()) && types.Compare(v, last) <= 0 {
				values = append(values, v)
			}
		}
		return values
	}
	typed("enum_first", of(types.AnyEnum), types.AnyEnum, func(_ *env, t []*types.Type, _ []value) (value, error) {
		return types.NewList(labels(t[0], null, null)).Element(1), nil
	}).onNull().stable()
	typed("enum_last", of(types.AnyEnum), types.AnyEnum, func(_ *env, t []*types.Type, _ []value) (value, error) {
		return types.NewList(labels(t[0], null, null)).Element(int64(len(t[0].Labels))), nil
	}).onNull().stable()
	typed("enum_range", of(types.AnyEnum), types.AnyArray, func(_ *env, t []*types.Type, _ []value) (value, error) {
		return types.NewList(labels(t[0], null, null)), nil
	}).onNull().stable()
	typed("enum_range", of(types.AnyEnum, types.AnyEnum), types.AnyArray, func(_ *env, t []*types.Type, a []value) (value, error) {
		return types.NewList(labels(t[0], a[0], a[1])), nil
	}).onNull().stable()
}
