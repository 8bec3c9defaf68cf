package clock

import (
	"cmp"
	"math/bits"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// A serverTable is what nodes know of the time servers. Every message carries its sender's stored server table, and
// the receiver keeps the higher of each field, so server tables only grow and need no leader.
type serverTable struct {
	epoch   clockEpoch
	holders [Seats]tenure
	former  [Seats]lineage
	// ceiling is above every Latest: a node has time only below a ceiling that three seats have stored.
	ceiling base.Timestamp
}

// An clockEpoch lasts from one cold start to the next. Counters of different clock epochs are never compared.
type clockEpoch struct {
	round uint32
	by    base.Process // who proposed it, which makes it unique
}

// A tenure is one node's possession of one seat. It outlasts restarts and clock epochs.
type tenure struct {
	generation uint32 // rises with each move
	node       base.NodeID
}

// A lineage is the highest tenures below a seat's present one that any merged server table has named, newest first.
// A seat that moves on more often than this before any time server has taken it counts for nothing in a cold start.
type lineage [3]tenure

// with returns the lineage with one more tenure in its place.
func (l lineage) with(t tenure) lineage {
	for i := 0; i < len(l) && l[i] != t; i++ {
		if t.after(l[i]) {
			l[i], t = t, l[i]
		}
	}
	return l
}

func (e clockEpoch) after(o clockEpoch) bool {
	return cmp.Or(cmp.Compare(e.round, o.round), cmp.Compare(e.by.Node, o.by.Node), cmp.Compare(e.by.Incarnation, o.by.Incarnation)) > 0
}

func (t tenure) after(o tenure) bool {
	return cmp.Or(cmp.Compare(t.generation, o.generation), cmp.Compare(t.node, o.node)) > 0
}

// covers reports whether r knows all that o does.
func (r *serverTable) covers(o *serverTable) bool {
	for i, t := range o.holders {
		if t.after(r.holders[i]) || r.lineageWith(o, i) != r.former[i] {
			return false
		}
	}
	return !o.epoch.after(r.epoch) && r.ceiling >= o.ceiling
}

// tenures returns seat i's present tenure, and then its lineage.
func (r *serverTable) tenures(i int) (all [1 + len(lineage{})]tenure) {
	all[0] = r.holders[i]
	copy(all[1:], r.former[i][:])
	return all
}

// lineageWith returns seat i's lineage with all that o knows of it. o must know of no later holder.
func (r *serverTable) lineageWith(o *serverTable, i int) lineage {
	l := r.former[i]
	for _, t := range o.tenures(i) {
		if t != r.holders[i] {
			l = l.with(t)
		}
	}
	return l
}

func (r *serverTable) heldBy(node base.NodeID) (s seatSet) {
	for i, t := range r.holders {
		if t.node == node {
			s.add(i)
		}
	}
	return s
}

// ceilingStep is how often the ceiling is raised, and so how often each node writes its server table.
const ceilingStep = base.Timestamp(10 * time.Second)

// ceilingFor is 20 to 30 s above t, which is how long time outlasts stalled disks. It is rounded so
// that all time servers pick the same one.
func ceilingFor(t base.Timestamp) base.Timestamp { return (t/ceilingStep + 3) * ceilingStep }

func (r *serverTable) Code(c *codec.Coder) {
	codec.Uint(c, &r.epoch.round)
	c.Process(&r.epoch.by)
	for i := range r.holders {
		r.holders[i].Code(c)
		for j := range r.former[i] {
			r.former[i][j].Code(c)
		}
	}
	codec.Uint(c, &r.ceiling)
}

func (t *tenure) Code(c *codec.Coder) {
	codec.Uint(c, &t.generation)
	if t.generation != 0 {
		codec.Uint(c, &t.node)
	}
}

// A memory says which parts of the seats' pasts a disk can answer for. One that may be an older copy can
// answer for none, so the need for recovery is stored by erasing this.
type memory struct {
	// inherited names, for each seat, the generation in which this node learned all that the seat's
	// earlier time servers had stored.
	inherited [Seats]uint32
	// sureFrom names the generation from which the disk has whatever this node itself did for the seat. It is
	// zero until the node has heard three time servers, who between them know of every tenure that has spoken.
	sureFrom [Seats]uint32
}

func (m *memory) sure() bool { return m.sureFrom[0] != 0 }

func (m *memory) Code(c *codec.Coder) {
	for i := range Seats {
		codec.Uint(c, &m.inherited[i])
		codec.Uint(c, &m.sureFrom[i])
	}
}

// durable is all that a node stores. Code leaves out the bootRecord, which is stored beside it.
type durable struct {
	serverTable
	memory
	bootRecord
}

// intact reports whether this disk can answer for the whole history of seat i.
func (d *durable) intact(self base.NodeID, i int) bool {
	return d.holders[i] == tenure{d.inherited[i], self}
}

const durableFormat = 3

func (d *durable) Code(c *codec.Coder) {
	format := durableFormat
	codec.Uint(c, &format)
	if format != durableFormat {
		c.Fail()
	}
	d.serverTable.Code(c)
	d.memory.Code(c)
}

type seatSet uint8

func (s *seatSet) add(i int)     { *s |= 1 << i }
func (s seatSet) has(i int) bool { return s&(1<<i) != 0 }
func (s seatSet) size() int      { return bits.OnesCount8(uint8(s)) }
