package node

import (
	"testing"
	"time"
)

func TestThePeriodFollowsTheLoadAndTheDistance(t *testing.T) {
	const ms = time.Millisecond
	regions := []time.Duration{130 * ms, 65 * ms, 30 * ms, 90 * ms}
	for _, c := range []struct {
		name  string
		busy  float64
		trips []time.Duration
		want  time.Duration
	}{
		{"idle cores", 0, regions, roomyPeriod},
		{"half full", 0.5, regions, 5 * ms},
		{"a reading above full", 1.3, regions, fullPeriod},
		{"near regions", 1, []time.Duration{24 * ms, 90 * ms}, 3 * ms},
		{"a majority in one building", 1, []time.Duration{ms, ms, 65 * ms, 90 * ms}, 0},
		{"one node", 1, nil, 0},
	} {
		if got := periodFor(c.busy, c.trips); got != c.want {
			t.Errorf("%s: the period is %v, want %v", c.name, got, c.want)
		}
	}
}

func TestTheTickLengthensOnlyAsTheCoresFill(t *testing.T) {
	for busy, want := range map[float64]time.Duration{0: 1, 0.45: 1, 0.645: 2, 0.76: 3, 1: 6} {
		if got := tickFor(busy); got.Round(100*time.Microsecond) != want*time.Millisecond {
			t.Errorf("with cores %v full, the tick is %v", busy, got)
		}
	}
}
