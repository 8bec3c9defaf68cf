package mvcc

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"regionfast/internal/base"
	"regionfast/internal/base/encryption"
)

// change is something that a replica does to its store, and does again if a crash may have undone it.
type change struct {
	cleared   base.Span
	added     plain
	imported  bool // a snapshot replaces the cleared span
	threshold base.Timestamp
}

func (c *change) applyTo(model plain) {
	maps.DeleteFunc(model, func(f fact, _ []byte) bool { return c.cleared.Contains(f.key) })
	maps.Copy(model, c.added)
}

func (c *change) versions() (all []storedVersion) {
	for f, row := range c.added {
		last := byte(isRow)
		if row == nil {
			last = isDeletion
		}
		all = append(all, storedVersion{key: appendVersion(nil, f.key, f.v, last), row: row})
	}
	slices.SortFunc(all, func(a, b storedVersion) int { return compare(a.key, b.key) })
	return all
}

// survivor is a store that goes on from whatever each loss of power has left.
type survivor struct {
	*history
	t       *testing.T
	store   *Store
	ring    *encryption.Ring // or nil
	changes []change
	loaded  base.Key // the prefix of the last load

	flushed     atomic.Int64 // how many of the changes
	untilOutage atomic.Int32 // writes to the disk
	untilFull   atomic.Int32 // writes to new tables
	outage      atomic.Pointer[outage]
}

type outage struct {
	disk    *vfs.MemFS
	flushed int
}

const survivorRows = 3000

func (v *survivor) open(disk *vfs.MemFS) {
	dice := rand.New(rand.NewPCG(v.rng.Uint64(), 0))
	var fs vfs.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && v.untilOutage.Add(-1) == 0 {
			flushed := int(v.flushed.Load())
			left := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: dice.IntN(3) * 50, RNG: dice})
			v.outage.Store(&outage{left, flushed})
		}
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, stagedSuffix) && v.untilFull.Add(-1) == 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	if v.ring != nil {
		fs = v.ring.FS(fs, func(string) bool { return false })
	}
	v.untilOutage.Store(1 + v.rng.Int32N(400))
	v.untilFull.Store(1 + v.rng.Int32N(400))
	opts := Options{FS: fs, Dir: "rows", Repeatable: v.rng.IntN(2) == 0, Compactions: 2}
	v.store = newStore(opts)
	v.store.arenaBytes = 64 << 10 << v.rng.IntN(3)
	v.store.fileBytes = 4 << 10 << v.rng.IntN(5)
	v.store.pins.room = 1 << v.rng.IntN(24)
	must(v.t, v.store.open(v.store.pebbleOptions(opts)))
}

func (v *survivor) randomRows() (first, end int) {
	first = v.rng.IntN(survivorRows)
	return first, first + 1 + v.rng.IntN(500)
}

func spanOfRows(first, end int) base.Span {
	return base.Span{Start: numbered(first), End: numbered(end)}
}

func (v *survivor) randomChange() change {
	c := change{added: plain{}, threshold: v.gcThreshold + base.Timestamp(v.rng.IntN(3))}
	version := func() base.Version {
		time := v.gcThreshold + 1 + base.Timestamp(v.rng.IntN(4))
		return base.Version{Time: time, Txn: base.TxnID{Time: base.Timestamp(v.rng.Int64())}}
	}
	first, end := v.randomRows()
	switch n := v.rng.IntN(12); {
	case n < 2: // a replica leaves
		c.cleared = spanOfRows(first, end)
	case n < 4: // a load, which mostly has keys of its own
		v.loaded = numbered(first)
		loadedAt := version()
		for i := range end - first {
			c.added[fact{v.loaded + numbered(i), loadedAt}] = noise(i, 150)
		}
	case n < 6: // a snapshot, which lacks some versions that are here, and has some that have been dropped
		c.cleared, c.imported = spanOfRows(first, end), true
		salt := base.Timestamp(v.rng.Int64())
		for f, row := range v.model {
			if c.cleared.Contains(f.key) && (f.v.Txn.Time^salt)%3 != 0 {
				c.added[f] = row
			}
		}
		fallthrough
	case n < 9:
		for range v.rng.IntN(200) {
			row := [][]byte{nil, {}, noise(n, 40), noise(n, 300)}[v.rng.IntN(4)]
			c.added[fact{numbered(first + v.rng.IntN(end-first)), version()}] = row
		}
	default: // a few rows, all over the store, are written again and again, and a new one among the loaded
		c.added[fact{v.loaded + numbered(first%100) + "+", version()}] = []byte{}
		for i := range 100 {
			c.added[fact{numbered(v.rng.IntN(survivorRows/50) * 50), version()}] = noise(i, 30)
		}
	}
	return c
}

// apply ends by storing how many changes there have been.
func (v *survivor) apply(c change) {
	b := v.store.NewBatch()
	if c.imported {
		v.importInChunks(c)
	} else {
		b.Clear(c.cleared)
		for _, stored := range c.versions() {
			b.Put(keyOf(stored.key), versionOf(stored.key), stored.row)
		}
	}
	v.changes = append(v.changes, c)
	b.SetMeta("changes", binary.AppendUvarint(nil, uint64(len(v.changes))))
	must(v.t, b.Commit())
	c.applyTo(v.model)
	v.gcThreshold = c.threshold
	v.store.Expire(c.threshold)
}

func (v *survivor) importInChunks(c change) {
	from, end := bounds(c.cleared)
	for rest := c.versions(); !bytes.Equal(from, end); {
		k := chunk{from: from, to: end, versions: rest}
		if count := 1 + v.rng.IntN(150); count < len(rest) {
			k.to, k.versions = rest[count].key, rest[:count]
		}
		must(v.t, v.store.ImportReplacing(k.encode(), c.cleared, v.gcThreshold, c.cleared.Start))
		from, rest = k.to, rest[len(k.versions):]
	}
}

// restart does again only the one change that may have been left in part.
func (v *survivor) restart(left *outage) {
	must(v.t, v.store.Close())
	v.flushed.Store(int64(left.flushed))
	v.open(left.disk)
	var kept uint64
	must(v.t, v.store.Meta(func(_ string, value []byte) { kept, _ = binary.Uvarint(value) }))
	if int(kept) < left.flushed {
		v.t.Fatalf("%d changes were flushed, and %d are left", left.flushed, kept)
	}
	lost := v.changes[kept:]
	v.changes = v.changes[:kept]
	clear(v.model)
	v.gcThreshold = 0
	for _, c := range v.changes {
		c.applyTo(v.model)
		v.gcThreshold = c.threshold
	}
	if len(lost) > 0 {
		v.apply(lost[0])
	}
	v.checkSpan(base.Everything)
}

// checkSpan also looks each row up, since only that goes by the filters.
func (v *survivor) checkSpan(span base.Span) {
	r := v.store.NewReader()
	defer r.Close()
	at := v.gcThreshold + base.Timestamp(v.rng.IntN(2)*v.rng.IntN(6))
	want, reverse := v.model.scan(span, at), v.rng.IntN(2) == 0
	if reverse {
		slices.Reverse(want)
	}
	same := func(a, b visible) bool { return a.fact == b.fact && bytes.Equal(a.row, b.row) }
	if got := scan(v.t, r, span, at, reverse, math.MaxInt); !slices.EqualFunc(got, want, same) {
		v.t.Fatalf("after %d changes, %v at %d has %d rows, want %d", len(v.changes), span, at, len(got), len(want))
	}
	for _, row := range want {
		if _, version, err := r.Get(row.key, at); version != row.v || err != nil {
			v.t.Fatalf("after %d changes, %q at %d is %v (%v), want %v", len(v.changes), row.key, at, version, err, row.v)
		}
	}
}

// Power is lost at any write of a flush, a merge or Open. Later merges then meet the runs that were left half merged.
func TestAStoreGoesOnFromWhatEachLossOfPowerLeaves(t *testing.T) {
	eachSeed(t, func(t *testing.T, h *history) {
		v := &survivor{history: h, t: t}
		if h.rng.IntN(2) == 0 {
			var err error
			v.ring, err = encryption.NewRing()
			must(t, err)
		}
		v.open(vfs.NewCrashableMem())
		for range 60 {
			v.apply(v.randomChange())
			span := spanOfRows(v.randomRows())
			switch n := h.rng.IntN(40); {
			case n < 6:
				h.collect(t, v.store, span, h.gcThreshold)
			case n < 8:
				_ = v.store.Compact(t.Context(), span) // the disk may be full
			case n < 9:
				compactByPebble(t, v.store)
			case n < 32:
				must(t, v.store.Flush())
				v.flushed.Store(int64(len(v.changes)))
			}
			v.checkSpan(span)
			if left := v.outage.Swap(nil); left != nil {
				v.restart(left)
			}
		}
		v.checkSpan(base.Everything)
		must(t, v.store.Close())
	})
}
