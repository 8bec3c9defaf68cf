package replica

import (
	"math/rand/v2"
	"testing"

	"regionfast/internal/base"
)

func TestTheFinderAgreesWithAMap(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		ids := make([]base.RangeID, 1+random.IntN(100))
		for i := range ids {
			ids[i] = base.RangeID(random.Uint64() >> random.IntN(64))
		}
		var f finder
		plain := map[base.RangeID]*replica{}
		for range 500 {
			id := ids[random.IntN(len(ids))]
			if plain[id] == nil && random.IntN(8) > 0 {
				plain[id] = &replica{of: id}
				f.add(plain[id])
			} else {
				delete(plain, id)
				f.remove(id)
			}
			for _, id := range ids {
				f.expect(id)
				if f.want(id, allParts).replica != plain[id] || f.used != len(plain) {
					t.Fatalf("seed %d: they differ on range %d", seed, id)
				}
			}
		}
	}
}
