// The race detector makes sync.Pool drop its items at random, so a count of allocations means nothing under it.
//go:build !race

package session

import "testing"

func TestABalanceReadAllocatesLittle(t *testing.T) {
	if got := testing.AllocsPerRun(10, pipeline(t, readCalls, true)); got > 4 {
		t.Errorf("%v allocations", got)
	}
}

// Parsing or planning a statement again would allocate hundreds of times.
func TestATransferAllocatesLittle(t *testing.T) {
	for _, named := range []bool{true, false} {
		if got := testing.AllocsPerRun(10, pipeline(t, transferCalls, named)); got > 20 {
			t.Errorf("named %v: %v allocations", named, got)
		}
	}
}
