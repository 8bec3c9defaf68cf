package session

import (
	"strings"
	"testing"
	"time"

	"regionfast/internal/sql/sqlerr"
)

func TestAnUncheckedBodyReachesNoClosedSchema(t *testing.T) {
	admin, _ := open(t, "CREATE USER guest; CREATE SCHEMA closed; CREATE TABLE closed.t AS SELECT 7 AS a",
		"GRANT SELECT ON closed.t TO PUBLIC; CREATE FUNCTION closed.h() RETURNS int RETURN 7")
	guest := connectAs(t, admin.engine, "guest")
	guest.must("SET check_function_bodies = off")
	guest.expect("CREATE FUNCTION pg_temp.f() RETURNS int RETURN (TABLE later.t)", "ERROR 42P01")
	guest.expect("CREATE FUNCTION pg_temp.f() RETURNS int RETURN later.h()", "ERROR 3F000")
	guest.must("CREATE FUNCTION pg_temp.reads() RETURNS int RETURN (TABLE t)", "CREATE FUNCTION pg_temp.calls() RETURNS int RETURN h()",
		"SET search_path = closed")
	guest.expect("SELECT pg_temp.reads()", "ERROR 42P01")
	guest.expect("SELECT pg_temp.calls()", "ERROR 42883")
	admin.must("GRANT USAGE ON SCHEMA closed TO guest")
	guest.expect("SELECT pg_temp.reads(), pg_temp.calls()", "7|7; SELECT 1")
}

func TestALoginCannotAskForARoleOfWhichItIsNoMember(t *testing.T) {
	admin, _ := open(t, "CREATE ROLE own; CREATE USER guest IN ROLE own")
	for role, refused := range map[string]bool{"admin": true, "own": false, "none": false} {
		startup := map[string]string{"user": "guest", "database": "regionfast", "options": "-c role=" + role}
		s, err := admin.engine.NewSession(t.Context(), startup, new(recorder))
		if err == nil {
			s.Close()
		}
		if refused != (err != nil) || refused && sqlerr.CodeOf(err) != sqlerr.InsufficientPrivilege {
			t.Errorf("as %s: %v", role, err)
		}
	}
}

func TestTemporaryTablesCannotFillTheAuditLog(t *testing.T) {
	for _, statement := range []string{
		"TRUNCATE @", "DELETE FROM @", "CREATE OR REPLACE TRIGGER x BEFORE UPDATE ON @ EXECUTE FUNCTION f()",
	} {
		admin, _ := open(t, auditOn, "CREATE USER guest; CREATE TABLE kept (a int) WITH (audit); GRANT ALL ON kept TO guest",
			"CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'")
		now := admin.engine.config.WallClock()
		admin.engine.config.WallClock = func() time.Time { return now }
		guest := connectAs(t, admin.engine, "guest")
		guest.must("CREATE TEMP TABLE t (a int) WITH (audit)")
		padding := " /* " + strings.Repeat("𝄞", 8000) + " */ END$$" // an entry has 32 KB, so 600 have over 18 MiB
		for range 6 {
			guest.must("DO $$BEGIN FOR i IN 1..100 LOOP " + strings.ReplaceAll(statement, "@", "t") + "; END LOOP;" + padding)
		}
		guest.must("DO $$BEGIN " + strings.Repeat(strings.ReplaceAll(statement, "@", "kept")+";", 3) + padding)
		admin.expect(`SELECT sum(octet_length(statement)) < 17 << 20, count(*) FILTER (WHERE statement LIKE '%kept%') >= 3
			FROM regionfast.audit_log WHERE role_name = 'guest'`, "t|t; SELECT 1")
	}
}

func TestTheFunctionsOfSlotsAreAudited(t *testing.T) {
	c, _ := open(t, auditOn)
	go c.engine.auditQueue.Run(t.Context(), c.engine.stamp)
	c.ask("SELECT pg_replication_slot_advance('x', '0/1')")
	c.ask("SELECT pg_drop_replication_slot('x')")
	c.engine.auditQueue.Flush(t.Context(), c.engine.stamp)
	c.expect("SELECT command, detail FROM regionfast.audit_log WHERE kind = 'operator' AND detail NOT LIKE 'x failed: %' GROUP BY 1, 2 ORDER BY 1",
		"pg_drop_replication_slot|x; pg_replication_slot_advance|x; SELECT 2")
}
