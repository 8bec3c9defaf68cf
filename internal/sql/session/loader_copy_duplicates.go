package session

import (
	"cmp"
	"errors"

	"regionfast/internal/kv"
	"regionfast/internal/kv/sorted"
	"regionfast/internal/sql/bulk"
)

// A COPY that goes in blocks learns only at its commit that some keys are taken, and not which comes first in its data.
// So its second run makes the blocks again, and looks their keys up beside the transaction, keeping nothing. It does the
// same before it reports any other error in the data, since an earlier line may repeat a stored key.

// isOfData reports whether a COPY has failed for one of its lines.
func isOfData(err error) bool {
	_, isDuplicate := errors.AsType[*bulk.Duplicate](err)
	return isDuplicate || isVerdict(err) && !errors.Is(err, kv.ErrOutOfMemory)
}

// firstError returns the Duplicate for the first of a sink's rows whose key is taken, or else the error, which may be
// nil, that has come after those rows.
func (in *copyInput) firstError(sink *bulk.Sink, runs func() []sorted.Run, later error) error {
	s := in.s
	if later != nil && (!isOfData(later) || s.Optimistic()) { // that error is no answer, and another run follows
		return later
	}
	return cmp.Or(sink.FirstDuplicate(s.env.Context, s.engine.config.DB, runs()), later)
}

// awaitKeysInUse waits for the transactions whose locks have had the last run's commit refused. It keeps no lock, since
// a block is refused for its own transaction's locks too.
func (in *copyInput) awaitKeysInUse() error {
	s := in.s
	var locks []kv.Op
	for _, key := range s.runner.lastOccupied().InUse {
		locks = append(locks, kv.Op{Kind: kv.Lock, Key: key})
	}
	if locks == nil {
		return nil
	} else if err := s.Txn().Do(s.env.Context, locks); err != nil {
		return err
	}
	for _, lock := range locks {
		s.Txn().Unlock(lock.Key)
	}
	return nil
}
