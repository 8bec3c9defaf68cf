package buffer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

func TestAnIndexHasWhatAMapWould(t *testing.T) {
	for seed := range uint64(50) {
		dice := rand.New(rand.NewPCG(seed, 0))
		randomKey := func() base.Key { return base.Key(fmt.Sprint(dice.IntN(3 * fewEntries))) }
		var x index
		plain := map[base.Key]*Entry{}
		for step := range 400 {
			if key := randomKey(); dice.IntN(4) == 0 {
				x.Delete(key)
				delete(plain, key)
			} else {
				plain[key] = &Entry{Key: key}
				x.Set(plain[key])
			}
			from := randomKey()
			keys := slices.Sorted(maps.Keys(plain))
			place, _ := slices.BinarySearch(keys, from)
			var all, rest []base.Key
			x.Scan(func(key base.Key, _ *Entry) bool { all = append(all, key); return true })
			x.Ascend(from, func(key base.Key, _ *Entry) bool { rest = append(rest, key); return true })
			got, _ := x.Get(from)
			if got != plain[from] || x.Len() != len(keys) || !slices.Equal(all, keys) ||
				!slices.Equal(rest, keys[place:]) || place < len(keys) && x.At(place) != plain[keys[place]] {
				t.Fatalf("seed %d, step %d: it has %q, and %q from %q, and not %q", seed, step, all, rest, from, keys)
			}
		}
	}
}

func TestASetLeavesNothingInTheMemoryThatItReturns(t *testing.T) {
	for keys := range 2 * fewEntries {
		var s Set
		s.Borrow()
		borrowed := s.room
		for i := range keys {
			key := base.Key(fmt.Sprint(i))
			s.NoteRow(s.Entry(key), rpc.Row{Row: []byte("old")})
			s.Put(key, []byte("new"))
		}
		s.RollbackTo(s.Savepoint() / 2)
		show := s.Hide(0, nil)
		if s.Return() {
			t.Fatal("it was returned while its writes were hidden")
		}
		_ = show()
		if !s.Return() || !reflect.ValueOf(*borrowed).IsZero() || s.Len() != 0 || s.HasWrites() {
			t.Fatalf("a set of %d keys has left %+v", keys, *borrowed)
		}
	}
}
