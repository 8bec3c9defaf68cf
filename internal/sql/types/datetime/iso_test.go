package datetime

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A space in front keeps the text from the short cut, and means nothing.
func TestThePlainFormIsReadAsAnyOther(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	now := time.Date(2026, 1, 1, 0, 0, 0, 0, time.FixedZone("", 7200))
	taken := 0
	for range 200_000 {
		text := []byte([]string{"2026-02-28 13:59:09.1234567+11", "0012-10-20 20:00:50-05:30", "1999-12-31 23:10:10.5+00"}[r.IntN(3)])
		for range r.IntN(4) {
			text[r.IntN(len(text))] = "00112345678969 .:+-T"[r.IntN(20)]
		}
		text = text[:len(text)-r.IntN(2)*r.IntN(len(text))]
		order := DateOrder(r.IntN(3))
		got, err := ParseInstant(string(text), Reading{Now: now, Order: order})
		want, wantErr := ParseInstant(" "+string(text), Reading{Now: now, Order: order})
		if got != want || (err == nil) != (wantErr == nil) {
			t.Fatalf("%q is %d (%v), and not %d (%v)", text, got, err, want, wantErr)
		}
		if _, _, _, ok := plainMoment(string(text), time.UTC); ok {
			taken++
		}
	}
	if taken < 10_000 {
		t.Errorf("only %d texts were plain", taken)
	}
}

func BenchmarkParseInstant(b *testing.B) {
	for name, text := range map[string]string{"plain": "2026-12-31 23:59:59.5+01", "other": " 2026-12-31 23:59:59.5+01"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = ParseInstant(text, Reading{})
			}
		})
	}
}
