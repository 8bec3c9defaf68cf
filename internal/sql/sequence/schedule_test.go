package sequence

import (
	"cmp"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
)

// posting is a transaction of the model. Each takes the one row, draws a value, and commits.
type posting struct {
	value                  int64
	exact                  bool
	began, behind, commits base.Timestamp
}

// rules are those that the model can do without, to show that each is needed.
type rules struct{ commitAbove, outlastGrants, checkVersions bool }

// play has five nodes draw plain values, exact ones and blocks at random, and returns the postings in order of commit.
func play(rng *rand.Rand, keep rules) (all []posting, increment int64) {
	increment = []int64{1, 1, 50, -3}[rng.IntN(4)]
	table := &catalog.Table{Sequence: &catalog.SequenceDef{Increment: increment, Min: math.MinInt64, Max: math.MaxInt64}}
	processes := []base.Process{{Node: 9}, {Node: 2}, {Node: 5}, {Node: 1}, {Node: 700}}
	plain := make([]schedule, len(processes))
	places := make([]stamps, len(processes))
	upTo := func(most time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(most))) }
	var granted grants
	at := Position{Called: true}
	now := base.Timestamp(time.Hour)
	for range 2000 {
		now = now.Add(upTo(3 * time.Millisecond))
		if granted.until.Sub(now) < readAhead {
			want := runs{rng.Int64N(5000), rng.Int64N(2000), rng.Int64N(maxWidth)}
			at, _ = granted.extend(table, at, now, processes, want)
		}
		i := rng.IntN(len(processes))
		latest := now.Add(upTo(50 * time.Millisecond))
		p := posting{began: now, commits: now.Add(upTo(20*time.Millisecond) + 1)}
		switch kind := rng.IntN(200); {
		case kind == 0:
			at, _ = at.Next(table)
			p.value = at.Last
			p.behind = now
			if keep.outlastGrants {
				p.behind = granted.until - 1
			}
		case kind < 100:
			s := &plain[i]
			s.moveTo(tickOf(latest))
			t := granted.turnFrom(s.tick, table, processes[i])
			if s.used >= t.plain {
				continue
			}
			p.value = t.plainValue(t.tick, t.process, s.used)
			p.behind = t.tick.last()
			s.used++
		default:
			t := granted.turnFrom(tickOf(latest.Add(upTo(90*time.Millisecond))), table, processes[i])
			place, ok := places[i].take(t)
			if !ok {
				continue
			}
			p.exact = true
			p.value = t.exactValue(t.tick, t.process, place, rng.Int64N(t.width))
			p.commits = t.tick.exact(processes[i].Node, place)
		}
		if keep.commitAbove {
			p.commits = max(p.commits, p.behind+1)
		}
		all = append(all, p)
	}
	slices.SortStableFunc(all, func(a, b posting) int { return cmp.Compare(a.commits, b.commits) })
	return all, increment
}

// firstBreach plays the model, and names the first promise that it breaks.
func firstBreach(seed uint64, keep rules) string {
	all, increment := play(rand.New(rand.NewPCG(seed, 0)), keep)
	follows := func(a, b int64) bool { return (a-b)*increment > 0 }
	given := map[int64]bool{}
	var latest posting // that the row has let commit; a poller has seen its value, and a running balance ends with it
	for i, p := range all {
		if given[p.value] || p.value%increment != 0 {
			return "a value is repeated, or out of step"
		}
		given[p.value] = true
		if slices.ContainsFunc(all[:i], func(q posting) bool { return q.commits < p.began && follows(q.value, p.value) }) {
			return "a value is below one that had committed"
		}
		if keep.checkVersions && !p.exact && latest.commits > p.behind {
			continue // it is refused
		} else if !follows(p.value, latest.value) {
			return "a poller misses a value"
		}
		latest = p
	}
	return ""
}

func TestTheModelKeepsItsPromises(t *testing.T) {
	for seed := range uint64(40) {
		if breach := firstBreach(seed, rules{true, true, true}); breach != "" {
			t.Errorf("seed %d: %s", seed, breach)
		}
	}
}

func TestTheModelNeedsEachRule(t *testing.T) {
	for _, keep := range []rules{{false, true, true}, {true, false, true}, {true, true, false}} {
		if firstBreach(1, keep) == "" {
			t.Errorf("nothing breaks under %+v", keep)
		}
	}
}

func TestNoDemandTakesASequenceBeyondWhatAFloatHoldsInACentury(t *testing.T) {
	table := &catalog.Table{Sequence: &catalog.SequenceDef{Increment: 7, Min: 1, Max: math.MaxInt64}}
	var granted grants
	end, ok := granted.extend(table, Position{1, true}, 1e12, []base.Process{{Node: 1}, {Node: 2}}, runs{1e9, 1e9, 32})
	if spans := int64(100 * 365 * 24 * time.Hour / spanLength); !ok || end.Last*spans >= 1<<53 {
		t.Errorf("a span ends at %d (%v)", end.Last, ok)
	}
	table.Sequence.Max = math.MaxInt32
	if _, ok := granted.extend(table, end, 1e12, []base.Process{{Node: 1}}, runs{}); ok {
		t.Error("a short sequence has been given a span")
	}
}

func TestARestoredClusterIgnoresTheGrantsOfItsBackup(t *testing.T) {
	table := &catalog.Table{Sequence: &catalog.SequenceDef{Increment: -1, Min: math.MinInt64, Max: -1}}
	original, restored := &Allocators{cfg: Config{Cluster: "a"}}, &Allocators{cfg: Config{Cluster: "b"}}
	granted := original.grantsIn(nil, 0)
	end, _ := granted.extend(table, Position{-1, true}, 1e12, []base.Process{{Node: 1}}, runs{})
	stored := granted.appendTo(end.Row())
	if got := original.grantsIn(stored, 1e12); got.until == 0 || !reflect.DeepEqual(got, granted) {
		t.Errorf("%+v was read as %+v", granted, got)
	}
	if got := restored.grantsIn(stored, 1e12); got.until != 0 || decodePosition(table.Sequence, stored) != end {
		t.Errorf("the restored cluster has %+v", got)
	}
}
