package builtin

import (
	"slices"

	"regionfast/internal/sql/types"
)

func aggregate(names string, args []*types.Type, result *types.Type, start func() Accumulator) aliases {
	return declare(names, Func{Args: args, Result: result, Aggregate: start})
}

func init() {
	aggregate("count", nil, types.Int8, func() Accumulator { return new(counter) }).combines()
	aggregate("count", of(types.Any), types.Int8, func() Accumulator { return new(counter) }).combines()
	for _, t := range of(types.Int2, types.Int4, types.Int8, types.Oid, types.Numeric, types.Float4, types.Float8, types.Text, types.Bpchar,
		types.Date, types.Time, types.Timestamp, types.Timestamptz, types.Interval, types.Inet, types.Xid8, types.AnyEnum,
		types.AnyArray) {
		fold("min", t, extreme(-1)).comparing().picks().combines()
		fold("max", t, extreme(1)).comparing().picks().combines()
	}
	for _, t := range integers {
		fold("bit_and", t.Type, bitwise(func(a, b int64) int64 { return a & b })).combines()
		fold("bit_or", t.Type, bitwise(func(a, b int64) int64 { return a | b })).combines()
		fold("bit_xor", t.Type, bitwise(func(a, b int64) int64 { return a ^ b })).combines()
	}
	fold("bool_and every", types.Bool, extreme(-1)).combines()
	fold("bool_or", types.Bool, extreme(1)).combines()
	for _, t := range of(types.Text, types.Bytea) {
		aggregate("string_agg", of(t, t), t, func() Accumulator { return new(joiner) }).onNull().grows()
	}
	aggregate("array_agg", of(types.AnyNonArray), types.AnyArray, func() Accumulator { return new(collector) }).onNull().grows()
	aggregate("array_agg", of(types.AnyArray), types.AnyArray, func() Accumulator { return new(collector) }).
		with(func(f *Func) { f.Bind = func(*Func) error { return types.ErrDimensions() } })
}

type counter struct{ n int64 }

func (c *counter) Add(*env, []value) error { c.n++; return nil }
func (c *counter) Result() (value, error)  { return types.NewInt(c.n), nil }

func (c *counter) Merge(count, _ int64, _ number) error { c.n += count; return nil }

func (c *counter) Combine(later Accumulator) error { return c.Merge(later.(*counter).n, 0, nil) }

// fold declares an aggregate that starts from the first value, and combines each later one with it.
func fold(names string, t *types.Type, combine func(sofar, next value) (value, error)) aliases {
	return aggregate(names, of(t), t, func() Accumulator { return &folder{combine: combine} })
}

type folder struct {
	sofar   value
	combine func(sofar, next value) (value, error)
}

func (f *folder) Add(_ *env, a []value) (err error) {
	if f.sofar.IsNull() {
		f.sofar = a[0]
	} else {
		f.sofar, err = f.combine(f.sofar, a[0])
	}
	return err
}

func (f *folder) Result() (value, error) { return f.sofar, nil }

func (f *folder) Combine(later Accumulator) error {
	if other := later.(*folder).sofar; !other.IsNull() {
		return f.Add(nil, []value{other})
	}
	return nil
}

// extreme keeps the value that lies further in a direction. Of 1.0 and 1.00 it keeps the later, as
// PostgreSQL does.
func extreme(direction int) func(sofar, next value) (value, error) {
	return func(sofar, next value) (value, error) {
		if order := types.Compare(sofar, next); order == direction || order == 0 && next.Kind() == types.KindPadded {
			return sofar, nil
		}
		return next, nil
	}
}

func bitwise(op func(a, b int64) int64) func(sofar, next value) (value, error) {
	return func(sofar, next value) (value, error) { return types.NewInt(op(sofar.Int(), next.Int())), nil }
}

// joiner is string_agg.
type joiner struct {
	joined  builder
	started bool
}

func (j *joiner) Add(_ *env, a []value) error {
	if a[0].IsNull() {
		return nil
	}
	if j.started {
		j.joined.add(a[1].Str())
	}
	j.started = true
	j.joined.add(a[0].Str())
	return j.joined.err
}

func (j *joiner) Result() (value, error) {
	if !j.started {
		return null, nil
	}
	return text.result(j.joined.finish())
}

// collector is array_agg.
type collector struct {
	elements []value
	size     int
}

func (c *collector) Add(_ *env, a []value) error {
	c.elements, c.size = append(c.elements, a[0]), c.size+a[0].Size()
	return checkSize(c.size)
}

func (c *collector) Result() (value, error) {
	if c.elements == nil {
		return null, nil
	}
	return types.NewList(slices.Clip(c.elements)), nil
}
