package sequence

import (
	"context"
	"errors"
	"fmt"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// Position is the stored state of a sequence.
type Position struct {
	Last   int64
	Called bool // Last has been handed out, as with PostgreSQL's is_called
}

// version is a position as one transaction has written it.
type version struct {
	Position
	written base.Timestamp
}

func versionOf(def *catalog.SequenceDef, read *kv.Op) version {
	return version{decodePosition(def, read.Row), read.Written}
}

// The columns of a position's row.
const lastColumn, calledColumn = 1, 2

// block is values that are reserved: count of them, from next on.
type block struct{ next, count int64 }

// isBehind reports whether a block's next value would be a step back from a position.
func (b block) isBehind(at Position, def *catalog.SequenceDef) bool {
	return b.count > 0 && at.Called && !def.Cycle && b.next != at.Last && (b.next < at.Last) == (def.Increment > 0)
}

// Row returns the stored form of a position.
func (p Position) Row() []byte {
	value := row.Append(nil, row.Field{Column: lastColumn, Kind: row.Integer, Int: p.Last})
	if p.Called {
		value = row.Append(value, row.Field{Column: calledColumn, Kind: row.Integer, Int: 1})
	}
	return value
}

// Next returns the position after one more value of a sequence.
func (p Position) Next(table *catalog.Table) (Position, error) {
	b, err := blockAfter(table, p, 1, 1)
	return Position{b.next, true}, err
}

func decodePosition(def *catalog.SequenceDef, stored []byte) Position {
	if stored == nil {
		return Position{Last: def.First}
	}
	return Position{row.Find(stored, lastColumn).Int, row.Find(stored, calledColumn).Int != 0}
}

// moveTries bounds the attempts to move a position.
const moveTries = 3

// mover returns the position that is to follow a stored one, and may change what has been granted.
type mover func(version, *grants) (Position, error)

// move advances a sequence's position, in a transaction of its own. The guard may be nil.
func (q *Allocators) move(ctx context.Context, table *catalog.Table, guard kv.Guard, change mover) error {
	return q.moveUnlessLocked(ctx, table, guard, kv.Wait, change)
}

var errPositionLocked = errors.New("another transaction has locked the sequence's position")

// moveUnlessLocked is move that fails with errPositionLocked under kv.SkipLocked.
func (q *Allocators) moveUnlessLocked(
	ctx context.Context, table *catalog.Table, guard kv.Guard, wait kv.WaitPolicy, change mover,
) error {
	for tries := 1; ; tries++ {
		err := q.moveIn(ctx, q.db.Begin(kv.Options{Guard: guard}), table, wait, change)
		// If it is unknown whether this moved, at worst some values are skipped. The user's own
		// transaction is not in doubt, and must not be told that it is.
		ambiguous := errors.Is(err, kv.ErrAmbiguous)
		switch {
		case !ambiguous && !errors.Is(err, kv.ErrConflict):
			return err
		case tries == moveTries && ambiguous:
			return fmt.Errorf("%w: sequence %q could not be advanced", kv.ErrUnavailable, table.Name)
		case tries == moveTries:
			return err
		}
	}
}

// set is move for a setval, which commits only if the fence holds in its transaction. One whose outcome is unknown is
// not made again, since the values that others have drawn after it would then come twice.
func (q *Allocators) set(ctx context.Context, table *catalog.Table, to Position, fence func(kv.FullTxn) error) error {
	// The move commits as a schema change does, so that no node goes on with a block from before.
	guard := q.lease.Change(catalog.Position(table.ID))
	for tries := 1; ; tries++ {
		txn := q.db.Begin(kv.Options{Guard: guard})
		err := q.moveIn(ctx, txn, table, kv.Wait, func(_ version, granted *grants) (Position, error) {
			*granted = grants{}
			return to, fence(txn)
		})
		if errors.Is(err, kv.ErrAmbiguous) {
			return fmt.Errorf("%w: sequence %q may or may not have been set", kv.ErrUnavailable, table.Name)
		} else if !errors.Is(err, kv.ErrConflict) || tries == moveTries {
			return err
		}
	}
}

// moveIn changes a sequence's position in a new transaction, and ends that.
func (q *Allocators) moveIn(
	ctx context.Context, txn kv.Txn, table *catalog.Table, wait kv.WaitPolicy, change mover,
) error {
	defer txn.Rollback()
	ops := []kv.Op{{Kind: kv.Lock, Wait: wait, Key: table.SequenceKey()}}
	if err := txn.Do(ctx, ops); err != nil {
		return err
	} else if wait == kv.SkipLocked && !ops[0].Done {
		return errPositionLocked
	}
	granted := q.grantsIn(ops[0].Row, ops[0].Written)
	next, err := change(versionOf(table.Sequence, &ops[0]), &granted)
	if err != nil {
		return err
	}
	txn.Put(ops[0].Key, granted.appendTo(next.Row()))
	return txn.Commit(ctx)
}

// blockAfter returns up to size values that follow a position, of which so many are sure to be used.
func blockAfter(table *catalog.Table, at Position, needed, size int64) (block, error) {
	def := table.Sequence
	first := at.Last
	limit := def.Max
	restart := def.Min
	step := uint64(def.Increment)
	side := "maximum"
	room := func() uint64 { return uint64(limit-first) / step }
	if def.Increment < 0 {
		limit = def.Min
		restart = def.Max
		step = uint64(-def.Increment)
		side = "minimum"
		room = func() uint64 { return uint64(first-limit) / step }
	}
	switch within := def.Min <= first && first <= def.Max; {
	case within && !at.Called:
	case within && room() > 0:
		first += def.Increment
	case def.Cycle:
		first = restart
	default:
		return block{}, sqlerr.New(sqlerr.SequenceGeneratorLimitExceeded,
			"nextval: reached %s value of sequence %q (%d)", side, table.Name, limit)
	}
	// No node takes much of what is left, since a block that it does not use is lost.
	return block{first, int64(min(uint64(size-1), max(room()/1024, uint64(needed-1)), room())) + 1}, nil
}

func (b block) end(def *catalog.SequenceDef) Position {
	return Position{b.next + (b.count-1)*def.Increment, true}
}

// reserved is a block, and the timestamp of its reservation. It is that transaction's kv.Guard, only so as to learn this.
type reserved struct {
	block
	committedAt base.Timestamp
}

// BeginAttempt implements kv.Guard.
func (r *reserved) BeginAttempt(context.Context) (kv.Window, error) { return kv.Window{}, nil }

// EndAttempt implements kv.Guard.
func (r *reserved) EndAttempt(committed base.Timestamp, _ bool) { r.committedAt = committed }

// reserve moves a sequence past a block of up to size values. Actual corrects the stored position first.
func (q *Allocators) reserve(
	ctx context.Context, table *catalog.Table, size int64, actual func(version) Position,
) (r reserved, err error) {
	err = q.move(ctx, table, &r, func(at version, _ *grants) (_ Position, err error) {
		r.block, err = blockAfter(table, actual(at), 1, size)
		return r.end(table.Sequence), err
	})
	if err != nil {
		return reserved{}, err
	}
	return r, nil
}
