package retention

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

func TestTwoStopwatchesDoNotCountTimeTwice(t *testing.T) {
	db := memkv.New()
	var now time.Duration
	monotonic := func() time.Duration { return now }
	watches := []*Stopwatch{{Monotonic: monotonic}, {Monotonic: monotonic}}
	for minute := range 59 {
		now = time.Duration(minute) * time.Minute
		for _, s := range watches {
			if err := s.Lap(t.Context(), db); err != nil {
				t.Fatal(err)
			}
		}
	}
	old, err := kv.View(db, func(txn kv.Txn) (base.Timestamp, error) { return OlderThan(t.Context(), txn, time.Hour) })
	if old != 0 || err != nil {
		t.Fatalf("%v is an hour old after 58 minutes (%v)", old, err)
	}
}

func TestAgesStayFewAndClose(t *testing.T) {
	var list ages
	for minute := range 90 * 24 * 60 {
		list = list.after(time.Minute, base.Timestamp(minute))
	}
	if len(list) > 400 {
		t.Errorf("90 days take %d ages", len(list))
	}
	for i := 1; i < len(list); i++ {
		if gap := list[i-1].atLeast - list[i].atLeast; gap > max(time.Minute, list[i].atLeast/ageSpacing) {
			t.Fatalf("nothing is known between %v and %v", list[i].atLeast, list[i-1].atLeast)
		}
	}
}
