package mvcc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
)

const layeredRows = 3000

func numberedSpan(rng *rand.Rand, most int) base.Span {
	first := rng.IntN(layeredRows)
	return base.Span{Start: numbered(first), End: numbered(first + 1 + rng.IntN(most))}
}

// addLayer does one of the things that give a store cut tables, runs, removals, tombstones and arenas.
func addLayer(t *testing.T, rng *rand.Rand, s *Store, now int) {
	b := s.NewBatch()
	put := func(row int) {
		v := base.Version{Time: base.Timestamp(now + rng.IntN(50)), Txn: base.TxnID{Time: base.Timestamp(rng.IntN(3))}}
		b.Put(numbered(row), v, [][]byte{nil, {}, noise(row, 20)}[min(int(v.Time)%8, 2)])
		if row%3 == 0 {
			b.PutTrail(numbered(row), v, "trail")
		}
	}
	switch first := rng.IntN(layeredRows); rng.IntN(14) {
	case 0, 1, 2:
		for row := range rng.IntN(layeredRows) {
			put((first + row) % layeredRows)
		}
	case 3, 4:
		for range rng.IntN(12) {
			put(rng.IntN(layeredRows))
		}
	case 5:
		for range 400 { // one row over several blocks
			now += 50
			put(first)
		}
	case 6, 7:
		_, err := s.collect(numberedSpan(rng, 500), base.Timestamp(now), layeredRows, false)
		must(t, err)
	case 8:
		cleared := numberedSpan(rng, 400)
		b.Clear(cleared)
		if rng.IntN(3) > 0 { // the tables on each side are cut, and their files still have the rows
			must(t, b.Commit())
			must(t, s.Compact(context.Background(), cleared))
		}
	case 9:
		b.Put(numbered(first), at(now), noise(now, rng.IntN(maxSentBlock*5/4)))
	case 10:
		compactByPebble(t, s)
	default:
		must(t, s.Compact(context.Background(), numberedSpan(rng, layeredRows)))
	}
	must(t, b.Commit())
	if rng.IntN(4) > 0 {
		must(t, s.Flush())
	}
}

func TestAnExportOfBlocksGivesWhatAnIteratorReads(t *testing.T) {
	slowtest.Skip(t)
	var intact, mixed atomic.Int64
	t.Cleanup(func() {
		if intact.Load() == 0 || mixed.Load() == 0 {
			t.Errorf("%d blocks were intact, and %d chunks had both blocks and rows", intact.Load(), mixed.Load())
		}
	})
	eachSeed(t, func(t *testing.T, h *history) {
		rng := h.rng
		from := openRepeatable(t, vfs.NewMem())
		fill(t, from, 0, layeredRows, 1)
		compact(t, from)
		for round := range 10 {
			addLayer(t, rng, from, (round+1)*100_000)
			span := numberedSpan(rng, layeredRows)
			if rng.IntN(3) == 0 {
				span = base.Everything
			}
			want := versionsOf(t, from, []base.Span{span})
			filled, imported := openRepeatable(t, vfs.NewMem()), openRepeatable(t, vfs.NewMem())
			filling := filled.NewFilling(span)
			export := from.Export(span).Stream()
			export.leastChunk = 2000
			largest := 3000 + rng.IntN(40_000)
			for last := false; !last; {
				var data []byte
				var err error
				data, last, err = export.Next(rng.IntN(largest))
				must(t, err)
				filling.Add(data)
				must(t, imported.Import(data, span, 0))
				intact.Add(int64(len(filling.reader.intact)))
				if len(filling.reader.blocks.data) > 0 && len(filling.reader.overlay) > 0 {
					mixed.Add(1)
				}
			}
			export.Close()
			must(t, filling.Finish())
			for _, to := range []*Store{filled, imported} {
				if !slices.EqualFunc(versionsOf(t, to, []base.Span{base.Everything}), want, bytes.Equal) {
					t.Fatalf("round %d: the stores differ in %v", round, span)
				}
			}
			checkSameReads(t, rng, from, filled, span, base.Timestamp((round+1)*100_000))
		}
	})
}

// checkSameReads uses what a table has besides its entries: its filter, its index, their times, and the flags for rows.
func checkSameReads(t *testing.T, rng *rand.Rand, want, got *Store, span base.Span, lately base.Timestamp) {
	read := func(s *Store, seed uint64) (found []any) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r := s.NewReader()
		defer r.Close()
		for _, v := range scan(t, r, span, base.MaxTimestamp-1, false, layeredRows) {
			row, version, err := r.Get(v.key, base.MaxTimestamp-1)
			must(t, err)
			found = append(found, v.key, string(row), version)
		}
		for range 20 {
			part := numberedSpan(rng, 600)
			part = base.Span{Start: max(part.Start, span.Start), End: min(part.End, span.End)}
			if !part.Empty() {
				changed, err := r.ChangedAfter([]base.Span{part}, nil, lately-1)
				must(t, err)
				found = append(found, changed)
			}
		}
		return found
	}
	if seed := rng.Uint64(); !slices.Equal(read(got, seed), read(want, seed)) {
		t.Fatalf("reads of %v differ", span)
	}
}

func TestARebuildCopiesTheBlocksThatNoLaterRowFallsInto(t *testing.T) {
	const rows = 40_000
	from, to := open(t, vfs.NewMem()), open(t, vfs.NewMem())
	defer from.Close()
	defer to.Close()
	fill(t, from, 0, rows, 1)
	compact(t, from)
	for row := 0; row < rows; row += rows / 10 {
		fill(t, from, row, row+1, 2)
	}
	must(t, from.Flush())
	filling := to.NewFilling(base.Everything)
	copied, sent := 0, 0
	for _, data := range exportInTurns(t, from, []base.Span{base.Everything}, 128<<10) {
		filling.Add(data)
		sent += len(data)
		for _, b := range filling.reader.intact {
			copied += b.end - b.first
		}
	}
	must(t, filling.Finish())
	size, err := to.Size(base.Everything)
	must(t, err)
	if copied < rows*9/10 || int64(sent) > size*11/10 {
		t.Errorf("%d of %d rows came in intact blocks; %d bytes were sent, to store %d", copied, rows, sent, size)
	}
}

func TestAChunkWithADamagedBlockIsRefused(t *testing.T) {
	slowtest.Skip(t)
	from := open(t, vfs.NewMem())
	defer from.Close()
	fill(t, from, 0, 200, 1)
	compact(t, from)
	data := exportInTurns(t, from, []base.Span{base.Everything}, 1<<20)[0]
	k, err := decodeChunk(data, base.Everything)
	must(t, err)
	start := bytes.Index(data, k.blocks.data)
	for i := range len(k.blocks.data) {
		damaged := bytes.Clone(data[:len(data)-crc32.Size])
		damaged[start+i] ^= 1 << (i % 8)
		damaged = binary.LittleEndian.AppendUint32(damaged, crc32.Checksum(damaged, castagnoli))
		if _, err := decodeChunk(damaged, base.Everything); !errors.Is(err, ErrBadChunk) {
			t.Fatalf("with byte %d of the blocks changed: %v", i, err)
		}
	}
}
