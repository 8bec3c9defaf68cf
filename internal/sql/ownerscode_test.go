package sql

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
