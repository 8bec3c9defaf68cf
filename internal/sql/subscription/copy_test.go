package subscription_test

import (
	"fmt"
	"strings"
	"testing"

	"regionfast/internal/sql/subscription"
)

// The schema v18 gives the two answers in which PostgreSQL 18 differs, with publish_generated_columns = stored.
func TestTheCopyTakesAGeneratedColumnIfTheStreamHasIt(t *testing.T) {
	t.Parallel()
	p := startSource(t)
	p.from.must(`CREATE TABLE t (net int, gross int GENERATED ALWAYS AS (net * 2) STORED); CREATE PUBLICATION p FOR TABLE t;
		CREATE SCHEMA v18; CREATE FUNCTION v18.current_setting(text) RETURNS text RETURN '180000';
		CREATE VIEW v18.pg_publication_tables AS
			SELECT pubname, schemaname, tablename, '{net,gross}'::name[] AS attnames FROM pg_publication_tables`)
	for path, want := range map[string]string{"pg_catalog": "net", "v18, pg_catalog": "net gross"} {
		columns, err := subscription.PublishedColumns(t.Context(), p.from.dsn, "SET search_path = "+path, "t")
		if got := strings.Join(columns, " "); got != want {
			t.Errorf("with %s the copy takes %q, and not %q (%v)", path, got, want, err)
		}
	}
}

// gated has the first copy fail at some rows of a table, in a way that it tries again, until the table gate is emptied.
func (p *pair) gated(table, rows string) {
	p.Helper()
	p.to.must(`CREATE TABLE IF NOT EXISTS gate (); INSERT INTO gate DEFAULT VALUES;
		CREATE OR REPLACE FUNCTION passes(gated bool) RETURNS bool LANGUAGE plpgsql AS $$BEGIN
			IF NOT gated THEN RETURN true; END IF;
			IF EXISTS (TABLE public.gate) THEN RAISE insufficient_resources; END IF;
			RETURN true; END$$;
		ALTER TABLE ` + table + " ADD CHECK (passes(" + rows + "))")
}

func TestTheCopyKeepsNobodyFromATableThatItIsNotReading(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both(`CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id);
		DO $$BEGIN FOR i IN 1..12 LOOP
			EXECUTE format('CREATE TABLE t%s PARTITION OF t FOR VALUES IN (%s)', i, i);
		END LOOP; END$$`)
	p.from.must("INSERT INTO t SELECT generate_series(1, 12); CREATE PUBLICATION p FOR ALL TABLES")
	p.gated("t", "id > 0")
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p WITH (disable_on_error)")
	p.from.await("SELECT count(*) >= 8 FROM pg_stat_activity WHERE query LIKE 'COPY%'")
	// There are at most ten lanes, so two tables are waiting. The old snapshot finds a rewritten one empty too.
	changes := []string{"TRUNCATE #", "ALTER TABLE # SET UNLOGGED; ALTER TABLE # SET LOGGED"}
	for i := 1; i <= 12 && len(changes) > 0; i++ {
		if _, err := p.from.try(strings.ReplaceAll("LOCK # NOWAIT; "+changes[0], "#", fmt.Sprint("t", i))); err == nil {
			changes = changes[1:]
		}
	}
	if len(changes) > 0 {
		t.Fatal("the copy has locked tables that it is not reading")
	}
	p.to.must("DELETE FROM gate")
	p.compare("t")
}

func TestATableThatIsTruncatedAgainAndAgainIsCopied(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both("CREATE TABLE queue (id int)")
	p.from.must("CREATE PUBLICATION p FOR ALL TABLES")
	stop := p.writeAtRandom(100, "BEGIN; TRUNCATE queue; INSERT INTO queue VALUES (#); COMMIT; SELECT pg_sleep(0.1)")
	p.subscribe()
	stop()
	p.compare("queue")
}

func TestACopyDoesNotGoOnAfterTheBriefestDisabling(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both("CREATE TABLE t (id int PRIMARY KEY)")
	p.from.must("INSERT INTO t SELECT generate_series(1, 40000); CREATE PUBLICATION p FOR ALL TABLES")
	p.gated("t", "id = 40000")
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p WITH (disable_on_error)")
	p.to.await("SELECT EXISTS (SELECT FROM t WHERE id = 1)")
	p.from.await("SELECT count(*) > 0 FROM pg_stat_activity WHERE query = 'SELECT'") // a node keeps the snapshot
	p.to.must("ALTER SUBSCRIPTION s DISABLE; DELETE FROM gate; DELETE FROM t WHERE id = 1; ALTER SUBSCRIPTION s ENABLE")
	p.to.await("SELECT srsubstate = 'r' OR NOT subenabled FROM pg_subscription_rel, pg_subscription")
	p.to.expect("SELECT last_error LIKE '%others have written%' FROM regionfast.subscriptions", "t")
}
