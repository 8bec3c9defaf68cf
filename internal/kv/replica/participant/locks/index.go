package locks

import (
	"cmp"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"regionfast/internal/base"
)

// keyIndex is a table's key states. A commit finds them by key, in a hash table with linear probing. Only a scan needs
// their order, so that is worked out when it is asked for:
//
//	up to fewKeys         those in the span are sorted each time
//	up to maxUnordered    a tree is built, and is kept up for as long as scans keep coming
//	more                  the tree is always kept, as building it would hold the shard for too long
//
// The zero value is empty. It must not be copied once it is used.
type keyIndex struct {
	slots  []slot // a power of two, at most three quarters full
	count  int
	tree   *btree.Map[base.Key, *keyState] // nil, or all of them
	unread int                             // how many have been added since a scan last used the tree
	first  [8]slot                         // the slots of a quiet range, beside the rest of its table
}

type slot struct {
	hash  uint64
	state *keyState // nil if the slot is free
}

// Building a tree of maxUnordered keys takes about a millisecond.
const fewKeys, maxUnordered = 32, 4096

// hashSeed keeps a client from choosing keys that collide. Nothing depends on the order of the slots.
var hashSeed = maphash.MakeSeed()

func hashOf(key base.Key) uint64 { return maphash.String(hashSeed, string(key)) }

// Get returns a key's state, if it has one.
func (x *keyIndex) Get(key base.Key) (*keyState, bool) {
	if x.count == 0 {
		return nil, false
	}
	s := x.find(hashOf(key), key)
	return s, s != nil
}

func (x *keyIndex) find(hash uint64, key base.Key) *keyState {
	mask := uint64(len(x.slots) - 1)
	for i := hash & mask; x.count > 0 && x.slots[i].state != nil; i = (i + 1) & mask {
		if at := x.slots[i]; at.hash == hash && at.state.key == key {
			return at.state
		}
	}
	return nil
}

// add takes in the state of a key that has none.
func (x *keyIndex) add(s *keyState) {
	x.count++
	if 4*x.count > 3*len(x.slots) {
		x.resize(max(2*len(x.slots), len(x.first)))
	}
	x.place(slot{s.hash, s})
	x.unread++
	switch {
	case x.tree == nil && x.count > maxUnordered:
		x.buildTree()
	case x.tree == nil:
	case x.count < maxUnordered/2 && x.unread > 2*x.count:
		x.tree = nil // keeping it up has cost more than building it again would
	default:
		x.tree.Set(s.key, s)
	}
}

func (x *keyIndex) place(filled slot) {
	mask := uint64(len(x.slots) - 1)
	i := filled.hash & mask
	for x.slots[i].state != nil {
		i = (i + 1) & mask
	}
	x.slots[i] = filled
}

func (x *keyIndex) resize(size int) {
	old := x.slots
	if size == len(x.first) {
		x.slots = x.first[:]
	} else {
		x.slots = make([]slot, size)
	}
	for _, at := range old {
		if at.state != nil {
			x.place(at)
		}
	}
	if len(old) == len(x.first) {
		clear(old)
	}
}

// remove takes out a state that is in the index.
func (x *keyIndex) remove(s *keyState) {
	mask := uint64(len(x.slots) - 1)
	hole := s.hash & mask
	for x.slots[hole].state != s {
		hole = (hole + 1) & mask
	}
	// Each later slot of the run moves back into the hole, unless that would put it before its own first choice.
	for i := (hole + 1) & mask; x.slots[i].state != nil; i = (i + 1) & mask {
		if (i-x.slots[i].hash)&mask >= (i-hole)&mask {
			x.slots[hole] = x.slots[i]
			hole = i
		}
	}
	x.slots[hole] = slot{}
	x.count--
	if x.count == 0 {
		x.tree = nil
	} else if x.tree != nil {
		x.tree.Delete(s.key)
	}
	if len(x.slots) > keptSlots && x.count < len(x.slots)/16 {
		x.resize(len(x.slots) / 4)
	}
}

// keptSlots is how many slots a range may keep however few it uses, so that it does not shrink and grow all the time.
const keptSlots = 32

// all yields the states in no order.
func (x *keyIndex) all() iter.Seq[*keyState] {
	return func(yield func(*keyState) bool) {
		for _, at := range x.slots {
			if at.state != nil && !yield(at.state) {
				return
			}
		}
	}
}

func (x *keyIndex) buildTree() {
	x.tree = new(btree.Map[base.Key, *keyState])
	for s := range x.all() {
		x.tree.Set(s.key, s)
	}
}

// each calls fn for the states in a span, in order, until it returns false. fn must not add or remove any.
func (x *keyIndex) each(span base.Span, reverse bool, fn func(*keyState) bool) {
	if x.count <= fewKeys {
		x.eachOfFew(span, reverse, fn)
		return
	}
	if x.tree == nil {
		x.buildTree()
	}
	x.unread = 0
	// To compare each key with the span would be most of a long walk's cost, so its far end is looked up first.
	last := x.nearest(span, !reverse)
	if last == nil {
		return
	}
	first := x.nearest(span, reverse)
	visit := func(_ base.Key, s *keyState) bool { return fn(s) && s != last }
	if reverse {
		x.tree.Descend(first.key, visit)
	} else {
		x.tree.Ascend(first.key, visit)
	}
}

// nearest returns the tree's first or last state in a span, or nil.
func (x *keyIndex) nearest(span base.Span, last bool) (found *keyState) {
	visit := func(key base.Key, s *keyState) bool {
		if span.Contains(key) {
			found = s
		}
		return last && key == span.End
	}
	if last {
		x.tree.Descend(span.End, visit)
	} else {
		x.tree.Ascend(span.Start, visit)
	}
	return found
}

func (x *keyIndex) eachOfFew(span base.Span, reverse bool, fn func(*keyState) bool) {
	within := make([]*keyState, 0, fewKeys)
	for s := range x.all() {
		if span.Contains(s.key) {
			within = append(within, s)
		}
	}
	slices.SortFunc(within, func(a, b *keyState) int { return cmp.Compare(a.key, b.key) })
	if reverse {
		slices.Reverse(within)
	}
	for _, s := range within {
		if !fn(s) {
			return
		}
	}
}
