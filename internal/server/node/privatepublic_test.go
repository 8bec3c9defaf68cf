package node

import (
	"testing"

	"regionfast/internal/server/backup"
)

func TestARestoredTableIsNotPublicThoughARoleHasThatName(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE USER app; CREATE ROLE "PUBLIC"; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC`,
		"CREATE TABLE accounts (id int PRIMARY KEY)")
	place := openArchive(t, t.TempDir())
	_, err := backup.Take(t.Context(), n.backups(), place, nil, backup.Options{Workers: 1})
	ok(t, err)
	wanted := backup.TableOptions{Database: "regionfast", Table: "accounts", As: "before"}
	_, err = chainOf(t, place, 0).RestoreTable(t.Context(), n.connect("admin").PgConn(), wanted, backup.Options{})
	ok(t, err)
	n.expect("SELECT has_table_privilege('app', 'before', 'SELECT')::int", "0")
}
