package routine

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plpgsql"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Cursors is the session's cursors, as a routine uses them. The client can fetch from those that a routine has opened.
type Cursors interface {
	// OpenCursor makes a cursor over some rows, and returns its name, which it chooses if none is given.
	OpenCursor(name string, q CursorQuery) (string, error)
	// MoveCursor is FETCH or MOVE. It returns how many rows it has passed, and the last of them.
	MoveCursor(
		c *exec.Context, name string, direction pg.FetchDirection, count int64,
	) (moved int64, last []types.Value, _ []exec.Output, _ error)
	CloseCursor(name string) error
}

// CursorQuery is the query of a cursor that a routine opens, once it has read all its tables.
type CursorQuery struct {
	Columns []exec.Output
	// Rows, which may be nil, belongs to OpenCursor, even if that fails.
	Rows *exec.RowQueue
	// Failure, if not nil, is the error that has ended the query after Rows.
	Failure error
	// Finish, if not nil, makes each of Rows into one of the cursor's, with Params: see plan.InStages.
	Finish      *exec.Plan
	Params      []types.Value
	ForwardOnly bool
	// Overran says that the cursor may not be closed before its last row: see exec.ErrOverran.
	Overran   bool
	ReadAhead *exec.ReadAhead
}

// open has a cursor's query read all its tables.
func (f *frame) open(s *plpgsql.Open) error {
	if err := f.checkIsCursor(s.Cursor); err != nil {
		return err
	}
	for _, arg := range s.Args {
		if err := f.evaluateInto(arg.Target, arg.Value); err != nil {
			return err
		}
	}
	readAhead := new(exec.ReadAhead)
	f.inner.ReadAhead = readAhead
	found, err := f.rowsOf(s.Rows, forCursor)
	f.inner.ReadAhead = nil
	if err != nil {
		return err
	}
	if found.plan == nil || !found.plan.ReturnsRows {
		return sqlerr.New(sqlerr.InvalidCursorDefinition, "cannot open a statement that returns no rows as a cursor")
	}
	readAhead.EachRow = found.callsForEachRow
	name := f.values[s.Cursor.Index].Str()
	if name == "" && s.Cursor.Constant {
		found.queue.Close()
		return sqlerr.New(sqlerr.ErrorInAssignment, "variable %q is declared CONSTANT", s.Cursor.Name)
	}
	name, err = f.session.OpenCursor(name, CursorQuery{
		Columns: found.plan.Columns, Rows: found.queue, Failure: found.failure, Finish: found.finish, Params: found.params,
		ForwardOnly: s.Scroll == plpgsql.NoScroll, Overran: found.overran, ReadAhead: readAhead,
	})
	f.values[s.Cursor.Index] = types.NewString(name)
	if err == nil && len(s.Args) > 0 { // PostgreSQL assigns them with a SELECT INTO
		f.rowCount = 1
		f.setFound(true)
	}
	return err
}

func (f *frame) checkIsCursor(v *plpgsql.Variable) error {
	if f.types[v.Index] != types.RefCursor {
		return sqlerr.New(sqlerr.DatatypeMismatch, "variable %q must be of type cursor or refcursor", v.Name)
	}
	return nil
}

func (f *frame) cursorName(v *plpgsql.Variable) (string, error) {
	if f.values[v.Index].IsNull() {
		return "", sqlerr.New(sqlerr.NullValueNotAllowed, "cursor variable %q is null", v.Name)
	}
	return f.values[v.Index].Str(), f.checkIsCursor(v)
}

func (f *frame) fetch(s *plpgsql.Fetch) error {
	name, err := f.cursorName(s.Cursor)
	count := types.NewInt(s.Fixed)
	if err == nil && s.Count != nil {
		count, err = f.evaluateAs(s.Count, types.Int8)
	}
	if err != nil {
		return err
	}
	if count.IsNull() {
		return sqlerr.New(sqlerr.NullValueNotAllowed, "relative or absolute cursor position is null")
	}
	moved, row, columns, err := f.session.MoveCursor(f.inner, name, s.Direction, count.Int())
	if err != nil {
		return err
	}
	f.rowCount = moved
	f.setFound(moved > 0)
	if s.Into == nil {
		return nil
	}
	return f.assignRow(s.Into, row, recordOf(columns))
}

func (f *frame) close(cursor *plpgsql.Variable) error {
	name, err := f.cursorName(cursor)
	if err != nil {
		return err
	}
	return f.session.CloseCursor(name)
}

// closeAfterLoop closes the cursor of a FOR loop, and forgets its name unless the routine had given it one.
func (f *frame) closeAfterLoop(cursor *plpgsql.Variable, named bool) {
	f.close(cursor)
	if !named {
		f.values[cursor.Index] = types.Null
	}
}

// overCursor runs a FOR loop over a bound cursor, which the loop's body may move too.
func (f *frame) overCursor(s *plpgsql.Loop) (advancer, error) {
	f.declared[s.Targets[0].Index].loose = true
	f.types[s.Targets[0].Index] = types.Record
	delete(f.carried, s.Targets[0].Index)
	next := &plpgsql.Fetch{Cursor: s.Cursor.Cursor, Direction: pg.FetchDirection_FETCH_FORWARD, Fixed: 1, Into: s.Targets}
	return func() (bool, error) {
		count, found := f.rowCount, f.values[f.found] // the loop's body sees them as they were
		err := f.fetch(next)
		more := f.rowCount > 0
		f.rowCount, f.values[f.found] = count, found
		return more, err
	}, f.open(s.Cursor)
}

// endTransaction is COMMIT or ROLLBACK. The session begins another transaction at once.
func (f *frame) endTransaction(s *plpgsql.EndTransaction) error {
	if !f.routine.Procedure || !f.inner.OnlyInProcedures() {
		return ErrCannotEndTransaction
	}
	if f.cursorLoops > 0 {
		return sqlerr.Unsupported("COMMIT or ROLLBACK in a loop over a cursor").WithHint("Loop over the query itself.")
	}
	return f.session.EndTransaction(s.Commit, s.Chain)
}

// ErrCannotEndTransaction is for a COMMIT or ROLLBACK where PostgreSQL allows none.
var ErrCannotEndTransaction = sqlerr.New(sqlerr.InvalidTransactionTermination, "invalid transaction termination").
	WithHint("Only a procedure or a DO block may, outside any transaction block, EXCEPTION block, SET clause or SECURITY DEFINER.")
