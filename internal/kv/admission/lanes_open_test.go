package admission

// These bugs are open. journal/busy-accounts.md has the design that is to end them.

import (
	"fmt"
	"testing"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/check/knownbug"
)

// The executor has room for all, and every shipment waits as long for a lock or the network, however few there are.
func TestALaneIsNotNarrowedByWaitsThatAreNoOverload(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		const clients, wait = 400, 800 * time.Millisecond
		timely, late := shipWithoutPause(t, h, clients, 0, func() { time.Sleep(wait) })
		var symptom error
		if room := clients * int(20*time.Second/wait); timely+late < room*2/3 {
			symptom = fmt.Errorf("of room for %d, %d were answered", room, timely+late)
		}
		knownbug.Expect(t, "PA2", symptom)
	})
}

func TestARefusalForABusyRowFreesItsConnectionSoon(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		g.setOwnLimit(unlimited, 0)
		ticket := g.NewTicket(nil)
		began := h.Now()
		if err := ticket.EnterLane(t.Context(), 7); err != nil {
			t.Fatal(err)
		}
		ticket.LeaveLane(t.Context(), true)
		if took := h.Now() - began; took > 100*time.Millisecond {
			t.Errorf("the refusal took %v", took)
		}
	})
}
