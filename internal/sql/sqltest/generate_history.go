package sqltest

import (
	"fmt"
	"strings"
)

// This file generates histories: transactions whose statements may fail, over tables with constraints and triggers.
// What a statement leaves behind does not depend on the order in which it comes to its rows, but which of its errors
// it meets first does.

// NewHistoryGenerator returns a generator of those.
func NewHistoryGenerator(seed uint64) *Generator {
	g := NewWideGenerator(seed)
	g.history = true
	return g
}

// Contents is a query of all that a history has written.
const Contents = "SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t " +
	"UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log " +
	"UNION ALL SELECT 'totals', t::text FROM totals t"

var triggerFunctions = map[string]string{
	"note": "INSERT INTO log VALUES (concat_ws(' ', tg_name, tg_table_name, tg_op, old, new)); RETURN coalesce(new, old);",
	"edit": "IF tg_op <> 'DELETE' THEN new.n := coalesce(new.n, 0) + 1; RETURN new; END IF; RETURN old;",
	"skip": "IF coalesce(new.b, old.b) = 3 THEN RETURN NULL; END IF; RETURN coalesce(new, old);",
	"veto": "IF new.s = 'B' OR old.s = 'abc' THEN RAISE 'vetoed'; END IF; RETURN coalesce(new, old);",
	"total": "UPDATE totals SET n = n + coalesce(new.n, 0) WHERE b = new.b; " +
		"UPDATE totals SET n = n - coalesce(old.n, 0) WHERE b = old.b; RETURN coalesce(new, old);",
	"attempt": "BEGIN INSERT INTO log VALUES ('tried ' || new::text); " +
		"UPDATE totals SET n = n + 1 / (new.b - 1) WHERE b = 0; EXCEPTION WHEN division_by_zero THEN " +
		"INSERT INTO log VALUES ('caught'); END; RETURN coalesce(new, old);",
	"changed": "INSERT INTO log SELECT concat_ws(' ', tg_name, tg_op, r) FROM changed r; RETURN NULL;",
	"redirect": "IF tg_op = 'DELETE' THEN DELETE FROM t2 WHERE id = old.id; RETURN old; END IF; " +
		"INSERT INTO log VALUES (concat_ws(' ', tg_op, old, new)); RETURN new;",
}

func (g *Generator) historySetup() []string {
	statements := []string{
		"DEALLOCATE ALL", "DROP SCHEMA public CASCADE", "CREATE SCHEMA public", "CREATE TABLE log (what text)",
		"CREATE TABLE totals (b int PRIMARY KEY, n numeric NOT NULL)",
		"INSERT INTO totals SELECT generate_series(0, 3), 0.00",
	}
	for _, name := range strings.Fields("note edit skip veto total attempt changed redirect") {
		statements = append(statements,
			"CREATE FUNCTION "+name+"() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN "+triggerFunctions[name]+" END$$")
	}
	for _, t := range Tables {
		statements = append(statements, g.createTable(t)...)
		var rows []string
		for id := range 8 {
			rows = append(rows, fmt.Sprintf("(%d, %s, %d, %s, %s, %s, NULL)", id, g.pick("NULL", fmt.Sprint(id/2), fmt.Sprint(id)),
				id%4, g.literal('n'), g.nullable('s'), g.nullable('b')))
		}
		statements = append(statements, "INSERT INTO "+t+" VALUES "+strings.Join(rows, ", "))
	}
	g.views = 0
	statements = append(statements, g.viewsAndRoutines()...)
	g.pending = nil
	for range 12 {
		g.pending = append(g.pending, g.definition())
	}
	return append(statements, "CREATE VIEW instead AS TABLE t1",
		"CREATE TRIGGER redirect INSTEAD OF INSERT OR UPDATE OR DELETE ON instead FOR EACH ROW EXECUTE FUNCTION redirect()",
		"CREATE VIEW checked AS SELECT * FROM t2 WHERE b < 3"+g.pick("", " WITH CHECK OPTION"))
}

func (g *Generator) timing() string {
	return g.pick("", "", " DEFERRABLE", " DEFERRABLE INITIALLY DEFERRED")
}

// definition returns a statement that adds a constraint, an index or a trigger. Their names are few, and often taken.
func (g *Generator) definition() string {
	i := g.random.IntN(len(Tables))
	t := Tables[i]
	constraint := "ALTER TABLE " + t + " ADD CONSTRAINT " + t
	action := func() string { return g.pick("NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT") }
	trigger := fmt.Sprint("TRIGGER ", g.pick("\"A", "\"g"), g.random.IntN(3), "\"")
	events := g.pick("INSERT", "UPDATE", "DELETE", "UPDATE OF n, a", "INSERT OR UPDATE", "INSERT OR UPDATE OR DELETE")
	switch g.random.IntN(12) {
	case 0, 1, 2, 3:
		return constraint + "_k FOREIGN KEY (a) REFERENCES " + Tables[max(0, i-1)] + " (id) ON DELETE " + action() +
			" ON UPDATE " + action() + g.timing() + g.pick("", "", "", " NOT VALID")
	case 4:
		return constraint + "_c CHECK (" + g.pick("n >= -2", "n < 12", "a <> 7 OR f", "length(s) < 4") + ")" +
			g.pick("", " NOT VALID")
	case 5:
		return constraint + "_u UNIQUE " + g.pick("(d)"+g.timing(), "(a, b) DEFERRABLE", "(s, b) INITIALLY DEFERRED")
	case 6:
		return g.createIndex(t)
	case 7:
		return "CREATE CONSTRAINT " + trigger + " AFTER " + events + " ON " + t + g.timing() +
			" FOR EACH ROW EXECUTE FUNCTION " + g.pick("note()", "veto()", "total()")
	case 8:
		return "CREATE " + trigger + " AFTER " + fmt.Sprintf(g.pick("INSERT ON %s REFERENCING NEW", "DELETE ON %s REFERENCING OLD",
			"UPDATE ON %s REFERENCING NEW", "UPDATE ON %s REFERENCING OLD"), t) + " TABLE changed EXECUTE FUNCTION changed()"
	}
	when := ""
	if !strings.Contains(events, "DELETE") && g.oneIn(3) {
		when = " WHEN (new.f)"
	}
	return "CREATE " + trigger + g.pick(" BEFORE ", " AFTER ") + events + " ON " + t + " FOR EACH ROW" + when +
		" EXECUTE FUNCTION " + g.pick("note", "note", "edit", "skip", "veto", "total", "attempt") + "()"
}

func (g *Generator) migration() string {
	t := g.pick(Tables...)
	if g.oneIn(3) {
		return g.definition()
	} else if g.oneIn(8) {
		return "TRUNCATE " + t + g.pick("", " CASCADE")
	} else if g.oneIn(8) {
		return fmt.Sprint("DROP TRIGGER IF EXISTS \"g", g.random.IntN(3), "\" ON ", t)
	}
	return "ALTER TABLE " + t + " " + strings.ReplaceAll(g.pick(
		"ADD x int DEFAULT 4", "ADD x numeric GENERATED ALWAYS AS (n * 2) STORED", "ADD x int", "DROP x", "DROP x",
		"ALTER x TYPE bigint USING id + 1", "ALTER x SET DEFAULT 5", "ALTER x SET NOT NULL", "ADD UNIQUE (id, x)",
		"ALTER a SET DEFAULT 1", "ALTER a SET DEFAULT 9", "ALTER a DROP DEFAULT", "ALTER n SET NOT NULL", "ALTER n DROP NOT NULL",
		"DROP CONSTRAINT T_k", "DROP CONSTRAINT T_c", "DROP CONSTRAINT T_u", "VALIDATE CONSTRAINT T_k", "VALIDATE CONSTRAINT T_c",
		"ALTER CONSTRAINT T_k DEFERRABLE INITIALLY DEFERRED", "ALTER CONSTRAINT T_k NOT DEFERRABLE",
		"DISABLE TRIGGER USER", "ENABLE TRIGGER USER", "ENABLE TRIGGER USER"), "T_", t+"_")
}

// historyStatement returns the next step. A transaction's statements are planned together, and then wait in pending.
func (g *Generator) historyStatement() string {
	g.aliases = 0
	if len(g.pending) == 0 {
		g.pending = append(g.transaction(), Contents)
	}
	next := g.pending[0]
	g.pending = g.pending[1:]
	return next
}

func (g *Generator) transaction() []string {
	switch g.random.IntN(5) {
	case 0, 1:
		return []string{g.work()}
	case 2: // sent whole, so that it runs on guesses
		return []string{g.change() + "; " + g.work() + "; " + g.change()}
	}
	steps := []string{"BEGIN"}
	for range 2 + g.random.IntN(7) {
		name := g.pick("s", "t")
		switch g.random.IntN(10) {
		case 0:
			steps = append(steps, "SET CONSTRAINTS ALL "+g.pick("DEFERRED", "DEFERRED", "IMMEDIATE"))
		case 1:
			query := "SELECT id, a, n FROM " + g.pick(Tables...) + " ORDER BY id"
			steps = append(steps, "DECLARE k SCROLL CURSOR FOR "+query, "FETCH 2 k", g.change(), "FETCH ALL k", "CLOSE k")
		case 2, 3:
			steps = append(steps, "SAVEPOINT "+name, g.work(), g.work(), "ROLLBACK TO "+name)
		case 4, 5, 6: // the second savepoint is there only if the work has succeeded
			steps = append(steps, "SAVEPOINT "+name, g.work(), "SAVEPOINT "+name, "ROLLBACK TO "+name)
		default:
			steps = append(steps, g.work())
		}
	}
	return append(steps, Contents, g.pick("COMMIT", "COMMIT", "COMMIT", "ROLLBACK"))
}

func (g *Generator) work() string {
	name := g.pick("p", "q", "r")
	switch g.random.IntN(14) {
	case 0:
		return g.migration()
	case 1:
		return g.wholeQuery(g.kinds())
	case 2:
		g.parameter = "$1"
		defer func() { g.parameter = "" }()
		return "PREPARE " + name + " (int) AS " + g.pick(g.change(), "SELECT id, a FROM "+g.pick(Tables...)+" WHERE id >= $1")
	case 3, 4:
		return "EXECUTE " + name + " (" + g.key() + ")"
	case 5, 6:
		return "DO $$DECLARE v int := " + g.key() + "; r record; BEGIN " + g.block(2) + " END$$"
	}
	change := g.change()
	if strings.HasPrefix(change, "MERGE") || g.oneIn(2) {
		return change
	}
	return change + " RETURNING " + g.pick("m.id, m.a, m.n", "m.n", "m.*")
}

// block returns statements of PL/pgSQL.
func (g *Generator) block(depth int) string {
	g.parameter = "v"
	defer func() { g.parameter = "" }()
	const count = "; GET DIAGNOSTICS v = ROW_COUNT; INSERT INTO log VALUES (concat('count ', v, found));"
	switch choice := g.random.IntN(6); {
	case depth == 0 || choice == 0:
		return g.change() + g.pick(";", count, "; IF v > 3 THEN RAISE 'no'; END IF;")
	case choice == 1:
		return g.block(depth-1) + " " + g.block(depth-1)
	case choice == 2:
		return "FOR r IN SELECT id FROM " + g.pick(Tables...) + " WHERE b = " + g.pick("0", "1") +
			" ORDER BY id LOOP v := r.id; " + g.block(depth-1) + " END LOOP;"
	}
	return "BEGIN " + g.block(depth-1) + " " + g.block(depth-1) + " EXCEPTION WHEN others THEN " +
		g.pick("INSERT INTO log VALUES ('handled');", g.block(depth-1)) + " END;"
}

func (g *Generator) key() string {
	if g.parameter != "" && g.oneIn(2) {
		return g.parameter
	}
	return fmt.Sprint(g.random.IntN(11))
}

func (g *Generator) newRows() string {
	var rows []string
	for range 1 + g.random.IntN(2)*g.random.IntN(3) {
		rows = append(rows, fmt.Sprintf("(%s, %s, %d, %s, %s, %s, %s)", g.key(), g.pick("NULL::int", g.key(), g.key()),
			g.random.IntN(4), g.nullable('n'), g.nullable('s'), g.nullable('b'), g.pick("NULL::date", g.literal('d'))))
	}
	return "VALUES " + strings.Join(rows, ", ")
}

// change returns a write to a table or a view, which it calls m.
func (g *Generator) change() string {
	const columns = " (id, a, b, n, s, f, d) "
	table := g.pick(Tables...)
	target := g.pick(table, table, table, table, table, table, "checked", "instead") + " AS m"
	where := " WHERE " + g.pick("m.id = "+g.key(), "m.id = "+g.key(), "m.id IN ("+g.key()+", "+g.key()+")", "m.a = "+g.key(),
		"m.id = "+g.key()+" AND m.n >= 1", "m.id < 20 AND ("+g.condition(qualified("m", tableColumns), 1)+")")
	set := " SET " + g.pick("n = m.n + 1.25", "n = m.n - 1", "n = m.n + 1, f = true", "a = "+g.key(), "a = m.a + 1",
		"a = DEFAULT", "b = (m.b + 1) % 4", "s = "+g.literal('s'), "d = "+g.nullable('d'), "id = m.id, a = m.a")
	switch g.random.IntN(14) {
	case 0, 1:
		return "INSERT INTO " + target + columns + g.newRows()
	case 2, 3:
		action := g.pick(" DO NOTHING", " (id) DO NOTHING", " (id) DO UPDATE"+set+g.pick("", where),
			" (id) DO UPDATE SET n = m.n + excluded.n", " (d) DO UPDATE SET a = excluded.a")
		if g.parameter == "$1" { // PostgreSQL looks for the index only at EXECUTE
			action = strings.Replace(action, "(d)", "(id)", 1)
		}
		return "INSERT INTO " + table + " AS m" + columns + g.newRows() + " ON CONFLICT" + action
	case 4, 5:
		return "DELETE FROM " + target + where
	case 6:
		return "UPDATE " + target + g.pick(" SET id = "+g.key()+" WHERE m.id = "+g.key(), " SET id = m.id + 20"+where)
	case 7:
		return "MERGE INTO " + table + " m USING (" + g.newRows() + ") x" + columns + "ON m.id = x.id" +
			g.pick("", " WHEN MATCHED AND m.f THEN DELETE", " WHEN MATCHED AND x.f THEN DO NOTHING") +
			" WHEN MATCHED THEN UPDATE" + set + g.pick("", " WHEN NOT MATCHED THEN INSERT"+columns+"VALUES (x.*)")
	case 8:
		other := Tables[(int(table[1]-'0')+1+g.random.IntN(2))%len(Tables)]
		return "WITH w AS (" + g.pick("DELETE FROM "+other+" m", "UPDATE "+other+" m"+set) + where + " RETURNING *) INSERT INTO " +
			table + " AS m" + columns + "SELECT id + 2, a, b, n, s, f, d FROM w ORDER BY id" + g.pick("", " ON CONFLICT DO NOTHING")
	case 9:
		return "UPDATE " + target + " SET n = m.n + x.n FROM " + g.pick(Tables...) + " x" + where + " AND x.id = m.a"
	}
	return "UPDATE " + target + set + where
}
