package session

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/types"
)

// The engines of these tests have 32 MiB for statements.

// listOf joins n copies of a text, in which # stands for the copy's number.
func listOf(n int, text, separator string) string {
	items := make([]string, n)
	for i := range items {
		items[i] = strings.ReplaceAll(text, "#", fmt.Sprint(i+1))
	}
	return strings.Join(items, separator)
}

// nested returns n subqueries around one of a column a, each of which selects the same from the one inside.
func nested(n int, selected string) string {
	return strings.Repeat("(SELECT "+selected+" FROM ", n) + "generate_series(1.0, 2) a" + strings.Repeat(") t", n)
}

func TestHostileStatementsAreRefused(t *testing.T) {
	slowtest.Skip(t)
	const large = " FROM (SELECT repeat('x', 4000000 + g) a FROM generate_series(1, 1) g OFFSET 0) t"
	c, _ := open(t, "CREATE TABLE wide ("+listOf(20, "c# text", ", ")+")", "CREATE VIEW v0 AS SELECT",
		"CREATE TABLE docs (id int PRIMARY KEY, n int NOT NULL, body text)", "CREATE TABLE parts (j jsonb)")
	thousand := " FROM (SELECT " + listOf(1000, "# c#", ",") + ") t"
	for i := range 12 {
		c.must(fmt.Sprintf("CREATE VIEW v%d AS SELECT FROM v%d a, v%[2]d b LIMIT 0", i+1, i))
	}
	const value = "repeat('x', 4000000)"
	twenty := func(text string) string { return listOf(20, text, ", ") }
	for _, attack := range []struct{ name, code, sql string }{
		{"settings", "53200",
			"DO $$ BEGIN FOR i IN 1..20 LOOP PERFORM set_config('a.b' || i, " + value + ", false); END LOOP; END $$"},
		{"the values of one row", "53200",
			"SELECT FROM (SELECT " + twenty("repeat('x', 4000000 + random()::int)") + ") t"},
		{"one value in many columns", "53200", "SELECT " + twenty("a") + large},
		{"the same, stored", "53200", "INSERT INTO wide SELECT " + twenty("a") + large},
		{"the same, as a key", "53200", "SELECT 1 FROM (SELECT DISTINCT " + twenty("a") + large + ") u"},
		{"one value set in many rows", "53200",
			"UPDATE docs SET n = n + 1, body = a" + large + " WHERE id = ANY('{" + twenty("#") + "}')"},
		{"the same, by an upsert", "53200",
			"INSERT INTO docs SELECT g, 0 FROM generate_series(1, 20) g ON CONFLICT (id) DO UPDATE " +
				"SET n = docs.n + 1, body = '" + strings.Repeat("x", 2_000_000) + "'"},
		{"the greatest of each group", "53200",
			"SELECT count(m) FROM (SELECT max(repeat('x', 4000000 + g)) m FROM generate_series(1, 20) g GROUP BY g) t"},
		{"a tree", "53200", "SELECT greatest(" + listOf(100_000, "1", ",") + ")"},
		{"a plan", "53200", "SELECT FROM v12 a, v12 b"},
		{"an array's text", "53200", "SELECT cardinality(('{' || repeat('1,', 1000000) || '1}')::int[])"},
		{"JSON", "53200", "SELECT ('[' || repeat('1,', 1000000) || '1]')::jsonb IS NULL"},
		{"a handler that goes on", "53200", "DO $$ DECLARE " + listOf(20, "v# text;", " ") + " BEGIN " +
			listOf(20, "BEGIN v# := "+value+"; EXCEPTION WHEN others THEN END;", " ") + " END $$"},
		{"nested loops over arrays", "53200", "DO $$ DECLARE v text; BEGIN " +
			strings.Repeat("FOREACH v IN ARRAY ARRAY['a', "+value+"] LOOP ", 20) +
			strings.Repeat("END LOOP; ", 20) + "END $$"},
		{"nested handlers", "53200", "DO $$ BEGIN " +
			strings.Repeat("BEGIN RAISE '%', "+value+"; EXCEPTION WHEN others THEN ", 20) +
			strings.Repeat("END; ", 20) + "END $$"},
		{"grouping sets", "54001",
			"SELECT FROM generate_series(1, 1) g GROUP BY ROLLUP (" + listOf(400, "g + #", ", ") + ")"},
		{"a type that doubles", "54001", "SELECT FROM " + nested(16, "ROW(a, a) a")},
		{"quotes that double", "53200", "SELECT a FROM " + nested(28, "ROW(a) a")},
		{"padded elements from JSON", "53200",
			`SELECT FROM json_to_record('{"a": [` + listOf(100, "1", ",") + `]}') t (a char(4000000)[])`},
		{"padded rows from JSON", "53200",
			`SELECT FROM json_to_recordset('[` + listOf(100, `{"a": 1}`, ",") + `]') t (a char(4000000)) LIMIT 1`},
		{"stars in a ROW", "54011", "SELECT ROW(" + listOf(1000, "t.*", ",") + ")" + thousand},
		{"stars in a select list", "54011", "SELECT " + listOf(1000, "*", ",") + ", nothing" + thousand},
		{"stars in VALUES", "53200", "SELECT (VALUES (" + listOf(1000, "t.*", ",") + "))" + thousand},
		{"whole rows", "53200", "SELECT coalesce(" + listOf(1000, "t", ",") + ") IS NULL" + thousand},
		{"tests of each field", "53200",
			"SELECT coalesce(" + listOf(1000, "t IS NULL", ",") + ") FROM (SELECT t" + thousand + ") u"},
		{"a row for each item", "53200", "SELECT ROW(t.*) IN (" + listOf(1000, "NULL", ",") + ")" + thousand},
		{"rows compared inside rows", "54001", "SELECT " + strings.Repeat("(t.*, ", 20) + "true" +
			strings.Repeat(") = (t.*, true)", 20) + thousand},
		{"subscripts", "54001", "SELECT ('1'::jsonb)" + strings.Repeat("[0]", 11_000)},
		{"subscripts that are set", "54001", "UPDATE parts SET j" + strings.Repeat("[0]", 11_000) + " = '1'"},
		{"parts that are set", "54001", "UPDATE parts SET " + listOf(1100, "j"+strings.Repeat("[0]", 10)+" = '1'", ",")},
		{"a chain of windows", "54001",
			"SELECT count(*) OVER w11000 WINDOW w0 AS (), " + chainOfWindows(11_000)},
		{"a join of many", "54001", "SELECT FROM " + listOf(1001, "(SELECT LIMIT 0) t#", ", ")},
	} {
		name := attack.name
		if got := c.ask("%s", attack.sql); !strings.HasSuffix(got, "ERROR "+attack.code) {
			t.Errorf("%s: got %.60s", name, got)
		}
		c.must("RESET ALL")
		if used := c.engine.budget.Used(); used != 0 {
			t.Fatalf("%s: %d bytes were not given back", name, used)
		}
	}
}

func chainOfWindows(n int) string {
	windows := make([]string, n)
	for i := range windows {
		windows[i] = fmt.Sprintf("w%d AS (w%d)", i+1, i)
	}
	return strings.Join(windows, ", ")
}

func TestAValueDoesNotDoubleWithEachPartThatIsSet(t *testing.T) {
	c, _ := open(t, "CREATE TYPE pair AS (x int, y int)", "CREATE TYPE box AS (n int, m int, pairs pair[])",
		"CREATE TABLE t (id int PRIMARY KEY, j jsonb, pairs pair[], b box)", "INSERT INTO t VALUES (1)",
		"SET statement_timeout = '30s'")
	c.must("UPDATE t SET " + listOf(60, "j['a']['k#'] = '#', pairs[#].x = #, b.pairs[#].y = #, b.n = #", ", "))
	c.must("INSERT INTO t (id, " + listOf(60, "pairs[#].y", ", ") + ") VALUES (2, " + listOf(60, "#", ", ") + ")")
	c.expect("SELECT j['a']['k1']::int + j['a']['k60']::int + (b).n FROM t WHERE id = 1", "121; SELECT 1")
	c.expect("SELECT sum(x) + sum(y) FROM t, unnest(pairs || (b).pairs)", "5490; SELECT 1")
}

func TestAConditionDoesNotDoubleAsItIsPushedDown(t *testing.T) {
	c, _ := open(t)
	c.expect("SELECT a FROM "+nested(20, "a + a a")+" WHERE a > 1048576 ORDER BY a", "2097152.0; SELECT 1")
	if plan := c.ask("EXPLAIN SELECT FROM " + nested(20, "a + a a") + " WHERE a > 0"); len(plan) > 100_000 {
		t.Errorf("the plan takes %d bytes to show", len(plan))
	}
}

func TestDeepRecursionIsAnError(t *testing.T) {
	deep := strings.Repeat("abs(", 600) + "f(n + 1)" + strings.Repeat(")", 600)
	c, _ := open(t, "CREATE FUNCTION f(n int) RETURNS int LANGUAGE plpgsql AS $$ "+
		"BEGIN IF n = 190 THEN RETURN 1; END IF; RETURN "+deep+"; END $$")
	c.expect("SELECT f(100)", "1; SELECT 1")
	c.expect("SELECT f(0)", "ERROR 54001")
}

func TestWhatASessionKeepsIsCountedUntilItCloses(t *testing.T) {
	megabyte := strings.Repeat("x", 1<<20)
	for name, request := range map[string]func(name string) Request{
		"statements": func(name string) Request {
			return Request{Kind: Parse, Statement: name, SQL: "SELECT '" + megabyte + "'"}
		},
		"names": func(name string) Request { return Request{Kind: Parse, Statement: name + megabyte, SQL: "SELECT"} },
		"portals": func(name string) Request {
			return Request{Kind: Bind, Portal: name, Statement: "echo", Params: [][]byte{[]byte(megabyte)}}
		},
		"advisory locks": func(name string) Request {
			return Request{Kind: Query,
				SQL: "SELECT count(pg_advisory_lock(" + name[1:] + ", g)) FROM generate_series(1, 500) g"}
		},
		"savepoints": func(name string) Request {
			return Request{Kind: Query,
				SQL: "SELECT set_config('a.b', repeat('x', 1000000), true) = ''; SAVEPOINT " + name}
		},
	} {
		payer, _ := open(t, ledger...)
		startup := map[string]string{"user": "admin", "database": "regionfast"}
		hoarder, err := payer.engine.NewSession(t.Context(), startup, new(recorder))
		if err != nil {
			t.Fatal(err)
		}
		c := conn{hoarder, t, hoarder.client.(*recorder)}
		c.must("BEGIN", "PREPARE echo (text) AS SELECT $1", "SAVEPOINT so_that_an_error_frees_nothing")
		got := ""
		for i := 0; i < 40 && !strings.Contains(got, "ERROR"); i++ {
			got = c.send(request(fmt.Sprint("p", i)), Request{Kind: Sync})
		}
		if !strings.HasSuffix(got, "ERROR 53200") {
			t.Errorf("%s: got %.60s", name, got)
		}

		// Even with nothing left at all, a transfer is parsed, prepared and run.
		pool := &payer.engine.budget
		rest := pool.Limit() - pool.Used()
		pool.Force(rest)
		payer.expect(transfer("key", 1, 2, 3), transferred("key"))
		payer.expect("PREPARE pay AS UPDATE accounts SET balance = balance + 1 WHERE id = $1", "PREPARE")
		payer.must("DEALLOCATE pay")
		pool.Release(rest)
		hoarder.Close()
		if pool.Used() != 0 {
			t.Errorf("%s: %d bytes were not given back", name, pool.Used())
		}
	}
}

func TestSessionsShareTheMemoryOfWhatTheyPrepare(t *testing.T) {
	first, _ := open(t)
	prepare := Request{Kind: Parse, Statement: "s", SQL: "SELECT " + listOf(1000, "#", ", ")}
	first.send(prepare, Request{Kind: Sync})
	used := first.engine.budget.Used()
	second := connect(t, first.engine)
	second.send(prepare, Request{Kind: Sync})
	if now := first.engine.budget.Used(); used == 0 || now != used {
		t.Errorf("one session took %d bytes, and two %d", used, now)
	}
	first.must("DEALLOCATE ALL")
	second.must("DISCARD ALL")
	if left := first.engine.budget.Used(); left != 0 {
		t.Errorf("%d bytes were not given back", left)
	}
}

// lookCounter is a context that is cancelled once it has been looked at so many times. A loop that never looks then
// runs to its end, and so these tests need no clock.
type lookCounter struct {
	context.Context
	mu   sync.Mutex
	left int
}

func (c *lookCounter) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.left--
	if c.left < 0 {
		return context.Canceled
	}
	return nil
}

func init() {
	// test_cancel_soon(text) returns its argument, and has the statement cancelled at its hundredth look from now.
	builtin.Register(builtin.Func{Name: "test_cancel_soon", Args: of(types.Text), Result: types.Text,
		Volatility: builtin.Volatile,
		Eval: func(env *types.Env, args []types.Value) (types.Value, error) {
			env.Context = &lookCounter{Context: context.Background(), left: 100}
			return args[0], nil
		}})
}

func TestLongLoopsNoticeCancellation(t *testing.T) {
	c, _ := open(t, `CREATE FUNCTION fork(n int) RETURNS int LANGUAGE sql AS 'SELECT 1'`,
		`CREATE OR REPLACE FUNCTION fork(n int) RETURNS int LANGUAGE sql
			AS 'SELECT CASE WHEN n = 0 THEN 1 ELSE fork(n - 1) + fork(n - 1) END'`)
	for _, query := range []string{
		"test_cancel_soon(repeat('a', 20000)) ~ (repeat('(a|aa){1,30}', 3) || 'b')",
		"length(regexp_replace(test_cancel_soon(repeat('a', 1000)), 'a*b|a', '', 'g'))",
		"test_cancel_soon('[' || repeat('1,', 1000) || '1]')::jsonb IS NULL",
		"test_cancel_soon('{' || repeat('1,', 1000) || '1}')::int[] IS NULL",
		"length(format(test_cancel_soon(repeat('%1$s', 1000)), 'x'))",
		"string_to_array(test_cancel_soon(repeat('a,b,', 1000)), ',') && '{c}'",
		"fork(length(test_cancel_soon('eight...')))",
		"greatest(test_cancel_soon(''), " + listOf(200, "'#'", ", ") + ")",
		"1 FROM generate_series(1, 10000) g " +
			"ORDER BY CASE WHEN g = 10000 THEN test_cancel_soon('') ELSE md5(g::text) END " +
			"LIMIT 10000 - 9999 * (random() < 2)::int",
	} {
		if got := c.ask("SELECT %s", query); got != "ERROR 57014" {
			t.Errorf("%s: got %.60s", query, got)
		}
	}
	join := "SELECT FROM " + listOf(30, "(SELECT LIMIT 0) t#", ", ") // which is cancelled while it is planned
	c.expect("DO $$ BEGIN EXECUTE test_cancel_soon('"+join+"'); END $$", "ERROR 57014")
}
