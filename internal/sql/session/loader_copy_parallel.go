package session

import (
	"context"
	"io"
	"runtime"

	"regionfast/internal/sql/bulk"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// A large COPY only cuts its data into fields on the session's goroutine. Twins parse and encode them, a batch each. The
// batches are taken back in order, so the rows' order and the first error are those of the data.

const (
	// A batch is a few milliseconds' work.
	rawRows, rawBytes = 2048, 128 << 10
	// mostCopyTwins keep up with the session, which has a fifth of the work.
	mostCopyTwins = 6
)

// rawBatch is some lines of a COPY, cut into fields.
type rawBatch struct {
	copyInput // its own, for its lines and values
	text      []byte
	raw       [][]byte // the fields of all the lines
	encoder   *encoder
	task      bulk.Tasks
}

// sinkSideBySide is sinkAll for a filling that suitsTwins.
func (in *copyInput) sinkSideBySide(p *exec.Plan, f *filling) (rows int64, _ error) {
	in.s.run.Sink = f.sink
	_, err := in.s.runPlan(p, nil, []types.Value{}, nil) // for all that a statement does but its rows
	in.s.run.Sink = nil
	if err != nil {
		return 0, err
	}
	batches := make([]rawBatch, min(runtime.GOMAXPROCS(0), mostCopyTwins))
	for i := range batches {
		batches[i].copyInput = copyInput{table: in.table, fields: in.fields, reader: in.reader}
		defer batches[i].stop()
	}
	var line [][]byte
	var ended error // io.EOF, or what is wrong with that line
	for i, left := 0, len(batches); left > 0; i++ {
		b := &batches[i%len(batches)]
		count, err := in.takeBack(b, f)
		if err != nil {
			return 0, err
		}
		rows += count
		if ended != nil {
			left--
			continue
		}
		line, ended = b.read()
		b.start(f)
	}
	if ended != io.EOF {
		return 0, in.parseLine(line, ended)
	}
	return rows, nil
}

// read fills the batch. If the reader fails, it returns what that has returned.
func (b *rawBatch) read() ([][]byte, error) {
	if b.text == nil {
		b.text = make([]byte, 0, 2*rawBytes)
	}
	text := b.text // a longer one is not kept
	b.raw, b.lines = b.raw[:0], b.lines[:0]
	for len(b.lines) < rawRows && len(text)+len(b.raw) < rawBytes {
		line, err := b.reader.Next()
		if err != nil {
			return line, err
		}
		for _, field := range line {
			if field != nil {
				text = append(text, field...)
				field = text[len(text)-len(field) : len(text) : len(text)]
			}
			b.raw = append(b.raw, field)
		}
		b.lines = append(b.lines, b.reader.Line())
	}
	return nil, nil
}

func (b *rawBatch) start(f *filling) {
	b.encoder = f.borrow()
	b.s = b.encoder.Session
	b.s.txn.nextRowID = b.s.engine.reserveRowIDs(b.s.env.StatementTime, rawRows)
	b.encoder.sink.Lines, b.encoder.sink.Rows = b.lines, 0
	b.task.Begin(b.s.env.Context)
	b.task.Go(b.encode)
}

func (b *rawBatch) stop() {
	if b.encoder != nil {
		b.task.Cancel()
	}
}

func (b *rawBatch) encode(context.Context) error {
	if len(b.lines) == 0 {
		return nil
	}
	defer b.share.Release(&b.s.account)
	b.values = b.values[:0]
	size := 0
	for _, line := range b.lines {
		earlier := len(b.values)
		for i := range b.fields {
			field, data := &b.fields[i], b.raw[earlier+i]
			if err := b.parseField(field, data); err != nil {
				return b.at(line, b.describe(field, data), err)
			}
		}
		size += exec.SizeOf(b.values[earlier:])
		b.s.account.ReleaseScratch()
		if err := b.share.Cover(&b.s.account, size); err != nil {
			return err
		}
	}
	b.s.run.InputRow = 0
	err := b.encoder.encode(b.values)
	if row := b.s.run.InputRow; err != nil && row > 0 {
		return b.at(b.lines[row-1], "", err)
	}
	return err
}

// takeBack waits for a batch, if it has been started, and returns how many rows it has made.
func (in *copyInput) takeBack(b *rawBatch, f *filling) (rows int64, _ error) {
	e := b.encoder
	if e == nil {
		return 0, nil
	} else if err := b.task.Wait(); err != nil {
		return 0, err
	}
	b.encoder = nil
	rows = e.sink.Rows
	in.showBatch(len(b.lines), rows)
	return rows, f.giveBack(e)
}
