package rowcache

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv/row"
)

// A range may have millions of keys, and a node billions. So filters cover only the stretches in which new keys arrive:
//
//	range    [--------------------------------------------------------------)
//	filters         [=====)[====)                  [=====)           [======)
//	                random keys                    a busy account    rising keys
//
// Each is a Bloom filter of every key in its span that has a version, be that a deletion. It is built in one step, by
// reading the keys on both sides of one that was looked up in vain. Put adds to it, and drops it when it is full.
//
// A range earns that reading with its look-ups of new keys, a fraction of one's cost for each. So where filters do not
// help, as when random keys are spread over more rows than fit, they add only that fraction.

// Costs are in keys read by a scan, which take 0.25 µs each. A look-up costs 60.
const (
	earnedByLookUp = 16
	seeksCost      = 64  // of beginning the two scans
	bytesPerKey    = 128 // a wide row costs one more for each so many bytes
	// crowdedFactor is how much dearer a filter is when there is little room left, as it may only push out another.
	crowdedFactor = 8
	// A range's first filter is small, and so is soon earned. The largest holds the shard for about 0.3 ms.
	firstReach, maxReach = 32, 512
	maxCredit            = crowdedFactor * (seeksCost + 2*maxReach)
)

const (
	// keysPerWord, with the five bits of mask, gives 1.3% of false positives in a full filter, and 0.2% in a new one.
	keysPerWord = 5
	// spareWords is the most room that a filter has beside that for twice its keys.
	spareWords = 16
	// filterOverhead is the size of the struct, in a list that is half empty.
	filterOverhead = 2 * 80
)

// filter has all of a key's bits in one word, so a test reads one line of memory.
type filter struct {
	span       base.Span
	start, end uint64 // the heads of those bounds, which spare a search the reading of them
	words      []uint64
	room       int32 // how many more keys it can take
	used       bool  // it has spared a look-up since Cache.hand last passed
}

func (f *filter) word(hash uint64) *uint64 { return &f.words[(hash>>32)*uint64(len(f.words))>>32] }

func mask(hash uint64) uint64 {
	return 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

// excludes reports whether a key surely has no version.
func (f *filter) excludes(hash uint64) bool {
	excluded := ^*f.word(hash)&mask(hash) != 0
	f.used = f.used || excluded
	return excluded
}

// add takes a key in, and reports whether it was excluded before.
func (f *filter) add(hash uint64) (isNew bool) {
	word := f.word(hash)
	if ^*word&mask(hash) == 0 {
		return false
	}
	*word |= mask(hash)
	f.room--
	return true
}

func (f *filter) bytes() int {
	return filterOverhead + len(f.span.Start) + len(f.span.End) + 8*len(f.words)
}

// filterOf returns the place of the filter that covers a key, or else where that would go.
func (r *Range) filterOf(key base.Key) (place int, covered bool) {
	if len(r.filters) == 0 {
		return 0, false
	}
	head := r.headOf(key)
	place = sort.Search(len(r.filters), func(i int) bool {
		f := &r.filters[i]
		return head < f.end || head == f.end && key < f.span.End
	})
	if place == len(r.filters) {
		return place, false
	}
	f := &r.filters[place]
	return place, f.start < head || f.start == head && f.span.Start <= key
}

// headOf returns eight bytes of a key, from where the range's bounds begin to differ. Where two heads differ, they are in
// the order of their keys.
func (r *Range) headOf(key base.Key) uint64 {
	shared := r.prefix[:r.prefixBytes]
	if len(key) < len(shared) || string(key[:len(shared)]) != string(shared) {
		if string(key) < string(shared) {
			return 0
		}
		return math.MaxUint64
	}
	var head [8]byte
	copy(head[:], key[len(shared):])
	return binary.BigEndian.Uint64(head[:])
}

// notePrefix keeps what the range's bounds both begin with.
func (r *Range) notePrefix(span base.Span) {
	r.prefixBytes = uint8(copy(r.prefix[:], span.Start))
	for !strings.HasPrefix(string(span.End), string(span.Start[:r.prefixBytes])) {
		r.prefixBytes--
	}
}

// addKey puts a key in a filter, and reports whether it surely had no version before.
func (r *Range) addKey(place int, hash uint64) (isNew bool) {
	f := &r.filters[place]
	isNew = f.add(hash)
	if f.room < 0 {
		probe.Hit("a filter is full")
		r.dropFilters(func(f *filter) bool { return f.room < 0 })
	}
	return isNew
}

func (r *Range) earn() { r.credit = min(r.credit+earnedByLookUp, maxCredit) }

// maxReach keeps each filter a small part of a small cache.
func (c *Cache) maxReach() int { return min(maxReach, c.Bytes/1024) }

// buildIfEarned may build a filter round a key that has none, and no version.
func (r *Range) buildIfEarned(key base.Key, place int) {
	c := r.cache
	factor := 1
	if c.filterBytes >= c.Bytes/2-c.Bytes/16 {
		factor = crowdedFactor
	}
	if r.reach == 0 || r.credit < factor*(seeksCost+2*r.reach) || c.now()-r.openedAt < c.FiltersAfter {
		return
	}
	if c.filtersAreFull() {
		c.makeRoom()
		if c.filtersAreFull() {
			r.credit = 0
			return
		}
		place, _ = r.filterOf(key)
	}
	gap := r.descriptor.Span
	if place > 0 {
		gap.Start = r.filters[place-1].span.End
	}
	if place < len(r.filters) {
		gap.End = r.filters[place].span.Start
	}
	if !gap.Contains(key) {
		return // a malformed request has named another range's key
	}
	f, cost := c.build(gap, key, r.reach)
	r.credit -= factor * cost
	if f.span != gap {
		probe.Hit("a filter covers a part of its range")
		r.reach = min(2*r.reach, c.maxReach())
	}
	f.span = openEnded(f.span, r.descriptor.Span)
	f.start, f.end = r.headOf(f.span.Start), r.headOf(f.span.End)
	if len(r.filters) == 0 {
		r.place = len(c.filtered)
		c.filtered = append(c.filtered, r)
	}
	r.filters = slices.Insert(r.filters, place, f)
	c.filterBytes += f.bytes()
}

// openEnded widens a span that reaches an end of its range, so that comparing a key with it reads no cold memory.
func openEnded(span, whole base.Span) base.Span {
	if span.Start == whole.Start {
		span.Start = ""
	}
	if span.End == whole.End {
		span.End = base.MaxKey
	}
	return span
}

// build returns a filter for as much of a gap as lies within reach of a key, and what it cost.
func (c *Cache) build(gap base.Span, key base.Key, reach int) (f filter, cost int) {
	c.hashes = c.hashes[:0]
	// read takes in the keys of a span. If it must stop, it returns the last that it took.
	read := func(span base.Span, reverse bool) (last base.Key, stopped bool) {
		limit := cost + reach
		take := func(key base.Key, stored []byte, _ base.Version) bool {
			c.hashes = append(c.hashes, hashOf(key))
			cost += 1 + (len(key)+len(stored))/bytesPerKey
			last = key
			stopped = cost >= limit
			return !stopped
		}
		c.store.Scan(span, row.TableFilter{}, base.MaxTimestamp, reverse, take)
		return last, stopped
	}
	f.span = gap
	if first, stopped := read(base.Span{Start: gap.Start, End: key}, true); stopped {
		f.span.Start = base.Key(strings.Clone(string(first)))
	}
	if last, stopped := read(base.Span{Start: key, End: gap.End}, false); stopped {
		f.span.End = last.Next()
	}
	f.words = make([]uint64, 2*len(c.hashes)/keysPerWord+min(spareWords, reach))
	f.room = int32(len(f.words) * keysPerWord)
	f.used = true
	for _, hash := range c.hashes {
		f.add(hash)
	}
	return f, cost + seeksCost
}

func (c *Cache) filtersAreFull() bool { return c.filterBytes >= c.Bytes/2 }

// makeRoom takes one step of the CLOCK algorithm: a range gives up filters that it has not used since its last turn.
func (c *Cache) makeRoom() {
	c.hand = (c.hand + 1) % len(c.filtered)
	c.filtered[c.hand].dropFilters(func(f *filter) bool {
		goes := !f.used && c.filtersAreFull()
		probe.HitIf(goes, "a filter makes room for another")
		f.used = false
		return goes
	})
}

// dropFilters removes the filters that are picked. pick may change the others.
func (r *Range) dropFilters(pick func(*filter) bool) {
	if len(r.filters) == 0 {
		return
	}
	c := r.cache
	kept := r.filters[:0]
	for i := range r.filters {
		if f := &r.filters[i]; pick(f) {
			c.filterBytes -= f.bytes()
		} else {
			kept = append(kept, *f)
		}
	}
	clear(r.filters[len(kept):])
	r.filters = kept
	if len(kept) > 0 {
		return
	}
	r.filters = nil
	last := len(c.filtered) - 1
	c.filtered[r.place] = c.filtered[last]
	c.filtered[r.place].place = r.place
	c.filtered[last] = nil
	c.filtered = c.filtered[:last]
}
