package sql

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
	a := &s.attempt
	can := toClient && s.member == nil && a.oneShot && a.mayAssume && !a.final && !a.policy.Impatient
	s.execution.defers = s.execution.defers || can
	return can
}

// errNeedsRows ends a run whose statement would do something lasting between an addition and the gap for its row.
var errNeedsRows = fmt.Errorf("%w: the statement cannot put off its results", kv.ErrWrongAssumption)

// provisional reports whether the answers so far are wrong unless the transaction commits.
func (a *attempt) provisional() bool {
	return a.policy.Mode.Assumes() || a.speculation.running() || len(a.deferredRows) > 0
}

// leaveGap takes the row that the running statement emits.
func (s *Session) leaveGap(row []types.Value) error {
	e := &s.execution
	s.attempt.deferredRows = append(s.attempt.deferredRows, deferredRow{s.run.DeferredRow, s.client.Buffered(), e.plan, slices.Clone(e.to.(*dataRows).formats), slices.Clone(row), s.env})
	return s.run.Grow(exec.ExtentOf(row) + 256)
}

// fillGaps follows the commit.
func (s *Session) fillGaps() error {
	defer func(env types.Env) { s.env = env }(s.env)
	before := s.client.Buffered()
	for _, r := range s.attempt.deferredRows {
		if err := r.plan.DeferredReturning.Fill(r.DeferredRow, r.values); err != nil {
			return fmt.Errorf("%w: its results could not be read: %v", kv.ErrAmbiguous, err)
		}
		s.env = r.env
		values, err := s.encode(r.plan.Columns, r.formats, r.values)
		if err != nil {
			return fmt.Errorf("%w: its results could not be printed: %v", kv.ErrAmbiguous, err)
		}
		s.client.InsertDataRow(r.at+s.client.Buffered()-before, values)
	}
	s.attempt.deferredRows = nil
	return nil
}
