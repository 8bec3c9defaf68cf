package node

import (
	"maps"
	"math"
	"runtime"
	"slices"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
	"regionfast/internal/network/poll"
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
	// A node starts to gather when its cores are so full, and goes on while they are at least so. Gathering itself frees
	// some of them. It costs each exchange with a client about a period: journal/gathering.md.
	gatherFrom, gatherDownTo = 0.65, 0.45
)

// tempo is the host.Tempo of a real node. It trades a commit's time for CPU as far as CPU is short.
type tempo struct {
	*transport.Network
	pollers [host.Sources]*poll.Poller
	cores   coreGauge

	at       time.Time
	messages uint64 // the count at that time
	period   time.Duration
	wasBusy  float64
	gathers  bool
}

func (t *tempo) Gathers() bool { return t.gathers }

// Gather lets sockets wake their readers again if the next beat is a period late, as it is behind a long turn.
func (t *tempo) Gather(source host.Source) {
	if source == host.Clients {
		runtime.Gosched() // or the sync that has just been asked for would queue behind them
	}
	t.pollers[source].Gather(2*t.period, t.period)
}

func (t *tempo) EndBeat() { t.Network.EndBeat(t.gathers) }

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
	if rate < fewestMessages {
		t.gathers = false
		return 0
	}
	busy := t.cores.busy()
	t.period = periodFor(busy, slices.Collect(maps.Values(t.RoundTrips())))
	// On one core, gathering saved about 4% of the CPU, and lengthened the tail near the peak: journal/gathering.md.
	t.gathers = priority.Cores() > 1 && shouldGather(busy, t.wasBusy, t.gathers)
	t.wasBusy = busy
	return t.period
}

// shouldGather takes how full the cores are, and were at the last look. One burst, such as a flush, is no reason to start.
func shouldGather(busy, wasBusy float64, gathers bool) bool {
	if gathers {
		return busy >= gatherDownTo
	}
	return min(busy, wasBusy) >= gatherFrom
}

// coreGauge measures how full a node's cores are.
type coreGauge struct {
	at          time.Time
	spare, used time.Duration // the readings at that time
}

// busy returns the share since the last call. Other programs count, but work of low priority does not.
func (g *coreGauge) busy() float64 {
	idle, niced, cores := coreTimes()
	before := *g
	*g = coreGauge{at: time.Now(), spare: idle + niced, used: cpuTimePerCore()}
	if before.at.IsZero() {
		return 0
	}
	elapsed := g.at.Sub(before.at).Seconds()
	if cores == 0 || cores > priority.Cores() { // a container's quota is the limit
		return (g.used - before.used).Seconds() / elapsed
	}
	return 1 - (g.spare-before.spare).Seconds()/elapsed/float64(cores)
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

// openPollers gives the node a poller for each source of work.
func (n *node) openPollers() (closeAll func(), err error) {
	peers, err := poll.New()
	if err != nil {
		return nil, err
	}
	clients, err := poll.New()
	if err != nil {
		peers.Close()
		return nil, err
	}
	n.pollers = [host.Sources]*poll.Poller{host.Peers: peers, host.Clients: clients}
	return func() {
		clients.Close()
		peers.Close()
	}, nil
}
