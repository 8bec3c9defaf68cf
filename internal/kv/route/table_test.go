package route

import (
	"math/rand/v2"
	"testing"

	"regionfast/internal/base/host"
)

func TestTablesFindWhatAMapWouldAndTheirIDsRiseTogether(t *testing.T) {
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		r := New(Config{Host: host.Machine{}})
		r.serial.Store(dice.Uint64() >> 19)
		tableOf := func(id uint64) *table { return &r.tables[id%tables] }
		plain := map[uint64]*subRequest{}
		var live, all []uint64
		for step := range 20_000 {
			adds := 30 + 40*(step/2500%2) // in a hundred, so that it grows and shrinks
			if len(live) == 0 || dice.IntN(100) < adds {
				l := new(subRequest)
				id := tableOf(dice.Uint64()).add(l, 0)
				if len(all) > 0 && id <= all[len(all)-1] {
					t.Fatalf("seed %d: id %d follows %d", seed, id, all[len(all)-1])
				}
				plain[id] = l
				live, all = append(live, id), append(all, id)
			} else {
				i := dice.IntN(len(live))
				ids := tableOf(live[i])
				ids.remove(ids.find(live[i]))
				delete(plain, live[i])
				live[i] = live[len(live)-1]
				live = live[:len(live)-1]
				ids.shrink()
			}
			id := all[dice.IntN(len(all))]
			var found *subRequest
			if s := tableOf(id).find(id); s != nil {
				found = s.request
			}
			if found != plain[id] {
				t.Fatalf("seed %d, step %d: id %d finds %p, and not %p", seed, step, id, found, plain[id])
			}
		}
	}
}
