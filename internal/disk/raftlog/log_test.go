package raftlog

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
)

var seeds = flag.Int("seeds", 60, "how many random histories to try")

func open(t testing.TB, fs vfs.FS, segmentBytes int64) *Log {
	t.Helper()
	l, err := Open(Options{FS: fs, Dir: testDir, SegmentBytes: segmentBytes})
	must(t, err)
	return l
}

func dataOf(g *Group, index uint64) []byte { return fmt.Appendf(nil, "entry %d of r%d", index, g.id) }

// appendNext appends an entry and releases it.
func appendNext(g *Group) {
	index := g.LastIndex() + 1
	g.Append([]raftpb.Entry{{Index: index, Term: 1, Data: dataOf(g, index)}}, index)
	g.Release(index)
}

// readBack checks all of what appendNext wrote.
func readBack(t testing.TB, g *Group, maxBytes uint64) error {
	for next := g.FirstIndex(); next <= g.LastIndex(); {
		entries, err := g.Entries(next, g.LastIndex()+1, maxBytes)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if e.Index != next || !bytes.Equal(e.Data, dataOf(g, next)) {
				t.Errorf("entry %d of r%d is %d, %q", next, g.id, e.Index, e.Data)
			}
			next++
		}
	}
	return nil
}

func mustSync(t testing.TB, l *Log) {
	t.Helper()
	_, err := l.Sync()
	must(t, err)
}

func settle(t testing.TB, l *Log) {
	for range 20 {
		must(t, l.Collect())
		mustSync(t, l)
	}
}

// counting counts operations of one kind.
func counting(fs vfs.FS, kind errorfs.OpKind, n *int) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind {
			*n++
		}
		return nil
	}))
}

func TestBoundsAreThoseOfRaftStorage(t *testing.T) {
	l := open(t, vfs.NewMem(), 0)
	l.Group(9)
	g := l.Group(7)
	g.Reset(10, 3)
	appendNext(g)
	_, before := g.Term(9)
	_, after := g.Term(12)
	_, compacted := g.Entries(10, 12, 1)
	_, beyond := g.Entries(11, 13, 1)
	got := []error{before, after, compacted, beyond}
	if !slices.Equal(got, []error{raft.ErrCompacted, raft.ErrUnavailable, raft.ErrCompacted, raft.ErrUnavailable}) {
		t.Errorf("got %v", got)
	}
	if ids := l.Groups(); !slices.Equal(ids, []base.RangeID{7}) {
		t.Errorf("the groups are %v, but only r7 was written", ids)
	}
}

// Whichever byte is damaged, either somebody gets ErrCorrupt, or nothing is lost, or only the last
// sync is lost and the stamp shows it.
func TestEveryDamagedByteIsNoticedOrHarmless(t *testing.T) {
	const entries = 40
	fs := vfs.NewMem()
	l := open(t, fs, 400)
	for range entries {
		appendNext(l.Group(1))
		mustSync(t, l)
	}
	files := readAll(t, fs)
	outcomes := map[string]int{}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		for i := range files[name] {
			files[name][i] ^= 0x10
			l, err := Open(Options{FS: diskWith(t, files), Dir: testDir})
			files[name][i] ^= 0x10
			if errors.Is(err, ErrCorrupt) {
				outcomes["refused at Open"]++
				continue
			}
			must(t, err)
			if err := readBack(t, l.Group(1), 100); errors.Is(err, ErrCorrupt) {
				outcomes["refused when read"]++
				continue
			}
			switch _, syncs := l.Stamp(); {
			case syncs == entries && l.Group(1).LastIndex() == entries:
				outcomes["harmless"]++
			case syncs == entries-1 && l.Group(1).LastIndex() >= entries-1:
				outcomes["taken for a torn tail"]++
			default:
				t.Fatalf("byte %d of %s: %d syncs and %d entries are left", i, name, syncs, l.Group(1).LastIndex())
			}
		}
	}
	if len(outcomes) != 4 {
		t.Errorf("not every outcome was tried: %v", outcomes)
	}
}

func TestAMissingOrShortSegmentIsCorruption(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, fs, 400)
	for range 60 {
		appendNext(l.Group(1))
		mustSync(t, l)
	}
	names := slices.Sorted(maps.Keys(readAll(t, fs)))
	for _, name := range names[:len(names)-1] {
		files := readAll(t, fs)
		files[name] = files[name][:200]
		l, err := Open(Options{FS: diskWith(t, files), Dir: testDir})
		if err == nil {
			err = readBack(t, l.Group(1), 100)
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("with %s cut short: %v", name, err)
		}
		delete(files, name)
		if _, err := Open(Options{FS: diskWith(t, files), Dir: testDir}); !errors.Is(err, ErrCorrupt) {
			t.Errorf("without %s: %v", name, err)
		}
	}
}

func TestAFailedFsyncIsFinal(t *testing.T) {
	failing := false
	l := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})), 0)
	appendNext(l.Group(1))
	for _, failing = range []bool{true, false} {
		if durable, err := l.Sync(); durable != 0 || !errors.Is(err, ErrBroken) {
			t.Fatalf("Sync gave %d, %v", durable, err)
		}
	}
	if _, syncs := l.Stamp(); syncs != 0 || !errors.Is(l.Collect(), ErrBroken) {
		t.Error("the log carries on")
	}
}

func TestWritersAndReadersDoNotWaitForASync(t *testing.T) {
	var during func()
	l := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if during != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			during()
		}
		return nil
	})), 200)
	g := l.Group(1)
	for range 20 {
		appendNext(g)
	}
	during = func() { // would deadlock if Sync held a mutex
		appendNext(g)
		must(t, readBack(t, g, 100))
	}
	durable, err := l.Sync()
	if must(t, err); durable >= l.Written() {
		t.Error("Sync claims what was handed in after it began")
	}
}

func TestOnlyRetainedEntriesPinSegments(t *testing.T) {
	const segmentBytes = 4 << 10
	fs := vfs.NewMem()
	l := open(t, fs, segmentBytes)
	idle, absent, busy := l.Group(1), l.Group(2), l.Group(3)
	idle.SetState(State{Vote: 4})
	l.SetNote("roster", []byte("n1"))
	appendNext(absent)
	for range 5000 {
		appendNext(busy)
		busy.Compact(busy.LastIndex())
	}
	settle(t, l)
	if ids := l.Oldest(2 * segmentBytes); l.Bytes() < 40*segmentBytes || !slices.Equal(ids, []base.RangeID{2}) {
		t.Fatalf("%d bytes are pinned by %v", l.Bytes(), ids)
	}
	if ids := l.Oldest(l.Bytes()); ids != nil {
		t.Errorf("the log fits, yet %v should go", ids)
	}
	absent.Relocate()
	settle(t, l)
	if files := len(readAll(t, fs)); l.Bytes() > 2*segmentBytes || files > 2+maxSpares {
		t.Errorf("%d bytes and %d files are left", l.Bytes(), files)
	}
	written := l.Written()
	if settle(t, l); l.Written() != written {
		t.Error("an idle log keeps writing")
	}
	l = open(t, fs, segmentBytes)
	must(t, readBack(t, l.Group(2), 100))
	if l.Group(1).State().Vote != 4 || l.Group(2).FirstIndex() != 1 || l.Group(3).LastIndex() != 5000 || string(l.Note("roster")) != "n1" {
		t.Error("something was not carried forward")
	}
}

// A long log costs little memory, little to open, and about one read for each record read back.
func TestALongLogStaysCheap(t *testing.T) {
	const entries, segmentBytes = 100_000, 32 << 10
	fs, reads := vfs.NewMem(), 0
	l := open(t, fs, segmentBytes)
	for i := range entries {
		if appendNext(l.Group(1)); i%100 == 99 {
			mustSync(t, l)
		}
	}
	l = open(t, counting(fs, errorfs.OpFileReadAt, &reads), segmentBytes)
	if replayed := reads - len(l.segments); replayed > 2*replaySegments {
		t.Errorf("Open replayed %d of %d segments", replayed, len(l.segments))
	}
	g := l.Group(1)
	if h := g.summary.held; len(h.trees) > 18 || len(h.pins) > maxPins || len(h.terms) > 1 || len(h.cache) > 0 {
		t.Errorf("memory holds %+v", h)
	}
	reads = 0
	if must(t, readBack(t, g, 8<<10)); g.LastIndex() != entries || reads > entries*11/10 {
		t.Errorf("%d reads for %d entries", reads, g.LastIndex())
	}
	before := l.Bytes()
	g.Compact(entries * 3 / 4)
	if settle(t, l); l.Bytes() > before/2 {
		t.Errorf("compacting three quarters left %d of %d bytes", l.Bytes(), before)
	}
	must(t, readBack(t, g, math.MaxUint64))
}

func heapBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestAnIdleGroupIsSmall(t *testing.T) {
	const groups = 60_000
	l, err := Open(Options{Dir: t.TempDir()})
	must(t, err)
	defer l.Close()
	before := heapBytes()
	for id := range base.RangeID(groups) {
		appendNext(l.Group(id))
		if l.Group(id).Compact(1); id%5000 == 0 {
			mustSync(t, l)
		}
	}
	mustSync(t, l)
	each := (heapBytes() - before) / groups
	if t.Logf("%d bytes a group", each); each > 250 {
		t.Fail()
	}
}

// Most useful under the race detector.
func TestGroupsSyncAndCollectRunTogether(t *testing.T) {
	const shards, each, entries = 8, 10, 400
	fs := vfs.NewMem()
	l := open(t, fs, 8<<10)
	var writers, background sync.WaitGroup
	var done atomic.Bool
	for _, task := range []func() error{l.Collect, func() error { _, err := l.Sync(); return err }} {
		background.Go(func() {
			for !done.Load() {
				if err := task(); err != nil {
					t.Error(err)
					return
				}
				runtime.Gosched()
			}
		})
	}
	for shard := range shards {
		writers.Go(func() {
			for i := range each * entries {
				g := l.Group(base.RangeID(shard*each + i%each))
				if appendNext(g); i%7 == 0 {
					g.Compact(max(g.LastIndex(), 20) - 20)
					if slices.Contains(l.Oldest(64<<10), g.id) {
						g.Relocate()
					}
					if err := readBack(t, g, 200); err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
	writers.Wait()
	done.Store(true)
	background.Wait()
	mustSync(t, l)
	l = open(t, fs, 8<<10)
	for id := range base.RangeID(shards * each) {
		if must(t, readBack(t, l.Group(id), 200)); l.Group(id).LastIndex() != entries {
			t.Errorf("r%d ends at %d", id, l.Group(id).LastIndex())
		}
	}
}

// A sync that a full disk cut short leaves its seal behind. A copy made then must not pass for the
// folder after the sync that succeeded.
func TestACopyMadeBetweenAttemptsHasAnOlderStamp(t *testing.T) {
	fs, writesLeft := vfs.NewMem(), -1
	l := open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			if writesLeft--; writesLeft == -1 {
				return syscall.ENOSPC
			}
		}
		return nil
	})), 0)
	for _, writesLeft = range []int{0, 1} {
		appendNext(l.Group(1))
		if _, err := l.Sync(); !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
	}
	_, copied := open(t, diskWith(t, readAll(t, fs)), 0).Stamp()
	mustSync(t, l)
	if _, syncs := l.Stamp(); syncs <= copied {
		t.Errorf("the copy's count is %d, the original's %d", copied, syncs)
	}
}

func TestAnEntryThatIsDamagedLaterIsReportedWithItsFile(t *testing.T) {
	fs := vfs.NewMem()
	var reported error
	l, err := Open(Options{FS: fs, Dir: testDir, Broken: func(err error) { reported = err }})
	must(t, err)
	appendNext(l.Group(1))
	mustSync(t, l)
	_, err = l.head().file.WriteAt([]byte("damage"), headerBytes+frameBytes)
	must(t, err)
	if readBack(t, l.Group(1), 1) == nil || !strings.Contains(fmt.Sprint(reported), testDir+"/0000000001.log") {
		t.Errorf("what is reported is %v", reported)
	}
}
