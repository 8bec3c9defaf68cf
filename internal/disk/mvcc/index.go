package mvcc

import (
	"encoding/binary"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/base/prefetch"
)

// index is a B+ tree of an arena's entries, by stored key and then newest first.
//
// What a search costs is its cache misses, and a skip list takes one for each key that it compares. Here a node holds
// eight bytes of each key, from where its keys begin to differ, so a search seldom reads a key at all. The idea is
// Graefe and Larson's "poor man's normalized keys" (2001).
//
// There is one writer, which needs no lock to read. It locks a leaf to add to it, and the tree to split a node.
type index struct {
	data    []byte
	compare pebble.Compare // the store's, so that a test can count all comparisons
	shape   sync.RWMutex
	root    *node

	// room is the arena's memory if that is outside Go's heap, less the nodes, which take it from its end. Otherwise it is
	// nil, and they are all in the heap.
	room []byte

	// last is the leaf of the last entry, and streak is how many before that went there too, as those of a block do.
	last   *node
	streak int
}

const (
	fanout = 60 // a node then fits in 768 bytes
	// indexBytesPerEntry is the most that the nodes take, when all are half full. Those at the top add indexSlack.
	indexBytesPerEntry, indexSlack = 28, 16 << 10
	// After longStreak, the last leaf is tried first. That reads its bounds, which for a transaction's few rows costs more
	// than the way down, since that is in the cache.
	longStreak = 4
)

// node is a leaf of entries, or else has the first entry of each of its children but the first.
type node struct {
	children  *[fanout + 1]*node // nil in a leaf
	mu        sync.Mutex         // for a leaf
	count     int
	shared    int    // the bytes that the prefixes of low and high, and so of all keys between, begin with
	low, high offset // its first entry, and the first one after it; noOffset at the ends of the tree
	heads     [fanout]uint64
	entries   [fanout]offset
}

// allocate returns a zero node, or a list of children.
func allocate[T node | [fanout + 1]*node](x *index) *T {
	if x.room == nil {
		return new(T)
	}
	var object *T
	start := (len(x.room) - int(unsafe.Sizeof(*object))) &^ (lineBytes - 1)
	object = (*T)(unsafe.Pointer(&x.room[start]))
	x.room = x.room[:start]
	return object
}

func (x *index) newNode(low, high offset) *node {
	n := allocate[node](x)
	n.low, n.high = low, high
	return n
}

// position is a place in the index: after a key's entries from an offset up, and before those below it.
type position struct {
	stored, prefix []byte
	below          offset
}

func positionOf(stored []byte, below offset) position {
	return position{stored, prefixOf(stored), below}
}

func (x *index) keyAt(at offset) []byte { return entry(x.data[at:]).key() }

// head returns the first eight bytes as a number. Where two heads differ, they are in the order of their bytes.
func head(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// search returns how many of a node's entries come before a position that lies in it.
func (x *index) search(n *node, p *position) int {
	wanted := head(p.prefix[n.shared:])
	heads := n.heads[:n.count]
	low := 0
	for low < len(heads) && heads[low] < wanted { // the misses of a scan overlap, and those of a bisection would not
		low++
	}
	high := low
	for high < len(heads) && heads[high] == wanted {
		high++
	}
	// Among equal heads, a row's new version comes first, and a rising key last.
	if high-low > 2 {
		prefetch.Slice(x.data[n.entries[low]:][:headerBytes+1])
		if x.precedes(n.entries[high-1], p) {
			return high
		} else if !x.precedes(n.entries[low], p) {
			return low
		}
		low, high = low+1, high-1
	}
	for low < high {
		if middle := (low + high) / 2; x.precedes(n.entries[middle], p) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

func (x *index) precedes(at offset, p *position) bool {
	order := x.compare(x.keyAt(at), p.stored)
	return order < 0 || order == 0 && at >= p.below
}

// insert adds the newest entry.
func (x *index) insert(at offset) {
	p := positionOf(x.keyAt(at), noOffset)
	n := x.last
	if x.streak < longStreak || !x.holds(n, &p) {
		n = x.leafFor(&p)
		x.streak++
		if n != x.last {
			x.streak = 0
		}
	} else if n.count == fanout {
		n = x.leafFor(&p)
	}
	x.last = n
	i := n.count
	if x.streak < longStreak || !x.precedes(n.entries[i-1], &p) {
		i = x.search(n, &p)
	}
	n.mu.Lock()
	n.insert(i, at, p.prefix)
	n.mu.Unlock()
}

// holds reports whether a position lies in a node.
func (x *index) holds(n *node, p *position) bool {
	return (n.low == noOffset || x.precedes(n.low, p)) && (n.high == noOffset || !x.precedes(n.high, p))
}

// leafFor returns the leaf for a new entry. It splits full nodes on the way down, so that each has room.
func (x *index) leafFor(p *position) *node {
	if x.root.count == fanout {
		root := x.newNode(noOffset, noOffset)
		root.children = allocate[[fanout + 1]*node](x)
		root.children[0] = x.root
		x.shape.Lock()
		x.root = root
		x.shape.Unlock()
	}
	n := x.root
	for n.children != nil {
		prefetch.Slice(n.children[:n.count+1])
		i := x.search(n, p)
		prefetch.Value(n.children[i]) // or its count, its heads and its entries would each be waited for
		if n.children[i].count == fanout {
			x.split(n, i)
			i = x.search(n, p)
		}
		n = n.children[i]
	}
	return n
}

func (n *node) insert(i int, at offset, prefix []byte) {
	copy(n.heads[i+1:], n.heads[i:n.count])
	copy(n.entries[i+1:], n.entries[i:n.count])
	n.heads[i] = head(prefix[n.shared:])
	n.entries[i] = at
	n.count++
}

// split halves a parent's full child.
func (x *index) split(parent *node, i int) {
	left := parent.children[i]
	const half = fanout / 2
	middle := left.entries[half]
	right := x.newNode(middle, left.high)
	first := half
	if left.children != nil {
		first++ // the middle entry moves up
		right.children = allocate[[fanout + 1]*node](x)
		copy(right.children[:], left.children[first:])
	}
	right.shared = left.shared
	right.count = copy(right.entries[:], left.entries[first:])
	copy(right.heads[:], left.heads[first:])
	x.narrow(right)

	x.shape.Lock()
	defer x.shape.Unlock()
	left.count = half
	left.high = middle
	x.narrow(left)
	copy(parent.children[i+2:], parent.children[i+1:parent.count+1])
	parent.children[i+1] = right
	parent.insert(i, middle, prefixOf(x.keyAt(middle)))
}

// narrow takes a node's heads from further on, if its bounds have come to share more.
func (x *index) narrow(n *node) {
	if n.low == noOffset || n.high == noOffset {
		return
	}
	low := prefixOf(x.keyAt(n.low))
	high := prefixOf(x.keyAt(n.high))
	shared := n.shared
	for shared < min(len(low), len(high)) && low[shared] == high[shared] {
		shared++
	}
	if shared == n.shared {
		return
	}
	n.shared = shared
	for i, at := range n.entries[:n.count] {
		n.heads[i] = head(prefixOf(x.keyAt(at))[shared:])
	}
}

// run is some neighbours in the index.
type run struct {
	entries [fanout + 1]offset
	count   int
}

// read fills a run with entries that follow a position, or that precede it. It is empty only if there are none.
func (x *index) read(r *run, p position, following bool) {
	x.shape.RLock()
	n := x.root
	for n.children != nil {
		n = n.children[x.search(n, &p)]
	}
	n.mu.Lock()
	if i := x.search(n, &p); following {
		r.count = copy(r.entries[:], n.entries[i:n.count])
	} else {
		r.count = copy(r.entries[:], n.entries[:i])
	}
	n.mu.Unlock()
	if following && n.high != noOffset {
		r.entries[r.count] = n.high
		r.count++
	}
	x.shape.RUnlock()
}
