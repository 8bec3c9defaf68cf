package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
)

// A replica that is far behind has a row's deletion, from a snapshot that broke off, but not the row's first version,
// which the sender had collected. It then catches up from a log, while its own collection is under way.
func TestARowThatIsAppliedDuringCollectionStaysDeleted(t *testing.T) {
	apply := func(s *Store) {
		b := s.NewBatch()
		b.Put("a", at(10), []byte("first"))
		b.Put("a", at(20), []byte("second"))
		b.Put("a", at(30), nil)
		must(t, b.Commit())
	}
	sender, behind := open(t, vfs.NewMem()), open(t, vfs.NewMem())
	defer sender.Close()
	defer behind.Close()
	apply(sender)
	_, err := sender.Collect(base.Everything, 25, 100)
	must(t, err)
	export := sender.Export(base.Everything)
	defer export.Close()
	chunk, _, err := export.Next(1 << 20)
	must(t, err)
	must(t, behind.Import(chunk, base.Everything, 25))

	rest, err := behind.collectWith(func() { apply(behind) }, base.Everything, 40, 100, false)
	must(t, err)
	r := behind.NewReader()
	defer r.Close()
	row, _, err := r.Get("a", 50)
	must(t, err)
	if row != nil {
		t.Fatalf("the deleted row is back as %q", row)
	}
	if n := countVersions(t, behind); n != 1 || !rest.Empty() {
		t.Errorf("%d versions and %v are left, want only the deletion", n, rest)
	}

	recent := func() {
		b := behind.NewBatch()
		b.Put("b", at(45), []byte("recent"))
		must(t, b.Commit())
	}
	_, err = behind.collectWith(recent, base.Everything, 40, 100, false)
	must(t, err)
	if n := countVersions(t, behind); n != 1 {
		t.Errorf("%d versions are left, want only the recent one", n)
	}
}

// Each case has an old version for every hundredth row, in a store that is searched by its blocks' notes.
func TestCollectVisitsOnlyBlocksThatAreWorthIt(t *testing.T) {
	const rows, oneIn = 20_000, 100
	for _, c := range []struct {
		name        string
		old, newest []byte
		versions    int
		collected   bool
	}{
		{"a small old version among many rows is mostly left", []byte{1}, []byte{2}, 1, false},
		{"many are collected", []byte{1}, []byte{2}, 80, true},
		{"so is a large one", noise(1, 20_000), []byte{2}, 1, true},
		{"and a deleted one", []byte{1}, nil, 1, true},
	} {
		s := open(t, vfs.NewMem())
		b := s.NewBatch()
		for i := range rows {
			if i%oneIn != 0 {
				b.Put(numbered(i), at(1), []byte{0})
				continue
			}
			for time := range c.versions {
				b.Put(numbered(i), at(1+time), c.old)
			}
			b.Put(numbered(i), at(100), c.newest)
		}
		must(t, b.Commit())
		must(t, s.Flush())
		_, err := s.collect(base.Everything, 200, 100*rows, true)
		must(t, err)
		left, garbage := countVersions(t, s)-rows, rows/oneIn*c.versions
		if c.collected && left > garbage/20 || !c.collected && left < garbage/2 {
			t.Errorf("%s: %d of %d old versions are left", c.name, left, garbage)
		}
		must(t, s.Close())
	}
}
