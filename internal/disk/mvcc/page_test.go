package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
)

// lowKeys holds the keys whose last byte is low, so that a walk meets long stretches of others.
type lowKeys struct{}

func (lowKeys) Holds(key base.Key) bool { return key[len(key)-1]%16 < 9 }

func (lowKeys) AppendNextHeld(buf []byte, key base.Key) []byte { return append(buf, key.Next()...) }

func TestPagesHaveWhatAScanFinds(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	random := rand.New(rand.NewPCG(1, 1))
	for time := 1; time <= 1500; time++ {
		row := noise(time, random.IntN(20))
		if random.IntN(5) == 0 {
			row = nil
		}
		b := s.NewBatch()
		b.Put(numbered(random.IntN(200)), at(time), row)
		if err := b.Commit(); err != nil || time%400 == 0 && s.Flush() != nil {
			t.Fatal("cannot write", err)
		}
	}
	reader := s.NewReader()
	defer reader.Close()
	for range 200 {
		edges := random.Perm(210)[:4]
		slices.Sort(edges)
		spans := []base.Span{
			{Start: numbered(edges[0]), End: numbered(edges[1])}, {Start: numbered(edges[2]), End: numbered(edges[3])},
		}
		snapshot := at(random.IntN(1600)).Time
		var got, want []string
		for _, span := range spans {
			_ = reader.Scan(span, snapshot, false, func(key base.Key, row []byte, v base.Version) bool {
				if (lowKeys{}).Holds(key) {
					want = append(want, fmt.Sprint(key, row, v.Time))
				}
				return true
			})
		}
		for page, rest := new(Page), spans; len(rest) > 0; {
			end, err := s.Fill(page, rest, snapshot, lowKeys{}, 1+random.IntN(400))
			if err != nil {
				t.Fatal(err)
			}
			for i := range page.Len() {
				got = append(got, fmt.Sprint(page.Row(i)))
			}
			rest = base.Span{Start: end, End: base.MaxKey}.Clip(rest)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%v at %d has %q, and not %q", spans, snapshot, got, want)
		}
	}
}

func TestHalvingEndsUnderALargeBlockOfAnotherFile(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	fill(t, s, 1, 10_000, 1)
	compact(t, s)
	b := s.NewBatch()
	b.Put(numbered(0), at(2), noise(0, 1))
	b.Put(numbered(20_000), at(2), noise(1, 1<<20))
	if err := b.Commit(); err != nil || s.Flush() != nil {
		t.Fatal("cannot write", err)
	}
	var pieces func(base.Span) int
	pieces = func(span base.Span) int {
		middle, ok, err := s.Halve(span, 100<<10)
		if err != nil || !ok {
			return 1
		}
		return pieces(base.Span{Start: span.Start, End: middle}) + pieces(base.Span{Start: middle, End: span.End})
	}
	if count := pieces(base.Span{Start: numbered(1), End: numbered(10_000)}); count < 8 || count > 32 {
		t.Errorf("a megabyte is cut into %d pieces of 100 KiB", count)
	}
}

func TestRowsThatAreNotFlushedAreHalvedToo(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	b := s.NewBatch()
	for i := range 3000 {
		b.Put(numbered(i), at(1), noise(1, 10))
	}
	if err := b.Commit(); err != nil {
		t.Fatal(err)
	}
	for rows, want := range map[int]bool{3000: true, 300: false} {
		if _, ok, err := s.Halve(base.Span{Start: numbered(0), End: numbered(rows)}, 20<<10); ok != want || err != nil {
			t.Errorf("halving %d rows gives %v: %v", rows, ok, err)
		}
	}
}
