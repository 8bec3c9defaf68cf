// The race detector makes sync.Pool drop its items at random, so a count of allocations means nothing under it.
//go:build !race

package session

import "testing"

func TestABalanceReadAllocatesLittle(t *testing.T) {
	if got := testing.AllocsPerRun(10, pipeline(t, readCalls, true)); got > 2 {
		t.Errorf("%v allocations", got)
	}
}

// Parsing or planning a statement again would allocate hundreds of times.
func TestATransferAllocatesLittle(t *testing.T) {
	for _, named := range []bool{true, false} {
		if got := testing.AllocsPerRun(10, pipeline(t, transferCalls, named)); got > 17 {
			t.Errorf("named %v: %v allocations", named, got)
		}
	}
}

// A timer for each statement would allocate four times.
func TestAStatementTimeoutAllocatesLittle(t *testing.T) {
	if got := testing.AllocsPerRun(10, pipeline(t, transferCalls, true, setTimeout)); got > float64(17+len(transferCalls)) {
		t.Errorf("%v allocations", got)
	}
}
