package faketime

import (
	"sync"
	"testing"
	"time"
)

// With synctest.Test in place of Test, this crashes under the race detector.
func TestManyTimersAreDueAtOnce(t *testing.T) {
	Test(t, func(t *testing.T) {
		start := time.Now()
		var all sync.WaitGroup
		for range 16 {
			all.Go(func() {
				for range 10_000 {
					<-time.After(0)
				}
				time.Sleep(time.Hour)
			})
		}
		all.Wait()
		if passed := time.Since(start); passed != time.Hour {
			t.Errorf("%v passed, want an hour", passed)
		}
	})
}
