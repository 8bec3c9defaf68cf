// Package bulk moves any number of rows into ranges, or out of them, in bounded memory.
//
//	rows --> a run for each index --> sorted --> chunks --> one transaction for each, many at once
//	         `---- being filled ----'  `-- being sorted --'  `------------ being written ------------'
//
// Each chunk is a sorted.Block that its transaction ingests. Runs are not merged with each other, since the row store's
// compactions do that anyway. What makes the chunks one atomic change is the caller's business: an index is not used
// until it is whole (package backfill), and a table is filled under keys that no catalog has yet (catalog.Load).
package bulk

import (
	"context"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/priority"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retry"
	"regionfast/internal/kv/sorted"
)

const (
	// A chunk holds a shard of each replica for 2 to 3 ms as it is applied.
	chunkRows, chunkBytes = 8192, 512 << 10
	// Workers is how many chunks are written at once. Each takes about 0.4 s across regions, nearly all of it waiting, so
	// these allow 2.5 million rows a second.
	Workers = 128
	// RunsHeld is how many times Config.RunBytes a Writer may take: one run in each stage, and the copy that a sort makes.
	RunsHeld = 4
	// longestRun is how long rows wait for their run to fill. An index's entries must be written while the time at which
	// they were read is recent.
	longestRun = 10 * time.Second
	// An index gets a new range for each eighth of what it has so far, within these bounds.
	smallestRange, largestRange = 2 << 20, 256 << 20
)

// Config is what a Writer needs.
type Config struct {
	Cluster  kv.Cluster
	Queueing func() time.Duration // how long work now waits on this node
	RunBytes int
	// Write commits a chunk, or fails for good. Each of the Workers, which have numbers from zero, calls it.
	Write func(ctx context.Context, worker int, chunk Chunk) error
}

// Chunk is some rows of one stream, or else some that its run has left out because their keys were there already.
type Chunk struct {
	Stream  int
	Rows    sorted.Block
	Tags    []int64
	Repeats []sorted.Repeat
	Runs    []sorted.Run // of all streams, from the same rows

	done func()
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

	tasks  Tasks
	full   chan Buffer
	chunks chan Chunk
	pace   priority.Pacer
}

// NewWriter returns a Writer, which must be ended with Finish or Cancel.
func NewWriter(ctx context.Context, cfg Config) *Writer {
	w := &Writer{cfg: cfg, flushedAt: time.Now(), full: make(chan Buffer), chunks: make(chan Chunk)}
	w.tasks.Begin(ctx)
	w.tasks.Go(w.sortAll)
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
	return w.handOver(next)
}

func (w *Writer) handOver(next Buffer) error {
	select {
	case w.full <- w.Buffer:
	case <-w.tasks.ctx.Done():
	}
	w.Buffer = next
	w.flushedAt = time.Now()
	return w.tasks.Err()
}

// Finish returns once every row is written.
func (w *Writer) Finish() error {
	if w.handOver(Buffer{}) == nil {
		close(w.full)
	}
	return w.tasks.Wait()
}

// Cancel stops the writing. After Finish it does nothing.
func (w *Writer) Cancel() { w.tasks.Cancel() }

// sortAll passes the chunks of each run to the workers, which it starts as they are needed.
func (w *Writer) sortAll(ctx context.Context) error {
	defer close(w.chunks)
	var spread spreader
	var inFlight [2]sync.WaitGroup // the chunks of the last two runs
	workers := 0
	for n := 0; ; n++ {
		var full Buffer
		var more bool
		select {
		case full, more = <-w.full:
		case <-ctx.Done():
		}
		if !more {
			return nil
		}
		unwritten := &inFlight[n%len(inFlight)]
		unwritten.Wait() // or a few slow chunks could each keep a whole run in memory
		runs := full.Sort()
		if keys := spread.splits(runs); keys != nil {
			if err := retry.ThroughFailover(ctx, func() error { return w.cfg.Cluster.Divide(ctx, keys) }); err != nil {
				return err
			}
		}
		for _, chunk := range chunksOf(runs) {
			if err := w.awaitTurn(ctx, chunk); err != nil {
				return err
			}
			chunk.done = unwritten.Done
			unwritten.Add(1)
			if !w.offer(ctx, chunk, &workers) {
				return nil
			}
		}
	}
}

// offer gives a chunk to an idle worker, or to a new one. It reports false if the writing has stopped.
func (w *Writer) offer(ctx context.Context, chunk Chunk, workers *int) bool {
	select {
	case w.chunks <- chunk:
		return true
	default:
	}
	if number := *workers; number < Workers {
		*workers++
		w.tasks.Go(func(ctx context.Context) error { return w.writeAll(ctx, number) })
	}
	select {
	case w.chunks <- chunk:
		return true
	case <-ctx.Done():
		return false
	}
}

func (w *Writer) writeAll(ctx context.Context, worker int) error {
	write := func(chunk Chunk) error {
		defer chunk.done()
		return w.cfg.Write(ctx, worker, chunk)
	}
	for chunk := range w.chunks {
		if err := write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// awaitTurn spaces the chunks out. Left to themselves they travel in a convoy, which a shard takes in one long turn.
func (w *Writer) awaitTurn(ctx context.Context, chunk Chunk) error {
	// A load begins at 32 MiB a second, and never falls below 8: see priority.Pacer.
	const bytesPerWeight = 4
	return sleep.For(ctx, w.pace.Pause(time.Now(), chunk.Rows.Size()/bytesPerWeight, w.cfg.Queueing(), 0))
}

// chunksOf cuts runs into chunks. Those that follow each other are far apart, and so mostly for different shards.
func chunksOf(runs []sorted.Run) (chunks []Chunk) {
	const lanes = 16
	var inOrder []Chunk
	for stream, run := range runs {
		if run.Repeats != nil {
			chunks = append(chunks, Chunk{Stream: stream, Repeats: run.Repeats, Runs: runs})
		}
		tags := run.Tags
		for rows := range run.Chunks(chunkRows, chunkBytes) {
			inOrder = append(inOrder, Chunk{Stream: stream, Rows: rows, Tags: tags[:rows.Len()], Runs: runs})
			tags = tags[rows.Len():]
		}
	}
	stride := len(inOrder)/lanes + 1
	for first := range stride {
		for i := first; i < len(inOrder); i += stride {
			chunks = append(chunks, inOrder[i])
		}
	}
	return chunks
}

// spreader starts ranges ahead of the keys that are above all earlier ones of their stream. So it divides the first run
// of keys in any order, and every run of rising keys. Other ranges split by themselves as they grow.
type spreader []frontier

type frontier struct {
	highest           base.Key
	bytes, sinceSplit int
}

func (s *spreader) splits(runs []sorted.Run) (keys []base.Key) {
	*s = append(*s, make(spreader, max(len(runs)-len(*s), 0))...)
	for stream, run := range runs {
		f := &(*s)[stream]
		_, fresh := run.Cut(f.highest)
		for rows := range fresh.Chunks(chunkRows, chunkBytes) {
			if f.sinceSplit >= min(max(f.bytes/8, smallestRange), largestRange) {
				keys = append(keys, rows.Span().Start)
				f.sinceSplit = 0
			}
			f.highest = rows.Span().End
			f.bytes += rows.Size()
			f.sinceSplit += rows.Size()
		}
	}
	return keys
}
