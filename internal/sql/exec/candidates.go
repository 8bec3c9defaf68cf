package exec

import (
	"errors"
	"slices"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// By the time that a far worker of a queue has read the first job, near ones have taken it, and dozens more. So a query
// with SKIP LOCKED that has had to skip rows reads spare ones, and has their leaseholder lock the first that is still free:
//
//	gateway --read 1 + 40 jobs--------> leaseholder
//	        --lock the first of 7..47->             7 to 25 have been taken meanwhile
//	        <------------- 26 ---------
//
// The plan remembers how many it has needed. See journal/queues.md.

const (
	// After a miss it reads leastSpare rows, and sparePerMiss for each that it has skipped. mostSpare is what a queue of
	// 5,000 jobs a second loses in two of the longest trips.
	leastSpare, sparePerMiss, mostSpare = 16, 2, 1500
)

// candidates is the reading of a LockRows' Peeks, outside the session's transaction.
type candidates struct {
	of  *rowLocker
	txn kv.FullTxn

	spare, missed int
	begun         bool // the first page has been read
}

func newCandidates(of *rowLocker, txn kv.FullTxn) *candidates {
	return &candidates{of: of, txn: txn, spare: int(of.spare.Load())}
}

// maxShownWrites bounds the writes that each claim goes through, or a loop of claims would take quadratic time.
const maxShownWrites = 1024

// showOwnWrites has a transaction aside see what the session's has written in the tables of Peeks. It reports whether it
// could.
func (l *LockRows) showOwnWrites(c *Context, aside kv.Txn) (bool, error) {
	own := c.Session.Txn()
	if own.Savepoint() > maxShownWrites {
		return !slices.ContainsFunc(l.Peeks, func(s *Scan) bool { return own.Holds(s.Table.Primary.Span()) }), nil
	}
	var written []kv.Op
	for _, key := range own.Writes() {
		if slices.ContainsFunc(l.Peeks, func(s *Scan) bool { return storesKey(s.Table, key) }) {
			written = append(written, kv.Op{Kind: kv.Get, Key: key})
		}
	}
	if err := c.do(written); err != nil {
		return false, err
	}
	for _, op := range written {
		aside.Put(op.Key, op.Row)
	}
	return true, nil
}

func storesKey(t *catalog.Table, key base.Key) bool {
	holds := func(x *catalog.Index) bool { return x.Span().Contains(key) && x.TableFilter().Holds(key) }
	return holds(t.Primary) || slices.ContainsFunc(t.Indexes, holds)
}

// comeFrom reports whether a scan's rows are locked in the order in which it finds them. The receiver may be nil.
func (a *candidates) comeFrom(s *Scan) bool { return a != nil && a.of.Input == Node(s) }

// end leaves the next run a little less to read, so that a queue which has fallen quiet costs nothing extra.
func (a *candidates) end() {
	a.txn.Rollback()
	a.of.spare.Store(int64(a.spare * 15 / 16))
}

// spareRows returns how many rows to read beyond those that are wanted. The receiver may be nil.
func (a *candidates) spareRows() int {
	if a == nil {
		return 0
	}
	return a.spare
}

// noteMiss counts a row that has been skipped. The receiver may be nil.
func (a *candidates) noteMiss() {
	if a != nil && a.of.MayReadAhead {
		a.missed++
		a.spare = max(a.spare, min(leastSpare+sparePerMiss*a.missed, mostSpare))
	}
}

// shape readies the query for a page. A row that is being deleted would be skipped in any case, and the head of a busy queue
// always has some, so it does not wait for those.
func (a *candidates) shape(q *kv.Query) {
	q.SkipDeleting = !a.of.Shares
	if q.Limit > 0 {
		q.Limit += a.spare
	}
}

// snapshot returns the timestamp at which they are read.
func (a *candidates) snapshot() base.Timestamp {
	at, _ := a.txn.Observed()
	return at
}

// lockFirstFree makes a choice, and returns how many of the ops it has gone through for that.
func lockFirstFree(c *Context, ops []kv.Op, choice kv.Choice) (int, error) {
	wanted := choice.Rows
	for i := range ops {
		ops[i].Choice = &choice
	}
	err := c.do(ops)
	tried := 0
	for i := range ops {
		ops[i].Choice = nil
		if wanted > 0 {
			tried++
		}
		if ops[i].Done {
			wanted--
		}
	}
	return tried, err
}

// classesOfNoRow are those of the errors that concern the connection, the transaction, the plan or the node.
var classesOfNoRow = []string{"08", "0A", "25", "40", "53", "54", "55", "57", "58", "72", "XX"}

// isOfOneRow reports whether an error may be one row's own, such as a filter's division by zero, or its routine's RAISE.
func isOfOneRow(err error) bool {
	failure, ok := errors.AsType[*sqlerr.Error](err)
	isOf := func(class string) bool { return strings.HasPrefix(string(failure.Code), class) }
	return ok && !errors.Is(err, kv.ErrConflict) && !slices.ContainsFunc(classesOfNoRow, isOf)
}
