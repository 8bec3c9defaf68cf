package walltime

import (
	"testing"
	"time"

	"regionfast/internal/base"
)

func TestAnOutageTakesNoClusterTime(t *testing.T) {
	noon := time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	seconds := func(n int) base.Timestamp { return base.Timestamp(n) * base.Timestamp(time.Second) }
	timeline := Timeline{{At: seconds(100), Wall: noon}, {At: seconds(710), Wall: noon.Add(30 * time.Minute)}}
	for minutes, want := range map[time.Duration]int{-1: 40, 0: 100, 5: 400, 20: 710, 30: 710, 31: 770} {
		wall := noon.Add(minutes * time.Minute)
		if got := timeline.Timestamps(wall)[0]; got != seconds(want) {
			t.Errorf("%v is at %d, and not %d", wall, got, seconds(want))
		}
		if back := timeline.Wall(seconds(want)); minutes != 20 && !back.Equal(wall) {
			t.Errorf("%d is at %v, and not %v", seconds(want), back, wall)
		}
	}
}
