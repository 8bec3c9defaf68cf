package mvcc

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
)

// advisedBytes is the size of a store that has some memory as docs/sizing.md advises: 32 GiB for a terabyte.
func advisedBytes(memory int64) int64 { return memory * 1e12 / (32 << 30) }

// ledgerOfAdvisedSize has narrow rows, most of them old, and then scattered writes.
func ledgerOfAdvisedSize(t *testing.T) *growingLedger {
	const memory = 4 << 20
	g := openGrowingLedger(t, vfs.NewMem(), Options{Memory: memory, Repeatable: true})
	g.now = base.Timestamp(1e18)
	g.fillTo(advisedBytes(memory) * 9 / 10)
	g.Expire(g.now)
	must(t, g.Compact(t.Context(), base.Everything))
	for range 7 {
		g.transfer(15_000)
	}
	return g
}

func TestALookUpInALargeStoreReadsOnlyTheBlockOfItsRow(t *testing.T) {
	slowtest.Skip(t)
	g := ledgerOfAdvisedSize(t)
	if runs := len(g.view.Load().files.spaces); runs < 3 {
		t.Fatalf("the store has only %d runs", runs)
	}
	check := func(when string) {
		for _, missing := range []bool{false, true} {
			cost := g.readCost(300, missing)
			t.Logf("%s, missing %t: %v", when, missing, cost)
			// An account's newest version may be in a run. Some reads are for a filter's false positives.
			if cost.reads > 1.3 || cost.bytes > 5<<10 {
				t.Errorf("%s, a look-up takes %v", when, cost)
			}
		}
	}
	check("as written")
	must(t, g.Close())
	g.open()
	check("after a restart")
	if pinned := g.pinnedBytes.Load(); pinned > g.cacheBytes*3/4 {
		t.Errorf("%d bytes are pinned, in a cache of %d", pinned, g.cacheBytes)
	}
}

func TestFiltersArePinnedInTheBackgroundAfterOpen(t *testing.T) {
	slowtest.Skip(t)
	g := openGrowingLedger(t, vfs.NewMem(), Options{Memory: 256 << 20})
	g.fillTo(250 << 20)
	must(t, g.Close())
	g.open()
	for deadline := time.Now().Add(time.Minute); g.isCatchingUp(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the filters are still being read")
		}
	}
	if pinned := g.pinnedBytes.Load(); pinned < pinStepBytes*5/4 {
		t.Fatalf("only %d bytes are pinned, which take one step", pinned)
	}
	if cost := g.readCost(1000, true); cost.reads > 0.1 {
		t.Errorf("looking for an absent row takes %v", cost)
	}
}

func (s *Store) isCatchingUp() bool {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.pins.catchingUp
}

func TestWhatIsPinnedGoesWithItsLastReader(t *testing.T) {
	g := openGrowingLedger(t, vfs.NewMem(), Options{Memory: 32 << 20, Repeatable: true})
	g.fillTo(2 << 20)
	old := g.holdFiles()
	must(t, g.Compact(t.Context(), base.Everything))
	users := func() (sum int32) {
		for _, summary := range old.summaries {
			sum += summary.tail.users.Load() + summary.filter.users.Load()
		}
		return sum
	}
	if held := users(); held == 0 || held != int32(2*len(old.summaries)) {
		t.Fatalf("the parts of %d replaced tables have %d users", len(old.summaries), held)
	}
	old.release()
	if held := users(); held != 0 {
		t.Errorf("they still have %d users", held)
	}
}

func TestCoarsenedTimesCoverTheTrueOnesAndStayBelowTheThreshold(t *testing.T) {
	const threshold = 1000
	for lower := range uint64(1100) {
		for upper := lower + 1; upper < 1200; upper++ {
			exact := instant(base.Timestamp(lower))
			exact.Upper = upper
			coarse := coarsened(exact, threshold)
			if coarse.Lower > lower || coarse.Upper < upper || coarse.Upper > max(upper, threshold) {
				t.Fatalf("%v becomes %v", exact, coarse)
			}
		}
	}
}
