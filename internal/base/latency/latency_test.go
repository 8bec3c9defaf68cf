package latency

import (
	"context"
	"testing"
	"time"

	"regionfast/internal/base"
)

// backdated returns a wait that has already lasted so long.
func backdated(w Wait, by time.Duration) Wait {
	w.began -= by
	return w
}

func TestAWaitWithinAnotherCountsOnce(t *testing.T) {
	ctx := With(t.Context(), new(Trace))
	prepare := backdated(Begin(ctx, Prepare), 5*time.Hour)
	backdated(Begin(ctx, Clock), 2*time.Hour).End(0)
	prepare.End(7)
	waits := Take(ctx, 6*time.Hour)
	for stage, want := range map[Stage]time.Duration{Prepare: 3 * time.Hour, Clock: 2 * time.Hour, Gateway: time.Hour} {
		if got := waits.Spent[stage].Round(time.Hour); got != want {
			t.Errorf("%v took %v, and not %v", stage, got, want)
		}
	}
	if waits.Node != 7 {
		t.Errorf("the longest wait was at node %d", waits.Node)
	}
	if next := Take(ctx, time.Second); next.String() != "gateway:1000" || next.Node != 0 {
		t.Errorf("the next statement has %v, at node %d", next, next.Node)
	}
}

func TestAStatementThatMostlyRanBlamesNoOtherNode(t *testing.T) {
	ctx := With(t.Context(), new(Trace))
	backdated(Begin(ctx, Read), time.Hour).End(7)
	if node := Take(ctx, 3*time.Hour).Node; node != 0 {
		t.Errorf("it names node %d", node)
	}
	Begin(context.Background(), Read).End(7) // has no client
}

func TestATallyKeepsTheNodeThatIsWaitedForAmongMany(t *testing.T) {
	const slowNode, others = 5000, 10 * mostNodes
	var tally Tally
	for node := range base.NodeID(others) {
		tally.Add(Waits{Node: slowNode})
		tally.Add(Waits{Node: node})
	}
	if sums := tally.Read(); len(sums.ByNode) != mostNodes || sums.ByNode[slowNode] != others || sums.Count != 2*others {
		t.Errorf("it has %+v", sums)
	}
}

func TestUpkeepShowsWhetherItIsShortOrLong(t *testing.T) {
	var watch UpkeepWatch
	Flush.Begin()
	Flush.End()
	Merge.Begin()
	for i, want := range [][Upkeeps]bool{{Flush: true, Merge: true}, {Merge: true}, {Merge: true}, {}} {
		if i == 2 {
			Merge.End()
		}
		if got := watch.Take(); got != want {
			t.Errorf("interval %d has %v", i, got)
		}
	}
}
