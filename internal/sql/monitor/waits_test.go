package monitor

import (
	"testing"

	"regionfast/internal/base"
)

func TestOneBlockerDoesNotFillTheHistoryOfWaits(t *testing.T) {
	var h WaitHistory
	waitFor := func(holder int) { h.Add(&LongWait{Holder: base.TxnID{Time: base.Timestamp(holder)}}) }
	waitFor(1)
	for range 2 * maxLongWaits {
		waitFor(2)
	}
	if all := h.All(); len(all) != 1+maxLongWaitsOfHolder || all[0].Holder.Time != 1 {
		t.Errorf("the history has %d waits, of which the first is for %v", len(all), all[0].Holder)
	}
	for holder := range 2 * maxLongWaits {
		waitFor(3 + holder)
	}
	if len(h.All()) != maxLongWaits || len(h.ofHolder) != maxLongWaits {
		t.Errorf("the history has %d waits for %d holders, want %d", len(h.All()), len(h.ofHolder), maxLongWaits)
	}
}
