package admission

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/check/knownbug"
)

// A ticket does not say whose it is, so one role's flood and another's only payment wait in one queue.
func TestAFloodDoesNotGetAnotherRolesPaymentRefused(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		holder := fill(t, g, 2, 1)[0]
		send := func() error {
			ticket := g.NewTicket(nil)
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
				_ = send()
			})
		}
		synctest.Wait()
		holder.Release()
		time.Sleep(20*time.Millisecond + time.Microsecond)
		symptom := send()
		flood.Wait()
		if symptom != nil && !errors.Is(symptom, ErrRefused) {
			t.Fatalf("the payment ended with %v", symptom)
		}
		knownbug.Expect(t, "crowded-out", symptom)
	})
}
