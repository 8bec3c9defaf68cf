// Package bulk moves any number of rows into ranges, or out of them, in bounded memory.
//
//	rows --> a run for each index --> sorted --> held on the disk --> merged --> chunks --> one transaction for each
//	                                         \-------- if its keys only rise -----/
//
// Each chunk is a sorted.Block that its transaction ingests. What makes the chunks one atomic change is the caller's
// business: an index is not used until it is whole (package backfill), and a table is filled under keys that no catalog
// has yet (catalog.Load).
package bulk

import (
	"context"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/priority"
	"regionfast/internal/kv"
	"regionfast/internal/kv/sorted"
	"regionfast/internal/sql/spill"
)

const (
	// RunsHeld is how many times Config.RunBytes a Writer may take: one run in each stage, and the copy that a sort makes.
	RunsHeld = 4
	// longestRun is how long rows wait for their run to fill. An index's entries must be written while the time at which
	// they were read is recent.
	longestRun = 10 * time.Second
)

// Config is what a Writer needs.
type Config struct {
	Cluster  kv.Cluster
	Queueing func() time.Duration // how long work now waits on this node
	Pace     *priority.Pacer      // of all the node's writers
	RunBytes int
	// Up to MergedRuns, which is at most MostRuns, are merged in Spill. None waits for longer than LongestHold, unless
	// that is zero. Spill may be nil.
	Spill       *spill.Folder
	Holder      *spill.Holder
	MergedRuns  int
	LongestHold time.Duration
	// IsShare says that other writers fill the same indexes, so that this one makes only large ranges.
	IsShare bool
	// Write commits a chunk, or fails for good. Each of the Workers, which have numbers from zero, calls it.
	Write func(ctx context.Context, worker int, chunk Chunk) error
}

// Chunk is some rows of one stream, or else some that its run has left out because their keys were there already.
type Chunk struct {
	Stream  int
	Rows    sorted.Block
	Tags    []int64
	Repeats []sorted.Repeat
	Runs    []sorted.Run // of all streams, with Rows among them

	batch   *sync.WaitGroup   // counts the unwritten chunks of its batch
	earlier []*sync.WaitGroup // the same for the batches before it
}

// Buffer gathers the rows of several streams, such as a table's indexes. The zero Buffer is empty.
type Buffer struct {
	streams []sorted.Builder
	bytes   int
}

// Add copies a row into the stream with a number.
func (b *Buffer) Add(stream int, key base.Key, value []byte, tag int64) {
	for stream >= len(b.streams) {
		b.streams = append(b.streams, sorted.Builder{})
	}
	b.streams[stream].Add(key, value, tag)
	b.bytes += len(key) + len(value) + sorted.RowOverhead
}

// Take moves the rows of another buffer into this one. The other keeps its memory.
func (b *Buffer) Take(other *Buffer) {
	for len(b.streams) < len(other.streams) {
		b.streams = append(b.streams, sorted.Builder{})
	}
	for i := range other.streams {
		b.streams[i].AddAll(&other.streams[i])
		other.streams[i].Reset()
	}
	b.bytes += other.bytes
	other.bytes = 0
}

// Bytes returns about how much memory the rows take.
func (b *Buffer) Bytes() int { return b.bytes }

// Sort returns a run for each stream, and leaves the buffer empty.
func (b *Buffer) Sort() []sorted.Run {
	runs := make([]sorted.Run, len(b.streams))
	for i := range runs {
		runs[i] = b.streams[i].Sort()
	}
	*b = Buffer{}
	return runs
}

// Writer takes rows from one goroutine at a time, and sorts and writes them in the background.
type Writer struct {
	Buffer
	cfg       Config
	flushedAt time.Time

	tasks   Tasks
	full    chan fullBuffer
	batches chan batch
	chunks  chan Chunk

	held   heldRuns // sortAll's
	spread spreader // sortAll's
}

type fullBuffer struct {
	Buffer
	isLast bool
}

// NewWriter returns a Writer, which must be ended with Finish or Cancel.
func NewWriter(ctx context.Context, cfg Config) *Writer {
	w := &Writer{
		cfg: cfg, flushedAt: time.Now(),
		full: make(chan fullBuffer), batches: make(chan batch), chunks: make(chan Chunk),
	}
	w.tasks.Begin(ctx)
	w.tasks.Go(w.sortAll)
	w.tasks.Go(w.dispatchAll)
	return w
}

// Flush is called between rows. It hands over the run if that is full, and may wait for an earlier one.
func (w *Writer) Flush() error {
	if w.bytes < w.cfg.RunBytes && time.Since(w.flushedAt) < longestRun {
		return w.tasks.Err()
	}
	var next Buffer
	for i := range w.streams {
		next.streams = append(next.streams, w.streams[i].Successor())
	}
	return w.handOver(next, false)
}

func (w *Writer) handOver(next Buffer, isLast bool) error {
	select {
	case w.full <- fullBuffer{w.Buffer, isLast}:
	case <-w.tasks.ctx.Done():
	}
	w.Buffer = next
	w.flushedAt = time.Now()
	return w.tasks.Err()
}

// Finish returns once every row is written.
func (w *Writer) Finish() error {
	_ = w.handOver(Buffer{}, true) // Wait returns that error too
	return w.tasks.Wait()
}

// Cancel stops the writing. After Finish it does nothing.
func (w *Writer) Cancel() { w.tasks.Cancel() }

// sortAll sorts each full buffer, and sends its runs or holds them back.
func (w *Writer) sortAll(ctx context.Context) error {
	defer close(w.batches)
	defer w.held.drop()
	for {
		select {
		case full := <-w.full:
			if err := w.sortOne(ctx, full); err != nil || full.isLast {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// sortOne sends at once the rows of a stream whose keys have only risen, and any repeated keys.
func (w *Writer) sortOne(ctx context.Context, full fullBuffer) error {
	count := len(full.streams)
	whole, now, later := make([]sorted.Run, count), make([]sorted.Run, count), make([]sorted.Run, count)
	holds := false
	for stream := range full.streams {
		inOrder := full.streams[stream].InOrder()
		run := full.streams[stream].Sort()
		whole[stream], now[stream] = run, run
		rises := inOrder && w.spread.isAbove(stream, run.Block)
		if run.Len() > 0 && (w.held.has(stream) || !rises && !full.isLast) {
			now[stream] = sorted.Run{Repeats: run.Repeats}
			later[stream] = sorted.Run{Block: run.Block, Tags: run.Tags}
			holds = true
		}
	}
	if err := w.send(ctx, now, whole); err != nil {
		return err
	}
	if full.isLast || !w.held.mayGrow(&w.cfg) {
		return w.held.merge(later, w.cfg.RunBytes, func(runs []sorted.Run) error { return w.send(ctx, runs, runs) })
	} else if holds {
		return w.held.spill(&w.cfg, later)
	}
	return nil
}
