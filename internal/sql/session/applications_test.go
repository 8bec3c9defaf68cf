package session

import (
	"fmt"
	"strings"
	"testing"

	"regionfast/internal/check/slowtest"
)

func TestPostingsToDifferentAccountsOfANewTableDoNotConflict(t *testing.T) {
	a, _ := open(t, `CREATE TABLE postings (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), book text, account text, at int, running int);
		CREATE INDEX ON postings (book); CREATE INDEX ON postings (account, at)`, "ANALYZE postings")
	both := []conn{a, connect(t, a.engine)}
	for i, c := range both {
		c.must("BEGIN", fmt.Sprintf("INSERT INTO postings (book, account, at, running) VALUES ('main', 'a%d', 1, 1)", i),
			fmt.Sprintf("UPDATE postings SET running = running + 1 WHERE book = 'main' AND account = 'a%d' AND at > 1", i))
	}
	for _, c := range both {
		c.must("COMMIT")
	}
}

func TestPreparedPlansGiveWayWhenMemoryIsShort(t *testing.T) {
	slowtest.Skip(t)
	c, _ := open(t, `CREATE TABLE postings (id bigint PRIMARY KEY, tenant text);
		CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'`)
	for i := range 50 {
		c.must(fmt.Sprintf("CREATE TRIGGER t%d BEFORE INSERT ON postings FOR EACH ROW WHEN (NEW.tenant = 't%[1]d') EXECUTE FUNCTION nothing()", i))
	}
	const statements = 2000
	before := c.engine.budget.Used()
	for i := range statements {
		c.must(fmt.Sprintf("PREPARE p%d AS INSERT INTO postings VALUES (%[1]d, 't1')", i))
	}
	for i := 0; i < statements; i += 20 {
		c.must(fmt.Sprintf("EXECUTE p%d", i))
	}
	c.must("DEALLOCATE ALL")
	if left := c.engine.budget.Used() - before; left > 1<<20 || c.engine.statements.heldPlans != 0 {
		t.Errorf("%d bytes are still counted, and %d for plans", left, c.engine.statements.heldPlans)
	}
}

const stampedTable = `CREATE FUNCTION stamp() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
		CREATE TEMP TABLE IF NOT EXISTS memo AS SELECT 7 AS n; RETURN (SELECT n FROM memo); END $$;
	CREATE TABLE stamped (id int PRIMARY KEY, n int DEFAULT stamp())`

func TestATemporaryTableThatExistsTakesNoTurn(t *testing.T) {
	c, _ := open(t, stampedTable, "INSERT INTO stamped VALUES (1)", "BEGIN", "INSERT INTO stamped VALUES (2)")
	other := connect(t, c.engine)
	other.must("SET lock_timeout = '1s'", "CREATE TABLE another ()")
	c.must("COMMIT")
}

func TestAStatementThatRunsAgainMakesItsTemporaryTableAgain(t *testing.T) {
	c, _ := open(t, stampedTable, "BEGIN")
	var from statementStart
	from.save(c.Session)
	c.must("INSERT INTO stamped VALUES (1)")
	from.restore(c.Session)
	if answer := c.ask("SELECT FROM memo"); !strings.Contains(answer, "42P01") {
		t.Errorf("the table has outlived its rows: %s", answer)
	}
}
