package priority

import "testing"

func TestOnlyADemotedGoroutineLosesPriority(t *testing.T) {
	niceOf := func(first func()) int {
		nice := make(chan int)
		go func() {
			first()
			nice <- threadNice()
		}()
		return <-nice
	}
	for range 100 { // so that a thread which was used again would be met
		if got, want := niceOf(Demote), min(processNice+lowNice, 19); got != want {
			t.Fatalf("a demoted goroutine runs at nice %d, want %d", got, want)
		}
		if got := niceOf(func() {}); got != processNice {
			t.Fatalf("a later goroutine runs at nice %d, want %d", got, processNice)
		}
	}
}
