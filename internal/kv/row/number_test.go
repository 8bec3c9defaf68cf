package row

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/apd/v3"
)

func TestShortNumbersAreReadAsApdReadsThem(t *testing.T) {
	const alphabet = "0001234567890123456789999999999999999999.-E"
	rng := rand.New(rand.NewPCG(1, 0))
	short := 0
	for range 200_000 {
		text := make([]byte, rng.IntN(44))
		for i := range text {
			text[i] = alphabet[rng.IntN(len(alphabet))]
		}
		got := apd.New(-7, 7)
		if !setShort(got, text) {
			continue
		}
		short++
		if want, _, err := apd.NewFromString(string(text)); err != nil || got.CmpTotal(want) != 0 {
			t.Fatalf("%q is read as %v, and not as %v (%v)", text, got, want, err)
		}
	}
	if short < 10_000 {
		t.Fatalf("only %d numbers were short, which shows little", short)
	}
}
