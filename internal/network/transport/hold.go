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
	switch {
	case class == host.Unhurried && (beating || l.net.pacer.busy(now)) && l.expectsCompany(now):
		return unhurried
	case beating && l.peer.roundTrip() > distant:
		return onBeat
	}
	return atOnce
}

// expectsCompany reports whether the link is so busy that a held message is likely to leave with another.
func (l *link) expectsCompany(now time.Duration) bool {
	lastWrite := time.Duration(l.lastWrite.Load())
	return lastWrite != 0 && now-lastWrite < 3*host.MaxHold
}

// EndBeat writes what has waited for the node's beat. While it is called regularly, Live messages to distant peers wait
// for the next call.
func (n *Network) EndBeat() {
	n.holding.beatUntil.Store(int64(time.Since(epoch) + host.BeatOverdue))
	n.holding.release()
}

// holding is the links whose queues hold messages that are not due yet. One timer serves them all, and it fires only if
// no beat comes first.
type holding struct {
	beatUntil atomic.Int64 // since epoch

	mu      sync.Mutex
	batches []heldBatch // some may have left already
	timer   *time.Timer // runs while there are any
}

type heldBatch struct {
	link   *link
	number uint64        // see queue.taken
	until  time.Duration // since epoch
}

func (h *holding) hasBeat(now time.Duration) bool { return now < time.Duration(h.beatUntil.Load()) }

func (h *holding) add(l *link, number uint64, u urgency) {
	now := time.Since(epoch)
	held := heldBatch{link: l, number: number}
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
	now := time.Since(epoch)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.batches = slices.DeleteFunc(h.batches, func(held heldBatch) bool {
		if held.until <= now && held.link.queue.release(held.number) {
			held.link.wake()
		}
		return held.until <= now
	})
	if len(h.batches) > 0 {
		h.setTimer(now)
	} else if h.timer != nil {
		h.timer.Stop()
	}
}

func (h *holding) setTimer(now time.Duration) {
	wait := max(holdStep, time.Duration(h.beatUntil.Load())-now)
	if h.timer == nil {
		h.timer = time.AfterFunc(wait, h.release)
	} else {
		h.timer.Reset(wait)
	}
}
