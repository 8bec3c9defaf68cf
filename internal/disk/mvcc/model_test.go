package mvcc

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
)

var seeds = flag.Int("seeds", 20, "how many random histories to try")

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs vfs.FS) *Store {
	t.Helper()
	s, err := Open(Options{FS: fs, Dir: "rows", Memory: 32 << 20})
	must(t, err)
	return s
}

func compact(t testing.TB, s *Store) {
	must(t, s.Flush())
	must(t, s.compact(context.Background(), allKeys))
}

type fact struct {
	key base.Key
	v   base.Version
}

type visible struct {
	fact
	row []byte
}

// plain is every version ever written and not cleared. It collects nothing.
type plain map[fact][]byte

// newest returns each row's version at a timestamp, deletions too.
func (p plain) newest(span base.Span, at base.Timestamp) map[base.Key]visible {
	rows := map[base.Key]visible{}
	for f, row := range p {
		if old, ok := rows[f.key]; span.Contains(f.key) && f.v.Time <= at && (!ok || f.v.Compare(old.v) > 0) {
			rows[f.key] = visible{f, row}
		}
	}
	return rows
}

func (p plain) scan(span base.Span, at base.Timestamp) (live []visible) {
	rows := p.newest(span, at)
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if rows[key].row != nil {
			live = append(live, rows[key])
		}
	}
	return live
}

func scan(t testing.TB, r *Reader, span base.Span, at base.Timestamp, reverse bool, limit int) (live []visible) {
	must(t, r.Scan(span, at, reverse, func(key base.Key, row []byte, v base.Version) bool {
		live = append(live, visible{fact{key, v}, row})
		return len(live) < limit
	}))
	return live
}

// Keys are made of the bytes that the encoding itself uses, and some look like a stored version.
func randomKey(rng *rand.Rand) base.Key {
	key := []byte{}
	for range rng.IntN(4) {
		key = append(key, []byte{0, 1, 2, 0xff}[rng.IntN(min(3+len(key), 4))])
	}
	if rng.IntN(10) == 0 {
		key = appendVersion(nil, base.Key(key), base.Version{Time: 5}, isRow)
	}
	return base.Key(key)
}

func randomSpan(rng *rand.Rand) base.Span {
	a, b := randomKey(rng), randomKey(rng)
	return []base.Span{base.Everything, base.Point(a), {Start: a, End: b}, {Start: min(a, b), End: max(a, b)}}[rng.IntN(4)]
}

// history writes random versions above a GC threshold that it moves up.
type history struct {
	rng         *rand.Rand
	model       plain
	gcThreshold base.Timestamp
}

func (h *history) put(batches ...*Batch) {
	key, count := randomKey(h.rng), 1
	if h.rng.IntN(200) == 0 {
		count = 2 * maxPointDeletes
	}
	for range count {
		f := fact{key, base.Version{Time: h.gcThreshold + 1 + base.Timestamp(h.rng.IntN(8)), Txn: base.TxnID{
			Time: base.Timestamp(h.rng.IntN(3)), Gateway: base.Process{Node: base.NodeID(h.rng.IntN(3)), Incarnation: h.rng.Uint32()},
		}}}
		h.model[f] = [][]byte{nil, {}, fmt.Append(nil, f.v), make([]byte, 700)}[h.rng.IntN(4)]
		for _, b := range batches {
			b.Put(f.key, f.v, h.model[f])
			if f.v.Txn.Time == 0 { // no read may show it
				b.PutTrail(f.key, f.v, "trail")
			}
		}
	}
}

func (h *history) collect(t testing.TB, s *Store, span base.Span, horizon base.Timestamp) {
	skipBlocks := h.rng.IntN(2) == 0
	for !span.Empty() {
		var err error
		span, err = s.collect(span, horizon, h.rng.IntN(30), skipBlocks)
		must(t, err)
	}
}

// secondByteIsOne is a Filter.
type secondByteIsOne struct{}

func (secondByteIsOne) Holds(key base.Key) bool { return len(key) > 1 && key[1] == 1 }

func (secondByteIsOne) AppendNextHeld(buf []byte, key base.Key) []byte {
	switch {
	case key == "":
		return append(buf, 0)
	case key[1:] < "\x01":
		return append(buf, key[0], 1)
	}
	return append(buf, key[0]+1)
}

func (h *history) checkFiltered(t testing.TB, r *Reader, span base.Span, at base.Timestamp) {
	t.Helper()
	var only secondByteIsOne
	want := slices.DeleteFunc(h.model.scan(span, at), func(row visible) bool { return !only.Holds(row.key) })
	var got []visible
	must(t, r.WalkOnly(span, at, only, func(key base.Key, row []byte, v base.Version) bool {
		if row != nil {
			got = append(got, visible{fact{key, v}, row})
		}
		return true
	}))
	if len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
		t.Fatalf("filtered scan of %v at %d: got %d rows, want %d", span, at, len(got), len(want))
	}
}

func (h *history) check(t testing.TB, r *Reader) {
	t.Helper()
	span, at, limit := randomSpan(h.rng), h.gcThreshold+base.Timestamp(h.rng.IntN(10)), 1+h.rng.IntN(60)
	r.Refresh()
	want, reverse := h.model.scan(span, at), h.rng.IntN(2) == 0
	if reverse {
		slices.Reverse(want)
	}
	if got := scan(t, r, span, at, reverse, limit); !reflect.DeepEqual(got, want[:min(limit, len(want))]) {
		t.Fatalf("scan of %v at %d, reverse %v: got %d rows, want %d of %d", span, at, reverse, len(got), limit, len(want))
	}
	h.checkFiltered(t, r, span, at)
	rows := h.model.newest(base.Everything, at)
	for range 5 {
		key := randomKey(h.rng)
		row, v, err := r.Get(key, at)
		want := rows[key]
		collected := want.row == nil && want.v.Time < h.gcThreshold && v == base.Version{}
		if must(t, err); !reflect.DeepEqual(row, want.row) || v != want.v && !collected {
			t.Fatalf("%q at %d is %v, want %v", key, at, v, want.v)
		}
		if want.v.Time > h.gcThreshold {
			var before visible
			for f, row := range h.model {
				if f.key == key && f.v.Compare(want.v) < 0 && f.v.Compare(before.v) > 0 {
					before = visible{f, row}
				}
			}
			row, err := r.Before(key, want.v)
			if must(t, err); !reflect.DeepEqual(row, before.row) {
				t.Fatalf("%q before %v is not %v", key, want.v, before.v)
			}
		}
	}
	changed := false
	for f := range h.model {
		changed = changed || span.Contains(f.key) && f.v.Time > at
	}
	if got, err := r.ChangedAfter([]base.Span{span}, nil, at); got != changed || err != nil {
		t.Fatalf("%v changed after %d: got %v, %v", span, at, got, err)
	}
}

func eachSeed(t *testing.T, run func(*testing.T, *history)) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			run(t, &history{rng: rand.New(rand.NewPCG(seed, 0)), model: plain{}})
		})
	}
}

func TestAgainstAPlainMap(t *testing.T) {
	eachSeed(t, func(t *testing.T, h *history) {
		s := open(t, vfs.NewMem())
		defer s.Close()
		r, b := s.NewReader(), s.NewBatch()
		defer r.Close()
		for range 400 {
			for range h.rng.IntN(8) {
				if h.put(b); h.rng.IntN(60) == 0 {
					span := randomSpan(h.rng)
					b.Clear(span)
					maps.DeleteFunc(h.model, func(f fact, _ []byte) bool { return span.Contains(f.key) })
				}
			}
			must(t, b.Commit())
			switch n := h.rng.IntN(40); {
			case n < 6:
				h.gcThreshold += base.Timestamp(h.rng.IntN(4))
				h.collect(t, s, randomSpan(h.rng), h.gcThreshold)
			case n < 10:
				must(t, s.Flush())
			case n < 11:
				compact(t, s)
			}
			h.check(t, r)
		}
	})
}

// The receiver falls behind, the sender collects, and the receiver collects between chunks.
func TestASnapshotMergesIntoAStaleReplica(t *testing.T) {
	eachSeed(t, func(t *testing.T, h *history) {
		from, to := open(t, vfs.NewMem()), open(t, vfs.NewMem())
		defer from.Close()
		defer to.Close()
		r := to.NewReader()
		defer r.Close()
		for range 12 {
			a, b := from.NewBatch(), to.NewBatch()
			for range h.rng.IntN(40) {
				h.put(a, b)
			}
			for range h.rng.IntN(40) {
				h.put(a)
			}
			must(t, a.Commit())
			must(t, b.Commit())
			h.gcThreshold += base.Timestamp(h.rng.IntN(10))
			h.collect(t, from, randomSpan(h.rng), h.gcThreshold)

			cut := randomKey(h.rng)
			for _, span := range []base.Span{{End: cut}, {Start: cut, End: base.MaxKey}} {
				export, imported := from.Export(span), base.Span{Start: span.Start}
				for last := false; !last; {
					var data []byte
					var err error
					data, last, err = export.Next(h.rng.IntN([]int{100, 20000}[h.rng.IntN(2)]))
					must(t, err)
					must(t, to.Import(data, span, h.gcThreshold))
					k, _ := decodeChunk(data, span)
					if imported.End = min(keyOf(k.to).Next(), span.End); h.rng.IntN(4) == 0 {
						h.collect(t, to, imported, h.gcThreshold)
					}
				}
				export.Close()
			}
			for range 10 {
				h.check(t, r)
			}
			sent, err := from.Checksum(base.Everything, h.gcThreshold)
			must(t, err)
			if got, err := to.Checksum(base.Everything, h.gcThreshold); got != sent || err != nil || len(to.partial) > 0 {
				t.Fatalf("checksum %x, want %x (%v); %d rows in part", got, sent, err, len(to.partial))
			}
		}
	})
}

func isMerging(s *Store) bool {
	s.changing.Lock()
	defer s.changing.Unlock()
	return slices.ContainsFunc(s.runs, func(run *sortedRun) bool { return run.merging })
}
