package backup

import (
	"bytes"
	"context"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
)

// A request for work ends early after so much, and says what is left. So it is cheap to repeat, it ends well
// within requestTimeout, and progress shows.
const workTime, workBytes = 10 * time.Second, 4 * fileBytes

// These bound a page that a shard has to read. They keep a shard from other work for well under a millisecond, and make no large garbage.
const firstPageRows, pageRows, pageBytes = 64, 1000, 128 << 10

// worker moves rows between a node and an archive. It runs in the command, or with Options.Direct in the node.
type worker struct {
	ask     asker
	archive *Archive
	stint   time.Duration // workTime, but for tests
}

func (w worker) do(ctx context.Context, q message) (reply message, err error) {
	switch q.op {
	case opCopy:
		if q.since != 0 {
			return w.copyChanges(ctx, q)
		}
		return w.copy(ctx, q)
	case opLoad:
		return w.load(ctx, q)
	}
	for _, f := range slices.Concat(q.files...) {
		if err := w.archive.eachBlock(ctx, f, func(pairs) {}); err != nil {
			return reply, err
		}
	}
	return reply, nil
}

// copyChanges stores a page of the rows that have been written since the parent backup. If the ranges cannot tell which
// those are, it does as copy does.
func (w worker) copyChanges(ctx context.Context, q message) (reply message, _ error) {
	page, err := w.ask(ctx, message{op: opChanges, since: q.since, at: q.at, spans: q.spans, bytes: q.bytes})
	if err != nil {
		return reply, err
	} else if page.limit < 0 {
		return w.copy(ctx, q)
	}
	files := fileWriter{archive: w.archive, folder: q.text}
	out := batcher{limit: blockBytes, send: func(rows pairs) error { return files.add(ctx, rows) }}
	for _, row := range page.rows {
		reply.bytes += int64(row.size())
		if err := out.add(row); err != nil {
			return reply, err
		}
	}
	if err = out.flush(); err == nil {
		err = files.flush(ctx)
	}
	reply.files = [][]File{files.files}
	reply.spans = page.spans
	reply.pause = page.pause
	return reply, err
}

// copy stores the rows of neighbouring spans, where they differ from those of the earlier backups.
func (w worker) copy(ctx context.Context, q message) (reply message, _ error) {
	files := fileWriter{archive: w.archive, folder: q.text}
	limit := firstPageRows
	out := batcher{limit: blockBytes, send: func(rows pairs) error { return files.add(ctx, rows) }}
	start := time.Now()
	rest := slices.Clone(q.spans)
	covered := bounds(q.spans)
	askAfter := func(pause time.Duration) func() (message, error) {
		return w.askAhead(ctx, pause, message{op: opRead, at: q.at, spans: []base.Span{rest[0]}, limit: limit, bytes: q.bytes})
	}
	nextPage := askAfter(0)
	live := &stream{more: func() (pairs, bool, error) {
		page, err := nextPage()
		if err != nil {
			return nil, false, err
		}
		rest[0] = page.spans[0]
		if rest[0].Empty() {
			rest = rest[1:]
		}
		size := page.rows.size()
		reply.bytes += int64(size)
		if size > 0 {
			limit = min(1+pageBytes*len(page.rows)/size, pageRows)
		}
		if len(rest) > 0 && reply.bytes < workBytes && time.Since(start)+page.pause < w.stint {
			nextPage = askAfter(page.pause) // while this one is compressed
			return page.rows, false, nil
		}
		reply.spans = rest
		reply.pause = page.pause
		if len(rest) > 0 {
			covered.End = rest[0].Start
		}
		return page.rows, true, nil
	}}
	for m, err := range merge(append([]*stream{live}, w.archive.streams(ctx, q.files, covered)...)) {
		if err == nil && m.key >= covered.End {
			break // the earlier backups' rows from here on have not been deleted, only not reached
		}
		if err == nil && (!bytes.Equal(m.first, m.older) || (m.first == nil) != (m.older == nil)) {
			err = out.add(pair{m.key, m.first})
		}
		if err != nil {
			return reply, err
		}
	}
	err := out.flush()
	if err == nil {
		err = files.flush(ctx)
	}
	reply.files = [][]File{files.files}
	return reply, err
}

// askAhead sends a request after a pause, and returns a function that waits for the reply.
func (w worker) askAhead(ctx context.Context, pause time.Duration, q message) func() (message, error) {
	var reply message
	done := make(chan error, 1)
	go func() {
		err := sleep.For(ctx, pause)
		if err == nil {
			reply, err = w.ask(ctx, q)
		}
		done <- err
	}()
	return func() (message, error) {
		err := <-done
		return reply, err
	}
}

// load writes the rows that a chain has in a span.
func (w worker) load(ctx context.Context, q message) (reply message, _ error) {
	start := time.Now()
	late := false
	out := batcher{limit: batchBytes, send: func(rows pairs) error {
		_, err := w.ask(ctx, message{op: opWrite, text: q.text, rows: rows})
		late = time.Since(start) >= w.stint
		return err
	}}
	for row, err := range w.archive.rows(ctx, q.files, q.spans[0]) {
		if err == nil && late {
			return message{spans: []base.Span{{Start: row.key, End: q.spans[0].End}}}, nil
		} else if err == nil {
			err = out.add(row)
		}
		if err != nil {
			return reply, err
		}
	}
	return reply, out.flush()
}

// bounds joins neighbouring spans.
func bounds(spans []base.Span) base.Span {
	return base.Span{Start: spans[0].Start, End: spans[len(spans)-1].End}
}
