package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
)

// model is a cluster of five regions whose nodes run their balancers, a round at a time. A node's CPU is a part for its
// clients, a part for its leases, and a part for the ranges that it follows. Nodes see each other's loads a round late,
// and with noise.
type model struct {
	*Cluster
	random     *rand.Rand
	ranges     []RangeLoad
	slowness   map[base.NodeID]float64 // added to 1
	noise      float64                 // the standard deviation of a reported utilization, as a part of it
	byRequests bool
	balancers  map[base.NodeID]*Balancer
	gossiped   Loads
	moves      int
	movesOf    map[base.RangeID]int
}

const modelRangesPerNode = 120

// newModel gives each region's ranges the same load in all, spread by a Zipf law of some skew.
func newModel(buckets int, skew float64) *model {
	m := &model{
		Cluster: NewCluster(grid(5, buckets)), random: rand.New(rand.NewPCG(1, 2)), noise: 0.04,
		slowness: map[base.NodeID]float64{}, balancers: map[base.NodeID]*Balancer{}, movesOf: map[base.RangeID]int{},
	}
	perRegion := buckets * modelRangesPerNode
	sum := 0.0
	for rank := range perRegion {
		sum += math.Pow(float64(rank+1), -skew)
	}
	for _, region := range m.regions {
		for rank := range perRegion {
			d := &directory.Descriptor{ID: base.RangeID(len(m.ranges) + 1), Home: region[0].Region}
			// Half of the load is even, as that of idempotency keys is.
			share := (math.Pow(float64(rank+1), -skew)/sum + 1/float64(perRegion)) / 2
			m.ranges = append(m.ranges, RangeLoad{Descriptor: d, Requests: 1000 * float64(buckets) * share, Bytes: 100 << 20})
			m.place(d, m.random.Uint32())
		}
	}
	for _, id := range m.IDs() {
		m.balancers[id] = new(Balancer)
	}
	return m
}

// place puts a range where a key says. Its first replica is at its home, and has the lease.
func (m *model) place(d *directory.Descriptor, key uint32) {
	d.PlacementKey = key
	d.Replicas = nil
	for _, id := range m.Targets(d) {
		d.Add(id, directory.Voter)
	}
}

func (m *model) loads() Loads {
	const clients, perLed, perFollowed = 0.2, 0.2 / 1000, 0.04 / 1000
	loads := Loads{}
	for _, id := range m.IDs() {
		loads[id] = NodeLoad{Utilization: clients}
	}
	for _, r := range m.ranges {
		for i, replica := range r.Replicas {
			load := loads[replica.ID.Node()]
			if i == 0 {
				load.Utilization += perLed * r.Requests
				load.Requests += r.Requests
			} else {
				load.Utilization += perFollowed * r.Requests
			}
			loads[replica.ID.Node()] = load
		}
	}
	for id, load := range loads {
		load.Utilization *= 1 + m.slowness[id]
		loads[id] = load
	}
	return loads
}

func (m *model) busiest() (most float64) {
	for _, load := range m.loads() {
		most = max(most, load.Utilization)
	}
	return most
}

// run plays some rounds, and returns how many ranges moved in them.
func (m *model) run(rounds int) int {
	before := m.moves
	for range rounds {
		measured := m.loads()
		stored := map[base.NodeID]int64{}
		led := map[base.NodeID][]RangeLoad{}
		for _, r := range m.ranges {
			led[r.Replicas[0].ID.Node()] = append(led[r.Replicas[0].ID.Node()], r)
			for _, replica := range r.Replicas {
				stored[replica.ID.Node()] += r.Bytes
			}
		}
		for _, id := range m.IDs() {
			load := measured[id]
			load.Utilization *= 1 + m.noise*m.random.NormFloat64()
			measured[id] = load
		}
		var relocations []Relocation
		for _, id := range m.IDs() {
			if m.gossiped == nil {
				break
			}
			late := m.gossiped[id]
			m.gossiped[id] = measured[id]
			loads := m.gossiped
			if m.byRequests {
				loads = m.ByRequests(loads)
			}
			if m.balancers[id].Due(m.Cluster, id, loads, false) {
				relocations = append(relocations, m.Shed(id, loads, stored, led[id], m.random.Uint64)...)
			}
			m.gossiped[id] = late
		}
		for _, r := range relocations {
			m.place(r.Range, r.PlacementKey)
			m.movesOf[r.Range.ID]++
			m.moves++
		}
		m.gossiped = measured
	}
	return m.moves - before
}

func TestEvenLoadMovesNothing(t *testing.T) {
	for _, buckets := range []int{2, 5, 15} {
		m := newModel(buckets, 0)
		for _, id := range m.IDs() {
			m.slowness[id] = 0.4 // so that only their evenness keeps them from shedding
		}
		if moves := m.run(60); moves > 0 {
			t.Errorf("with %d nodes in a region, %d ranges moved", buckets, moves)
		}
	}
}

func TestUnevenLoadIsEvenedOutAndThenStays(t *testing.T) {
	for _, c := range []struct {
		name    string
		buckets int
		change  func(*model)
		most    float64 // of the busiest node afterwards; the mean is about 0.57
	}{
		{"busy accounts", 30, func(*model) {}, 0.70},
		{"a merchant", 15, func(m *model) { m.ranges[500].Requests = 1800 }, 0.74},
		{"a slow machine", 5, func(m *model) { m.slowness[7] = 0.5 }, 0.70},
		{"one of two is slow", 2, func(m *model) { m.slowness[7] = 0.5 }, 0.76},
	} {
		m := newModel(c.buckets, 0.99)
		c.change(m)
		before := m.busiest()
		early := m.run(12)
		soon := m.busiest()
		early += m.run(24)
		late := m.run(60)
		again := 0
		for _, moves := range m.movesOf {
			again += moves - 1
		}
		t.Logf("%s: the busiest from %.2f to %.2f in two minutes, and %.2f; %d moves, then %d; %d of ranges that had moved",
			c.name, before, soon, m.busiest(), early, late, again)
		if m.busiest() > c.most || late > early/4 || again > m.moves/10 {
			t.Errorf("%s: not evened out, or not steady", c.name)
		}
	}
}

// Each half minute, a host takes half of the CPU of another tenth of the machines.
func TestByRequestsOnlyTheMerchantsNodeShedsAmongBusyHosts(t *testing.T) {
	play := func(byRequests bool, merchant float64) (m *model, moves int) {
		m = newModel(10, 0)
		m.byRequests = byRequests
		m.ranges[0].Requests += merchant
		for range 20 {
			for range len(m.IDs()) / 10 {
				m.slowness[m.IDs()[m.random.IntN(len(m.IDs()))]] = 1
			}
			moves += m.run(3)
			clear(m.slowness)
		}
		return m, moves
	}
	_, byCPU := play(false, 0)
	_, byRequests := play(true, 0)
	if byCPU == 0 || byRequests > 0 {
		t.Errorf("with even traffic, %d ranges moved by CPU, and %d by requests", byCPU, byRequests)
	}
	m, moves := play(true, 1500)
	holder := m.ranges[0].Replicas[0].ID.Node()
	left := m.loads()[holder].Requests
	t.Logf("by CPU %d moves; with a merchant %d moves, which leave its node %.0f requests of 2,500", byCPU, moves, left)
	if left > 1650 || m.movesOf[m.ranges[0].ID] > 0 || moves > 2*modelRangesPerNode {
		t.Error("the merchant's node was not relieved, or too much moved")
	}
}

func TestAnEmptiedNodeIsRefilledOnceItsHotRangeHasCooled(t *testing.T) {
	m := newModel(30, 0)
	const slower = 1.2 // so that the nodes are busy enough to shed
	for _, id := range m.IDs() {
		m.slowness[id] = slower - 1
	}
	hot := &m.ranges[0]
	holder := hot.Replicas[0].ID.Node()
	hot.Requests = 2500
	m.run(30)
	hot.Requests = 0
	emptied := m.loads()[holder].Utilization
	highest := 0.0
	for range 30 {
		m.run(1)
		highest = max(highest, m.loads()[holder].Utilization)
	}
	t.Logf("its utilization went from %.2f to at most %.2f", emptied, highest)
	if emptied > 0.4*slower || highest < 0.4*slower || highest > 0.6*slower {
		t.Error("it was not refilled, or was overfilled")
	}
}

func TestAnIdleClusterAndOneWithARegionDownMoveNothing(t *testing.T) {
	nodes := grid(5, 2)
	loads := Loads{}
	for _, n := range nodes {
		loads[n.ID] = NodeLoad{Utilization: 0.1}
	}
	everDue := func() bool {
		var b Balancer
		c := NewCluster(slices.Clone(nodes))
		return slices.ContainsFunc(make([]int, 10), func(int) bool { return b.Due(c, 1, loads, false) })
	}
	loads[1] = NodeLoad{Utilization: 0.25}
	if everDue() {
		t.Error("a node with most of its CPU to spare sheds ranges")
	}
	loads[1] = NodeLoad{Utilization: 0.9}
	if !everDue() {
		t.Error("a busy node sheds nothing")
	}
	nodes[4].Live = false
	nodes[9].Live = false
	if everDue() {
		t.Error("a node sheds ranges while a region is down")
	}
}
