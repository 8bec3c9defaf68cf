package directory

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	"regionfast/internal/base"
)

// A search of the B-tree follows a pointer for each key that it compares, and among 60,000 ranges most of those miss
// the cache. So Find first asks a flat copy of the bounds, which compares integers and takes no lock:
//
//	levels[1]    [       h               p       ]      the last of each node below
//	levels[0]    [a b c d e f g h][i j k l m n o p]     the prefix of each stretch's end
//
// The copy is never changed. It shares the tree's slots, so it sees each new leaseholder. A range whose bounds have
// changed has a retired slot, and is looked up in the tree until the next copy is made.

const (
	// fanOut is how many prefixes are searched at each level: two cache lines.
	fanOut = 8
	// copiedAtOnce is how many ranges one look-up copies, in some 30 µs. All of 60,000 would take 12 ms.
	copiedAtOnce = 128
)

// flat is the stretches that cover all keys, in order.
type flat struct {
	levels    [][]prefix
	stretches []stretch
}

// stretch is a range, or a gap if it has no slot. It starts where the one before it ends.
type stretch struct {
	end  base.Key
	slot *slot
}

// prefix is the first bytes of a key, padded with zeros. A lower prefix means a lower key, and an equal one nothing.
type prefix struct{ high, low uint64 }

func prefixOf(key base.Key) prefix {
	var bytes [16]byte
	copy(bytes[:], key)
	return prefix{binary.BigEndian.Uint64(bytes[:]), binary.BigEndian.Uint64(bytes[8:])}
}

func (p prefix) less(q prefix) bool { return p.high < q.high || p.high == q.high && p.low < q.low }

// nextFlat is a copy that is being made.
type nextFlat struct {
	tree      *btree.Map[base.Key, *slot]
	covered   base.Key // the end of the last stretch
	stretches []stretch
	prefixes  []prefix
}

func (n *nextFlat) add(end base.Key, s *slot) {
	n.stretches = append(n.stretches, stretch{end, s})
	n.prefixes = append(n.prefixes, prefixOf(end))
	n.covered = end
}

// advance copies some more ranges, and reports whether it has them all.
func (n *nextFlat) advance() (complete bool) {
	until := len(n.stretches) + copiedAtOnce
	n.tree.Ascend(n.covered.Next(), func(end base.Key, s *slot) bool {
		if start := s.Load().Span.Start; n.covered < start {
			n.add(start, nil)
		}
		n.add(end, s)
		return len(n.stretches) < until
	})
	return len(n.stretches) < until
}

func (n *nextFlat) finish() *flat {
	f := &flat{stretches: n.stretches}
	level := n.prefixes
	f.levels = append(f.levels, level)
	for len(level) > fanOut {
		var above []prefix
		for node := range slices.Chunk(level, fanOut) {
			above = append(above, node[len(node)-1])
		}
		f.levels = append(f.levels, above)
		level = above
	}
	return f
}

// find returns the entry for a key and its end, or nil if the tree must be asked.
func (f *flat) find(key base.Key) (*Entry, base.Key) {
	s, end := f.slotOf(key)
	if s == nil {
		return nil, ""
	}
	return s.Load(), end
}

// slotOf is find for the entry's slot.
func (f *flat) slotOf(key base.Key) (*slot, base.Key) {
	p := prefixOf(key)
	i := 0
	for _, level := range slices.Backward(f.levels) {
		i = descend(level, i, p)
		if i == len(level) {
			return nil, ""
		}
	}
	if f.levels[0][i] == p {
		i = f.firstAbove(key, i)
	}
	if i == len(f.stretches) {
		return nil, ""
	}
	s := &f.stretches[i]
	if s.slot == nil || s.slot.retired.Load() {
		return nil, ""
	}
	return s.slot, s.end
}

// descend returns the first place in a level that is not below a prefix, given that place in the level above.
func descend(level []prefix, above int, p prefix) int {
	i := above * fanOut
	for i < len(level) && level[i].less(p) {
		i++
	}
	return i
}

// firstAbove returns the first stretch, from some place on, that ends above a key. That is seldom far.
func (f *flat) firstAbove(key base.Key, from int) int {
	rest := f.stretches[from:]
	reach := 1
	for reach < len(rest) && rest[reach].end <= key {
		reach *= 2
	}
	return from + sort.Search(min(reach, len(rest)), func(i int) bool { return rest[i].end > key })
}

// noteMiss follows a look-up of a range that the flat copy lacks. A new copy costs less than a look-up for each range,
// so it is begun after that many, and each further one makes a little of it.
func (m *Map) noteMiss(ranges int) {
	if m.misses.Add(1) < int64(ranges) || !m.copying.TryLock() {
		return
	}
	defer m.copying.Unlock()
	if m.next == nil {
		room := ranges + ranges/16 // some for gaps
		m.next = &nextFlat{tree: m.copyTree(), stretches: make([]stretch, 0, room), prefixes: make([]prefix, 0, room)}
	}
	if m.next.advance() {
		m.flat.Store(m.next.finish())
		m.next = nil
		m.misses.Store(0)
	}
}
