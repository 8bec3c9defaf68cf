package directory

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"regionfast/internal/base"
)

func TestTheFlatCopyAnswersAsTheTreeDoes(t *testing.T) {
	for seed := range uint64(30) {
		dice := rand.New(rand.NewPCG(seed, 0))
		// Many keys have the same prefix, or differ only in how many zeros they end with.
		randomKey := func() base.Key {
			key := strings.Repeat("k", []int{0, 6, 14, 20}[dice.IntN(4)])
			for range dice.IntN(6) {
				key += string([]byte{0, 1, 'k', 0xfe}[dice.IntN(4):][:1])
			}
			return base.Key(key)
		}
		var m Map
		byCopy := 0
		for step := range uint64(1500) {
			start := randomKey()
			_, end := m.findInTree(start)
			d := &Descriptor{ID: base.RangeID(step), Generation: step, Span: base.Span{Start: start, End: end}}
			old, _ := m.findInTree(start)
			switch kind := dice.IntN(50); {
			case old != nil && kind < 20: // a new leaseholder
				d = old.Descriptor
			case kind == 20: // a merge, or a range in a gap
				d.Span.End = max(start.Next(), min(randomKey(), end+"\x01"))
			case old != nil && old.Span.Start < start && kind < 47: // a split; otherwise its left half is a gap
				left := base.Span{Start: old.Span.Start, End: start}
				m.Learn(&Entry{Descriptor: &Descriptor{ID: old.ID, Generation: step, Span: left}})
			}
			newest := &Entry{Descriptor: d, Term: step}
			learned := m.Learn(newest)
			if got, _ := m.findInTree(d.Span.Start); !learned || got != newest {
				t.Fatalf("seed %d, step %d: %v is not learned", seed, step, newest)
			}
			for range 20 {
				key := randomKey()
				m.Warm([]base.Key{start, key, base.MaxKey})
				got, gotEnd := m.Find(key)
				if want, wantEnd := m.findInTree(key); got != want || gotEnd != wantEnd {
					t.Fatalf("seed %d, step %d: %q is in %v to %q, and not %v to %q",
						seed, step, key, want, wantEnd, got, gotEnd)
				}
				if f := m.flat.Load(); f != nil {
					if e, _ := f.find(key); e != nil {
						byCopy++
					}
				}
			}
		}
		if byCopy < 10_000 || len(m.flat.Load().levels) < 3 {
			t.Errorf("seed %d: the copy has %d levels, and answered %d times", seed, len(m.flat.Load().levels), byCopy)
		}
	}
}

func BenchmarkFind(b *testing.B) {
	const ranges = 60_000
	keyOf := func(n uint64) base.Key { return base.Key(binary.BigEndian.AppendUint64([]byte("\x80\x01"), n)) }
	var m Map
	for _, i := range rand.Perm(ranges) {
		span := base.Span{Start: keyOf(uint64(i) * 16), End: keyOf(uint64(i+1) * 16)}
		m.Learn(&Entry{Descriptor: &Descriptor{ID: base.RangeID(i), Span: span}})
	}
	keys := make([]base.Key, 1<<16)
	for i := range keys {
		keys[i] = keyOf(rand.Uint64N(16 * ranges))
		m.Find(keys[i])
	}
	for name, find := range map[string]func(base.Key) (*Entry, base.Key){"flat": m.Find, "tree": m.findInTree} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				find(keys[i%len(keys)])
			}
		})
	}
	// A transfer looks up four ranges and reads their bounds, with other work between one transfer and the next.
	other := make([]byte, 4<<20)
	for name, warm := range map[string]func([]base.Key){"four": func([]base.Key) {}, "four warmed": m.Warm} {
		b.Run(name, func(b *testing.B) {
			var took []time.Duration
			for i := 0; b.Loop(); i += 4 {
				for j := 0; j < len(other); j += 64 {
					other[j]++
				}
				four := keys[i%len(keys):][:4]
				began := time.Now()
				warm(four)
				for _, key := range four {
					if entry, _ := m.Find(key); !entry.Span.Contains(key) {
						b.Fatal("the wrong range")
					}
				}
				took = append(took, time.Since(began))
			}
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)/2]), "ns/op")
		})
	}
}
