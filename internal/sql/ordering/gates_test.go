package ordering

import (
	"math/rand/v2"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

func TestTheQuickLookAtGatesAgreesWithTheFullOne(t *testing.T) {
	first := rand.Uint64()
	quick := 0
	for seed := first; seed < first+300; seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		some := func() []catalog.ID {
			id := catalog.FirstUserID + catalog.ID(random.IntN(4)*32) // so some share a place
			return []catalog.ID{turnstile(id, []Use{0, anyUse}[random.IntN(2)])}
		}
		var n Node
		c := &n.gates
		surveying := false
		for step := range 100 {
			switch tables := some(); random.IntN(12) {
			case 0:
				n.Invalidate([]*kv.Footprint{catalog.Closings(tables...), {All: true}}[random.IntN(2)])
			case 1:
				c.learn(tables, []base.Timestamp{base.Timestamp(random.IntN(2) * step)}, c.epoch-random.IntN(2))
			case 2, 3:
				if surveying {
					c.endSurvey([]*kv.Footprint{nil, catalog.Closings(), catalog.Closings(tables...)}[random.IntN(3)])
				}
				surveying = !surveying && c.beginSurvey()
			default:
				never := c.wereNeverClosed(tables)
				found, current, _ := c.lookUp(tables, nil)
				if never && (!current || slices.ContainsFunc(found, func(g gate) bool { return g.closedAt != 0 })) {
					t.Fatalf("seed %d, step %d: %v counts as never closed, but is %+v", seed, step, tables, found)
				} else if never {
					quick++
				}
			}
		}
	}
	if quick == 0 {
		t.Error("no look was quick")
	}
}
