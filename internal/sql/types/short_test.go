package types

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/types/decimal"
)

// Ranges group and compare fields by their bytes, so the two ways to hold a number must store alike.
func TestAShortNumericIsStoredAsAnyOther(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 20_000 {
		s := decimal.Short{Coefficient: (random.Int64N(2e18-2) - 1e18 + 1) >> random.IntN(64), Scale: random.Int32N(19)}
		stored := Numeric.AppendField(nil, 1, NewShort(s))
		if want := row.Append(nil, row.DecimalField(1, s.Number())); !bytes.Equal(stored, want) {
			t.Fatalf("%v is stored as %q, and not %q", s, stored, want)
		}
		read, err := Numeric.FromField(row.Find(stored, 1))
		if got, ok := read.Short(); err != nil || !ok || got != s {
			t.Fatalf("%v is read as %v: %v", s, got, err)
		}
	}
}
