package replica

import (
	"testing"

	"regionfast/internal/kv/catchup"
)

func TestAFollowerLeavesTheFrontOfTheLineOnceNoMajorityNeedsIt(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	slow, behind := l.follower(w.member(1)), l.follower(w.member(3))
	l.hold(behind)
	behind.from = l.r.log.FirstIndex()
	l.hold(slow)
	l.tickLagging(behind, true)
	if !(laggard{l, behind}).Waits(catchup.Needed) {
		t.Fatalf("it is in line at priority %d, while the other follower is behind too", behind.queued)
	}
	l.resumeReplication(slow)
	slow.current = true
	if (laggard{l, behind}).Waits(catchup.Needed) {
		t.Error("it is still at the front")
	}
	l.tickLagging(behind, true)
	if behind.queued <= catchup.Needed {
		t.Errorf("it is then in line at priority %d", behind.queued)
	}
}
