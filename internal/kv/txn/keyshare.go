package txn

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// FOR KEY SHARE keeps no payment out, so its holder's rows go on changing, and its snapshot soon cannot move. The rule of
// afterlock.go must not fail it for that. A payment's version looks like one that the lock's last holder has left. But an
// answer misses nothing if the columns that it uses are unchanged, or if its row changed only after the grant.

// pin is a row whose key lock is the only lock that the snapshot has not passed, and its newest version at the grant.
// Another lock's holder may have written the row, and not have been heard of by the row's leaseholder at that time.
type pin struct {
	entry   *buffer.Entry
	written base.Timestamp
}

// isPinned reports whether the snapshot shows a row as the last holder of its key's lock has left it.
func (t *Txn) isPinned(e *buffer.Entry) bool {
	p := t.view.renewal.pinned
	return p.entry == e && e.Read && p.written <= t.view.snapshot
}

// confirmUsedColumns follows the sharing of some rows' keys, if the rows have changed and the snapshot cannot move. It
// returns kv.ErrConflict if the user could tell.
func (t *Txn) confirmUsedColumns(ctx context.Context, rows []*buffer.Entry, user kv.RowUser) error {
	if slices.ContainsFunc(rows, func(e *buffer.Entry) bool { return e.Delta != nil }) {
		return kv.ErrConflict
	}
	if err := t.get(ctx, slices.DeleteFunc(slices.Clone(rows), (*buffer.Entry).NeedsNoGet)); err != nil { // those of a scan
		return err
	} else if err := t.witnessBindingLocks(ctx); err != nil {
		return err
	}
	now, err := t.now(ctx)
	if err != nil {
		return err
	}
	used := make([]usedRow, len(rows))
	for i, e := range rows {
		used[i] = usedRow{e, user}
	}
	return t.recheck(ctx, now.Latest, t.stillServe(used), nil)
}

// stillServe returns the conditions on which some rows that were read at the snapshot give their users the same answers.
func (t *Txn) stillServe(rows []usedRow) rpc.Footprint {
	var read []*buffer.Entry
	columns := map[*buffer.Entry][]row.Column{}
	isUsedWhole := map[*buffer.Entry]bool{}
	for _, r := range rows {
		e := r.entry
		if !e.Read {
			continue
		}
		read = append(read, e)
		var used []row.Column
		if r.user != nil && e.Stored != nil && e.LockedAt == 0 {
			used = r.user.UsedColumns()
		}
		isUsedWhole[e] = isUsedWhole[e] || used == nil
		columns[e] = append(columns[e], used...)
	}
	return buffer.Items(read, func(e *buffer.Entry) rpc.Item {
		if tests, ok := sameColumns(e.Stored, columns[e]); ok && !isUsedWhole[e] {
			return rpc.Item{Key: e.Key, Mode: rpc.Delta, Delta: &row.Delta{Tests: tests}}
		}
		return rpc.Item{Key: e.Key, ReadAt: t.view.snapshot}
	})
}

// sameColumns returns the tests that some columns are as in a row, unless their values are too long to send.
func sameColumns(stored []byte, columns []row.Column) (tests []row.Test, ok bool) {
	slices.Sort(columns)
	bytes := 0
	for _, column := range slices.Compact(columns) {
		f := row.Find(stored, column)
		f.Column = column
		bytes += len(f.Bytes)
		tests = append(tests, row.Test{Comparison: row.Same, Operand: f})
	}
	return tests, bytes <= maxColumnBytes
}
