package sqltest

import (
	"fmt"
	"strings"
)

// This file generates definitions, and the ways in which a statement gets parameters.

func (g *Generator) createTable(t string) []string {
	key := g.pick(", PRIMARY KEY (id)", ", PRIMARY KEY (id)", ", PRIMARY KEY (id, b)", ", PRIMARY KEY (b, id)",
		", UNIQUE (id)", "")
	if g.widely(6) {
		key = ", PRIMARY KEY (b, id), UNIQUE (id)"
	}
	if g.history && !g.oneIn(4) { // so that most foreign keys and upserts find their index
		key = ", PRIMARY KEY (id)"
	} else if g.history {
		key = g.pick(", UNIQUE (id)", ", PRIMARY KEY (b, id), UNIQUE (id)")
	}
	const columns = "id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date"
	create := fmt.Sprintf("CREATE TABLE %s (%s%s)", t, columns, key)
	partitioned := func(strategy string, bounds ...string) []string {
		statements := []string{create + " PARTITION BY " + strategy + " (id)"}
		for i, bound := range bounds {
			statements = append(statements, fmt.Sprintf("CREATE TABLE %s_%d PARTITION OF %[1]s %[3]s", t, i, bound))
		}
		return statements
	}
	switch {
	case g.widely(8):
		return partitioned("HASH", "FOR VALUES WITH (MODULUS 2, REMAINDER 0)", "FOR VALUES WITH (MODULUS 2, REMAINDER 1)")
	case g.widely(8):
		return partitioned("RANGE", "FOR VALUES FROM (0) TO (4)", "FOR VALUES FROM (4) TO (9)", "DEFAULT")
	}
	return []string{create}
}

func (g *Generator) createIndex(t string) string {
	if g.widely(6) {
		return "CREATE INDEX ON " + t + " " + g.pick("(lower(s))", "(abs(a))")
	}
	return "CREATE INDEX ON " + t + " " + g.pick("(a)", "(a DESC)", "(b, a)", "(b DESC, s)", "(s)", "(n)", "(n DESC, id)",
		"(d, f)", "(a NULLS FIRST)", "(a) WHERE f", "(s) WHERE a IS NOT NULL", "(b) WHERE a > 2")
}

// viewsAndRoutines makes a view for each table, which can be written but computes f and d. It may rest on an earlier one.
func (g *Generator) viewsAndRoutines() (statements []string) {
	for range Tables {
		from, in := g.table()
		alias := in[0].name[:strings.Index(in[0].name, ".")]
		listed := g.pick(g.inSubquery(in), g.subquery('b', in, 0), g.expr('b', in, 1))
		view := fmt.Sprintf("CREATE VIEW v%d AS SELECT %[2]s.id, %[2]s.a, %[2]s.b, %[2]s.n, %[2]s.s, %s AS f, %s AS d FROM %s",
			g.views, alias, listed, g.expr('d', in, 1), from)
		statements = append(statements, view+g.pick("", " WHERE "+g.condition(in, 1)))
		g.views++
	}
	return append(statements, "CREATE FUNCTION rows_of(k bigint) RETURNS SETOF t0 STABLE LANGUAGE "+g.pick(
		"sql AS 'SELECT * FROM t0 WHERE id >= k ORDER BY id LIMIT 2'",
		"plpgsql AS 'DECLARE r t0; BEGIN FOR r IN SELECT * FROM t0 WHERE b = k LOOP RETURN NEXT r; END LOOP; END'"))
}

// schemaChange returns one after which every other statement still makes sense, and a query that shows its result.
func (g *Generator) schemaChange() string {
	t := g.pick(Tables...)
	switch g.random.IntN(4) {
	case 0:
		return g.createIndex(t)
	case 1:
		return "DROP TABLE IF EXISTS kept; CREATE TABLE kept AS " + g.wholeQuery(g.kinds()) + "; TABLE kept"
	}
	parts := []string{
		"ADD x int DEFAULT 4", "DROP IF EXISTS x", "DROP CONSTRAINT IF EXISTS c", "ADD CONSTRAINT c CHECK (a < 99)",
		"ALTER a TYPE int USING b + 1", "ALTER b TYPE numeric USING id", "ALTER s SET DEFAULT 'x'", "ALTER s DROP DEFAULT",
		"ALTER n TYPE text", "DROP f", "ADD UNIQUE (id, s)",
	}
	g.random.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	return fmt.Sprintf("DROP TABLE IF EXISTS kept; CREATE TABLE kept (LIKE %[1]s INCLUDING ALL); "+
		"INSERT INTO kept TABLE %[1]s; ALTER TABLE kept %s; INSERT INTO kept (id, b) VALUES (-9, 0); TABLE kept",
		t, strings.Join(parts[:1+g.random.IntN(4)], ", "))
}

// prepared returns a statement as it is, or with PREPARE and EXECUTE if it has parameters.
func (g *Generator) prepared(statement string) string {
	if g.paramValues == nil {
		return statement
	}
	return fmt.Sprintf("DEALLOCATE ALL; PREPARE p (%s) AS %s; EXECUTE p (%s)",
		strings.Join(g.paramTypes, ", "), statement, strings.Join(g.paramValues, ", "))
}

// inFunction returns statements that make a query the body of a function, and call that.
func (g *Generator) inFunction(query string, kinds []kind) string {
	var columns []string
	for i, k := range kinds {
		columns = append(columns, fmt.Sprint("o", i, " ", typeNames[k]))
	}
	body := g.pick("sql AS $$"+query+"$$", "plpgsql AS $$BEGIN FOR "+strings.Join([]string{"o0", "o1", "o2"}[:len(kinds)], ", ")+
		" IN "+query+" LOOP RETURN NEXT; END LOOP; END$$")
	return fmt.Sprintf("DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(%s) RETURNS TABLE (%s) LANGUAGE %s; SELECT * FROM q(%s)",
		strings.Join(g.paramTypes, ", "), strings.Join(columns, ", "), body, strings.Join(g.paramValues, ", "))
}
