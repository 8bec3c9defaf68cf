package lease

import (
	"testing"
	"time"
)

func TestMoreElectionsAreHeldAtOnceOnlyWhileTheyAreQuick(t *testing.T) {
	const most = 4 * firstBound
	for took, want := range map[time.Duration]int{
		quickElection / 2: most, quickElection: firstBound, 2 * slowElection: firstBound / narrowest,
	} {
		q := NewQueue[int](most)
		for r := range 10 * most {
			q.Join(r, wantedLine+1)
		}
		now := time.Second
		var round []int
		for range 5 {
			round = nil
			for r, found := q.Next(now); found; r, found = q.Next(now) {
				q.Begin(r, now)
				round = append(round, r)
			}
			now += took
			for _, r := range round {
				q.Serve(r, now)
			}
		}
		if len(round) != want {
			t.Errorf("%d elections of %v are held at once, want %d", len(round), took, want)
		}
	}
}
