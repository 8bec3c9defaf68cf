package replica

import (
	"context"
	"encoding/binary"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/host"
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

// gcNotes is what a replica has told the collector.
type gcNotes struct {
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

// noteGarbage tells the collector of new overwrites. A steady writer has several notes on their way, so that garbage
// goes soon after it is old enough.
func (r *replica) noteGarbage() {
	n := &r.stored.gc
	recent := n.notedAt != 0 && r.shard.loop.Now-n.notedAt < r.shard.cfg.Limits.Retention/5
	if r.state.Overwritten > n.overwritten && !recent {
		r.sendGarbageNote()
	}
}

func (r *replica) sendGarbageNote() {
	s := r.shard
	n := &r.stored.gc
	if n.credit == nil {
		n.credit = new(gcCredit)
	}
	g := garbage{span: r.state.Descriptor.Span, credit: n.credit, noted: s.loop.Now}
	g.overwrites = r.state.Overwritten - n.overwritten
	g.earned = creditPerByte*(r.state.Written-n.written) + creditPerOverwrite*g.overwrites
	g.done = func(collected bool) { s.loop.Post(func() { r.onGarbageNoteTaken(collected) }) }
	n.overwritten = r.state.Overwritten
	n.written = r.state.Written
	n.notedAt = s.loop.Now
	n.waiting++

	d := &s.store.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	d.garbage = append(d.garbage, g)
}

func (r *replica) onGarbageNoteTaken(collected bool) {
	n := &r.stored.gc
	n.waiting--
	switch {
	case r.gone:
	case !collected && n.waiting == 0:
		r.sendGarbageNote() // so that its credit goes on doubling
	default:
		r.noteGarbage()
	}
}

// gcThresholdName is the threshold's name among the store's metadata. The others there have eight bytes.
const gcThresholdName = "gc threshold"

// raiseGCThreshold is called before versions below a timestamp are removed. A crash leaves a prefix of the store's
// batches, so the threshold that a restart finds is never lower than the rows need.
func (st *Store) raiseGCThreshold(to base.Timestamp) {
	st.gcThresholdMu.Lock()
	defer st.gcThresholdMu.Unlock()
	if int64(to) <= st.gcThreshold.Load() {
		return
	}
	batch := st.cfg.Rows.NewBatch()
	batch.SetMeta(gcThresholdName, binary.BigEndian.AppendUint64(nil, uint64(to)))
	assert.NoError(batch.Commit(), "writing the GC threshold")
	st.gcThreshold.Store(int64(to))
}

// collectGarbage deletes old versions. Each replica does so for itself, as no read can tell.
func (st *Store) collectGarbage(ctx context.Context) {
	d := &st.disk
	h := st.cfg.Host
	for ctx.Err() == nil {
		now, ok := st.cfg.Clock.Now()
		d.mu.Lock()
		retention := max(st.cfg.Limits.Retention, time.Duration(st.retention.Load()))
		if keepFrom := base.Timestamp(st.keepFrom.Load()); keepFrom != 0 {
			retention = max(retention, now.Earliest.Sub(keepFrom))
		}
		if !ok || len(d.garbage) == 0 || d.garbage[0].noted+retention+retention/16 > h.Now() {
			d.mu.Unlock()
			host.Sleep(ctx, h, time.Second)
			continue
		}
		g := d.garbage[0]
		d.garbage = d.garbage[1:]
		d.mu.Unlock()

		g.credit.overwrites += g.overwrites
		collected := g.credit.earn(g.earned, h.Now(), retention) && st.collectIfPaid(ctx, g, now.Earliest.Add(-retention))
		g.done(collected)
	}
}

// collectIfPaid collects a range if its credit covers its size. It reports whether it did, or found too little to collect.
func (st *Store) collectIfPaid(ctx context.Context, g garbage, threshold base.Timestamp) bool {
	h := st.cfg.Host
	size, err := st.cfg.Rows.Size(g.span)
	assert.NoError(err, "measuring a range")
	if g.credit.overwrites < leastOverwrites && size < leastBytes {
		return true
	}
	st.raiseGCThreshold(threshold)
	if size >= g.credit.bytes {
		g.credit.size = size
		return false
	}
	*g.credit = gcCredit{}
	for rest := g.span; !rest.Empty() && ctx.Err() == nil; {
		start := h.Now()
		rest, err = st.cfg.Rows.Collect(rest, threshold, 10_000)
		assert.NoError(err, "collecting old versions")
		host.Sleep(ctx, h, h.Now()-start) // at most half a core
	}
	if size > mergeableBytes {
		st.compactIfEmptied(ctx, g.span)
	}
	return true
}
