package session

import (
	"testing"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/types"
)

// parked receives a channel from each statement that reaches test_park(), and closing that lets the statement go on.
var parked = make(chan chan struct{})

func init() {
	builtin.Register(builtin.Func{Name: "test_park", Result: types.Int4, Volatility: builtin.Volatile,
		Eval: func(env *types.Env, _ []types.Value) (types.Value, error) {
			resume := make(chan struct{})
			parked <- resume
			<-resume
			return types.NewInt(0), env.Interrupted()
		}})
}

func TestReliefStopsTheLargestStatementsAndNoTransfer(t *testing.T) {
	payer, _ := open(t, ledger...)
	start := func(c conn, sql string) (finish func() string) {
		answer := make(chan string)
		go func() { answer <- c.ask("%s", sql) }()
		resume := <-parked
		return func() string {
			close(resume)
			return <-answer
		}
	}
	holding := func(bytes string) func() string {
		return start(connect(t, payer.engine), "SELECT length(left(repeat('x', "+bytes+"), test_park()))")
	}
	payer.must("BEGIN; UPDATE accounts SET balance = balance - 1 WHERE id = 1")
	paying := start(payer, "UPDATE accounts SET balance = balance + 1 + test_park() WHERE id = 2; COMMIT")
	large, larger := holding("5000000"), holding("10000000")

	if stopped := payer.engine.Relieve(1 << 20); stopped != 1 {
		t.Errorf("stopped %d sessions to free 1 MiB", stopped)
	}
	if large, larger := large(), larger(); large != "0; SELECT 1" || larger != "ERROR 53200" {
		t.Errorf("the large statement got %q, and the larger %q", large, larger)
	}
	if stopped := payer.engine.Relieve(1 << 40); stopped != 0 {
		t.Errorf("stopped %d sessions for memory that none of them held", stopped)
	}
	if got := paying(); got != "UPDATE 1; COMMIT" {
		t.Errorf("the transfer got %q", got)
	}
}

func TestReliefEndsAnIdleTransactionThatHasWrittenMuch(t *testing.T) {
	c, _ := open(t, "CREATE TABLE t (a text)")
	c.must("BEGIN; INSERT INTO t SELECT repeat('x', 100000) FROM generate_series(1, 50)")
	terminated := false
	c.OnTerminate(func() { terminated = true })
	c.engine.Relieve(1 << 20)
	if !terminated || c.Evicted() == nil {
		t.Error("the session was left alone")
	}
}
