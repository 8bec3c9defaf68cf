package row

import (
	"math/rand/v2"
	"testing"
)

// A trigger that keeps a total changes one row once for each row of its statement.
func TestManyChangesOfOneRowKeepFewTestsAndTheSameMeaning(t *testing.T) {
	number := func(column Column, n int64) Field { return Field{Column: column, Kind: Integer, Int: n} }
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var changes []*Delta
		all := new(Delta)
		for range 100 {
			column := Column(1 + random.IntN(2))
			next := &Delta{Adds: []Add{number(column, random.Int64N(5)-2)}, Tests: []Test{
				{Different, number(3, random.Int64N(2))},
				{[]Comparison{AtLeast, Above}[random.IntN(2)], number(column, -30-random.Int64N(3))},
				{[]Comparison{AtMost, Below}[random.IntN(2)], number(column, 30+random.Int64N(3))},
			}}
			changes = append(changes, next)
			all, _ = all.Then(next)
		}
		if len(all.Tests) > 30 {
			t.Errorf("seed %d leaves %d tests", seed, len(all.Tests))
		}
		for range 500 {
			first := Append(nil, number(1, random.Int64N(80)-40))
			first = Append(first, number(2, random.Int64N(80)-40))
			first = Append(first, number(3, random.Int64N(6)))
			current, fits := first, true
			for _, change := range changes {
				fits = fits && change.Fits(current)
				current = change.Apply(current)
			}
			if all.Fits(first) != fits {
				t.Fatalf("seed %d: the row %x fits the changes one by one: %v", seed, first, fits)
			}
		}
	}
}
