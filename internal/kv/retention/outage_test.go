package retention

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

func TestAnOutageAgesNothing(t *testing.T) {
	db := memkv.New()
	var now time.Duration
	watch := Stopwatch{Monotonic: func() time.Duration { return now }}
	for _, now = range []time.Duration{0, time.Minute, 66 * time.Minute} { // a node that leads no range takes no laps
		if err := watch.Lap(t.Context(), db); err != nil {
			t.Fatal(err)
		}
	}
	old, err := kv.View(db, func(txn kv.Txn) (base.Timestamp, error) { return OlderThan(t.Context(), txn, time.Hour) })
	if err != nil {
		t.Fatal(err)
	}
	if old != 0 {
		t.Error("a timestamp is an hour old after a minute of service and an outage")
	}
}

func TestAnOutageOfOtherRangesAgesNothing(t *testing.T) {
	db := memkv.New()
	var now time.Duration
	watch := Stopwatch{
		Monotonic:     func() time.Duration { return now },
		IsAnyRangeOut: func() bool { return now > time.Minute && now < 66*time.Minute },
	}
	for ; now <= 67*time.Minute; now += LapEvery {
		if err := watch.Lap(t.Context(), db); err != nil {
			t.Fatal(err)
		}
	}
	for age, want := range map[time.Duration]bool{time.Minute: true, 2 * time.Minute: false} {
		old, err := kv.View(db, func(txn kv.Txn) (base.Timestamp, error) { return OlderThan(t.Context(), txn, age) })
		if err != nil || (old != 0) != want {
			t.Errorf("after two minutes of service, less a margin, %v is older than %v (%v)", old, age, err)
		}
	}
}
