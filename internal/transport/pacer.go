package transport

import (
	"sync/atomic"
	"time"
)

// journal/filling-frames.md has the measurements behind these.
const (
	frameGap = time.Millisecond // the least time between a busy node's Live writes to one peer
	// With more than four busy links a node waits longer, so as to write no more often than it does with four. But it
	// adds at most a sixteenth to a link's round trip, and so nothing inside a region.
	busyLinks, longestGap, tripShare = 4, 4 * time.Millisecond, 16
	loadWindow                       = 50 * time.Millisecond
	busyAt                           = 200 // messages in a window: 4,000 a second, which as lone frames cost a tenth of a core
)

// pacer decides whether the node is busy enough to trade a little delay for fewer frames. It counts
// messages, not frames, so that pausing does not itself make the node look idle.
type pacer struct {
	gap time.Duration

	windowStart atomic.Int64
	messages    atomic.Int64
	busyUntil   atomic.Int64
	// How many links have written in this window, and how many did in the last.
	links, crowd atomic.Int64
}

// note counts messages that were written at now, by a link whose write before that was at lastWrite.
func (p *pacer) note(now, lastWrite time.Duration, messages int) {
	if start := p.windowStart.Load(); now-time.Duration(start) > loadWindow && p.windowStart.CompareAndSwap(start, int64(now)) {
		p.messages.Store(0)
		p.crowd.Store(p.links.Swap(0))
	}
	if int64(lastWrite) < p.windowStart.Load() {
		p.links.Add(1)
	}
	if count := p.messages.Add(int64(messages)); count >= busyAt && count-int64(messages) < busyAt {
		p.busyUntil.Store(int64(now + 2*loadWindow))
	}
}

// pause returns how long a link that last wrote at lastWrite should wait before it writes again.
func (p *pacer) pause(now, lastWrite, roundTrip time.Duration) time.Duration {
	if now >= time.Duration(p.busyUntil.Load()) {
		return 0
	}
	gap := max(p.gap, min(p.gap*time.Duration(p.crowd.Load())/busyLinks, roundTrip/tripShare, longestGap))
	return max(0, lastWrite+gap-now)
}
