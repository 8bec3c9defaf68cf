package session

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
)

// upgraded returns a session on a new node, for which another version has stored all that the database holds. To play
// results that have changed, it replaces some text in the catalog by other text, given as pairs.
func upgraded(t *testing.T, db *memkv.DB, writer exprversion.Version, changes ...string) conn {
	t.Helper()
	current, _ := json.Marshal(exprversion.Current)
	older, _ := json.Marshal(writer)
	txn := db.Begin(kv.Options{})
	for _, span := range catalog.ReplaySpans {
		for _, pair := range scanAll(db, span) {
			text := bytes.ReplaceAll(row.Find(pair.Row, 0).Bytes, current, older)
			text = []byte(strings.NewReplacer(changes...).Replace(string(text)))
			txn.Put(pair.Key, row.Append(nil, row.Field{Kind: row.Opaque, Bytes: text}))
		}
	}
	if err := txn.Commit(t.Context()); err != nil {
		t.Fatal(err)
	}
	c := connect(t, newEngine(t, db, db))
	c.must("SET lock_timeout = 500") // it also limits the statements that wait for nothing, so a stall must not reach it
	return c
}

var unnumbered exprversion.Version

func (c conn) expectNothingOutdated() {
	c.t.Helper()
	current, err := catalog.NewStore(c.engine.config.DB, nil).Reload(c.t.Context())
	if err != nil {
		c.t.Fatal(err)
	}
	if c.engine.doWork(c.t.Context(), current.Snapshot, map[workID]time.Time{}) {
		c.t.Error("there is still work to do")
	}
}

func TestAnIndexOfAnotherVersionGivesNoWrongAnswerAndIsRebuiltOnce(t *testing.T) {
	for name, index := range map[string][2]string{
		"expression": {"ON t (replace(a, 'old', ''))", "replace(a, 'new', '') = '1'"},
		"partial":    {"ON t (id) WHERE starts_with(a, 'old')", "starts_with(a, 'new') AND id > 0"},
		"gin":        {"ON t USING gin (string_to_array(a, 'old'))", "string_to_array(a, 'new') @> '{1}'"},
		"routine":    {"ON t (f(a))", "f(a) = '1'"},
	} {
		t.Run(name, func(t *testing.T) {
			_, db := open(t, "CREATE TABLE t (id int, a text); INSERT INTO t VALUES (1, 'new1'), (2, 'old2')",
				`CREATE FUNCTION f(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT replace($1, 'old', '')$$`,
				"CREATE INDEX x "+index[0])
			c := upgraded(t, db, unnumbered, "'old'", "'new'")
			query := "SELECT id FROM t WHERE " + index[1]
			c.expect(query, "1; SELECT 1")
			c.must("INSERT INTO t VALUES (3, '3')", "ALTER TABLE t ADD b int") // which stores the table under this version
			c = connect(t, newEngine(t, db, db))
			c.expect(query, "1; SELECT 1")
			c.settle()
			c.expect(query, "1; SELECT 1")
			if plan := c.ask("EXPLAIN " + query); !strings.Contains(plan, " x ") {
				t.Errorf("the index is not used: %s", plan)
			}
			checkIndexes(c, db, "t")
			c.expectNothingOutdated()
		})
	}
}

func TestAUniqueIndexOfAnotherVersionAcceptsNoDuplicate(t *testing.T) {
	_, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, a text, n int); CREATE UNIQUE INDEX x ON t (replace(a, 'old', ''))",
		"INSERT INTO t VALUES (1, 'new1'), (2, '1'), (3, 'new3')")
	c := upgraded(t, db, unnumbered, "'old'", "'new'")
	c.expect("INSERT INTO t VALUES (4, '3')", "ERROR 55P03")
	c.expect("INSERT INTO t VALUES (4, '3') ON CONFLICT DO NOTHING", "ERROR 55P03")
	c.expect("UPDATE t SET n = 1", "UPDATE 3")
	c.settle() // which finds that the first two rows have become duplicates
	c.expect("SELECT indisvalid FROM pg_index WHERE indexrelid = 'x'::regclass", "f; SELECT 1")
	c.expect("SELECT id FROM t WHERE replace(a, 'new', '') = '1' ORDER BY id", "1; 2; SELECT 2")
	c.expect("INSERT INTO t VALUES (4, '3')", "ERROR 55000")
	c.must("DELETE FROM t WHERE id = 2")
	c.settle()
	c.expect("INSERT INTO t VALUES (4, '3')", "ERROR 23505 x")
	checkIndexes(c, db, "t")
}

func TestARowThatAnIndexNowRefusesCanBeDeleted(t *testing.T) {
	_, db := open(t, "CREATE TABLE t (n int); CREATE INDEX ON t ((1 / (n - 777))); INSERT INTO t VALUES (1), (888)")
	c := upgraded(t, db, unnumbered, "n - 777", "n - 888")
	c.settle()
	c.expect("DELETE FROM t WHERE n > 1", "DELETE 1")
	c.settle()
	checkIndexes(c, db, "t")
	c.expectNothingOutdated()
}

func TestAnIndexThatIgnoredItsCollationHeedsItOnceItIsRebuilt(t *testing.T) {
	_, db := open(t, "CREATE TABLE t (a text); CREATE UNIQUE INDEX x ON t (lower(a)); INSERT INTO t VALUES ('É')")
	c := upgraded(t, db, unnumbered, "lower(a)", `lower(a COLLATE \"C\")`)
	c.expect(`SELECT a FROM t WHERE lower(a COLLATE "C") = 'É'`, "É; SELECT 1")
	c.settle()
	c.expect("INSERT INTO t VALUES ('É')", "ERROR 23505 x")
	c.expect("INSERT INTO t VALUES ('é')", "INSERT 0 1")
}

func TestAnUpgradeLeavesPlainFormsAlone(t *testing.T) {
	const table = `CREATE TYPE state AS ENUM ('open', 'shut'); CREATE TABLE t (id int PRIMARY KEY, a varchar(9), gone date,
		s state, n numeric, name name, c text COLLATE "C", x real, j jsonb, at timestamp)`
	otherUnicode := exprversion.Current
	otherUnicode.Unicode = "1.0.0"
	first := exprversion.Current
	first.Revision = 1
	onRoutine := func(body string) string {
		return "CREATE FUNCTION g(a text) RETURNS text IMMUTABLE LANGUAGE sql AS $$" + body + "$$;" +
			"CREATE FUNCTION f(a text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN G(a); END'; CREATE INDEX ON t (f(a))"
	}
	catching := func(signature, body string) string {
		return "CREATE FUNCTION h" + signature + " IMMUTABLE LANGUAGE plpgsql AS $$BEGIN " + body +
			"; EXCEPTION -- no number\n WHEN others THEN NULL; END$$; CREATE INDEX ON t (h(a))"
	}
	for _, test := range []struct {
		definition string
		writer     exprversion.Version
		marked     bool
	}{
		{"CREATE UNIQUE INDEX ON t (a) WHERE gone IS NULL AND s = 'open'", unnumbered, false},
		{"CREATE UNIQUE INDEX ON t (lower(a::text), coalesce(n, -1))", unnumbered, false},
		{"ALTER TABLE t ADD CHECK (n >= -id AND a IN ('x', 'y'::text) OR length(a) BETWEEN 1 AND 3)", unnumbered, false},
		{"CREATE UNIQUE INDEX ON t (lower(trim(j -> 'a' ->> 0)), md5(a || ' '), (at::date), least(id, n))", unnumbered, false},
		{"CREATE INDEX ON t (reverse(a))", exprversion.Current, false},
		{"CREATE INDEX ON t (reverse(a))", first, false},
		{"CREATE UNIQUE INDEX ON t (a) WHERE gone IS NULL AND (a = ANY (ARRAY['x', 'y']))", first, false},
		{onRoutine("SELECT CASE WHEN a IS NULL THEN '' ELSE reverse(a) END"), first, false},
		{onRoutine("SELECT to_json(u.*)::text FROM unnest(ARRAY[a]) u"), first, true},
		{onRoutine("SELECT min(a) FROM (SELECT ROW(1) r UNION ALL SELECT ROW(1, 2)) u WHERE r IS NOT NULL"), first, true},
		{"CREATE FUNCTION step(text, text) RETURNS text LANGUAGE sql AS 'SELECT to_json(u.*)::text FROM unnest(ARRAY[$2]) u';" +
			"CREATE AGGREGATE last(text) (SFUNC = step, STYPE = text); ALTER FUNCTION step RENAME TO pace;" + onRoutine("SELECT last(a)"), first, true},
		{catching("(v text) RETURNS int", "RETURN v::int"), first, false},
		{catching("(v text) RETURNS int", "RETURN v::float8"), first, true},
		{catching("(v text, OUT r float8)", "r := v"), first, true},
		{"CREATE FUNCTION k(text) RETURNS int LANGUAGE sql AS 'SELECT $1::real';" + catching("(v text) RETURNS int", "RETURN k(v)"), first, true},
		{"CREATE DOMAIN rate AS float8;" + catching("(v text) RETURNS int", "RETURN v::rate"), first, true},
		{onRoutine("SELECT CASE WHEN a IS NULL OR a IN ('x', 'y') THEN (a || '') ELSE coalesce(a, replace(a, 'x', '')) END"), first, false},
		{onRoutine("SELECT (CASE WHEN a = '' THEN (a, a) ELSE (a, a, a) END IS NOT NULL)::text"), first, true},
		{onRoutine("SELECT min(json_populate_record(r, '{}')::text) FROM (VALUES (ROW(a)), (ROW(a, a))) v (r)"), first, true},
		{"CREATE VIEW v AS SELECT to_json(u.*)::text AS w FROM unnest(ARRAY[1]) u;" + onRoutine("SELECT a || w FROM v"), first, true},
		{"CREATE DOMAIN minutes AS interval minute; CREATE FUNCTION k(minutes) RETURNS text LANGUAGE sql AS 'SELECT $1::text';" +
			onRoutine("SELECT a || k('5')"), first, true},
		{"CREATE FUNCTION k(a text) RETURNS text LANGUAGE sql AS 'SELECT to_json(u.*)::text FROM unnest(ARRAY[a]) u';" +
			"CREATE FUNCTION h(a text, OUT r text) LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT k($1)' INTO r USING a; END$$;" +
			onRoutine("SELECT h(a)"), first, true},
		{onRoutine("SELECT a /* c.* */ || 'execute' -- safe to execute twice"), first, false},
		{onRoutine("SELECT CASE WHEN a IS NOT NULL THEN (SELECT min(c) FROM t) END"), first, false},
		{"CREATE VIEW a AS SELECT 1;" + onRoutine("SELECT CASE WHEN a IS NULL THEN '' ELSE a END"), first, false},
		{"CREATE TABLE v (i int, s text[]);" + catching("(v text) RETURNS int", "RETURN v::int"), first, false},
		{"CREATE TABLE w (x real);" + catching("(v text) RETURNS int", "RETURN (SELECT coalesce(x, '0x1') FROM w)"), first, true},
		{onRoutine("SELECT (coalesce(u, t) IS NOT NULL)::text FROM /* one */ (SELECT 1) u, t"), first, true},
		{onRoutine("WITH u AS (SELECT 1), w AS (TABLE t) SELECT (coalesce(u, w) IS NOT NULL)::text FROM u, w"), first, true},
		{"CREATE TABLE e ();" + onRoutine("SELECT a FROM e WHERE e IS NULL"), first, true},
		{"CREATE FUNCTION two(OUT p int, OUT q int) LANGUAGE sql AS 'SELECT 1, 2';" +
			"CREATE FUNCTION three(OUT p int, OUT q int, OUT r int) LANGUAGE sql AS 'SELECT 1, 2, 3';" +
			onRoutine("SELECT (coalesce(two(), three()) IS NOT NULL)::text"), first, true},
		{catching("(v text) RETURNS text", "DECLARE r record; BEGIN SELECT pi() f INTO r; r.f := v; RETURN r.f; END"), first, true},
		{onRoutine("SELECT (coalesce(u, w) IS NULL)::text FROM (SELECT 1) u, (SELECT * FROM json_each_text('{}')) w"), first, true},
		{onRoutine("SELECT (coalesce(u, w) IS NULL)::text FROM json_each_text('{}') u, json_each_text('{}') WITH ORDINALITY w"), first, true},
		{onRoutine("SELECT min(key) FROM json_each_text(a::json) WHERE value IS NULL"), first, false},
		{"CREATE INDEX ON t (lower(a))", otherUnicode, true},
		{"CREATE INDEX ON t (lower(name))", unnumbered, true},
		{"CREATE INDEX ON t (lower(coalesce(a, c)))", unnumbered, true},
		{"CREATE INDEX ON t (lower(a || c))", unnumbered, true},
		{"CREATE INDEX ON t ((j::json ->> 'a'))", unnumbered, true},
		{"CREATE INDEX ON t (a) WHERE x IN (0.1, 0.2, n)", unnumbered, true},
		{"CREATE INDEX ON t (a) WHERE gone > '2020-01-02'", unnumbered, true},
		{"CREATE INDEX ON t (nullif(n, 0))", unnumbered, true},
		{"CREATE FUNCTION lower(varchar) RETURNS int IMMUTABLE RETURN 1; CREATE INDEX ON t (lower(a))", unnumbered, true},
	} {
		_, db := open(t, table, test.definition)
		c := upgraded(t, db, test.writer)
		if got := c.engine.doWork(t.Context(), c.engine.catalog.Current().Snapshot, map[workID]time.Time{}); got != test.marked {
			t.Errorf("%s: marked is %v", test.definition, got)
		}
	}
}

func TestAChecksRowsAreCheckedAgainAfterAnUpgrade(t *testing.T) {
	_, db := open(t, `CREATE TABLE t (a text CONSTRAINT broken CHECK (a !~ 'old') CONSTRAINT sound CHECK (a ~ '1')
		CONSTRAINT of_the_session CHECK (current_setting('app.a') = a))`, "SET app.a = 'new1'", "INSERT INTO t VALUES ('new1')")
	c := upgraded(t, db, unnumbered, "'old'", "'new'")
	c.expect(notValid, "broken; of_the_session; sound; SELECT 3")
	c.settle()
	c.expect(notValid, "broken; SELECT 1")
	c.expectNothingOutdated()
}

func TestAPartitionIsNotPrunedByAKeyThatHasChanged(t *testing.T) {
	_, db := open(t, "CREATE TABLE t (a text) PARTITION BY LIST (replace(a, 'old', ''))",
		"CREATE TABLE yes PARTITION OF t FOR VALUES IN ('1')",
		"CREATE TABLE no PARTITION OF t FOR VALUES IN ('new1') PARTITION BY LIST (a); CREATE TABLE rest PARTITION OF no DEFAULT",
		"INSERT INTO t VALUES ('new1')")
	c := upgraded(t, db, unnumbered, "'old'", "'new'")
	// Plain literals would become parameters, and then no partition would be pruned anyway.
	const query = "SELECT tableoid::regclass FROM t WHERE replace(a, $$new$$, $$$$) = '1'"
	c.expect(query, "rest; SELECT 1")
	c.settle()
	c.expect(query, "rest; SELECT 1")
	c.must("UPDATE t SET a = a")
	c.settle()
	c.expect(query, "yes; SELECT 1")
	c.expectNothingOutdated()
}

func TestGeneratedColumnsAreComputedAgainAfterAnUpgrade(t *testing.T) {
	_, db := open(t, `CREATE FUNCTION f(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT replace($1, 'old', '')$$;
		CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'no'; END$$`,
		`CREATE TABLE t (id int PRIMARY KEY, a text, called text GENERATED ALWAYS AS (f(regexp_replace(a, 'old', '', 'g'))) STORED,
		g text GENERATED ALWAYS AS (regexp_replace(a, 'old', '', 'g')) STORED CONSTRAINT once UNIQUE CHECK (g <> '7')); CREATE INDEX ON t (g, id)`,
		"INSERT INTO t SELECT n, 'new' || n FROM generate_series(1, 2500) n",
		"CREATE TRIGGER fires BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION refuse()",
		`CREATE TABLE keyed (a text, g text GENERATED ALWAYS AS (regexp_replace(a, 'old', '', 'g')) STORED PRIMARY KEY);
		INSERT INTO keyed VALUES ('new1')`)
	c := upgraded(t, db, unnumbered, "'old'", "'new'")
	c.expect("INSERT INTO t VALUES (0, '1')", "ERROR 55P03")
	c.settle()
	c.expect("SELECT id, g FROM t WHERE g <> id::text", "7|new7; SELECT 1") // its new value would break the CHECK
	c.expect("SELECT count(*) FROM t WHERE called = a", "2500; SELECT 1")   // its routine may have been replaced
	c.expect("SELECT g FROM keyed", "1; SELECT 1")
	c.expect("INSERT INTO t VALUES (0, '1')", "ERROR 23505 once")
	checkIndexes(c, db, "t")
	c.must("DELETE FROM t WHERE id = 7", "DROP TRIGGER fires ON t", "UPDATE t SET called = DEFAULT")
	c.settle()
	c.expectNothingOutdated()
}

func TestAnUpgradeKeepsGeneratedValuesThatNoChangeOfOursMadeWrong(t *testing.T) {
	for _, test := range []struct{ was, is, expression string }{
		{"numeric(12,0)", "numeric(12,2)", "n / 40"},
		{"numeric(12,-1)", "numeric", "n / 7"},
		{"interval day", "interval", "at - '2020-01-01'::timestamptz"},
		// These have a function that has changed.
		{"numeric(12,0)", "numeric(12,2)", "power(n, 0.5)"},
		{"numeric(12,3)", "numeric", "power(n, 0.5)"},
		{"numeric(12,2)", "numeric", "regexp_replace(a, ' ', '')::numeric"},
		{"numeric(12,2)", "text", "power(n, 0.5)"},
		{"int", "float8", "regexp_replace(a, ' ', '')::float8"},
		{"int[]", "numeric[]", "ARRAY[power(n, 0.5)]"},
		{"real", "float8", "power(n, 0.5)"},
		{"real", "numeric", "power(n, 0.5)"},
		{"timestamp(0)", "timestamp", "at AT TIME ZONE 'Asia/Tokyo'"},
		{"date", "timestamp", "at AT TIME ZONE 'Asia/Tokyo'"},
		{"timestamp", "timestamptz", "at AT TIME ZONE 'Asia/Tokyo'"},
		{"char(9)", "text", "initcap(a)"},
	} {
		t.Run(test.was+" to "+test.is, func(t *testing.T) {
			old, db := open(t, "SET TimeZone = 'Europe/Paris'",
				fmt.Sprintf("CREATE TABLE t (id int PRIMARY KEY, n numeric, at timestamptz, a text, "+
					"kept %s GENERATED ALWAYS AS (%s) STORED)", test.was, test.expression),
				"INSERT INTO t VALUES (1, 110, '2026-01-01 10:00:00.75', '2.5 '), (2, 110, '2026-01-01 10:00:00.75', '2.5 ')",
				"ALTER TABLE t ALTER kept TYPE "+test.is,
				"ALTER TABLE t ADD wrong text GENERATED ALWAYS AS (regexp_replace(a, '.+', 'old')) STORED")
			const query = "SELECT kept::text FROM t"
			stored := old.ask(query)
			c := upgraded(t, db, unnumbered, "'old'", "'new'")
			c.must("UPDATE t SET id = 0 WHERE id = 2") // a row that moves is renewed on the way
			c.settle()
			c.must("SET TimeZone = 'Europe/Paris'")
			c.expect(query, stored)
			c.expect("SELECT wrong FROM t", "new; new; SELECT 2")
			c.expectNothingOutdated()
		})
	}
}

const generatedText = " text GENERATED ALWAYS AS (regexp_replace(a, 'old', '', 'g')) STORED "

func TestGeneratedKeysAreComputedAgainUnlessThatLosesARowOrALink(t *testing.T) {
	_, db := open(t, "CREATE TABLE t (a text UNIQUE, g"+generatedText+"PRIMARY KEY, h"+generatedText+")",
		"INSERT INTO t VALUES ('new1'), ('new2'), ('2'), ('new3'), ('new4'), ('nenewwz'), ('newz')",
		"CREATE TABLE nulled (g text REFERENCES t ON UPDATE SET NULL); INSERT INTO nulled VALUES ('new3')",
		"CREATE TABLE follows (g text REFERENCES t ON UPDATE CASCADE); INSERT INTO follows VALUES ('new4')")
	c := upgraded(t, db, unnumbered, "'old'", "'new'")
	c.expect("SELECT g FROM t WHERE regexp_replace(a, 'new', '', 'g') = '1'", "new1; SELECT 1")
	c.expect("SELECT a FROM t WHERE g = 'new1'", "new1; SELECT 1")
	c.settle()
	c.expect("SELECT g, h FROM t ORDER BY h, g", "1|1; 2|2; new2|2; new3|3; new4|4; newz|newz; z|z; SELECT 7")
	c.expect("TABLE nulled UNION ALL TABLE follows", "new3; new4; SELECT 2")
	checkIndexes(c, db, "t")
	if !c.engine.doWork(t.Context(), c.engine.catalog.Current().Snapshot, map[workID]time.Time{}) {
		t.Error("the old values have been forgotten")
	}
	c.must("DELETE FROM t WHERE a = '2'", "UPDATE t SET g = DEFAULT")
	c.expect("TABLE follows", "4; SELECT 1")
	c.settle()
	c.expectNothingOutdated()
}

func TestGeneratedForeignKeysAreComputedAgainAfterTheirParents(t *testing.T) {
	_, db := open(t, "CREATE TABLE child (a text, g"+generatedText+")",
		"CREATE TABLE parent (a text, g"+generatedText+"UNIQUE)",
		"ALTER TABLE child ADD FOREIGN KEY (g) REFERENCES parent (g) DEFERRABLE INITIALLY DEFERRED",
		"INSERT INTO parent VALUES ('new1'), ('1new'), ('new2'); INSERT INTO child VALUES ('new1'), ('new2')",
		"CREATE TABLE own (a text, g"+generatedText+"UNIQUE, h"+generatedText+"REFERENCES own (g))",
		"INSERT INTO own VALUES ('new1')")
	c := upgraded(t, db, unnumbered, "'old'", "'new'")
	c.settle()
	c.expect("SELECT g FROM child ORDER BY g", "1; new2; SELECT 2")
	c.expect("SELECT count(*) FROM child JOIN parent USING (g)", "2; SELECT 1")
	c.must("UPDATE parent SET g = DEFAULT WHERE a = 'new2'; UPDATE child SET g = DEFAULT",
		"DELETE FROM parent WHERE a = 'new1'", "UPDATE own SET g = DEFAULT, h = DEFAULT")
	c.settle()
	c.expectNothingOutdated()
}

func TestRowsThatMoveWhileTheyAreComputedAgainAreNotMissed(t *testing.T) {
	const rows = 3 * regeneratedRows
	_, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, a text, g text GENERATED ALWAYS AS (regexp_replace(a, 'old', '', 'g')) STORED)",
		fmt.Sprintf("CREATE INDEX ON t (g); INSERT INTO t SELECT n, 'new' FROM generate_series(1, %d) n", rows))
	c := upgraded(t, db, unnumbered, "'old'", "'new'")
	mover := connect(t, c.engine)
	mover.expect("UPDATE t SET id = 0 WHERE id = 1 RETURNING g = ''", "t; UPDATE 1")
	var moving sync.WaitGroup
	moving.Go(func() {
		for id := rows; id > rows-500; id-- {
			mover.ask("UPDATE t SET id = -id WHERE id = %d", id)
		}
	})
	c.settle()
	moving.Wait()
	c.expect("SELECT g = '', count(*) FROM t GROUP BY g", fmt.Sprintf("t|%d; SELECT 1", rows))
	checkIndexes(c, db, "t")
}

func TestAMachineThatComputesOtherDigitsDoesNotWriteAnIndexOfThem(t *testing.T) {
	c, db := open(t, "CREATE FUNCTION inner_f(float8) RETURNS float8 IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 ^ 0.3; END'",
		"CREATE FUNCTION f(float8) RETURNS float8 IMMUTABLE RETURN inner_f($1)",
		"CREATE TABLE direct (x float8); CREATE INDEX ON direct (sin(x))",
		"CREATE TABLE reached (x float8); CREATE INDEX ON reached (x) WHERE f(x) > 1",
		"CREATE TABLE neither (x float8, log text); CREATE INDEX ON neither (sqrt(x)) WHERE log ~ '^a'")
	c.must("INSERT INTO direct VALUES (0); INSERT INTO reached VALUES (2)")
	c = upgraded(t, db, exprversion.Current, builtin.MachineDigest(), "another")
	c.must("INSERT INTO neither VALUES (1)")
	c.expect("DELETE FROM direct", "ERROR 55000")
	c.must("BEGIN; DELETE FROM reached; ROLLBACK") // which computes nothing, as the index has records
	for _, table := range []string{"direct", "reached"} {
		c.expect("INSERT INTO "+table+" VALUES (1)", "ERROR 55000")
		c.expect("UPDATE "+table+" SET x = 3", "ERROR 55000")
		c.expect("SELECT count(*) FROM "+table, "1; SELECT 1")
		c.must("REINDEX TABLE "+table, "INSERT INTO "+table+" VALUES (1)")
		checkIndexes(c, db, table)
	}
}
