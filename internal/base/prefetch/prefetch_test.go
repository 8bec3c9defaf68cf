package prefetch

import (
	"runtime/debug"
	"sync"
	"testing"
)

// A new goroutine's stack is smaller than what is asked for, and some of so many lie at the edge of mapped memory.
func TestFetchingAStackStaysWithinIt(t *testing.T) {
	ended := t.Context().Done()
	var fetched sync.WaitGroup
	for range 4000 {
		fetched.Add(1)
		go func() {
			defer func() {
				if fault := recover(); fault != nil {
					t.Error(fault)
				}
				fetched.Done()
				<-ended // or its stack would be the next one's
			}()
			debug.SetPanicOnFault(true)
			Stack()
			FreeStack()
			stack(1<<20, 1<<20)
		}()
	}
	fetched.Wait()
}
