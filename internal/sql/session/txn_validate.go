package session

import (
	"errors"

	"regionfast/internal/kv"
)

// A client gets a result, or an error that it will not retry, only if some serial order gives it. A commit sees to
// that for a transaction that commits. Everything else is validated (see kv.Validation.Validate) before it can leave:
//
//   - the answers of an interactive transaction, after each statement that is not housekeeping;
//   - those of a whole transaction, only if it fails, rolls back or has to stream them;
//   - an error, before the client or an EXCEPTION block gets it.
//
// If validation fails, the answers are taken back. A whole transaction then runs again, and any other gets 40001.

// validate checks that all that the transaction has been told held at one time, by the catalog too.
func (s *Session) validate() error {
	if err := s.confirmed(nil); err != nil || s.txn.kv == nil {
		return err
	}
	err := s.txn.kv.Validate(s.env.Context)
	if err == nil {
		err = s.login.confirmLookups()
	}
	s.runner.noteUnvalidated(err != nil)
	return err
}

// validateError returns the error that the client may be given in place of one that the transaction has met.
func (s *Session) validateError(err error) error {
	dependsOnRows := !needsNoCheck(err) && !errors.Is(err, kv.ErrDeadlock) && !errors.Is(err, kv.ErrKeyUsed)
	if !dependsOnRows || s.Optimistic() { // an attempt that is optimistic runs again after any such error
		return err
	}
	if invalid := s.validate(); invalid != nil {
		return invalid
	}
	return err
}

// executeAndValidate is execute for a statement that the client has sent.
func (s *Session) executeAndValidate(p *portal, at *step) error {
	s.batch.beginStatement(p, at)
	s.auditor.forgetStatement()
	s.presence.viewer.ForgetLocks()
	err := s.presence.executeAndTrack(p, at)
	if err == nil {
		err = s.batch.confirmDrawnMark()
		if err == nil {
			err = s.auditor.afterStatement()
		}
		if err != nil {
			s.takeBackStep()
		}
	}
	if s.auditor.audited.caught != nil { // only now is it known whether the statement sets a password
		s.auditor.auditDenial(s.auditor.audited.caught)
	}
	if err == nil {
		s.batch.endStatement()
	}
	txn := s.txn.kv
	if txn == nil || s.Optimistic() || at.keepsHouse {
		return err
	}
	heldBack := s.runner.holdsBack()
	if err != nil {
		err = s.validateError(err)
	} else if !heldBack {
		err = s.validate()
	}
	s.runner.noteUnvalidated(heldBack && !txn.Validated())
	if !heldBack && (!txn.Validated() || s.txn.lookups.areDue) {
		s.takeBackStep()
	}
	return err
}
