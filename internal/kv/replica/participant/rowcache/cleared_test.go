package rowcache

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/row"
)

func (s *store) ChangedAfter(spans []base.Span, only row.TableFilter, t base.Timestamp) bool {
	s.commit()
	changed, err := s.reader.ChangedAfter(spans, only.Holds, t)
	assert.NoError(err, "looking for changes")
	return changed
}

func numbered(n int) base.Key { return base.Key(fmt.Sprintf("k%06d", n)) }

// firstRows scans as a leaseholder does: in slices of so many keys.
func firstRows(from locks.Stored, span base.Span, at base.Timestamp, reverse bool, rows, slice int) (found []string) {
	for len(found) < rows && !span.Empty() {
		rest, left := base.Span{}, slice
		from.Scan(span, row.TableFilter{}, at, reverse, func(key base.Key, stored []byte, v base.Version) bool {
			if stored != nil {
				found = append(found, fmt.Sprint(key, v.Time))
			}
			if left--; left > 0 && len(found) < rows {
				return true
			} else if rest = (base.Span{Start: key.Next(), End: span.End}); reverse {
				rest = base.Span{Start: span.Start, End: key}
			}
			return false
		})
		span = rest
	}
	return found
}

func TestAPollOfAnOutboxPassesFewDeletedKeys(t *testing.T) {
	for _, reverse := range []bool{false, true} {
		s := newStore(t)
		r := open(s.cache(Config{Bytes: 1 << 20}), base.Prefix("k"))
		keyOf := func(n int) base.Key {
			if reverse {
				return numbered(100_000 - n)
			}
			return numbered(n)
		}
		for n := range 5000 {
			s.put(r, keyOf(n), nil)
		}
		for n := 5000; n < 6000; n++ {
			s.put(r, keyOf(n), []byte{1})
			s.scanned = 0
			if found := firstRows(r, base.Prefix("k"), s.clock, reverse, 10, 1000); len(found) != 1 {
				t.Fatalf("poll %d found %v", n, found)
			} else if n > 5000 && s.scanned > 2*leastCleared {
				t.Fatalf("poll %d passed %d keys", n, s.scanned)
			}
			s.put(r, keyOf(n), nil)
		}
	}
}

func TestAScanThatLeapsFindsWhatTheStoreDoes(t *testing.T) {
	const keys = 300
	spared := 0
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		s := newStore(t)
		r := open(s.cache(Config{Bytes: 1 << 20, Checked: seed%2 == 0}), base.Prefix("k"))
		for range 600 {
			n := rng.IntN(keys)
			switch roll := rng.IntN(100); {
			case roll < 15:
				s.put(r, numbered(n), []byte{1})
			case roll < 20:
				for end := min(keys, n+rng.IntN(200)); n < end; n++ {
					s.put(r, numbered(n), nil)
				}
			case roll == 20: // a merge
				s.put(nil, numbered(n), []byte{1})
				r.state.Descriptor = &directory.Descriptor{Span: base.Prefix("k")}
			default:
				span := base.Span{Start: numbered(n * rng.IntN(2)), End: numbered(n + rng.IntN(2*keys))}
				at := max(1, s.clock-base.Timestamp(rng.IntN(2)*rng.IntN(300)))
				reverse, rows, slice := rng.IntN(2) == 0, 1+rng.IntN(20), 1+rng.IntN(200)
				s.scanned = 0
				got := firstRows(r, span, at, reverse, rows, slice)
				s.scanned = -s.scanned
				if want := firstRows(s, span, at, reverse, rows, slice); !slices.Equal(got, want) {
					t.Fatalf("seed %d: %v at %d has %v, and not %v", seed, span, at, want, got)
				}
				spared += s.scanned
			}
		}
	}
	if spared < 10_000 {
		t.Errorf("the scans were spared only %d keys", spared)
	}
}
