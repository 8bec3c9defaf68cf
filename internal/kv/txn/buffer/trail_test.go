package buffer

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"regionfast/internal/base"
)

func TestWritesThatCloseAStepAreAsIfTheyHadBeenMadeLast(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var writes []base.Key
		for range 1 + random.IntN(12) {
			writes = append(writes, base.Key(rune('a'+random.IntN(6))))
		}
		lastOf := map[base.Key]int{}
		var got, want Set
		for i, key := range writes {
			got.Put(key, []byte{byte(i)})
			lastOf[key] = i
		}
		var closing []base.Key
		for _, i := range random.Perm(len(writes)) {
			if lastOf[writes[i]] == i && random.IntN(2) == 0 {
				closing = append(closing, writes[i])
			}
		}
		got.NextStep(closing...)

		for i, key := range writes {
			if lastOf[key] != i || !slices.Contains(closing, key) {
				want.Put(key, []byte{byte(i)})
			}
		}
		for _, key := range closing {
			want.Put(key, []byte{byte(lastOf[key])})
		}
		for to := want.Savepoint(); to > 0; to-- {
			got.RollbackTo(to)
			want.RollbackTo(to)
			for key := range lastOf {
				if a, b := got.Entry(key).Write, want.Entry(key).Write; !reflect.DeepEqual(a, b) {
					t.Fatalf("seed %d, savepoint %d, key %s: got %+v, want %+v", seed, to, key, a, b)
				}
			}
		}
	}
}
