package session

import (
	"cmp"
	"time"

	"regionfast/internal/sql/frontend"
)

// statementTimer is the context that statement_timeout ends. As in PostgreSQL, a Bind shares one with the Describe and
// the Execute that follow it in its batch.
type statementTimer struct {
	ctx *lazyDeadline // nil unless it is running
}

func (t *statementTimer) stop() {
	if t.ctx != nil {
		t.ctx.stop()
		*t = statementTimer{}
	}
}

// beginTimedStep gives a step its deadline. The caller calls endTimedStep.
func (b *batch) beginTimedStep(st *step, timeout time.Duration) {
	t := &b.timer
	if kind := st.request.Kind; t.ctx == nil || kind != frontend.DescribePortal && kind != frontend.Execute {
		t.stop()
		t.ctx = &lazyDeadline{parent: b.s.presence.ctx, deadline: cmp.Or(b.s.runner.deadline(), time.Now().Add(timeout))}
	}
	b.deadline = t.ctx.deadline
	b.s.env.Context = t.ctx
}

func (b *batch) endTimedStep(st *step) {
	if kind := st.request.Kind; kind != frontend.Bind && kind != frontend.DescribePortal {
		b.timer.stop()
	}
	b.s.env.Context = b.s.presence.ctx
}
