package admission

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/check/faketime"
)

// bubble is a machine whose clock is synctest's.
type bubble struct {
	host.Machine
	start time.Time
}

func (b bubble) Now() time.Duration { return time.Since(b.start) + time.Second }

func inBubble(t *testing.T, test func(*testing.T, host.Host)) {
	faketime.Test(t, func(t *testing.T) { test(t, bubble{start: time.Now()}) })
}

// fill takes all of a limiter's credits at a node, and returns the tickets that hold them.
func fill(t *testing.T, g *Limiter, node base.NodeID, credits int) (tickets []*Ticket) {
	g.TakeGrant(node, credits)
	for range credits {
		ticket := g.NewTicket(nil)
		if err := ticket.Acquire(t.Context(), []base.NodeID{node}); err != nil {
			t.Fatal(err)
		}
		tickets = append(tickets, ticket)
	}
	return tickets
}

func TestAFullNodeHoldsBackOnlyItsOwnTransactions(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		fill(t, g, 2, 3)
		var blocked sync.WaitGroup
		for range 2 * idleWindow { // more than the gateway has credits of its own
			blocked.Go(func() {
				began := h.Now()
				err := g.NewTicket(nil).Acquire(t.Context(), []base.NodeID{3, 2})
				if !errors.Is(err, ErrRefused) {
					t.Errorf("a call to the full node ended with %v", err)
				}
				// A refusal is held once the budget for quick ones is spent.
				if took := h.Now() - began; took != MaxWait && took != AnswerWithin {
					t.Errorf("one of many waiting calls was refused after %v", took)
				}
			})
		}
		synctest.Wait()
		began := h.Now()
		if err := g.NewTicket(nil).Acquire(t.Context(), []base.NodeID{3}); err != nil || h.Now() != began {
			t.Errorf("a call to another node got %v after %v", err, h.Now()-began)
		}
		blocked.Wait()
	})
}

func TestAFewClientsWaitOutAStallAndAreNotRefused(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		holder := fill(t, g, 2, 1)[0]
		var clients sync.WaitGroup
		for range 12 {
			clients.Go(func() {
				ticket := g.NewTicket(nil)
				if err := ticket.Acquire(t.Context(), []base.NodeID{2}); err != nil {
					t.Error(err)
				}
				ticket.End(true)
			})
		}
		time.Sleep(time.Second)
		holder.Release()
		clients.Wait()
	})
}

func TestOnlyTheFirstCallOfATransactionWaits(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		fill(t, g, 2, 1)
		ticket := g.NewTicket(nil)
		for _, node := range []base.NodeID{3, 2} {
			if err := ticket.Acquire(t.Context(), []base.NodeID{node}); err != nil {
				t.Fatalf("the call to node %d: %v", node, err)
			}
			ticket.Release()
		}
		ticket.End(true)
		if err := ticket.Acquire(t.Context(), []base.NodeID{2}); !errors.Is(err, ErrRefused) {
			t.Errorf("the next transaction got %v", err)
		}
	})
}

func TestARefusedTransactionKeepsItsPlace(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		holder := fill(t, g, 2, 1)[0]
		admitted := make(chan uint64, 2)
		send := func(fingerprint uint64) {
			ticket := g.NewTicket(func() uint64 { return fingerprint })
			if ticket.Acquire(t.Context(), []base.NodeID{2}) == nil {
				admitted <- fingerprint
			} else {
				ticket.End(false)
			}
		}
		send(7) // refused
		g.TakeGrant(2, 1)
		var clients sync.WaitGroup
		clients.Go(func() { send(8) })
		time.Sleep(MaxWait / 2)
		clients.Go(func() { send(7) })
		synctest.Wait()
		holder.Release()
		clients.Wait()
		if first := <-admitted; first != 7 {
			t.Errorf("transaction %d went ahead of the one that had been refused", first)
		}
	})
}

func TestLateCommitsLowerTheLimitForTheirNodeAlone(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		var tickets []*Ticket
		for range 40 {
			ticket := g.NewTicket(nil)
			_ = ticket.Acquire(t.Context(), []base.NodeID{2, 3})
			tickets = append(tickets, ticket)
		}
		time.Sleep(CreditLife)
		for i, ticket := range tickets[:10] {
			ticket.ReleaseCommit([]Share{{2, base.RangeID(i), CreditLife}, {3, 100, time.Millisecond}})
		}
		for node, want := range map[base.NodeID]error{2: ErrRefused, 3: nil} {
			if err := g.NewTicket(nil).Acquire(t.Context(), []base.NodeID{node}); err != want {
				t.Errorf("a call to node %d got %v", node, err)
			}
		}
	})
}

func TestLateCommitsAtTheGatewaysOwnNodeLowerNoLimit(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		var tickets []*Ticket
		for range 16 {
			ticket := g.NewTicket(nil)
			_ = ticket.Acquire(t.Context(), []base.NodeID{1})
			tickets = append(tickets, ticket)
		}
		time.Sleep(CreditLife)
		for i, ticket := range tickets[:2*fewestLate] {
			ticket.ReleaseCommit([]Share{{1, base.RangeID(i), CreditLife}})
		}
		if err := g.NewTicket(nil).Acquire(t.Context(), []base.NodeID{1}); err != nil {
			t.Errorf("with 8 calls under way, the next got %v", err)
		}
	})
}

func TestAPauseShrinksNoWindow(t *testing.T) {
	var grantor Grantor
	g := NewLimiter(1, host.Machine{})
	now := time.Second
	for _, delay := range []time.Duration{0, 0, 400 * time.Millisecond, 50 * time.Millisecond, 0, 0, 0, 0} {
		now += ObserveEvery + delay
		grantor.NoteUse(100)
		grantor.Observe(now, delay, g, Others{Nodes: 4})
		if grantor.Grant() < idleWindow {
			t.Fatalf("the grant fell to %d", grantor.Grant())
		}
	}
}

// A model of one leaseholder, which serves calls in order of arrival, and of gateways that offer it too much.
func TestAnOverloadedNodeStaysBusyQuickAndFair(t *testing.T) {
	const (
		node      = base.NodeID(9)
		service   = 250 * time.Microsecond
		capacity  = float64(time.Second / service)
		roundTrip = 100 * time.Millisecond
		warmUp    = 2 * time.Second
		measured  = 4 * time.Second
	)
	offered := []float64{0.1 * capacity, capacity, 2 * capacity}
	inBubble(t, func(t *testing.T, h host.Host) {
		ctx, stop := context.WithCancel(t.Context())
		var (
			grantor Grantor
			tasks   sync.WaitGroup
			counts  = make([]atomic.Int64, len(offered))

			mu     sync.Mutex
			freeAt time.Duration // when the node will have served all that it has
			waits  []time.Duration
		)
		from := h.Now() + warmUp
		tasks.Go(func() {
			for own := NewLimiter(node, h); host.Sleep(ctx, h, ObserveEvery) == nil; {
				mu.Lock()
				delay := max(freeAt-h.Now(), 0)
				mu.Unlock()
				grantor.Observe(h.Now(), delay, own, Others{Nodes: len(offered)})
			}
		})
		call := func(gateway int, g *Limiter) {
			ticket := g.NewTicket(nil)
			if ticket.Acquire(ctx, []base.NodeID{node}) != nil {
				return
			}
			grantor.NoteUse(ticket.InUse(node))
			mu.Lock()
			freeAt = max(freeAt, h.Now()) + service
			wait := freeAt - h.Now()
			if h.Now() >= from {
				waits = append(waits, wait)
				counts[gateway].Add(1)
			}
			mu.Unlock()
			time.Sleep(wait + roundTrip)
			g.TakeGrant(node, grantor.Grant())
			ticket.End(true)
		}
		for gateway, rate := range offered {
			g := NewLimiter(base.NodeID(gateway+1), h)
			random := rand.New(rand.NewPCG(1, uint64(gateway)))
			tasks.Go(func() {
				for ctx.Err() == nil {
					time.Sleep(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
					tasks.Go(func() { call(gateway, g) })
				}
			})
		}
		time.Sleep(warmUp + measured)
		stop()
		tasks.Wait()

		share := func(gateway int) float64 { return float64(counts[gateway].Load()) / measured.Seconds() / capacity }
		slices.Sort(waits)
		p99 := waits[len(waits)*99/100]
		t.Logf("shares of the capacity: %.2f, %.2f, %.2f; p99 of the queue: %v", share(0), share(1), share(2), p99)
		if total := share(0) + share(1) + share(2); total < 0.95 {
			t.Errorf("only %.2f of the capacity was used", total)
		}
		if p99 > 4*TargetDelay {
			t.Errorf("calls waited %v at the node", p99)
		}
		if share(0) < 0.09 || share(1) < 0.9*share(2) {
			t.Error("the light gateway was held back, or the heavy ones got unequal shares")
		}
	})
}

// The test holds the limiter's mutex, as the clients that queue for it do in an overload.
func TestAGrantDoesNotWaitForABusyLimiter(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		g.mu.Lock()
		g.TakeGrant(2, 7)
		g.TakeGrant(3, 8)
		g.mu.Unlock()
		time.Sleep(time.Millisecond)
		g.TakeGrant(3, 9)
		g.setOwnLimit(idleWindow, 0)
		if late, overtaken := g.account(2).limit, g.account(3).limit; late != 7 || overtaken != 9 {
			t.Errorf("the limits are %d and %d, and not the latest grants", late, overtaken)
		}
	})
}

// The calls have gone to a node that has just been cut off, so they make no queue.
func TestAWindowWhoseCallsDoNotEndDoesNotGrow(t *testing.T) {
	var grantor Grantor
	g := NewLimiter(1, host.Machine{})
	fill(t, g, 2, idleWindow)
	for now := ObserveEvery; now < CreditLife; now += ObserveEvery {
		grantor.Observe(now, 0, g, Others{Nodes: 4})
	}
	if window := g.Stats().AdmissionWindow; window != idleWindow {
		t.Errorf("the window is %d", window)
	}
}

// Three of 24 gateways send nearly all the calls, and the node's queues have another cause.
func TestAGrantIsNotSharedOutAmongGatewaysThatDoNotCall(t *testing.T) {
	var grantor Grantor
	g := NewLimiter(1, host.Machine{})
	for now := ObserveEvery; now < 3*time.Second; now += ObserveEvery {
		for range 20 {
			grantor.NoteUse(40)
		}
		grantor.Observe(now, 2*TargetDelay, g, Others{Nodes: 24})
	}
	if grantor.Grant() < 40 {
		t.Errorf("the grant fell to %d", grantor.Grant())
	}
}
