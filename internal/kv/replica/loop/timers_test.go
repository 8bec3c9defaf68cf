package loop

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTimersComeOutEarliestFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var heap Timers[int]
	var plain []time.Duration
	for step := 0; step < 5000 || len(plain) > 0; step++ {
		if step < 5000 && (len(plain) == 0 || random.IntN(5) < 3) {
			at := time.Duration(random.IntN(300))
			heap.Add(Timer[int]{At: at})
			plain = append(plain, at)
			continue
		}
		slices.Sort(plain)
		if got := heap.TakeFirst().At; got != plain[0] {
			t.Fatalf("step %d: the first timer is at %d, not %d", step, got, plain[0])
		}
		plain = plain[1:]
	}
}
