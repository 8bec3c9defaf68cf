package clock

import (
	"cmp"
	"math/bits"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/codec"
)

// A record is what nodes know of the keepers. Every message carries its sender's stored record, and
// the receiver keeps the higher of each field, so records only grow and need no leader.
type record struct {
	era     era
	holders [Slots]tenure
	former  [Slots]tenure // the next highest that any merged record has named
	// ceiling is above every Latest: a node has time only below a ceiling that three slots have stored.
	ceiling base.Timestamp
}

// An era lasts from one cold start to the next. Counters of different eras are never compared.
type era struct {
	round uint32
	by    base.Process // who proposed it, which makes it unique
}

// A tenure is one node's possession of one slot. It outlasts restarts and eras.
type tenure struct {
	generation uint32 // rises with each move
	node       base.NodeID
}

func (e era) after(o era) bool {
	return cmp.Or(cmp.Compare(e.round, o.round), cmp.Compare(e.by.Node, o.by.Node), cmp.Compare(e.by.Run, o.by.Run)) > 0
}

func (t tenure) after(o tenure) bool {
	return cmp.Or(cmp.Compare(t.generation, o.generation), cmp.Compare(t.node, o.node)) > 0
}

// covers reports whether r knows all that o does.
func (r *record) covers(o *record) bool {
	for i, t := range o.holders {
		if t.after(r.holders[i]) || o.former[i].after(r.former[i]) {
			return false
		}
	}
	return !o.era.after(r.era) && r.ceiling >= o.ceiling
}

func (r *record) heldBy(node base.NodeID) (s slotSet) {
	for i, t := range r.holders {
		if t.node == node {
			s.add(i)
		}
	}
	return s
}

// ceilingStep is how often the ceiling is raised, and so how often each node writes its record.
const ceilingStep = base.Timestamp(10 * time.Second)

// ceilingFor is 20 to 30 s above t, which is how long time outlasts stalled disks. It is rounded so
// that all keepers pick the same one.
func ceilingFor(t base.Timestamp) base.Timestamp { return (t/ceilingStep + 3) * ceilingStep }

func (r *record) Code(c *codec.Coder) {
	codec.Uint(c, &r.era.round)
	c.Process(&r.era.by)
	for i := range r.holders {
		for _, t := range [...]*tenure{&r.holders[i], &r.former[i]} {
			codec.Uint(c, &t.generation)
			codec.Uint(c, &t.node)
		}
	}
	codec.Uint(c, &r.ceiling)
}

// durable is all that a node stores.
type durable struct {
	record
	// inherited names, for each slot, the generation in which this node learned all that the slot's
	// earlier keepers had stored. A disk that may be an older copy cannot claim that, so doubt is
	// stored by erasing this.
	inherited [Slots]uint32
}

// intact returns the slots for whose whole history this disk can answer.
func (d *durable) intact(self base.NodeID) slotSet { return d.answersFor(&d.holders, self) }

// yielded returns the slots for whose whole history it could answer, until they went to their present holders.
func (d *durable) yielded(self base.NodeID) slotSet { return d.answersFor(&d.former, self) }

func (d *durable) answersFor(tenures *[Slots]tenure, self base.NodeID) (s slotSet) {
	for i, t := range tenures {
		if t == (tenure{d.inherited[i], self}) {
			s.add(i)
		}
	}
	return s
}

const durableFormat = 2

func (d *durable) Code(c *codec.Coder) {
	format := durableFormat
	if codec.Uint(c, &format); format != durableFormat {
		c.Fail()
	}
	d.record.Code(c)
	for i := range d.inherited {
		codec.Uint(c, &d.inherited[i])
	}
}

type slotSet uint8

func (s *slotSet) add(i int)     { *s |= 1 << i }
func (s slotSet) has(i int) bool { return s&(1<<i) != 0 }
func (s slotSet) size() int      { return bits.OnesCount8(uint8(s)) }
