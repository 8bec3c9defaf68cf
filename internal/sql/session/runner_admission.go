package session

import (
	"github.com/cespare/xxhash/v2"

	"regionfast/internal/sql/frontend"
)

// awaitAdmission waits for room at this node before a one-shot transaction runs. A refusal then costs neither the work of
// its statements nor the client's ROLLBACK, which matters because an overloaded node refuses more than it admits.
func (r *runner) awaitAdmission() error {
	ctx := r.s.presence.ctx
	if !r.attempt.deadline.IsZero() {
		timed := &lazyDeadline{parent: ctx, deadline: r.attempt.deadline}
		defer timed.stop()
		ctx = timed
	}
	return r.ticket.Enter(ctx)
}

// fingerprint returns a number by which admission knows the running transaction when its client sends it again. A
// one-shot transaction may come back on any connection and to any node, so it is known by its text and its parameters.
// An interactive one has not been seen whole, and is known by its session.
func (r *runner) fingerprint() uint64 {
	s := r.s
	if !r.attempt.oneShot {
		return uint64(s.id)
	}
	var hash xxhash.Digest
	hash.Reset()
	for i := range s.batch.steps {
		request := s.batch.steps[i].request
		if request.Kind == frontend.Query && s.batch.steps[i].kind == stepReady {
			_, _ = hash.WriteString(request.SQL)
		}
		for _, param := range request.Params {
			_, _ = hash.Write(param)
		}
	}
	return hash.Sum64()
}
