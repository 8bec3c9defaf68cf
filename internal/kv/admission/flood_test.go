package admission

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

func TestAFloodDoesNotGetAnotherRolesPaymentRefused(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		holder := fill(t, g, 2, 1)[0]
		send := func(role uint64) error {
			ticket := g.NewTicket(nil)
			ticket.SetRole(role)
			defer ticket.Release()
			err := ticket.Acquire(t.Context(), []base.NodeID{2})
			if err == nil {
				time.Sleep(50 * time.Millisecond)
			}
			return err
		}
		var flood sync.WaitGroup
		for i := range 400 { // one each millisecond, which is fifty times what the node can do
			flood.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				_ = send(1)
			})
		}
		synctest.Wait()
		holder.Release()
		time.Sleep(20*time.Millisecond + time.Microsecond)
		began := h.Now()
		err := send(2)
		took := h.Now() - began
		flood.Wait()
		if err != nil || took > 100*time.Millisecond {
			t.Errorf("the payment ended with %v after %v", err, took)
		}
	})
}

func TestAPaymentOutwaitsAFloodThatKeepsItsCreditsForSeconds(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		var flood sync.WaitGroup
		defer flood.Wait()
		for i := range 2000 {
			flood.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				ticket := g.NewTicket(nil)
				ticket.SetRole(1)
				if ticket.Enter(t.Context()) == nil {
					time.Sleep(2 * time.Second)
					ticket.Release()
				}
			})
		}
		time.Sleep(time.Second)
		payment := g.NewTicket(nil)
		payment.SetRole(2)
		if err := payment.Enter(t.Context()); err != nil || payment.IsInCrowd() {
			t.Errorf("the payment got %v, and is in a crowd: %t", err, payment.IsInCrowd())
		}
	})
}

func TestAFloodDoesNotGetThePaymentsOfManySessionsRefused(t *testing.T) {
	for _, c := range []struct {
		sessions, roles int
		refused         bool
	}{{60, 60, false}, {60, 1, false}, {idleWindow, 1, true}} { // the last is a second flood
		if err := payBesideAFlood(t, c.sessions, c.roles); (err != nil) != c.refused {
			t.Errorf("%+v got %v", c, err)
		}
	}
}

func payBesideAFlood(t *testing.T, sessions, roles int) error {
	answers := make([]error, sessions)
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		enter := func(role int) (*Ticket, error) {
			ticket := g.NewTicket(nil)
			ticket.SetRole(uint64(role))
			return ticket, ticket.Enter(t.Context())
		}
		var all sync.WaitGroup
		defer all.Wait()
		for range idleWindow {
			ticket, err := enter(len(answers))
			if err != nil {
				t.Fatal(err)
			}
			all.Go(func() {
				time.Sleep(2 * time.Second)
				ticket.Release()
			})
		}
		for i := range answers {
			all.Go(func() { _, answers[i] = enter(i % roles) })
		}
	})
	return errors.Join(answers...)
}
