package session

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"regionfast/internal/check/slowtest"
)

func TestConditionsReadOnlyTheirPartOfAnIndex(t *testing.T) {
	c, db := open(t,
		"CREATE TABLE t (account int, day int, id int, src int, dst int, ref varchar, PRIMARY KEY (account, day, id))",
		"CREATE INDEX ON t (src); CREATE UNIQUE INDEX ON t (dst); CREATE INDEX ON t (ref DESC)",
		"INSERT INTO t SELECT 1, i / 1000, i, i, -i, 'r' || i FROM generate_series(0, 2999) i")
	for rest, want := range map[string]string{
		"src = 5 OR dst = -5 OR dst = -7 ORDER BY id":                                 "5; 7; SELECT 2",
		"ref LIKE 'r299_' AND id % 10 < 2 ORDER BY id":                                "2990; 2991; SELECT 2",
		"ref LIKE 'r1234%' ORDER BY ref LIMIT 5":                                      "1234; SELECT 1",
		"ref LIKE 'r1234%' OR src = 9 ORDER BY id":                                    "9; 1234; SELECT 2",
		"(account, day, id) > (1, 1, 1998) ORDER BY account, day, id LIMIT 2":         "1999; 2000; SELECT 2",
		"account = 1 AND (day, id) <= (1, 1000) ORDER BY day DESC, id DESC LIMIT 2":   "1000; 999; SELECT 2",
		"account = 1 AND (day > 1 OR day = 1 AND id > 1998) ORDER BY day, id LIMIT 2": "1999; 2000; SELECT 2",
	} {
		query := "SELECT id FROM t WHERE " + rest
		c.must(query, "ANALYZE t")
		if read := cost(db, func() { c.expect(query, want) }).Scanned; read > 20 {
			t.Errorf("%s read %d rows: %s", rest, read, c.ask("%s", "EXPLAIN "+query))
		}
	}
}

func TestIndexesFindWhatAFullScanFinds(t *testing.T) {
	slowtest.Skip(t)
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		number := func() string { return pick("0", "1", "2", "3", "NULL::int") }
		order := func() string { return pick("", "DESC", "NULLS FIRST", "DESC NULLS LAST") }
		text := func() string { return pick("''", "'a'", "'ab'", "'a%'", `'a\b'`, "'é'", "'éa'", "'b'", "NULL::text") }
		condition := func() string {
			compare := pick("<", "<=", ">", ">=")
			return pick(
				"a = "+number(), "b = "+number(), "id = "+number(), "b IS NULL", "a "+compare+" "+number(),
				"s LIKE "+pick("'a%'", "'%b'", `'a\%'`, `'a\\%'`, "'é_'", "'_'", "'ab'", "''", "NULL"),
				fmt.Sprintf("(a, b) %s (%s, %s)", compare, number(), number()),
				fmt.Sprintf("(%s, %s) %s (b, s)", number(), text(), compare),
				fmt.Sprintf("(a, b, s) %s (%s, %s, %s)", compare, number(), number(), text()))
		}
		c, _ := open(t,
			"CREATE TABLE plain (id int, a int, b int, s text); CREATE TABLE indexed (LIKE plain, PRIMARY KEY (id))",
			fmt.Sprintf("CREATE INDEX ON indexed (a %s, b %s, s %s)", order(), order(), order()),
			fmt.Sprintf("CREATE INDEX ON indexed (b %s, s %s)", order(), order()),
			fmt.Sprintf("CREATE INDEX ON indexed (s %s) %s", order(), pick("", "WHERE a = 1")))
		for id := range 150 {
			c.must(fmt.Sprintf("INSERT INTO plain VALUES (%d, %s, %s, %s)", id, number(), number(), text()))
		}
		c.must("INSERT INTO indexed TABLE plain")
		for range 200 {
			where := condition()
			for range random.IntN(3) {
				where = fmt.Sprintf("(%s) %s %s", where, pick("AND", "OR"), condition())
			}
			rest := " WHERE " + where + " ORDER BY " + pick("id", "a, b, s, id", "b DESC, s DESC, id DESC", "s, id") +
				pick("", " LIMIT 3")
			want := c.ask("%s", "SELECT id FROM plain"+rest)
			if strings.Contains(want, "ERROR") {
				t.Fatalf("%s: %s", rest, want)
			}
			c.expect("SELECT id FROM indexed"+rest, want)
		}
	}
}

func TestLongListsOnTwoColumnsOfAKeyAreNotMultipliedOut(t *testing.T) {
	for _, key := range []string{"PRIMARY KEY (a, b)", "UNIQUE (a, b)", "PRIMARY KEY (a, b, c)", "UNIQUE (c, a, b)"} {
		c, _ := open(t,
			"CREATE TABLE list AS SELECT generate_series(1, 1100) AS n",
			"CREATE TABLE t (a int, b int, c int, v int, "+key+")",
			"INSERT INTO t VALUES (1, 1, 0, 0), (2, 5000, 0, 0), (5000, 2, 0, 0), (1100, 300, 0, 0)")
		const where = " WHERE a IN (SELECT n FROM list) AND b IN (SELECT n FROM list) AND c = 0"
		c.expect("SELECT a FROM t"+where+" ORDER BY a DESC", "1100; 1; SELECT 2")
		c.must("BEGIN", "INSERT INTO t VALUES (7, 8, 0, 0)")
		c.expect("SELECT a FROM t"+where+" ORDER BY a FOR UPDATE", "1; 7; 1100; SELECT 3")
		c.must("COMMIT")
		c.expect("UPDATE t SET v = v + 1"+where, "UPDATE 3")
		c.expect("DELETE FROM t"+where+" AND v = 1", "DELETE 3")
	}
}
