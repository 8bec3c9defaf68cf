package session

import "testing"

func TestEachStatementOfABatchHasItsOwnTimeout(t *testing.T) {
	c, _ := open(t, "SET statement_timeout = '1h'")
	var deadlines []int64
	c.client = onComplete{c.out, func() {
		deadline, _ := c.env.Context.Deadline()
		deadlines = append(deadlines, deadline.UnixNano())
	}}
	call := []Request{{Kind: Bind, Statement: "s"}, {Kind: DescribePortal}, {Kind: Execute}}
	c.send(Request{Kind: Parse, Statement: "s", SQL: "SELECT pg_sleep(0.001)"}, Request{Kind: Sync})
	c.send(append(append(call, call...), Request{Kind: Sync})...)
	// An Execute that comes in a later batch does not pay for its client's pause.
	c.send(call[0])
	c.send(call[2], Request{Kind: Sync})

	d := deadlines
	if len(d) != 6 || d[0] <= 0 || d[0] != d[1] || d[1] >= d[2] || d[2] != d[3] || d[4] >= d[5] {
		t.Errorf("the deadlines of three Binds and their Executes are %v", d)
	}
}

// onComplete is a recorder that calls a function as each Bind and each Execute ends.
type onComplete struct {
	*recorder
	call func()
}

func (o onComplete) BindComplete()          { o.call() }
func (o onComplete) CommandComplete(string) { o.call() }
