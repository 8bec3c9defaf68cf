package sequence

import (
	"context"
	"errors"
	"fmt"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// A client may take last_value as a mark, and expect every later value to lie beyond it. But the stored position is the
// end of some node's block, and that node gives back what it has not handed out if nobody has written the row since.
// So a position is shown only once it can no longer go back. The node that has the block shows where it really is. Any
// other writes the row as it is, with a note that spares the next reader that write.

// shownColumn is the column of a position's row that has the last value again, once that has been shown. An addition
// leaves it behind, and any other move drops it.
const shownColumn = 3

// Read returns a sequence's position. Unless the sequence is set or cycles, that does not go back, and a Drawing that
// begins afterwards gets only values beyond it.
func (q *Allocators) Read(ctx context.Context, pin *catalog.Pin, table *catalog.Table, d *Drawing) (Position, error) {
	pin.UsePosition(table.ID)
	if err := pin.ConfirmSequence(ctx, table); err != nil {
		return Position{}, err
	}
	a, err := q.take(ctx, table)
	if err != nil {
		return Position{}, err
	}
	defer a.release()
	at, err := q.show(ctx, a, table, d)
	if err != nil {
		return Position{}, err
	}
	a.ordered.noteShown(at)
	return at, pin.ConfirmSequence(ctx, table)
}

// ReadPast returns the position that was stored at a transaction's snapshot, which is at or beyond every value that had
// been handed out by then. If it has not moved since, Read knows better.
func (q *Allocators) ReadPast(
	ctx context.Context, past kv.Txn, at base.Timestamp, table *catalog.Table,
) (_ Position, moved bool, _ error) {
	ops := []kv.Op{{Kind: kv.Get, Key: table.SequenceKey()}}
	if err := past.Do(ctx, ops); err != nil {
		return Position{}, false, err
	}
	if ops[0].Row == nil && table.Sequence.Generation != 0 && table.Written > at { // a RESTART begins another row
		return Position{}, false, sqlerr.New(sqlerr.SnapshotTooOld,
			"sequence %q has been altered since the time that is being read", table.Name)
	}
	present, err := q.readRow(ctx, table)
	if err != nil {
		return Position{}, false, err
	}
	return decodePosition(table.Sequence, ops[0].Row), present.Written != ops[0].Written, nil
}

// noteShown keeps calls from drawing behind a position. A member of a group could otherwise do so after it has seen
// the reader's writes, since it counts on this node's own order for those.
func (o *ordered) noteShown(at Position) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if at != o.handed {
		o.passedAt = time.Now()
	}
}

func (q *Allocators) show(ctx context.Context, a *allocator, table *catalog.Table, d *Drawing) (Position, error) {
	read, err := q.readRow(ctx, table)
	if err != nil {
		return Position{}, err
	}
	granted := q.grantsIn(read.Row, read.Written)
	if len(granted.spans) > 0 {
		now, err := q.lease.Now(ctx)
		if err != nil {
			return Position{}, err
		}
		present := max(tickOf(max(now, d.Until())), a.ordered.latestTick())
		// Since an older definition's span was granted, a larger CACHE may have handed out values beyond it.
		if s := granted.spanFrom(present); s != nil && s.from <= present && s.definition == table.Written {
			return Position{s.lastOf(present), true}, q.cfg.AwaitPast(ctx, present.last())
		}
	}
	if holder := granted.holder; holder != (base.Process{}) && holder != q.self && q.cfg.Peers != nil {
		if shown, err := q.ask(ctx, table, message{to: holder, behind: d.Until()}); err == nil {
			return Position{shown.next, true}, nil
		}
	}
	stored := versionOf(table.Sequence, read)
	at, isOurs, hasRight := a.ordered.show(table.Sequence, stored)
	switch {
	case hasRight:
		return at, nil
	case isOurs:
	case a.owns(stored):
		at = a.handed
	case !mayGoBack(read.Row):
		at = stored.Position
	default:
		at, granted, err = q.insistOnFixing(ctx, table)
	}
	if err != nil || granted.until == 0 {
		return at, err
	}
	return at, q.cfg.AwaitPast(ctx, granted.until) // till when others may draw lower values
}

func (q *Allocators) readRow(ctx context.Context, table *catalog.Table) (*kv.Op, error) {
	return kv.View(q.db, func(txn kv.Txn) (*kv.Op, error) {
		ops := []kv.Op{{Kind: kv.Get, Key: table.SequenceKey()}}
		return &ops[0], txn.Do(ctx, ops)
	})
}

func (q *Allocators) insistOnFixing(ctx context.Context, table *catalog.Table) (Position, grants, error) {
	for tries := 1; ; tries++ {
		at, granted, err := q.fix(ctx, table)
		if !errors.Is(err, kv.ErrConflict) && !errors.Is(err, kv.ErrAmbiguous) {
			return at, granted, err
		} else if tries == moveTries { // the user's own transaction is not in doubt
			return at, granted, fmt.Errorf("%w: sequence %q could not be read", kv.ErrUnavailable, table.Name)
		}
	}
}

// show returns the last value that the node has handed out, if the stored position is the end of its block.
func (o *ordered) show(def *catalog.SequenceDef, stored version) (_ Position, isOurs, hasRight bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	// After GiveBack, handed is the next value. A client would take that for one that has been drawn.
	if o.def.Generation != def.Generation || !o.owns(stored) || !o.handed.Called {
		return Position{}, false, false
	}
	o.floor = o.handed
	return o.handed, true, o.right.until != 0
}

// mayGoBack reports whether a position's row may be the end of a block of which a part can be given back.
func mayGoBack(stored []byte) bool {
	shown := row.Find(stored, shownColumn)
	called := row.Find(stored, calledColumn).Int != 0
	return called && (shown.Kind == row.Null || shown.Int != row.Find(stored, lastColumn).Int)
}

// fix returns the stored position, once it has made sure that no node will give back any value up to it.
func (q *Allocators) fix(ctx context.Context, table *catalog.Table) (Position, grants, error) {
	txn := q.db.Begin(kv.Options{})
	defer txn.Rollback()
	ops := []kv.Op{{Kind: kv.Lock, Key: table.SequenceKey()}}
	if err := txn.Do(ctx, ops); err != nil {
		return Position{}, grants{}, err
	}
	granted := q.grantsIn(ops[0].Row, ops[0].Written)
	at := decodePosition(table.Sequence, ops[0].Row)
	if mayGoBack(ops[0].Row) {
		shown := row.Append(at.Row(), row.Field{Column: shownColumn, Kind: row.Integer, Int: at.Last})
		txn.Put(ops[0].Key, granted.appendTo(shown))
	}
	return at, granted, txn.Commit(ctx)
}
