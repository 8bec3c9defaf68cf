package node

import (
	"errors"
	"testing"

	"regionfast/internal/server/backup"
)

func TestARestoreToAMomentAfterALoadKeepsTheHomes(t *testing.T) {
	t.Parallel()
	source, a := newTestNode(t, "east").start().awaitReady(), openArchive(t, t.TempDir())
	for _, table := range []string{"loaded", "plain"} {
		source.run("CREATE TABLE "+table+" (id int PRIMARY KEY, v text)",
			"SELECT regionfast.split_at('"+table+"', 1000)", "SELECT regionfast.set_home('"+table+"', 1000, 2000, 'east')")
	}
	homed := func(n *testNode, table string) string {
		return n.value("SELECT (count(home_region) > 0)::text FROM regionfast.ranges WHERE table_name = '" + table + "'")
	}
	awaitHome := func(n *testNode, table string) {
		eventually(t, func() error {
			if homed(n, table) != "true" {
				return errors.New(table + " has no home")
			}
			return nil
		})
	}
	awaitHome(source, "loaded")
	awaitHome(source, "plain")
	source.archiveTo(a)
	source.awaitLog("the backup has finished")
	source.loadingConn().run("COPY loaded")
	awaitHome(source, "loaded")

	target := newTestNode(t, "east").start().awaitReady()
	_, err := awaitChain(t, a, source.moment()).Restore(t.Context(), target.backups(), backup.Options{})
	ok(t, err)
	awaitHome(target, "plain")
	awaitHome(target, "loaded")
}

func TestABackupOutlastsARefresh(t *testing.T) {
	t.Parallel()
	source, a := ledgerNode(t), openArchive(t, t.TempDir())
	source.run("CREATE MATERIALIZED VIEW total AS SELECT sum(balance) FROM accounts", "CREATE UNIQUE INDEX ON total (sum)")
	_, err := backup.Take(t.Context(), source.backups(), a, nil, meanwhile("backing up", func() {
		source.run("UPDATE accounts SET balance = 0 WHERE id = 1", "REFRESH MATERIALIZED VIEW total", "REFRESH MATERIALIZED VIEW total")
	}))
	ok(t, err)
	target := newTestNode(t, "east").start().awaitReady()
	_, err = chainOf(t, a, 0).Restore(t.Context(), target.backups(), backup.Options{})
	ok(t, err)
	target.expect("SELECT sum FROM total WHERE sum = 300000", "300000")
}

func TestABackupOutlastsAReindex(t *testing.T) {
	t.Parallel()
	source, a := ledgerNode(t), openArchive(t, t.TempDir())
	source.run("CREATE TABLE named (id int PRIMARY KEY, name int UNIQUE); INSERT INTO named SELECT i, -i FROM generate_series(1, 100) i")
	_, err := backup.Take(t.Context(), source.backups(), a, nil, meanwhile("backing up", func() {
		source.run("DELETE FROM named WHERE id = 7", "REINDEX TABLE named", "REINDEX INDEX CONCURRENTLY named_name_key")
	}))
	ok(t, err)
	target := newTestNode(t, "east").start().awaitReady()
	_, err = chainOf(t, a, 0).Restore(t.Context(), target.backups(), backup.Options{})
	ok(t, err)
	target.expect("SELECT id FROM named WHERE name = -7", "7")
	_, err = target.query("INSERT INTO named VALUES (0, -7)")
	fails(t, err, "23505")
}
