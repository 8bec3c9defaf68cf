package session

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"regionfast/internal/check/faketime"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// These tests check that each answer goes to its own statement.

func TestAnErrorAtASyncLeavesTheTagOfAnEarlierCommit(t *testing.T) {
	c, _ := open(t, `CREATE TABLE transfers (ref int PRIMARY KEY);
		CREATE TABLE seen (ref int CONSTRAINT known REFERENCES transfers DEFERRABLE INITIALLY DEFERRED);
		CREATE FUNCTION note(r int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN INSERT INTO seen VALUES (r); RETURN true; END';
		CREATE DOMAIN noted AS int CHECK (note(VALUE))`)
	noted, err := names{c.Session}.OIDOf(types.RegType, "noted")
	if err != nil {
		t.Fatal(err)
	}
	got := c.send(slices.Concat(pipelined("BEGIN"), pipelined("INSERT INTO transfers VALUES (1)"), pipelined("COMMIT"), []Request{
		{Kind: Parse, SQL: "SELECT $1", ParamOIDs: []types.OID{noted}}, {Kind: Bind, Params: [][]byte{[]byte("5")}}, {Kind: Sync},
	})...)
	if got != "BEGIN; INSERT 0 1; COMMIT; ERROR 23503 known" {
		t.Error(got)
	}
}

// describing is a recorder that keeps descriptions and notices too.
type describing struct{ *recorder }

func (d describing) RowDescription(fields []Field)         { d.add("columns: " + fields[0].Name) }
func (d describing) Notice(_ string, notice *sqlerr.Error) { d.add(notice.Message) }

// afterMigration returns the answers to a statement in a block, which has to wait for the rewrite of table counters.
func afterMigration(t *testing.T, sql string, setup ...string) (c conn, answers string) {
	c, _ = open(t, append(shop, setup...)...)
	c.client = describing{c.out}
	migrator := connect(t, c.engine)
	migrator.must("ALTER TABLE counters ADD code int", "BEGIN", "ALTER TABLE counters ALTER code TYPE text")
	c.must("BEGIN")
	answered := make(chan string, 1)
	go func() { answered <- c.ask("%s", sql) }()
	synctest.Wait()
	if len(answered) > 0 {
		t.Fatalf("%s has not waited: %s", sql, <-answered)
	}
	migrator.must("COMMIT")
	return c, <-answered
}

func TestAnExecuteThatIsPlannedAgainKeepsItsDescriptionAndNotices(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		_, got := afterMigration(t, "EXECUTE add (loud(30))",
			"CREATE FUNCTION loud(n int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE 'heard'; RETURN n; END$$",
			"PREPARE add (int) AS UPDATE counters SET n = n + $1 WHERE id = 1 RETURNING n")
		if got != "heard; columns: n; 30; UPDATE 1" {
			t.Error(got)
		}
	})
}

func TestAStatementThatIsPlannedAgainMayMakeUpAnotherKey(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, got := afterMigration(t, "CALL pay()", `CREATE PROCEDURE pay() LANGUAGE plpgsql AS $$BEGIN
			PERFORM set_config('regionfast.idempotency_key', gen_random_uuid()::text, true);
			UPDATE counters SET n = n + 1 WHERE id = 1; END$$`)
		if got += "; " + c.ask("COMMIT; SELECT count(*) FROM regionfast.idempotency_keys"); !strings.HasPrefix(got, "CALL; COMMIT; columns: count; 1;") {
			t.Error(got)
		}
	})
}

func TestReadOnlyEndsWithItsSavepointAtTheEndOfTheTransaction(t *testing.T) {
	c, _ := open(t, shop...)
	c.must(`CREATE FUNCTION thank() RETURNS trigger LANGUAGE plpgsql
		AS 'BEGIN INSERT INTO receipts VALUES (NEW.ref); RETURN NULL; END'`,
		"CREATE CONSTRAINT TRIGGER thank AFTER INSERT ON payments INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION thank()")
	c.must("BEGIN", "SAVEPOINT s", "SET TRANSACTION READ ONLY", "ROLLBACK AND CHAIN",
		"INSERT INTO payments VALUES (1)", "SAVEPOINT s", "SET TRANSACTION READ ONLY", "COMMIT")
	c.expect("TABLE receipts", "1; SELECT 1")
}

func TestAPreparedFetchOrExecuteIsDescribedByWhatHasItsNameNow(t *testing.T) {
	for prepared, define := range map[string]string{
		"FETCH ALL report": "CLOSE ALL; DECLARE report CURSOR WITH HOLD FOR SELECT 1 AS ",
		"EXECUTE report":   "DEALLOCATE report; PREPARE report AS SELECT 1 AS ",
	} {
		c, _ := open(t, "PREPARE report AS SELECT 1 AS first")
		c.client = describing{c.out}
		c.send(Request{Kind: Parse, Statement: "s", SQL: prepared}, Request{Kind: Sync})
		for _, column := range []string{"payer", "payee"} {
			c.must(define + column)
			got := c.send(Request{Kind: Bind, Statement: "s"}, Request{Kind: DescribePortal}, Request{Kind: Execute}, Request{Kind: Sync})
			if !strings.HasPrefix(got, "columns: "+column+"; 1; ") {
				t.Errorf("%s of the column %s gave %s", prepared, column, got)
			}
		}
	}
}
