package txn

import (
	"context"
	"slices"

	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// A read of a whole row conflicts with every write to it. So a transaction that looks up the currency of a busy
// account, and then writes, would hardly ever commit. A Get that names its columns relies only on those. It is kept as
// a declined delta is: as tests that the row passes, which Validate and Commit have the leaseholder check again.

// The tests travel with the commit, so a transaction reads only its first rows in this way, and only short values.
const maxEntriesForColumns, maxColumnBytes = 256, 512

// readsColumns reports whether an operation is to rely on some columns of its row, and not on all.
func (t *Txn) readsColumns(op *kv.Op, e *buffer.Entry) bool {
	if op.Columns == nil || op.Kind != kv.Get || e.Known() || e.Put || e.Absent {
		return false
	}
	isInteractive := t.options.MayWrite && !t.mode.Assumes() && t.predicted.offer == nil && !t.isMember()
	if !isInteractive || t.buf.Len() > maxEntriesForColumns || t.takesTurn(op) {
		return false
	}
	isRead := func(f row.Field) bool { return slices.Contains(op.Columns, f.Column) }
	return e.Delta == nil || !slices.ContainsFunc(e.Delta.Adds, isRead) && !slices.ContainsFunc(e.Delta.Sets, isRead)
}

func (t *Txn) readsWholeRow(op *kv.Op) bool {
	return op.Columns == nil || !t.readsColumns(op, t.buf.Entry(op.Key))
}

// getColumns reads rows at the snapshot, and notes the columns that the operations name. An operation whose row does
// not suit that is changed into an ordinary Get.
func (t *Txn) getColumns(ctx context.Context, ops []*kv.Op) error {
	var entries []*buffer.Entry
	for _, op := range ops {
		entries = append(entries, t.buf.Entry(op.Key))
	}
	call, err := t.readCall(ctx, rpc.Get)
	if err != nil {
		return err
	}
	wanted := buffer.Keys(entries, nil) // it outlasts the call
	call.Footprint = wanted
	rows := make([]rpc.Row, len(wanted.Items))
	err = t.getOrForeseen(ctx, call, func(share rpc.Footprint, reply *rpc.Reply) error {
		copy(rows[wanted.From(share.First()):], reply.Rows)
		return nil
	})
	if err != nil {
		return err
	}
	for _, op := range ops {
		e := t.buf.Entry(op.Key)
		got := rows[wanted.From(op.Key)]
		if t.noteColumns(e, got, op.Columns) {
			continue
		}
		op.Columns = nil
		if !e.NeedsNoGet() && e.Agrees(got.Row) {
			t.noteGot(e, got)
		}
	}
	return nil
}

// noteColumns takes in some columns of a row as it is at the snapshot, and reports whether it could.
func (t *Txn) noteColumns(e *buffer.Entry, got rpc.Row, columns []row.Column) bool {
	if got.Row == nil || !e.Agrees(got.Row) {
		return false
	}
	tests := slices.Clip(e.Tests)
	bytes := 0
	for _, column := range columns {
		if e.SameTest(column) < 0 {
			f := row.Find(got.Row, column)
			f.Column = column
			f.Bytes = slices.Clone(f.Bytes)
			bytes += len(f.Bytes)
			tests = append(tests, row.Test{Comparison: row.Same, Operand: f})
		}
	}
	if bytes > maxColumnBytes {
		return false
	}
	e.Exists = true
	e.Tests = tests
	t.noteReport(e, validity{from: got.Written, until: t.view.snapshot}) // the earlier tests hold there too
	return true
}
