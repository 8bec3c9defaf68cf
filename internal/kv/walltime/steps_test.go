package walltime

import (
	"testing"
	"time"

	"regionfast/internal/base"
)

func wallAt(seconds int64) time.Time { return time.Unix(1_800_000_000+seconds, 0) }

func stamp(seconds int64) base.Timestamp { return base.Timestamp(seconds * int64(time.Second)) }

// marks takes a timestamp, a reading and an epoch for each mark.
func marks(list ...[3]int64) (t Timeline) {
	for _, m := range list {
		t = append(t, Mark{stamp(m[0]), wallAt(m[1]), uint32(m[2])})
	}
	return t
}

func TestAReadingNamesItsOwnMomentWhateverTheClockDidLater(t *testing.T) {
	const unknown = -1
	type mark = [3]int64
	for name, c := range map[string]struct {
		timeline Timeline
		want     map[int64]int64
	}{
		"an hour behind for 6 s": {marks(mark{0, 0, 1}, mark{5000, 1400, 1}, mark{5006, 5006, 1}),
			map[int64]int64{1403: 1403, 4990: 4990, 5003: 5003, 5010: 5010}},
		"the same, with marks that have no epoch": {marks(mark{0, 0}, mark{5000, 1400}, mark{5006, 5006}),
			map[int64]int64{2000: 2000, 4990: 4990, 5010: 5010}},
		"10 s behind for 6 s": {marks(mark{0, 0, 1}, mark{100, 90, 1}, mark{106, 106, 1}),
			map[int64]int64{92: 92, 98: 98, 103: 103}},
		"an hour ahead for 6 s": {marks(mark{0, 0, 1}, mark{100, 3700, 1}, mark{106, 106, 1}),
			map[int64]int64{50: 50, 103: 103, 200: 200, 3703: 3703}},
		"set back by a minute for good": {marks(mark{0, 60, 1}, mark{100, 100, 1}),
			map[int64]int64{70: 10, 110: unknown, 170: 170}},
		"10 s behind over a restart": {marks(mark{0, 0, 1}, mark{100, 90, 1}, mark{141, 101, 2}, mark{150, 120, 2}),
			map[int64]int64{80: 80, 95: unknown, 125: 155}},
		"20 s behind between two restarts": {marks(mark{0, 0, 1}, mark{135, 85, 2}, mark{180, 120, 3}),
			map[int64]int64{80: 80, 90: unknown, 98: unknown, 125: 185}},
		"set forward for good": {marks(mark{0, 0, 1}, mark{100, 3700, 1}),
			map[int64]int64{50: 50, 200: unknown, 3710: 110}},
		"a restart of 5 s, and then an outage": {marks(mark{0, 0, 1}, mark{135, 105, 2}, mark{335, 330, 3}),
			map[int64]int64{99: 99, 110: 140, 200: 230, 340: 345}},
		"a restart, and later a step forward": {marks(mark{0, 0, 1}, mark{135, 105, 2}, mark{500, 473, 2}),
			map[int64]int64{99: 99, 110: 140, 130: 160}},
		"a long outage": {marks(mark{0, 0, 1}, mark{135, 1000, 2}),
			map[int64]int64{99: 99, 134: 125, 500: 125, 999: 134, 1001: 136}},
		"an hour behind just after a restart": {marks(mark{0, 0, 1}, mark{5035, 1405, 2}, mark{5041, 5011, 2}),
			map[int64]int64{1407: 1407, 4990: 4990, 5020: 5050}},
	} {
		for reading, want := range c.want {
			got := c.timeline.Timestamps(wallAt(reading))
			if ok := len(got) == 1; ok != (want != unknown) || ok && got[0] != stamp(want) {
				t.Errorf("%s: %d is at %v, and not %d s", name, reading, got, want)
			}
		}
	}
}

func TestAgoCountsRealTime(t *testing.T) {
	type mark = [3]int64
	// The cluster stops at 100 for 5 s, and at 300 for 700. In between the wall clock is wrong for a while.
	timeline := marks(mark{0, 0, 1}, mark{135, 105, 2}, mark{200, -3430, 2}, mark{210, 180, 2}, mark{335, 970, 3})
	for age, want := range map[time.Duration]int64{10: 355, 300: 325, 740: 290, 825: 205, 860: 170, 910: 90} {
		if got := timeline.Ago(stamp(365), age*time.Second); got != stamp(want) {
			t.Errorf("%d s ago is %v, and not %d s", age, time.Duration(got), want)
		}
	}
}
