package bench

import "testing"

func TestSilencesThatPassAreNoLoss(t *testing.T) {
	seen := changes{}
	most := (&watch{ledgerRun: &ledgerRun{}}).nodesToLose(3)
	passing := []look{{0, true, 1}, {0, false, 3}, {1, true, 4}, {1, true, 4}, {1, false, 7}, {2, true, 9}}
	for _, l := range passing {
		if _, lost := seen.add(l, most); lost {
			t.Fatalf("%+v made a loss", l)
		}
	}
	if first, lost := seen.add(look{0, true, 10}, most); !lost || first != (look{2, true, 9}) {
		t.Errorf("with two of three silent, lost is %v, and the first is %+v", lost, first)
	}
}
