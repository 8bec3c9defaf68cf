package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"regionfast/internal/lab/wan"
)

func expectShare(t *testing.T, what string, count, of int, want float64) {
	t.Helper()
	if spread := math.Sqrt(want * (1 - want) * float64(of)); math.Abs(float64(count)-want*float64(of)) > 5*spread {
		t.Errorf("%s: %d of %d, but expected a share of %.4f", what, count, of, want)
	}
}

func TestZipfMatchesItsDefinition(t *testing.T) {
	const n, draws = 50, 500_000
	z, random := newZipf(n, zipfSkew), rand.New(rand.NewPCG(1, 2))
	var counts [n]int
	for range draws {
		counts[z.draw(random)]++
	}
	var total float64
	for k := 1.0; k <= n; k++ {
		total += math.Pow(k, -zipfSkew)
	}
	for rank, count := range counts {
		expectShare(t, fmt.Sprint("rank ", rank), count, draws, math.Pow(float64(rank+1), -zipfSkew)/total)
	}
}

func TestTheMixIsAsDefined(t *testing.T) {
	const draws = 200_000
	w := Workload{Seed: 1, Accounts: 10_000}
	d, counts := newDrawer(w, 1), map[string]int{}
	for i := range draws {
		var x transfer
		d.draw(&x, wan.Region(i%wan.Regions), 0)
		ordinary := x.payer != w.Merchant() && x.payee != w.Merchant()
		for what, is := range map[string]bool{
			"pays the merchant": x.payee == w.Merchant(), "payout": x.payer == w.Merchant(),
			"cross-region": ordinary && w.home(x.payee) != x.from, "too much": x.amount > tooMuch, "twice": x.twice,
			"history": x.read.kind == historyRead, "merchant read": x.read.kind == merchantRead,
			"wrong": x.payer == x.payee || ordinary && w.home(x.payer) != x.from || x.twice && x.secondFrom == x.from,
		} {
			counts[what] += int(one(is))
		}
	}
	for what, share := range map[string]float64{"pays the merchant": 0.085, "payout": 0.015, "cross-region": 0.9 * 0.2,
		"too much": 0.02, "twice": 0.01, "history": 0.1, "merchant read": 0.01, "wrong": 0} {
		expectShare(t, what, counts[what], draws, share)
	}
}

func TestAProbeLandsInItsOwnRanges(t *testing.T) {
	b := &Bank{Config: Config{Workload: Workload{Accounts: 100_000, Ranges: 60_000}}}
	d := newDrawer(b.Workload, 1)
	firstKey := func(slice int64) string { return fmt.Sprintf("us-east/%06x", b.keyStart(slice)) }
	for slice := range b.slices() {
		var x transfer
		d.drawProbe(&x, wan.USEast, slice, 0)
		if min(x.payer, x.payee) < b.sliceStart(wan.USEast, slice) || max(x.payer, x.payee) >= b.sliceStart(wan.USEast, slice+1) {
			t.Fatalf("slice %d got %v", slice, &x)
		}
		if key := string(b.key(&x)); key < firstKey(slice) || slice+1 < b.slices() && key >= firstKey(slice+1) {
			t.Fatalf("slice %d got key %s", slice, key)
		}
	}
}

func TestProbesCoverEveryRangeOfATableGroup(t *testing.T) {
	for _, ranges := range []int{0, 20, 40, 60_000} {
		w := Workload{Accounts: 1_000_000, Ranges: ranges, Layout: Together}
		accounts, keys := map[int64]bool{}, map[int64]bool{}
		for probe := range w.Probes() {
			payer, payee, key := w.probed(probe)
			accounts[payer], accounts[payee], keys[key] = true, true, true
		}
		if covered := (len(accounts) + len(keys)) * wan.Regions; covered != max(ranges, 2*wan.Regions) {
			t.Errorf("the probes write to %d ranges of %d", covered, ranges)
		}
	}
}

func TestAStallShowsInWaitsAndBacklog(t *testing.T) {
	b := &Bank{epoch: time.Now().Add(-time.Minute)}
	for i := range 800 { // 100 a second, answered in 50 ms until the database stops at 6 s
		x := b.log.add()
		if x.due = time.Duration(i) * 10 * time.Millisecond; i < 600 {
			x.first = sending{outcome: committed, ended: x.due + 50*time.Millisecond}
		}
	}
	if s := b.Summarize(time.Second, 5*time.Second); s.BacklogGrows() || s.Achieved() != 100 || s.All.Max != 50*time.Millisecond {
		t.Errorf("before the stall: %.0f/s, longest wait %v, backlog grows: %v", s.Achieved(), s.All.Max, s.BacklogGrows())
	}
	s := b.Summarize(0, 8*time.Second)
	if !s.BacklogGrows() || s.Unfinished != 200 || s.Timeline[7].Backlog != 200 || s.All.Percentile(99) < 50*time.Second {
		t.Errorf("with the stall: %d unfinished, backlog %d, p99 %v", s.Unfinished, s.Timeline[7].Backlog, s.All.Percentile(99))
	}
}
