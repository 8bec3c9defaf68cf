package exec

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// Prefetch passes its input's rows on, a batch at a time, having first read in one trip what some scans
// above it will want for those rows. That is all there is to a batched join, or a batched subquery: they
// run their scans once for each row, and find the rows at hand.
type Prefetch struct {
	Input  Node
	Scans  []*Scan       // each with a Cache
	Deep   []Rehearsable // that read more than Scans: see dryrun.go
	Carry  []Slot
	Wanted *Expr // as in Scan
}

// Parts implements Node.
func (p *Prefetch) Parts() Parts { return Parts{Inputs: []Node{p.Input}} }

const (
	// SpanBatch is the batch for scans that may find many rows each.
	SpanBatch = 256
	// maxFetched bounds what is read ahead for them. A span that does not fit is streamed when its turn comes.
	maxFetched, maxFetchedBytes = 16384, 16 << 20
)

// Run implements Node.
func (p *Prefetch) Run(c *Context, emit func() error) error { return p.run(c, emit, nil, nil) }

// run is Run, but may ask after each batch of so many rows whether that was the last. It gives the later rows to bypass,
// as they come.
func (p *Prefetch) run(c *Context, emit func() error, isLast func(rows int) (bool, error), bypass func() error) error {
	most := BatchRows
	if p.Deep != nil || slices.ContainsFunc(p.Scans, func(s *Scan) bool { return !s.Point }) {
		most = SpanBatch
	}
	size := most
	if p.Wanted != nil {
		if v, err := p.Wanted.Eval(c); err == nil && v.Int() > 0 {
			size = int(min(v.Int(), int64(most)))
		}
	}
	var rows, keys buffer
	wanted := make([][]base.Span, len(p.Scans))
	bypasses := false
	overflowed := make([]bool, len(p.Scans))
	flush := func() error {
		defer rows.free(c)
		defer keys.free(c)
		for i, scan := range p.Scans {
			f := new(fetched)
			defer func() { c.caches[scan.Cache], c.used = nil, c.used-int64(f.bytes) }()
			if scan.gainsByBatch(c, wanted[i], overflowed[i]) {
				if err := f.read(c, scan, wanted[i]); err != nil {
					return err
				}
				overflowed[i] = len(f.rows) == maxFetched
			}
			c.caches[scan.Cache] = f
			wanted[i] = nil
		}
		if p.Deep != nil && rows.rows > 1 {
			end, err := c.dryRun(p.Deep, &rows, p.Carry)
			defer end()
			if err != nil {
				return err
			}
		}
		return rows.replay(c, p.Carry, emit)
	}
	if isLast != nil { // other workers may have had enough
		var err error
		if bypasses, err = isLast(0); err != nil {
			return err
		}
	}
	err := c.metered(p.Input).Run(c, func() (err error) {
		if bypasses {
			return bypass()
		}
		for i, scan := range p.Scans {
			if scan.isSuperseded(c) {
				continue
			}
			// An error is the scan's to report, if it comes to run for this row.
			more, err := scan.spans(c, wanted[i])
			if ownFault(err) {
				continue
			} else if err != nil {
				return err
			} else if err := keys.charge(c, spanBytes(more[len(wanted[i]):]...)); err != nil {
				return err
			}
			wanted[i] = more
		}
		if err := rows.add(c, p.Carry); err != nil || rows.rows < size && keys.bytes < maxBatchKeyBytes {
			return err
		}
		size = min(size*4, most)
		count := rows.rows
		if err = flush(); err == nil && isLast != nil {
			bypasses, err = isLast(count)
		}
		return err
	})
	if err != nil {
		return err
	}
	if isLast != nil && c.worker != nil {
		if _, err := isLast(rows.rows); err != nil { // so that the rows of a short piece count too
			return err
		}
	}
	return flush()
}

// gainsByBatch reports whether it pays to read all the rows of some spans at once. The scan does better by itself for very
// few spans, and for the first rows of long ones that are near by.
func (s *Scan) gainsByBatch(c *Context, spans []base.Span, seemLong bool) bool {
	switch {
	case s.Point:
		return true
	case s.Wanted == nil:
		return len(spans) >= 2
	}
	return len(spans) > 2 && !(seemLong && c.Session.Txn().IsVouched(spans[0]))
}

// fetched is all the rows of some spans of an index.
type fetched struct {
	spans   []base.Span
	entries []base.Key
	rows    []kv.Pair
	bytes   int
}

func (f *fetched) read(c *Context, scan *Scan, spans []base.Span) error {
	spans = union(spans)
	f.spans = spans
	forward := *scan
	forward.Reverse = false
	err := forward.read(c, kv.Query{Spans: spans}, nil, func(entry base.Key, r kv.Pair) error {
		if !scan.Point && (len(f.rows) == maxFetched || f.bytes > maxFetchedBytes) {
			f.spans = spans[:slices.IndexFunc(spans, func(s base.Span) bool { return s.End > entry })]
			return errEnough
		}
		size := len(entry) + len(r.Row) + 80
		f.entries = append(f.entries, entry)
		f.rows = append(f.rows, r)
		f.bytes = f.bytes + size
		return c.Grow(size)
	})
	if err == errEnough {
		return nil
	}
	return err
}

// lastRun is what a scan read the last time that it ran in this statement.
type lastRun struct {
	spans    []base.Span
	rows     *fetched
	tooLarge bool
}

// atHand returns the rows of the spans if they have been read ahead, and otherwise nil. A scan that comes to the
// same spans a second time, as in a subquery that no index serves, keeps their rows from then on.
func (s *Scan) atHand(c *Context, spans []base.Span) (*fetched, error) {
	if f, ok := c.caches[s.Cache].(*fetched); ok && f.coversAll(spans) {
		return f, nil
	} else if s.Point || s.Stored != 0 || s.Last == 0 || c.rehearsing() != nil {
		return nil, nil
	}
	last, ok := c.caches[s.Last].(*lastRun)
	switch {
	case !ok:
		c.caches[s.Last] = &lastRun{spans: spans}
	case last.rows != nil && last.rows.coversAll(spans):
		return last.rows, nil
	case last.tooLarge || !slices.Equal(last.spans, spans):
		last.spans = spans
	default:
		if last.rows != nil {
			c.used -= int64(last.rows.bytes)
		}
		last.rows = new(fetched)
		if err := last.rows.read(c, s, slices.Clone(spans)); err != nil || last.rows.coversAll(spans) {
			return last.rows, err
		}
		c.used = c.used - int64(last.rows.bytes)
		last.rows = nil
		last.tooLarge = true
	}
	return nil, nil
}

func (f *fetched) coversAll(spans []base.Span) bool {
	return !slices.ContainsFunc(spans, func(span base.Span) bool { return !f.covers(span) })
}

func (f *fetched) covers(span base.Span) bool {
	i, found := slices.BinarySearchFunc(f.spans, span.Start, func(s base.Span, key base.Key) int { return cmp.Compare(s.Start, key) })
	if found {
		return span.End <= f.spans[i].End
	}
	return i > 0 && span.Start < f.spans[i-1].End && span.End <= f.spans[i-1].End
}

// visit is Scan.read for spans that it covers.
func (f *fetched) visit(spans []base.Span, reverse bool, visit visitor) error {
	for k := range spans {
		if reverse {
			k = len(spans) - 1 - k
		}
		start, found := slices.BinarySearch(f.entries, spans[k].Start)
		end, _ := slices.BinarySearch(f.entries, spans[k].End)
		if spans[k].End == "" && found { // a point
			end = start + 1
		}
		for n := start; n < end; n++ {
			i := n
			if reverse {
				i = start + end - 1 - n
			}
			if err := visit(f.entries[i], f.rows[i]); err != nil {
				return err
			}
		}
	}
	return nil
}
