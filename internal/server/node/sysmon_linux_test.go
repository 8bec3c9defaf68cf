package node

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// This fails if a release of Go creates another thread before sysmon, since goroutines would then run on that.
func TestEveryThreadThatRunsGoroutinesHasTheSameTimerSlack(t *testing.T) {
	const threads = 300 // more than the process has so far
	slacks := make(chan int)
	for range threads {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
			if err != nil {
				t.Error(err)
			}
			slacks <- slack
			<-t.Context().Done()
		}()
	}
	first := <-slacks
	for range threads - 1 {
		if slack := <-slacks; slack != first {
			t.Errorf("one thread's timers may be %d ns late, and another's %d", first, slack)
		}
	}
}
