package sqltest

import (
	"strings"
	"testing"

	"regionfast/internal/kv/memkv"
)

// appWithSchema returns admin on one node, and on another app, which owns the schema app and may not read secrets.
func appWithSchema(t *testing.T) (admin, app *Client, appsNode *Server) {
	store := memkv.New()
	admin = connect(t, serve(t, store), "admin")
	expect(t, admin, `
		CREATE USER app; CREATE USER guest; CREATE SCHEMA AUTHORIZATION app
		CREATE TABLE secrets (id int PRIMARY KEY); INSERT INTO secrets VALUES (7)`)
	appsNode = serve(t, store)
	return admin, connect(t, appsNode, "app"), appsNode
}

func TestMaintenanceRunsAnOwnersCodeAsThatOwner(t *testing.T) {
	admin, app, _ := appWithSchema(t)
	expect(t, app, `
		CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN ASSERT user = 'app'; RETURN $1; END$$
		CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1); CREATE INDEX ON t (f(id))
		CREATE MATERIALIZED VIEW v AS SELECT f(id) FROM t; CREATE INDEX ON v (f(f)); CREATE TABLE u (id int PRIMARY KEY)`)
	expect(t, admin, `
		REINDEX TABLE app.t
		REINDEX DATABASE regionfast
		CREATE INDEX ON app.t (app.f(n))
		ALTER TABLE app.t ALTER n TYPE int2
		ALTER TABLE app.t ADD r float DEFAULT random(); REINDEX TABLE app.t
		REFRESH MATERIALIZED VIEW app.v
		SELECT 1; REFRESH MATERIALIZED VIEW app.v`)
}

func TestAnOwnersCodeLeavesNothingInTheSessionThatRefreshesItsView(t *testing.T) {
	admin, app, _ := appWithSchema(t)
	const define = "CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$BEGIN @; RETURN 1; END$$"
	expect(t, app, strings.Replace(define, "@", "NULL", 1)+`
		CREATE MATERIALIZED VIEW v AS SELECT f(); CREATE TABLE t (n int)
		CREATE FUNCTION g() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM public.secrets; RETURN NULL; END'
		CREATE CONSTRAINT TRIGGER late AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION g()`)
	for body, want := range map[string]string{
		"INSERT INTO app.t VALUES (1)":                                "ERROR 42501",
		"INSERT INTO app.t VALUES (1); ALTER TABLE app.t ADD m int":   "ERROR 42501",
		"INSERT INTO app.t VALUES (1); SET CONSTRAINTS ALL IMMEDIATE": "ERROR 42501",
		"CREATE TEMP TABLE secrets ()":                                "ERROR 42501",
		"RESET ROLE":                                                  "ERROR 42501",
		"SET SESSION AUTHORIZATION admin":                             "ERROR 42501",
		"SET search_path = app":                                       "REFRESH",
	} {
		expect(t, app, strings.Replace(define, "@", body, 1))
		expect(t, admin, "REFRESH MATERIALIZED VIEW app.v -- "+body+" => "+want+"\nTABLE secrets => SELECT 1")
	}
}

func TestADefinerFindsItsCallersTemporaryObjectsLast(t *testing.T) {
	admin, app, _ := appWithSchema(t)
	expect(t, admin, `
		CREATE FUNCTION ids() RETURNS SETOF int SECURITY DEFINER SET search_path = public LANGUAGE sql AS 'TABLE secrets'
		CREATE FUNCTION run(q text) RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN EXECUTE q; END'
		CREATE FUNCTION half(numeric) RETURNS numeric RETURN $1 / 2`)
	expect(t, app, `
		CREATE TEMP TABLE secrets (id int); CREATE TEMP TABLE input (); CREATE DOMAIN pg_temp.half AS int CHECK (false)
		TABLE secrets => SELECT 0
		SELECT ids() => SELECT 1
		SELECT run('TABLE input'), half(1) => SELECT 1
		DROP TABLE secrets; SELECT run('CREATE TEMP TABLE secrets (id int)')
		SELECT ids() => SELECT 0`)
}

func TestTemporaryTablesAreOutOfReachOfOtherSessions(t *testing.T) {
	_, app, node := appWithSchema(t)
	expect(t, app, "CREATE TEMP TABLE mine (); GRANT ALL ON mine TO PUBLIC")
	got, _ := app.Play("SELECT pg_my_temp_schema()::regnamespace")
	expect(t, connect(t, node, "app"), strings.ReplaceAll(`
		TABLE @.mine => ERROR 42501
		CREATE TABLE @.secrets () => ERROR 42501
		SET search_path = @; TABLE mine => ERROR 42P01`, "@", got[1]))
}

func TestADefinitionGivesItsOwnerNoNewRights(t *testing.T) {
	admin, app, _ := appWithSchema(t)
	expect(t, admin, `
		CREATE FUNCTION tell(int) RETURNS int IMMUTABLE SECURITY DEFINER LANGUAGE sql AS 'TABLE public.secrets'
		REVOKE ALL ON FUNCTION tell FROM PUBLIC; CREATE SEQUENCE counter`)
	expect(t, app, `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1); CREATE TABLE e (n int)
		CREATE FUNCTION g() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
		CREATE DOMAIN checked AS int CHECK (tell(VALUE) > 0); CREATE DOMAIN filled AS int DEFAULT tell(1)`)
	const insert = "; INSERT INTO e DEFAULT VALUES"
	for _, statement := range []string{
		"ALTER TABLE t ADD m int DEFAULT tell(1)",
		"ALTER TABLE t ADD m filled",
		"ALTER TABLE t ADD m int DEFAULT nextval('counter')",
		"ALTER TABLE t ADD m int GENERATED ALWAYS AS (tell(id)) STORED",
		"ALTER TABLE t ALTER n TYPE int8 USING tell(n)",
		"ALTER TABLE t ADD CHECK (tell(n) > 0)",
		"CREATE INDEX ON t (tell(n))",
		"SELECT 1; CREATE INDEX ON t (n) WHERE tell(n) > 0",
		"SELECT 1::checked",
		"DO 'DECLARE n checked := 1; BEGIN END'",
		"PREPARE p (checked) AS SELECT $1; EXECUTE p (1)",
		"ALTER TABLE e ALTER n SET DEFAULT tell(1)" + insert,
		"ALTER TABLE e ALTER n SET DEFAULT nextval('counter')" + insert,
		"ALTER TABLE e ALTER n TYPE checked" + insert,
		"CREATE TRIGGER x BEFORE INSERT ON e FOR EACH ROW WHEN (tell(NEW.n) > 0) EXECUTE FUNCTION g()" + insert,
		"ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; " +
			"CREATE POLICY p ON t USING (EXISTS (TABLE secrets)); TABLE t",
		"CREATE TABLE p (n int) PARTITION BY LIST (tell(n)); INSERT INTO p VALUES (1)",
		"CREATE TABLE p (n int) PARTITION BY LIST (tell(n)); ALTER TABLE p ATTACH PARTITION e FOR VALUES IN (7)" + insert,
		"CREATE FUNCTION f(n int DEFAULT tell(1)) RETURNS int RETURN n; SELECT f()",
		"CREATE AGGREGATE a(int) (sfunc = mod, stype = int, finalfunc = tell)",
		"CREATE VIEW v AS TABLE secrets; TABLE v",
		"CREATE VIEW v AS TABLE secrets; DELETE FROM v",
		"CREATE VIEW v AS TABLE secrets; LOCK v",
		"CREATE MATERIALIZED VIEW v AS TABLE secrets",
		"ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES secrets",
		"CREATE TABLE p (id int NOT NULL) PARTITION BY LIST (id); ALTER TABLE p ATTACH PARTITION secrets DEFAULT",
		"CREATE PUBLICATION p FOR TABLE secrets",
		"ALTER FUNCTION g OWNER TO admin",
		"ALTER ROLE app SET session_replication_role = replica",
		"ALTER TABLE t SET (audit = on); ALTER TABLE t RESET (audit)",
		"CREATE EXTENSION pg_stat_statements",
		"DROP DATABASE postgres WITH (FORCE)",
	} {
		expect(t, app, statement+" => ERROR 42501")
	}
}

func TestAnOwnerPlacesOnlyItsOwnRows(t *testing.T) {
	admin, app, _ := appWithSchema(t)
	expect(t, app, `
		CREATE TABLE t (id int PRIMARY KEY); CREATE TEMP TABLE scratch (id int PRIMARY KEY)
		SELECT regionfast.split_at('t', 5) => SELECT 1
		SELECT regionfast.split_at('secrets', 5) => ERROR 42501
		SELECT regionfast.split_at('scratch', 5) => ERROR 42501
		SELECT regionfast.set_home('secrets_pkey', 1, 5, 'local') => ERROR 42501
		SELECT regionfast.place_with('t', 'secrets') => ERROR 42501`)
	expect(t, admin, "SELECT regionfast.place_with('app.t', 'secrets')")
	expect(t, app, "SELECT regionfast.split_at('t', 9) => ERROR 42501")
}

func TestPrivilegesOnSchemasAndDatabasesHoldAtOnceOnEveryNode(t *testing.T) {
	admin, app, node := appWithSchema(t)
	expect(t, admin, "CREATE SCHEMA s; CREATE TABLE s.t (); GRANT SELECT ON s.t TO app")
	for _, change := range []string{"SELECT", "ALTER SCHEMA s OWNER TO guest"} {
		expect(t, admin, change+"; GRANT USAGE ON SCHEMA s TO PUBLIC")
		expect(t, app, "SET search_path = s\nTABLE t\nTABLE s.t")
		expect(t, admin, "REVOKE USAGE ON SCHEMA s FROM PUBLIC")
		expect(t, app, "TABLE t => ERROR 42P01\nSET search_path = public")
		expect(t, connect(t, node, "admin"), "SET search_path = public\nTABLE s.t") // whose plan app then finds
		expect(t, app, "TABLE s.t => ERROR 42501")
	}
	expect(t, admin, "REVOKE CONNECT ON DATABASE regionfast FROM PUBLIC; GRANT CONNECT ON DATABASE regionfast TO app")
	if _, err := Connect(t.Context(), node.URL("guest")); err == nil || !strings.Contains(err.Error(), "42501") {
		t.Errorf("connecting without the privilege gave %v", err)
	}
	connect(t, node, "app")
}

func TestAnOwnersGrantFailsOnlyTheTransactionsThatUseItsObject(t *testing.T) {
	admin, app, node := appWithSchema(t)
	guest := connect(t, node, "guest")
	expect(t, admin, "GRANT ALL ON secrets TO guest")
	expect(t, app, "CREATE TABLE t (); CREATE TEMP TABLE scratch (); GRANT USAGE ON SCHEMA app TO guest")
	expect(t, guest, "BEGIN\nTABLE secrets")
	expect(t, app, "GRANT ALL ON scratch TO guest; GRANT ALL ON t TO PUBLIC")
	expect(t, guest, "INSERT INTO secrets VALUES (8)\nCOMMIT => COMMIT\nBEGIN\nTABLE app.t")
	expect(t, app, "REVOKE ALL ON t FROM PUBLIC")
	expect(t, guest, "TABLE app.t => ERROR")
}
