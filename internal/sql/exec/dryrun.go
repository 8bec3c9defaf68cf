package exec

import (
	"cmp"
	"errors"
	"slices"

	"regionfast/internal/base"
)

// A Prefetch can work out the keys of a subquery's first look-up, but not of those that follow from what that finds.
// So it rehearses: it runs the subquery for each row of its batch, only as far as the first read that is not at hand.
// It then makes all those reads together, and goes round again. A batch costs a trip for each step of the subquery:
//
//	entries of a.id, joined to transfers    round 1: every account stops at its transfers   -> one trip for them all
//	                                        round 2: nothing is missed                      -> run in earnest

// Rehearsable is a tree that only reads, and so can be run for nothing.
type Rehearsable struct {
	Node Node
	Rows int // more than so many are not worth asking for
}

// The bounds on what rehearsing may cost in CPU. Beyond them, the reads that are left take a trip each.
const maxRounds, maxRehearsalDepth = 8, 3

// rehearsal is what has been read for one batch.
type rehearsal struct {
	outer       *rehearsal
	depth       int
	active      bool
	missed      []miss
	fetched     map[int][]*fetched // by Scan.Last, which each scan has its own of
	bytes       int
	missedBytes int // of the spans that this round has missed
}

type miss struct {
	scan  *Scan
	spans []base.Span
}

var errMissed = errors.New("a rehearsal has come to rows that are not at hand")

// dryRun reads what some trees will need for a batch of rows. That is kept until end is called.
func (c *Context) dryRun(trees []Rehearsable, rows *buffer, carry []Slot) (end func(), _ error) {
	r := &rehearsal{outer: c.rehearsal, fetched: map[int][]*fetched{}}
	if around := c.rehearsing(); around != nil {
		r.depth = around.depth + 1
	}
	c.rehearsal = r
	end = func() { c.rehearsal, c.used = r.outer, c.used-int64(r.bytes) }
	for round := 0; round < maxRounds && r.depth < maxRehearsalDepth; round++ {
		r.active = true
		r.missed = nil
		r.missedBytes = 0
		err := rows.replay(c, carry, func() error { return c.try(trees) })
		r.active = false
		if err != nil || r.missed == nil {
			return end, err
		}
		if whole, err := r.fetch(c); !whole || err != nil {
			return end, err
		}
	}
	return end, nil
}

func (c *Context) try(trees []Rehearsable) error {
	for _, t := range trees {
		rows := 0
		err := runUntil(c, t.Node, func() (bool, error) { rows++; return rows == t.Rows, nil })
		if err != nil && err != errMissed && !ownFault(err) { // which is for the run in earnest to report, if it comes to it
			return err
		}
	}
	return nil
}

// fetch reads what was missed, and reports whether it all fitted.
func (r *rehearsal) fetch(c *Context) (whole bool, _ error) {
	whole = true
	for _, m := range r.missed {
		f := new(fetched)
		err := f.read(c, m.scan, slices.Clone(m.spans))
		r.bytes += f.bytes
		if err != nil {
			return false, err
		}
		r.fetched[m.scan.Last], whole = append(r.fetched[m.scan.Last], f), whole && f.coversAll(m.spans)
	}
	return whole, nil
}

// rehearsed returns the rows of some spans, if a rehearsal has read them. If one is under way and has not, it fails
// with errMissed.
func (c *Context) rehearsed(s *Scan, spans []base.Span) (*fetched, error) {
	for r := c.rehearsal; r != nil; r = r.outer {
		if i := slices.IndexFunc(r.fetched[s.Last], func(f *fetched) bool { return f.coversAll(spans) }); i >= 0 {
			return r.fetched[s.Last][i], nil
		}
	}
	r := c.rehearsing()
	if r == nil || len(spans) == 0 {
		return nil, nil
	}
	i := slices.IndexFunc(r.missed, func(m miss) bool { return m.scan.Last == s.Last })
	if i < 0 {
		i = len(r.missed)
		r.missed = append(r.missed, miss{scan: s})
	}
	bytes := spanBytes(spans...)
	if r.missedBytes+bytes > maxBatchKeyBytes { // these are left for a later round, or for the run in earnest
		return nil, errMissed
	}
	r.missed[i].spans = append(r.missed[i].spans, spans...)
	r.missedBytes += bytes
	r.bytes += bytes
	return nil, cmp.Or(c.Grow(bytes), errMissed)
}

// rehearsing returns the innermost rehearsal that is under way, or nil.
func (c *Context) rehearsing() *rehearsal {
	r := c.rehearsal
	for r != nil && !r.active {
		r = r.outer
	}
	return r
}
