package jsontext

import (
	"math/rand/v2"
	"strings"
	"testing"

	"regionfast/internal/sql/types/decimal"
)

func uninterrupted() error { return nil }

// plainCanonical is Canonical from the bottom up, with no short cut for numbers.
func plainCanonical(text string) (_ string, err error) {
	switch KindOf(text) {
	case String:
		return string(AppendQuoted(nil, Unquote(text))), nil
	case Number:
		d, err := decimal.Parse(text)
		if err != nil {
			return "", err
		}
		return decimal.String(d), nil
	case Array:
		elements := Elements(text)
		for i := 0; i < len(elements) && err == nil; i++ {
			elements[i], err = plainCanonical(elements[i])
		}
		return NewArray(elements), err
	case Object:
		members := Members(text)
		for i := 0; i < len(members) && err == nil; i++ {
			members[i].Value, err = plainCanonical(members[i].Value)
		}
		return NewObject(members), err
	}
	return text, nil
}

func randomDocument(rng *rand.Rand, depth int) string {
	pick := func(choices ...string) string { return choices[rng.IntN(len(choices))] }
	if rng.IntN(depth+1) == 0 {
		return pick("null", "true", "0", "-0", "-0.00", "-0.5", "1.50", "-12", "1e2", "1E-2", `"a\u0062\n"`, `"[,"`,
			"0.000", "123456789012345678901234567890", pick("1", "2", "3", "1e999999"))
	}
	isObject := rng.IntN(2) == 0
	parts := make([]string, rng.IntN(11))
	for i := range parts {
		parts[i] = randomDocument(rng, depth-1)
		if isObject {
			parts[i] = pick(`"a"`, `"\u0061"`, `"b"`, `"aa"`, `""`, `"\""`) + pick(":", " : ") + parts[i]
		}
	}
	inside := strings.Join(parts, pick(",", " ,\n"))
	if isObject {
		return "{" + inside + "}"
	}
	return "[ " + inside + "]"
}

func TestCanonicalAgreesWithAPlainTwin(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for range 5000 {
		text := randomDocument(rng, 3)
		got, err := Canonical(text, uninterrupted)
		want, wantErr := plainCanonical(text)
		if (err == nil) != (wantErr == nil) || err == nil && got != want {
			t.Fatalf("%s becomes %s (%v), and not %s (%v)", text, got, err, want, wantErr)
		}
	}
}

func BenchmarkCanonical(b *testing.B) {
	const text = `{"tags":["card","web"],"order":{"total":1250,"number":48151},"reference":"4f1c2a9e-77d0-8b3c"}`
	b.ReportAllocs()
	for b.Loop() {
		if _, err := Canonical(text, uninterrupted); err != nil {
			b.Fatal(err)
		}
	}
}
