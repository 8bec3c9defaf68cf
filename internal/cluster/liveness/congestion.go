package liveness

import "time"

// When a machine's network is full, its nodes miss their passive peers. They then ping, greet, question and probe those,
// and in a large cluster that is enough to keep the network full. So a node whose own pings queue does little of that
// until they no longer do. What it sends to the peers that it watches stays as it is. See journal/congestion.md.

// congestedFor outlasts the silence after which a peer is missed, or the traffic would resume as each queue empties.
const congestedFor = 2 * time.Second

// Congested reports whether this node is in a large cluster, and should send its passive peers as little as it can.
func (t *Tracker) Congested() bool { return t.congested.Load() }

// judgeCongestion goes by the answers that have come, so peers that die do not count as late.
func (t *Tracker) judgeCongestion(now time.Duration) {
	var prompt, late int
	for _, p := range t.members {
		switch {
		case !p.Watched || !p.Live:
		case p.Queueing > overdueAfter:
			late++
		default:
			prompt++
		}
	}
	if late > 0 && late >= prompt {
		t.congestedUntil = now + congestedFor
	}
	hearsNobody := late+prompt == 0 // answers that take longer than the silence do not count at all
	t.congested.Store(len(t.nodes) > largeCluster && (hearsNobody || now < t.congestedUntil))
}
