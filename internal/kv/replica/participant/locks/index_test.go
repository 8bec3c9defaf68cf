package locks

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/apd/v3"

	"regionfast/internal/base"
)

func TestTheIndexIsASortedMap(t *testing.T) {
	for seed := range uint64(28) {
		rng := rand.New(rand.NewPCG(seed, 0))
		size := 2 << (seed % 14)
		randomKey := func() base.Key { return base.Key(fmt.Sprint(rng.IntN(size))) }
		hash := hashOf
		if size <= 1024 && seed < 14 { // long runs, which wrap round
			hash = func(key base.Key) uint64 { return hashOf(key) | ^uint64(7) }
		}
		var index keyIndex
		plain := map[base.Key]*keyState{}
		for step := range 60_000 {
			key := randomKey()
			s := index.find(hash(key), key)
			if s != plain[key] || index.count != len(plain) {
				t.Fatalf("seed %d: %q has %v among %d, and not %v among %d",
					seed, key, s, index.count, plain[key], len(plain))
			}
			adds := rng.IntN(100) < []int{90, 50, 1}[step/10_000%3]
			if s == nil && adds {
				plain[key] = &keyState{key: key, hash: hash(key)}
				index.add(plain[key])
			} else if s != nil && !adds {
				delete(plain, key)
				index.remove(s)
			}
			if rng.IntN(min(4*size, 3000)) != 0 {
				continue
			}
			span := base.Span{Start: randomKey(), End: randomKey()}
			outside := func(key base.Key) bool { return !span.Contains(key) }
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(plain)), outside)
			reverse := rng.IntN(2) == 0
			if reverse {
				slices.Reverse(want)
			}
			limit := 1 + rng.IntN(size)
			var got []base.Key
			index.each(span, reverse, func(s *keyState) bool {
				got = append(got, s.key)
				return len(got) < limit
			})
			if want = want[:min(len(want), limit)]; !slices.Equal(got, want) {
				t.Fatalf("seed %d: %v has %q, and not %q", seed, span, got, want)
			}
		}
		for _, s := range plain {
			index.remove(s)
		}
		if len(index.slots) > keptSlots || index.tree != nil {
			t.Fatalf("seed %d: an empty index keeps %d slots, and the tree %v", seed, len(index.slots), index.tree)
		}
	}
}

func TestSumsAreExact(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for range 5000 {
		var sum, want apd.Decimal
		bits, scales := 1+rng.IntN(63), 1+rng.IntN(3)
		for range 30 {
			value := apd.New(rng.Int64()>>(63-bits), -int32(rng.IntN(scales)))
			value.Negative = rng.IntN(2) == 0
			sign, op := 1, apd.BaseContext.Add
			if rng.IntN(2) == 0 {
				sign, op = -1, apd.BaseContext.Sub
			}
			accumulate(&sum, value, sign)
			if _, err := op(&want, &want, value); err != nil || sum.Cmp(&want) != 0 {
				t.Fatalf("with %d times %v the sum is %v, and not %v (%v)", sign, value, &sum, &want, err)
			}
		}
	}
}
