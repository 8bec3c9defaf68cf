package sim

import (
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	seeds   = flag.Uint64("seeds", 200, "how many seeds TestSeeds runs")
	first   = flag.Uint64("first", 1, "its first seed")
	hotRows = flag.Bool("hot-rows", false, "have most transactions of every seed speculate, or commit in groups")
	only    = flag.String("episode", "", "make every episode of TestSeeds this one, by its name in episodesByName, or disaster")
)

// hang is far longer than any seed takes. A loop that never waits stops made-up time, so only a real timer sees it.
const hang = 5 * time.Minute

// gcPercent can be so high because a run's heap is a few megabytes.
const gcPercent = 800

// seedCount is -seeds, or a few under -short.
func seedCount() uint64 {
	if testing.Short() {
		return min(*seeds, 16)
	}
	return *seeds
}

// eachSeed runs seeds on every core, and calls done for one result at a time, until that returns false.
func eachSeed(from, count uint64, run func(uint64) Result, done func(uint64, Result) bool) {
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	var next atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
				watchdog := time.AfterFunc(hang, func() { debug.SetTraceback("all"); panic(fmt.Sprintf("seed %d hangs", from+i)) })
				result := run(from + i)
				watchdog.Stop()
				mu.Lock()
				if !done(from+i, result) {
					next.Store(count)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
}

var episodesByName = map[string]episode{
	"storm": storm, "old-disks": oldDisks, "wipes": wipes, "unmounted": unmountedDisks, "region-loss": regionLoss,
	"laggards": laggards, "stand-ins": standIns, "duels": duels, "migrations": migrations, "partial-outage": partialOutage,
}

// runAimed runs a seed, with the episodes that -episode asks for.
func runAimed(seed uint64) Result {
	p := randomPlan(seed)
	if *hotRows {
		p.ships = true
		for _, each := range slices.Clone(p.programs) {
			p.programs = append(p.programs, shipping(each), shipping(each))
		}
	}
	if *only != "" {
		p.clocksNeverStop = p.clocksNeverStop && *only != "migrations"
		for i := range p.episodes {
			p.episodes[i] = episodesByName[*only]
		}
	}
	if *only == "disaster" {
		return runDisaster(seed)
	}
	result := run(seed, p)
	if *only == "" && result.Err == nil && seed%16 == 1 { // as well, since a disaster's history cannot be checked
		if extra := runDisaster(seed); extra.Err != nil {
			return extra
		}
	}
	return result
}

func runDisaster(seed uint64) Result {
	p := newPlan(seed)
	p.episodes = []episode{disaster}
	return run(seed, p)
}

// TestSeeds is the simulator's runner. With one seed it tells the whole scenario.
//
//	go test ./internal/sim -run TestSeeds -timeout 0 -v -seeds 100000 -first 1
func TestSeeds(t *testing.T) {
	var sum Result
	var failed []uint64
	withGroups := 0
	ran, slowest, slowestSeed := 0, time.Duration(0), uint64(0)
	eachSeed(*first, seedCount(), runAimed, func(seed uint64, r Result) bool {
		if *seeds == 1 {
			t.Logf("\n%s\n%v", r.Events, r.Err)
		}
		if r.Err != nil {
			headline, _, _ := strings.Cut(r.Err.Error(), "\n")
			t.Errorf("seed %d: %.200s", seed, headline)
			failed = append(failed, seed)
		}
		for _, took := range r.Recoveries {
			if took > slowest {
				slowest, slowestSeed = took, seed
			}
		}
		sum.Took, sum.Steps, sum.Recoveries = sum.Took+r.Took, sum.Steps+r.Steps, append(sum.Recoveries, r.Recoveries...)
		sum.Committed, sum.Failed, sum.Unknown = sum.Committed+r.Committed, sum.Failed+r.Failed, sum.Unknown+r.Unknown
		sum.Add(r.Reshaped)
		sum.Paths.Add(r.Paths)
		if r.Paths.Members > r.Paths.Groups {
			withGroups++
		}
		if ran++; ran%5000 == 0 {
			t.Logf("%d seeds so far, %d failed", ran, len(failed))
		}
		return len(failed) == 0 || flag.Lookup("test.failfast").Value.String() != "true"
	})
	t.Logf("%d seeds from %d: %v of made-up time, %d steps; transactions: %d committed, %d failed, %d unknown",
		ran, *first, sum.Took.Round(second), sum.Steps, sum.Committed, sum.Failed, sum.Unknown)
	t.Logf("%d splits, %d merges, %d abandoned after freezing; %d checksums compared", sum.Splits, sum.Merges, sum.Thaws, sum.Checksums)
	t.Logf("%d seeds committed a group of several members; in all: %+v", withGroups, sum.Paths)
	if took := sum.Recoveries; len(took) > 0 {
		slices.Sort(took)
		t.Logf("%d lost regions; every range took a write after %v at the median, %v at p99, and %v at most (seed %d)",
			len(took), took[len(took)/2], took[len(took)*99/100], slowest, slowestSeed)
	}
	if *showMarks {
		reportMarks(t)
	}
	if slices.Sort(failed); len(failed) > 0 {
		t.Errorf("%d seeds failed: %v\nreplay one with: go test ./internal/sim -run TestSeeds -seeds 1 -first %d", len(failed), failed, failed[0])
	}
}

func TestASeedReplays(t *testing.T) {
	eachSeed(*first, max(seedCount()/12, 1), func(seed uint64) Result {
		if a, b := Run(seed), Run(seed); a.Hash != b.Hash {
			return Result{Err: fmt.Errorf("one run took %d steps, and another %d different ones", a.Steps, b.Steps)}
		}
		return Result{}
	}, func(seed uint64, r Result) bool {
		if r.Err != nil {
			t.Errorf("seed %d: %v", seed, r.Err)
		}
		return true
	})
}
