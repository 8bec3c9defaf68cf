package admission

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// stillClock moves only when a test says so.
type stillClock struct {
	host.Machine
	now time.Duration
}

func (c *stillClock) Now() time.Duration { return c.now }

func TestCreditsThatNoCallUsesLapse(t *testing.T) {
	ctx, nodes := t.Context(), []base.NodeID{2}
	kept := func(ticket *Ticket) {
		_ = ticket.Acquire(ctx, nodes)
		ticket.KeepForLater()
	}
	for _, c := range []struct {
		name string
		take func(*Ticket)
		life time.Duration // or zero, if they stay
	}{
		{"running statements", func(ticket *Ticket) { _ = ticket.Enter(ctx) }, CreditLife},
		{"a retry's statements", kept, CreditLife},
		{"a shipment", func(ticket *Ticket) { _ = ticket.BeginShipment(ctx) }, CreditLife},
		{"a call", func(ticket *Ticket) {
			_ = ticket.Enter(ctx)
			_ = ticket.Acquire(ctx, nodes)
		}, 0},
		{"a retry's call", func(ticket *Ticket) {
			kept(ticket)
			_ = ticket.Acquire(ctx, nodes)
		}, 0},
	} {
		clock := &stillClock{now: time.Second}
		g := NewLimiter(1, clock)
		ticket := g.NewTicket(nil)
		c.take(ticket)
		var life time.Duration
		for age := ObserveEvery; age < time.Minute && life == 0; age += ObserveEvery {
			clock.now += ObserveEvery
			g.setOwnLimit(idleWindow, 0)
			if g.Stats().AdmissionCredits == 0 {
				life = age
			}
		}
		if life != c.life {
			t.Errorf("%s: the credits lapsed after %v, not %v", c.name, life, c.life)
		}
		_ = ticket.Acquire(ctx, nodes)
		if held := g.Stats().AdmissionCredits; held != 2 {
			t.Errorf("%s: the next call has %d credits", c.name, held)
		}
		ticket.End(true)
		if held := g.Stats().AdmissionCredits; held != 0 || len(g.lapses.free) != len(g.lapses.places) {
			t.Errorf("%s: %d credits outlast the transaction, or its place does", c.name, held)
		}
	}
}
