package feed

import (
	"fmt"
	"slices"
	"testing"

	"regionfast/internal/base"
)

func TestASlotRemembersItsLatestPublications(t *testing.T) {
	for _, versionsApart := range []base.Timestamp{0, 1} {
		slot := Slot{Confirmed: 1000}
		for i := range base.Timestamp(3 * maxFollowed) {
			slot.noteFollowed(followed{i * versionsApart, []string{fmt.Sprint(uint64(i))}})
			isPrevious := func(f followed) bool { return f.Names[0] == fmt.Sprint(uint64(i-1)) }
			if i > 0 && !slices.ContainsFunc(slot.Followed, isPrevious) || len(slot.Followed) > maxFollowed {
				t.Fatalf("after %d streams it has %v", i+1, slot.Followed)
			}
		}
	}
}
