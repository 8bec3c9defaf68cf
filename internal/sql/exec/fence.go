package exec

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// A statement that changes the rows of a long scan would lock them a batch at a time, start again for each that has changed
// meanwhile, and still lose if a row changes that it has only passed by. So it fences all that it scans: see kv.BatchJobs.

// Fencing is what a session makes of such a scan.
type Fencing uint8

// The answers.
const (
	NoFence       Fencing = iota
	FenceAndLocks         // its later statements, or the values that it draws, may rely on the rows' own locks
	FenceOnly
)

// scanFence is one run of a scan that may come to need a fence.
type scanFence struct {
	scan  *Scan // nil once it will not ask again
	spans []base.Span
	rows  int
}

func (s *Scan) newFence(c *Context, spans []base.Span) scanFence {
	const mostSpans = 16
	p := c.plan
	if p == nil || p.Hides || s.Key == 0 || !slices.Contains(p.Changes, s.Table) || len(spans) > mostSpans {
		return scanFence{}
	} else if p.SkipsLocked { // the queue's other workers would skip every job
		return scanFence{}
	} else if s.Index != s.Table.Primary || s.Wanted != nil || s.Stored != 0 || !s.hasFixedKeys() {
		return scanFence{}
	}
	return scanFence{scan: s, spans: spans}
}

// consider takes the fence if the session wants that, now that the scan has looked at so many more rows.
func (f *scanFence) consider(c *Context, rows int) error {
	s := f.scan
	if s == nil {
		return nil
	}
	f.rows += rows
	fencing := c.Session.Fencing(s.Table, f.rows)
	if fencing == NoFence {
		return nil
	}
	f.scan = nil
	var sets []kv.KeySet
	for _, span := range f.spans {
		sets = append(sets, kv.KeySet{Span: span, Only: s.Index.TableFilter()})
	}
	isUp, err := c.Session.Txn().Fence(c.ctx(), sets)
	if isUp && fencing == FenceOnly {
		c.fenced = append(c.fenced, sets...)
	}
	return err
}

// isFenced reports whether a row that the statement has read needs no lock of its own.
func (c *Context) isFenced(key base.Key) bool {
	return slices.ContainsFunc(c.fenced, func(set kv.KeySet) bool { return set.Span.Contains(key) && set.Only.Holds(key) })
}
