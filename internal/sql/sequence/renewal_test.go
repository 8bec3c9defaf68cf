package sequence

import (
	"testing"
	"time"
)

func TestAnExecutorIsNotAloneWhileItDrawsForSeveralGateways(t *testing.T) {
	for gateways, wantShared := range map[int64]bool{1: false, 3: true} {
		var w waits
		for i := range int64(2 * busyCalls) {
			w.noteGateway(1 + i%gateways)
			w.note(time.Now().Add(-busyWait), 1, false)
		}
		if w.areShared() != wantShared || w.areAlone() == wantShared {
			t.Errorf("with %d gateways it is shared: %t, and alone: %t", gateways, w.areShared(), w.areAlone())
		}
	}
}

func TestASequenceThatKeepsSpoilingExactCommitsWantsASchedule(t *testing.T) {
	var o ordered
	for calls := 1; calls <= busyCalls; calls++ {
		o.waits.noteInexact()
		if wants := o.wantsSchedule(); wants != (calls == busyCalls) {
			t.Errorf("after %d calls it wants one: %t", calls, wants)
		}
	}
}
