package storage

import (
	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/probe"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/row"
)

// Rows is a shard's way to storage. Its writes gather in two batches.
//
// The leaders' rows are committed at the end of the turn, or before the next read. The followers' rows are four fifths
// of all and are seldom read, so they wait until there are many: a row then costs the memtable less than half as much
// (journal/cost-of-a-transfer.md). Whatever reads a follower's rows calls Commit first, and so does a new leader.
type Rows struct {
	Led    *mvcc.Batch // the row versions that leaders have applied
	Batch  *mvcc.Batch // all other writes. After a Clear it must be committed at once, or Led could overtake it
	Reader *mvcc.Reader

	store   *Store
	encoder codec.Coder // for states
}

// NewRows returns a way to the store for one shard, which must close its Reader.
func (st *Store) NewRows() Rows {
	rows := st.cfg.Rows
	return Rows{Led: rows.NewBatch(), Batch: rows.NewBatch(), Reader: rows.NewReader(), store: st}
}

const (
	// fullBatchBytes is about a thousand narrow rows, which take 2 ms to commit. A larger batch saves no more.
	fullBatchBytes = 64 << 10
	// maxBatchBytes is when the batches are written although the turn goes on. A follower that catches up may apply any
	// number of large entries in one turn, and a checkpoint may save two dozen large states.
	maxBatchBytes = 64 << 20
)

// Commit makes all writes visible, also those that another shard has committed for a range that has since split. The
// leaders' rows go first, so that no range's state is ahead of its rows.
func (r *Rows) Commit() {
	r.commitLed()
	r.commitBatch(r.Batch)
	r.Reader.Refresh()
}

func (r *Rows) commitLed() { r.commitBatch(r.Led) }

func (r *Rows) commitBatch(batch *mvcc.Batch) {
	if !batch.Empty() {
		assert.NoError(batch.Commit(), "writing rows")
		r.Reader.Refresh()
	}
}

// CommitIfLarge bounds the memory that the batches take within one turn.
func (r *Rows) CommitIfLarge() {
	if r.Led.Len()+r.Batch.Len() > maxBatchBytes {
		r.Commit()
	}
}

// EndTurn commits what should not wait for a later turn.
func (r *Rows) EndTurn() {
	r.commitLed()
	if r.Batch.Len() >= fullBatchBytes {
		probe.Hit("the followers' batch of rows is full")
		r.Commit()
	}
	r.Reader.Refresh()
}

// Get, with Before, Scan and ChangedAfter, implements locks.Stored.
func (r *Rows) Get(key base.Key, at base.Timestamp) ([]byte, base.Version) {
	r.commitLed()
	row, v, err := r.Reader.Get(key, at)
	assert.NoError(err, "reading a row")
	return row, v
}

func (r *Rows) Before(key base.Key, v base.Version) []byte {
	r.commitLed()
	row, err := r.Reader.Before(key, v)
	assert.NoError(err, "reading a row")
	return row
}

func (r *Rows) Scan(span base.Span, only row.TableFilter, at base.Timestamp, reverse bool, fn locks.Visitor) {
	r.commitLed()
	if only.Prefix != 0 && !reverse {
		assert.NoError(r.Reader.WalkOnly(span, at, only, fn), "reading rows")
		return
	}
	assert.NoError(r.Reader.Walk(span, at, reverse, fn), "reading rows")
}

func (r *Rows) ChangedAfter(spans []base.Span, only row.TableFilter, t base.Timestamp) bool {
	r.commitLed()
	changed, err := r.Reader.ChangedAfter(spans, only.Holds, t)
	assert.NoError(err, "reading rows")
	return changed
}

// ClearFrom drops the rows that a range holds from a key on, but for leftovers, and lets other ranges have those keys.
func (r *Rows) ClearFrom(id base.RangeID, from base.Key) {
	r.Commit()
	r.store.Spans.release(id, from, func(span base.Span) {
		r.Batch.Clear(span)
		r.Commit()
	})
}

// ClearUnowned drops the rows and the leftovers of some keys that one of the shard's ranges holds, but has yet to own.
func (r *Rows) ClearUnowned(span base.Span) {
	r.Commit()
	r.Batch.Clear(span)
	r.store.Spans.CutLeftovers(span, r)
	r.Commit()
}

// ImportMerged writes a merge's rows in some or all of its span, in place of any that are there. The caller holds those
// keys.
func (r *Rows) ImportMerged(b *state.MergePayload, span base.Span) {
	rows := b.Rows
	if span != b.Descriptor.Span {
		var err error
		rows, err = mvcc.CutChunk(rows, b.Descriptor.Span, span)
		assert.NoError(err, "cutting a merge's rows")
	}
	r.Commit()
	r.store.GC.RaiseThreshold(b.GCThreshold)
	r.store.Spans.Thaw(span, r)
	assert.NoError(r.store.cfg.Rows.ImportReplacing(rows, span, b.GCThreshold, span.Start), "merging rows")
	r.Reader.Refresh()
}

// Size returns about how many bytes a span takes in the files.
func (r *Rows) Size(span base.Span) int64 {
	bytes, err := r.store.cfg.Rows.Size(span)
	assert.NoError(err, "measuring a range")
	return bytes
}

// Save puts a range's state in the batch. It must follow the rows that it has applied.
func (r *Rows) Save(s *state.State) { save(r.Batch, &r.encoder, s) }

// DeleteState puts the removal of a range's saved state in the batch.
func (r *Rows) DeleteState(id base.RangeID) {
	r.Batch.DeleteMeta(StateName(id))
	r.DeleteYoung(id)
}

// DeleteYoung does the same for only its list of young ranges.
func (r *Rows) DeleteYoung(id base.RangeID) { r.Batch.DeleteMeta(youngName(id)) }
