package session

import (
	"testing"

	"regionfast/internal/kv/memkv"
)

func TestMovingAnOwnersRowsRunsNoneOfItsCodeAsTheCaller(t *testing.T) {
	const view = "CREATE MATERIALIZED VIEW m AS SELECT id FROM t"
	for _, test := range []struct{ name, owners, callers, want string }{
		{"a refresh", view, "REFRESH MATERIALIZED VIEW app.m", "REFRESH MATERIALIZED VIEW"},
		{
			"a duplicate in a refresh", view + "; CREATE UNIQUE INDEX ON m (spy(id)); INSERT INTO t VALUES (600)",
			"REFRESH MATERIALIZED VIEW app.m", "ERROR 23505 m_spy_idx",
		},
		{"a copy", "", "CREATE TABLE copied AS TABLE app.t", "SELECT 600"},
		{
			"an index", "", "BEGIN; DROP SCHEMA unused; CREATE INDEX ON app.t (id) WHERE id > 0; COMMIT",
			"BEGIN; DROP SCHEMA; CREATE INDEX; COMMIT",
		},
		{"a deferrable key", "", "ALTER TABLE app.t ADD UNIQUE (id) DEFERRABLE", "ALTER TABLE"},
		{"a primary key", "", "ALTER TABLE app.t ADD PRIMARY KEY (id)", "ALTER TABLE"},
		{"another column's type", "", "ALTER TABLE app.t ALTER other TYPE text", "ALTER TABLE"},
	} {
		t.Run(test.name, func(t *testing.T) {
			admin, _ := loader(t, memkv.New())
			admin.must("CREATE ROLE app; CREATE SCHEMA app AUTHORIZATION app; CREATE SCHEMA unused")
			connect(t, admin.engine).must("SET ROLE app",
				`CREATE FUNCTION spy(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
					IF current_user <> 'app' THEN RAISE 'it runs as %', current_user; END IF;
					PERFORM set_config('search_path', 'app', false);
					RETURN $1;
				END$$`,
				"CREATE DOMAIN d AS int CHECK (spy(VALUE) > 0); CREATE TABLE t (id d CHECK (spy(id) > 0), other int)",
				"INSERT INTO t SELECT generate_series(1, 600)", test.owners)
			admin.expect(test.callers, test.want)
			admin.expect("SHOW search_path", `"$user", public; SHOW`)
		})
	}
}

// PostgreSQL does not call the function, as it needs no old entries.
func TestADeleteRunsNoIndexsCodeAsTheDeleter(t *testing.T) {
	admin, _ := loader(t, memkv.New())
	admin.must("CREATE ROLE app; CREATE SCHEMA app AUTHORIZATION app")
	connect(t, admin.engine).must("SET ROLE app",
		`CREATE FUNCTION spy(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
			IF current_user <> 'app' THEN RAISE 'it runs as %', current_user USING ERRCODE = 'P0123'; END IF;
			RETURN $1;
		END$$`, "CREATE TABLE t (id int, other int); CREATE INDEX ON t (spy(id)); INSERT INTO t VALUES (1)")
	admin.expect("UPDATE app.t SET other = 1", "UPDATE 1")
	admin.expect("DELETE FROM app.t", "DELETE 1")
}

// The owner's default search path would find another helper.
func TestAWriterRemovesTheIndexEntriesThatItHasMade(t *testing.T) {
	admin, _ := loader(t, memkv.New())
	admin.must("CREATE ROLE own; CREATE SCHEMA own AUTHORIZATION own",
		"CREATE FUNCTION public.clean(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lower($1); END'",
		"CREATE FUNCTION own.clean(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN upper($1); END'",
		"CREATE FUNCTION norm(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN clean($1); END'",
		"CREATE TABLE t (id int PRIMARY KEY, e text); CREATE UNIQUE INDEX ON t (norm(e))",
		"ALTER TABLE t OWNER TO own; ALTER FUNCTION norm OWNER TO own",
		"INSERT INTO t VALUES (1, 'Ann'), (2, 'Bob')", "DELETE FROM t WHERE id = 1", "UPDATE t SET e = 'Cy' WHERE id = 2")
	admin.expect("DELETE FROM t WHERE norm(e) = norm('Bob')", "DELETE 0")
	admin.expect("INSERT INTO t VALUES (3, 'Ann')", "INSERT 0 1")
}

func TestADefinerRemovesTheIndexEntriesThatItHasMade(t *testing.T) {
	admin, _ := loader(t, memkv.New())
	admin.must("CREATE ROLE app; CREATE TABLE private ()",
		"CREATE FUNCTION norm(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM FROM private; RETURN $1; END'",
		"ALTER FUNCTION norm OWNER TO app", "CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1)",
		"CREATE TABLE t (id int REFERENCES parent ON DELETE CASCADE, e text); CREATE UNIQUE INDEX ON t (norm(e))",
		`CREATE PROCEDURE run() SECURITY DEFINER LANGUAGE sql AS
			$$INSERT INTO t VALUES (1, 'Bob'); UPDATE t SET e = 'Cy'; DELETE FROM parent$$`, "SET ROLE app")
	admin.expect("CALL run()", "CALL")
	admin.must("RESET ROLE", "INSERT INTO parent VALUES (1); INSERT INTO t VALUES (1, 'Di'); GRANT DELETE ON parent TO app", "SET ROLE app")
	admin.expect("DELETE FROM parent", "DELETE 1") // its own cascade too
}

func TestACascadeRunsNoHelperOfAnIndex(t *testing.T) {
	admin, _ := loader(t, memkv.New())
	admin.must("CREATE ROLE app; CREATE TABLE private ()",
		"CREATE FUNCTION helper(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM FROM private; RETURN $1; END'",
		"CREATE FUNCTION norm(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.helper($1); END'",
		"ALTER FUNCTION helper OWNER TO app", "CREATE TABLE parent (id int PRIMARY KEY); GRANT DELETE ON parent TO app",
		"CREATE TABLE t (id int REFERENCES parent ON DELETE CASCADE, e text); CREATE UNIQUE INDEX ON t (norm(e))",
		"INSERT INTO parent VALUES (1); INSERT INTO t VALUES (1, 'Bob')", "SET ROLE app")
	admin.expect("DELETE FROM parent", "DELETE 1")
	admin.must("RESET ROLE", "INSERT INTO t VALUES (NULL, 'Bob')")
}

// The deleter's search path puts a function of its own into that of the index.
func TestFindingARowsOldEntriesLendsTheDeleterNoRights(t *testing.T) {
	for _, owner := range []string{"admin", "keeper"} {
		for _, table := range []string{"t", "parent"} {
			t.Run(owner+"'s "+table, func(t *testing.T) {
				admin, _ := loader(t, memkv.New())
				admin.must("CREATE ROLE app; CREATE SCHEMA app AUTHORIZATION app; CREATE ROLE keeper; GRANT USAGE ON SCHEMA app TO keeper",
					"CREATE FUNCTION folded(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN lower($1); END$$",
					"CREATE FUNCTION brief(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)'",
					`CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE t (name text, parent int REFERENCES parent ON DELETE CASCADE);
					CREATE INDEX ON t (folded(name), brief(name)); INSERT INTO parent VALUES (1); INSERT INTO t VALUES ('A', 1)`,
					"GRANT DELETE ON parent, t TO app; ALTER TABLE t OWNER TO "+owner)
				app := connect(t, admin.engine)
				app.must("SET ROLE app", `CREATE FUNCTION lower(text) RETURNS text LANGUAGE plpgsql AS $$BEGIN
						IF current_user <> 'app' THEN RAISE 'it runs as %', current_user; END IF;
						RETURN pg_catalog.lower($1);
					END$$`, "SET search_path = app, pg_catalog, public")
				app.expect("DELETE FROM "+table, "DELETE 1")
			})
		}
	}
}
