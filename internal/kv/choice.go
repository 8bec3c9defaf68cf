package kv

import "regionfast/internal/base"

// Choice makes the operations of one Do, which are all Locks with SkipLocked of different keys, candidates in order of
// preference. Only the first few that are free are locked. So a worker of a queue finds its jobs in one trip, however
// many of its candidates others have taken since it read them.
type Choice struct {
	Rows int // the most that are Done
	// ReadAt is when the candidates were read. One that has been written since may be skipped, as if it were locked.
	// Its Op.Written then says when.
	ReadAt base.Timestamp
	// Shares says that the locks are those of RowLocks.Share, which show no rows.
	Shares bool
}
