package transport

import (
	"sync/atomic"
	"time"
)

// journal/filling-frames.md has the measurements behind these.
const (
	distant    = 20 * time.Millisecond // a peer with a longer round trip is in another region
	farGap     = 2 * time.Millisecond  // the least time between a busy node's Live writes to such a one, if it has no beat
	loadWindow = 50 * time.Millisecond
	busyAt     = 200 // messages in a window: 4,000 a second, which as lone frames cost a tenth of a core
)

// pacer decides whether the node is busy enough to trade a little delay for fewer frames. It counts
// messages, not frames, so that pausing does not itself make the node look idle.
type pacer struct {
	windowStart atomic.Int64
	messages    atomic.Int64
	busyUntil   atomic.Int64
}

// note counts messages that were written at now.
func (p *pacer) note(now time.Duration, messages int) {
	if start := p.windowStart.Load(); now-time.Duration(start) > loadWindow && p.windowStart.CompareAndSwap(start, int64(now)) {
		p.messages.Store(0)
	}
	if count := p.messages.Add(int64(messages)); count >= busyAt && count-int64(messages) < busyAt {
		p.busyUntil.Store(int64(now + 2*loadWindow))
	}
}

func (p *pacer) busy(now time.Duration) bool { return now < time.Duration(p.busyUntil.Load()) }
