package ship

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv"
)

// One gateway's shipments all wait for a lock. journal/busy-accounts.md has the design that is to end this open bug.
func TestShipmentsThatWaitForALockLeaveRoomForOthers(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		services := twoServices(t)
		unlocked := make(chan struct{})
		services[0].Serve(func(_ context.Context, request []byte) ([]byte, error) {
			if string(request) == "locked row" {
				<-unlocked
			}
			return []byte("committed"), nil
		})
		var waiters sync.WaitGroup
		for range maxRunning {
			waiters.Go(func() { _, _ = services[1].Ship(t.Context(), []byte("locked row")) }) // some may be refused
		}
		synctest.Wait()
		_, err := services[0].Ship(t.Context(), []byte("free row"))
		close(unlocked)
		waiters.Wait()
		time.Sleep(time.Minute) // for the services' tasks to end
		if err != nil && !errors.Is(err, kv.ErrOverloaded) {
			t.Fatal(err)
		}
		knownbug.Expect(t, "LA2", err)
	})
}
