package transport

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// ShortestTick is the usual time between a busy node's Live frames to a peer in its region.
const ShortestTick = time.Millisecond

// ticker writes a busy node's frames inside its region, to all peers at one moment. With a pause of its own, each link
// woke a goroutine twice for every frame, and mostly a thread too. journal/ticks.md has the measurements.
type ticker struct {
	every atomic.Int64
	timer *time.Timer // runs while anything waits

	mu       sync.Mutex
	batches  []heldBatch // some may have left already
	before   func()      // see BeforeFrame
	tickedAt time.Duration
}

func (t *ticker) init() {
	t.every.Store(int64(ShortestTick))
	t.timer = time.NewTimer(time.Hour)
	t.timer.Stop()
}

// SetTick replaces ShortestTick, for a node that is short of CPU.
func (n *Network) SetTick(every time.Duration) { n.ticker.every.Store(int64(every)) }

func (t *ticker) gap() time.Duration { return time.Duration(t.every.Load()) }

// add has a batch written at the next tick.
func (t *ticker) add(l *link, number uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.startIfIdle(l)
	t.batches = append(t.batches, heldBatch{link: l, number: number, until: l.wantedFrom()})
}

// BeforeFrame implements host.Batching.
func (n *Network) BeforeFrame(to base.NodeID, do func()) bool {
	l := &n.peer(to).links[host.Live]
	switch l.urgencyOf(host.Live) {
	case onBeat:
		n.holding.mu.Lock()
		defer n.holding.mu.Unlock()
		n.holding.before = do
	case onTick:
		n.ticker.mu.Lock()
		defer n.ticker.mu.Unlock()
		n.ticker.startIfIdle(l)
		n.ticker.before = do
	default:
		return false
	}
	return true
}

func (t *ticker) isIdle() bool { return len(t.batches) == 0 && t.before == nil }

func (t *ticker) startIfIdle(l *link) {
	if t.isIdle() {
		last := max(t.tickedAt, time.Duration(l.lastWrite.Load()))
		t.timer.Reset(last + t.gap() - time.Since(epoch))
	}
}

// A frame costs its receiver as much as its sender, and a node that has lost most of its CPU would spend the rest on
// frames. So each frame carries its sender's tick, and a busy node sends a peer no more than about one in that time.

func (p *peer) wantedGap() time.Duration { return time.Duration(p.tick.Load()) }

// FrameGap implements host.Batching.
func (n *Network) FrameGap(with base.NodeID) time.Duration {
	return max(n.ticker.gap(), n.peer(with).wantedGap())
}

// wantedFrom returns from when the peer wants the link's next frame. It is a little early, so that two nodes whose
// ticks are about the same skip none.
func (l *link) wantedFrom() time.Duration {
	return time.Duration(l.lastWrite.Load()) + l.peer.wantedGap()*3/4 - ShortestTick
}

func (t *ticker) run(ctx context.Context) {
	for {
		select {
		case <-t.timer.C:
			t.tick(0)
		case <-ctx.Done():
			return
		}
	}
}

// tickIfNearlyDue is for the end of a beat, which has just made most of the replies, and is awake anyway.
func (t *ticker) tickIfNearlyDue() { t.tick(t.gap() / 2) }

// tick writes the batches that are wanted, unless the last tick was less than some time ago.
func (t *ticker) tick(least time.Duration) {
	var room [32]heldBatch
	now := time.Since(epoch)
	t.mu.Lock()
	if t.isIdle() || now-t.tickedAt < least {
		t.mu.Unlock()
		return
	}
	t.tickedAt = now
	if before := t.before; before != nil {
		t.before = nil
		t.mu.Unlock()
		before()
		t.mu.Lock()
	}
	due := room[:0]
	t.batches = slices.DeleteFunc(t.batches, func(held heldBatch) bool {
		if held.until <= now {
			due = append(due, held)
		}
		return held.until <= now
	})
	if t.isIdle() {
		t.timer.Stop()
	} else {
		t.timer.Reset(t.gap())
	}
	t.mu.Unlock()
	for _, held := range due {
		if held.link.queue.release(held.number) {
			held.link.flush()
		}
	}
}
