package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// acquires reports whether a ticket gets its credits without a wait.
func acquires(t *testing.T, ticket *Ticket, nodes ...base.NodeID) bool {
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	return ticket.Acquire(ctx, nodes) == nil
}

func TestARequeuedTransactionWaitsUnlessItHasKeptItsCredits(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		ticket := fill(t, g, 2, 1)[0]
		ticket.Requeue()
		if !acquires(t, ticket, 2) {
			t.Error("it has lost its credit")
		}
		ticket.Release()
		fill(t, g, 2, 1)
		ticket.Requeue()
		if acquires(t, ticket, 2) {
			t.Error("it has overdrawn")
		}
	})
}

func TestLateExactCommitsHalveAGatewaysCalls(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		tickets := fill(t, g, 2, 200)
		for range 2 * fewestLate {
			g.NoteExact(true)
			time.Sleep(judgeEvery / fewestLate)
		}
		if acquires(t, g.NewTicket(nil)) {
			t.Error("another call was let in")
		}
		for _, ticket := range tickets[120:] {
			ticket.Release()
		}
		if !acquires(t, g.NewTicket(nil)) {
			t.Error("so few calls were held back")
		}
	})
}

func TestARerunIsRefusedBeforeItsClientGivesUp(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		fill(t, g, 2, 1)
		var crowd sync.WaitGroup
		var timely atomic.Int64
		for range 3 * fewWaiters {
			crowd.Go(func() {
				began := h.Now()
				ticket := g.NewTicket(nil)
				if err := ticket.Acquire(t.Context(), []base.NodeID{3}); err != nil {
					t.Error(err)
				}
				time.Sleep(500 * time.Millisecond)
				ticket.Release()
				ticket.Requeue()
				if err := ticket.Acquire(t.Context(), []base.NodeID{2}); err == ErrRefused && h.Now()-began <= AnswerWithin {
					timely.Add(1)
				}
			})
		}
		crowd.Wait()
		if timely.Load() != 2*fewWaiters { // the others are few enough to wait on
			t.Errorf("%d were refused in time", timely.Load())
		}
	})
}

func TestTheMissesOfOneStallHoldNoCallBack(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		fill(t, g, 2, idleWindow-1)
		for i := range 1300 {
			time.Sleep(time.Millisecond)
			g.NoteExact(1000 <= i && i < 1150)
		}
		began := h.Now()
		if err := g.NewTicket(nil).Enter(t.Context()); err != nil || h.Now() != began {
			t.Errorf("a call got %v after %v", err, h.Now()-began)
		}
	})
}
