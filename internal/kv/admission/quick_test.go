package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// stuck has node 2 grant nothing, and leaves a queue there that has not moved for MaxWait.
func stuck(t *testing.T, g *Limiter, clients *sync.WaitGroup) {
	g.TakeGrant(2, 0)
	for range fewWaiters {
		clients.Go(func() { _ = g.NewTicket(nil).Acquire(t.Context(), []base.NodeID{2}) })
	}
	time.Sleep(MaxWait + time.Millisecond)
}

// refusedAtOnce sends many transactions to node 2, and counts those that are refused with no wait.
func refusedAtOnce(t *testing.T, g *Limiter, clients *sync.WaitGroup, transactions int) int64 {
	var refused atomic.Int64
	for range transactions {
		clients.Go(func() {
			ticket := g.NewTicket(nil)
			if ticket.Acquire(t.Context(), []base.NodeID{2}) == ErrRefused && ticket.RefusedBy() == NodeScope(2) {
				refused.Add(1)
			}
		})
	}
	synctest.Wait()
	return refused.Load()
}

func TestQuickRefusalsTakeABoundedShareOfTheGateway(t *testing.T) {
	for name, c := range map[string]struct {
		cores float64
		delay time.Duration
		want  int64
	}{"one core": {1, 0, 300}, "two cores": {2, 0, 600}, "a gateway that is short itself": {2, TargetDelay * 3 / 4, 0}} {
		inBubble(t, func(t *testing.T, h host.Host) {
			g := NewLimiter(1, h)
			var clients sync.WaitGroup
			defer clients.Wait()
			stuck(t, g, &clients)
			g.takeUse(c.cores)
			g.setOwnLimit(idleWindow, c.delay)
			if got := refusedAtOnce(t, g, &clients, 1000); got < c.want || got > c.want+c.want/100 {
				t.Errorf("%s: %d of 1,000 were refused at once, and not %d", name, got, c.want)
			}
		})
	}
}

func TestABurstIsNotRefusedAtOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		g.TakeGrant(2, 0)
		var clients sync.WaitGroup
		defer clients.Wait()
		if got := refusedAtOnce(t, g, &clients, 200); got != 0 {
			t.Errorf("%d were refused before any had waited", got)
		}
	})
}

func TestAnOldRetryDisplacesAYoungWaiter(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		retry := g.NewTicket(nil)
		retry.NoteDelay()
		time.Sleep(time.Millisecond)
		var clients sync.WaitGroup
		defer clients.Wait()
		stuck(t, g, &clients)
		clients.Go(func() {
			if err := retry.Acquire(t.Context(), []base.NodeID{2}); err != nil {
				t.Errorf("the oldest got %v", err)
			}
		})
		synctest.Wait()
		if waiting := g.Stats().AdmissionWaiting; waiting != fewWaiters {
			t.Errorf("%d wait", waiting)
		}
		g.TakeGrant(2, 1)
	})
}
