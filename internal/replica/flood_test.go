package replica

import (
	"testing"
	"time"
)

func TestOnlyAShardThatStaysBehindRefuses(t *testing.T) {
	var f flood
	var now time.Duration
	events := make([]event, 50)
	turns := func(n int, each time.Duration) (refused int) {
		for range n {
			now += each
			events[0].at = now - each
			if f.note(now, events); f.refusing {
				refused++
			}
		}
		return refused
	}
	if turns(100, time.Second) > 0 {
		t.Error("it refused a bulk load")
	}
	events = make([]event, floodOf)
	if turns(3, time.Minute)+turns(8, 300*time.Millisecond)+turns(20_000, time.Millisecond) > 0 {
		t.Error("it refused after a pause, or a busy moment")
	}
	if refused := turns(30, 300*time.Millisecond); refused < 15 {
		t.Errorf("it refused in only %d of 30 long turns", refused)
	}
	if turns(1, time.Millisecond) > 0 {
		t.Error("it refused after it had caught up")
	}
}
