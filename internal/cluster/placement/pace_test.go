package placement

import (
	"testing"
	"time"
)

// paceOf runs the pacers of nodes that all have ranges to move for a minute, and returns the cluster's moves a second
// at the end, and the most that there ever were.
func paceOf(nodes, movers int, queueing func(moves float64) time.Duration) (last, most float64) {
	pacers := make([]Pacer, movers)
	for i := range pacers {
		for range 20 {
			pacers[i].Update(Activity{Nodes: nodes, Ranges: 60_000, Serving: true, Queueing: queueing(0)}, false, false)
		}
	}
	for round := range int(time.Minute / PaceEvery) {
		a := Activity{Nodes: nodes, Ranges: 60_000, Serving: true, Queueing: queueing(last)}
		if round > 2 { // it takes gossip a while
			a.Moving = movers - 1
		}
		last = 0
		for i := range pacers {
			last += pacers[i].Update(a, true, false).Moves
		}
		most = max(most, last)
	}
	return last, most
}

func TestTheClustersPaceDoesNotGrowWithItsNodes(t *testing.T) {
	for _, size := range [][2]int{{10, 5}, {100, 75}, {100, 1}} {
		last, most := paceOf(size[0], size[1], func(float64) time.Duration { return 0 })
		if last < 599 || most > 601 {
			t.Errorf("%d nodes of %d move %.0f ranges a second, and at most %.0f", size[1], size[0], last, most)
		}
	}
}

func TestMovesMakeWayForClientsButNeverStop(t *testing.T) {
	roomFor200 := func(moves float64) time.Duration { return time.Duration(moves / 200 * float64(longQueue)) }
	if last, most := paceOf(10, 5, roomFor200); last < 100 || most > 240 {
		t.Errorf("with room for 200 moves a second there are %.0f, and at most %.0f", last, most)
	}
	if last, _ := paceOf(10, 5, func(float64) time.Duration { return time.Second }); last < 30 || last > 40 {
		t.Errorf("an overloaded cluster moves %.0f ranges a second", last)
	}
}

func TestQueueingThatWasThereBeforeTheMovesDoesNotSlowThem(t *testing.T) {
	if last, _ := paceOf(10, 5, func(float64) time.Duration { return 6 * time.Millisecond }); last < 599 {
		t.Errorf("the cluster moves %.0f ranges a second", last)
	}
}

func TestAClusterWithoutClientsIsNotPaced(t *testing.T) {
	var p Pacer
	if pace := p.Update(Activity{Nodes: 5, Queueing: time.Second}, true, true); pace != (Pace{}) {
		t.Errorf("its pace is %+v", pace)
	}
}

func TestLeasesMoveAtTheSameShareInASmallCluster(t *testing.T) {
	for _, ranges := range []int{2000, 60_000} {
		var p Pacer
		var pace Pace
		for range 20 {
			pace = p.Update(Activity{Nodes: 5, Ranges: ranges, Serving: true, Transferring: 3}, false, true)
		}
		if share := 4 * pace.Transfers / float64(ranges); share < 0.0199 || share > 0.0201 {
			t.Errorf("of %d leases, %.1f%% move in a second", ranges, 100*share)
		}
	}
}
