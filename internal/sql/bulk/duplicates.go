package bulk

import (
	"context"
	"errors"
	"math"

	"regionfast/internal/kv"
	"regionfast/internal/kv/sorted"
)

// A batch of look-ups takes 300 bytes a key, and the rows that it finds. Those may be wide, so it ends once the new rows
// come to lookUpBytes. The stored ones may be wider still, so the batches begin small, and grow while they find little.
const fewestLookUps, mostLookUps, lookUpBytes = 16, 16384, 4 << 20

// FirstDuplicate returns the Duplicate for the earliest of some rows whose key an earlier one has, or is stored now.
// It returns nil if there is none, and locks nothing.
func (s *Sink) FirstDuplicate(ctx context.Context, db kv.DB, runs []sorted.Run) error {
	first := s.repeated(runs)
	line := int64(math.MaxInt64)
	if repeat, ok := errors.AsType[*Duplicate](first); ok {
		line = repeat.Line
	}
	for number, run := range runs {
		if s.streams[number].vacancy == kv.AnyKeys {
			continue
		}
		i, err := firstStored(ctx, db, run, line)
		if err != nil {
			return err
		} else if i >= 0 {
			key, value := run.Row(i)
			line = run.Tags[i]
			first = s.duplicate(runs, number, sorted.Repeat{Key: key, Value: value, Tag: line})
		}
	}
	return first
}

// firstStored returns the row of a run that has the lowest tag among those whose keys are stored. It returns -1 if no
// such tag is below a bound.
func firstStored(ctx context.Context, db kv.DB, run sorted.Run, below int64) (first int, _ error) {
	first = -1
	size := fewestLookUps
	for next := 0; next < run.Len(); {
		var asked []int
		var ops []kv.Op
		for bytes := 0; next < run.Len() && len(ops) < size && bytes < lookUpBytes; next++ {
			if run.Tags[next] < below {
				key, value := run.Row(next)
				bytes += len(value)
				asked = append(asked, next)
				ops = append(ops, kv.Op{Kind: kv.Get, Key: key})
			}
		}
		if err := lookUpAside(ctx, db, ops); err != nil {
			return -1, err
		}
		found := 0
		for i, op := range ops {
			found += len(op.Row)
			if tag := run.Tags[asked[i]]; op.Row != nil && tag < below {
				first, below = asked[i], tag
			}
		}
		if found < lookUpBytes {
			size = min(4*size, mostLookUps)
		}
	}
	return first, nil
}

func lookUpAside(ctx context.Context, db kv.DB, ops []kv.Op) error {
	if len(ops) == 0 {
		return nil
	}
	txn := db.Begin(kv.Options{})
	defer txn.Rollback()
	return txn.Do(ctx, ops)
}
