package session

import (
	"strings"
	"testing"

	"regionfast/internal/kv/memkv"
)

const balancedJournals = `CREATE TABLE other (id int PRIMARY KEY, n int UNIQUE); CREATE TEMP TABLE scratch (id int);
	CREATE TABLE journals (id int PRIMARY KEY); CREATE TABLE entries (amount int); CREATE TABLE t (id int, a int, v int);
	CREATE PUBLICATION p; CREATE ROLE clerk;
	CREATE FUNCTION must_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		IF (SELECT sum(amount) FROM entries) <> 0 THEN RAISE check_violation; END IF;
		RETURN NULL;
	END $$;
	CREATE CONSTRAINT TRIGGER must_balance AFTER INSERT ON journals INITIALLY DEFERRED
		FOR EACH ROW EXECUTE FUNCTION must_balance()`

func TestDeferredTriggersWaitThroughLoadsAndChangesOfOtherObjects(t *testing.T) {
	for _, between := range []string{
		"COPY t FROM STDIN", "INSERT INTO t SELECT generate_series(1, 200)", "REINDEX TABLE other", "REINDEX TABLE journals",
		"DISCARD TEMP", "ALTER PUBLICATION p ADD TABLE other", "CREATE PUBLICATION q", "ALTER ROLE clerk SET work_mem = 64",
		"REASSIGN OWNED BY clerk TO admin", "DROP OWNED BY clerk", "SELECT regionfast.place_with('journals', 'other')",
		"CREATE SCHEMA s CREATE TABLE inside (id int)", "ALTER DATABASE regionfast SET work_mem = 64",
	} {
		c, _ := loader(t, memkv.New())
		c.must(balancedJournals, "BEGIN", "INSERT INTO journals VALUES (1)")
		c.out.copyIn = lines(1, 200)
		c.must(between, "INSERT INTO entries VALUES (100)")
		if got := c.ask("COMMIT"); got != "ERROR 23514" {
			t.Errorf("after %s, an unbalanced journal gave %s", between, got)
		}
	}
}

func TestDeferredChecksFollowTheKeysOfTheirTables(t *testing.T) {
	const tables = `CREATE TABLE host (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY, a int, v int UNIQUE);
		CREATE TABLE child (id int PRIMARY KEY, t int REFERENCES t INITIALLY DEFERRED,
			v int REFERENCES t (v) INITIALLY DEFERRED, n int UNIQUE INITIALLY DEFERRED);
		INSERT INTO t VALUES (-1, 0, -1); INSERT INTO child VALUES (1, -1, -1, 1)`
	moves := []string{
		"COPY t FROM STDIN", "REINDEX TABLE t", "REINDEX TABLE child", "SELECT regionfast.place_with('t', 'host')",
		"SELECT regionfast.place_with('child', 'host')",
		"SELECT regionfast.place_with('child', 't'); SELECT regionfast.place_apart('child')",
	}
	for _, test := range []struct{ breaks, mends, code string }{
		{"DELETE FROM t", "INSERT INTO t VALUES (-1, 0, -1)", "23503"},
		{"INSERT INTO child VALUES (2, -2, -2, 2)", "DELETE FROM child WHERE id = 2", "23503"},
		{"INSERT INTO child VALUES (2, -1, -1, 1)", "UPDATE child SET n = 2 WHERE id = 2", "23505"},
	} {
		for _, move := range moves {
			if test.code == "23505" && strings.Contains(move, "child") { // the build of its index finds the duplicate
				continue
			}
			for mends, want := range map[string]string{"": "ERROR " + test.code, test.mends: "COMMIT"} {
				c, _ := loader(t, memkv.New())
				c.out.copyIn = lines(1, 200)
				c.must(tables, "BEGIN", test.breaks, move, mends)
				if got := c.ask("COMMIT"); !strings.HasPrefix(got, want) {
					t.Errorf("%s; %s; %s gave %s", test.breaks, move, mends, got)
				}
			}
		}
	}
}

func TestADeferredCheckFollowsARowThatHasNoPrimaryKey(t *testing.T) {
	for mends, want := range map[string]string{"": "ERROR 23503 t_a_fkey", "UPDATE t SET a = 1 WHERE id = 0": "COMMIT"} {
		c, _ := loader(t, memkv.New())
		c.must("CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE t (id int UNIQUE, a int REFERENCES p INITIALLY DEFERRED)",
			"INSERT INTO p VALUES (1); INSERT INTO t SELECT i, 1 FROM generate_series(1, 200) i",
			"BEGIN", "INSERT INTO t VALUES (0, 9)", "REINDEX TABLE t", mends)
		c.expect("COMMIT", want)
	}
}
