package kv

import (
	"cmp"
	"context"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// ClosedAfter is the age from which nearly every replica can say what has changed up to a timestamp, with no trip to
// the leaseholder: the closed timestamp's lag, two of its announcements, and the longest way.
const ClosedAfter = 1800 * time.Millisecond

// ChangeTick is the unit in which a reader of changes moves through time: about a microsecond. A page that cannot hold
// all that was asked for ends at a multiple of it. That leaves a change feed room to number the rows of a transaction.
const ChangeTick base.Timestamp = 1024

// FloorTick rounds a timestamp down to a multiple of ChangeTick.
func FloorTick(t base.Timestamp) base.Timestamp { return t - t%ChangeTick }

// CeilTick rounds a timestamp up to a multiple of ChangeTick.
func CeilTick(t base.Timestamp) base.Timestamp { return FloorTick(t + ChangeTick - 1) }

// ChangeQuery asks for the committed writes to some spans with After < timestamp <= Through.
type ChangeQuery struct {
	Spans          []base.Span // in ascending order, apart, and none empty
	After, Through base.Timestamp
	Mode           ChangeMode
	// MaxBytes is about the most that the page holds. The writes of one ChangeTick are never divided.
	MaxBytes int
}

// ChangeMode says which writes a ChangeQuery wants.
type ChangeMode uint8

// The modes.
const (
	// EveryChange returns every write, in commit order. It needs the MVCC history from After on.
	EveryChange ChangeMode = iota
	// EveryChangeWithPrevious also returns the row that each write replaced, and its trail.
	EveryChangeWithPrevious
	// NewestChange returns only the last write of each key, in order of key. It needs the history from After on only
	// in ranges where a row has been deleted since then.
	NewestChange
)

// Change is one committed write.
type Change struct {
	Key      base.Key
	Version  base.Version
	Row      []byte // nil for a deletion
	Previous []byte // nil if the key had no row, or if the mode does not ask for it
	// PreviousOmitted says that both rows together did not fit in a message. Read the key just below the version.
	PreviousOmitted bool
	Trail           Trail       // see InSteps
	unapplied       *stepDeltas // only in a change from InSteps: see Applied
	place           uint32
}

// Code is the change's form between nodes.
func (c *Change) Code(coder *codec.Coder) {
	codec.String(coder, &c.Key)
	codec.Uint(coder, &c.Version.Time)
	coder.Txn(&c.Version.Txn)
	coder.Bytes(&c.Row)
	coder.Bytes(&c.Previous)
	coder.Bool(&c.PreviousOmitted)
	codec.String(coder, &c.Trail)
}

// Size is about the memory that the change takes.
func (c *Change) Size() int { return len(c.Key) + len(c.Row) + len(c.Previous) + len(c.Trail) + 120 }

// CommitOrder orders changes by transaction, the oldest first, and within a transaction by key.
func CommitOrder(a, b Change) int {
	return cmp.Or(a.Version.Compare(b.Version), cmp.Compare(a.Key, b.Key))
}

// ChangePage is the answer to a ChangeQuery, or its beginning.
type ChangePage struct {
	Changes []Change
	// Through is the resolved timestamp: Changes has every write up to it, and there will never be another.
	// It is above the query's After. With NewestChange it is always the query's Through.
	Through base.Timestamp
	// Rest is the spans that are still to be read, with NewestChange.
	Rest []base.Span
}

// WholeChanges is Cluster.Changes with no Previous omitted.
func WholeChanges(ctx context.Context, db DB, cluster Cluster, query ChangeQuery) (ChangePage, error) {
	page, err := cluster.Changes(ctx, query)
	for i := 0; i < len(page.Changes) && err == nil; i++ {
		if change := &page.Changes[i]; change.PreviousOmitted {
			txn := db.Begin(Options{At: change.Version.Time - 1})
			ops := []Op{{Kind: Get, Key: change.Key}}
			err = txn.Do(ctx, ops)
			txn.Rollback()
			change.Previous = ops[0].Row
			change.PreviousOmitted = false
		}
	}
	return page, err
}

// Density returns the bytes of changes for each second of a page that began after some timestamp.
func (p *ChangePage) Density(after base.Timestamp) (bytesPerSecond int64) {
	bytes := 0
	for i := range p.Changes {
		bytes += p.Changes[i].Size()
	}
	return int64(float64(bytes) / max(p.Through.Sub(after), time.Millisecond).Seconds())
}

// Narrow ends the query where its page would fill at the Density of the last one, which may be zero.
//
// Replicas find changes in order of key. So a query for more than fits reads many that are then dropped, until enough
// of the earliest have been found. A reader that is far behind spares itself that.
func (q *ChangeQuery) Narrow(bytesPerSecond int64) {
	if seconds := float64(q.MaxBytes) / float64(bytesPerSecond); seconds < q.Through.Sub(q.After).Seconds() {
		end := q.After.Add(time.Duration(seconds * float64(time.Second)))
		q.Through = min(q.Through, FloorTick(end)+ChangeTick)
	}
}

// FarBehind is the backlog from which a reader should ask for the largest pages that it can hold. Each page costs a
// pass over every block that has a later change, so with small ones a long backlog might never be worked off.
const FarBehind = 15 * time.Second
