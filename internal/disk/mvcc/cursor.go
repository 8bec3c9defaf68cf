package mvcc

import "bytes"

// cursor goes through the stored keys of a layer, and is at the last write to each. It goes on only in the
// direction of its last seek, and holds no lock between calls.
type cursor struct {
	layer
	lower, upper    []byte // for prev and for next; nil is no bound
	clearedInBounds clearedSpans

	key []byte // nil if it is at none
	at  offset

	run     run
	i       int  // the run's entries from here on, or else those before, are yet to be seen
	fetched byte // only so that the compiler keeps the loads of prefetch
}

func (c *cursor) entry() entry { return c.data[c.at:] }

// bound precedes a seek.
func (c *cursor) bound(lower, upper []byte) {
	c.lower, c.upper = lower, upper
	c.clearedInBounds = c.cleared.overlapping(lower, upper)
}

// removed reports whether the layer's last word on the key is that it is gone.
func (c *cursor) removed() bool {
	span := c.clearedInBounds.covering(c.key)
	return c.entry().kind() == deleteEntry || span != nil && span.at > c.at
}

// seekGE moves to the first key at or above one that is not below the lower bound.
func (c *cursor) seekGE(key []byte) {
	c.index.read(&c.run, positionOf(key, noOffset), true)
	c.i = 0
	c.key = nil
	c.next()
}

// seekLT moves to the last key below one that is not above the upper bound.
func (c *cursor) seekLT(key []byte) {
	c.index.read(&c.run, positionOf(key, noOffset), false)
	c.i = c.run.count
	c.prev()
}

func (c *cursor) next() {
	passed := c.key
	c.key = nil
	for c.i < c.run.count || c.readOn() {
		at := c.run.entries[c.i]
		key := c.index.keyAt(at)
		if c.upper != nil && c.index.compare(key, c.upper) >= 0 {
			return
		}
		c.i++
		if at < c.end && !bytes.Equal(key, passed) {
			c.key, c.at = key, at
			return
		}
	}
}

// prev meets a key's oldest write first, so it goes on until the key changes.
func (c *cursor) prev() {
	c.key = nil
	for c.i > 0 || c.readBack() {
		at := c.run.entries[c.i-1]
		key := c.index.keyAt(at)
		if c.key != nil && !bytes.Equal(key, c.key) || c.index.compare(key, c.lower) < 0 {
			return
		}
		c.i--
		if at < c.end {
			c.key, c.at = key, at
		}
	}
}

func (c *cursor) readOn() bool {
	if c.run.count > 0 {
		last := c.run.entries[c.run.count-1]
		c.index.read(&c.run, positionOf(c.index.keyAt(last), last), true)
		c.i = 0
		c.prefetch()
	}
	return c.run.count > 0
}

func (c *cursor) readBack() bool {
	if c.run.count > 0 {
		first := c.run.entries[0]
		c.index.read(&c.run, positionOf(c.index.keyAt(first), first+1), false)
		c.i = c.run.count
		c.prefetch()
	}
	return c.run.count > 0
}

const lineBytes = 64

// prefetch has the cache misses of a run's entries overlap. An entry of a narrow row lies in two lines.
func (c *cursor) prefetch() {
	var sum byte
	for _, at := range c.run.entries[:c.run.count] {
		if at < c.end {
			sum += c.data[at] + c.data[min(int(at)+lineBytes, int(c.end)-1)]
		}
	}
	c.fetched = sum
}
