package routine

import (
	"cmp"
	"errors"
	"slices"

	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plpgsql"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// RETURN, EXIT and CONTINUE unwind as errors do.

var errReturn = errors.New("RETURN")

type jump struct{ *plpgsql.Exit }

func (jump) Error() string { return "EXIT or CONTINUE" }

// ErrNoGuessing has a transaction run again without assumptions, since it has come to something that cannot rest on
// them.
var ErrNoGuessing = errors.New("a routine cannot go on from a guess")

func (f *frame) runBody() error {
	err := f.block(f.Body)
	if err != nil && err != errReturn {
		return err
	} else if f.returnedType != nil {
		return f.yieldValue(f.returned, f.returnedType)
	} else if f.routine.Set || len(f.results) > 0 {
		return nil
	} else if err := f.yieldOutputs(); err != nil || len(f.results) > 0 {
		return err
	}
	return sqlerr.New(sqlerr.NoReturnStatement, "control reached end of function without RETURN")
}

func (f *frame) statements(list []plpgsql.Statement) (err error) {
	for i := 0; i < len(list) && err == nil; i++ {
		switch s := list[i].(type) {
		case *plpgsql.Block:
			err = f.block(s)
		case *plpgsql.Assign:
			err = f.evaluateInto(s.Target, s.Value)
		case *plpgsql.Case:
			err = f.choose(s)
		case *plpgsql.Loop:
			err = f.loop(s)
		case *plpgsql.Exit:
			var now bool
			if now, err = f.holds(s.When); now {
				err = jump{s}
			}
		case *plpgsql.Return:
			err = f.returnStatement(s)
		case *plpgsql.Run:
			err = f.runStatement(s)
		case *plpgsql.Open:
			err = f.open(s)
		case *plpgsql.Fetch:
			err = f.fetch(s)
		case *plpgsql.Close:
			err = f.close(s.Cursor)
		case *plpgsql.EndTransaction:
			err = f.endTransaction(s)
		case *plpgsql.Raise:
			err = f.raise(s)
		case *plpgsql.Diagnose:
			err = f.diagnose(s)
		}
	}
	return err
}

func (f *frame) block(b *plpgsql.Block) (err error) {
	for _, d := range b.Declarations {
		if err := f.declare(d); err != nil {
			return err
		}
	}
	if b.Handlers == nil {
		err = f.statements(b.Body)
	} else {
		err = f.try(b)
	}
	if j, ok := err.(jump); ok && j.To == plpgsql.Statement(b) {
		return nil
	}
	return err
}

func (f *frame) choose(s *plpgsql.Case) error {
	if s.Subject != nil {
		f.declared[s.Subject.Target.Index].loose = true
		if err := f.evaluateInto(s.Subject.Target, s.Subject.Value); err != nil {
			return err
		}
	}
	for _, branch := range s.Branches {
		if taken, err := f.holds(branch.When); err != nil {
			return err
		} else if taken {
			return f.statements(branch.Body)
		}
	}
	if s.MustMatch {
		return sqlerr.New(sqlerr.CaseNotFound, "case not found").WithHint("CASE statement is missing ELSE part.")
	}
	return nil
}

// maxGuessedLaps bounds the laps of a call's loops that have no end of their own. One that goes on until an UPDATE
// finds no row would never end on the assumption that it does.
const maxGuessedLaps = 100

// endlessLaps are more than a transaction could write in, so a FOR loop that has them is waiting for an EXIT too.
const endlessLaps = 1_000_000

// advancer readies a loop's next lap, or returns false.
type advancer func() (bool, error)

func (f *frame) loop(s *plpgsql.Loop) (err error) {
	next := advancer(func() (bool, error) {
		f.laps++
		if f.laps > maxGuessedLaps && f.session.Optimistic() {
			return false, ErrNoGuessing
		}
		return f.holds(s.While)
	})
	switch {
	case s.From != nil:
		next, err = f.overIntegers(s)
	case s.Cursor != nil:
		named := !f.values[s.Cursor.Cursor.Index].IsNull()
		if next, err = f.overCursor(s); err == nil {
			f.cursorLoops++
			defer func() { f.cursorLoops-- }()
			defer f.closeAfterLoop(s.Cursor.Cursor, named)
		}
	case s.Array != nil:
		var bytes int
		next, bytes, err = f.overElements(s)
		defer f.caller.Grow(-bytes)
		err = cmp.Or(err, f.caller.Grow(bytes))
	case s.Rows != nil:
		var found rows
		found, err = f.rowsOf(*s.Rows, allInStages)
		defer func() {
			found.queue.Close()
			f.caller.Grow(-found.bytes)
		}()
		if found.stop != nil {
			defer found.stop()
		}
		next = f.overRows(s, &found)
		if f.routine.Procedure && err == nil {
			defer f.session.BeforeEnd(func() error { return f.finishQuery(&found) })()
		}
		defer func() {
			_, jumped := err.(jump)
			if found.overran && found.queue.Len() > 0 && (err == nil || err == errReturn || jumped) {
				err = exec.ErrOverran()
			}
		}()
		err = cmp.Or(err, f.caller.Grow(found.bytes))
	}
	ran := false
	for more := true; more && err == nil; {
		if more, err = next(); !more || err != nil {
			break
		}
		ran = true
		err = cmp.Or(f.inner.Env.Interrupted(), f.statements(s.Body))
		if j, ok := err.(jump); ok && j.To == plpgsql.Statement(s) {
			more = j.Continue
			err = nil
		}
	}
	if _, jumped := err.(jump); s.Targets != nil && (err == nil || jumped) {
		f.setFound(ran)
	}
	return err
}

func (f *frame) overIntegers(s *plpgsql.Loop) (advancer, error) {
	numbers := [3]int64{2: 1}
	for i, q := range []*plpgsql.Query{s.From, s.To, s.By} {
		if q == nil {
			break
		}
		v, err := f.evaluateAs(q, types.Int4)
		numbers[i] = v.Int()
		if err != nil {
			return nil, err
		} else if v.IsNull() {
			return nil, sqlerr.New(sqlerr.NullValueNotAllowed, "a bound or the BY value of a FOR loop cannot be null")
		}
	}
	at := numbers[0]
	last := numbers[1]
	by := numbers[2]
	sign := int64(1)
	if by <= 0 {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, "BY value of FOR loop must be greater than zero")
	} else if s.Reverse {
		sign = -1
	}
	return func() (bool, error) {
		f.types[s.Targets[0].Index], f.values[s.Targets[0].Index] = types.Int4, types.NewInt(at)
		more := sign*at <= sign*last
		at += sign * by
		if sign*(at-numbers[0])/by > maxGuessedLaps && sign*(last-at)/by > endlessLaps && f.session.Optimistic() {
			return false, ErrNoGuessing
		}
		return more, nil
	}, nil
}

// overElements also returns the bytes of the array, which the loop holds.
func (f *frame) overElements(s *plpgsql.Loop) (advancer, int, error) {
	array, t, err := f.evaluate(s.Array)
	if err != nil {
		return nil, 0, err
	} else if array.IsNull() {
		return nil, 0, sqlerr.New(sqlerr.NullValueNotAllowed, "FOREACH expression must not be null")
	} else if t.Elem == nil {
		return nil, 0, sqlerr.New(sqlerr.DatatypeMismatch,
			"FOREACH expression must yield an array, not type %s", t.Plain())
	}
	rest := array.List()
	return func() (bool, error) {
		if len(rest) == 0 {
			return false, nil
		}
		element := rest[0]
		rest = rest[1:]
		if len(s.Targets) > 1 && t.Elem.Fields != nil {
			return true, f.assignRow(s.Targets, element.List(), t.Elem)
		}
		return true, f.assign(s.Targets[0], element, t.Elem)
	}, array.Size(), nil
}

// PostgreSQL's FOR loop reads so many rows at first, and then so many at a time. In a procedure it reads one at a time.
const firstBatch, laterBatches = 10, 50

// overRows takes rows from found as PostgreSQL would read them, and only then computes what has an effect.
func (f *frame) overRows(s *plpgsql.Loop, found *rows) advancer {
	size, later := firstBatch, laterBatches
	showsBatches := found.finish != nil || found.failure != nil || found.more != nil || found.overran
	if f.routine.Procedure && f.inner.OnlyInProcedures() || !showsBatches && found.queue.HasSpilled() {
		size, later = 1, 1
	}
	var batch [][]types.Value
	var batchBytes int // unless the queue covers them
	begun := false
	return func() (bool, error) {
		if len(batch) == 0 {
			var err error
			if batch, err = f.takeFinished(found, size); err != nil {
				return false, err
			} else if len(batch) == 0 && !begun {
				return false, f.assignRow(s.Targets, nil, found.typ)
			} else if len(batch) == 0 {
				return false, nil
			}
			if found.queue.HasSpilled() {
				more := -batchBytes
				for _, row := range batch {
					more += exec.SizeOf(row)
				}
				batchBytes += more
				found.bytes += more
				if err := f.caller.Grow(more); err != nil {
					return false, err
				}
			}
			size = later
			begun = true
		}
		row := batch[0]
		batch = batch[1:]
		return true, f.assignRow(s.Targets, row, found.typ)
	}
}

// finishQuery computes all the rows that are left of a loop's query, since its transaction is about to end.
func (f *frame) finishQuery(found *rows) error {
	if found.plan != nil && found.plan.Command != "SELECT" {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState,
			"cannot perform transaction commands inside a cursor loop that is not read-only")
	} else if found.finish == nil && found.more == nil {
		return found.failure
	}
	apart := *f // which may be in the middle of the CALL that commits
	apart.runner = runner{}
	var err error
	if apart.inner, err = f.caller.Inner(true); err != nil {
		return err
	}
	var rest rows
	defer func() { // whichever of the two is no longer the loop's
		rest.queue.Close()
		found.bytes += rest.bytes
	}()
	for more := true; more; {
		batch, err := apart.takeFinished(found, laterBatches)
		for i := 0; i < len(batch) && err == nil; i++ {
			err = f.enqueue(&rest, batch[i])
		}
		if err != nil {
			return err
		}
		more = len(batch) == laterBatches
	}
	found.queue, rest.queue = rest.queue, found.queue
	found.finish = nil
	found.more = nil
	return nil
}

// takeFinished is rows.take, for rows that have been through their second stage.
func (f *frame) takeFinished(found *rows, count int) (batch [][]types.Value, _ error) {
	for len(batch) < count {
		inputs, err := found.take(count - len(batch))
		if err != nil || found.finish == nil {
			return inputs, err
		} else if len(inputs) == 0 {
			break
		}
		finished, err := f.runOn(found.finish, found.params, slices.Concat(inputs...), all)
		if err != nil {
			return nil, err
		}
		batch = append(batch, finished.kept...)
	}
	return batch, nil
}

func (f *frame) returnStatement(s *plpgsql.Return) (err error) {
	switch {
	case s.Rows != nil:
		found, err := f.rowsOf(*s.Rows, untilFailure)
		if err != nil {
			return err
		} else if found.failure == nil {
			f.rowCount = found.count
			f.setFound(found.count > 0)
		}
		if err := f.checkReturned(found.typ); err != nil {
			return err
		}
		return cmp.Or(f.yieldRows(found), found.failure)
	case s.Value != nil:
		v, t, failed := f.evaluate(s.Value)
		if failed != nil {
			return failed
		} else if !s.More {
			f.returned, f.returnedType = v, t
			return errReturn
		}
		if v.IsNull() && f.result.Fields != nil {
			v, t = types.NewList(make([]types.Value, len(f.result.Fields))), f.result
		}
		err = f.yieldValue(v, t)
	case s.More:
		err = f.yieldOutputs()
	}
	if err == nil && !s.More {
		return errReturn
	}
	return err
}

// yieldValue adds the value of a RETURN or a RETURN NEXT to the results.
func (f *frame) yieldValue(v types.Value, t *types.Type) error {
	if !v.IsNull() && f.result.Fields != nil {
		if err := f.checkReturned(t); err != nil {
			return err
		}
	}
	return f.yield(v, t)
}

// checkReturned fails if the fields of a returned row would have to be converted, and perhaps rounded. PostgreSQL
// demands the very types. Here one integer may stand for another, and text, which may be a literal, for anything.
func (f *frame) checkReturned(row *types.Type) error {
	wanted := f.result.Fields
	if wanted == nil {
		wanted = []types.Field{{Type: f.result}}
	}
	if len(row.Fields) != len(wanted) {
		return nil // yield sees to that
	}
	for i, field := range row.Fields {
		from := field.Type
		to := wanted[i].Type
		if from.Category != types.CategoryString && !from.Is(to) && !(from.IsInteger() && to.IsInteger()) {
			return sqlerr.New(sqlerr.DatatypeMismatch, "structure of query does not match function result type").
				WithDetail("Returned type %s does not match expected type %s in column %d.", from, to, i+1)
		}
	}
	return nil
}

func (f *frame) runStatement(s *plpgsql.Run) error {
	keep := noRows
	if s.Strict {
		keep = onlyRow
	} else if s.Into != nil {
		keep = firstRow
	}
	found, err := f.rowsOf(s.Source, keep)
	if err != nil {
		return err
	}
	p := found.plan
	countsRows := p != nil && p.Command != "CALL" && p.Command != "DO"
	f.rowCount = 0
	if countsRows || p == nil {
		f.rowCount = found.count
	}
	if countsRows && s.Text == nil {
		f.setFound(found.count > 0)
	}
	switch returns := p != nil && p.ReturnsRows; {
	case returns && p.Command == "CALL":
		return sqlerr.Unsupported("CALL in PL/pgSQL of a procedure that has outputs")
	case s.Into == nil && returns && !s.Perform && s.Text == nil:
		return sqlerr.New(sqlerr.SyntaxError, "query has no destination for result data").WithHint("If you want to discard the results of a SELECT, use PERFORM instead.")
	case s.Into == nil:
		return nil
	case !returns:
		return sqlerr.New(sqlerr.SyntaxError, "INTO used with a command that cannot return data")
	case found.count > 1 && (s.Strict || p.Command != "SELECT" && s.Text == nil):
		if s.Text == nil {
			f.rowCount = 2 // PostgreSQL counts no further
		}
		return sqlerr.New(sqlerr.TooManyRows, "query returned more than one row")
	case found.count == 0 && s.Strict:
		return sqlerr.New(sqlerr.NoDataFound, "query returned no rows")
	case found.count == 0:
		return f.assignRow(s.Into, nil, found.typ)
	}
	return f.assignRow(s.Into, found.kept[0], found.typ)
}
