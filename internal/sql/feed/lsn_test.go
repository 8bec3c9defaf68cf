package feed

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// A transaction has committed in each of the ticks before a large one.
func TestALargeTransactionTakesNoLSNOfTheSmallOnesBeforeIt(t *testing.T) {
	large := &transaction{end: 1000 * kv.ChangeTick, events: make([]event, 100_000)}
	taken := map[base.Timestamp]bool{}
	small := &transaction{events: make([]event, 510)}
	for small.end = kv.ChangeTick; small.end < large.end; small.end += kv.ChangeTick {
		taken[small.end] = true
		taken[small.commitLSN()] = true
		for i := range small.events {
			taken[small.lsnOf(i)] = true
		}
	}
	var last base.Timestamp
	for i := range large.events {
		lsn := large.lsnOf(i)
		if taken[lsn] || lsn <= last || lsn >= large.commitLSN() {
			t.Fatalf("change %d has the LSN %d, after %d (another transaction has it: %t)", i, lsn, last, taken[lsn])
		}
		last = lsn
	}
}
