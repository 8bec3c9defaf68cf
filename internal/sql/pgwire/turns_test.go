package pgwire

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/check/faketime"
)

// Twice as many clients reconnect as the node can serve within their timeout, and each needs 100 ms more after its
// key exchange. In order of arrival, none of them would get in after the first second.
func TestAStormOfImpatientClientsStillLogsIn(t *testing.T) {
	const clients, exchange, afterwards, timeout = 400, 5 * time.Millisecond, 100 * time.Millisecond, time.Second
	faketime.Test(t, func(t *testing.T) {
		turns := turns{limit: 1, freshFor: freshKeyExchange}
		measureFrom := time.Now().Add(5 * time.Second)
		end := measureFrom.Add(2 * time.Second)
		var logins atomic.Int64
		var storm sync.WaitGroup
		for i := range clients {
			storm.Go(func() {
				time.Sleep(time.Duration(i) * timeout / clients)
				for time.Now().Before(end) {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					if _, err := turns.take(ctx); err == nil {
						time.Sleep(exchange)
						turns.end()
						time.Sleep(afterwards)
					}
					if now := time.Now(); ctx.Err() == nil && now.After(measureFrom) && now.Before(end) {
						logins.Add(1)
					}
					cancel()
				}
			})
		}
		storm.Wait()
		if possible := int64(end.Sub(measureFrom) / exchange); logins.Load() < possible*9/10 {
			t.Errorf("%d clients logged in, where %d could have", logins.Load(), possible)
		}
	})
}

// The burst is over within the time for which waiters are fresh.
func TestAShortBurstIsServedInOrderOfArrival(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		turns := turns{limit: 1, freshFor: time.Second}
		var served atomic.Int64
		var burst sync.WaitGroup
		for i := range int64(50) {
			burst.Go(func() {
				turns.take(t.Context())
				if before := served.Add(1) - 1; before != i {
					t.Errorf("client %d was served after %d others", i, before)
				}
				time.Sleep(10 * time.Millisecond)
				turns.end()
			})
			time.Sleep(time.Millisecond)
		}
		burst.Wait()
	})
}
