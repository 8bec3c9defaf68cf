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
		if err := w.verify(ctx, f, q.yes); err != nil {
			return reply, err
		}
	}
	return reply, nil
}

func (w worker) verify(ctx context.Context, f File, onlyChecksum bool) error {
	if onlyChecksum {
		_, err := w.archive.getChecked(ctx, f)
		return err
	}
	nextBlock, err := w.archive.readFile(ctx, f)
	for last := false; err == nil && !last; {
		_, last, err = nextBlock()
	}
	return err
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
	for _, row := range page.rows {
		reply.bytes += int64(row.size())
		if err := files.add(ctx, row); err != nil {
			return reply, err
		}
	}
	reply.files, err = files.finish(ctx)
	reply.spans = page.spans
	reply.pause = page.pause
	return reply, err
}

// copy stores the rows of neighbouring spans, where they differ from those of the earlier backups.
func (w worker) copy(ctx context.Context, q message) (reply message, err error) {
	files := fileWriter{archive: w.archive, folder: q.text}
	nextPage := w.pages(ctx, q, &reply)
	if len(slices.Concat(q.files...)) > 0 {
		err = w.copyDifferences(ctx, q, nextPage, &reply, &files)
	} else {
		for last := false; err == nil && !last; {
			var page rowBlock
			if page, last, err = nextPage(); err == nil {
				err = files.addBlock(ctx, &page)
			}
		}
	}
	if err == nil {
		reply.files, err = files.finish(ctx)
	}
	return reply, err
}

// pages reads a request's spans until the stint is over. With the last page, the reply says what is left.
func (w worker) pages(ctx context.Context, q message, reply *message) func() (_ rowBlock, last bool, _ error) {
	limit := firstPageRows
	start := time.Now()
	rest := slices.Clone(q.spans)
	askAfter := func(pause time.Duration) func() (message, error) {
		return w.askAhead(ctx, pause, message{op: opRead, at: q.at, spans: []base.Span{rest[0]}, limit: limit, bytes: q.bytes})
	}
	asked := askAfter(0)
	return func() (rowBlock, bool, error) {
		read, err := asked()
		if err != nil {
			return rowBlock{}, false, err
		}
		rest[0] = read.spans[0]
		if rest[0].Empty() {
			rest = rest[1:]
		}
		reply.bytes += int64(read.page.size)
		if read.page.size > 0 {
			limit = min(1+pageBytes*read.page.rows/read.page.size, pageRows)
		}
		if len(rest) > 0 && reply.bytes < workBytes && time.Since(start)+read.pause < w.stint {
			asked = askAfter(read.pause) // while this one is compressed
			return read.page, false, nil
		}
		reply.spans = rest
		reply.pause = read.pause
		return read.page, true, nil
	}
}

func (w worker) copyDifferences(
	ctx context.Context, q message, nextPage func() (rowBlock, bool, error), reply *message, files *fileWriter,
) error {
	covered := bounds(q.spans)
	live := &stream{more: func() (pairs, bool, error) {
		page, last, err := nextPage()
		if err != nil {
			return nil, false, err
		}
		if last && len(reply.spans) > 0 {
			covered.End = reply.spans[0].Start
		}
		rows, err := page.appendRows(nil)
		return rows, last, err
	}}
	for m, err := range merge(append([]*stream{live}, w.archive.streams(ctx, q.files, covered)...)) {
		if err == nil && m.key >= covered.End {
			break // the earlier backups' rows from here on have not been deleted, only not reached
		}
		if err == nil && (!bytes.Equal(m.first, m.older) || (m.first == nil) != (m.older == nil)) {
			err = files.add(ctx, pair{m.key, m.first})
		}
		if err != nil {
			return err
		}
	}
	return nil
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
