package transfer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/priority"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv/catchup"
	"regionfast/internal/kv/replica/env"
)

// A snapshot's rows may have to come from the disk, and take far longer to gather than to send. So a shard has a task
// that reads them a little ahead of their turns. That is bulk work, which gets the CPU that the node's clients leave.

const (
	// chunksAhead is how many turns' worth of a snapshot is read ahead. It covers the shard's longest beat several times.
	chunksAhead = 8
	// A slow flow has small chunks, and more are read, up to bytesAhead. On a machine whose tasks wait long for a core,
	// the flow could otherwise never use its rate, and so never raise it.
	bytesAhead, mostChunksAhead = 64 << 10, 96
	// longestRead is about twice the CPU of the largest chunk. The rest of a read is a wait, which earns no rest.
	longestRead = 5 * time.Millisecond
)

// reader is a shard's task. It runs only while it has work.
type reader struct {
	env.Shard
	budget *readBudget // the node's

	mu      sync.Mutex // also guards each readAhead
	line    []*readAhead
	current *readAhead // the last that the task has taken from the line
	running bool
}

// readAhead is one snapshot's rows, on their way from the store to the shard.
type readAhead struct {
	export *mvcc.Export

	demand
	chunks []rowChunk
	bytes  int  // of those
	inLine bool // or being read
	ended  bool
}

// demand is how a snapshot's shard has last asked for its rows.
type demand struct {
	lane
	chunkBytes  int
	first       bool // in its line
	flowIsSpent bool // its flow has yet to pay for what it has sent
}

// isUrgent reports whether a majority needs the snapshot, so that the task does not rest.
func (d demand) isUrgent() bool { return d.priority == catchup.Needed }

type rowChunk struct {
	rows []byte
	last bool
}

func (a *readAhead) wantsMore() bool {
	return !a.ended && (len(a.chunks) < chunksAhead || a.bytes < bytesAhead && len(a.chunks) < mostChunksAhead)
}

// ready has further chunks read, and reports whether one is there.
func (r *reader) ready(a *readAhead, d demand) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	a.demand = d
	if !a.inLine && r.mayRead(a) {
		r.enqueue(a)
	}
	if len(r.line) > 0 && !r.running {
		r.running = true
		r.Config.Host.Go(r.run)
	}
	return len(a.chunks) > 0
}

func (r *reader) mayRead(a *readAhead) bool {
	return a.wantsMore() && r.budget.allows(a, r.Config.Host.Now())
}

func (r *reader) enqueue(a *readAhead) {
	a.inLine = true
	if a.isUrgent() {
		r.line = slices.Insert(r.line, 0, a)
	} else {
		r.line = append(r.line, a)
	}
}

// take returns the next chunk, if it has been read.
func (r *reader) take(a *readAhead) (_ rowChunk, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(a.chunks) == 0 {
		return rowChunk{}, false
	}
	next := a.chunks[0]
	a.chunks = slices.Delete(a.chunks, 0, 1)
	a.bytes -= len(next.rows)
	r.budget.release(a, len(next.rows))
	return next, true
}

// end gives a snapshot up. If it is in line, the task closes it, so that the shard does not wait for a read.
func (r *reader) end(a *readAhead) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a.ended = true
	r.budget.release(a, a.bytes)
	a.chunks, a.bytes = nil, 0
	if !a.inLine {
		a.export.Close()
	}
}

// close waits for a read that is under way, so that the store can be closed.
func (r *reader) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, a := range r.line {
		a.export.Close()
	}
	if r.current != nil {
		r.current.export.Close()
	}
}

func (r *reader) run() {
	h := r.Config.Host
	for {
		a, chunkBytes, urgent := r.next()
		if a == nil {
			return
		}
		start := h.Now()
		rows, last, err := a.export.Next(chunkBytes)
		if errors.Is(err, mvcc.ErrExportClosed) { // the node is stopping
			return
		}
		assert.NoError(err, "reading rows for a snapshot")
		if r.add(a, rowChunk{rows, last}) {
			r.Loop.Wake()
		}
		if !urgent {
			took := min(h.Now()-start, longestRead)
			r.Config.Scheduler.Pay(context.Background(), priority.Line{Kind: priority.CatchingUp}, took)
		}
	}
}

// next returns nil if the task is to end.
func (r *reader) next() (_ *readAhead, chunkBytes int, urgent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.line) > 0 {
		a := r.line[0]
		r.line = slices.Delete(r.line, 0, 1)
		if a.ended {
			a.export.Close()
		} else if r.mayRead(a) { // the reads before it may have used the budget up
			r.current = a
			return a, a.chunkBytes, a.isUrgent()
		}
		a.inLine = false
	}
	r.running = false
	return nil, 0, false
}

// add reports whether the shard may be waiting for the chunk.
func (r *reader) add(a *readAhead, c rowChunk) (first bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !a.ended {
		a.chunks = append(a.chunks, c)
		a.bytes += len(c.rows)
		r.budget.add(len(c.rows))
	}
	a.ended = a.ended || c.last
	a.inLine = false
	if a.ended {
		a.export.Close()
	} else if r.mayRead(a) {
		r.enqueue(a)
	}
	return len(a.chunks) == 1
}
