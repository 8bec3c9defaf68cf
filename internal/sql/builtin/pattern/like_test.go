package pattern

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

func TestLikeAgreesWithARegularExpression(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	text := func(pieces ...string) (s string) {
		for range random.IntN(7) {
			s += pieces[random.IntN(len(pieces))]
		}
		return s
	}
	plain := strings.NewReplacer(`\%`, "%", `\\`, `\\`, "%", ".*", "_", ".")
	for range 30000 {
		s, p := text("a", "a", "é", "è", "%", `\`), text("a", "é", "%", "%", "_", `\%`, `\\`)
		got, err := Like(s, p, func() error { return nil })
		if want := regexp.MustCompile("^" + plain.Replace(p) + "$").MatchString(s); got != want || err != nil {
			t.Fatalf("%q LIKE %q = %v, %v", s, p, got, err)
		}
	}
}
