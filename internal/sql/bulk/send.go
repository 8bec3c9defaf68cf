package bulk

import (
	"context"
	"errors"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv/retry"
	"regionfast/internal/kv/sorted"
)

// This file is the last stage of a Writer: it makes ranges for sorted rows, and commits them chunk by chunk.

const (
	// A chunk holds a shard of each replica for about 2 ms as it is unpacked and applied.
	chunkRows, chunkBytes = 4096, 256 << 10
	// Workers is how many chunks are written at once. Each takes up to 0.25 s across regions, nearly all of it waiting, so
	// these allow two million rows a second at least.
	Workers = 128
	// batchesInFlight bounds the memory that a few slow chunks can keep.
	batchesInFlight = 2
	// An index gets a new range for each eighth of what it has so far, within these bounds.
	smallestRange, largestRange = 2 << 20, 256 << 20
)

// batch is a run of each stream, cut into chunks.
type batch struct {
	chunks []Chunk
	ready  chan struct{} // closed once their ranges have been made
}

// send has a run of each stream written. It is also given the runs from which a duplicate among them is described.
func (w *Writer) send(ctx context.Context, runs, whole []sorted.Run) error {
	b := batch{chunksOf(runs, whole), make(chan struct{})}
	if b.chunks == nil {
		return nil
	}
	smallest := smallestRange
	if w.cfg.IsShare {
		smallest = largestRange / 2
	}
	keys := w.spread.splits(runs, smallest)
	w.tasks.Go(func(ctx context.Context) error {
		defer close(b.ready)
		if keys == nil {
			return nil
		}
		return retry.ThroughFailover(ctx, func() error { return w.cfg.Cluster.Divide(ctx, keys) })
	})
	select {
	case w.batches <- b:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// dispatchAll passes the chunks of each batch to the workers, which it starts as they are needed.
func (w *Writer) dispatchAll(ctx context.Context) error {
	defer close(w.chunks)
	var inFlight []*sync.WaitGroup
	workers := 0
	for batch := range w.batches {
		<-batch.ready
		unwritten := new(sync.WaitGroup)
		for _, chunk := range batch.chunks {
			if err := w.awaitTurn(ctx, chunk); err != nil {
				return err
			}
			chunk.batch, chunk.earlier = unwritten, inFlight
			unwritten.Add(1)
			if !w.offer(ctx, chunk, &workers) {
				return nil
			}
		}
		inFlight = append(inFlight, unwritten)
		if len(inFlight) == batchesInFlight {
			inFlight[0].Wait()
			inFlight = inFlight[1:]
		}
	}
	return nil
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
	for chunk := range w.chunks {
		if err := w.write(ctx, worker, chunk); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) write(ctx context.Context, worker int, chunk Chunk) error {
	defer chunk.batch.Done()
	err := w.cfg.Write(ctx, worker, chunk)
	if _, ok := errors.AsType[*Duplicate](err); ok { // its row may be in an earlier batch, and will be read back
		for _, batch := range chunk.earlier {
			batch.Wait()
		}
	}
	return err
}

// awaitTurn spaces the chunks out. Left to themselves they travel in a convoy, which a shard takes in one long turn.
func (w *Writer) awaitTurn(ctx context.Context, chunk Chunk) error {
	// The loads of a node begin at 96 MiB a second together, and never fall below 24: see priority.Pacer.
	const bytesPerWeight = 12
	// A client is waiting for each, so they may cause this many times the queueing that a backup may.
	const tolerance = 3
	pause := w.cfg.Pace.Pause(time.Now(), chunk.Rows.Size()/bytesPerWeight, w.cfg.Queueing()/tolerance, 0)
	return sleep.For(ctx, pause)
}

// chunksOf cuts runs into chunks. Those that follow each other are far apart, and so mostly for different shards.
func chunksOf(runs, whole []sorted.Run) (chunks []Chunk) {
	const lanes = 4
	var inOrder []Chunk
	for stream, run := range runs {
		if run.Repeats != nil {
			chunks = append(chunks, Chunk{Stream: stream, Repeats: run.Repeats, Runs: whole})
		}
		tags := run.Tags
		for rows := range run.Chunks(chunkRows, chunkBytes) {
			inOrder = append(inOrder, Chunk{Stream: stream, Rows: rows, Tags: tags[:rows.Len()], Runs: whole})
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

// isAbove reports whether some rows are above all that their stream has sent.
func (s spreader) isAbove(stream int, rows sorted.Block) bool {
	return stream >= len(s) || rows.From(s[stream].highest) == 0
}

func (s *spreader) splits(runs []sorted.Run, smallest int) (keys []base.Key) {
	*s = append(*s, make(spreader, max(len(runs)-len(*s), 0))...)
	for stream, run := range runs {
		f := &(*s)[stream]
		_, fresh := run.Cut(f.highest)
		for rows := range fresh.Chunks(chunkRows, chunkBytes) {
			if f.sinceSplit >= min(max(f.bytes/8, smallest), largestRange) {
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
