package reshape

import (
	"slices"
	"sync"
	"time"

	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/placement"
)

// A split gives each new range a random bucket. While a range moves there, the five nodes of each bucket are active
// peers of the other five, and ping them often. A node that moved ranges to all buckets at once would watch the whole
// cluster, and among a hundred nodes that takes all their CPU.
//
// So a node moves ranges to one bucket at a time, or a few. It takes them in turn, starting after its own:
//
//	bucket    0    1    2    3    4    5    6
//	waiting   9    0   own  open  3    7    4       then come 4, 5, 6 and 0
//
// The nodes of one bucket thus mostly choose the same, and those of different buckets do not all choose one.
// journal/pacing-moves.md has the measurements.

const (
	// Small ranges move within a second, and their nodes stay active peers for two more. So one open bucket is enough.
	// Beside slower moves, a further one opens after widenAfter, or the node would be idle while the last of them end.
	// That needs a node with few active peers: its own bucket's, and those of two others.
	maxDestinations, widenAfter, fewPeers = 3, time.Second, 3*placement.Copies - 1
	// The five leaders of a bucket drift apart, and each brings the others its peers. So a node with more than fewPeers
	// opens a bucket only after crowdedPause. It may have that many for good, if a region has lost a node.
	crowdedPause = 2 * time.Second
	// destinationTurn is how long a bucket takes further moves while others wait for its place.
	destinationTurn = 5 * time.Second
	// stalledAfter is how long a bucket keeps its place although none of its moves ends. They then go on beside the
	// next bucket's. A small range takes 2 s.
	stalledAfter = 15 * time.Second
)

// destinations chooses the buckets to which a node's shards may move ranges. It is safe for concurrent use.
type destinations struct {
	mu      sync.Mutex
	buckets []destination // by number
	open    []int         // those that have a place
	wanted  int           // how many have leaders waiting
	last    int           // the last to be opened
	begun   bool          // one has been
}

type destination struct {
	waiting, moving    int // leaders
	width              int // the most nodes that one of them has lacked
	openedAt, activeAt time.Duration
}

// wait counts a leader that waits for a bucket, in which it lacks so many nodes.
func (d *destinations) wait(bucket, width int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if missing := bucket + 1 - len(d.buckets); missing > 0 {
		d.buckets = append(d.buckets, make([]destination, missing)...)
	}
	b := &d.buckets[bucket]
	if b.waiting == 0 {
		d.wanted++
	}
	if b.waiting+b.moving == 0 {
		b.width = 0
	}
	b.waiting++
	b.width = max(b.width, width)
}

// leave counts so many that wait no longer.
func (d *destinations) leave(bucket, leaders int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	b := &d.buckets[bucket]
	b.waiting -= leaders
	assert.That(b.waiting >= 0, "more leaders have left bucket %d than waited for it", bucket)
	if b.waiting == 0 {
		d.wanted--
	}
}

// begin counts a move to a bucket, for which its leader has waited.
func (d *destinations) begin(bucket int, now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	b := &d.buckets[bucket]
	if b.moving == 0 {
		b.activeAt = now
	}
	b.moving++
}

// end is called when that move is over, or has been given up.
func (d *destinations) end(bucket int, now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.buckets[bucket].moving--
	d.buckets[bucket].activeAt = now
}

// allowed adds the buckets to a list for which moves may begin now. own is the node's.
func (d *destinations) allowed(list []int, own, activePeers int, now time.Duration) []int {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.begun {
		d.last = own
	}
	contended := d.wanted > d.openAndWanted()
	takesMore := func(bucket int) bool {
		b := &d.buckets[bucket]
		return b.waiting > 0 && (!contended || now < b.openedAt+destinationTurn)
	}
	d.open = slices.DeleteFunc(d.open, func(bucket int) bool {
		b := &d.buckets[bucket]
		return !takesMore(bucket) && (b.moving == 0 || contended && now >= b.activeAt+stalledAfter)
	})
	for d.wanted > d.openAndWanted() && d.hasRoom(activePeers, now) {
		d.openNext(now)
	}
	for _, bucket := range d.open {
		if takesMore(bucket) {
			list = append(list, bucket)
		}
	}
	return list
}

// hasRoom reports whether another bucket may open. Five that each bring one node, as when a single region grows or
// shrinks, count as one.
func (d *destinations) hasRoom(activePeers int, now time.Duration) bool {
	nodes := 0
	for _, bucket := range d.open {
		nodes += d.buckets[bucket].width
	}
	if !d.begun {
		return true
	}
	switch since := now - d.buckets[d.last].openedAt; {
	case nodes == 0:
		return activePeers <= fewPeers || since >= crowdedPause
	case nodes < placement.Copies:
		return true
	default:
		return nodes < maxDestinations*placement.Copies && activePeers <= fewPeers && since >= widenAfter
	}
}

func (d *destinations) openAndWanted() (count int) {
	for _, bucket := range d.open {
		count += min(d.buckets[bucket].waiting, 1)
	}
	return count
}

// openNext opens the next bucket that leaders wait for. There must be one.
func (d *destinations) openNext(now time.Duration) {
	for {
		d.last = (d.last + 1) % len(d.buckets)
		if b := &d.buckets[d.last]; b.waiting > 0 && !slices.Contains(d.open, d.last) {
			b.openedAt = now
			d.open = append(d.open, d.last)
			d.begun = true
			return
		}
	}
}
