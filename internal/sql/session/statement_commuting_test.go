package session

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"regionfast/internal/check/slowtest"
)

type dice struct{ *rand.Rand }

func (d dice) pick(choices ...string) string { return choices[d.IntN(len(choices))] }

// An update that commutes must do just what one that locks its row does. A trailing "OR false" is enough
// to keep the planner from seeing the key, and so gives the plain way.
func TestCommutingUpdatesAgreeWithPlainOnes(t *testing.T) {
	slowtest.Skip(t)
	const schema = `CREATE TABLE t (id int PRIMARY KEY, s smallint CHECK (s > -30000), b bigint CHECK (b >= 0 AND b <= 9223372036854775800),
			m numeric(5,2) CHECK (m BETWEEN -5 AND 2000), n numeric, tag text CHECK (tag <> 'bad'), flag bool NOT NULL DEFAULT true);
		INSERT INTO t VALUES (1, 0, 0, 0, 0, 'a'), (2, 32000, 9223372036854775000, 990, 'NaN', 'b'), (3, NULL, NULL, NULL, NULL, NULL), (4, -29000, 10, 1.5, 0.125, 'a');
		ALTER TABLE t ADD late int DEFAULT 5, ADD CHECK (late < 10000) NOT VALID, ADD CHECK (s < 31000) NOT VALID`
	whole, db := open(t, schema)
	stepwise, _ := open(t, schema)
	plain, _ := open(t, schema)
	d := dice{rand.New(rand.NewPCG(7, 7))}
	column := func() string { return d.pick("s", "b", "m", "n", "late") }
	number := func() string {
		return d.pick("0", "1", "3", "-2", "700", "20000", "0.5", "1.005", "2.00", "4::smallint", "id", "NULL::int", "9223372036854775807", "'NaN'::numeric", "1/(id - 1)")
	}
	sum := func(c string) string {
		return d.pick(c+" + "+number(), c+" - "+number(), number()+" + "+c, c+" - "+number()+" + "+number())
	}
	withoutLock := 0
	for round := range 2000 {
		for _, c := range []conn{whole, stepwise, plain} {
			if round%25 == 0 { // or the rows end up as NaNs
				c.must("DROP TABLE t;" + schema)
			}
		}
		c := column()
		set := c + " = " + sum(c) + d.pick("", "", ", tag = "+d.pick("'a'", "'bad'", "NULL"), ", flag = "+d.pick("true", "false", "NULL"))
		if d.IntN(10) == 0 {
			set = d.pick("b = 5", "s = 0", "m = 1", "n = 0", "late = NULL", "late = 5")
		}
		guard := d.pick("", "", " AND "+d.pick(column(), sum(column()))+d.pick(" >= ", " < ", " = ", " <> ")+d.pick("0", "5", "1.5", "NULL"),
			" AND "+d.pick("tag = 'a'", "tag <> 'a'", "tag IS NULL", "late IS NULL", "late IS NOT NULL", "flag", "NOT flag", "id % 2 = 0"))
		key := d.pick("id = 1", "id = 2", "id = 3", "id = 4", "id = 9", "id IN (1, 4, 1)")
		returning := d.pick("", []string{" RETURNING id", " RETURNING " + c, " RETURNING *, 1"}[round%3])
		sql := "UPDATE t SET " + set + " WHERE " + key + guard + returning
		want := plain.ask("UPDATE t SET " + set + " WHERE (" + key + " OR false)" + guard + returning)
		var got string
		if cost(db, func() { got = whole.ask(sql) }).Locks == 0 && strings.HasSuffix(got, "UPDATE 1") {
			withoutLock++
		}
		stepwise.must("BEGIN", "SAVEPOINT not_whole")
		if inSteps := stepwise.ask(sql); got != want || inSteps != want {
			t.Fatalf("%s\nwhole: %s\nsteps: %s\nplain: %s", sql, got, inSteps, want)
		}
		stepwise.must("COMMIT")
		rows := plain.ask("TABLE t")
		if whole.ask("TABLE t") != rows || stepwise.ask("TABLE t") != rows {
			t.Fatalf("%s\nwhole: %s\nsteps: %s\nplain: %s", sql, whole.ask("TABLE t"), stepwise.ask("TABLE t"), rows)
		}
	}
	if withoutLock < 145 {
		t.Errorf("only %d updates commuted", withoutLock)
	}
}

// The same for upserts, and for several statements whose answers are completed after their commit.
func TestCommutingUpsertsAgreeWithPlainOnes(t *testing.T) {
	const schema = "CREATE TABLE t (id int PRIMARY KEY, n smallint CHECK (n >= 0), m numeric(5,2), tag text, at timestamptz DEFAULT '2030-01-01')"
	whole, db := open(t, schema)
	stepwise, _ := open(t, schema)
	plain, _ := open(t, schema)
	d := dice{rand.New(rand.NewPCG(5, 5))}
	values := func() string {
		return fmt.Sprintf("(%s, %s, %s)", d.pick("1", "2", "3"), d.pick("1", "2", "5", "9000", "0", "1", "NULL"), d.pick("0.5", "1.005", "400"))
	}
	withoutLock := 0
	for range 120 {
		upsert := " ON CONFLICT (id) DO UPDATE SET " + d.pick("n = t.n + excluded.n", "n = t.n - excluded.n, tag = excluded.m", "m = excluded.m + t.m, n = t.n + 1") +
			" WHERE " + d.pick("true", "true", "t.n >= excluded.n", "excluded.m < 2", "t.tag IS NULL", "t.n > t.m") + " @" + d.pick("", " RETURNING id", " RETURNING n, xmax", " RETURNING *")
		for range 10 {
			var statements []string
			for range 1 + d.IntN(3) {
				statements = append(statements, d.pick("INSERT INTO t VALUES "+values()+d.pick("", "", ", "+values())+upsert, "INSERT INTO t VALUES "+values()+upsert,
					"UPDATE t SET n = n - 3 WHERE id = 1 @ RETURNING n, at", d.pick("DELETE FROM t WHERE id = 1", "SELECT n FROM t WHERE id = 2", "SET LOCAL TimeZone = 'Asia/Tokyo'")))
			}
			sql := "BEGIN;" + strings.Join(statements, ";") + "; COMMIT"
			reference, sql := strings.ReplaceAll(sql, "@", "AND (t.n % 2 IS NULL OR true)"), strings.ReplaceAll(sql, "@", "")
			var got string
			if cost(db, func() { got = whole.ask(sql) }).Locks == 0 && strings.Contains(got, "INSERT 0 1") {
				withoutLock++
			}
			inSteps := stepwise.ask(strings.TrimSuffix(sql, "; COMMIT"))
			if stepwise.Status() == 'T' {
				inSteps += "; " + stepwise.ask("COMMIT")
			}
			const state = "ROLLBACK; TABLE t"
			if want := plain.ask(reference) + plain.ask(state); got+whole.ask(state) != want || inSteps+stepwise.ask(state) != want {
				t.Fatalf("%s\nwhole: %s\nsteps: %s\nplain: %s", sql, got, inSteps, want)
			}
		}
	}
	if withoutLock < 30 {
		t.Errorf("only %d upserts commuted", withoutLock)
	}
}

// Sessions on two nodes share plans, race under the same keys, and are interrupted by schema changes.
func TestConcurrentTransfersKeepTheBooks(t *testing.T) {
	auditor, db := open(t, ledger...)
	engines := []*Engine{auditor.engine, newEngine(t, db, db)}
	var committed atomic.Int64
	var clients sync.WaitGroup
	for i := range 6 {
		c, random := connect(t, engines[i%2]), rand.New(rand.NewPCG(1, uint64(i)))
		clients.Go(func() {
			for n := range 100 {
				key := fmt.Sprint(i/2, "/", n)
				switch got := c.ask(transfer(key, 1+random.IntN(2), 3+random.IntN(2), random.IntN(3))); {
				case got == transferred(key):
					committed.Add(1)
				case !strings.Contains(got, "ERROR 23514") && !strings.HasSuffix(got, "ERROR 23505 idempotency_key"):
					t.Error(got)
				}
				c.ask("ROLLBACK")
			}
		})
	}
	auditor.must("CREATE INDEX ON entries (transfer)", "ALTER TABLE accounts ADD note text DEFAULT ''", "ALTER TABLE accounts ADD CHECK (balance < 1000)")
	clients.Wait()
	auditor.expect(`SELECT (SELECT count(*) FROM regionfast.idempotency_keys), (SELECT count(*) FROM transfers t JOIN entries e ON e.transfer = t.id AND e.amount > 0),
		(SELECT count(*) FROM accounts WHERE balance <> 100 + (SELECT coalesce(sum(amount), 0) FROM entries WHERE account = id))`,
		fmt.Sprintf("%[1]d|%[1]d|0; SELECT 1", committed.Load()))
}

// A table with many indexes must answer as one with none, through inserts, updates and deletes.
func TestIndexesChangeNoAnswer(t *testing.T) {
	const columns = "(a int NOT NULL, b int NOT NULL, c int, d text, e numeric)"
	indexed, _ := open(t, "CREATE TABLE t "+columns, "ALTER TABLE t ADD PRIMARY KEY (a, b)", "CREATE INDEX ON t (c)", "CREATE INDEX ON t (d DESC, c NULLS FIRST)",
		"CREATE INDEX ON t (e DESC NULLS LAST) WHERE c = 1", "CREATE INDEX ON t (upper(d))", "CREATE UNIQUE INDEX ON t (b, a, c)")
	plain, _ := open(t, "CREATE TABLE t "+columns)
	d := dice{rand.New(rand.NewPCG(3, 3))}
	value := func(column string) string {
		if strings.Contains(column, "d") {
			return d.pick("''", "'a'", "'A'", "'ab'", "'b'", "NULL::text")
		}
		return d.pick("-1", "0", "1", "1", "2", "3", "5", "2.5", "NULL::int")
	}
	var condition func(table string, depth int) string
	condition = func(table string, depth int) string {
		column := strings.ReplaceAll(d.pick("@a", "@a", "@b", "@c", "@d", "@e", "upper(@d)"), "@", table+".")
		switch roll := d.IntN(10); {
		case depth > 0 && roll < 6:
			return "(" + condition(table, depth-1) + d.pick(" AND ", " AND ", " OR ") + condition(table, depth-1) + ")"
		case roll == 6:
			return column + d.pick(" IS NULL", " IS NOT NULL")
		case roll == 7:
			return column + " IN (" + value(column) + ", " + value(column) + ", " + value(column) + ")"
		}
		return column + d.pick(" = ", " = ", " < ", " <= ", " > ", " >= ") + value(column)
	}
	both := func(sql string) {
		t.Helper()
		if got, want := indexed.ask(sql), plain.ask(sql); got != want || strings.Contains(got, "ERROR") {
			t.Fatalf("%s\nindexed: %s\n  plain: %s\n%s", sql, got, want, strings.ReplaceAll(indexed.ask("EXPLAIN "+sql), "; ", "\n"))
		}
	}
	for round := range 600 {
		if round%10 == 0 {
			both(fmt.Sprintf("INSERT INTO t SELECT a, b, (a * b + %d) %% 4, (ARRAY['', 'a', 'A', 'ab', 'b'])[(a + b + %[1]d) %% 6], nullif(b - a, 1) / 2.0"+
				" FROM generate_series(-1, 6) a, generate_series(-1, 6) b WHERE (a, b) NOT IN (SELECT a, b FROM t)", round))
			both("UPDATE t SET c = " + value("c") + ", d = " + value("d") + " WHERE " + condition("t", 1))
			both("DELETE FROM t WHERE " + condition("t", 0) + " AND " + condition("t", 1))
		}
		direction := d.pick("", " DESC")
		order := d.pick("", "t.c"+direction+", ", "t.d DESC, t.c NULLS FIRST, ", "t.d, t.c DESC NULLS LAST, ", "t.e DESC NULLS LAST, ") + "t.a" + direction + ", t.b" + direction
		limit := d.pick("", " LIMIT 3", " LIMIT 2 OFFSET 2")
		link := "u." + d.pick("a", "c", "b") + " = t." + d.pick("a", "b", "c") + d.pick("", " AND u.b = t.b", " AND u.b > t.a", " AND "+condition("u", 1))
		where := " WHERE " + condition("t", 2)
		both("SELECT * FROM t" + where + " ORDER BY " + order + limit)
		both(d.pick(
			"SELECT * FROM t "+d.pick("", "LEFT", "RIGHT", "FULL")+" JOIN t u ON "+link+where+" ORDER BY "+order+", u.a, u.b"+limit,
			"SELECT * FROM t"+where+" AND "+d.pick("", "NOT")+" EXISTS (SELECT FROM t u WHERE "+link+") ORDER BY "+order+limit,
			"SELECT a, b, (SELECT "+d.pick("min(u.b)", "max(u.b)", "max(u.c)", "sum(u.e)")+" FROM t u WHERE "+link+") FROM t"+where+" ORDER BY "+order+limit,
			"SELECT * FROM t, LATERAL (SELECT * FROM t u WHERE "+link+" ORDER BY u.a DESC, u.b DESC LIMIT 2) u"+where+" ORDER BY "+order+", u.a, u.b"+limit,
		))
	}
}
