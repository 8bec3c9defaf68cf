package storage

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/state"
)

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

// GarbageNotes is what a replica has told the collector.
type GarbageNotes struct {
	overwritten, written int64         // the state's counts at the last note
	notedAt              time.Duration // or zero
	waiting              int32         // notes that the collector has yet to take
	credit               *gcCredit     // nil until the first note; only the collector looks inside
}

// gcCredit is what a range has earned since it was last collected.
type gcCredit struct {
	bytes      int64
	overwrites int64
	size       int64         // of the range when that was last too large, which spares measuring it again
	doubledAt  time.Duration // or when the credit began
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
	span               base.Span
	credit             *gcCredit
	earned, overwrites int64 // since the last note
	noted              time.Duration
	done               func(collected bool)
}

// Wants reports whether a replica has new overwrites to tell of. A steady writer has several notes on their way, so
// that garbage goes soon after it is old enough.
func (c *Collector) Wants(n *GarbageNotes, s *state.State, now time.Duration) bool {
	recent := n.notedAt != 0 && now-n.notedAt < c.cfg.Limits.Retention/5
	return s.Overwritten > n.overwritten && !recent
}

// Note tells the collector of a replica's writes since its last note. The collector's task calls done once it has taken
// the note, and the replica's shard must then call Taken.
func (c *Collector) Note(n *GarbageNotes, s *state.State, now time.Duration, done func(collected bool)) {
	if n.credit == nil {
		n.credit = new(gcCredit)
	}
	g := garbage{span: s.Descriptor.Span, credit: n.credit, noted: now, done: done}
	g.overwrites = s.Overwritten - n.overwritten
	g.earned = creditPerByte*(s.Written-n.written) + creditPerOverwrite*g.overwrites
	n.overwritten = s.Overwritten
	n.written = s.Written
	n.notedAt = now
	n.waiting++

	c.mu.Lock()
	defer c.mu.Unlock()
	c.garbage = append(c.garbage, g)
}

// Taken counts a note as taken, and reports whether it was the last on its way.
func (n *GarbageNotes) Taken() (last bool) {
	n.waiting--
	return n.waiting == 0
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

		g.credit.overwrites += g.overwrites
		collected := g.credit.earn(g.earned, h.Now(), retention) &&
			c.collectIfPaid(ctx, g, now.Earliest.Add(-retention))
		g.done(collected)
	}
}

// collectIfPaid collects a range if its credit covers its size. It reports whether it did, or found too little to
// collect.
func (c *Collector) collectIfPaid(ctx context.Context, g garbage, threshold base.Timestamp) bool {
	h := c.cfg.Host
	size, err := c.cfg.Rows.Size(g.span)
	assert.NoError(err, "measuring a range")
	if g.credit.overwrites < leastOverwrites && size < leastBytes {
		return true
	}
	c.RaiseThreshold(threshold)
	if size >= g.credit.bytes {
		g.credit.size = size
		return false
	}
	*g.credit = gcCredit{}
	for rest := g.span; !rest.Empty() && ctx.Err() == nil; {
		start := h.Now()
		rest, err = c.cfg.Rows.Collect(rest, threshold, 10_000)
		assert.NoError(err, "collecting old versions")
		took := h.Now() - start
		c.cfg.Scheduler.Pay(ctx, priority.Line{Kind: priority.Collection}, took)
		host.Sleep(ctx, h, took) // at most half a core
	}
	if size > state.MergeableBytes {
		c.compactIfEmptied(ctx, g.span)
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
		err = c.cfg.Rows.Compact(ctx, span)
	}
	if ctx.Err() == nil {
		assert.NoError(err, "compacting a range")
	}
}
