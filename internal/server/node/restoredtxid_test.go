package node

import (
	"testing"

	"regionfast/internal/server/backup"
)

// Each new cluster's time begins at the same value. The second restore is of a cluster that was itself restored.
func TestTransactionNumbersRiseAcrossARestore(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE events (number bigint DEFAULT txid_current())", "SELECT pg_sleep(2)")
	for range 2 {
		n.run("INSERT INTO events DEFAULT VALUES")
		a := openArchive(t, t.TempDir())
		_, err := backup.Take(t.Context(), n.backups(), a, nil, backup.Options{})
		ok(t, err)
		n = newTestNode(t, "east").start().awaitReady()
		_, err = chainOf(t, a, 0).Restore(t.Context(), n.backups(), backup.Options{})
		ok(t, err)
		n.expect("SELECT txid_current() > max(number) FROM events", "t")
		n.run("ALTER TABLE events ADD IF NOT EXISTS later int")
		n.expect("SELECT txid_current() > max(number) FROM events", "t")
	}
}
