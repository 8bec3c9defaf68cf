package builtin

import (
	"math"

	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/datetime"
	"regionfast/internal/sql/types/decimal"
)

// spreads are the aggregates that measure how far values lie from their mean.
var spreads = []struct {
	names string
	lost  int64 // one degree of freedom is lost for a sample
	root  bool
}{
	{"var_pop", 0, false}, {"var_samp variance", 1, false}, {"stddev_pop", 0, true}, {"stddev_samp stddev", 1, true},
}

func init() {
	for _, t := range of(types.Int2, types.Int4, types.Int8, types.Numeric) {
		defineExactSums(t)
	}
	for _, t := range of(types.Float4, types.Float8) {
		defineFloatSums(t)
	}
	fold("sum", types.Interval, func(a, b value) (value, error) { return interval.result(a.Interval().Add(b.Interval())) }).
		combines()
	aggregate("avg", of(types.Interval), types.Interval, func() Accumulator { return new(intervalMean) })
}

func defineExactSums(t *types.Type) {
	exact := func(names string, result *types.Type, squares bool, finish func(*exactSum) (value, error)) {
		aggregate(names, of(t), result, func() Accumulator {
			s := &exactSum{large: decimal.Zero, finish: finish}
			if squares {
				s.squares = decimal.Zero
			}
			return s
		}).combines()
	}
	if t == types.Int2 || t == types.Int4 {
		exact("sum", types.Int8, false, func(s *exactSum) (value, error) {
			if !s.large.IsZero() {
				return null, types.Int8.ErrRange()
			}
			return types.NewInt(s.small), nil
		})
	} else {
		exact("sum", types.Numeric, false, func(s *exactSum) (value, error) {
			if s.large == decimal.Zero && s.small == 0 {
				return types.NewShort(s.scaled), nil
			}
			return numeric.put(s.total())
		})
	}
	exact("avg", types.Numeric, false, func(s *exactSum) (value, error) {
		return numeric.result(decimal.Div(s.total(), decimal.FromInt(s.count)))
	})
	for _, spread := range spreads {
		exact(spread.names, types.Numeric, true, func(s *exactSum) (value, error) { return s.spread(spread.lost, spread.root) })
	}
}

// exactSum adds integers or numerics. Integers stay in a machine word until it would overflow, and so do numerics
// of one scale.
type exactSum struct {
	count, small   int64
	large, squares number // squares is nil unless it is needed
	scaled         short
	finish         func(*exactSum) (value, error)
}

func (s *exactSum) Add(_ *env, a []value) error {
	s.count++
	if a[0].Kind() != types.KindNumeric {
		s.addInt(a[0].Int())
	} else if n, ok := a[0].Short(); ok {
		s.addShort(n)
	} else {
		s.large = decimal.Add(s.large, a[0].Numeric())
	}
	if s.squares != nil {
		x := decimal.Add(a[0].Numeric(), decimal.FromInt(a[0].Int())) // one of the two is zero
		s.squares = decimal.Add(s.squares, decimal.MulExactly(x, x))
	}
	return nil
}

func (s *exactSum) Merge(count, small int64, large number) error {
	s.count, s.large = s.count+count-1, decimal.Add(s.large, large)
	return s.Add(nil, []value{types.NewInt(small)})
}

func (s *exactSum) addInt(n int64) {
	if sum, err := addInts(s.small, n); err == nil {
		s.small = sum
	} else {
		s.large, s.small = decimal.Add(s.large, decimal.FromInt(s.small)), n
	}
}

func (s *exactSum) addShort(n short) {
	sum, ok := s.scaled.Add(n)
	if !ok {
		s.large = decimal.Add(s.large, s.scaled.Number())
		sum = n
	}
	s.scaled = sum
}

func (s *exactSum) Combine(later Accumulator) error {
	other := later.(*exactSum)
	s.count += other.count
	s.addInt(other.small)
	s.addShort(other.scaled)
	if other.large != decimal.Zero {
		s.large = decimal.Add(s.large, other.large)
	}
	if s.squares != nil {
		s.squares = decimal.Add(s.squares, other.squares)
	}
	return nil
}

func (s *exactSum) total() number {
	if s.large == decimal.Zero && s.small == 0 {
		return s.scaled.Number()
	}
	return decimal.Add(decimal.Add(s.large, s.scaled.Number()), decimal.FromInt(s.small))
}

func (s *exactSum) Result() (value, error) {
	if s.count == 0 {
		return null, nil
	}
	return s.finish(s)
}

func (s *exactSum) spread(lost int64, root bool) (value, error) {
	n := decimal.FromInt(s.count)
	total := s.total()
	excess := decimal.Sub(decimal.MulExactly(n, s.squares), decimal.MulExactly(total, total))
	switch {
	case s.count <= lost:
		return null, nil
	case decimal.Compare(excess, decimal.Zero) <= 0:
		return numeric.put(decimal.Zero)
	}
	variance, err := decimal.Div(excess, decimal.Mul(n, decimal.FromInt(s.count-lost)))
	if err == nil && root {
		variance, err = decimal.SqrtAt(variance, decimal.Scale(variance))
	}
	return numeric.result(variance, err)
}

func defineFloatSums(t *types.Type) {
	fold("sum", t, func(a, b value) (value, error) {
		return t.CheckFloat(a.Float()+b.Float(), isInf(a.Float()) || isInf(b.Float()), true)
	})
	aggregate("avg", of(t), types.Float8, func() Accumulator {
		return &floatSum{finish: func(s *floatSum) float64 { return s.sum / s.count }}
	})
	for _, spread := range spreads {
		aggregate(spread.names, of(t), types.Float8, func() Accumulator {
			return &floatSum{lost: float64(spread.lost), finish: func(s *floatSum) float64 {
				if spread.root {
					return math.Sqrt(s.deviations / (s.count - s.lost))
				}
				return s.deviations / (s.count - s.lost)
			}}
		})
	}
}

// floatSum keeps the sum of squared deviations by Youngs and Cramer's method, as PostgreSQL does, so that
// the last digits agree.
type floatSum struct {
	count, sum, deviations, lost float64
	finish                       func(*floatSum) float64
}

func (s *floatSum) Add(_ *env, a []value) error {
	x := a[0].Float()
	infinite := isInf(a[0].Float()) || isInf(s.sum)
	s.count = s.count + 1
	s.sum = s.sum + x
	switch {
	case infinite || math.IsNaN(x):
		s.deviations = math.NaN()
	case s.count > 1:
		gap := float64(x*s.count) - s.sum // the conversion forbids a fused multiply-add
		s.deviations += gap * gap / (s.count * (s.count - 1))
	}
	if !infinite && (isInf(s.sum) || isInf(s.deviations)) {
		_, err := types.Float8.CheckFloat(math.Inf(1), false, true)
		return err
	}
	return nil
}

func (s *floatSum) Result() (value, error) {
	if s.count <= s.lost {
		return null, nil
	}
	return types.NewFloat(s.finish(s)), nil
}

type intervalMean struct {
	count float64
	sum   datetime.Interval
}

func (m *intervalMean) Add(_ *env, a []value) (err error) {
	m.count++
	m.sum, err = m.sum.Add(a[0].Interval())
	return err
}

func (m *intervalMean) Result() (value, error) {
	if m.count == 0 {
		return null, nil
	}
	return interval.result(m.sum.Div(m.count))
}
