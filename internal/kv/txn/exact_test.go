package txn

import (
	"testing"
	"time"

	"regionfast/internal/base"
)

func TestALeadShrinksSoonAfterAnOverload(t *testing.T) {
	const distance = 70 * time.Millisecond
	var l lead
	var now time.Duration
	present := func() time.Duration { return l.of(base.Interval{}, distance, 0) }
	for ; now < 10*time.Second; now += time.Millisecond {
		l.noteMiss(present(), now)
	}
	if present() != maxLead {
		t.Errorf("the lead is %v after an overload", present())
	}
	for ; now < 18*time.Second; now += 100 * time.Millisecond {
		l.noteHit(present(), now)
	}
	if usual := distance + firstMargin + usualMargin; (present() - usual).Abs() > leadStep {
		t.Errorf("the lead is %v after 80 commits, and not about %v", present(), usual)
	}
}
