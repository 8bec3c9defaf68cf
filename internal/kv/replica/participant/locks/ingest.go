package locks

import (
	"math"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// A record may ingest blocks of sorted rows. Those get no key states: the block itself is the claim on its keys, and
// only on them. Others search it, and wait from its admission until storage has its rows, or it has aborted.
//
// Its keys are checked against the stored rows beforehand, by a merge in slices. Every write that reaches storage
// meanwhile passes through Remove, which looks for its keys in the blocks that are being checked. Admit then finds the
// writes that have not reached storage.

const (
	// maxOccupied bounds the keys that the refusal of a block names.
	maxOccupied = 1024
	// A seek takes as long as so many steps of a scan.
	stepsPerSeek = 16
	// Where the stored rows lie so thick that a scan does not pay, this many keys are looked up before it tries again.
	lookUpsPerScan = 64
)

// blockCheck is how far a block has been compared with storage.
type blockCheck struct {
	rpc.SpanItem
	next     int // the first row that has not been
	occupied []rpc.Conflict
}

func (c *blockCheck) done() bool {
	return !c.Absent || c.next == c.Rows.Len() || len(c.occupied) >= maxOccupied
}

func (c *blockCheck) refuse(key base.Key, taken bool) {
	if len(c.occupied) < maxOccupied {
		c.occupied = append(c.occupied, rpc.Conflict{Key: key.Clone(), Outdated: taken})
	}
}

// compare takes what is stored under the next key.
func (c *blockCheck) compare(stored []byte, v base.Version) {
	if stored != nil || c.UnwrittenSince != 0 && v.Time > c.UnwrittenSince {
		c.refuse(c.Rows.Key(c.next), stored != nil)
	}
	c.next++
}

// checkOf returns the check of one of an attempt's blocks. A range that has merged may get two shares of one attempt.
func (t *Table) checkOf(id base.TxnID, block *rpc.SpanItem) *blockCheck {
	p := t.preloadOf(id)
	for _, c := range p.blocks {
		if c.Span == block.Span && c.Rows.Len() == block.Rows.Len() && (c.Rows.Len() == 0 || c.Rows.Key(0) == block.Rows.Key(0)) {
			return c
		}
	}
	p.blocks = append(p.blocks, &blockCheck{SpanItem: *block})
	return p.blocks[len(p.blocks)-1]
}

// CheckBlocks compares more of a prepare's blocks with storage, for about as long as so many seeks take. It reports
// whether it has finished. What it finds stays until EndPreload.
func (t *Table) CheckBlocks(id base.TxnID, part rpc.Footprint, seeks int) (done bool) {
	steps := min(seeks, math.MaxInt/stepsPerSeek) * stepsPerSeek
	for block := range part.Blocks {
		c := t.checkOf(id, block)
		for !c.done() && steps > 0 {
			steps -= t.advanceCheck(c, steps)
		}
		if !c.done() {
			return false
		}
	}
	return true
}

// advanceCheck merges a block with the stored rows for up to so many steps, and returns how many it has taken.
func (t *Table) advanceCheck(c *blockCheck, allowed int) (steps int) {
	steps = stepsPerSeek
	passed := 0 // stored keys, since the last of the block's
	stopped := false
	rest := base.Span{Start: c.Rows.Key(c.next), End: c.Span.End}
	t.stored.Scan(rest, row.TableFilter{}, base.MaxTimestamp, false, func(key base.Key, stored []byte, v base.Version) bool {
		steps += 1 + len(stored)*stepsPerSeek/rowCost
		passed++
		for !c.done() && c.Rows.Key(c.next) <= key {
			passed = 0
			if c.Rows.Key(c.next) == key {
				c.compare(stored, v)
			} else {
				c.next++
			}
		}
		stopped = c.done() || passed > stepsPerSeek || steps >= allowed && passed == 0
		return !stopped
	})
	if !stopped {
		c.next = c.Rows.Len()
	}
	for n := 0; passed > stepsPerSeek && n < lookUpsPerScan && !c.done(); n++ {
		probe.Hit("a key of a block is looked up by itself")
		c.compare(t.stored.Get(c.Rows.Key(c.next), base.MaxTimestamp))
		steps += stepsPerSeek
	}
	return steps
}

// Occupied returns some keys of a prepare's blocks that keep it from being admitted.
func (t *Table) Occupied(id base.TxnID, part rpc.Footprint) []rpc.Conflict {
	t.CheckBlocks(id, part, math.MaxInt)
	var all blockCheck
	for block := range part.Blocks {
		for _, found := range t.checkOf(id, block).occupied {
			all.refuse(found.Key, found.Outdated && t.isSurelyTaken(found.Key))
		}
		t.eachKey(block.Span, func(s *keyState) bool {
			if (len(s.held) > 0 || s.hasRecords()) && block.Rows.Has(s.key) {
				all.refuse(s.key, false)
			}
			return len(all.occupied) < maxOccupied
		})
		for _, reader := range t.spanning {
			for _, span := range reader.spans {
				if block.Rows.HasAny(span) {
					all.refuse(block.Rows.Key(block.Rows.From(span.Start)), false)
				}
			}
		}
		for _, other := range t.ingesting {
			all.refuseShared(block, other)
		}
	}
	return all.occupied
}

// isSurelyTaken reports whether a key that storage had a row for still has one after every commit that may have been
// acknowledged. That includes the records which storage lacks, and those whose outcome this range has yet to hear.
func (t *Table) isSurelyTaken(key base.Key) bool {
	if t.Ingesting(rpc.Footprint{Items: []rpc.Item{{Key: key}}}, base.MaxTimestamp) {
		return false
	}
	deletes := func(c *claim) bool { return c.Mode == rpc.Write && c.Row == nil }
	mayBeDeleted := false
	t.eachKey(base.Span{Start: key, End: key.Next()}, func(s *keyState) bool {
		mayBeDeleted = s.undecided.Any(deletes)
		return false
	})
	row, _ := t.Get(key, base.MaxTimestamp)
	return row != nil && !mayBeDeleted
}

func (c *blockCheck) refuseShared(block *rpc.SpanItem, other *Prepared) {
	for theirs := range other.Blocks {
		for key := range block.Rows.Shared(theirs.Rows) {
			c.refuse(key, false)
		}
	}
}

// ingests reports whether one of the record's blocks has a key that a request names, apart from its own blocks.
func (p *Prepared) ingests(part rpc.Footprint) bool {
	for block := range p.Blocks {
		for i := range part.Items {
			if key := part.Items[i].Key; block.Span.Contains(key) && block.Rows.Has(key) {
				return true
			}
		}
		for i := range part.SpanItems {
			if other := &part.SpanItems[i]; !other.Ingests && block.Rows.HasAny(other.Span) {
				return true
			}
		}
	}
	return false
}

// Ingesting reports whether storage may yet get a block's version of some key of a request, at or below a timestamp.
func (t *Table) Ingesting(part rpc.Footprint, at base.Timestamp) bool {
	for _, p := range t.ingesting {
		if p.Time <= at && p.ingests(part) {
			probe.Hit("a request waits for a block")
			return true
		}
	}
	return false
}

// admitBesideBlocks is the part of Admit that concerns the record's own blocks, and those of others.
func (t *Table) admitBesideBlocks(r *state.PreparedTxn) rpc.Status {
	if r.Ingests() && len(t.Occupied(r.Txn, r.Footprint)) > 0 {
		return rpc.Busy
	}
	verdict := rpc.OK
	for _, other := range t.ingesting {
		switch {
		case !other.ingests(r.Footprint):
		case other.decided || r.Older(other.PreparedTxn):
			verdict = rpc.Waiting
		default:
			return rpc.Busy
		}
	}
	return verdict
}

// noteStored is called when storage has got the rows of a record.
func (t *Table) noteStored(p *Prepared) {
	for block := range p.Blocks {
		var outdated []*keyState // those of preloads and turns, which keep nobody out
		t.eachKey(block.Span, func(s *keyState) bool {
			if block.Rows.Has(s.key) {
				outdated = append(outdated, s)
			}
			return true
		})
		for _, s := range outdated {
			s.loaded = false
			s.workedOut = s.folded
			t.load(s)
		}
	}
	for _, preload := range t.preloads {
		for _, c := range preload.blocks {
			c.refuseShared(&c.SpanItem, p)
			for i := range p.Items {
				if it := &p.Items[i]; it.Writes() && c.Rows.Has(it.Key) {
					probe.Hit("a key is written while its block is being checked")
					c.refuse(it.Key, false)
				}
			}
		}
	}
}
