package mvcc

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/base/assert"
)

// offset is where an entry lies in its arena. A later write has a higher one.
type offset = uint32

const noOffset offset = math.MaxUint32

// arena holds the batches that are not yet in files, end to end as they were committed, and an index of their keys.
// It takes one writer at a time, beside any number of readers.
type arena struct {
	data  []byte
	index index

	// visible is the end of the last batch that is all in the index.
	visible atomic.Uint32
	clears  atomic.Pointer[clearsAsOf] // never nil
	size    atomic.Int64               // see footprint

	stretch   stretch   // the last: see fresh.go
	stretches []stretch // the long ones before it
	imports   []importedRange

	threshold int64          // the store's when it was sealed, which may be acted on once it has been flushed
	emptied   []emptiedRange // likewise

	users  atomic.Int32
	mapped bool // data is outside Go's heap, and is unmapped by the last user

	reserved  int      // how much the block cache has made way for
	unreserve []func() // gives that back
}

// footprint returns the memory that some entries take in an arena, with their share of the index.
func footprint(bytes, entries int) int { return bytes + entries*indexBytesPerEntry }

// newArena returns an empty arena over some memory. The caller is its one user.
func newArena(data []byte, mapped bool, compare pebble.Compare) *arena {
	a := &arena{data: data, mapped: mapped, index: index{data: data, compare: compare}}
	if mapped {
		a.index.room = data
	}
	a.index.root = a.index.newNode(noOffset, noOffset)
	a.clears.Store(new(clearsAsOf))
	a.users.Store(1)
	return a
}

// arenaOf makes an arena of some entries, where they lie.
func arenaOf(entries []byte, compare pebble.Compare) *arena {
	a := newArena(entries, false, compare)
	a.publish(len(entries))
	return a
}

// mapArena returns an empty arena outside Go's heap, where the collector would count it several times. Its pages take
// no memory until they are written.
func mapArena(bytes int, compare pebble.Compare) (*arena, error) {
	bytes += indexSlack
	data, err := syscall.Mmap(-1, 0, bytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("allocating %d bytes for new rows: %w", bytes, err)
	}
	return newArena(data, true, compare), nil
}

// hold adds a user. The arena must have one already.
func (a *arena) hold() { assert.That(a.users.Add(1) > 1, "an arena is used after its release") }

func (a *arena) release() {
	if a.users.Add(-1) == 0 && a.mapped {
		// That takes milliseconds, and the last user is mostly a shard's reader.
		go func() { assert.NoError(syscall.Munmap(a.data), "releasing an arena") }()
	}
}

// reserveStep is small enough that the block cache gives it up within 0.1 ms.
const reserveStep = 256 << 10

// reserve shrinks the block cache by what the arena has grown.
func (a *arena) reserve(cache *pebble.Cache) {
	if lacking := int(a.size.Load()) - a.reserved; lacking > 0 {
		a.unreserve = append(a.unreserve, cache.Reserve(lacking+reserveStep))
		a.reserved += lacking + reserveStep
	}
}

// leaveStore is the store's own release.
func (a *arena) leaveStore() {
	for _, unreserve := range a.unreserve {
		unreserve()
	}
	a.release()
}

// maxClears is how many cleared spans fill an arena. Each batch that clears one copies their list.
const maxClears = 2048

func (a *arena) hasRoom(size int) bool {
	return int(a.size.Load())+size+indexSlack <= len(a.data) && len(a.clears.Load().spans) < maxClears
}

// add makes a batch visible. There must be room.
func (a *arena) add(entries []byte) {
	start := int(a.visible.Load())
	copy(a.data[start:start+len(entries)], entries)
	a.publish(start + len(entries))
}

// publish indexes the entries up to an offset, and then shows them all at once.
func (a *arena) publish(end int) {
	var spans clearedSpans
	count := 0
	for at := int(a.visible.Load()); at < end; count++ {
		e := entry(a.data[at:])
		if e.kind() == clearEntry {
			if spans == nil {
				spans = slices.Clone(a.clears.Load().spans)
			}
			spans = spans.add(clearedSpan{e.key(), e.value(), offset(at)})
		} else {
			a.index.insert(offset(at))
			a.noteEntry(offset(at))
		}
		at += e.size()
	}
	assert.That(!a.mapped || end <= len(a.index.room), "an arena's entries and its index have met")
	a.size.Add(int64(footprint(end-int(a.visible.Load()), count)))
	if spans != nil {
		a.clears.Store(&clearsAsOf{spans, offset(end)})
	}
	a.visible.Store(offset(end))
}

// layer is an arena as it was after some batch.
type layer struct {
	*arena
	end     offset
	cleared clearedSpans
}

// now returns the arena's batches so far. If one clears a span between the two loads, that batch is the last.
func (a *arena) now() layer {
	visible := a.visible.Load()
	clears := a.clears.Load()
	return layer{a, max(visible, clears.end), clears.spans}
}

// each visits, in order, the last write to each stored key within bounds, unless a later clear has removed it.
func (l layer) each(lower, upper []byte, visit func(entry) error) error {
	c := cursor{layer: l}
	c.bound(lower, upper)
	for c.seekGE(lower); c.key != nil; c.next() {
		for len(c.clearedInBounds) > 0 && compare(c.clearedInBounds[0].end, c.key) <= 0 {
			c.clearedInBounds = c.clearedInBounds[1:]
		}
		if next := c.clearedInBounds; len(next) > 0 && next[0].at > c.at && compare(next[0].start, c.key) <= 0 {
			continue
		}
		if err := visit(c.entry()); err != nil {
			return err
		}
	}
	return nil
}

// extract returns a copy of a layer that is the same within bounds, and has no more than that needs.
func (l layer) extract(lower, upper []byte) layer {
	var entries []byte
	for _, span := range l.cleared.overlapping(lower, upper) {
		entries = appendEntry(entries, clearEntry, span.start, span.end)
	}
	_ = l.each(lower, upper, func(e entry) error {
		entries = append(entries, e[:e.size()]...)
		return nil
	})
	return arenaOf(entries, l.index.compare).now()
}

// clearedSpan is the stored keys [start, end), with the last entry that cleared them.
type clearedSpan struct {
	start, end []byte
	at         offset
}

// clearedSpans are in order, and do not overlap.
type clearedSpans []clearedSpan

// clearsAsOf is an arena's cleared spans as of the end of a batch. It never changes.
type clearsAsOf struct {
	spans clearedSpans
	end   offset
}

// from returns the index of the first span that ends above a key.
func (all clearedSpans) from(key []byte) int {
	return sort.Search(len(all), func(i int) bool { return compare(all[i].end, key) > 0 })
}

// overlapping returns the spans that reach within bounds. A nil upper bound is none.
func (all clearedSpans) overlapping(lower, upper []byte) clearedSpans {
	if len(all) == 0 || upper == nil {
		return all
	}
	all = all[all.from(lower):]
	return all[:sort.Search(len(all), func(i int) bool { return compare(all[i].start, upper) >= 0 })]
}

// covering returns the span that has a key, or nil.
func (all clearedSpans) covering(key []byte) *clearedSpan {
	if len(all) == 0 {
		return nil
	}
	if i := all.from(key); i < len(all) && compare(all[i].start, key) <= 0 {
		return &all[i]
	}
	return nil
}

// add lays a span over the others, in place.
func (all clearedSpans) add(span clearedSpan) clearedSpans {
	assert.That(compare(span.start, span.end) < 0, "an empty span is cleared")
	under := all.overlapping(span.start, span.end)
	pieces := make(clearedSpans, 0, 3)
	if len(under) > 0 && compare(under[0].start, span.start) < 0 {
		pieces = append(pieces, clearedSpan{under[0].start, span.start, under[0].at})
	}
	pieces = append(pieces, span)
	if last := len(under) - 1; last >= 0 && compare(span.end, under[last].end) < 0 {
		pieces = append(pieces, clearedSpan{span.end, under[last].end, under[last].at})
	}
	first := all.from(span.start)
	return slices.Replace(all, first, first+len(under), pieces...)
}
