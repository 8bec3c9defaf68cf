package builtin

import (
	"strings"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/datetime"
	"regionfast/internal/sql/types/decimal"
)

// This file is the shorthand in which the rest of the package declares things. A plain Go function
// becomes a strict, immutable SQL one by naming its types:
//
//	pure2("starts_with ^@", text, text, boolean, strings.HasPrefix)
//
// One that needs the session or sees NULLs is written out, with define.

type (
	value = types.Value
	env   = types.Env
)

var null = types.Null

// sqlType ties a SQL type to the Go type in which functions take it. Its put checks the type's limits.
type sqlType[T any] struct {
	*types.Type
	get func(value) T
	put func(T) (value, error)
}

// result converts what a function that may fail has returned.
func (t sqlType[T]) result(v T, err error) (value, error) {
	if err != nil {
		return null, err
	}
	return t.put(v)
}

func always[T any](put func(T) value) func(T) (value, error) {
	return func(v T) (value, error) { return put(v), nil }
}

func integerType(t *types.Type) sqlType[int64] { return sqlType[int64]{t, value.Int, t.CheckInt} }
func countType(t *types.Type) sqlType[int64] {
	return sqlType[int64]{t, value.Int, always(types.NewInt)}
}

func stringType(t *types.Type, wrap func(string) value) sqlType[string] {
	return sqlType[string]{t, value.Str, func(s string) (value, error) { return wrap(s), checkSize(len(s)) }}
}

func listType(t *types.Type) sqlType[[]value] {
	return sqlType[[]value]{t, value.List, func(list []value) (value, error) {
		v := types.NewList(list)
		return v, checkSize(v.Size())
	}}
}

// raw leaves values as they are.
func raw(t *types.Type) sqlType[value] {
	same := func(v value) value { return v }
	return sqlType[value]{t, same, always(same)}
}

var (
	boolean     = sqlType[bool]{types.Bool, value.Bool, always(types.NewBool)}
	int2        = integerType(types.Int2)
	int4        = integerType(types.Int4)
	int8        = integerType(types.Int8)
	float8      = sqlType[float64]{types.Float8, value.Float, always(types.NewFloat)}
	text        = stringType(types.Text, types.NewString)
	bytea       = stringType(types.Bytea, types.NewString)
	date        = countType(types.Date)
	clock       = countType(types.Time)
	timestamp   = countType(types.Timestamp)
	timestamptz = countType(types.Timestamptz)
	interval    = sqlType[datetime.Interval]{types.Interval, value.Interval, always(types.NewInterval)}
	textArray   = listType(types.Text.Array())
	numeric     = sqlType[*decimal.Number]{types.Numeric, value.Numeric, func(d *decimal.Number) (value, error) {
		_, err := decimal.Checked(d)
		return types.NewNumeric(d), err
	}}
)

// checkSize refuses a value that is too large. A function whose result can be many times the size of its
// arguments calls it before allocating.
func checkSize(bytes int) error {
	if bytes > types.MaxValueBytes {
		return types.ErrTooLarge()
	}
	return nil
}

func invalid(format string, args ...any) error {
	return sqlerr.New(sqlerr.InvalidParameterValue, format, args...)
}

// aliases are the declarations of one function under its several names.
type aliases []*Func

// declare registers f under each of the names, which spaces separate.
func declare(names string, f Func) (all aliases) {
	f.SelfContained = true
	for f.Name = range strings.FieldsSeq(names) {
		alias := f
		declared[f.Name] = append(declared[f.Name], &alias)
		all = append(all, &alias)
	}
	return all
}

func (all aliases) with(edit func(*Func)) aliases {
	for _, f := range all {
		edit(f)
	}
	return all
}

func (all aliases) stable() aliases   { return all.with(func(f *Func) { f.Volatility = Stable }) }
func (all aliases) volatile() aliases { return all.with(func(f *Func) { f.Volatility = Volatile }) }
func (all aliases) onNull() aliases   { return all.with(func(f *Func) { f.CalledOnNull = true }) }
func (all aliases) variadic() aliases { return all.with(func(f *Func) { f.Variadic = true }) }
func (all aliases) grows() aliases    { return all.with(func(f *Func) { f.Grows = true }) }
func (all aliases) combines() aliases { return all.with(func(f *Func) { f.Combines = true }) }
func (all aliases) picks() aliases    { return all.with(func(f *Func) { f.Picks = true }) }

// needs is for a function that can allocate far more than its arguments take. It reserves an estimate of that first,
// so that many sessions cannot allocate it all at once. It must come before withDefaults.
func (all aliases) needs(estimate func(a []value) int) aliases {
	reserve := func(env *env, a []value) error { return env.Reserve(min(estimate(a), 2*types.MaxValueBytes)) }
	return all.with(func(f *Func) {
		if eval := f.Eval; eval != nil {
			f.Eval = func(env *env, a []value) (value, error) {
				if err := reserve(env, a); err != nil {
					return null, err
				}
				return eval(env, a)
			}
		}
		if rows := f.Rows; rows != nil {
			f.Rows = func(env *env, a []value) (Next, error) {
				if err := reserve(env, a); err != nil {
					return nil, err
				}
				return rows(env, a)
			}
		}
	})
}

// ifAllowed returns the size of a result, or zero if the function will refuse to make one so large.
func ifAllowed(bytes int) int {
	if bytes > types.MaxValueBytes {
		return 0
	}
	return bytes
}

// comparing is for a polymorphic function that compares values of its first argument's type.
func (all aliases) comparing() aliases {
	return all.with(func(f *Func) {
		f.Bind = func(f *Func) error {
			if !f.Args[0].Comparable() {
				return sqlerr.New(sqlerr.UndefinedFunction, "could not identify a comparison function for type %s", f.Args[0].Plain())
			}
			return nil
		}
	})
}

// of lists the types of arguments.
func of(args ...*types.Type) []*types.Type { return args }

func define(names string, args []*types.Type, result *types.Type, eval Scalar) aliases {
	return declare(names, Func{Args: args, Result: result, Eval: eval})
}

// typed is define for a function that must know the types with which it was called.
func typed(names string, args []*types.Type, result *types.Type, eval func(*env, []*types.Type, []value) (value, error)) aliases {
	return declare(names, Func{Args: args, Result: result, Bind: func(f *Func) error {
		f.Eval = func(env *env, a []value) (value, error) { return eval(env, f.Args, a) }
		return nil
	}})
}

// withDefaults also declares each function without its last arguments, which then take these values.
func (all aliases) withDefaults(defaults ...value) aliases {
	return all.with(func(f *Func) {
		for i := range defaults {
			short := *f
			rest := defaults[i:]
			short.Args = f.Args[:len(f.Args)-len(rest)]
			if f.Rows != nil {
				short.Rows = func(env *env, a []value) (Next, error) { return f.Rows(env, append(a[:len(a):len(a)], rest...)) }
			} else {
				short.Eval = func(env *env, a []value) (value, error) { return f.Eval(env, append(a[:len(a):len(a)], rest...)) }
			}
			Register(short)
		}
	})
}

func pure1[A, R any](names string, a sqlType[A], r sqlType[R], f func(A) R) aliases {
	return define(names, of(a.Type), r.Type, func(_ *env, v []value) (value, error) { return r.put(f(a.get(v[0]))) })
}

func pure2[A, B, R any](names string, a sqlType[A], b sqlType[B], r sqlType[R], f func(A, B) R) aliases {
	return define(names, of(a.Type, b.Type), r.Type, func(_ *env, v []value) (value, error) {
		return r.put(f(a.get(v[0]), b.get(v[1])))
	})
}

func try1[A, R any](names string, a sqlType[A], r sqlType[R], f func(A) (R, error)) aliases {
	return define(names, of(a.Type), r.Type, func(_ *env, v []value) (value, error) { return r.result(f(a.get(v[0]))) })
}

func try2[A, B, R any](names string, a sqlType[A], b sqlType[B], r sqlType[R], f func(A, B) (R, error)) aliases {
	return define(names, of(a.Type, b.Type), r.Type, func(_ *env, v []value) (value, error) {
		return r.result(f(a.get(v[0]), b.get(v[1])))
	})
}

func try3[A, B, C, R any](names string, a sqlType[A], b sqlType[B], c sqlType[C], r sqlType[R], f func(A, B, C) (R, error)) aliases {
	return define(names, of(a.Type, b.Type, c.Type), r.Type, func(_ *env, v []value) (value, error) {
		return r.result(f(a.get(v[0]), b.get(v[1]), c.get(v[2])))
	})
}

// commuted also declares an operator with its operands the other way round.
func (all aliases) commuted() aliases {
	return all.with(func(f *Func) {
		other := *f
		other.Args = of(f.Args[1], f.Args[0])
		other.Eval = func(env *env, a []value) (value, error) { return f.Eval(env, []value{a[1], a[0]}) }
		Register(other)
	})
}
