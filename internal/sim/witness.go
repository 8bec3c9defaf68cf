package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
)

// rules is what a run knows for the rules that it checks at the moment that they apply. It learns in four ways, none of
// which depends on how a node runs the protocol:
//
//	the log's disk       which records are synced      \
//	mvcc.Watcher         each batch of rows             |  witness, one for each run of a node
//	observe.Observer     votes, commits and leases     /
//	the network          the gateways' outcomes
//
// Looking draws no random number and takes no time, so it never changes a run.
type rules struct {
	witnesses map[base.NodeID][]*witness // oldest first
	groups    map[base.RangeID]*group
	prepares  map[base.TxnID][]prepare
	reads     servedReads
	decided   map[base.TxnID]base.Timestamp // the first outcome that any replica has applied
	tenures   []*tenure
	retention time.Duration // the shortest that any run of a node has had

	// forced is set when an operator has ranges go on without a majority. From then on, only those rules hold
	// which concern one node and its own disk.
	forced bool
}

func newRules() rules {
	return rules{
		witnesses: map[base.NodeID][]*witness{}, groups: map[base.RangeID]*group{},
		prepares: map[base.TxnID][]prepare{}, decided: map[base.TxnID]base.Timestamp{},
		reads: servedReads{keys: map[base.Key]base.Timestamp{}, spans: map[readSpan]base.Timestamp{}},
	}
}

// witness watches one run of a node. It is the run's observe.Observer and its mvcc.Watcher.
type witness struct {
	c              *cluster
	n              *node
	synced         map[base.RangeID]*syncedLog
	unflushed      unflushed
	committedBytes int  // of all its batches
	isOpen         bool // until then the log syncs records of an earlier run again
	// The applied index of each range's state, as stored since the last flush, and as flushed.
	stored, flushed map[base.RangeID]uint64
}

// syncedLog is what a disk has synced of one range's log. An entry counts even after a later leader has replaced it,
// since its acknowledgement may still be on its way.
type syncedLog struct {
	state     raftlog.State
	compacted raftlog.Position
	reach     reach
}

// reach has the highest index of each term's entries.
type reach []raftlog.Position

func (r reach) includes(p raftlog.Position) bool {
	for _, last := range slices.Backward(r) {
		if last.Term == p.Term {
			return last.Index >= p.Index
		}
	}
	return false
}

func (r *reach) add(p raftlog.Position) {
	for i, last := range slices.Backward(*r) {
		if last.Term == p.Term {
			(*r)[i].Index = max(last.Index, p.Index)
			return
		}
	}
	*r = append(*r, p)
}

// reachOf returns a log's terms in order, with that of the entry before its first.
func reachOf(log *raftlog.Group) (r reach) {
	for index := log.FirstIndex() - 1; index <= log.LastIndex(); index++ {
		term, _ := log.Term(index) // which is in the log
		r.add(raftlog.Position{Term: term, Index: index})
	}
	return r
}

func (c *cluster) newWitness(n *node) *witness {
	w := &witness{c: c, n: n, synced: map[base.RangeID]*syncedLog{}}
	w.stored = map[base.RangeID]uint64{}
	w.flushed = map[base.RangeID]uint64{}
	c.retention = min(cmp.Or(c.retention, c.limits.Retention), c.limits.Retention)
	c.witnesses[n.ID] = append(c.witnesses[n.ID], w)
	return w
}

// opened starts from a log and rows that have just been recovered, all of which are durable.
func (w *witness) opened(log *raftlog.Log, rows *mvcc.Store) {
	assert.NoError(rows.Meta(func(name string, value []byte) {
		if stored := stateIn(name, value); stored != nil {
			w.flushed[stored.Descriptor.ID] = stored.Applied
		}
	}), "reading the states")
	w.isOpen = true
	for _, id := range log.Groups() {
		g := log.Group(id)
		r := reachOf(g)
		w.synced[id] = &syncedLog{state: g.State(), compacted: raftlog.Position{Term: r[0].Term, Index: g.FirstIndex() - 1}, reach: r}
	}
	if runs := w.c.witnesses[w.n.ID]; len(runs) > 1 {
		w.noteForgottenTerms(runs[len(runs)-2])
	}
}

func (w *witness) syncedLog(id base.RangeID) *syncedLog {
	log := w.synced[id]
	if log == nil {
		log = new(syncedLog)
		w.synced[id] = log
	}
	return log
}

func (w *witness) onSynced(change raftlog.Change) {
	log := w.syncedLog(change.Group)
	if change.State != nil {
		log.state = *change.State
	}
	if change.Compacted.Index > log.compacted.Index {
		log.compacted = change.Compacted
	}
	if flushed := w.flushed[change.Group]; w.isOpen && change.CutTo > max(flushed, state.FirstIndex) {
		w.c.fail("%v has cut the log of r%d to index %d, and flushed its rows only to %d", w.n, change.Group, change.CutTo, flushed)
	}
	for i := range change.Entries {
		e := &change.Entries[i]
		log.reach.add(raftlog.Position{Term: e.Term, Index: e.Index})
		w.c.notePrepare(change.Group, e)
	}
}

func (w *witness) hasSynced(id base.RangeID, entry raftlog.Position) bool {
	log := w.synced[id]
	return log != nil && (entry.Index <= log.compacted.Index || log.reach.includes(entry))
}

// majorityHasSynced counts the disks that a fault has since taken away too. Making up for those is recovery's job.
func (c *cluster) majorityHasSynced(d *directory.Descriptor, entry raftlog.Position) bool {
	return d.HasMajority(func(id directory.ReplicaID) bool {
		for _, w := range slices.Backward(c.witnesses[id.Node()]) {
			if w.hasSynced(d.ID, entry) {
				return true
			}
		}
		return false
	})
}

func (w *witness) Committed(batch mvcc.Written) {
	w.unflushed.add(batch)
	w.committedBytes += batch.Size()
	batch.Meta(func(name string, value []byte) {
		if stored := stateIn(name, bytes.Clone(value)); stored != nil {
			w.stored[stored.Descriptor.ID] = stored.Applied
			w.checkStoredState(stored)
		}
	})
}

func (w *witness) Flushed() {
	w.unflushed = unflushed{}
	for id, applied := range w.stored {
		w.flushed[id] = max(w.flushed[id], applied)
	}
	clear(w.stored)
}

// stateIn returns the range's state that a piece of metadata holds, or nil.
func stateIn(name string, value []byte) *state.State {
	stored := new(state.State)
	if codec.Decode(value, (*state.Saved)(stored)) != nil || stored.Descriptor == nil || name != storage.StateName(stored.Descriptor.ID) {
		return nil
	}
	return stored
}
