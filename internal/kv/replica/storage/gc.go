package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/state"
)

// The store's merges drop the old versions of a range that keeps being written, at no cost. They leave deletions, and
// may never come to a range that has gone quiet. Those two need a pass.
//
// A pass that collects a range's old versions costs in proportion to the range, so a range must earn it. Its writes
// earn it credit, in bytes, and it is collected once that covers its size. The cost for each write then stays the same
// however large the data grows. journal/growing-data.md has the measurements.
const (
	// creditPerByte is for each byte written, so a range is collected once about a quarter of it has been rewritten.
	creditPerByte = 4
	// creditPerOverwrite stands for the row that a deletion or a shorter row has replaced. That row may be far larger,
	// so unspent credit also doubles in each retention period.
	creditPerOverwrite = 256
	maxCredit          = 1 << 50
	// A pass is for at least leastOverwrites, or else for a range of leastBytes, where a few rows may be most of it.
	leastOverwrites, leastBytes = 32, 1 << 20
)

// Collector deletes the versions that no read may need any more, on a task of its own. It is safe for concurrent use.
type Collector struct {
	cfg *config.Config

	mu      sync.Mutex
	garbage []garbage

	// threshold is the timestamp below which versions may have been collected.
	threshold   atomic.Int64
	thresholdMu sync.Mutex // orders the raises of threshold with their writes to the disk
	// keepFrom, unless it is zero, is the timestamp from which no version may be collected, however old it gets.
	keepFrom atomic.Int64
	// retention may lengthen Limits.Retention, but never shorten it.
	retention atomic.Int64
}

// Threshold returns the timestamp below which versions may have been collected.
func (c *Collector) Threshold() base.Timestamp { return base.Timestamp(c.threshold.Load()) }

// Retain keeps old versions for at least so long.
func (c *Collector) Retain(retention time.Duration) { c.retention.Store(int64(retention)) }

// KeepFrom stops the collection of the versions that a read at or above a timestamp would need.
func (c *Collector) KeepFrom(t base.Timestamp) { c.keepFrom.Store(int64(max(t, 1))) }

// GarbageNotes is what a replica has told the collector. It must not be copied once it has a note.
type GarbageNotes struct {
	owner NoteOwner

	overwritten, written int64          // the state's counts at the last note
	lastDeletion         base.Timestamp // likewise
	notedAt              time.Duration  // or zero

	waiting atomic.Int32 // notes that the collector has yet to take
	credit  gcCredit     // only the collector looks inside
}

// NoteOwner is the replica that some notes are from.
type NoteOwner interface {
	// LastNoteTaken is called on the collector's task. Unless the range was collected, it needs another note.
	LastNoteTaken(collected bool)
}

// gcCredit is what a range has earned since it was last collected.
type gcCredit struct {
	bytes      int64
	overwrites int64
	size       int64         // of the range when that was last too large, which spares measuring it again
	doubledAt  time.Duration // or when the credit began
	sweeps     int64         // the store's count at the last note
	deletions  bool
}

// earn adds credit, and reports whether it may now be enough.
func (c *gcCredit) earn(bytes int64, now, retention time.Duration) bool {
	if c.bytes == 0 || now-c.doubledAt >= retention {
		c.bytes = min(2*c.bytes, maxCredit)
		c.doubledAt = now
	}
	c.bytes += bytes
	return c.bytes > c.size
}

// garbage is a note that a range will have versions to collect, once they are old enough.
type garbage struct {
	of                 *GarbageNotes
	span               *base.Span
	earned, overwrites int64 // since the last note
	deletions          bool
	noted              time.Duration
}

// Wants reports whether a replica has new overwrites to tell of. A steady writer has several notes on their way, so
// that garbage goes soon after it is old enough.
func (c *Collector) Wants(n *GarbageNotes, s *state.State, now time.Duration) bool {
	recent := n.notedAt != 0 && now-n.notedAt < c.cfg.Limits.Retention/5
	return s.Overwritten > n.overwritten && !recent
}

// Note tells the collector of a replica's writes since its last note.
func (c *Collector) Note(n *GarbageNotes, s *state.State, now time.Duration, owner NoteOwner) {
	if n.owner == nil {
		n.owner = owner
	}
	g := garbage{of: n, span: &s.Descriptor.Span, deletions: s.LastDeletion != n.lastDeletion, noted: now}
	g.overwrites = s.Overwritten - n.overwritten
	g.earned = creditPerByte*(s.Written-n.written) + creditPerOverwrite*g.overwrites
	n.overwritten = s.Overwritten
	n.written = s.Written
	n.lastDeletion = s.LastDeletion
	n.notedAt = now
	n.waiting.Add(1)

	c.mu.Lock()
	defer c.mu.Unlock()
	c.garbage = append(c.garbage, g)
}

// gcThresholdName is the threshold's name among the store's metadata. The others there have eight bytes.
const gcThresholdName = "gc threshold"

// RaiseThreshold is called before versions below a timestamp are removed. A crash leaves a prefix of the store's
// batches, so the threshold that a restart finds is never lower than the rows need.
func (c *Collector) RaiseThreshold(to base.Timestamp) {
	c.thresholdMu.Lock()
	defer c.thresholdMu.Unlock()
	if int64(to) <= c.threshold.Load() {
		return
	}
	batch := c.cfg.Rows.NewBatch()
	batch.SetMeta(gcThresholdName, binary.BigEndian.AppendUint64(nil, uint64(to)))
	assert.NoError(batch.Commit(), "writing the GC threshold")
	c.threshold.Store(int64(to))
	c.cfg.Rows.Expire(to)
}

// Run deletes old versions. Each replica does so for itself, as no read can tell.
func (c *Collector) Run(ctx context.Context) {
	h := c.cfg.Host
	for ctx.Err() == nil {
		now, ok := c.cfg.Clock.Now()
		c.mu.Lock()
		retention := max(c.cfg.Limits.Retention, time.Duration(c.retention.Load()))
		if keepFrom := base.Timestamp(c.keepFrom.Load()); keepFrom != 0 {
			retention = max(retention, now.Earliest.Sub(keepFrom))
		}
		if !ok || len(c.garbage) == 0 || c.garbage[0].noted+retention+retention/16 > h.Now() {
			c.mu.Unlock()
			host.Sleep(ctx, h, time.Second)
			continue
		}
		g := c.garbage[0]
		c.garbage = c.garbage[1:]
		c.mu.Unlock()

		c.take(ctx, g, retention, now.Earliest.Add(-retention))
	}
}

// raisesPerRetention is how often the threshold is raised for the store's merges.
const raisesPerRetention = 64

// take deals with a note whose garbage is old enough.
func (c *Collector) take(ctx context.Context, g garbage, retention time.Duration, threshold base.Timestamp) {
	credit := &g.of.credit
	credit.overwrites += g.overwrites
	credit.deletions = credit.deletions || g.deletions
	last := g.of.waiting.Add(-1) == 0
	if !last && !credit.deletions {
		if sweeps := c.cfg.Rows.Sweeps(); sweeps != credit.sweeps {
			credit.sweeps = sweeps
			credit.bytes = 0
		}
		credit.bytes += g.earned
		credit.doubledAt = c.cfg.Host.Now()
		matters := credit.overwrites >= leastOverwrites || credit.bytes >= leastBytes
		if matters && threshold > c.Threshold().Add(retention/raisesPerRetention) {
			c.RaiseThreshold(threshold)
		}
		return
	}
	collected := credit.earn(g.earned, c.cfg.Host.Now(), retention) && c.collectIfPaid(ctx, *g.span, credit, threshold)
	if last {
		g.of.owner.LastNoteTaken(collected)
	}
}

// collectIfPaid collects a range if its credit covers its size. It reports whether it did, or found too little to
// collect.
func (c *Collector) collectIfPaid(ctx context.Context, span base.Span, credit *gcCredit, threshold base.Timestamp) bool {
	h := c.cfg.Host
	size, err := c.cfg.Rows.Size(span)
	assert.NoError(err, "measuring a range")
	if credit.overwrites < leastOverwrites && size < leastBytes {
		return true
	}
	c.RaiseThreshold(threshold)
	if size >= credit.bytes {
		credit.size = size
		return false
	}
	uncompacted := span.Start
	for rest := span; !rest.Empty() && ctx.Err() == nil; {
		start := h.Now()
		keys := 10_000
		if c.cfg.Room.Short() {
			keys = 1000
		}
		rest, err = c.cfg.Rows.Collect(rest, threshold, keys)
		if errors.Is(err, mvcc.ErrNoRoom) {
			// The removals so far give room back once they are merged. If there are none, the range keeps its credit.
			done := base.Span{Start: uncompacted, End: rest.Start}
			if done.Empty() || !c.compact(ctx, done) {
				return false
			}
			uncompacted = rest.Start
			host.Sleep(ctx, h, time.Second) // until the disk has been measured again
			continue
		}
		assert.NoError(err, "collecting old versions")
		took := h.Now() - start
		c.cfg.Scheduler.Pay(ctx, priority.Line{Kind: priority.Collection}, took)
		host.Sleep(ctx, h, took) // at most half a core
	}
	*credit = gcCredit{}
	if size > state.MergeableBytes {
		c.compactIfEmptied(ctx, span)
	}
	return true
}

// compactIfEmptied lets a range merge whose rows have been deleted and collected. Its files stay as large as they
// were until they are compacted, which among cold ranges may be never.
func (c *Collector) compactIfEmptied(ctx context.Context, span base.Span) {
	export := c.cfg.Rows.Export(span)
	_, all, err := export.Next(state.MaxMergePayload)
	export.Close()
	if err == nil && all {
		c.compact(ctx, span)
	}
}

// compact reports whether it has. If not, the store's own merges come to the span in time.
func (c *Collector) compact(ctx context.Context, span base.Span) bool {
	err := c.cfg.Rows.Compact(ctx, span)
	if err != nil && ctx.Err() == nil {
		c.cfg.Logger.Warn("cannot yet free the space of deleted rows", "error", err)
	}
	return err == nil
}
