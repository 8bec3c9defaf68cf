package rowcache

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/row"
)

// store is a real store, which counts what it is asked.
type store struct {
	locks.Stored // for the methods that the cache only passes on

	rows    *mvcc.Store
	batch   *mvcc.Batch
	reader  *mvcc.Reader
	clock   base.Timestamp
	now     time.Duration
	gets    int
	scanned int
}

func newStore(t testing.TB) *store {
	rows, err := mvcc.Open(mvcc.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	s := &store{rows: rows, batch: rows.NewBatch(), reader: rows.NewReader()}
	t.Cleanup(func() {
		s.reader.Close()
		assert.NoError(rows.Close(), "closing")
	})
	return s
}

func (s *store) commit() {
	if !s.batch.Empty() {
		assert.NoError(s.batch.Commit(), "writing")
	}
	s.reader.Refresh()
}

func (s *store) Get(key base.Key, at base.Timestamp) ([]byte, base.Version) {
	s.commit()
	s.gets++
	stored, v, err := s.reader.Get(key, at)
	assert.NoError(err, "reading")
	return stored, v
}

func (s *store) Scan(span base.Span, _ row.TableFilter, at base.Timestamp, reverse bool, fn locks.Visitor) {
	s.commit()
	err := s.reader.Walk(span, at, reverse, func(key base.Key, stored []byte, v base.Version) bool {
		s.scanned++
		return fn(key, stored, v)
	})
	assert.NoError(err, "scanning")
}

// put writes a new version, and tells a range of it unless that is nil.
func (s *store) put(r *Range, key base.Key, written []byte) {
	s.clock++
	v := base.Version{Time: s.clock, Txn: base.TxnID{Time: s.clock - 1, Gateway: base.Process{Node: 7, Incarnation: 9}}}
	s.batch.Put(key, v, written)
	if r != nil {
		r.Put(key, v, written)
	}
}

func (s *store) cache(config Config) *Cache {
	c := New(s, func() time.Duration { return s.now })
	c.Config = config
	return c
}

func open(c *Cache, span base.Span) *Range {
	r := new(Range)
	r.Open(c, state.New(&directory.Descriptor{Span: span}))
	return r
}

func TestEveryAnswerIsTheStores(t *testing.T) {
	asked, spared := 0, 0
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			s := newStore(t)
			c := s.cache(Config{Bytes: 1 << (10 + seed%8)})
			var ranges []*Range
			for _, prefix := range []base.Key{"a", "b", "c"} {
				ranges = append(ranges, open(c, base.Prefix(prefix)))
			}
			var threshold base.Timestamp
			for range 10_000 {
				r := ranges[rng.IntN(len(ranges))]
				span := r.state.Descriptor.Span
				key := span.Start + base.Key(fmt.Sprint(rng.IntN(1<<rng.IntN(12))))
				if rng.IntN(4) == 0 {
					key = key.Next()
				}
				written := bytes.Repeat([]byte{byte(s.clock)}, rng.IntN(1<<rng.IntN(10)))
				switch roll := rng.IntN(3000); {
				case roll < 500:
					s.put(r, key, written)
				case roll < 600:
					s.put(r, key, nil)
				case roll == 600: // another leaseholder writes
					replicated := r.state
					r.Close()
					s.put(nil, span.Start+"0", written)
					s.put(nil, key, written)
					r.Open(c, replicated)
				case roll == 601: // a discard, and then a merge
					s.commit()
					s.batch.Clear(span)
					s.put(nil, key, written)
					r.state.Descriptor = &directory.Descriptor{Span: span}
				case roll == 602:
					s.commit()
					threshold = s.clock
					_, err := s.rows.Collect(base.Everything, threshold, 1<<30)
					assert.NoError(err, "collecting")
				default:
					at := max(threshold, s.clock+50-base.Timestamp(rng.IntN(100)))
					gets := s.gets
					got, gotVersion := r.Get(key, at)
					asked++
					if s.gets == gets {
						spared++
					}
					want, wantVersion := s.Get(key, at)
					if gotVersion != wantVersion || !bytes.Equal(got, want) || (got == nil) != (want == nil) {
						t.Fatalf("%q at %d is %x of %v, and not %x of %v", key, at, want, wantVersion, got, gotVersion)
					}
					clear(got) // it is the caller's own
				}
				if used := c.filterBytes + c.newest.young.bytes() + c.newest.old.bytes(); used > c.Bytes*3/2 {
					t.Fatalf("a cache of %d bytes takes %d", c.Bytes, used)
				}
			}
			for _, r := range ranges {
				r.Close()
			}
			if c.filterBytes != 0 || len(c.filtered) != 0 {
				t.Fatalf("%d bytes of filters are left, in %d ranges", c.filterBytes, len(c.filtered))
			}
		})
	}
	if spared < asked/4 {
		t.Fatalf("only %d of %d answers came from memory, which shows little", spared, asked)
	}
}

func TestKeysWithOneHashAreNotConfused(t *testing.T) {
	const hash, era, limit = 1, 1, 1 << 20
	var n newestRows
	n.set(hash, era, "a", base.Version{Time: 1}, []byte("first"), limit)
	n.age()
	n.set(hash, era, "b", base.Version{Time: 2}, []byte("other"), limit)
	if got, _, found := n.get(hash, era, "a", limit); found {
		t.Fatalf("a is %q, although b has taken its place", got)
	}
	n.set(hash, era, "b", base.Version{Time: 3}, nil, limit) // a may have been written meanwhile, unseen
	if got, _, found := n.get(hash, era, "a", limit); found {
		t.Fatalf("a has come back as %q", got)
	}
}

func TestALateVersionDoesNotReplaceANewerOne(t *testing.T) {
	s := newStore(t)
	r := open(s.cache(Config{Bytes: 1 << 20}), base.Everything)
	s.clock = 10
	s.put(r, "a", []byte("new"))
	r.Get("a", base.MaxTimestamp)
	s.clock = 5
	s.put(r, "a", []byte("old"))
	if got, _ := r.Get("a", base.MaxTimestamp); string(got) != "new" {
		t.Fatalf("the row is %q", got)
	}
}

// keyShapes make the keys of a table's inserts.
var keyShapes = map[string]func(rng *rand.Rand, n int) base.Key{
	"random": func(rng *rand.Rand, _ int) base.Key { return base.Key(fmt.Sprintf("%016x", rng.Uint64())) },
	"rising": func(_ *rand.Rand, n int) base.Key { return base.Key(fmt.Sprintf("%016x", n)) },
	"rising under uneven prefixes": func(rng *rand.Rand, n int) base.Key {
		return base.Key(fmt.Sprintf("%04x/%011x", rng.IntN(1<<rng.IntN(14)), n))
	},
}

// insert looks a new key up, as a prepare does, and then writes it.
func (s *store) insert(r *Range, key base.Key) {
	r.Get(key, base.MaxTimestamp)
	s.put(r, key, []byte("a narrow row"))
}

func TestNewKeysAreSeldomLookedUp(t *testing.T) {
	const stored, inserts = 20_000, 40_000
	for name, next := range keyShapes {
		rng := rand.New(rand.NewPCG(1, 0))
		s := newStore(t)
		for n := range stored {
			s.put(nil, next(rng, n), []byte{})
		}
		c := s.cache(Config{Bytes: 1 << 20})
		r := open(c, base.Everything)
		for n := range inserts {
			s.insert(r, next(rng, stored+n))
		}
		t.Logf("%s: %d look-ups, %d keys read, %d bytes", name, s.gets, s.scanned, c.filterBytes)
		if s.gets > inserts/10 || s.scanned > 4*inserts {
			t.Errorf("%s: %d inserts took %d look-ups, and read %d keys", name, inserts, s.gets, s.scanned)
		}
	}
}

func TestFiltersCostLittleWhereTheyCannotHelp(t *testing.T) {
	const inserts = 10_000
	rng := rand.New(rand.NewPCG(1, 0))
	s := newStore(t)
	for range 100_000 {
		s.put(nil, keyShapes["random"](rng, 0), []byte{})
	}
	r := open(s.cache(Config{Bytes: 16 << 10, FiltersAfter: time.Second}), base.Everything)
	for range inserts {
		s.insert(r, keyShapes["random"](rng, 0))
	}
	if s.scanned != 0 {
		t.Errorf("a new leaseholder has read %d keys", s.scanned)
	}
	s.now += time.Second
	for range inserts { // the first filters find room
		s.insert(r, keyShapes["random"](rng, 0))
	}
	s.scanned = 0
	for range inserts {
		s.insert(r, keyShapes["random"](rng, 0))
	}
	if s.scanned == 0 || s.scanned > inserts*earnedByLookUp/crowdedFactor {
		t.Errorf("%d inserts have read %d keys", inserts, s.scanned)
	}
}

// BenchmarkNewKey times the look-ups of inserts, with the filters that those build, in a store of a million rows and
// several sorted runs. The writes are not timed.
func BenchmarkNewKey(b *testing.B) {
	const stored, runs, together = 1_000_000, 6, 100
	for _, shape := range slices.Sorted(maps.Keys(keyShapes)) {
		for _, cacheBytes := range []int{0, 16 << 20} {
			b.Run(fmt.Sprintf("%s/cache=%d", shape, cacheBytes), func(b *testing.B) {
				rng := rand.New(rand.NewPCG(1, 0))
				s := newStore(b)
				n := 0
				for ; n < stored; n++ {
					s.put(nil, keyShapes[shape](rng, n), []byte("a narrow row"))
					if n%(stored/runs) == 0 {
						s.commit()
						assert.NoError(s.rows.Flush(), "flushing")
					}
				}
				c := s.cache(Config{Bytes: cacheBytes})
				r := open(c, base.Everything)
				var keys [together]base.Key
				var spent time.Duration
				for b.Loop() {
					for i := range keys {
						n++
						keys[i] = keyShapes[shape](rng, n)
					}
					s.commit()
					start := time.Now()
					for _, key := range keys {
						r.Get(key, base.MaxTimestamp)
					}
					spent += time.Since(start)
					for _, key := range keys {
						s.put(r, key, []byte("a narrow row"))
					}
				}
				b.ReportMetric(float64(spent)/float64(n-stored), "ns/key")
				b.ReportMetric(100*float64(s.gets)/float64(n-stored), "%looked-up")
				b.ReportMetric(float64(c.filterBytes)/float64(n), "B/row")
			})
		}
	}
}
