package builtin

import (
	"math"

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
}

type sortedSet struct {
	sorted   []value
	fraction float64
	pick     picker
}

func (s *sortedSet) Add(_ *env, a []value) error {
	if len(a) > 1 {
		if s.fraction = a[0].Float(); !(s.fraction >= 0 && s.fraction <= 1) {
			return sqlerr.New(sqlerr.NumericValueOutOfRange, "percentile value %g is not between 0 and 1", s.fraction)
		}
	}
	s.sorted = append(s.sorted, a[len(a)-1])
	return nil
}

func (s *sortedSet) Result() (value, error) {
	if len(s.sorted) == 0 {
		return null, nil
	}
	return s.pick(s.sorted, s.fraction)
}

// mode returns the first value of the first of the longest runs.
func mode(sorted []value) (best value) {
	start, longest := 0, 0
	for i, v := range sorted {
		if types.Compare(v, sorted[start]) != 0 {
			start = i
		}
		if i-start+1 > longest {
			best, longest = sorted[start], i-start+1
		}
	}
	return best
}

func interpolating(between func(low, high value, part float64) (value, error)) picker {
	return func(sorted []value, fraction float64) (value, error) {
		row, part := math.Modf(fraction * float64(len(sorted)-1))
		if part == 0 {
			return sorted[int(row)], nil
		}
		return between(sorted[int(row)], sorted[int(row)+1], part)
	}
}
