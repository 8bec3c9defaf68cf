package node

import (
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
	"regionfast/internal/network/transport"
)

// journal/the-beat.md has the measurements behind these.
const (
	tempoEvery = 500 * time.Millisecond
	// Below this many Live messages a second, a beat would find little to put together.
	fewestMessages = 1000
	// The period rises from the first to the second as the node's cores fill, and mostly in the last quarter.
	roomyPeriod, fullPeriod = 2 * time.Millisecond, host.LongestBeat
	// A period is at most this share of the trip to a majority, so a cluster in one building has no beat.
	periodsPerTrip = 8
)

// tempo is the host.Tempo of a real node. It trades a commit's time for CPU as far as CPU is short.
type tempo struct {
	*transport.Network
	supply cpuSupply

	at       time.Time
	messages uint64        // the count at that time
	spare    time.Duration // likewise, of the CPU that the node could have used and did not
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
	if rate >= fewestMessages {
		t.period = periodFor(t.busy(), slices.Collect(maps.Values(t.RoundTrips())))
		if d, err := time.ParseDuration(os.Getenv("XBEAT")); err == nil { //XX
			t.period = d //XX
		} //XX
	}
	return t.period
}

// busy returns how full the node's cores have been since the last call, with its own work or another program's.
func (t *tempo) busy() float64 {
	since := t.supply.at
	used, offered := t.supply.read()
	spare := offered - used - t.spare
	t.spare = offered - used
	if since.IsZero() {
		return 0
	}
	return 1 - spare.Seconds()/time.Since(since).Seconds()/float64(priority.Cores())
}

// periodFor returns the period for cores that are so full, from 0 to 1, given the round trips to the other nodes.
func periodFor(busy float64, trips []time.Duration) time.Duration {
	trips = append(trips, 0) // to the node itself
	slices.Sort(trips)
	busy = min(max(busy, 0), 1)
	period := roomyPeriod + time.Duration(math.Pow(busy, 4)*float64(fullPeriod-roomyPeriod))
	period = min(period, trips[len(trips)/2]/periodsPerTrip)
	if period < roomyPeriod {
		return 0
	}
	return period
}
