package sim

// This file is the plain twin of the leaseholders' read marks, and of the closed timestamps. It knows nothing of ranges
// or leases, so it also covers the splits, merges and failovers between a read and a write.

import (
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// servedReads has the latest timestamp at which any replica has read each key and each span.
type servedReads struct {
	keys  map[base.Key]base.Timestamp
	spans map[readSpan]base.Timestamp
}

type readSpan struct {
	base.Span
	only row.TableFilter
}

// Reads notes a read. It copies the keys, which may lie in a buffer that the node uses again.
func (w *witness) Reads(part rpc.Footprint, at base.Timestamp) {
	reads := &w.c.reads
	clone := func(key base.Key) base.Key { return base.Key(strings.Clone(string(key))) }
	for i := range part.Items {
		key := clone(part.Items[i].Key)
		reads.keys[key] = max(reads.keys[key], at)
	}
	for _, it := range part.SpanItems {
		span := readSpan{base.Span{Start: clone(it.Span.Start), End: clone(it.Span.End)}, it.Only}
		reads.spans[span] = max(reads.spans[span], at)
	}
}

// checkCommitIsAboveReads demands that no read so far should have seen a transaction's writes. It is called as the
// commit is first announced, before which none can have seen them.
func (c *cluster) checkCommitIsAboveReads(txn base.TxnID, at base.Timestamp) {
	if c.forced {
		return
	}
	for _, p := range c.prepares[txn] {
		for _, key := range p.writes {
			latest := c.reads.keys[key]
			for span, readAt := range c.reads.spans {
				if readAt > latest && readAt >= at && span.Contains(key) && span.only.Holds(key) {
					latest = readAt
				}
			}
			if latest >= at {
				c.fail("%v writes %q %v below a read that has been served", txn, key, latest.Sub(at))
			}
		}
	}
}
