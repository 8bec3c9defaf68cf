package session

import "testing"

// timedOutAfter returns the answers of a whole transaction that runs a statement and then waits too long for a row.
func timedOutAfter(t *testing.T, first string) string {
	holder, _ := open(t, threeRows, "BEGIN", "SELECT FROM t WHERE id = 2 FOR UPDATE")
	c := connect(t, holder.engine)
	c.must("SET statement_timeout = 200")
	return c.ask("BEGIN; %s; UPDATE t SET v = v * 2 WHERE id = 2; COMMIT", first)
}

func TestATimeoutReplacesTheAnswerOfAResetOfStatistics(t *testing.T) {
	if got := timedOutAfter(t, "SELECT pg_stat_statements_reset()"); got != "ERROR 57014" {
		t.Errorf("the answers are %s", got)
	}
}

func TestATimeoutReplacesTheAnswersOfACursorOrACopy(t *testing.T) {
	for _, first := range []string{"DECLARE k CURSOR FOR SELECT 1; FETCH k", "COPY (SELECT 1) TO STDOUT"} {
		if got := timedOutAfter(t, first); got != "ERROR 57014" {
			t.Errorf("after %s the answers are %s", first, got)
		}
	}
}

func TestATimeoutDoesNotTakeBackTheRowsOfAHeldCursor(t *testing.T) {
	holder, _ := open(t, threeRows, "BEGIN", "SELECT FROM t WHERE id = 2 FOR UPDATE")
	c := connect(t, holder.engine)
	c.must("DECLARE k CURSOR WITH HOLD FOR VALUES (7), (8)", "SET statement_timeout = 200")
	c.expect("BEGIN; FETCH k; UPDATE t SET v = v * 2 WHERE id = 2; COMMIT", "BEGIN; 7; FETCH 1; ERROR 57014")
}
