package datadir

import "testing"

// A twentieth of this disk would not hold the rows that are in memory when it is found full.
func TestASmallDiskKeepsALargerShareFree(t *testing.T) {
	guard := Guard{most: maxReserve}
	if reserve := guard.Reserve(Space{Total: 400 << 20}); reserve != leastReserve {
		t.Errorf("it keeps %d MiB free", reserve>>20)
	}
}
