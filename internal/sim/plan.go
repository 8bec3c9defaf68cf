package sim

import (
	"math/rand/v2"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/version"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/kv/replica"
	"regionfast/internal/sim/world"
)

const (
	ms     = time.Millisecond
	second = time.Second
)

// plan is the shape of one run. Each seed gets only some of the programs and faults: a rare interleaving
// is likelier in a run that does a few things often than in one that does everything.
type plan struct {
	nodes         []world.Region // the first is the founder
	limits        replica.Limits
	catchUpRate   int64
	deadAfter     time.Duration
	orphanedAfter time.Duration
	syncTime      time.Duration // of a healthy disk, at most
	syncPerByte   time.Duration // besides
	cores         int           // of each node; zero: computing takes no time
	bandwidth     int64         // of each link, in bytes a second; zero: any
	// hearsRemovedFor is how long a removed node's messages still arrive. A server takes up to a second to hang up.
	hearsRemovedFor time.Duration

	splits   int // before the clients start
	clients  int
	think    time.Duration // between a client's transactions, at most
	hotRows  int           // how many rows get half of the traffic
	programs []program
	bursts   bool // of a heavy load, besides
	ships    bool // contended one-shot transactions go to the executor of hot rows

	handshakes        bool // nodes compare their timelines: see timelines.go
	echoes            bool // see cluster.intercept
	delaysExact       bool // the prepares of exact commits are often late
	holdsUnhurried    bool // see world.World
	followsChanges    bool // a reader follows all changes, as a change feed does
	alwaysUsesProxies bool // see route.Config
	alwaysRelays      bool // see core.Config
	clocksNeverStop   bool // see core.Config
	scriptedRanges    bool // see core.Config
	machinePerRegion  bool // the nodes of a region stop together; otherwise each has a machine of its own

	witnessAbroad clock.AbroadPolicy // see core.Config
	nearNode      base.NodeID        // has clock.AbroadNever all the same
	gate          *version.Gate      // of every node; nil: the newest version

	// beat is the period of the nodes' beats, which start and stop now and then. Zero means none.
	beat time.Duration

	faults   []fault
	episodes []episode
	lossy    bool          // an operator gives commits up, so the history is not checked
	gap      time.Duration // between faults, at most
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// someOf keeps each choice with even odds, and at least one.
func someOf[T any](r *rand.Rand, choices []T) []T {
	some := []T{oneOf(r, choices...)}
	for _, choice := range choices {
		if r.IntN(2) == 0 {
			some = append(some, choice)
		}
	}
	return some
}

func upTo(r *rand.Rand, d time.Duration) time.Duration { return 1 + time.Duration(r.Int64N(int64(d))) }

// smallRange is a size that a few hundred versions pass.
const smallRange = 6 << 10

// randomPlan is the plan of a run that has no script.
func randomPlan(seed uint64) *plan {
	p := newPlan(seed)
	p.followsChanges = seed%3 == 0
	p.clocksNeverStop = seed/2%3 == 0 // so its races are those of a region with many nodes, whose witnesses are near
	last := &p.episodes[len(p.episodes)-1]
	switch seed % 32 {
	case 5, 13, 21:
		*last = laggards
	case 9:
		*last = standIns
	case 12, 24, 30:
		*last = partialOutage
	case 3, 17, 27:
		*last = migrations
		p.clocksNeverStop = false
	}
	if seed%4 == 2 {
		p.episodes = append([]episode{duels}, p.episodes...)
	}
	if seed%5 < 2 {
		p.limits.AppendBytes = 100 // an entry or two, so that a follower can have a part of what it lacks
	}
	p.limits.Elections = []int{0, 1, 1}[seed/7%3]
	p.limits.GeneralEvery = []int{0, 0, 0, 0, 1, 3, 10}[seed%7]
	p.alwaysRelays = seed/3%2 == 0
	p.machinePerRegion = seed/32%4 == 0
	if seed%7 == 3 {
		p.witnessAbroad = clock.AbroadNever
	}
	if seed%16 == 11 && len(p.nodes) < 8 { // so that some region's nodes would be each other's witnesses
		p.nodes = append(p.nodes, p.nodes[0], p.nodes[0])
	}
	p.echoes = seed%3 != 1
	p.limits.CarriedBytes = int64(seed / 5 % 2) // ranges of more than one version then merge in place
	p.limits.Cores = int(seed % 3)
	p.beat = []time.Duration{0, 0, 0, 0, 4 * ms, 8 * ms}[seed/11%6]
	if seed%16 == 7 {
		p.bursts = true
		p.limits.RangeBytes = max(p.limits.RangeBytes, 200*smallRange) // or some range would always be splitting
	}
	return p
}

func newPlan(seed uint64) *plan {
	r := rand.New(rand.NewPCG(seed, 3))
	p := &plan{
		limits: replica.Limits{
			RangeBytes: 1 << 40, RangeRate: oneOf(r, 1, 4000, 4000, 4000),
			LogBytes: oneOf[int64](r, 0, 0, 32<<10, 1<<30), ChunkBytes: oneOf(r, 200, 256<<10),
			Retention: oneOf(r, 3*second, 6*second, time.Hour), Checkpoints: oneOf(r, 700*ms, 1500*ms, 3*second, 5*second),
		},
		deadAfter: oneOf(r, 2*second, time.Hour),
		syncTime:  oneOf(r, ms, ms, 10*ms, 80*ms),
		splits:    r.IntN(5), clients: oneOf(r, 3, 6, 10, 16, 24), think: oneOf(r, 20*ms, 200*ms, 400*ms), hotRows: 1 + r.IntN(4),
		programs: someOf(r, programs),
		faults:   someOf(r, faults), gap: oneOf(r, 500*ms, 1500*ms, 3*second),
	}
	regions := r.Perm(world.Regions)[:oneOf(r, 5, 5, 5, 5, 5, 5, 4, 3, 3, 3, 2, 1)]
	for _, region := range regions {
		p.nodes = append(p.nodes, world.Region(region))
	}
	for range min(oneOf(r, 0, 0, 0, 0, 0, 1, 1, 2, 2, 3, oneOf(r, 4, 5, 10)), 2*len(regions)) {
		p.nodes = append(p.nodes, p.nodes[len(p.nodes)%len(regions)])
	}
	for range 1 + r.IntN(2) {
		p.episodes = append(p.episodes, oneOf(r, storm, storm, storm, oldDisks, oldDisks, wipes, regionLoss, unmountedDisks))
	}
	p.limits.MergeAfter, p.limits.Audits = oneOf(r, 0, 0, 200*ms, 800*ms), oneOf(r, 100*ms, second)
	p.orphanedAfter = oneOf(r, second, 3*second, 8*second)
	p.limits.RangeBytes = oneOf[int64](r, 1<<40, 1<<40, 1<<40, 1<<40, smallRange)
	if r.IntN(4) == 0 {
		p.programs = append(p.programs, useView, useView, replaceView)
	}
	p.ships = r.IntN(2) == 0
	p.holdsUnhurried = r.IntN(2) == 0
	p.alwaysUsesProxies = r.IntN(4) != 0
	p.limits.CacheBytes = oneOf[int64](r, 0, 8<<10, 8<<10, 32<<10, 32<<10, 8<<20)
	return p
}
