package admission

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base/codec"
)

// A client that times out takes its transaction to another gateway. If the transaction were the youngest there, it would
// wait through the whole backlog once more. So a gateway tells the others the age of each *stray*: a transaction whose
// client has hung up, has been sent away, or has not come back soon after a refusal. Most do come back, and cost no message.

const (
	// expectedBack is how long a client pauses after a refusal, at most. One that takes longer is waiting for a connection.
	expectedBack = 500 * time.Millisecond
	// TellStraysEvery spaces a gateway's messages, each of which has the oldest maxStraysTold. That is 30 kB a second.
	TellStraysEvery, maxStraysTold = 100 * time.Millisecond, 256
	// keepStraysFor is how long their ages are kept, at least, unless maxRemembered newer ones come. A client may spend
	// several timeouts waiting for connections.
	keepStraysFor = 5 * time.Second
	// Fingerprints up to lastLocal mean something at one gateway only.
	lastLocal = 1<<32 - 1
)

// Strays is a gateway's message to the others.
type Strays []stray

type stray struct {
	fingerprint uint64
	age         time.Duration
}

// Code reads or writes the message.
func (s *Strays) Code(c *codec.Coder) {
	codec.Slice(c, (*[]stray)(s), func(one *stray, c *codec.Coder) {
		codec.Uint(c, &one.fingerprint)
		millis := uint32(one.age.Milliseconds())
		codec.Uint(c, &millis)
		one.age = time.Duration(millis) * time.Millisecond
	})
}

// departure is a try that has ended without a final answer.
type departure struct {
	fingerprint  uint64
	firstTry, at time.Duration
}

// departures is those that the other gateways may have to be told of, in order. The limiter's mutex guards it.
type departures struct{ refused, left []departure }

func (d *departures) add(one departure, leaving bool) {
	list := &d.refused
	if leaving {
		list = &d.left
	}
	if one.fingerprint > lastLocal && len(*list) < maxRemembered {
		*list = append(*list, one)
	}
}

// TakeStrays returns the strays since the last call, which is about TellStraysEvery ago.
func (g *Limiter) TakeStrays() (strays Strays) {
	now := g.host.Now()
	g.mu.Lock()
	d := &g.departures
	due := 0
	for due < len(d.refused) && now-d.refused[due].at >= expectedBack {
		due++
	}
	for _, one := range slices.Concat(d.refused[:due], d.left) {
		if g.refusals.awaits(one) {
			strays = append(strays, stray{one.fingerprint, now - one.firstTry})
		}
	}
	d.refused = d.refused[due:]
	d.left = nil
	g.mu.Unlock()

	slices.SortStableFunc(strays, func(a, b stray) int { return cmp.Compare(b.age, a.age) })
	return strays[:min(len(strays), maxStraysTold)]
}

// HearOfStrays takes another gateway's message. Like TakeGrant, it does not wait for the limiter.
func (g *Limiter) HearOfStrays(strays Strays) {
	now := g.host.Now()
	h := &g.heard
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, one := range strays {
		firstTry := cmp.Or(now-one.age, 1) // which may be from before this node's clock began
		known, _ := h.firstTries.find(one.fingerprint)
		h.firstTries.put(one.fingerprint, earlier(known, firstTry), now)
	}
	h.at.Store(int64(now))
}

// heardStrays is what the other gateways have told.
type heardStrays struct {
	at         atomic.Int64 // of the last message, or zero
	mu         sync.Mutex
	firstTries memory[time.Duration]
}

// take returns when a transaction was first tried at another gateway, or zero.
func (h *heardStrays) take(fingerprint uint64, now time.Duration) time.Duration {
	if h.at.Load() == 0 {
		return 0
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.firstTries.take(fingerprint, now)
}

// earlier returns the earlier of two times, of which zero means never.
func earlier(a, b time.Duration) time.Duration { return min(cmp.Or(a, b), cmp.Or(b, a)) }
