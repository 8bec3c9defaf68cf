package liveness

import "time"

// A break that is shorter than Period ends no support, and under TCP it loses no message. It shows only as an answer
// that is far later than those before it. Package health counts such breaks.
const (
	// brokenFor is how late an answer must be. It is below pingEvery, so that one lost ping counts.
	brokenFor = 175 * time.Millisecond
	// promptWithin is how late an answer or a tick may be while nothing is wrong.
	promptWithin = 50 * time.Millisecond
)

// countBreak takes the delay of a peer's answer, beyond the bare round trip, before anything else is noted of it.
//
// A standing queue is no break, so a prompt answer must lie between two. Nor is a stall of this node.
func (t *Tracker) countBreak(p *peer, delay, now time.Duration) {
	t.noteStall(now)
	if p.prompt && p.askedAt > t.stalledAt && now-p.askedAt > p.RoundTrip+brokenFor {
		p.Breaks++
		p.prompt = false
	}
	p.prompt = p.prompt || p.RoundTrip != 0 && delay < promptWithin
}

// noteStall looks whether this node's own tick is late.
func (t *Tracker) noteStall(now time.Duration) {
	if now-t.tickedAt > tickEvery+promptWithin {
		t.stalledAt = now
	}
}
