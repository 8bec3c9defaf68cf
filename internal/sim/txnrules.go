package sim

// This file checks the rules of transactions and of leases, each at the moment that it applies.

import (
	"bytes"
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/observe"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// prepare is an entry with a transaction's record, which some disk has synced.
type prepare struct {
	in      base.RangeID
	entry   raftlog.Position
	bounds  base.Span
	writes  []base.Key
	allKeys rpc.Packed // of the whole transaction, or empty
}

// commandIn returns an entry's command if it is of a kind.
func commandIn(e *raftpb.Entry, kind state.Kind) (command state.Command, ok bool) {
	data := consensus.CommandIn(e)
	if len(data) == 0 || state.Kind(data[0]) != kind {
		return command, false
	}
	assert.NoError(codec.Decode(data, &command), "decoding an entry")
	return command, true
}

func (c *cluster) notePrepare(id base.RangeID, e *raftpb.Entry) {
	g := c.group(id)
	entry := raftlog.Position{Term: e.Term, Index: e.Index}
	if g.decoded.includes(entry) {
		return
	}
	g.decoded.add(entry)
	command, ok := commandIn(e, state.Prepare)
	if !ok {
		return
	}
	record := command.Prepared
	p := prepare{in: id, entry: entry, bounds: record.Bounds(), allKeys: bytes.Clone(record.AllKeys)}
	for i := range record.Items {
		if it := &record.Items[i]; it.Writes() {
			p.writes = append(p.writes, it.Key)
		}
	}
	for block := range record.Blocks {
		for key := range block.Rows.All() {
			p.writes = append(p.writes, key)
		}
	}
	c.prepares[record.Txn] = append(c.prepares[record.Txn], p)
}

// checkCommitIsDurable demands that each participant has a transaction's record on the synced disks of a majority. It
// is called as the commit is first announced, which is before its client hears of it.
func (c *cluster) checkCommitIsDurable(txn base.TxnID) {
	if c.forced {
		return
	}
	var durable []base.Span
	var allKeys rpc.Packed
	for _, p := range c.prepares[txn] {
		g := c.groups[p.in]
		replaced := p.entry.Index < uint64(len(g.applied))
		if g.isCommitted(p.entry) || !replaced && c.majorityHasSynced(g.members, p.entry) {
			durable = append(durable, p.bounds)
		}
		if len(p.allKeys) > 0 {
			allKeys = p.allKeys
		}
	}
	whole, err := allKeys.Unpack()
	if err != nil {
		c.fail("%v commits, but no disk has synced its first record", txn)
	}
	needed := whole.Spans()
	for i := range whole.Items {
		needed = append(needed, base.Point(whole.Items[i].Key))
	}
	slices.SortFunc(durable, func(a, b base.Span) int { return cmp.Compare(a.Start, b.Start) })
	for _, span := range needed {
		for _, d := range durable {
			if d.Contains(span.Start) {
				span.Start = d.End
			}
		}
		if !span.Empty() {
			c.fail("%v commits, but no majority has synced its record for %q", txn, span.Start)
		}
	}
}

// checkOutcome demands that a transaction has the same outcome in every replica of every range, for as long as that
// remembers it.
func (w *witness) checkOutcome(e *raftpb.Entry, after *state.State) {
	command, ok := commandIn(e, state.Resolve)
	if !ok {
		return
	}
	c := w.c
	txn := command.Txn
	own := after.Outcomes.Get(txn)
	if own == 0 && txn.Time <= after.OutcomeGCThreshold {
		return // it may have forgotten a commit, and been asked again
	}
	first, known := c.decided[txn]
	if !known {
		first, known = c.outcomes[txn]
	}
	if known && own != first {
		c.fail("%v has the outcome %d, but %v takes it for %d in r%d", txn, first, w.n, own, after.Descriptor.ID)
	}
	c.decided[txn] = own
}

// newestChecked is how many of a stored state's commits have their rows looked up. The newest would be missed first.
const newestChecked = 6

// checkStoredState demands that a range's state is not ahead of its rows. It is called after each batch, since a
// crash may keep the batches up to any one.
func (w *witness) checkStoredState(stored *state.State) {
	c := w.c
	if c.forced || c.damaged {
		return
	}
	// Nothing above this has been collected anywhere. A node that has just woken may be far ahead of the last look.
	past := c.past.Add(2 * lookEvery)
	for _, n := range c.nodes {
		if n.Core != nil {
			past = max(past, n.Clock().Past())
		}
	}
	kept := past.Add(-c.retention)
	var commits []base.Version
	for txn, at := range stored.Outcomes.All() {
		if at > max(kept, 0) {
			commits = append(commits, base.Version{Time: at, Txn: txn})
		}
	}
	slices.SortFunc(commits, func(a, b base.Version) int { return cmp.Compare(b.Time, a.Time) })
	reader := w.n.rows.NewReader()
	defer reader.Close()
	for _, commit := range commits[:min(len(commits), newestChecked)] {
		for _, p := range c.prepares[commit.Txn] {
			for _, key := range p.writes[:min(len(p.writes), newestChecked)] {
				if !stored.Descriptor.Span.Contains(key) || stored.Dropped.Span.Contains(key) {
					continue
				}
				_, found, err := reader.Get(key, commit.Time)
				assert.NoError(err, "reading a row")
				if found.Time != commit.Time {
					c.fail("%v stores the state of r%d at index %d before the row %q of %v", w.n, stored.Descriptor.ID, stored.Applied, key, commit.Txn)
				}
			}
		}
	}
}

// tenure is a lease, for as long as its range has the same keys.
type tenure struct {
	*directory.Descriptor
	node   base.NodeID
	term   uint64
	above  base.Timestamp // it writes only above this
	served base.Timestamp // the highest timestamp at which it has read or prepared
	next   *tenure        // of the later leases of any of its keys, that which begins lowest; or nil
}

// Leases demands that a lease begins above all that earlier leases of its keys have served.
func (w *witness) Leases(r observe.Replica, above base.Timestamp) {
	c := w.c
	if c.forced {
		return
	}
	_, t := c.termOf(r)
	t.tenure = &tenure{Descriptor: r.Range, node: w.n.ID, term: r.Term, above: above}
	for _, other := range c.tenures {
		if other.Span.Start < r.Range.Span.End && r.Range.Span.Start < other.Span.End {
			c.orderTenures(other, t.tenure)
			c.orderTenures(t.tenure, other)
		}
	}
	c.tenures = append(c.tenures, t.tenure)
}

func (c *cluster) orderTenures(old, later *tenure) {
	older := old.ID == later.ID && old.term < later.term || old.ID != later.ID && old.Generation < later.Generation
	if older && (old.next == nil || later.above < old.next.above) {
		old.next = later
		c.checkTenure(old)
	}
}

// Serves demands that a lease serves nothing where a later lease of its keys may write.
func (w *witness) Serves(r observe.Replica, at base.Timestamp) {
	if _, t := w.c.termOf(r); !w.c.forced {
		t.tenure.served = max(t.tenure.served, at)
		w.c.checkTenure(t.tenure)
	}
}

func (c *cluster) checkTenure(old *tenure) {
	if next := old.next; next != nil && old.served > next.above {
		c.fail("n%d's lease of r%d in term %d has served %v into n%d's, of r%d in term %d",
			old.node, old.ID, old.term, old.served.Sub(next.above), next.node, next.ID, next.term)
	}
}
