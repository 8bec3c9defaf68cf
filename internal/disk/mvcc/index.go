package mvcc

import (
	"encoding/binary"
	"sync"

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

	// last is the leaf of the last entry. inOrder counts how many in a row have gone right after the one before them,
	// as those of a block do.
	last    *node
	lastAt  offset
	inOrder int

	waiting []descent // the entries that have been added, and are not yet in the tree
}

const (
	fanout = 60 // a node then fits in 768 bytes
	// indexBytesPerEntry is for leaves that are half full, as rising keys leave them.
	indexBytesPerEntry = 26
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

func newNode(low, high offset) *node { return &node{low: low, high: high} }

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

// ties returns the span of a node's entries whose heads are that of a position in it.
func (n *node) ties(p *position) (low, high int) {
	wanted := head(p.prefix[n.shared:])
	heads := n.heads[:n.count]
	const stride = 8                                               // a cache line
	for low+stride <= len(heads) && heads[low+stride-1] < wanted { // a scan's misses overlap, and a bisection's do not
		low += stride
	}
	for low < len(heads) && heads[low] < wanted {
		low++
	}
	high = low
	for high < len(heads) && heads[high] == wanted {
		high++
	}
	return low, high
}

// search returns how many of a node's entries come before a position that lies in it.
func (x *index) search(n *node, p *position) int {
	low, high := n.ties(p)
	for low < high {
		low, high = x.bisect(n, p, low, high)
	}
	return low
}

// bisect halves the ties among which a position lies.
func (x *index) bisect(n *node, p *position, low, high int) (int, int) {
	middle := (low + high) / 2
	if x.precedes(n.entries[middle], p) {
		return middle + 1, high
	}
	return low, middle
}

func (x *index) precedes(at offset, p *position) bool {
	order := x.compare(x.keyAt(at), p.stored)
	return order < 0 || order == 0 && at >= p.below
}

// descent is a new entry on its way down the tree.
type descent struct {
	position
	at        offset
	node      *node
	low, high int // the ties there among which it lies

	// The node's high and count when it was reached. A split changes the first, and a new entry the second.
	end   offset
	count int
}

const (
	// abreast is how many entries go down the tree together, so that they wait for each level's memory only once.
	abreast = 32
	// After so many entries in order, the next is first looked for beside the last.
	blockLength = 8
)

// add takes the newest entry. It is in the tree after the next settle at the latest.
func (x *index) add(at offset) {
	p := positionOf(x.keyAt(at), noOffset)
	if x.inOrder >= blockLength && len(x.waiting) == 0 && x.holds(x.last, &p) {
		x.insert(x.last, at, &p)
		return
	}
	x.waiting = append(x.waiting, descent{position: p, at: at, node: x.root})
	if len(x.waiting) == abreast {
		x.settle()
	}
}

// settle puts the entries that wait in the tree.
func (x *index) settle() {
	if len(x.waiting) == 0 {
		return
	}
	x.searchAbreast()
	for x.waiting[0].node.children != nil { // all leaves are equally deep
		for i := range x.waiting {
			d := &x.waiting[i]
			d.node = d.node.children[d.low]
			prefetch.Value(d.node)
		}
		x.searchAbreast()
	}
	for i := range x.waiting {
		switch d := &x.waiting[i]; {
		case d.node.high != d.end:
			x.insert(x.leafFor(&d.position), d.at, &d.position)
		case d.node.count != d.count || d.count == fanout:
			x.insert(d.node, d.at, &d.position)
		default:
			x.insertAt(d.node, d.low, d.at, &d.position)
		}
	}
	x.waiting = x.waiting[:0]
}

// searchAbreast is search for each waiting entry, in its node. Each round has the keys of the next fetched.
func (x *index) searchAbreast() {
	tied := make([]*descent, 0, abreast)
	for i := range x.waiting {
		d := &x.waiting[i]
		d.end = d.node.high
		d.count = d.node.count
		d.low, d.high = d.node.ties(&d.position)
		if x.warmNextStep(d) {
			tied = append(tied, d)
		}
	}
	for len(tied) > 0 {
		round := tied
		tied = tied[:0]
		for _, d := range round {
			d.low, d.high = x.bisect(d.node, &d.position, d.low, d.high)
			if x.warmNextStep(d) {
				tied = append(tied, d)
			}
		}
	}
}

// warmNextStep has what a descent reads next fetched, and reports whether that is a key.
func (x *index) warmNextStep(d *descent) (tied bool) {
	const usualBytes = 64 // of a key, with its entry's header
	if d.low < d.high {
		at := int(d.node.entries[(d.low+d.high)/2])
		prefetch.Slice(x.data[at:min(at+usualBytes, len(x.data))])
	} else if d.node.children != nil {
		prefetch.Value(&d.node.children[d.low])
	}
	return d.low < d.high
}

// insert adds an entry to the leaf in which its position lies.
func (x *index) insert(n *node, at offset, p *position) {
	if n.count == fanout {
		n = x.leafFor(p)
	}
	i := n.count
	if i == 0 || n.entries[i-1] != x.lastAt || !x.precedes(x.lastAt, p) {
		i = x.search(n, p)
	}
	x.insertAt(n, i, at, p)
}

func (x *index) insertAt(n *node, i int, at offset, p *position) {
	if i > 0 && n.entries[i-1] == x.lastAt {
		x.inOrder++
	} else {
		x.inOrder = 0
	}
	x.last = n
	x.lastAt = at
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
		root := newNode(noOffset, noOffset)
		root.children = &[fanout + 1]*node{x.root}
		x.shape.Lock()
		x.root = root
		x.shape.Unlock()
	}
	n := x.root
	for n.children != nil {
		i := x.search(n, p)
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
	right := newNode(middle, left.high)
	first := half
	if left.children != nil {
		first++ // the middle entry moves up
		right.children = new([fanout + 1]*node)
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
