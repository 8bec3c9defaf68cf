package clock

import (
	"testing"
	"time"
)

// A poll vouches only for the moments before it. A pause may follow it with no local time in between.
func TestTheInstantOfTheLastGoodPollIsDoubted(t *testing.T) {
	c := checks{checked: 10}
	c.doubtUpTo(20)
	for moment, want := range map[time.Duration]bool{9: false, 10: true, 20: true, 21: false} {
		if c.doubts(moment) != want {
			t.Errorf("the moment %d is doubted: %t", moment, !want)
		}
	}
}
