package mvcc

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// sendAll imports an export chunk by chunk, and returns the bytes that it took.
func sendAll(t testing.TB, export *Export, to *Store, threshold base.Timestamp, size func() int, between func()) (sent int) {
	defer export.Close()
	for last := false; !last; between() {
		var data []byte
		var err error
		data, last, err = export.Next(size())
		must(t, err)
		must(t, to.Import(data, base.Everything, threshold))
		sent += len(data)
	}
	return sent
}

// Two receivers have the same old copy. One is sent everything, and the other only what came since.
func TestChangesGiveTheSameRowsAsAWholeExport(t *testing.T) {
	eachSeed(t, func(t *testing.T, h *history) {
		from, whole, changes := open(t, vfs.NewMem()), open(t, vfs.NewMem()), open(t, vfs.NewMem())
		stores := []*Store{from, whole, changes}
		for _, s := range stores {
			defer s.Close()
		}
		r := changes.NewReader()
		defer r.Close()
		age := func(s *Store) {
			switch h.rng.IntN(8) {
			case 0, 1:
				must(t, s.Flush())
			case 2:
				s.Expire(h.gcThreshold)
				compact(t, s)
			case 3, 4:
				h.collect(t, s, randomSpan(h.rng), h.gcThreshold)
			}
		}
		write := func(to ...*Store) {
			var batches []*Batch
			for _, s := range to {
				batches = append(batches, s.NewBatch())
			}
			for range h.rng.IntN(40) {
				h.put(batches...)
			}
			for i, b := range batches {
				must(t, b.Commit())
				age(to[i])
			}
		}
		for range 12 {
			write(stores...)
			if h.rng.IntN(6) == 0 {
				span := randomSpan(h.rng)
				maps.DeleteFunc(h.model, func(f fact, _ []byte) bool { return span.Contains(f.key) })
				for _, s := range stores {
					b := s.NewBatch()
					b.Clear(span)
					must(t, b.Commit())
				}
			}
			h.gcThreshold++ // every later write is above it
			since := Since{Time: h.gcThreshold, End: []base.Key{base.MaxKey, randomKey(h.rng)}[h.rng.IntN(2)]}
			for range h.rng.IntN(4) {
				write(from)
				h.gcThreshold += base.Timestamp(h.rng.IntN(2) * h.rng.IntN(10))
				age(from)
			}
			for f, row := range h.model {
				since.ListsOld = since.ListsOld || row == nil && f.v.Time > since.Time && f.v.Time < h.gcThreshold
			}
			size := func() int { return h.rng.IntN([]int{100, 20000}[h.rng.IntN(2)]) }
			sendAll(t, from.Export(base.Everything), whole, h.gcThreshold, size, func() {})
			export := from.Export(base.Everything).LeaveOut(since)
			if h.rng.IntN(2) == 0 {
				export.Stream()
			}
			sendAll(t, export, changes, h.gcThreshold, size, func() {
				if h.rng.IntN(20) == 0 {
					age(changes)
				}
			})
			r.Refresh()
			for at := h.gcThreshold; at <= h.gcThreshold+9; at++ {
				want, err := whole.Checksum(base.Everything, at)
				must(t, err)
				if got, err := changes.Checksum(base.Everything, at); got != want || err != nil {
					t.Fatalf("after %+v, the checksum at %d is %x, and not %x (%v)", since, at, got, want, err)
				}
			}
			h.check(t, r)
			if len(changes.partial) > 0 {
				t.Fatalf("%d rows are left in part", len(changes.partial))
			}
		}
	})
}

// The store goes on changing under both exports.
func TestAStreamedExportHasTheSameChunks(t *testing.T) {
	var streamed atomic.Int64
	t.Cleanup(func() {
		if streamed.Load() == 0 {
			t.Error("no chunk was streamed")
		}
	})
	eachSeed(t, func(t *testing.T, h *history) {
		s := open(t, vfs.NewMem())
		defer s.Close()
		change := func() {
			b := s.NewBatch()
			for range h.rng.IntN(30) {
				h.put(b)
			}
			if h.rng.IntN(10) == 0 {
				b.Clear(randomSpan(h.rng))
			}
			must(t, b.Commit())
			if h.rng.IntN(4) == 0 {
				h.gcThreshold += base.Timestamp(h.rng.IntN(6))
				h.collect(t, s, randomSpan(h.rng), h.gcThreshold)
			}
			if n := h.rng.IntN(12); n == 0 {
				compact(t, s)
			} else if n < 7 {
				must(t, s.Flush())
			}
		}
		for range 25 {
			change()
			span := randomSpan(h.rng)
			plain, stream := s.Export(span), s.Export(span).Stream()
			for last := false; !last; {
				size := h.rng.IntN(20000)
				want, _, err := plain.Next(size)
				must(t, err)
				var got []byte
				if got, last, err = stream.Next(size); err != nil || !bytes.Equal(got, want) {
					t.Fatalf("a chunk of %v differs (%v)", span, err)
				}
				if stream.streams {
					streamed.Add(1)
				}
				if h.rng.IntN(8) == 0 {
					change()
				}
			}
			plain.Close()
			stream.Close()
		}
	})
}

func TestAStreamedExportLeavesTheBlockCacheAlone(t *testing.T) {
	s := openOnDisk(t, 0)
	putTransfers(t, s, 2000)
	before := s.Metrics().CacheMisses
	exportInTurns(t, s, []base.Span{base.Everything}, 64<<10)
	if misses := s.Metrics().CacheMisses - before; misses > 10 {
		t.Errorf("it has put %d blocks in the cache", misses)
	}
}

func TestAnExportIsAboutAsLargeAsWhatItsReceiverLacks(t *testing.T) {
	const accounts = 5000
	from, to := openOnDisk(t, 0), openOnDisk(t, 0)
	putTransfers(t, from, accounts)
	send := func(since Since) int {
		return sendAll(t, from.Export(base.Everything).LeaveOut(since), to, 0, func() int { return 256 << 10 }, func() {})
	}
	stored, err := from.Size(base.Everything)
	must(t, err)
	whole := send(Since{})
	if whole > int(stored) {
		t.Errorf("%d bytes travel as %d", stored, whole)
	}
	const left = 1<<60 + 2e15
	batch := from.NewBatch()
	for account := range accounts {
		batch.Put(base.Key(payerKey(account)), base.Version{Time: left + 1 + base.Timestamp(account)}, []byte("a balance"))
	}
	must(t, batch.Commit())
	must(t, from.Flush())
	since := Since{Time: left, End: base.MaxKey}
	export := from.Export(base.Everything).LeaveOut(since)
	defer export.Close()
	if data, last, _ := export.Next(1 << 20); !last || len(data) > whole/transfersPerAccount {
		t.Errorf("of %d bytes, the first chunk of changes has %d, and is the last: %v", whole, len(data), last)
	}
	since.ListsOld = true
	if listed := send(since); listed > whole/2 {
		t.Errorf("of %d bytes, the changes and the old keys have %d", whole, listed)
	}
}

func TestAChunkInTheEarlierFormIsRead(t *testing.T) {
	var want chunk
	want.from, want.to = bounds(base.Everything)
	want.versions = []storedVersion{{key: appendVersion(nil, "a", at(3), isRow), row: []byte("row")}}
	data := codec.Append(nil, (*plainChunk)(&want))
	got, err := decodeChunk(binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)), base.Everything)
	if err != nil || !reflect.DeepEqual(*got, want) {
		t.Errorf("got %v (%v), want %v", got, err, want)
	}
}
