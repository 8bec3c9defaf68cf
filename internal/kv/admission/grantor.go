package admission

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// ObserveEvery is how often a busy node calls Observe.
	ObserveEvery = 25 * time.Millisecond
	// The recent and the lasting delay are the medians of so many measurements. A pause of the process, or one long
	// turn of a shard, spoils fewer than half of the second kind, and so shrinks no window.
	recentSamples, lastingSamples = 5, 15

	// Queues can have causes that refusing transactions does not cure, such as another program on the machine. So a
	// node always leaves this many credits to its own clients, and shares this many evenly among all gateways.
	smallestOwn, smallestShared = 48, 192
	// One starved core cannot end smallestOwn calls within a client's second, and each client that gives up costs a login.
	smallestOwnPerCore = smallestOwn / 2
	// Nor does it shrink its grant while fewer than fewCalls are under way from all of them. A transaction needs the grants
	// of several nodes, so each that is too low idles the others too. Late commits still hold such a node's callers back.
	fewCalls = 3 * smallestShared
	// longestWanted is how long a call should take on a full node when a failover begins. Elections and logins can then
	// take two thirds of the CPU, and calls still end within a client's second.
	longestWanted = 300 * time.Millisecond
)

// Grantor sizes a node's two windows from its queues: one for its own clients' transactions, and one for the calls
// that each gateway sends to its leaseholders. Observe is for one task. The rest is safe for concurrent use.
type Grantor struct {
	Cores float64 // of the node, or zero if that is not known

	grant      atomic.Int64 // perGateway's size, for the shards to read
	heaviest   atomic.Int64 // the most credits that one gateway has reported in use since the last observation
	calls      atomic.Int64 // that have come since then
	backlogAge atomic.Int64 // see BacklogAge
	delay      atomic.Int64 // see Delay

	observedAt      time.Duration
	samples         [lastingSamples]time.Duration // measurements of the delay, the newest first
	delays          delays
	own, perGateway window
	intake          intake
	callRate        float64 // from all gateways, a second
}

// Others is what a Grantor needs to know of the rest of the cluster.
type Others struct {
	Nodes    int
	Electing bool // a node that shares ranges with this one has just fallen silent, so elections are to come or under way
}

// BacklogAge returns how long the transactions that this node admits have waited since their first try, on average.
func (g *Grantor) BacklogAge() time.Duration { return time.Duration(g.backlogAge.Load()) }

// Delay returns how long work has lately waited in the node's queues.
func (g *Grantor) Delay() time.Duration { return time.Duration(g.delay.Load()) }

// Grant returns how many calls each gateway may have under way at this node.
func (g *Grantor) Grant() int {
	if grant := g.grant.Load(); grant != 0 {
		return int(grant)
	}
	return idleWindow
}

// NoteUse takes a gateway's count of the credits that it has in use at this node.
func (g *Grantor) NoteUse(credits int) {
	g.calls.Add(1)
	if int64(credits) > g.heaviest.Load() {
		g.heaviest.Store(int64(credits)) // a race loses one sample of many
	}
}

// Observe takes how long work now waits in the node's queues, and resizes the windows. The limiter is the node's own.
func (g *Grantor) Observe(now, delay time.Duration, gate *Limiter, others Others) {
	elapsed := max(now-g.observedAt, time.Millisecond)
	g.observedAt = now
	copy(g.samples[1:], g.samples[:])
	g.samples[0] = delay
	g.delays = delays{recent: g.median(recentSamples), lasting: g.median(lastingSamples)}
	g.delay.Store(int64(g.delays.recent))

	heaviest := int(g.heaviest.Swap(0))
	g.callRate += min(elapsed.Seconds()/trip.Seconds(), 1) * (float64(g.calls.Swap(0))/elapsed.Seconds() - g.callRate)
	g.perGateway.update(elapsed, g.delays, heaviest, g.smallestGrant(heaviest, others.Nodes), idleWindow)
	g.grant.Store(int64(g.perGateway.size))

	used, admitted := gate.takeUse(g.Cores)
	g.intake.add(admitted, elapsed)
	g.backlogAge.Store(int64(g.intake.age))
	most := g.mostOwn(used, admitted.ended, others.Electing)
	g.own.update(elapsed, g.delays, used, g.smallestOwnWindow(), g.ownIdleWindow())
	g.own.size = min(g.own.size, most)
	gate.setOwnLimit(int(g.own.size), g.delays.lasting)
}

// smallestGrant returns the grant that leaves fewCalls to all gateways together. Most calls come from the
// few in the node's own region, so an even share of those would leave far fewer.
func (g *Grantor) smallestGrant(heaviest, nodes int) int {
	even := max(smallestShared/(nodes+1), 2)
	inUse := g.callRate * (trip + QueuesOfACommit*g.delays.recent).Seconds() // by Little's law
	if inUse <= fewCalls {
		return max(even, min(int(g.perGateway.size), smallestShared))
	}
	return max(even, int(min(float64(heaviest), g.perGateway.size)*fewCalls/inUse))
}

// mostOwn returns how far the own window may grow, with so many credits in use and so many calls ended.
func (g *Grantor) mostOwn(used, ended int, electing bool) float64 {
	size := max(g.own.size, float64(g.ownIdleWindow()))
	most := math.Inf(1)
	if float64(used) >= size/2 { // As in TCP, only an answer widens it. Calls to a lost node make no queue here.
		most = size + float64(ended)
	}
	if electing && g.delays.recent > TargetDelay/4 { // The cores are nearly full, so more calls would only take longer.
		most = min(most, max(size, g.intake.endRate*longestWanted.Seconds()))
	}
	return most
}

func (g *Grantor) smallestOwnWindow() int {
	if g.Cores == 0 {
		return smallestOwn
	}
	endInTime := g.intake.endRate * longestWanted.Seconds()
	return min(int(max(max(g.Cores, 1)*smallestOwnPerCore, endInTime)), smallestOwn)
}

func (g *Grantor) ownIdleWindow() int {
	if g.Cores == 0 {
		return idleWindow
	}
	return min(max(int(g.Cores*idlePerCore), idleWindow/2), idleWindow)
}

// median returns the median of the newest n measurements.
func (g *Grantor) median(n int) time.Duration {
	sorted := g.samples
	slices.Sort(sorted[:n])
	return sorted[n/2]
}

// Limiting reports whether the node's queues are long enough to hold a window down. It is for the task that calls Observe.
func (g *Grantor) Limiting() bool {
	return g.delays.lasting > TargetDelay/2 && (g.own.full || g.perGateway.full)
}

// Quiet reports whether so little is under way that Observe may be called less often. It is for the same task.
func (g *Grantor) Quiet() bool {
	return max(g.delays.lasting, g.samples[0]) < TargetDelay/4 && max(g.own.peak, g.perGateway.peak) < smallestOwn/2
}

// admissions sums the transactions that a gateway has admitted, and how long they had waited since their first try.
type admissions struct {
	count  int
	waited time.Duration
	ended  int // calls
}

// intake is moving averages of a gateway's admissions.
type intake struct {
	age     time.Duration
	endRate float64 // of calls, a second
}

// add takes the admissions of the elapsed time.
func (i *intake) add(a admissions, elapsed time.Duration) {
	const ageOver, rateOver = time.Second, 250 * time.Millisecond
	weight := func(over time.Duration) float64 { return 1 - math.Exp(-elapsed.Seconds()/over.Seconds()) }
	meanAge := a.waited / time.Duration(max(a.count, 1))
	i.age += time.Duration(weight(ageOver) * float64(meanAge-i.age))
	i.endRate += weight(rateOver) * (float64(a.ended)/elapsed.Seconds() - i.endRate)
}
