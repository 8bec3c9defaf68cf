package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base/host"
)

// holdStep is how often held messages are looked at, if no beat does that. Unhurried ones wait for at least
// host.MaxHold less one step.
const holdStep = host.MaxHold / 3

// urgency says when a batch is to be written. It is that of its most urgent message.
type urgency uint8

const (
	unhurried urgency = iota + 1 // after about host.MaxHold
	onBeat                       // at the end of the node's next beat
	onTick                       // with the node's next frames inside its region
	atOnce
)

// urgencyOf returns how soon a message of a class is to leave. A link to the node itself has no round trip, and is
// never written to.
func (l *link) urgencyOf(class host.Class) urgency {
	if class.Carrier() != host.Live {
		return atOnce
	}
	now := time.Since(epoch)
	beating := l.net.holding.hasBeat(now)
	busy := l.net.pacer.busy(now)
	if class == host.Unhurried && (beating || busy) && l.wroteWithin(3*host.MaxHold, now) {
		return unhurried
	}
	switch far := l.peer.isDistant(); {
	case far && beating:
		return onBeat
	case !far && busy && l.wroteWithin(2*max(l.net.ticker.gap(), l.peer.wantedGap()), now):
		return onTick
	}
	return atOnce
}

// wroteWithin tells whether the link is so busy that a held message is likely to leave with another.
func (l *link) wroteWithin(d, now time.Duration) bool {
	lastWrite := time.Duration(l.lastWrite.Load())
	return lastWrite != 0 && now-lastWrite < d
}

// EndBeat writes what has waited for the node's beat. While it is called regularly, Live messages to distant peers wait
// for the next call.
func (n *Network) EndBeat() {
	n.holding.beatUntil.Store(int64(time.Since(epoch) + host.BeatOverdue))
	if before := n.holding.takeBefore(); before != nil {
		before()
	}
	n.holding.release()
	n.ticker.tickIfNearlyDue()
}

// holding is the links whose queues hold messages that are not due yet. One timer serves them all, and it fires only if
// no beat comes first.
type holding struct {
	beatUntil atomic.Int64 // since epoch

	mu      sync.Mutex
	batches []heldBatch // some may have left already
	timer   *time.Timer // runs while there are any
	before  func()      // see BeforeFrame
}

func (h *holding) takeBefore() (before func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	before, h.before = h.before, nil
	return before
}

type heldBatch struct {
	link   *link
	number uint64        // see queue.taken
	until  time.Duration // since epoch
}

func (h *holding) hasBeat(now time.Duration) bool { return now < time.Duration(h.beatUntil.Load()) }

func (h *holding) add(l *link, number uint64, u urgency) {
	now := time.Since(epoch)
	held := heldBatch{link: l, number: number, until: l.wantedFrom()}
	if u == unhurried {
		held.until = now + host.MaxHold - holdStep
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.batches = append(h.batches, held)
	if len(h.batches) == 1 {
		h.setTimer(now)
	}
}

// release has the batches written that have waited long enough.
func (h *holding) release() {
	var room [16]*link
	for _, l := range h.takeDue(room[:0]) {
		l.flush()
	}
}

func (h *holding) takeDue(due []*link) []*link {
	now := time.Since(epoch)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.batches = slices.DeleteFunc(h.batches, func(held heldBatch) bool {
		if held.until <= now && held.link.queue.release(held.number) {
			due = append(due, held.link)
		}
		return held.until <= now
	})
	if len(h.batches) > 0 {
		h.setTimer(now)
	} else if h.timer != nil {
		h.timer.Stop()
	}
	return due
}

func (h *holding) setTimer(now time.Duration) {
	wait := max(holdStep, time.Duration(h.beatUntil.Load())-now)
	if h.timer == nil {
		h.timer = time.AfterFunc(wait, h.release)
	} else {
		h.timer.Reset(wait)
	}
}
