package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
)

func grid(regions, seats int) (nodes []Node) {
	for seat := range seats {
		for region := range regions {
			nodes = append(nodes, Node{ID: base.NodeID(len(nodes) + 1), Region: fmt.Sprint("r", region), Bucket: seat, Live: true, Fit: true})
		}
	}
	return nodes
}

func TestNodesGetEvenSharesAndFourPartners(t *testing.T) {
	c, grown := NewCluster(grid(5, 30)), NewCluster(grid(5, 31))
	shares, moved := map[base.NodeID]int{}, 0
	for lot := range uint32(60_000) {
		d := &directory.Descriptor{PlacementKey: lot * 2654435761}
		targets := c.Targets(d)
		for _, id := range targets {
			if shares[id]++; c.Node(id).Bucket != c.Node(targets[0]).Bucket {
				t.Fatalf("%v are in different seats", targets)
			}
		}
		if !slices.Equal(targets, grown.Targets(d)) {
			moved++
		}
	}
	for id, share := range shares {
		if share < 1800 || share > 2200 {
			t.Errorf("node %d has %d replicas, where 2,000 is even", id, share)
		}
	}
	if moved > 2200 {
		t.Errorf("one more seat in 31 moves %d of 60,000 ranges", moved)
	}
}

func TestDeadRegionKeepsItsReplicaAndDeadNodeDoesNot(t *testing.T) {
	nodes := grid(5, 2)
	d := &directory.Descriptor{PlacementKey: 7}
	for _, id := range NewCluster(slices.Clone(nodes)).Targets(d) {
		d.Add(id, directory.Voter)
	}
	lost := nodes[d.Replicas[0].ID.Node()-1]
	for _, whole := range []bool{false, true} {
		for i := range nodes {
			if nodes[i].ID == lost.ID || whole && nodes[i].Region == lost.Region {
				nodes[i].Live, nodes[i].Unwanted = false, true
			}
		}
		if targets := NewCluster(slices.Clone(nodes)).Targets(d); len(targets) != 5 || slices.Contains(targets, lost.ID) != whole {
			t.Errorf("whole region dead: %v; targets %v; lost %d", whole, targets, lost.ID)
		}
	}
}

func TestThreeRegionsSurviveTheLossOfAny(t *testing.T) {
	nodes := grid(3, 1)
	for seat := 1; seat < 4; seat++ {
		nodes = append(nodes, Node{ID: base.NodeID(10 + seat), Region: "r2", Bucket: seat, Live: true})
		if targets := NewCluster(slices.Clone(nodes)).Targets(&directory.Descriptor{}); len(targets) != 3 {
			t.Errorf("with %d nodes in one region and one in each other, the targets are %v", seat+1, targets)
		}
	}
}

func TestDeadNodeStaysIfNoneCanReplaceIt(t *testing.T) {
	nodes, d := append(grid(4, 1), Node{ID: 5, Region: "r0", Bucket: 1, Unwanted: true}), &directory.Descriptor{}
	for _, n := range nodes {
		d.Add(n.ID, directory.Voter)
	}
	if targets := NewCluster(nodes).Targets(d); len(targets) != 5 {
		t.Errorf("the targets are %v", targets)
	}
}

func voters(d *directory.Descriptor) int {
	return len(slices.DeleteFunc(slices.Clone(d.Replicas), func(r directory.Replica) bool { return r.Role == directory.Learner || r.Role == directory.Outgoing }))
}

func TestDeadNodesNeverLowerTheNumberOfTargets(t *testing.T) {
	for seed := range uint64(5000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		nodes := grid(1+rng.IntN(5), 1+rng.IntN(4))
		d := &directory.Descriptor{PlacementKey: rng.Uint32()}
		for _, id := range NewCluster(slices.Clone(nodes)).Targets(d) {
			d.Add(id, directory.Voter)
		}
		for i := range nodes {
			if rng.IntN(2) == 0 {
				nodes[i].Live, nodes[i].Unwanted = false, true
			}
		}
		if targets := NewCluster(nodes).Targets(d); len(targets) < len(d.Replicas) {
			t.Fatalf("seed %d: %v is to shrink to %v, among %+v", seed, d.Replicas, targets, nodes)
		}
	}
}

func TestMovesEndAtTheTargetsAndNeverLoseARegion(t *testing.T) {
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		nodes := grid(1+rng.IntN(5), 1+rng.IntN(5))
		d := &directory.Descriptor{PlacementKey: rng.Uint32()}
		for _, id := range NewCluster(slices.Clone(nodes)).Targets(d)[:1+rng.IntN(min(5, len(nodes)))] {
			d.Add(id, directory.Voter)
		}
		d.PlacementKey = rng.Uint32()
		late := rng.IntN(len(nodes)) // is down at first
		regions := func(c *Cluster) int {
			seen := map[string]bool{}
			for _, r := range d.Replicas {
				if r.Role == directory.Voter || r.Role == directory.Incoming {
					seen[c.Node(r.ID.Node()).Region] = true
				}
			}
			return len(seen)
		}
		for _, up := range []bool{false, true} {
			nodes[late].Live = up
			c := NewCluster(slices.Clone(nodes))
			for steps := 0; !Settled(d, c.Targets(d)); steps++ {
				next, before := c.Step(d, c.Targets(d), func(id directory.ReplicaID) bool { return c.Node(id.Node()).Live }), regions(c)
				if next == nil && !up {
					break
				} else if next == nil || steps > 8 {
					t.Fatalf("seed %d: stuck at %v on the way to %v", seed, d.Replicas, c.Targets(d))
				}
				if had := voters(d); voters(next) < min(had, len(c.Targets(d))) {
					t.Fatalf("seed %d: %v has fewer voters than %v", seed, next.Replicas, d.Replicas)
				}
				if d = next; regions(c) < before {
					t.Fatalf("seed %d: %v has lost a region", seed, d.Replicas)
				}
			}
		}
	}
}

func TestLeaseFollowsOnlyAClearMajority(t *testing.T) {
	for _, c := range []struct {
		theirsInTen int
		want        string
	}{{5, "ours"}, {6, "ours"}, {8, "theirs"}} {
		var traffic Traffic
		for i := range 1000 {
			traffic.Note(map[bool]string{true: "theirs", false: "ours"}[i*7%10 < c.theirsInTen], time.Duration(i)*time.Second)
		}
		if got := traffic.Draws("ours"); got != c.want {
			t.Errorf("%d in ten from elsewhere draw the lease to %s", c.theirsInTen, got)
		}
	}
}

func TestABusyLeaseFollowsALastingShiftButNoBurst(t *testing.T) {
	var traffic Traffic
	var now time.Duration
	send := func(length time.Duration, regions ...string) (everDrawn bool) {
		for i := range int(length / time.Millisecond) {
			now += time.Millisecond
			traffic.Note(regions[i%len(regions)], now)
			everDrawn = everDrawn || traffic.Draws("ours") != "ours"
		}
		return everDrawn
	}
	for range 8 {
		if send(2300*time.Millisecond, "ours", "theirs", "third", "fourth") || send(time.Second/2, "theirs") {
			t.Fatalf("a burst of half a second drew the lease, by %v", now)
		}
	}
	if !send(5*time.Second, "theirs") {
		t.Error("a shift of 5 s did not draw the lease")
	}
}

func TestARegionOnItsWayOutCostsNoCopies(t *testing.T) {
	nodes := []Node{{ID: 6, Region: "c", Live: true, Leaving: true, Unwanted: true}}
	for i, region := range "ababa" {
		nodes = append(nodes, Node{ID: base.NodeID(i + 1), Region: string(region), Bucket: i / 2, Live: true})
	}
	if targets := NewCluster(nodes).Targets(&directory.Descriptor{}); len(targets) != Copies || slices.Contains(targets, 6) {
		t.Errorf("the range belongs on %v", targets)
	}
}

// A fourth or fifth copy would let one region's loss take the majority, so these survive one lost disk, not two.
func TestALeaverFindsNoHeirWhereTwoRegionsOfThreeHaveOneNode(t *testing.T) {
	nodes := []Node{{ID: 6, Region: "c", Bucket: 1, Live: true, Leaving: true, Unwanted: true}}
	for i, region := range "abcaa" {
		nodes = append(nodes, Node{ID: base.NodeID(i + 1), Region: string(region), Bucket: max(i-2, 0), Live: true})
	}
	if targets := NewCluster(nodes).Targets(&directory.Descriptor{}); len(targets) != 3 || slices.Contains(targets, 6) {
		t.Errorf("the range belongs on %v", targets)
	}
}

func TestTheKeyOfABucketPicksItInRegionsOfAnySize(t *testing.T) {
	for bucket := range 52 {
		key := KeyOfBucket(bucket)
		for buckets := bucket + 1; buckets <= 256; buckets++ {
			if got := jump(uint64(key), buckets); got != bucket {
				t.Fatalf("among %d buckets, the key of bucket %d picks %d", buckets, bucket, got)
			}
		}
	}
}
