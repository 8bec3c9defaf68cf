package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"regionfast/internal/base"
)

func numbered(i int) base.Key  { return base.Key(fmt.Sprintf("row/%08d", i)) }
func at(time int) base.Version { return base.Version{Time: base.Timestamp(time)} }
func noise(seed, size int) []byte {
	row := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(row)
	return row
}

// fill writes rows [from, to) at one time.
func fill(t testing.TB, s *Store, from, to, time int) {
	b := s.NewBatch()
	for i := from; i < to; i++ {
		b.Put(numbered(i), at(time), noise(i, 100))
	}
	must(t, b.Commit())
}

func countVersions(t testing.TB, s *Store) (n int) {
	it, err := s.iterate(base.Everything)
	must(t, err)
	for ok := it.First(); ok; ok = it.Next() {
		n++
	}
	must(t, it.Close())
	return n
}

func TestStoredKeysKeepTheOrderOfRows(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	random := func() fact {
		return fact{randomKey(rng), base.Version{Time: base.Timestamp(rng.IntN(3) - 1), Txn: base.TxnID{
			Time: base.Timestamp(rng.IntN(3) - 1), Gateway: base.Process{Node: base.NodeID(rng.IntN(2)), Incarnation: rng.Uint32N(2)},
		}}}
	}
	for range 200_000 {
		f, g := random(), random()
		a, b := appendVersion(nil, f.key, f.v, isRow), appendVersion(nil, g.key, g.v, isRow)
		want := strings.Compare(string(f.key), string(g.key))
		if want == 0 {
			want = g.v.Compare(f.v)
		}
		if compare(a, b) != want || keyOf(a) != f.key || versionOf(a) != f.v {
			t.Fatalf("%v against %v", f, g)
		}
		if between := comparer.Separator([]byte("x"), a, b)[1:]; want < 0 && (compare(a, between) > 0 || compare(between, b) >= 0) {
			t.Fatalf("%x does not separate %x from %x", between, a, b)
		}
	}
}

func TestMetadataIsApartFromRows(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	b := s.NewBatch()
	if b.Clear(base.Everything); !b.Empty() {
		t.Error("clearing nothing wrote something")
	}
	for _, name := range []string{"b", "", "\xff\x01", "gone", "a"} {
		b.SetMeta(name, []byte(name))
	}
	b.DeleteMeta("gone")
	b.Put("\xfe\xff", at(1), []byte("row"))
	b.Clear(base.Everything)
	must(t, b.Commit())
	var got []string
	must(t, s.Meta(func(name string, value []byte) { got = append(got, name+"="+string(value)) }))
	if want := []string{"=", "a=a", "b=b", "\xff\x01=\xff\x01"}; !slices.Equal(got, want) || countVersions(t, s) != 0 {
		t.Errorf("got %q", got)
	}
}

func TestAScanMayCallItsReader(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	fill(t, s, 0, 10, 1)
	r, seen := s.NewReader(), 0
	defer r.Close()
	must(t, r.Scan(base.Everything, 1, false, func(base.Key, []byte, base.Version) bool {
		row, _, err := r.Get(numbered(0), 1)
		seen++
		return row != nil && err == nil
	}))
	if seen != 10 {
		t.Errorf("saw %d rows", seen)
	}
}

// Arenas are small, so power is lost in the middle of background flushes and compactions too.
func TestACrashLeavesAPrefixOfTheBatches(t *testing.T) {
	fs, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	s := open(t, fs)
	defer s.Close()
	rowsAfter, flushed := []int{0}, 0
	for i := range 200 {
		rows := rowsAfter[i]
		rowsAfter = append(rowsAfter, rows+1+rng.IntN([]int{6000, 300, 300, 300, 300, 300}[i%6]))
		if fill(t, s, rows, rowsAfter[i+1], 1); rng.IntN(20) == 0 {
			must(t, s.Flush())
			flushed = i + 1
		}
		if i%10 == 0 {
			after := open(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: i % 100, RNG: rand.New(rand.NewPCG(2, 0))}))
			n, r := countVersions(t, after), after.NewReader()
			last := scan(t, r, base.Everything, 1, true, 1)
			if !slices.Contains(rowsAfter[flushed:], n) || n > 0 && last[0].key != numbered(n-1) {
				t.Fatalf("%d rows survive, of batches that end at %v", n, rowsAfter[flushed:])
			}
			r.Close()
			must(t, after.Close())
		}
	}
}

func TestAFlushOutlastsAFullDisk(t *testing.T) {
	var failures atomic.Int32
	fs := vfs.NewCrashableMem()
	s := open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, stagedSuffix) && failures.Add(1) <= 5 {
			return syscall.ENOSPC
		}
		return nil
	})))
	defer s.Close()
	fill(t, s, 0, 100, 1)
	must(t, s.Flush())
	after := open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	defer after.Close()
	if n := countVersions(t, after); n != 100 || s.Metrics().BackgroundErrors != 5 {
		t.Errorf("%d rows, %+v", n, s.Metrics())
	}
}

func TestADamagedFileIsAnErrorAndNeverAnAnswer(t *testing.T) {
	const rows = 150
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	fill(t, s, 0, rows, 1)
	fill(t, s, 0, rows, 2)
	must(t, errors.Join(s.Flush(), s.Close()))
	names, _ := fs.List("rows")
	table := "rows/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	whole, _ := fs.UnsafeGetFileDataBuffer(table)

	reads := []func(*Store, *Reader) (right bool, err error){
		func(_ *Store, r *Reader) (bool, error) {
			for i := range 2 * rows {
				if row, _, err := r.Get(numbered(i/2), base.Timestamp(1+i%2)); err != nil || !bytes.Equal(row, noise(i/2, 100)) {
					return false, err
				}
			}
			return true, nil
		},
		func(_ *Store, r *Reader) (bool, error) {
			n := 0
			err := r.Scan(base.Everything, 1, true, func(_ base.Key, row []byte, _ base.Version) bool {
				n++
				return bytes.Equal(row, noise(rows-n, 100))
			})
			return n == rows, err
		},
		func(_ *Store, r *Reader) (bool, error) {
			return r.ChangedAfter([]base.Span{base.Prefix(numbered(77))}, nil, 1)
		},
		func(s *Store, _ *Reader) (bool, error) {
			export := s.Export(base.Everything)
			defer export.Close()
			data, _, err := export.Next(1 << 20)
			k, _ := decodeChunk(data, base.Everything)
			return k != nil && len(k.versions) == 2*rows, err
		},
	}
	noticed := 0
	for i := 0; i < len(whole); i += max(7, (len(whole)-i)/40) { // densest in the indexes at the end
		damaged := fs.CrashClone(vfs.CrashCloneCfg{})
		data, _ := damaged.UnsafeGetFileDataBuffer(table)
		data[i] ^= 0x11 // two bits: for one, Pebble spends long finding out which
		s := open(t, damaged)
		r := s.NewReader()
		for j, read := range reads {
			right, err := read(s, r)
			if err == nil && !right {
				t.Fatalf("byte %d of %d: read %d gave a wrong answer", i, len(whole), j)
			}
			if err != nil {
				if noticed++; s.NewBatch().Commit() == nil {
					t.Errorf("byte %d of %d: the store carries on after %v", i, len(whole), err)
				}
			}
		}
		r.Close()
		must(t, s.Close())
	}
	if noticed == 0 {
		t.Error("no damage was noticed")
	}
}

func TestImportRefusesBadChunks(t *testing.T) {
	from, to := open(t, vfs.NewMem()), open(t, vfs.NewMem())
	defer from.Close()
	defer to.Close()
	fill(t, from, 0, 3, 1)
	span := base.Prefix("row/")
	export := from.Export(span)
	defer export.Close()
	fill(t, from, 3, 6, 1) // too late for the export
	good, _, err := export.Next(1 << 20)
	must(t, err)

	var bad [][]byte
	for i := range good {
		flipped := bytes.Clone(good)
		flipped[i] ^= 1
		bad = append(bad, flipped, good[:i])
	}
	for _, spoil := range []func(*chunk){
		func(k *chunk) { slices.Reverse(k.versions) },
		func(k *chunk) { k.from = nil },
		func(k *chunk) { k.from = appendPrefix(nil, "a") },
		func(k *chunk) { k.to = appendMeta(nil, "z") },
		func(k *chunk) { k.versions[0].key = appendPrefix(nil, numbered(0)) },
		func(k *chunk) { k.versions[2].key = appendVersion(nil, "z", at(1), isRow) },
	} {
		k, _ := decodeChunk(good, span)
		spoil(k)
		bad = append(bad, k.encode())
	}
	for i, data := range bad {
		if err := to.Import(data, span, 0); !errors.Is(err, ErrBadChunk) || countVersions(t, to) > 0 {
			t.Fatalf("bad chunk %d: %v", i, err)
		}
	}
	if must(t, to.Import(good, span, 0)); countVersions(t, to) != 3 {
		t.Errorf("imported %d versions", countVersions(t, to))
	}
}

func TestChecksumSeesEveryDifference(t *testing.T) {
	sums := map[uint64]bool{}
	rows := []visible{{}, {fact{"a", at(1)}, []byte{}}, {fact{"a", at(2)}, []byte{}}, {fact{"b", at(1)}, []byte{}}, {fact{"a", at(1)}, []byte{0}}}
	for _, r := range rows {
		s := open(t, vfs.NewMem())
		b := s.NewBatch()
		b.Put(r.key, r.v, r.row)
		must(t, b.Commit())
		sum, err := s.Checksum(base.Everything, 5)
		must(t, errors.Join(err, s.Close()))
		sums[sum] = true
	}
	if len(sums) != len(rows) {
		t.Errorf("%d sums for %d stores", len(sums), len(rows))
	}
}

func TestCollectFindsTheGarbageWithoutReadingTheRest(t *testing.T) {
	const rows = 50_000
	s := open(t, vfs.NewMem())
	defer s.Close()
	fill(t, s, 0, rows, 1)
	fill(t, s, 20_000, 20_010, 2)
	fill(t, s, 30_000, 30_010, 9)
	b := s.NewBatch()
	b.Put(numbered(40_000), at(2), nil)
	b.Put(numbered(45_000)+"never there", at(2), nil)
	must(t, b.Commit())
	compact(t, s)
	rest, err := s.Collect(base.Everything, 5, 500)
	if n := countVersions(t, s); err != nil || !rest.Empty() || n != rows+10-1 {
		t.Errorf("%d versions are left, and %v to do (%v)", n, rest, err)
	}
}

func TestARowWithManyVersionsIsNotWalked(t *testing.T) {
	const versions = 100_000
	s := open(t, vfs.NewMem())
	defer s.Close()
	b := s.NewBatch()
	for time := 1; time <= versions; time++ {
		b.Put(numbered(1), at(time), []byte("hot"))
	}
	must(t, b.Commit())
	fill(t, s, 2, 3, 1)
	fill(t, s, 0, 1, 1)
	compact(t, s)
	r := s.NewReader()
	defer r.Close()
	for _, time := range []base.Timestamp{1, versions / 2, versions} {
		_, v, err := r.Get(numbered(1), time)
		if err != nil || v.Time != time || len(scan(t, r, base.Everything, time, false, 9))+len(scan(t, r, base.Everything, time, true, 9)) != 6 {
			t.Fatalf("at %d: %v, %v", time, v, err)
		}
	}
	var stats pebble.IteratorStats
	for _, run := range r.it.files.runs {
		stats.Merge(run.Stats())
	}
	if steps := stats.ForwardStepCount[pebble.InternalIterCall] + stats.ReverseStepCount[pebble.InternalIterCall]; steps > 200 {
		t.Errorf("%d steps", steps)
	}
	if _, err := s.Collect(base.Everything, versions, 1000); err != nil || countVersions(t, s) != 3 {
		t.Errorf("%d versions are left (%v)", countVersions(t, s), err)
	}
}

func TestMiddleHalvesASpan(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	expect := func(low, high int) {
		t.Helper()
		if key, ok, err := s.Middle(base.Everything); err != nil || !ok || key < numbered(low) || key > numbered(high) {
			t.Errorf("the middle is %q (%v, %v), want %d to %d", key, ok, err, low, high)
		}
	}
	fill(t, s, 0, 1, 1)
	fill(t, s, 0, 1, 2)
	if key, ok, _ := s.Middle(base.Everything); ok {
		t.Errorf("split one row at %q", key)
	}
	fill(t, s, 1, 2, 1)
	expect(1, 1)
	fill(t, s, 2, 100, 1)
	expect(50, 50)
	fill(t, s, 100, 10_000, 1)
	fill(t, s, 70_000_000, 70_030_000, 1) // far from evenly spread
	compact(t, s)
	expect(70_009_000, 70_011_000)
	if size, err := s.Size(base.Span{Start: numbered(1000), End: numbered(2000)}); err != nil || size < 100_000 || size > 150_000 {
		t.Errorf("1,000 rows of 100 bytes take %d (%v)", size, err)
	}
}

// Most useful under the race detector.
func TestShardsWriteReadAndCollectTogether(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	var shards sync.WaitGroup
	for shard := range 8 {
		shards.Go(func() {
			r, b := s.NewReader(), s.NewBatch()
			defer r.Close()
			for time := 1; time <= 1000; time++ {
				key := numbered(shard*10 + time%10)
				b.Put(key, at(time), noise(time, 500))
				err := b.Commit()
				r.Refresh()
				_, v, getErr := r.Get(key, base.MaxTimestamp)
				if time%50 == 0 {
					_, collectErr := s.Collect(base.Span{Start: numbered(shard * 10), End: numbered(shard*10 + 10)}, v.Time, 1000)
					err = errors.Join(err, collectErr)
				}
				if err = errors.Join(err, getErr); err != nil || v != at(time) {
					t.Errorf("wrote %d and read %v (%v)", time, v, err)
					return
				}
			}
		})
	}
	shards.Wait()
	if n := countVersions(t, s); n < 80 || n > 4000 {
		t.Errorf("%d versions of 80 rows are left", n)
	}
}

func TestAReaderKeepsItsIteratorAcrossCommits(t *testing.T) {
	s, err := Open(Options{FS: vfs.NewMem(), Repeatable: true})
	must(t, err)
	defer s.Close()
	r := s.NewReader()
	defer r.Close()
	expect := func(key base.Key, want string, reopens bool) {
		t.Helper()
		before := r.it
		r.Refresh()
		row, _, err := r.Get(key, base.MaxTimestamp)
		must(t, err)
		if string(row) != want || (r.it != before) != reopens {
			t.Fatalf("%q is %q, and not %q; a new iterator: %t", key, row, want, r.it != before)
		}
	}
	b := s.NewBatch()
	expect("a", "", true)
	b.Put("a", base.Version{Time: 1}, []byte("one"))
	must(t, b.Commit())
	expect("b", "", true) // the first write has begun an arena
	expect("a", "one", false)

	b.Clear(base.Point("a")) // with a point tombstone
	must(t, b.Commit())
	expect("a", "", false)

	b.Put("a", base.Version{Time: 2}, []byte("two"))
	must(t, b.Commit())
	expect("a", "two", false)
	b.Put("c", base.Version{Time: 3}, []byte("three"))
	b.Clear(base.Span{Start: "a", End: "d"}) // with a range tombstone
	must(t, b.Commit())
	expect("a", "", false)

	must(t, s.Flush())
	b.Put("a", base.Version{Time: 4}, []byte("four"))
	must(t, b.Commit())
	expect("a", "four", true)
}
