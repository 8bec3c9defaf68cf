package session

import (
	"cmp"
	"fmt"
	"math"

	"regionfast/internal/kv"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// A cursor's query may run before its rows are fetched, and in the time of other statements. Each of its errors still
// goes to one statement, and to no other:
//
//   - An error of a row waits for the fetch that comes to that row.
//   - A timeout, a conflict or the like is the running statement's. A fetch of the rows that it has cost gets 40001.
//   - Once a fetch has failed, the cursor can only be closed, as in PostgreSQL.

// cursor is a position in a result. A query that only reads is run as far as it has been asked for, as a
// coroutine; before the transaction writes, it is run to its end, so that it does not see those writes.
type cursor struct {
	command string
	next    func() ([]types.Value, error, bool) // nil once the query has ended
	stop    func()
	err     error // that has ended the query after the rows so far
	failed  bool  // a fetch has

	keptRows
	position int64       // of the current row, from 1
	scroll   bool        // no row is dropped
	forward  bool        // NO SCROLL
	declared bool        // by DECLARE, so without NO SCROLL it may be asked to go back
	staged   bool        // it has read all its tables, and next only computes what has an effect
	running  bool        // a routine that it calls may neither fetch from it nor close it
	overran  bool        // see exec.ErrOverran; false once its last row has been fetched
	locked   *lockedRows // if its query has FOR UPDATE or FOR SHARE

	readAhead *exec.ReadAhead // until PostgreSQL would have called the routines that it has
	fetcher   *exec.Context   // of the routine that is fetching from it, or nil
	claiming  *exec.Context   // of its query, if that locks rows as they are fetched

	// The session as it was when the client last read from the query, or a routine opened it: see asReader.
	reader      catalog.ID
	definer     catalog.ID
	settings    settings.Values
	keptSetting budget.Share // covers settings
}

func (c *cursor) close() {
	if c.stop != nil {
		c.stop()
	}
	c.dropAll()
	c.keptSetting.Release(c.account)
}

// expect says how many rows are about to be fetched, or 0 for all.
func (c *cursor) expect(rows int) {
	if c.claiming != nil {
		c.claiming.Fetching = int64(cmp.Or(rows, math.MaxInt32))
	}
}

// reach runs the query until it has given row n or has ended, and returns how many rows it has given. It leaves out an
// error that lies beyond that row.
func (c *cursor) reach(n int64) (int64, error) {
	for c.err == nil && c.next != nil && c.count() < n {
		next := c.next
		c.next = nil // so that a function which the query calls cannot drain it
		if row, err, ok := next(); ok {
			c.next = next
			if err == nil {
				err = c.keep(row)
			}
			c.err = err
			if err != nil {
				return c.count(), err
			}
		}
	}
	if c.count() >= n {
		return c.count(), nil
	}
	return c.count(), c.err
}

// checkReadAhead fails if a move to row n would give what routines computed from tables that have changed since.
func (c *cursor) checkReadAhead(n int64) error {
	ahead := c.readAhead
	if ahead != nil && (!ahead.EachRow || !c.staged && n >= c.count()) { // this is the last that counts
		c.readAhead = nil
	}
	return ahead.Err()
}

// mayForget reports whether the cursor had better drop the rows that it has passed. One that has been declared with
// neither SCROLL nor NO SCROLL keeps them for as long as that takes no room that others need.
func (c *cursor) mayForget() bool {
	const remembered = 256 << 10
	if c.scroll || c.staged || c.next == nil || c.bytes+c.spilledBytes <= remembered {
		return false
	}
	return !c.declared || c.forward || c.dropped > 0 || c.lacksSpareRoom()
}

// moveTo makes row n the current one and returns it. If there is none, it stops just outside the rows.
func (c *cursor) moveTo(n int64) ([]types.Value, bool, error) {
	if n <= c.position && c.forward || n <= c.dropped && c.dropped > 0 {
		return nil, false, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "cursor can only scan forward").
			WithHint("Declare it with SCROLL option to enable backward scan.")
	}
	if err := c.checkReadAhead(n); err != nil {
		return nil, false, err
	}
	if c.position == c.count() && n > c.position && c.mayForget() {
		c.dropAll()
	}
	c.skipChanged(n)
	count, err := c.reach(n)
	c.position = min(max(n, 0), count+1)
	c.overran = c.overran && c.position < count
	if err != nil || c.position == 0 || c.position > count {
		return nil, false, err
	}
	row, err := c.row(n)
	return row, err == nil, err
}

var errCursorInterrupted = fmt.Errorf("%w: the cursor's query was stopped together with another statement", kv.ErrConflict)

// readAheadTo is reach for a statement that is not a fetch. It returns only an error that is that statement's.
func (c *cursor) readAheadTo(n int64) error {
	if c.err != nil || c.failed {
		return nil
	}
	_, err := c.reach(n)
	if err == nil || isOwnError(err) {
		return nil
	}
	c.err = errCursorInterrupted
	return err
}

// drain has the cursor, which may be nil, read all that it needs of the tables.
func (c *cursor) drain() error {
	if c == nil || c.staged {
		return nil
	}
	c.expect(0)
	return c.readAheadTo(math.MaxInt64)
}

// runToEnd comes before the commit that a cursor WITH HOLD is to outlast. PostgreSQL computes the remaining rows then,
// so their errors are the commit's.
func (c *cursor) runToEnd() error {
	if c.err == errCursorInterrupted {
		return nil
	}
	_, err := c.reach(math.MaxInt64)
	return err
}

func errCannotRun(portal string) error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "portal %q cannot be run", portal)
}
