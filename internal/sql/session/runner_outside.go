package session

import "io"

// A session that waits for something outside the cluster holds no credit, and little memory: it may wait for ever, and
// thousands may do so at once. Each such wait lies between beginOutsideWait and endOutsideWait. There are four: for the
// client's next batch, for it to take rows, for the data of its COPY, and in pg_sleep.
//
// A wait for another session's lock is in a call, or else the credit lapses: see admission.CreditLife.

func (r *runner) beginOutsideWait() {
	r.ticket.Release()
	r.s.account.BeginWait()
}

// endOutsideWait does no harm if no such wait has begun.
func (r *runner) endOutsideWait() {
	r.s.account.EndWait()
	r.s.pin.Age()
}

// awaitOutside calls a function that does nothing but wait for something outside the cluster.
func (r *runner) awaitOutside(wait func() error) error {
	r.beginOutsideWait()
	defer r.endOutsideWait()
	return wait()
}

// outsideReader reads from the client.
type outsideReader struct {
	runner *runner
	client io.Reader
}

func (o outsideReader) Read(p []byte) (int, error) {
	o.runner.beginOutsideWait()
	defer o.runner.endOutsideWait()
	return o.client.Read(p)
}
