package backlog

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// history is a cluster whose changes are stored by key, so that a query looks at all of those in its spans.
type history struct {
	kv.Cluster
	kv.DB
	byKey  []kv.Change
	now    base.Timestamp
	looked atomic.Int64
	held   atomic.Int64 // the changes up to here have been collected
}

type present struct {
	kv.FullTxn
	now base.Timestamp
}

func (p present) Snapshot(context.Context, base.Timestamp) (base.Timestamp, error) { return p.now, nil }
func (p present) Rollback()                                                        {}
func (h *history) Begin(kv.Options) kv.FullTxn                                     { return present{now: h.now} }

func (h *history) Changes(_ context.Context, query kv.ChangeQuery) (kv.ChangePage, error) {
	if query.After < base.Timestamp(h.held.Load()) {
		return kv.ChangePage{}, kv.ErrTooOld
	}
	page := kv.ChangePage{Through: max(query.After, query.Through)}
	for _, span := range query.Spans {
		before := func(c kv.Change, key base.Key) int { return cmp.Compare(c.Key, key) }
		first, _ := slices.BinarySearchFunc(h.byKey, span.Start, before)
		end, _ := slices.BinarySearchFunc(h.byKey, span.End, before)
		h.looked.Add(int64(end - first))
		for _, c := range h.byKey[first:end] {
			if query.After < c.Version.Time && c.Version.Time <= query.Through {
				page.Changes = append(page.Changes, c)
			}
		}
	}
	slices.SortFunc(page.Changes, kv.CommitOrder)
	room := query.MaxBytes
	for i, c := range page.Changes {
		if c.Version.Time > page.Through {
			page.Changes = page.Changes[:i]
			break
		}
		room -= c.Size()
		if room <= 0 {
			page.Through = min(page.Through, kv.CeilTick(c.Version.Time))
		}
	}
	return page, nil
}

const hour = base.Timestamp(time.Hour)

// newHistory has commits of a few rows, over an hour that gets busier. One row in ten is the same.
func newHistory(random *rand.Rand, commits int) *history {
	h := &history{now: 2*hour + 2*base.Timestamp(kv.ClosedAfter)}
	for i := range commits {
		at := max(random.Int64N(int64(hour)), random.Int64N(int64(hour)))
		version := base.Version{Time: hour + 1 + base.Timestamp(at)}
		for row := range 1 + random.IntN(4) {
			key := base.Key(fmt.Sprintf("%c%06d", 'a'+row, random.IntN(1e6)))
			if row == 0 && i%4 == 0 {
				key = "a-hot"
			}
			value := [][]byte{nil, {}, []byte(key)}
			h.byKey = append(h.byKey, kv.Change{Key: key, Version: version, Row: value[i%3], Previous: value[i/3%3]})
		}
	}
	slices.SortFunc(h.byKey, func(a, b kv.Change) int { return cmp.Compare(a.Key, b.Key) })
	return h
}

// follow reads a history as a feed does, and compares each page with the truth. At the end it follows other spans.
// It returns how many passes that took. If it is patient, it waits while a spool is filled.
func follow(t *testing.T, h *history, room int64, patient bool) (passes int64) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	life, end := context.WithCancel(t.Context())
	defer end()
	c := New(Config{DB: h, Cluster: h, Folder: t.TempDir(), Room: func() int64 { return room }, Go: tasks.Go,
		Log: slog.New(slog.DiscardHandler)})
	c.Start(life)
	filling := func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return slices.ContainsFunc(c.spools, func(s *spool) bool { return !s.ready })
	}
	truth := slices.SortedFunc(slices.Values(h.byKey), kv.CommitOrder)
	query := kv.ChangeQuery{Spans: []base.Span{base.Prefix("a"), base.Prefix("b"), base.Prefix("c")},
		After: hour, Through: 2 * hour, Mode: kv.EveryChangeWithPrevious, MaxBytes: 16 << 10}
	for query.After < query.Through {
		page, err := c.Changes(t.Context(), query)
		if err != nil || page.Through <= query.After {
			t.Fatalf("a page after %d ends at %d: %v", query.After, page.Through, err)
		}
		var want []kv.Change
		for ; len(truth) > 0 && truth[0].Version.Time <= page.Through; truth = truth[1:] {
			if len(base.Point(truth[0].Key).Clip(query.Spans)) > 0 {
				want = append(want, truth[0])
			}
		}
		if len(want)+len(page.Changes) > 0 && !reflect.DeepEqual(page.Changes, want) {
			t.Fatalf("the page after %d has %d changes, and not the %d", query.After, len(page.Changes), len(want))
		}
		h.held.Store(int64(query.After))
		query.After = page.Through
		if query.After > 2*hour-hour/100 {
			query.Spans = []base.Span{base.Prefix("a"), base.Prefix("d")}
		}
		for patient && filling() {
			time.Sleep(time.Millisecond)
		}
	}
	return h.looked.Load() / int64(len(h.byKey))
}

// Without a spool, it takes 261.
func TestABacklogTakesAFewPasses(t *testing.T) {
	if passes := follow(t, newHistory(rand.New(rand.NewPCG(1, 2)), 20_000), 1<<30, true); passes > 20 {
		t.Errorf("it took %d passes", passes)
	}
}

func TestPagesAreRightWhateverBecomesOfTheSpools(t *testing.T) {
	for seed, room := range []int64{0, 1 << 19, 1 << 20, 1 << 30} {
		for _, patient := range []bool{false, true} {
			follow(t, newHistory(rand.New(rand.NewPCG(uint64(seed), 3)), 5000), room, patient)
		}
	}
}
