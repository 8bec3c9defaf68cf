package base

import (
	"sort"
	"strings"
)

import "fmt"

// Key is the bytes of a row's key. It is a string so that it can be compared, shared and used in maps.
type Key string

// MaxKey is above every key in use: no key begins with the byte 0xff.
const MaxKey Key = "\xff"

// Clone returns a copy of k, which keeps no larger buffer in memory.
func (k Key) Clone() Key { return Key(strings.Clone(string(k))) }

// Next returns the lowest key above k.
func (k Key) Next() Key { return k + "\x00" }

// Span is the keys in [Start, End).
type Span struct{ Start, End Key }

// Everything is the span of all keys.
var Everything = Span{End: MaxKey}

// Point returns the span that holds only k.
func Point(k Key) Span { return Span{k, k.Next()} }

// Prefix returns the span of the keys that begin with p.
func Prefix(p Key) Span {
	for i := len(p) - 1; i >= 0; i-- {
		if p[i] != 0xff {
			return Span{p, p[:i] + Key([]byte{p[i] + 1})}
		}
	}
	return Span{p, MaxKey}
}

// Empty reports whether the span holds no key.
func (s Span) Empty() bool { return s.Start >= s.End }

// Contains reports whether k is in the span.
func (s Span) Contains(k Key) bool { return s.Start <= k && k < s.End }

// Covers reports whether all of o is in the span.
func (s Span) Covers(o Span) bool { return s.Start <= o.Start && o.End <= s.End }

// Overlaps reports whether the spans share a key.
func (s Span) Overlaps(o Span) bool { return s.Start < o.End && o.Start < s.End }

// Intersect returns the keys in both spans.
func (s Span) Intersect(o Span) Span { return Span{max(s.Start, o.Start), min(s.End, o.End)} }

func (s Span) String() string { return fmt.Sprintf("[%q, %q)", s.Start, s.End) }

// Clip returns the parts within s of some spans, which are in order and apart.
func (s Span) Clip(spans []Span) (parts []Span) {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].End > s.Start })
	for ; i < len(spans) && spans[i].Start < s.End && !s.Empty(); i++ {
		parts = append(parts, Span{Start: max(s.Start, spans[i].Start), End: min(s.End, spans[i].End)})
	}
	return parts
}
