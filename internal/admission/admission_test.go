package admission

import (
	"testing"
	"time"
)

// serve plays a node that finishes so many transactions a millisecond, each after 100 ms in the network, and
// returns how many it finished and its longest queue, both in the second half of the run.
func serve(g *Gate, offered int, capacity func(ms int) int) (finished, refused int, longest time.Duration) {
	const run = 20_000
	queue, arriving := 0, make([]int, run+100)
	for ms := range run {
		now := time.Duration(ms) * time.Millisecond
		for range offered {
			if g.Admit(now) {
				arriving[ms+100]++
			} else {
				refused++
			}
		}
		queue += arriving[ms]
		done := min(queue, capacity(ms))
		queue -= done
		wait := time.Duration(queue) * time.Millisecond / 10
		if ms%20 == 0 {
			g.Observe(now, wait)
		}
		if ms >= run/2 {
			finished, longest = finished+done, max(longest, wait)
		}
	}
	return finished, refused, longest
}

func TestTwiceTheCapacityStillGetsTheCapacity(t *testing.T) {
	finished, _, longest := serve(&Gate{}, 20, func(int) int { return 10 })
	if finished < 95_000 || longest > 60*time.Millisecond {
		t.Errorf("%d of a possible 100,000 finished, after up to %v in the queue", finished, longest)
	}
}

func TestAShortStallRefusesNobody(t *testing.T) {
	_, refused, _ := serve(&Gate{}, 5, func(ms int) int {
		if ms%5000 < 150 {
			return 0
		}
		return 10
	})
	if refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

func TestTheGateOpensAgainAfterALongStall(t *testing.T) {
	g := &Gate{}
	finished, _, _ := serve(g, 5, func(ms int) int {
		if ms > 1000 && ms < 3000 {
			return 1
		}
		return 10
	})
	if finished < 50_000 || g.spacing.Load() != 0 {
		t.Errorf("%d of 50,000 finished, and starts are %v apart", finished, time.Duration(g.spacing.Load()))
	}
}
