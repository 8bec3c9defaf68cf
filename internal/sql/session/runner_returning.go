package session

import (
	"fmt"
	"slices"

	"regionfast/internal/kv"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// UPDATE ... RETURNING balance need not lock its row, if nobody sees the answer before the commit. The addition commutes
// as any other, the commit finds out what it made of the row (see kv.Op.After), and only then is that part of the answer
// written. An attempt that fails with such a gap in its answers runs again, with locks.

// deferredRow is a row of a result, some of whose columns are not yet known.
type deferredRow struct {
	exec.DeferredRow
	at      int // in the client's buffer
	plan    *exec.Plan
	formats []int16
	values  []types.Value
	env     types.Env // a later statement may change how values are shown
}

// CanDeferReturning implements exec.Session.
func (s *Session) CanDeferReturning() bool {
	_, toClient := s.execution.to.(*dataRows)
	can := toClient && s.runner.member == nil && s.runner.mayLeaveGaps()
	s.execution.defers = s.execution.defers || can
	return can
}

// errNeedsRows ends a run whose statement would do something lasting between an addition and the gap for its row.
var errNeedsRows = fmt.Errorf("%w: the statement cannot put off its results", kv.ErrWrongAssumption)

// mayLeaveGaps needs a client in UTF-8, since a gap is filled after the commit, when its row must not fail to convert.
func (r *runner) mayLeaveGaps() bool {
	return r.holdsBack() && r.attempt.mayAssume && !r.attempt.policy.Impatient && r.s.settings.current.Encoding == 0
}

// gaps returns how many rows are yet to be filled in, and keepGaps forgets all but so many.
func (r *runner) gaps() int          { return len(r.attempt.deferredRows) }
func (r *runner) keepGaps(count int) { r.attempt.deferredRows = r.attempt.deferredRows[:count] }

// leaveGap takes the row that the running statement emits.
func (r *runner) leaveGap(row []types.Value) error {
	s := r.s
	e := &s.execution
	r.attempt.deferredRows = append(r.attempt.deferredRows, deferredRow{
		s.run.DeferredRow, s.client.Buffered(), e.plan, slices.Clone(e.to.(*dataRows).formats),
		slices.Clone(row), s.env,
	})
	return s.run.Grow(exec.ExtentOf(row) + 256)
}

// fillGaps follows the commit.
func (r *runner) fillGaps() error {
	s := r.s
	defer func(env types.Env) { s.env = env }(s.env)
	before := s.client.Buffered()
	for _, gap := range r.attempt.deferredRows {
		if err := gap.plan.DeferredReturning.Fill(gap.DeferredRow, gap.values); err != nil {
			return fmt.Errorf("%w: its results could not be read: %v", kv.ErrAmbiguous, err)
		}
		s.env = gap.env
		values, err := s.portals.encode(gap.plan.Columns, gap.formats, gap.values)
		if err != nil {
			return fmt.Errorf("%w: its results could not be printed: %v", kv.ErrAmbiguous, err)
		}
		s.client.InsertDataRow(gap.at+s.client.Buffered()-before, values)
	}
	r.attempt.deferredRows = nil
	return nil
}
