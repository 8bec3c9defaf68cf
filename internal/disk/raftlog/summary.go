package raftlog

import (
	"slices"
	"sort"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base/codec"
)

// summary is what memory holds of a group. Writing and replaying change it by the same methods.
type summary struct {
	state         State
	compacted     uint64 // the log holds the indexes in (compacted, last]
	compactedTerm uint64
	last          uint64
	held          *held // nil if the log is empty, which keeps an idle group small
}

// held describes a log that has entries.
type held struct {
	bytes int64
	terms []termRun
	trees forest
	pins  []pin

	// cache is a suffix of the log: the entries not yet released. Unlike the rest it is not written
	// to disk, and only the group's user touches it.
	cache []raftpb.Entry

	// The lists of a short log lie beside their header. An append touches them all, and among 60,000 groups each
	// separate allocation is a cache miss. The whole takes eight cache lines.
	short struct {
		terms [1]termRun
		pins  [3]pin
		trees [6]root
		cache [4]raftpb.Entry
	}
}

// spareHelds are zero. A checkpoint empties the log of most groups, and their next entries are not far behind.
var spareHelds = sync.Pool{New: func() any { return new(held) }}

func newHeld() *held {
	h := spareHelds.Get().(*held)
	h.terms = h.short.terms[:0]
	h.trees = h.short.trees[:0]
	h.pins = h.short.pins[:0]
	h.cache = h.short.cache[:0]
	return h
}

// termRun gives the term of the entries from an index up to the next run.
type termRun struct{ from, term uint64 }

// pin says that no entry from an index on is in an older segment. A group has a few of them, so
// that Compact can tell roughly which segments it frees without reading the disk.
type pin struct {
	from    uint64
	segment uint32
}

// maxPins keeps memory flat. Beyond it pins are thinned, and a group may hold on to about a
// quarter more of the log than it needs, until it is compacted further.
const maxPins = 8

// entryOverhead is about what an entry costs on disk besides its data.
const entryOverhead = 32

// extend records that entries, which replace any suffix from their first index, were written.
func (s *summary) extend(at place, n node, entries []raftpb.Entry) {
	if s.held == nil {
		s.held = newHeld()
	}
	h := s.held
	first := entries[0].Index
	if first <= s.last {
		h.bytes = s.shareOfBytes(first - 1 - s.compacted)
		h.terms = slices.DeleteFunc(h.terms, func(r termRun) bool { return r.from >= first })
		h.pins = slices.DeleteFunc(h.pins, func(p pin) bool { return p.from >= first })
	}
	for i := range entries {
		e := &entries[i]
		if len(h.terms) == 0 || h.terms[len(h.terms)-1].term != e.Term {
			h.terms = append(h.terms, termRun{e.Index, e.Term})
		}
		h.bytes += int64(len(e.Data)) + entryOverhead
	}
	h.trees = h.trees.with(at, first, n)
	h.pin(first, at.segment())
	s.last = entries[len(entries)-1].Index
}

// shareOfBytes estimates the size of some of the entries.
func (s *summary) shareOfBytes(entries uint64) int64 {
	return int64(float64(s.held.bytes) * float64(entries) / float64(s.last-s.compacted))
}

func (h *held) pin(from uint64, segment uint32) {
	if n := len(h.pins); n > 0 && h.pins[n-1].segment == segment {
		return
	}
	if len(h.pins) == maxPins {
		gap := func(i int) uint32 { return h.pins[i+1].segment - h.pins[i-1].segment }
		least := 1
		for i := 2; i < maxPins-1; i++ {
			if gap(i) < gap(least) {
				least = i
			}
		}
		h.pins = slices.Delete(h.pins, least, least+1)
	}
	h.pins = append(h.pins, pin{from, segment})
}

// oldestSegment returns the oldest segment that the entries may be in, or 0 if there are none.
func (s *summary) oldestSegment() uint32 {
	if s.held == nil {
		return 0
	}
	return s.held.pins[0].segment
}

// compact forgets the entries up to an index.
func (s *summary) compact(index uint64) {
	index = min(index, s.last)
	if index <= s.compacted {
		return
	}
	s.compactedTerm = s.term(index)
	if h := s.held; index == s.last {
		s.held = nil
		*h = held{}
		spareHelds.Put(h)
	} else {
		h.bytes = s.shareOfBytes(s.last - index)
		h.terms = slices.Delete(h.terms, 0, h.runOf(index+1))
		h.trees = h.trees.from(index + 1)
		for len(h.pins) > 1 && h.pins[1].from <= index+1 {
			h.pins = slices.Delete(h.pins, 0, 1)
		}
	}
	s.compacted = index
}

// term returns the term of an index in [compacted, last].
func (s *summary) term(index uint64) uint64 {
	if index == s.compacted {
		return s.compactedTerm
	}
	return s.held.terms[s.held.runOf(index)].term
}

func (h *held) runOf(index uint64) int {
	if last := len(h.terms) - 1; h.terms[last].from <= index {
		return last
	}
	return sort.Search(len(h.terms), func(i int) bool { return h.terms[i].from > index }) - 1
}

func (s *summary) Code(c *codec.Coder) {
	s.state.code(c)
	codec.Uint(c, &s.compacted)
	codec.Uint(c, &s.compactedTerm)
	codec.Uint(c, &s.last)
	codec.Optional(c, &s.held, func(h *held, c *codec.Coder) {
		codec.Uint(c, &h.bytes)
		codec.Slice(c, &h.terms, func(r *termRun, c *codec.Coder) {
			codec.Uint(c, &r.from)
			codec.Uint(c, &r.term)
		})
		codec.Slice(c, (*[]root)(&h.trees), func(r *root, c *codec.Coder) {
			codec.Uint(c, &r.at)
			codec.Uint(c, &r.low)
			codec.Uint(c, &r.height)
		})
		codec.Slice(c, &h.pins, func(p *pin, c *codec.Coder) {
			codec.Uint(c, &p.from)
			codec.Uint(c, &p.segment)
		})
	})
}
