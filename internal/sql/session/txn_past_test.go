package session

import (
	"strings"
	"testing"
	"time"

	"regionfast/internal/kv"
)

func exportedBy(c conn) string {
	name, _, _ := strings.Cut(c.ask("SELECT pg_export_snapshot()"), ";")
	return name
}

func TestATransactionInThePastWritesNothing(t *testing.T) {
	c, _ := open(t, threeRows, "CREATE SEQUENCE s", "SELECT nextval('s')")
	c.must("SET regionfast.as_of = '" + strings.Replace(exportedBy(c), "-", "/", 1) + "'")
	for _, write := range []string{"SELECT nextval('s')", "SELECT setval('s', 7)", "NOTIFY news", "SELECT pg_notify('news', '')"} {
		c.expect(write, "ERROR 25006")
	}
	c.expect("SELECT currval('s')", "1; SELECT 1")
}

func TestExecuteIsStaleOnlyIfItsStatementWouldBe(t *testing.T) {
	_, db := open(t, threeRows)
	stale := false
	watched := &watching{db, func(o kv.Options) { stale = stale || o.MaxStaleness > 0 }}
	c := connect(t, newEngine(t, watched, watched))
	c.must("SET regionfast.max_staleness = '10s'")
	for rest, want := range map[string]bool{"": true, "AND random() < 2": false, "FOR UPDATE": false} {
		c.must("DEALLOCATE ALL", "PREPARE p(int) AS SELECT v FROM t WHERE id = $1 "+rest)
		stale = false
		c.expect("EXECUTE p(1)", "1; SELECT 1")
		if stale != want {
			t.Errorf("with %q, stale is %v", rest, stale)
		}
	}
}

func TestAQueryThatFailsAfterExtendedMessagesIsFinished(t *testing.T) {
	for _, failing := range []string{"SELECT FROM missing", "INSERT INTO t VALUES (1, 1, 1)", "SELEC"} {
		for _, before := range [][]Request{
			{{Kind: CloseStatement, Statement: "old"}},
			{{Kind: Parse, SQL: "UPDATE t SET v = v + 1 WHERE id = 1"}, {Kind: Bind}, {Kind: Execute}},
		} {
			c, _ := open(t, threeRows)
			if got := c.send(append(before, Request{Kind: Query, SQL: failing})...); !strings.Contains(got, "ERROR") {
				t.Errorf("%s gave %s", failing, got)
			}
			c.expect("SELECT v FROM t WHERE id = 1", "1; SELECT 1")
		}
	}
}

func TestAFailedTransactionWhoseSavepointsAreReleasedHoldsNoLock(t *testing.T) {
	c, _ := open(t, threeRows, "BEGIN", "SAVEPOINT s", "SELECT FROM t FOR UPDATE", "RELEASE s")
	c.expect("SELECT 1 / 0", "ERROR 22012")
	connect(t, c.engine).expect("SELECT FROM t WHERE id = 1 FOR UPDATE NOWAIT", "; SELECT 1")
}

func TestAStatementsTimeoutDoesNotReachALaterSync(t *testing.T) {
	c, _ := open(t, threeRows, "SET statement_timeout = '1h'")
	c.send(Request{Kind: Parse, SQL: "INSERT INTO t VALUES (4, 4, 4)"}, Request{Kind: Bind}, Request{Kind: Execute})
	if !c.batch.deadline.IsZero() {
		t.Errorf("the Sync would time out in %v", time.Until(c.batch.deadline))
	}
}

func TestATimeoutComesInPlaceOfAWholeTransactionsFirstAnswer(t *testing.T) {
	holder, _ := open(t, threeRows, "BEGIN", "SELECT FROM t WHERE id = 2 FOR UPDATE")
	c := connect(t, holder.engine)
	c.must("SET statement_timeout = 200")
	c.expect(`BEGIN; SAVEPOINT s; UPDATE t SET v = 0 WHERE id = 1; ROLLBACK TO s;
		UPDATE t SET v = v * 2 WHERE id = 2; COMMIT`, "ERROR 57014")
	c.expect("SELECT 1", "ERROR 25P02") // as in PostgreSQL, since the client may count on its savepoint
	c.expect("ROLLBACK", "ROLLBACK")
	c.expect("BEGIN; UPDATE t SET v = 0 WHERE id = 1; UPDATE t SET v = v * 2 WHERE id = 2; COMMIT", "ERROR 57014")
	c.expect("SELECT 1", "1; SELECT 1")
}

func TestATimeoutReplacesTheAnswersOfATransactionThatCannotRunAgain(t *testing.T) {
	holder, _ := open(t, threeRows, "CREATE SEQUENCE s",
		"CREATE PROCEDURE peek() LANGUAGE plpgsql AS 'DECLARE k CURSOR FOR SELECT FROM t; BEGIN OPEN k; CLOSE k; END'",
		"BEGIN", "SELECT FROM t WHERE id = 2 FOR UPDATE")
	for _, first := range []string{"CALL peek()", "SELECT setval('s', 5)"} {
		c := connect(t, holder.engine)
		c.must("SET statement_timeout = 200")
		c.expect("BEGIN; "+first+"; UPDATE t SET v = v * 2 WHERE id = 2; COMMIT", "ERROR 57014")
	}
}

func TestAnErrorReleasesTheAdvisoryLocksOfItsSavepoint(t *testing.T) {
	c, _ := open(t, "BEGIN", "SELECT pg_advisory_xact_lock(1)", "SAVEPOINT s", "SELECT pg_advisory_xact_lock(2)")
	c.expect("SELECT 1 / 0", "ERROR 22012")
	connect(t, c.engine).expect("SELECT pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock(2)", "f|t; SELECT 1")
	c.expect("ROLLBACK TO s; COMMIT", "ROLLBACK; COMMIT")
}
