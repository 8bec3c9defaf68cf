package session

import "time"

// A routine acts on its statements' results before its client is shown any, and a rerun does not undo all that it may do,
// such as a call of nextval. So those results too must be of one state. They nearly always are known to be. Otherwise a
// lock may have been lost since it showed its row, and its leaseholder is asked.

const (
	// Each such question names all the transaction's locks, so a loop over many busy rows cannot ask one for each row.
	// After eagerValidations it asks at most one in each validationPause, which is less than it takes to lose a lock by a
	// stall or a failover, and spends at most one part in validationShare of its time on them.
	eagerValidations = 16
	validationPause  = 500 * time.Millisecond
	validationShare  = 5
)

// validationPace is how often one transaction's routines have validated.
type validationPace struct {
	of    time.Time // when that transaction began
	count int
	next  time.Time
}

// validateForRoutine follows a routine's statement. A speculative run has no locks, and nothing in it may last.
func (h host) validateForRoutine() error {
	s := h.Session
	txn := s.txn.kv
	if txn == nil || txn.Validated() || s.runner.speculates() || s.runner.member != nil {
		return nil
	}
	pace := &s.routines.validations
	if !pace.of.Equal(s.env.TxnTime) {
		*pace = validationPace{of: s.env.TxnTime}
	}
	began := time.Now()
	if pace.count >= eagerValidations && began.Before(pace.next) {
		return nil
	}
	err := txn.Validate(s.env.Context)
	pace.count++
	pace.next = began.Add(max(validationPause, validationShare*time.Since(began)))
	return err
}
