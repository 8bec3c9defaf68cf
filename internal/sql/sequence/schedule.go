package sequence

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
)

// This file is the arithmetic of a schedule, under which values follow the cluster's time. Time is cut into ticks, and
// a span gives each of some processes two runs of values in each of its ticks:
//
//	tick 7                                             tick 8
//	| n1 plain | n2 plain | n1 exact  | n2 exact  |    | n1 plain | ...
//
// A plain value's transaction commits at any time after its tick. An exact one's has a place in its node's run, with a
// few values from each sequence, and commits at a timestamp in the next tick that rises with the node and the place.

const (
	// A tick is 4 ms. Commit wait hides that, and the node and the place fit in its nanoseconds.
	nodeBits, placeBits = 12, 10
	tickBits            = nodeBits + placeBits
	tickLength          = time.Duration(1) << tickBits
	maxPlaces           = 1 << placeBits

	// spanTicks is a little over a second, which is no longer than a node's support lasts.
	spanTicks  = 256
	spanLength = spanTicks * tickLength

	// maxRise is how far a sequence may move in a tick, and yet stay below 2^53 for a century.
	maxRise = 1 << 53 / (100 * 366 * 24 * int64(time.Hour) >> tickBits)
	// No span takes more than 1/maxShare of the values that a sequence has left. That many spans last 36 years.
	maxShare = 1 << 30
)

// tick numbers the ticks, which all sequences share.
type tick int64

func tickOf(at base.Timestamp) tick  { return tick(at >> tickBits) }
func (t tick) first() base.Timestamp { return base.Timestamp(t) << tickBits }
func (t tick) last() base.Timestamp  { return (t + 1).first() - 1 }

// exact returns the timestamp of the commit that has a place in a node's run.
func (t tick) exact(node base.NodeID, place int64) base.Timestamp {
	assert.That(node < 1<<nodeBits && place < maxPlaces, "an exact commit does not fit in its tick")
	return (t + 1).first() + base.Timestamp(node)<<placeBits + base.Timestamp(place)
}

// runs is how many values a process has in each tick: so many plain ones, and places of one width.
type runs struct{ plain, places, width int64 }

// leastRuns is for a quiet sequence: 7,600 plain values a second on each node, and 1,000 transfers.
var leastRuns = runs{plain: 32, places: 4, width: 4}

func (r runs) size() int64 { return r.plain + r.places*r.width }

func (r runs) atLeast(other runs) runs {
	return runs{max(r.plain, other.plain), max(r.places, other.places), max(r.width, other.width)}
}

// shrunk is for the next span, if nobody asks for more. The width stays, since wide transactions may be rare.
func (r runs) shrunk() runs { return runs{r.plain * 7 / 8, r.places * 7 / 8, r.width} }

// within returns runs of at most so many values, which must be two or more.
func (r runs) within(size int64) runs {
	r.places = min(r.places, maxPlaces)
	for r.size() > size {
		switch {
		case r.plain > r.places*r.width:
			r.plain = r.plain * 3 / 4
		case r.places > 1:
			r.places = r.places * 3 / 4
		default:
			r.width--
		}
	}
	return r
}

// span is the values of spanTicks ticks. It never changes once it is stored.
type span struct {
	from            tick
	base, increment int64          // its values follow the base
	definition      base.Timestamp // when that of the sequence was written
	processes       []base.Process // in order of node, and one of each
	runs
}

func (s *span) end() tick      { return s.from + spanTicks }
func (s *span) perTick() int64 { return int64(len(s.processes)) * s.size() }

func (s *span) value(t tick, index int64) int64 {
	assert.That(s.from <= t && t < s.end() && index < s.perTick(), "a value lies outside its span")
	return s.base + (int64(t-s.from)*s.perTick()+index+1)*s.increment
}

func (s *span) lastOf(t tick) int64 { return s.value(t, s.perTick()-1) }

func (s *span) plainValue(t tick, process int, index int64) int64 {
	return s.value(t, int64(process)*s.plain+index)
}

func (s *span) exactValue(t tick, process int, place, index int64) int64 {
	return s.value(t, int64(len(s.processes))*s.plain+(int64(process)*s.places+place)*s.width+index)
}

// grants is what a position's row says of the values up to it that may yet be drawn.
type grants struct {
	cluster string         // whose time this is; a restored cluster has its own
	until   base.Timestamp // from when a block may commit, after the spans or a right; zero if there is neither
	spans   []span         // in order

	holder base.Process // of the right, or zero
	users  users        // see sharing.go; they outlast the spans
}

// The columns of a position's row that have them.
const grantsColumn, sharingColumn = 4, 5

// sharing is grants as sharingColumn has them.
type sharing grants

// Code implements codec.Message.
func (s *sharing) Code(c *codec.Coder) {
	codec.String(c, &s.cluster)
	c.Process(&s.holder)
	codec.Slice(c, (*[]user)(&s.users), func(u *user, c *codec.Coder) {
		codec.String(c, &u.region)
		codec.Uint(c, &u.at)
	})
}

// Code implements codec.Message.
func (g *grants) Code(c *codec.Coder) {
	codec.String(c, &g.cluster)
	codec.Uint(c, &g.until)
	codec.Slice(c, &g.spans, func(s *span, c *codec.Coder) {
		codec.Uint(c, &s.from)
		codec.Uint(c, &s.base)
		codec.Uint(c, &s.increment)
		codec.Uint(c, &s.definition)
		codec.Slice(c, &s.processes, func(p *base.Process, c *codec.Coder) { c.Process(p) })
		codec.Uint(c, &s.plain)
		codec.Uint(c, &s.places)
		codec.Uint(c, &s.width)
	})
}

// grantsIn returns those of a row that have not ended by a past timestamp.
func (q *Allocators) grantsIn(stored []byte, past base.Timestamp) (g grants) {
	if field := row.Find(stored, grantsColumn); field.Kind != row.Null {
		assert.That(codec.Decode(field.Bytes, &g) == nil, "a sequence's row is malformed")
	}
	if field := row.Find(stored, sharingColumn); field.Kind != row.Null {
		assert.That(codec.Decode(field.Bytes, (*sharing)(&g)) == nil, "a sequence's row is malformed")
	}
	if g.cluster != q.cfg.Cluster {
		return grants{cluster: q.cfg.Cluster}
	}
	g.users = g.users.since(past.Add(-sharedFor))
	if g.until <= past {
		return grants{cluster: q.cfg.Cluster, users: g.users}
	}
	g.spans = slices.DeleteFunc(g.spans, func(s span) bool { return s.end().first() <= past })
	return g
}

func (g *grants) appendTo(stored []byte) []byte {
	if g.until != 0 {
		stored = row.Append(stored, row.Field{Column: grantsColumn, Kind: row.Opaque, Bytes: codec.Append(nil, g)})
	}
	if g.holder != (base.Process{}) || len(g.users) > 0 {
		stored = row.Append(stored, row.Field{Column: sharingColumn, Kind: row.Opaque, Bytes: codec.Append(nil, (*sharing)(g))})
	}
	return stored
}

// spanFrom returns the first span that has a tick, or a later one, or else nil.
func (g *grants) spanFrom(t tick) *span {
	for i := range g.spans {
		if t < g.spans[i].end() {
			return &g.spans[i]
		}
	}
	return nil
}

// extend adds a span whose values follow a position, and returns its end. It fails if the sequence is too short.
func (g *grants) extend(
	table *catalog.Table, at Position, now base.Timestamp, running []base.Process, want runs,
) (_ Position, ok bool) {
	def := table.Sequence
	next := span{
		from: max(tickOf(now), tickOf(g.until-1)+1), base: at.Last, increment: def.Increment,
		definition: table.Written, processes: slices.Clone(running), runs: want.atLeast(leastRuns),
	}
	if len(g.spans) > 0 { // a process that this node does not hear may well be drawing
		last := &g.spans[len(g.spans)-1]
		next.from = max(tickOf(now), last.end())
		next.processes = append(next.processes, last.processes...)
		next.runs = next.atLeast(last.shrunk())
	}
	slices.SortStableFunc(next.processes, func(a, b base.Process) int { return cmp.Compare(a.Node, b.Node) })
	next.processes = slices.CompactFunc(next.processes, func(a, b base.Process) bool { return a.Node == b.Node })

	step := uint64(max(def.Increment, -def.Increment))
	perTick := min(uint64(maxRise)/step, at.room(def, def.Min, def.Max)/maxShare/spanTicks)
	size := int64(perTick) / int64(len(next.processes))
	if size < 2 || !at.Called || at.Last < def.Min || at.Last > def.Max {
		return at, false
	}
	next.runs = next.within(size)
	g.spans = append(slices.Clip(g.spans), next)
	g.holder = base.Process{}
	g.until = (next.end() + 1).first() // its last exact commits lie in the tick after it
	return Position{next.lastOf(next.end() - 1), true}, true
}
