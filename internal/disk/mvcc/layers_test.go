package mvcc

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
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
	"regionfast/internal/check/slowtest"
)

// storedKeys is the plain twin of arenas and files: stored keys and their values.
type storedKeys map[string]string

func (m storedKeys) sorted(lower, upper []byte) (keys [][]byte) {
	for key := range m {
		if key := []byte(key); compare(key, lower) >= 0 && (upper == nil || compare(key, upper) < 0) {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, compare)
	return keys
}

// randomStored returns keys that collide often, and some that share more bytes than a head holds.
func randomStored(rng *rand.Rand) []byte {
	if rng.IntN(20) == 0 {
		return appendMeta(nil, string(randomKey(rng)))
	}
	key := []base.Key{"", "a long way to the first difference"}[rng.IntN(2)] + randomKey(rng)
	return appendVersion(nil, key, at(rng.IntN(12)), isRow)
}

func randomBounds(rng *rand.Rand) (lower, upper []byte) {
	for lower, upper = nil, nil; compare(lower, upper) >= 0; {
		lower, upper = randomStored(rng), randomStored(rng)
	}
	if rng.IntN(2) == 0 {
		lower, upper = prefixOf(lower), append(prefixOf(upper), isBare)
	}
	return lower, upper
}

// write adds random writes of every kind to a batch.
func (m storedKeys) write(rng *rand.Rand, b *Batch) {
	for range 1 + rng.IntN([]int{5, 50, 500}[rng.IntN(3)]) {
		switch key, n := randomStored(rng), rng.IntN(400); {
		case n < 2:
			lower, upper := randomBounds(rng)
			if n == 0 { // some versions of one row
				lower, upper = key, append(bytes.Clone(prefixOf(key)), isBare)
			}
			b.deleteRange(lower, upper)
			for _, key := range m.sorted(lower, upper) {
				delete(m, string(key))
			}
		case n < 100:
			b.delete(key)
			delete(m, string(key))
		default:
			m[string(key)] = fmt.Sprint(rng.Uint32())[:rng.IntN(2)*4]
			b.set(key, []byte(m[string(key)]))
		}
	}
}

// wander moves an iterator at random, and checks each place that it comes to.
func (m storedKeys) wander(t *testing.T, rng *rand.Rand, it *iterator) {
	t.Helper()
	all := m.sorted(it.lower, it.upper)
	keys, i := all, -1
	from := func(key []byte) int {
		i, _ := slices.BinarySearchFunc(keys, key, compare)
		return i
	}
	inRow := false
	for range 150 {
		var valid bool
		target, move := randomStored(rng), rng.IntN(24)
		if i < 0 || i >= len(keys) || inRow && move > 10 {
			move = rng.IntN(5)
		}
		if move < 5 {
			keys, inRow = all, false
		}
		switch {
		case move == 0:
			valid, i = it.First(), 0
		case move == 1 && it.upper != nil:
			valid, i = it.Last(), len(keys)-1
		case move == 2:
			valid, i = it.SeekLT(target), from(target)-1
		case move == 3 && it.upper == nil:
			keys, inRow = all[from(target):from(append(bytes.Clone(prefixOf(target)), isBare))], true
			valid, i = it.SeekPrefixGE(target), 0
		case move < 5:
			valid, i = it.SeekGE(target), from(target)
		case move < 14:
			valid, i = it.Next(), i+1
		case move < 17 && !isVersion(it.upper):
			valid, i = it.NextPrefix(), from(append(bytes.Clone(prefixOf(keys[i])), isBare))
		default:
			valid, i = it.Prev(), i-1
		}
		must(t, it.Error())
		if valid != (i >= 0 && i < len(keys)) || valid && !bytes.Equal(it.Key(), keys[i]) {
			t.Fatalf("move %d led to %q, and not to key %d of %d", move, it.Key(), i, len(keys))
		}
		if valid {
			if value, _ := it.ValueAndErr(); string(value) != m[string(keys[i])] || it.ValueLen() != len(value) {
				t.Fatalf("%q is %q, and not %q", keys[i], value, m[string(keys[i])])
			}
		}
	}
}

func contents(t *testing.T, it *iterator) storedKeys {
	found := storedKeys{}
	for ok := it.First(); ok; ok = it.Next() {
		value, _ := it.ValueAndErr()
		found[string(it.Key())] = string(value)
	}
	must(t, it.Close())
	return found
}

// openTiny returns a store whose arenas and files fill after a few hundred writes.
func openTiny(t *testing.T, opts Options) *Store {
	s := newStore(opts)
	s.arenaBytes, s.fileBytes = 32<<10, 3<<10
	must(t, s.open(s.pebbleOptions(opts)))
	return s
}

// Iterators and snapshots are kept across writes, flushes and compactions. The disk is often full, so that several
// arenas wait, and power is lost at any step of a flush.
func TestLayersAgainstAPlainMap(t *testing.T) {
	slowtest.Skip(t)
	eachSeed(t, func(t *testing.T, h *history) {
		rng, fs := h.rng, vfs.NewCrashableMem()
		var failures, stepsToCrash atomic.Int32
		var crashed atomic.Pointer[vfs.MemFS]
		crashDice := rand.New(rand.NewPCG(rng.Uint64(), 0))
		s := openTiny(t, Options{Dir: "rows", FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && stepsToCrash.Add(-1) == 0 {
				crashed.Store(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: crashDice.IntN(3) * 50, RNG: crashDice}))
			}
			if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, stagedSuffix) && failures.Add(-1) >= 0 {
				return syscall.ENOSPC
			}
			return nil
		}))})
		defer s.Close()
		model, b := storedKeys{}, s.NewBatch()
		states := []storedKeys{{}} // after each batch
		flushed, flushedAtCrash := 0, 0
		var later []func()
		stepsToCrash.Store(1)
		for range 80 {
			model.write(rng, b)
			must(t, b.Commit())
			then := maps.Clone(model)
			states = append(states, then)

			var opts pebble.IterOptions
			if rng.IntN(3) > 0 {
				opts.LowerBound, opts.UpperBound = randomBounds(rng)
			}
			it, _, err := s.newIterator(&opts)
			must(t, err)
			then.wander(t, rng, it)
			snap := s.newSnapshot(opts.LowerBound, opts.UpperBound)
			later = append(later, func() {
				then.wander(t, rng, it)
				must(t, it.Close())
				it, err := snap.newIterator(&opts)
				must(t, err)
				then.wander(t, rng, it)
				must(t, it.Close())
				snap.close()
			})
			if i := rng.IntN(10); i < len(later) {
				later[i]()
				later = slices.Delete(later, i, i+1)
			}

			switch n := rng.IntN(40); {
			case n < 2:
				must(t, s.Flush())
				flushed = len(states) - 1
				checkSurvivor(t, fs.CrashClone(vfs.CrashCloneCfg{}), states[flushed:])
			case n < 3:
				must(t, s.Compact(context.Background(), base.Everything))
			case n < 6:
				failures.Store(2)
			}
			if left := crashed.Swap(nil); left != nil {
				checkSurvivor(t, left, states[flushedAtCrash:])
				flushedAtCrash = flushed
				stepsToCrash.Store(1 + rng.Int32N(200))
			}
		}
		for _, check := range later {
			check()
		}
	})
}

func checkSurvivor(t *testing.T, fs vfs.FS, allowed []storedKeys) {
	s := open(t, fs)
	defer s.Close()
	it, _, err := s.newIterator(&pebble.IterOptions{})
	must(t, err)
	found := contents(t, it)
	if !slices.ContainsFunc(allowed, func(state storedKeys) bool { return maps.Equal(state, found) }) {
		t.Fatalf("a crash has left %d keys, as no batch since the last flush did", len(found))
	}
	names, _ := fs.List("rows")
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, stagedSuffix) }) {
		t.Fatalf("staged files are left among %v", names)
	}
}

// Each batch replaces all of a writer's rows, by a clear or one by one, and the arenas turn over meanwhile.
func TestAReadSeesEachBatchWholeAndAtOnce(t *testing.T) {
	const writers, rows, batches = 4, 10, 1000
	s := openTiny(t, Options{FS: vfs.NewMem()})
	defer s.Close()
	var all sync.WaitGroup
	for writer := range writers {
		span := base.Span{Start: numbered(writer * rows), End: numbered((writer + 1) * rows)}
		var committed atomic.Int64
		all.Go(func() {
			defer committed.Store(batches)
			b := s.NewBatch()
			for time := 1; time <= batches; time++ {
				if time%2 == 0 {
					b.deleteRange(bounds(span))
				} else {
					b.Clear(span)
				}
				for row := range rows {
					b.Put(numbered(writer*rows+row), at(time), nil)
				}
				if err := b.Commit(); err != nil {
					t.Error(err)
					return
				}
				committed.Store(int64(time))
			}
		})
		all.Go(func() {
			r := s.NewReader()
			defer r.Close()
			for least := int64(0); least < batches; {
				least = committed.Load()
				r.Refresh()
				var times []base.Timestamp
				err := r.within(span, func(it *iterator) {
					for ok := it.First(); ok; ok = it.Next() {
						times = append(times, timeOf(it.Key()))
					}
				})
				whole := len(times) == rows && slices.Min(times) == slices.Max(times) && int64(times[0]) >= least
				if err != nil || !whole && (least > 0 || len(times) > 0) {
					t.Errorf("after batch %d a read finds %v (%v)", least, times, err)
					return
				}
			}
		})
	}
	all.Wait()
}

func TestAnIndexOfManyLevelsIsInOrder(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	var entries []byte
	model := storedKeys{}
	for i := range 3 * fanout * fanout * 10 {
		key := appendVersion(nil, []base.Key{numbered(i), numbered(-i), "hot", randomKey(rng)}[i%4], at(i%5000), isRow)
		model[string(key)] = fmt.Sprint(i)
		entries = appendEntry(entries, setEntry, key, []byte(model[string(key)]))
	}
	want := model.sorted(nil, nil)
	must(t, arenaOf(entries, compare).now().each(nil, nil, func(e entry) error {
		if !bytes.Equal(e.key(), want[0]) || string(e.value()) != model[string(want[0])] {
			t.Fatalf("%q is where %q should be", e.key(), want[0])
		}
		want = want[1:]
		return nil
	}))
	if len(want) > 0 {
		t.Errorf("%d keys are missing", len(want))
	}
}

func TestWritesWaitWhileTheArenasAreFull(t *testing.T) {
	var failures atomic.Int32
	s := openTiny(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, stagedSuffix) && failures.Add(1) <= 10 {
			return syscall.ENOSPC
		}
		return nil
	}))})
	defer s.Close()
	for i := 0; i < 5000; i += 10 {
		fill(t, s, i, i+10, 1)
		if used := s.view.Load().bytes(); used > int64(maxArenas*s.arenaBytes) {
			t.Fatalf("the arenas take %d bytes", used)
		}
	}
	if n := countVersions(t, s); n != 5000 {
		t.Errorf("%d rows are left", n)
	}
}

func TestASlowExportKeepsNoArena(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	fill(t, s, 0, 100, 1)
	held := s.view.Load().arenas[0]
	span := base.Span{Start: numbered(10), End: numbered(20)}
	export := s.Export(span)
	defer export.Close()
	fill(t, s, 0, 100, 2)
	must(t, s.Flush())
	data, _, err := export.Next(1 << 20)
	must(t, err)
	if k, _ := decodeChunk(data, span); len(k.versions) != 10 || held.users.Load() != 0 {
		t.Errorf("it has %d versions, and the arena has %d users", len(k.versions), held.users.Load())
	}
}

func TestALoadInOrderIsWrittenOnce(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	const flushes, rows = 20, 2000
	for i := range flushes {
		fill(t, s, i*rows, (i+1)*rows, 1)
		b := s.NewBatch()
		b.SetMeta("state", nil)
		must(t, b.Commit())
		must(t, s.Flush())
	}
	checkWrittenOnce(t, s)
}

func checkWrittenOnce(t *testing.T, s *Store) {
	s.tasks.Wait()
	if written, size := s.Metrics().WrittenBytes, s.view.Load().files.sizeIn(bottom, allKeys); written < size || written > size+size/50 {
		t.Errorf("%d bytes were written, and the bottom has %d", written, size)
	}
}

func TestALoadInOrderIsWrittenOnceAmongOtherWrites(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	const flushes, rows = 12, 20_000
	for i := range flushes {
		b := s.NewBatch()
		payment := base.Version{Time: base.Timestamp(2*i + 1)}
		b.Put("a", payment, []byte{})
		for row := i * rows; row < (i+1)*rows; row++ {
			b.Put(base.Key(fmt.Sprintf("k%09d", row)), base.Version{Time: payment.Time + 1}, []byte{})
		}
		b.Put("z", payment, []byte{})
		must(t, b.Commit())
		must(t, s.Flush())
	}
	checkWrittenOnce(t, s)
}

func TestAFlushNeedsNoHardLinks(t *testing.T) {
	var refusals atomic.Int32
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink && refusals.Add(1) < 3 {
			return syscall.EPERM
		}
		return nil
	})))
	defer s.Close()
	fill(t, s, 0, 100, 1)
	must(t, s.Flush())
	if failures := s.Metrics().BackgroundErrors; failures > 0 {
		t.Errorf("it failed %d times", failures)
	}
}

// BenchmarkBlock is a replica's work for a row of a load, up to the flush.
func BenchmarkBlock(b *testing.B) {
	const rows, keyBytes = 8192, 12
	s := newStore(Options{Memory: 4 << 30})
	memory := make([]byte, s.arenaBytes)
	a := newArena(memory, false, compare)
	batch := s.NewBatch()
	key := make([]byte, keyBytes)
	for i := uint64(1); b.Loop(); i++ {
		binary.BigEndian.PutUint64(key[keyBytes-8:], i)
		batch.Put(base.Key(key), base.Version{Time: 1}, key)
		if i%rows != 0 {
			continue
		} else if !a.hasRoom(2 * batch.Len()) {
			a = newArena(memory, false, compare)
		}
		a.add(batch.entries)
		batch.discard()
	}
}
