package admission

import (
	"context"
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
		for range fewestLate {
			g.NoteExact(true)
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
