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
		if wants := o.wantsSchedule(Call{}); wants != (calls == busyCalls) {
			t.Errorf("after %d calls it wants one: %t", calls, wants)
		}
	}
}

func TestACrowdNeedsOnlyOneSignOfAnotherNode(t *testing.T) {
	for _, shared := range []bool{false, true} {
		var o ordered
		o.waits.note(time.Now(), crowdOfCalls, shared)
		if wants := o.wantsSchedule(Call{}); wants != shared {
			t.Errorf("it is shared: %t, and wants a schedule: %t", shared, wants)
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
		renewing := q.keepSchedule(&o, Call{Table: table, Returned: true}, now, false)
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
	} else if _, err := q.extendSchedule(table, extension{ahead: time.Minute, enough: time.Minute}); err != nil {
		t.Fatal(err)
	}
	holder := db.Begin(kv.Options{})
	if err := holder.Do(t.Context(), []kv.Op{{Kind: kv.Lock, Key: table.SequenceKey()}}); err != nil {
		t.Fatal(err)
	}
	release := time.AfterFunc(20*time.Second, holder.Rollback)
	_, err := q.extendSchedule(table, extension{ahead: extendAhead, enough: extendAhead})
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
			r.found.Last++
			wantLeft = crowdOfCalls
		}
		r.block = block{r.found.Last + 1, 1}
		r.finish(nil)
		if len(o.waiters) != wantLeft {
			t.Errorf("it is shared: %t, and %d calls still wait for a block", shared, len(o.waiters))
		}
	}
}
