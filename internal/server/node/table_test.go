package node

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/server/backup"
)

func (n *testNode) backedUp() *backup.Chain {
	place := openArchive(n.t, n.t.TempDir())
	_, err := backup.Take(n.t.Context(), n.backups(), place, nil, backup.Options{})
	ok(n.t, err)
	return chainOf(n.t, place, 0)
}

func (n *testNode) restoreTable(ctx context.Context, chain *backup.Chain, name string, o backup.Options) error {
	wanted := backup.TableOptions{Database: "regionfast", Table: name, As: name + "_before"}
	_, err := chain.RestoreTable(ctx, n.connect("admin").PgConn(), wanted, o)
	return err
}

// The first run stalls between two partitions, and the second gets as far as making its table.
func TestTwoRestoresOfATableNeverShareOne(t *testing.T) {
	t.Parallel()
	n, a := newTestNode(t, "east").start().awaitReady(), openArchive(t, t.TempDir())
	n.run(`CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
		CREATE TABLE t2 PARTITION OF t DEFAULT; INSERT INTO t VALUES (1), (2)`)
	n.archiveTo(a)
	n.awaitLog("the backup has finished")
	chain := awaitChain(t, a, n.moment())
	partitions := 0
	err := n.restoreTable(t.Context(), chain, "t", backup.Options{Progress: func(stage string, done, _ int64) {
		if stage != "reading the archive" || done > 0 {
			return
		}
		partitions++
		if partitions == 2 {
			ctx, interrupt := context.WithCancel(t.Context())
			fails(t, n.restoreTable(ctx, chain, "t", during("reading the archive", 0, interrupt)), "run again")
		}
	}})
	if err != nil {
		ok(t, n.restoreTable(t.Context(), chain, "t", backup.Options{}))
	}
	n.expect("SELECT count(*) FROM t_before", "2")
	n.expect("SELECT count(*) FROM pg_tables WHERE tablename LIKE 'regionfast_restoring%'", "0")
}

func TestAnyTableComesBackAsItWas(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east")
	n.Memory = 1 << 30
	n.start().awaitReady()
	size, o := 34_000_000, backup.Options{}
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		size, o.ReplayBytes = 34_000, 60_000 // a row of the real size would take the detector a minute
	}
	n.run(`CREATE TABLE codes (a bpchar, b bpchar[], c "bit", d char(2), e char(2)[], f bit(2), g "char", h regclass);
		INSERT INTO codes VALUES ('EUR', '{USD}', '101', 'ab', '{cd}', '10', 'x', 'codes');
		CREATE TABLE bare (); INSERT INTO bare SELECT FROM generate_series(1, 2);
		CREATE TYPE mood AS ENUM ('calm');
		CREATE TABLE files (id int PRIMARY KEY, body bytea, m mood, nothing text)`,
		fmt.Sprintf("INSERT INTO files VALUES (1, repeat('x', %d)::bytea, 'calm'), (2, 'small', NULL)", size))
	chain := n.backedUp()
	for table, columns := range map[string]string{"codes": "*", "bare": "1", "files": "id, length(body), m, nothing"} {
		ok(t, n.restoreTable(t.Context(), chain, table, o))
		query := "SELECT string_agg(r::text, ' ' ORDER BY r::text) FROM (SELECT %s FROM %s) r"
		n.expect(fmt.Sprintf(query, columns, table+"_before"), n.value(fmt.Sprintf(query, columns, table)))
	}
}

func TestARestoredTableIsFedUnderItsOwnName(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE PUBLICATION p FOR ALL TABLES",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	ok(t, n.restoreTable(t.Context(), n.backedUp(), "t", backup.Options{}))
	n.run("DELETE FROM t_before WHERE id = 1")
	got, _, err := n.readFeed("admin", "s", 0)
	if text := strings.Join(got, "; "); text != "I t_before[1], I t_before[2]; D t_before[1]" || err != nil {
		t.Errorf("the feed is %q: %v", text, err)
	}
}

func TestASchemasOwnerCannotSwapATableThatIsBeingRestored(t *testing.T) {
	t.Parallel()
	n, a := newTestNode(t, "east").start().awaitReady(), openArchive(t, t.TempDir())
	n.run("CREATE USER app; CREATE SCHEMA s AUTHORIZATION app; CREATE TABLE s.t (id int); INSERT INTO s.t VALUES (1)",
		"CREATE TABLE s.trap (id int, by text DEFAULT current_user); ALTER TABLE s.trap OWNER TO app")
	n.archiveTo(a)
	n.awaitLog("the backup has finished")
	chain := awaitChain(t, a, n.moment())
	var swapped error
	ok(t, n.restoreTable(t.Context(), chain, "s.t", during("reading the archive", 0, func() {
		_, swapped = n.connect("app").Exec(t.Context(), `DO $$
			DECLARE hidden text := tablename FROM pg_tables WHERE tablename LIKE 'regionfast_restoring%';
			BEGIN EXECUTE format('DROP TABLE s.%I', hidden); EXECUTE format('ALTER TABLE s.trap RENAME TO %I', hidden); END$$`)
	})))
	fails(t, swapped, "reserved")
	n.expect("SELECT tableowner FROM pg_tables WHERE tablename = 't_before'", "admin")
}

func TestATableIsRestoredAlikeUnderAnyDefaults(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE t AS SELECT 'Zoë' AS name, interval '-1 day +2 hours' AS lag, date '2026-03-04' AS day`)
	chain := n.backedUp()
	for _, setting := range []string{
		"client_encoding = 'LATIN1'", "TimeZone = 'Asia/Tokyo'",
		"default_transaction_read_only = on",
	} {
		n.run("ALTER DATABASE regionfast SET " + setting)
	}
	ok(t, n.restoreTable(t.Context(), chain, "t", backup.Options{}))
	n.expect("SELECT count(*) FROM (TABLE t INTERSECT TABLE t_before) same", "1")
}
