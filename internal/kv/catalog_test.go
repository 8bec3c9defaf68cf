package kv

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAFootprintIsASetOnBothSidesOfItsSearchedEntries(t *testing.T) {
	const values = 4 * searchedEntries
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var set Footprint
		var plain []uint64
		for range 500 {
			if entry := random.Uint64N(values); random.IntN(60) == 0 {
				plain = plain[:random.IntN(len(plain)+1)]
				set.Truncate(len(plain))
			} else {
				set.Add(entry)
				if !slices.Contains(plain, entry) {
					plain = append(plain, entry)
				}
			}
			asked := random.Uint64N(values)
			var one Footprint
			one.Add(asked)
			want := slices.Contains(plain, asked)
			if !slices.Equal(set.Entries(), plain) || set.Overlaps(&one) != want || one.Overlaps(&set) != want {
				t.Fatalf("seed %d: %v should be %v, and have %d: %v", seed, set.Entries(), plain, asked, want)
			}
		}
	}
}
