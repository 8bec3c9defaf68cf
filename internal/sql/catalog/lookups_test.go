package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func sameParts[K shardKey, V any](a, b *sharded[K, V], equal func(V, V) bool) bool {
	return slices.EqualFunc(a[:], b[:], func(a, b map[K]V) bool { return maps.EqualFunc(a, b, equal) })
}

func randomObject(rng *rand.Rand, id ID, names int) Object {
	meta := Meta{ID: id, Parent: 1, Name: fmt.Sprint("n", rng.IntN(names))}
	if rng.IntN(3) == 0 {
		meta.Name = fmt.Sprint("f", rng.IntN(3))
		return &Routine{Meta: meta}
	}
	t := &Table{Meta: meta}
	for i := range ID(rng.IntN(3)) {
		t.Indexes = append(t.Indexes, &Index{ID: id + 1 + i, Name: fmt.Sprint("n", rng.IntN(names))})
		t.ForeignKeys = append(t.ForeignKeys, &ForeignKey{Parent: FirstUserID + ID(rng.IntN(3))})
	}
	return t
}

func TestLookupsThatAreTakenOverEqualThoseMadeAnew(t *testing.T) {
	takenOver := 0
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		names := []int{300, 1 << 30}[seed%2]
		all := []*Snapshot{system}
		for range 100 {
			s := all[max(len(all)-1-rng.IntN(3), 0)].copy()
			id := idKey(FirstUserID + 100*ID(rng.IntN(20)))
			delete(s.objects.own(id), id)
			if rng.IntN(4) > 0 {
				s.objects.put(id, randomObject(rng, ID(id), names))
			}
			all = append(all, s)
			if rng.IntN(2) == 0 {
				s.derive()
			}
		}
		for i, s := range all { // the earlier ones too, which the later must have left as they were
			s.derive()
			want := new(lookups).with(nil, s.inOrder())
			if !slices.EqualFunc(s.sorted, want.sorted, slices.Equal) || !sameParts(&s.names, &want.names, slices.Equal) ||
				!sameParts(&s.owners, &want.owners, slices.Equal) || !sameParts(&s.refs, &want.refs, slices.Equal) ||
				!sameParts(&s.routines, &want.routines, slices.Equal) {
				t.Fatalf("seed %d: snapshot %d differs", seed, i)
			}
			if &s.sorted[0][0] == &system.sorted[0][0] {
				takenOver++
			}
		}
	}
	if takenOver < 1000 {
		t.Errorf("only %d snapshots have taken any look-ups over", takenOver)
	}
}
