package node

import (
	"testing"

	"regionfast/internal/server/backup"
)

func TestARestoredTableHasNoDefaultPrivileges(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE USER "App"; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO "App"`,
		"ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC",
		"CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)")
	place := openArchive(t, t.TempDir())
	_, err := backup.Take(t.Context(), n.backups(), place, nil, backup.Options{Workers: 1})
	ok(t, err)
	wanted := backup.TableOptions{Database: "regionfast", Table: "accounts", As: "before"}
	_, err = chainOf(t, place, 0).RestoreTable(t.Context(), n.connect("admin").PgConn(), wanted, backup.Options{})
	ok(t, err)
	n.expect("SELECT count(*) FROM before WHERE NOT has_table_privilege('App', 'before', 'SELECT, UPDATE')", "1")
}
