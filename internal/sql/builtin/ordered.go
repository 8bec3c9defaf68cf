package builtin

import (
	"cmp"
	"math"
	"slices"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file has the aggregates that are called with WITHIN GROUP.

func init() {
	orderedSet("mode", of(types.AnyElement), func(sorted []value, _ float64) (value, error) { return mode(sorted), nil })
	orderedSet("percentile_disc", of(types.Float8, types.AnyElement), func(sorted []value, fraction float64) (value, error) {
		return sorted[max(int(math.Ceil(fraction*float64(len(sorted))))-1, 0)], nil
	})
	orderedSet("percentile_cont", of(types.Float8, types.Float8), interpolating(func(low, high value, part float64) (value, error) {
		return float8.put(low.Float() + float64(part*(high.Float()-low.Float())))
	}))
	orderedSet("percentile_cont", of(types.Float8, types.Interval), interpolating(func(low, high value, part float64) (value, error) {
		gap, err := high.Interval().Sub(low.Interval())
		if err != nil {
			return null, err
		}
		gap, _ = gap.Mul(part) // which is below one
		return interval.result(gap.Add(low.Interval()))
	}))
}

type picker func(sorted []value, fraction float64) (value, error)

func orderedSet(name string, args []*types.Type, pick picker) {
	start := func() Accumulator { return &sortedSet{pick: pick} }
	declare(name, Func{Args: args, Result: args[len(args)-1], Aggregate: start, WithinGroup: true}).grows()
	if len(args) > 1 { // and for several fractions at once
		declare(name, Func{Args: of(types.Float8.Array(), args[1]), Result: cmp.Or(args[1].Array(), types.AnyArray), Aggregate: start, WithinGroup: true}).grows()
	}
}

type sortedSet struct {
	sorted   []value
	fraction value // or an array of them
	pick     picker
}

func (s *sortedSet) Add(_ *env, a []value) error {
	if len(a) > 1 {
		s.fraction = a[0]
	}
	s.sorted = append(s.sorted, a[len(a)-1])
	return nil
}

func (s *sortedSet) Result() (value, error) {
	if len(s.sorted) == 0 {
		return null, nil
	}
	return s.at(s.fraction)
}

func (s *sortedSet) at(fraction value) (_ value, err error) {
	if f := fraction.Float(); !(f >= 0 && f <= 1) {
		return null, sqlerr.New(sqlerr.NumericValueOutOfRange, "percentile value %g is not between 0 and 1", f)
	} else if fraction.Kind() != types.KindList {
		return s.pick(s.sorted, f)
	}
	values := slices.Clone(fraction.List())
	for i := 0; i < len(values) && err == nil; i++ {
		if !values[i].IsNull() {
			values[i], err = s.at(values[i])
		}
	}
	return types.NewList(values), err
}

// mode returns the first value of the first of the longest runs.
func mode(sorted []value) (best value) {
	start := 0
	longest := 0
	for i, v := range sorted {
		if types.Compare(v, sorted[start]) != 0 {
			start = i
		}
		if i-start+1 > longest {
			best = sorted[start]
			longest = i - start + 1
		}
	}
	return best
}

func interpolating(between func(low, high value, part float64) (value, error)) picker {
	return func(sorted []value, fraction float64) (value, error) {
		row, part := math.Modf(float64(fraction * float64(len(sorted)-1)))
		if part == 0 {
			return sorted[int(row)], nil
		}
		return between(sorted[int(row)], sorted[int(row)+1], part)
	}
}
