package node

import "testing"

func TestANodeThatCommitsCollectsSeldomButWithinItsMemory(t *testing.T) {
	const mib, memory = 1 << 20, 3 << 30
	for _, live := range []int64{0, 5 * mib, 100 * mib, 400 * mib, 900 * mib} {
		quiet := live * int64(garbagePercent(memory, live, false)) / 100
		busy := live * int64(garbagePercent(memory, live, true)) / 100
		if busy < quiet || live+busy > heapLimit(memory, live) || live == 100*mib && busy < 2*quiet {
			t.Errorf("with %d MiB live, it allows %d MiB of garbage, and %d while it commits", live/mib, quiet/mib, busy/mib)
		}
	}
}
