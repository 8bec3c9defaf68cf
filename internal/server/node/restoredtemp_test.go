package node

import (
	"fmt"
	"testing"

	"regionfast/internal/server/backup"
)

func TestARestoredClusterDropsTheTemporaryTablesOfTheOldOne(t *testing.T) {
	t.Parallel()
	old := newTestNode(t, "east").start().awaitReady()
	old.openSession("CREATE TYPE e AS ENUM ('a')", "CREATE TEMPORARY TABLE scratch (e e)")
	chain := old.backedUp()
	restored := newTestNode(t, "east").start().awaitReady()
	_, err := chain.Restore(t.Context(), restored.backups(), backup.Options{})
	ok(t, err)
	eventually(t, func() error {
		if left := restored.value("SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'pg_temp%'"); left != "0" {
			return fmt.Errorf("%s temporary schemas are left", left)
		}
		return nil
	})
	restored.run("DROP TYPE e")
}
