package workerpool

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/check/faketime"
)

// bubble is a machine whose clock is synctest's.
type bubble struct {
	host.Machine
	start time.Time
}

func (b bubble) Now() time.Duration { return time.Since(b.start) + time.Second }

func TestASlowJobHoldsUpNoOtherAndNoWakeIsLost(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		h := bubble{start: time.Now()}
		c, ran, release, stopped := New(h, 0), make(chan string, 100), make(chan bool), make(chan bool)
		slow := c.Add(func() time.Duration { ran <- "slow"; <-release; return h.Now() + time.Hour })
		quick := c.Add(func() time.Duration { ran <- "quick"; return h.Now() + time.Minute })
		expect := func(want ...string) {
			t.Helper()
			time.Sleep(2 * maxJobWait)
			if synctest.Wait(); len(ran) != len(want) {
				t.Fatalf("%d jobs ran, not %v", len(ran), want)
			}
			for _, name := range want {
				if got := <-ran; got != name && name != "either" {
					t.Fatalf("%s ran, not %s", got, name)
				}
			}
		}
		ctx, stop := context.WithCancel(t.Context())
		c.Start(ctx, func() { close(stopped) })
		release <- true
		expect("either", "either")

		slow.Wake()
		expect("slow")
		slow.Wake() // while it runs
		quick.Wake()
		expect()
		quick.Wake()
		expect("quick")
		release <- true
		expect("slow")
		release <- true

		time.Sleep(time.Minute)
		expect("quick")
		stop()
		<-stopped
	})
}
