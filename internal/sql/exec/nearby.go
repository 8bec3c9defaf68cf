package exec

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// A statement can pay one trip to have all its later reads stay in this region: see kv.BulkReads. In a table that is being
// written that trip also waits for a commit, and it may go to ranges that are never read. So a statement takes it only once
// it is known to be long.

const (
	// vouchAfter is about the most that the trip costs. A statement that has waited so long for its reads takes it.
	vouchAfter = 250 * time.Millisecond
	// manyRows is the size of a read that shows a statement to be long.
	manyRows = 1024
	// manyPartitions is how many a statement must read for the trip to be taken at once.
	manyPartitions = 2
	// The first trip covers firstVouched ranges of each index. Each later one covers four times as many, up to mostVouched.
	firstVouched, mostVouched = 128, 8192
)

// vouching is what a statement's reads have cost so far.
type vouching struct {
	begun    bool
	hasTried bool          // to get those that need no wait
	trips    int           // that it has taken for vouchers
	waited   time.Duration // since the last of those
}

// timedRead makes one of a scan's reads, which is of about so many rows.
func (c *Context) timedRead(s *Scan, rows int, read func(kv.FullTxn) error) error {
	if s.Lock || s.Stored != 0 || c.plan == nil {
		return read(s.txn(c))
	}
	var err error
	switch v := &c.vouching; {
	case v.waited >= vouchAfter<<min(v.trips, 4):
		err = c.vouchForPlan(kv.Wait)
	case v.trips == 0 && !v.hasTried && (rows >= manyRows || c.wasLong):
		err = c.vouchForPlan(kv.NoWait) // the ranges that are being written may never be read
	case !v.begun && s.IsPartition:
		v.begun = true
		err = c.vouchForPartitions()
	}
	if err != nil {
		return err
	}
	began := time.Now()
	err = read(s.txn(c))
	c.vouching.waited += time.Since(began)
	return err
}

// lookUp makes a scan's Gets or Locks.
func (s *Scan) lookUp(c *Context, ops []kv.Op) error {
	if c.worker != nil {
		return c.worker.lookUp(s, ops)
	}
	err := c.timedRead(s, len(ops), func(txn kv.FullTxn) error { return c.doIn(txn, ops) })
	if err != nil || !s.ForClause {
		return err
	}
	return c.keepLocks(ops, s.LocksKeys, s.Table)
}

// vouchForPlan covers all that the statement may read.
func (c *Context) vouchForPlan(policy kv.WaitPolicy) error {
	var spans []base.Span
	for _, s := range c.plan.Sources {
		spans = s.appendReach(c, spans)
	}
	ranges := min(firstVouched<<(2*min(c.vouching.trips, 3)), mostVouched)
	c.wasLong = false
	c.vouching = vouching{begun: true, hasTried: true, trips: c.vouching.trips}
	if policy == kv.Wait {
		c.vouching.trips++
	}
	return c.Session.Txn().Vouch(c.ctx(), union(spans), ranges, policy)
}

// vouchForPartitions has many partitions share one trip. Those that are being written are left to make their own.
func (c *Context) vouchForPartitions() error {
	var spans []base.Span
	partitions := 0
	for _, s := range c.plan.Sources {
		if !s.IsPartition {
			continue
		}
		before := len(spans)
		spans = s.appendReach(c, spans)
		partitions += min(len(spans)-before, 1)
	}
	if partitions < manyPartitions {
		return nil
	}
	const rangesOfEach = 4
	return c.Session.Txn().Vouch(c.ctx(), union(spans), rangesOfEach, kv.NoWait)
}

// appendReach appends spans that hold all that the scan may read at the snapshot, in any of its runs.
func (s *Scan) appendReach(c *Context, spans []base.Span) []base.Span {
	if s.Lock || s.Index == nil {
		return spans
	}
	reach := s.Index.Span()
	if s.hasFixedKeys() && !slices.ContainsFunc(s.Prunings, func(p Pruning) bool { return !p.Keys.hasFixedKeys() }) {
		own, err := s.spans(c, nil)
		if err != nil || len(own) == 0 { // the error is the scan's to report
			return spans
		}
		last := own[len(own)-1]
		reach = base.Span{Start: own[0].Start, End: max(last.End, last.Start.Next())}
	}
	if s.Search != nil {
		for _, index := range s.Table.Indexes {
			spans = append(spans, index.Span())
		}
	}
	if s.Index != s.Table.Primary {
		spans = append(spans, s.Table.Primary.Span())
	}
	return append(spans, reach)
}

// hasFixedKeys reports whether the scan's spans can be worked out at any time, with no effect.
func (s *Scan) hasFixedKeys() bool {
	hasList := func(r KeyRange) bool { return slices.ContainsFunc(r.Equal, func(t KeyTerm) bool { return t.Many }) }
	varies := func(e *Expr) bool { return e.Contains((*Expr).varies) }
	return !slices.ContainsFunc(s.Ranges, hasList) && !slices.ContainsFunc(s.KeyExprs(), varies)
}
