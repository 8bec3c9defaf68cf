package decimal

import (
	"math/rand/v2"
	"testing"
)

func anyShort(random *rand.Rand) Short {
	limit := shortPowers[random.IntN(len(shortPowers))]
	n := [...]int64{random.Int64N(limit), limit - 1, limit / 2, limit / 10}[random.IntN(4)]
	return Short{n * int64(1-2*random.IntN(2)), random.Int32N(1 + random.Int32N(shortDigits+1))}
}

func TestShortsGiveWhatNumbersDo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		a, b := anyShort(random), anyShort(random)
		x, y := a.Number(), b.Number()
		check := func(op string, want *Number) func(Short, bool) {
			return func(got Short, ok bool) {
				if ok && (want == nil || string(got.Append(nil)) != String(Normalize(want))) {
					t.Fatalf("%s of %v and %v is %s, and not %v", op, x, y, got.Append(nil), want)
				}
			}
		}
		precision, scale := 1+random.IntN(25), random.IntN(24)-2
		fitted, _ := Fit(x, precision, scale)
		check("Add", Add(x, y))(a.Add(b))
		check("Sub", Sub(x, y))(a.Sub(b))
		check("Mul", Mul(x, y))(a.Mul(b))
		check("Round", Round(x, scale))(a.Round(scale))
		check("Fit", fitted)(a.Fit(precision, scale))
		check("ShortOf", x)(ShortOf(x))
		check("ParseShort", x)(ParseShort(String(x)))
		if a.Compare(b) != Compare(x, y) {
			t.Fatalf("%v compares with %v as %d", x, y, a.Compare(b))
		}
		if f, ok := a.Float(); ok && f != Float(x) {
			t.Fatalf("%v is not %v", x, f)
		}
	}
}
