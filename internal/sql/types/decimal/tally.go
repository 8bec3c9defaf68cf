package decimal

// Tally adds up short numbers of one scale in a machine word. The zero Tally is zero, with no digits after the point.
type Tally struct {
	coefficient int64
	exponent    int32
}

// Add reports whether the tally could take a number. If not, it is unchanged.
func (t *Tally) Add(d *Number) bool {
	const limit = 1 << 61
	if !IsFinite(d) || !d.Coeff.IsInt64() || t.coefficient > limit || t.coefficient < -limit {
		return false
	}
	n := d.Coeff.Int64()
	if n > limit || d.Exponent != t.exponent && *t != (Tally{}) {
		return false
	}
	if d.Negative {
		n = -n
	}
	*t = Tally{t.coefficient + n, d.Exponent}
	return true
}

// Sum returns the tally as a number.
func (t Tally) Sum() *Number { return new(Number).SetFinite(t.coefficient, t.exponent) }
