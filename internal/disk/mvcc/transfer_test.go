package mvcc

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
)

// A follower answers reads between the chunks of a snapshot. The sender has collected, and has later versions.
func TestReadsStayRightWhileASnapshotIsImported(t *testing.T) {
	eachSeed(t, func(t *testing.T, h *history) {
		from, to := open(t, vfs.NewMem()), open(t, vfs.NewMem())
		defer from.Close()
		defer to.Close()
		r := to.NewReader()
		defer r.Close()
		a, b := from.NewBatch(), to.NewBatch()
		const closed, horizon = 20, 10
		for range 300 {
			key, v := randomKey(h.rng), at(1+h.rng.IntN(2*closed))
			v.Txn.Time = base.Timestamp(h.rng.Int64())
			var row []byte
			if h.rng.IntN(3) > 0 {
				row = []byte{1}
			}
			a.Put(key, v, row)
			if v.Time <= closed {
				b.Put(key, v, row)
			}
		}
		must(t, a.Commit())
		must(t, b.Commit())
		h.collect(t, from, randomSpan(h.rng), horizon)
		h.collect(t, to, randomSpan(h.rng), horizon)

		readAt := base.Timestamp(horizon + h.rng.IntN(closed-horizon+1))
		want := scan(t, r, base.Everything, readAt, false, 1000)
		export := from.Export(base.Everything)
		defer export.Close()
		for last := false; !last; {
			var data []byte
			var err error
			data, last, err = export.Next(h.rng.IntN(200))
			must(t, err)
			must(t, to.Import(data, base.Everything, horizon))
			r.Refresh()
			got := scan(t, r, base.Everything, readAt, false, 1000)
			if !slices.EqualFunc(got, want, func(a, b visible) bool { return a.fact == b.fact }) {
				t.Fatalf("a read at %d finds %d rows, and found %d before", readAt, len(got), len(want))
			}
		}
	})
}

// The two stores have unrelated histories.
func TestAnImportThatReplacesEndsAsIfTheKeysHadBeenCleared(t *testing.T) {
	eachSeed(t, func(t *testing.T, h *history) {
		from, replacing, cleared := open(t, vfs.NewMem()), open(t, vfs.NewMem()), open(t, vfs.NewMem())
		defer from.Close()
		defer replacing.Close()
		defer cleared.Close()
		a, b, c := from.NewBatch(), replacing.NewBatch(), cleared.NewBatch()
		for range 400 {
			key, v, row := randomKey(h.rng), at(1+h.rng.IntN(20)), []byte{byte(h.rng.IntN(2))}
			if h.rng.IntN(4) == 0 {
				v.Txn.Time++
				row = nil
			}
			if h.rng.IntN(2) == 0 {
				a.Put(key, v, row)
			} else {
				b.Put(key, v, row)
				c.Put(key, v, row)
			}
		}
		const horizon = 5
		replaceFrom := randomKey(h.rng)
		c.Clear(base.Span{Start: replaceFrom, End: base.MaxKey})
		must(t, cmp.Or(a.Commit(), b.Commit(), c.Commit()))

		export := from.Export(base.Everything)
		defer export.Close()
		for last := false; !last; {
			var data []byte
			var err error
			data, last, err = export.Next(h.rng.IntN(200))
			must(t, err)
			must(t, replacing.ImportReplacing(data, base.Everything, horizon, replaceFrom))
			must(t, cleared.Import(data, base.Everything, horizon))
		}
		everything := func(s *Store) []byte {
			all := s.Export(base.Everything)
			defer all.Close()
			data, _, err := all.Next(1 << 30)
			must(t, err)
			return data
		}
		if !slices.Equal(everything(replacing), everything(cleared)) {
			t.Errorf("the stores differ after replacing from %q", replaceFrom)
		}
	})
}

// The sender has collected rows that were deleted. The receiver has them still, and removes them in several batches.
func TestNoBatchOfAnImportBringsADeletedRowBack(t *testing.T) {
	from, to := open(t, vfs.NewMem()), open(t, vfs.NewMem())
	defer from.Close()
	defer to.Close()
	const keyBytes = 7000
	b := to.NewBatch()
	for i := range 2 * maxImportBatch / keyBytes {
		key := numbered(i) + base.Key(strings.Repeat("x", keyBytes))
		b.Put(key, at(1), []byte{})
		b.Put(key, at(2), []byte{})
		b.Put(key, at(3), nil)
	}
	must(t, b.Commit())
	export := from.Export(base.Everything)
	defer export.Close()
	data, _, err := export.Next(1)
	must(t, err)

	r, batches := to.NewReader(), 0
	defer r.Close()
	commitAndRead := func(b *Batch) error {
		err := b.Commit()
		batches++
		r.Refresh()
		if len(scan(t, r, base.Everything, 5, false, 1)) > 0 {
			t.Errorf("a deleted row is back after batch %d", batches)
		}
		return err
	}
	must(t, to.importWith(commitAndRead, data, base.Everything, 5, base.MaxKey))
	if batches < 3 {
		t.Errorf("there were only %d batches", batches)
	}
}
