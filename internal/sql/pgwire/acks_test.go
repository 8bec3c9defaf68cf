package pgwire

import (
	"testing"
	"time"
)

func TestAConnectionWithOnlySlowBatchesStopsDelayingAcknowledgements(t *testing.T) {
	var acks ackDelays
	callsAfter := func(batches int, took time.Duration) (calls int) {
		for range batches {
			if acks.note(took) {
				calls++
			}
		}
		return calls
	}
	for range 3 {
		if calls := callsAfter(1000, longestAckDelay); calls != mostSlowInARow {
			t.Errorf("%d system calls for 1,000 slow batches", calls)
		}
		if calls := callsAfter(1, time.Millisecond); calls != 0 {
			t.Error("a system call for a quick batch")
		}
	}
}
