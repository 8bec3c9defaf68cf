package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// guardedSchema has a table of secrets that the role app can reach only through guards. Each of those calls admits,
// or looks the role up in members. Additions to visits make the readers of members rely on its other columns only.
const guardedSchema = `
	CREATE TYPE state AS ENUM ('active');
	CREATE TABLE members (name text PRIMARY KEY, state state, visits int);
	INSERT INTO members VALUES ('app', 'active', 0);
	CREATE TABLE secrets (id int PRIMARY KEY, v int);
	CREATE TABLE policed (id int PRIMARY KEY);
	CREATE TABLE hot (id int PRIMARY KEY, v int);
	INSERT INTO secrets VALUES (1, 0);
	INSERT INTO policed VALUES (1);
	INSERT INTO hot VALUES (1, 0);
	CREATE FUNCTION inner_rule() RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
	CREATE FUNCTION admits() RETURNS bool STABLE LANGUAGE plpgsql AS $$
		DECLARE ok bool;
		BEGIN
			EXECUTE format('SELECT %I()', 'inner' || '_rule') INTO ok;
			RETURN ok AND EXISTS (SELECT FROM members m WHERE name = 'app' AND state::text = 'active' AND NOT to_jsonb(m) ? 'banned');
		END $$;
	ALTER TABLE policed ENABLE ROW LEVEL SECURITY;
	CREATE POLICY p ON policed USING (admits());
	CREATE FUNCTION by_routine() RETURNS SETOF secrets SECURITY DEFINER LANGUAGE plpgsql
		AS 'BEGIN IF admits() THEN RETURN QUERY TABLE secrets; END IF; END';
	CREATE FUNCTION by_caller() RETURNS SETOF secrets LANGUAGE sql AS 'SELECT * FROM by_routine()';
	CREATE FUNCTION by_columns() RETURNS SETOF secrets SECURITY DEFINER LANGUAGE plpgsql AS $$
		BEGIN IF (SELECT state FROM members WHERE name = 'app') IS NOT NULL THEN RETURN QUERY TABLE secrets; END IF; END $$;
	CREATE VIEW by_call AS SELECT * FROM secrets WHERE admits();
	CREATE VIEW by_barrier WITH (security_barrier) AS SELECT s.* FROM secrets s, members WHERE state IS NOT NULL;
	CREATE VIEW by_join AS SELECT s.* FROM secrets s, members WHERE name = current_user AND state IS NOT NULL;
	CREATE VIEW by_target AS SELECT (SELECT id FROM secrets) FROM members WHERE name = current_user AND state IS NOT NULL;
	CREATE VIEW by_filter AS SELECT * FROM secrets WHERE EXISTS (SELECT FROM members WHERE state IS NOT NULL);
	CREATE VIEW by_union AS SELECT id FROM secrets WHERE EXISTS (SELECT FROM members WHERE state IS NOT NULL) UNION SELECT 0 WHERE false;
	CREATE VIEW by_mask AS SELECT CASE WHEN EXISTS (SELECT FROM members WHERE state IS NOT NULL) THEN v END AS v FROM secrets;
	CREATE VIEW by_view AS TABLE by_join;
	CREATE VIEW by_plain_join AS SELECT s.id FROM secrets s, members WHERE name = 'app' AND state IS NOT NULL;
	CREATE VIEW joined AS SELECT s.id FROM secrets s, hot;
	GRANT SELECT ON members, policed, hot, by_call, by_barrier, by_join, by_target, by_filter, by_union, by_mask, by_view, by_plain_join, joined TO app;
	GRANT UPDATE ON hot, by_filter TO app`

// inGuardedSchema makes a copy of guardedSchema. It returns a session of its owner, and one that acts as app.
func inGuardedSchema(n *testNode, name string) (admin, app openSession) {
	inSchema := "SET search_path = " + name
	admin = n.openSession(fmt.Sprintf("CREATE SCHEMA %s; GRANT USAGE ON SCHEMA %[1]s TO app; %s; %s", name, inSchema, guardedSchema))
	admin.ends("UPDATE members SET visits = visits + 1 WHERE name = 'app'", "")
	return admin, n.openSession(inSchema, "SET ROLE app")
}

func (s openSession) mustSeeOne(query string) {
	s.t.Helper()
	if tag, code := s.try(query); !strings.HasSuffix(tag, " 1") {
		s.t.Fatalf("%s gave %q, and ended with %q", query, tag, code)
	}
}

func TestEveryGuardStopsARoleWhoseRightHasGone(t *testing.T) {
	callers := []string{"TABLE policed", "SELECT by_routine()", "SELECT FROM hot, by_caller()", "TABLE by_call"}
	all := append([]string{
		"SELECT by_columns()", "TABLE by_barrier", "TABLE by_join", "TABLE by_target", "TABLE by_filter", "TABLE by_view",
		"TABLE by_plain_join", "TABLE by_union", "SELECT FROM by_mask WHERE v IS NOT NULL",
	}, callers...)
	const stillRead = "SELECT FROM public.rows WHERE id = 1"
	n := nodeWithRows(t)
	n.run("CREATE ROLE app", "GRANT SELECT ON rows TO app")
	for i, c := range []struct {
		removal string
		queries []string
	}{
		{"DELETE FROM members", append([]string{"UPDATE by_filter SET v = v * 2 RETURNING id"}, all...)},
		{"UPDATE members SET state = NULL", all},
		{"ALTER TYPE state RENAME VALUE 'active' TO 'suspended'", callers},
		{"ALTER TABLE members ADD banned bool DEFAULT true", callers},
		{"CREATE OR REPLACE FUNCTION inner_rule() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN false; END'", callers},
	} {
		admin, _ := inGuardedSchema(n, fmt.Sprint("s", i))
		type reader struct {
			openSession
			first, query string
		}
		var readers []reader
		for _, query := range c.queries {
			// The snapshot can move after the first of these. The second has read a row that changes, and the last the right.
			for _, first := range []string{stillRead, "TABLE hot", query} {
				if first == query && strings.HasPrefix(query, "UPDATE") {
					continue
				}
				s := n.openSession(fmt.Sprint("SET search_path = s", i), "SET ROLE app")
				readers = append(readers, reader{s, first, query})
			}
		}
		for _, r := range readers {
			r.ends("BEGIN ISOLATION LEVEL READ COMMITTED", "")
			r.mustSeeOne(r.first)
		}
		admin.ends("UPDATE hot SET v = v + 1", "")
		admin.ends(c.removal, "")
		for _, r := range readers {
			tag, code := r.try(r.query)
			canMove := r.first == stillRead && !strings.Contains(r.query, "hot") // which it is reading when it meets its guard
			if !strings.HasSuffix(tag, " 0") && (code != "40001" || canMove) {
				t.Errorf("after %s and then %s, %s gave %q and ended with %q", r.first, c.removal, r.query, tag, code)
			}
			r.ends("ROLLBACK", "")
			ok(t, r.conn.Close(t.Context()))
		}
	}
}

// The reports cannot move their snapshots, since they have read a row that has changed. Any join may be a guard, as
// by_plain_join is, but joined uses none of the columns that change.
func TestAGuardFailsNoReportForWhatItDoesNotRelyOn(t *testing.T) {
	n := nodeWithRows(t)
	n.run("CREATE ROLE app")
	admin, app := inGuardedSchema(n, "s")
	app.ends("BEGIN ISOLATION LEVEL READ COMMITTED", "")
	app.mustSeeOne("TABLE hot")
	joiner := n.openSession("SET search_path = s", "SET ROLE app", "BEGIN ISOLATION LEVEL REPEATABLE READ")
	joiner.mustSeeOne("TABLE hot")
	admin.ends("UPDATE hot SET v = v + 1", "")
	for _, change := range []string{
		"CREATE TEMP TABLE scratch AS SELECT 1", "DROP TABLE scratch", "CREATE TABLE unrelated (id int)",
		"ALTER TABLE public.rows ADD note text", "CREATE FUNCTION unused() RETURNS int LANGUAGE sql AS 'SELECT 1'",
		"CREATE ROLE other",
	} {
		admin.ends(change, "")
		for _, query := range []string{"TABLE policed", "SELECT by_routine()", "TABLE by_call", "TABLE by_join", "TABLE by_plain_join", "TABLE joined"} {
			app.mustSeeOne(query)
		}
		joiner.mustSeeOne("TABLE joined")
	}
	admin.ends("UPDATE secrets SET v = 1", "") // which these views only filter, or show to all alike
	for _, query := range []string{"TABLE by_filter", "TABLE by_call", "TABLE joined"} {
		app.mustSeeOne(query)
	}
	joiner.mustSeeOne("TABLE joined")
	joiner.ends("COMMIT", "")
	app.ends("COMMIT", "")
}

// Each reader has read a balance that then changes, so its snapshot cannot move.
func TestALookUpIsConfirmedByTheColumnsThatItUses(t *testing.T) {
	const schema = `
		CREATE TABLE accounts (id int PRIMARY KEY, owner text, branch int, closed bool, balance int);
		CREATE INDEX ON accounts (branch) WHERE NOT closed;
		INSERT INTO accounts VALUES (1, 'app', 7, false, 0), (2, 'other', 8, false, 0);
		CREATE TABLE entries (account int PRIMARY KEY);
		INSERT INTO entries VALUES (1);
		CREATE TABLE policed AS TABLE entries;
		ALTER TABLE policed ENABLE ROW LEVEL SECURITY;
		CREATE POLICY p ON policed USING (EXISTS (SELECT FROM accounts WHERE id = account AND owner = current_user));
		CREATE VIEW by_join AS SELECT account FROM entries JOIN accounts ON id = account WHERE owner = current_user;
		CREATE VIEW by_index AS SELECT * FROM entries WHERE EXISTS (SELECT FROM accounts WHERE branch = 7 AND NOT closed);
		CREATE VIEW by_count AS SELECT * FROM entries WHERE (SELECT count(*) FROM accounts WHERE owner = 'app') = 1;
		CREATE VIEW by_balance AS SELECT * FROM entries WHERE (SELECT balance FROM accounts WHERE id = 1) >= 0;
		CREATE VIEW by_row AS SELECT * FROM entries WHERE EXISTS (SELECT FROM accounts a WHERE to_jsonb(a) @> '{"owner": "app"}');
		CREATE FUNCTION admits() RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN
			RETURN CASE WHEN (SELECT owner FROM accounts WHERE id = 1) = 'app' THEN is_open() END; END $$;
		CREATE FUNCTION is_open() RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN NOT closed FROM accounts WHERE id = 1; END';
		CREATE VIEW by_calls AS SELECT * FROM entries WHERE admits();
		GRANT SELECT ON accounts, policed, by_join, by_index, by_count, by_balance, by_row, by_calls TO app`
	n := nodeWithRows(t)
	n.run("CREATE ROLE app")
	for i, c := range []struct{ change, stops, spares string }{
		{"UPDATE accounts SET balance = -1", "by_balance", "policed by_join by_index by_count by_calls"},
		{"UPDATE accounts SET owner = NULL WHERE id = 1", "policed by_join by_count by_row by_calls", "by_index"},
		{"UPDATE accounts SET closed = true", "by_index by_calls", "policed by_join by_count"},
		{"INSERT INTO accounts VALUES (3, 'app')", "by_count", "policed by_calls"},
		{"DELETE FROM accounts WHERE id = 1", "policed by_join by_index by_count by_balance by_row by_calls", ""},
	} {
		inSchema := fmt.Sprint("SET search_path = s", i)
		admin := n.openSession(fmt.Sprintf("CREATE SCHEMA s%d; GRANT USAGE ON SCHEMA s%[1]d TO app; %s; %s", i, inSchema, schema))
		admin.ends("SELECT regionfast.split_at('accounts', 2)", "")
		type reader struct {
			openSession
			begin, table string
		}
		var readers []reader
		for table := range strings.FieldsSeq(c.stops + " " + c.spares) {
			for _, begin := range []string{"BEGIN", "BEGIN READ ONLY"} { // one that may write reads some rows in part
				r := reader{n.openSession(inSchema, "SET ROLE app", begin), begin, table}
				r.mustSeeOne("SELECT balance FROM accounts WHERE id = 1")
				readers = append(readers, r)
			}
		}
		admin.ends("UPDATE accounts SET balance = balance + 1 WHERE id = 1", "")
		admin.ends(c.change, "")
		for _, r := range readers {
			tag, code := r.try("TABLE " + r.table)
			isStopped := tag == "SELECT 0" || code == "40001"
			if mustStop := slices.Contains(strings.Fields(c.stops), r.table); mustStop && !isStopped || !mustStop && tag != "SELECT 1" {
				t.Errorf("after %s and %s, %s gave %q and ended with %q", r.begin, c.change, r.table, tag, code)
			}
			r.ends("ROLLBACK", "")
			ok(t, r.conn.Close(t.Context()))
		}
	}
}
