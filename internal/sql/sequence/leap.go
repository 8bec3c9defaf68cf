package sequence

import (
	"context"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// An unsafe recovery may take a position back, while rows and the world outside keep the values that followed it. So
// the sequence goes past the values in its columns, and then leaps over those that may be anywhere else.

const (
	// reach is how many values a sequence may have lost: six hours' worth, at 50,000 a second. A row that is further
	// ahead has been given its value by hand, such as the highest integer, and must not use the sequence up.
	reach = 1 << 30
	// wideReach is that for a bigint column, whose values may have followed a schedule at its steepest.
	wideReach = 1 << 36
	// leap is five minutes' worth at that rate. No sequence gives up more than 1/leapShare of what it has left.
	leap, leapShare = 1 << 24, 1024
)

// Stored returns a sequence's position as a transaction finds it, by a Get or a Lock.
func Stored(ctx context.Context, txn kv.Txn, table *catalog.Table, how kv.OpKind) (Position, error) {
	ops := []kv.Op{{Kind: how, Key: table.SequenceKey()}}
	err := txn.Do(ctx, ops)
	return decodePosition(table.Sequence, ops[0].Row), err
}

// Reach returns the furthest value that a sequence may have handed out, before it went back to this position.
func (p Position) Reach(def *catalog.SequenceDef, column *types.Type) int64 {
	steps := uint64(reach)
	if column.Is(types.Int8) {
		steps = wideReach
	}
	return p.Last + int64(min(p.room(def, def.Min, def.Max), steps))*def.Increment
}

// Past returns the first position at which a value has been handed out, or skipped.
func (p Position) Past(def *catalog.SequenceDef, value int64) Position {
	if (value > p.Last) != (def.Increment > 0) && value != p.Last {
		return p
	}
	steps := Position{Last: p.Last}.room(def, value, value)
	return Position{p.Last + int64(steps)*def.Increment, true}
}

// Leap returns a position some way on. The sequence's columns can hold the values between two limits.
func (p Position) Leap(def *catalog.SequenceDef, lowest, highest int64) Position {
	steps := min(p.room(def, max(lowest, def.Min), min(highest, def.Max))/leapShare, leap)
	if steps == 0 {
		return p
	}
	return Position{p.Last + int64(steps)*def.Increment, true}
}

// room returns how many steps lie between a position and the limit that it moves towards.
func (p Position) room(def *catalog.SequenceDef, lowest, highest int64) uint64 {
	switch {
	case def.Increment > 0 && p.Last < highest:
		return uint64(highest-p.Last) / uint64(def.Increment)
	case def.Increment < 0 && p.Last > lowest:
		return uint64(p.Last-lowest) / uint64(-def.Increment)
	}
	return 0
}
