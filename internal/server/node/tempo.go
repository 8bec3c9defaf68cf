package node

import (
	"maps"
	"math"
	"slices"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
	"regionfast/internal/network/transport"
)

// journal/the-beat.md and journal/longer-beats.md have the measurements behind these.
const (
	tempoEvery = 500 * time.Millisecond
	// Below this many Live messages a second, a beat would find little to put together.
	fewestMessages = 1000
	// The period rises from the first to the second as the node's cores fill.
	roomyPeriod, fullPeriod = 2 * time.Millisecond, host.LongestBeat
	// A period is at most this share of the trip to a majority, so a cluster in one building has no beat.
	periodsPerTrip = 8
)

// tempo is the host.Tempo of a real node. It trades a commit's time for CPU as far as CPU is short.
type tempo struct {
	*transport.Network
	cores coreGauge

	at       time.Time
	messages uint64 // the count at that time
	period   time.Duration
}

func (t *tempo) Period() time.Duration {
	elapsed := time.Since(t.at)
	if elapsed < tempoEvery {
		return t.period
	}
	t.at = time.Now()
	messages := t.Traffic(host.Live).SentMessages
	rate := float64(messages-t.messages) / elapsed.Seconds()
	t.messages = messages
	if t.period > 0 { // the beat itself joins messages
		rate *= 1.5
	}
	t.period = 0
	tick := transport.ShortestTick
	if rate >= fewestMessages {
		busy := t.cores.busy()
		t.period = periodFor(busy, slices.Collect(maps.Values(t.RoundTrips())))
		if t.period > 0 {
			tick = tickFor(busy)
		}
	}
	t.SetTick(tick)
	return t.period
}

// tickFor returns the time between frames inside the region. Each millisecond more adds two or three to a read,
// which makes four hops. So it rises only once the cores are half full.
func tickFor(busy float64) time.Duration { return max(lengthening(busy, 2.5), transport.ShortestTick) }

// lengthening returns how much a node waits longer for the sake of its CPU, with cores that are so full. A higher
// power keeps more of that for full cores.
func lengthening(busy, power float64) time.Duration {
	return time.Duration(math.Pow(min(max(busy, 0), 1), power) * float64(fullPeriod-roomyPeriod))
}

// coreGauge measures how full a node's cores are.
type coreGauge struct {
	coreUse
	used time.Duration // by this process at that time, for each core
}

// busy returns the share since the last call. Other programs count, and so does time that a host steals, but
// work of low priority does not.
func (g *coreGauge) busy() float64 {
	before := *g
	*g = coreGauge{readCoreUse(), cpuTimePerCore()}
	if before.at.IsZero() {
		return 0
	}
	if g.cores == 0 || g.cores > priority.Cores() { // a container's quota is the limit
		return (g.used - before.used).Seconds() / g.at.Sub(before.at).Seconds()
	}
	spare := g.since(before.coreUse)
	return 1 - spare.idle - spare.niced
}

// periodFor returns the period for cores that are so full, from 0 to 1, given the round trips to the other nodes.
func periodFor(busy float64, trips []time.Duration) time.Duration {
	trips = append(trips, 0) // to the node itself
	slices.Sort(trips)
	period := min(roomyPeriod+lengthening(busy, 1), trips[len(trips)/2]/periodsPerTrip)
	if period < roomyPeriod {
		return 0
	}
	return period
}
