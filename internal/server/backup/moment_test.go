package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"regionfast/internal/kv/walltime"
)

// archiveWithClock has the seconds from 10 to 60. From 30 to 36 its wall clock is wrong.
func archiveWithClock(t *testing.T, wrongBy time.Duration) *Archive {
	a := newPlace(t)
	backedUp(t, a, 1, 0, 10)
	all := walltime.Timeline{
		{Wall: noon},
		{At: second(30), Wall: noon.Add(30*time.Second + wrongBy)},
		{At: second(36), Wall: noon.Add(36 * time.Second)},
	}
	for after := 10; after < 60; after += 2 {
		known := all
		for known[len(known)-1].At > second(after+2) {
			known = known[:len(known)-1]
		}
		stored(t, a, after, after+2, known.Since(second(after))...)
	}
	return a
}

func TestATimeIsRestoredExactlyOrRefusedAfterTheClockWasWrong(t *testing.T) {
	for _, wrongBy := range []time.Duration{-time.Hour, time.Hour, 30 * time.Second} {
		a := archiveWithClock(t, wrongBy)
		for _, at := range []int{11, 20, 29, 40, 60} {
			n, err := countChanges(t, a, Moment{Wall: noon.Add(time.Duration(at) * time.Second)})
			if n != at-10 || err != nil {
				t.Errorf("after an error of %v, second %d gives second %d: %v", wrongBy, at, n+10, err)
			}
		}
		for _, at := range []int{61, 600} {
			n, err := countChanges(t, a, Moment{Wall: noon.Add(time.Duration(at) * time.Second)})
			if err == nil || !strings.Contains(err.Error(), "does not have") {
				t.Errorf("after an error of %v, second %d gives second %d: %v", wrongBy, at, n+10, err)
			}
		}
	}
}

func TestOnlyMomentsThatCanBeRestoredAreOffered(t *testing.T) {
	a := newPlace(t)
	backedUp(t, a, 1, 0, 10)
	backedUp(t, a, 2, 1, 12)
	backedUp(t, a, 3, 0, 14)
	backedUp(t, a, 4, 2, 16)
	stored(t, a, 10, 18)
	ok(t, os.Truncate(stored(t, a, 18, 20), 20))
	ok(t, os.RemoveAll(filepath.Join(a.folder, folderOf(1))))
	periods, err := a.Periods(t.Context())
	ok(t, err)
	if want := (Period{noon.Add(14 * time.Second), noon.Add(18 * time.Second)}); len(periods) != 1 || periods[0] != want {
		t.Errorf("it offers %v, and not %v", periods, want)
	}
	if n, err := countChanges(t, a, Moment{LSN: second(17)}); n != 3 || err != nil {
		t.Errorf("it replays %d changes: %v", n, err)
	}
}

func TestASegmentIsNotBelievedUnderAnotherTime(t *testing.T) {
	a := newPlace(t)
	backedUp(t, a, 1, 0, 10)
	file := stored(t, a, 10, 12)
	ok(t, os.Rename(file, strings.Replace(file, "000.changes", "999.changes", 1)))
	if _, err := countChanges(t, a, Moment{}); err == nil {
		t.Error("the segment was read")
	}
}
