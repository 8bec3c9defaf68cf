//go:build race

package faketime

import (
	"runtime"
	"sync"
)

var confined struct {
	sync.Mutex
	tests      int // under way
	processors int // before the first of them
}

// confine keeps the process on one processor until every caller has released it.
//
// Go 1.26 gives all the timers of a bubble one context in the race detector, and runs a timer that is already due on
// whichever thread receives from it. Two threads that do so at once corrupt the context, and the process crashes.
// The detector judges by the order of events, so it finds races on one processor too.
func confine() (release func()) {
	confined.Lock()
	defer confined.Unlock()
	confined.tests++
	if confined.tests == 1 {
		confined.processors = runtime.GOMAXPROCS(1)
	}
	return func() {
		confined.Lock()
		defer confined.Unlock()
		confined.tests--
		if confined.tests == 0 {
			runtime.GOMAXPROCS(confined.processors)
		}
	}
}
