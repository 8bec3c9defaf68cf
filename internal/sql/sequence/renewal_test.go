package sequence

import (
	"errors"
	"math"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
)

func TestAnExecutorWantsAScheduleWhileItDrawsForSeveralGateways(t *testing.T) {
	for gateways, want := range map[int64]bool{1: false, 3: true} {
		var o ordered
		for i := range int64(2 * busyCalls) {
			o.hot.gateways.note(1+i%gateways, time.Now())
		}
		if o.wantsSchedule() != want {
			t.Errorf("with %d gateways it wants one: %t", gateways, !want)
		}
	}
}

func TestASequenceThatKeepsSpoilingExactCommitsWantsASchedule(t *testing.T) {
	var o ordered
	for calls := 1; calls <= busyCalls; calls++ {
		o.hot.noteInexact()
		if wants := o.wantsSchedule(); wants != (calls == busyCalls) {
			t.Errorf("after %d calls it wants one: %t", calls, wants)
		}
	}
}

func TestOnlyAStrainedScheduleIsRenewedForSeconds(t *testing.T) {
	for took, wantSpans := range map[time.Duration]int{slowRenewal / 2: 1, 2 * spanLength: 3} {
		db := memkv.New()
		q := NewAllocators(t.Context, Config{
			DB: db, Lease: db.CatalogLease(), Node: 1, Processes: func() []base.Process { return []base.Process{{Node: 1}} },
		})
		table := &catalog.Table{Sequence: &catalog.SequenceDef{Increment: 1, Min: 1, Max: math.MaxInt64, First: 1}}
		if _, err := q.reserve(t.Context(), table, 1, func(v version) Position { return v.Position }); err != nil {
			t.Fatal(err)
		}
		now, _ := q.lease.Now(t.Context())
		var o ordered
		o.mu.Lock()
		o.schedule.calls = crowdOfCalls
		o.schedule.noteStrain(took)
		o.hot.provenAt = time.Now()
		renewing := q.keepSchedule(&o, table, now, false)
		o.mu.Unlock()
		<-renewing
		o.mu.Lock()
		if spans := len(o.schedule.known.spans); spans != wantSpans {
			t.Errorf("a renewal of %v was followed by %d spans", took, spans)
		}
		o.mu.Unlock()
	}
}

func TestARenewalThatAnotherHasMadeDoesNotQueueForTheLock(t *testing.T) {
	db := memkv.New()
	q := NewAllocators(t.Context, Config{
		DB: db, Lease: db.CatalogLease(), Node: 1, Processes: func() []base.Process { return []base.Process{{Node: 1}} },
	})
	table := &catalog.Table{Sequence: &catalog.SequenceDef{Increment: 1, Min: 1, Max: math.MaxInt64, First: 1}}
	if _, err := q.reserve(t.Context(), table, 1, func(v version) Position { return v.Position }); err != nil {
		t.Fatal(err)
	}
	first := extension{ahead: time.Minute, enough: time.Minute, regions: []string{hotRows}}
	if _, err := q.extendSchedule(new(ordered), table, first); err != nil {
		t.Fatal(err)
	}
	holder := db.Begin(kv.Options{})
	if err := holder.Do(t.Context(), []kv.Op{{Kind: kv.Lock, Key: table.SequenceKey()}}); err != nil {
		t.Fatal(err)
	}
	release := time.AfterFunc(20*time.Second, holder.Rollback)
	_, err := q.extendSchedule(new(ordered), table, extension{ahead: extendAhead, enough: extendAhead})
	if waited := !release.Stop(); waited || !errors.Is(err, errLongEnough) {
		t.Errorf("the renewal ended with %v, and waited for the lock: %t", err, waited)
	}
}

func TestACrowdTriesTheScheduleOnceBeforeItsNextReservation(t *testing.T) {
	for _, shared := range []bool{false, true} {
		table := &catalog.Table{Sequence: &catalog.SequenceDef{Increment: 1, Min: 1, Max: math.MaxInt64, First: 1}}
		o := &ordered{def: *table.Sequence, end: Position{1, true}}
		for i := range 2 * crowdOfCalls {
			o.waiters = append(o.waiters, &waiter{mayTryAgain: i%2 == 0, done: make(chan struct{})})
		}
		r := reservation{ordered: o, table: table, askedAt: time.Now(), found: o.end}
		wantLeft := 2 * crowdOfCalls
		if shared {
			o.hot.provenAt = time.Now()
			wantLeft = crowdOfCalls
		}
		r.block = block{r.found.Last + 1, 1}
		r.finish(nil)
		if len(o.waiters) != wantLeft {
			t.Errorf("it is shared: %t, and %d calls still wait for a block", shared, len(o.waiters))
		}
	}
}
