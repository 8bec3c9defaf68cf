package sequence

import (
	"context"
	"errors"
	"fmt"

	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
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
func (q *Allocators) Read(ctx context.Context, pin *catalog.Pin, table *catalog.Table) (Position, error) {
	pin.UsePosition(table.ID)
	if err := pin.ConfirmSequence(ctx, table); err != nil {
		return Position{}, err
	}
	a, err := q.take(ctx, table)
	if err != nil {
		return Position{}, err
	}
	defer a.release()
	at, err := q.show(ctx, a, table)
	if err != nil {
		return Position{}, err
	}
	return at, pin.ConfirmSequence(ctx, table)
}

func (q *Allocators) show(ctx context.Context, a *allocator, table *catalog.Table) (Position, error) {
	read, err := kv.View(q.db, func(txn kv.Txn) (*kv.Op, error) {
		ops := []kv.Op{{Kind: kv.Get, Key: table.SequenceKey()}}
		return &ops[0], txn.Do(ctx, ops)
	})
	if err != nil {
		return Position{}, err
	}
	stored := versionOf(table.Sequence, read)
	if at, isOurs := a.ordered.show(table.Sequence, stored); isOurs {
		return at, nil
	} else if a.owns(stored) {
		return a.handed, nil
	} else if !mayGoBack(read.Row) {
		return stored.Position, nil
	}
	for tries := 1; ; tries++ {
		at, err := q.fix(ctx, table)
		if !errors.Is(err, kv.ErrConflict) && !errors.Is(err, kv.ErrAmbiguous) {
			return at, err
		} else if tries == moveTries { // the user's own transaction is not in doubt
			return at, fmt.Errorf("%w: sequence %q could not be read", kv.ErrUnavailable, table.Name)
		}
	}
}

// show returns the last value that the node has handed out, if the stored position is the end of its block.
func (o *ordered) show(def *catalog.SequenceDef, stored version) (_ Position, isOurs bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	// After GiveBack, handed is the next value. A client would take that for one that has been drawn.
	if o.def.Generation != def.Generation || !o.owns(stored) || !o.handed.Called {
		return Position{}, false
	}
	o.floor = o.handed
	return o.handed, true
}

// mayGoBack reports whether a position's row may be the end of a block of which a part can be given back.
func mayGoBack(stored []byte) bool {
	shown := row.Find(stored, shownColumn)
	called := row.Find(stored, calledColumn).Int != 0
	return called && (shown.Kind == row.Null || shown.Int != row.Find(stored, lastColumn).Int)
}

// fix returns the stored position, once it has made sure that no node will give back any value up to it.
func (q *Allocators) fix(ctx context.Context, table *catalog.Table) (Position, error) {
	txn := q.db.Begin(kv.Options{})
	defer txn.Rollback()
	ops := []kv.Op{{Kind: kv.Lock, Key: table.SequenceKey()}}
	if err := txn.Do(ctx, ops); err != nil {
		return Position{}, err
	}
	at := decodePosition(table.Sequence, ops[0].Row)
	if mayGoBack(ops[0].Row) {
		txn.Put(ops[0].Key, row.Append(at.Row(), row.Field{Column: shownColumn, Kind: row.Integer, Int: at.Last}))
	}
	return at, txn.Commit(ctx)
}
