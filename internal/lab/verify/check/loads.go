package check

import (
	"maps"

	"regionfast/internal/lab/verify/record"
)

// checkLoads demands that each batch shows whole or not at all, and always once it is known to have committed.
func (c *checker) checkLoads() {
	byTable := map[string]map[record.ID]record.Batch{}
	known := map[record.ID]record.Time{}
	for _, b := range c.Batches {
		if byTable[b.Table] == nil {
			byTable[b.Table] = map[record.ID]record.Batch{}
		}
		byTable[b.Table][b.ID] = b
		if b.Outcome == record.Committed {
			known[b.ID] = b.End
		}
	}
	for _, t := range c.Tallies {
		for id := range t.Rows {
			if at, ok := known[id]; !ok || t.End < at {
				known[id] = t.End
			}
		}
	}
	for _, t := range c.Tallies {
		c.checkTally(t, byTable[t.Table], known)
	}
	if len(c.Batches) > 0 {
		c.report.tested(Durable, len(known), "%d of %d loads committed, and their tables were counted %d times",
			len(known), len(c.Batches), len(c.Tallies))
	}
}

func (c *checker) checkTally(t record.Tally, batches map[record.ID]record.Batch, known map[record.ID]record.Time) {
	if !maps.Equal(t.Rows, t.Entries) {
		c.violateWith(Serializable, "an index differs from its loaded table", t.End, t)
	}
	for id, rows := range t.Rows {
		switch b, sent := batches[id]; {
		case !sent || b.Start > t.End:
			c.violateWith(Serializable, "rows that nobody had loaded", t.End, t)
		case b.Outcome != record.Committed && b.Outcome != record.Unknown:
			c.violateWith(Serializable, "a load that failed has rows", t.End, t, b)
		case rows != b.Rows:
			c.violateWith(Serializable, "a part of a load", t.End, t, b)
		}
	}
	for id, b := range batches {
		switch at, ok := known[id]; {
		case !ok || at >= t.Start || t.Rows[id] > 0:
		case t.Final:
			c.violateWith(Durable, "lost load", t.End, t, b)
		default:
			c.violateWith(Serializable, "a read missed a load", t.End, t, b)
		}
	}
}
