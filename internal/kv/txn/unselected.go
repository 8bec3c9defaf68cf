package txn

import (
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// A look-up by key locks as it reads, which saves a trip. So it may come to wait for a row that it will not select, or
// for a key that has no row, where PostgreSQL answers at once. The leaseholder therefore shows it the row while it
// waits. If that is of no use, it reads the row at its snapshot instead: see kv.Op.Selects.

// uselessWait is how long it waits all the same. A holder that is at work is about to change the row, and then a read
// of the old one would make the transaction fail.
const uselessWait = time.Second

var errUselessWait = errors.New("the row whose lock it waits for would not be selected")

// lookUps is the operations of one request for locks that have kv.Op.Selects.
type lookUps struct {
	ops     []*kv.Op
	first   [1]*kv.Op // room for a lone one
	sentAt  time.Duration
	useless base.Key // whose row has last been shown to be of no use, if any
}

// lookUpsAmong returns nil unless some operations may do without their locks.
func (t *Txn) lookUpsAmong(ops []*kv.Op) *lookUps {
	if !slices.ContainsFunc(ops, func(op *kv.Op) bool { return op.Selects != nil }) {
		return nil
	}
	l := &lookUps{sentAt: t.c.cfg.Host.Now()}
	l.ops = append(l.first[:0], ops...)
	return l
}

func selects(op *kv.Op, stored []byte) bool {
	return op.Selects == nil || stored != nil && op.Selects.Sift(string(op.Key), stored, nil)
}

// needs reports whether any of the operations has a use for a row.
func (l *lookUps) needs(key base.Key, stored []byte) bool {
	return slices.ContainsFunc(l.ops, func(op *kv.Op) bool {
		return op.Key == key && selects(op, stored) && (op.Selects == nil || op.Rejects == nil || !op.Rejects(key, stored))
	})
}

// hasConditions reports whether the operations may have no use for a row, although it exists.
func (l *lookUps) hasConditions(key base.Key) bool {
	return !slices.ContainsFunc(l.ops, func(op *kv.Op) bool {
		return op.Key == key && (op.Selects == nil || op.Selects.Clauses == nil && op.Rejects == nil)
	})
}

// noteShownRow takes an answer that says that the request waits. A row that is too large to be shown may be of no use
// either, which readInsteadOfLocking will find out.
func (t *Txn) noteShownRow(reply *rpc.Reply) {
	l := t.locks.lookUps
	if l == nil || reply.Key == "" {
		return
	}
	e := t.buf.Entry(reply.Key)
	untouched := e.LockedAt == 0 && !e.Put && e.Delta == nil
	isShown := len(reply.Rows) > 0
	if untouched && (isShown && !l.needs(e.Key, reply.Rows[0].Row) || !isShown && l.hasConditions(e.Key)) {
		l.useless = e.Key
	} else if l.useless == e.Key {
		l.useless = ""
	}
}

// checkUseOfWait fails once the request has waited long enough for a row that is of no use.
func (t *Txn) checkUseOfWait() error {
	if habit := t.locks.aheadOf; habit != nil && !habit.MayDraw() {
		return errNoDrawFollows
	}
	l := t.locks.lookUps
	if l == nil || l.useless == "" {
		return nil
	}
	if t.options.Locking != nil && t.options.Locking.LockTimeout() > 0 || t.c.cfg.Host.Now()-l.sentAt >= uselessWait {
		return errUselessWait
	}
	return nil
}

// readInsteadOfLocking follows errUselessWait, and returns the operations that need no lock. The others are left to ask
// again, and then wait for as long as it takes.
func (t *Txn) readInsteadOfLocking(ctx context.Context, l *lookUps) (answered map[*kv.Op]bool, err error) {
	var entries []*buffer.Entry
	for _, op := range l.ops {
		if e := t.buf.Entry(op.Key); op.Key == l.useless && !e.Known() {
			entries = append(entries, e)
		}
	}
	// A lock would have shown the newest row, and the table may not exist at an older snapshot.
	if t.view.snapshot != 0 {
		err = t.advance(ctx)
	}
	if err == nil {
		err = t.get(ctx, entries)
	}
	if err != nil && !errors.Is(err, kv.ErrConflict) {
		return nil, err
	}
	needed := err != nil || l.needs(l.useless, t.buf.Entry(l.useless).Stored)
	answered = map[*kv.Op]bool{}
	for _, op := range l.ops {
		switch {
		case op.Key != l.useless:
		case needed:
			op.Selects = nil
		default:
			op.Row = nil
			op.Done = false
			answered[op] = true
		}
	}
	return answered, nil
}

// forgoUselessLocks follows the operations of a transaction that speculates. Its commit claims only the rows that it
// has selected, so that another's lock on one of the rest does not refuse it.
func (t *Txn) forgoUselessLocks(ops []kv.Op) {
	for i := range ops {
		if op := &ops[i]; op.Kind == kv.Lock {
			e := t.buf.Entry(op.Key)
			e.Selected = e.Selected || selects(op, op.Row)
			e.ForUpdate = e.Selected
		}
	}
}
