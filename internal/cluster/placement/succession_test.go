package placement

import (
	"maps"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
)

// geography has one node in each region: node 1 in r0, and so on.
type geography struct {
	millis [][]time.Duration // round trips
	room   bool
}

func (g geography) HasRoom(base.NodeID) bool { return g.room }

func (g geography) RoundTrip(a, b base.NodeID) time.Duration {
	return g.millis[a-1][b-1] * time.Millisecond
}

// fiveRegions is us-east, us-central, us-west, eu-west and eu-central.
var fiveRegions = geography{millis: [][]time.Duration{
	{0, 30, 65, 70, 90},
	{30, 0, 40, 95, 115},
	{65, 40, 0, 130, 150},
	{70, 95, 130, 0, 30},
	{90, 115, 150, 30, 0},
}}

// without returns the cluster with one node dead, and a range that has a voter on every node.
func (g geography) without(lost base.NodeID) (*Cluster, *directory.Descriptor) {
	nodes := grid(len(g.millis), 1)
	nodes[lost-1].Live = false
	d := &directory.Descriptor{}
	for _, n := range nodes {
		d.Add(n.ID, directory.Voter)
	}
	return NewCluster(nodes), d
}

func TestALostRegionsLeasesSpreadEvenly(t *testing.T) {
	farFifth := geography{millis: [][]time.Duration{
		{0, 30, 65, 70, 220},
		{30, 0, 40, 95, 200},
		{65, 40, 0, 130, 160},
		{70, 95, 130, 0, 280},
		{220, 200, 160, 280, 0},
	}}
	threeRegions := geography{millis: [][]time.Duration{{0, 30, 65}, {30, 0, 40}, {65, 40, 0}}}
	for name, c := range map[string]struct {
		geography
		lost base.NodeID
		want []base.NodeID
	}{
		"us-east":                      {fiveRegions, 1, []base.NodeID{3, 4, 5}},
		"us-central":                   {fiveRegions, 2, []base.NodeID{3, 4, 5}},
		"us-west":                      {fiveRegions, 3, []base.NodeID{1, 4, 5}},
		"eu-west":                      {fiveRegions, 4, []base.NodeID{1, 2, 3}},
		"eu-central":                   {fiveRegions, 5, []base.NodeID{1, 2, 3}},
		"a far region gets none":       {farFifth, 1, []base.NodeID{3, 4}},
		"two survivors share the load": {threeRegions, 1, []base.NodeID{2, 3}},
	} {
		const ranges = 6000
		cluster, d := c.without(c.lost)
		shares := map[base.NodeID]int{}
		for d.ID = range ranges {
			shares[cluster.Successors(d, c.lost, c.geography)[0].Node()]++
		}
		fair := ranges / len(c.want)
		uneven := slices.Max(slices.Collect(maps.Values(shares))) > fair*11/10
		if uneven || !slices.Equal(slices.Sorted(maps.Keys(shares)), c.want) {
			t.Errorf("%s: the leases go to %v, and not evenly to %v", name, shares, c.want)
		}
	}
}

func TestTheHomeIsFirstInLineAndTheOldLeaseholderLast(t *testing.T) {
	cluster, d := fiveRegions.without(2)
	d.Home = "r0"
	for d.ID = range 100 {
		if line := cluster.Successors(d, 2, fiveRegions); line[0].Node() != 1 || line[4].Node() != 2 {
			t.Fatalf("range %d has the line %v", d.ID, line)
		}
	}
}

func TestALostRegionsClientsDrawLeasesOnlyWhereThereIsRoom(t *testing.T) {
	cluster, d := fiveRegions.without(1)
	for _, c := range []struct {
		from string
		room bool
		want string
	}{{"r1", false, "r4"}, {"r1", true, "r1"}, {"r2", false, "r2"}} {
		var traffic Traffic
		for range 100 {
			traffic.Note(c.from, 0)
		}
		if got := cluster.Draws(d, 5, &traffic, geography{fiveRegions.millis, c.room}); got != c.want {
			t.Errorf("traffic from %s, with room %t, draws the lease to %s", c.from, c.room, got)
		}
	}
}

// Node 1 has restarted since the home, node 4, was lost, and so has no round trip to it.
func TestAHolderThatHasForgottenItsLostHomeIsNotRelieved(t *testing.T) {
	cluster, d := fiveRegions.without(4)
	d.Home = "r3"
	if len(cluster.Relievers(d, 5, fiveRegions)) == 0 {
		t.Error("the nearest survivor has no relievers")
	}
	forgotten := geography{millis: slices.Clone(fiveRegions.millis)}
	forgotten.millis[3] = slices.Repeat([]time.Duration{Unreachable / time.Millisecond}, 5)
	if relievers := cluster.Relievers(d, 1, forgotten); len(relievers) > 0 {
		t.Errorf("it guesses that it is the nearest, and would give the lease to %v", relievers)
	}
}

// Node 1, in us-east, is sick while eu-central is away, whose clients use eu-west.
func TestASickNodesLeasesSpareTheRegionThatHasALostOnesClients(t *testing.T) {
	_, d := fiveRegions.without(5)
	nodes := grid(5, 1)
	nodes[0].Sick, nodes[0].Fit = true, false
	nodes[4].Live = false
	cluster := NewCluster(nodes)
	shares := map[base.NodeID]int{}
	for number := range uint64(10) {
		shares[cluster.DealSuccessors(d, 1, fiveRegions, number)[0].Node()]++
	}
	if want := map[base.NodeID]int{2: 5, 3: 5}; !maps.Equal(shares, want) {
		t.Errorf("the leases go to %v, want %v", shares, want)
	}
}

func TestAHotRangeGoesToTheNearestGoodRegion(t *testing.T) {
	lost, d := fiveRegions.without(1)
	nodes := grid(5, 1)
	nodes[0].Sick, nodes[0].Fit = true, false
	sick := NewCluster(nodes)
	for d.ID = range 20 {
		if first := sick.HotSuccessors(d, 1, fiveRegions)[0].Node(); first != 2 {
			t.Errorf("a sick node in us-east gives it to node %d, and not to us-central", first)
		}
		if first := lost.HotSuccessors(d, 1, fiveRegions)[0].Node(); first != 4 {
			t.Errorf("when us-central has the clients of us-east it goes to node %d, and not to eu-west", first)
		}
	}
}
