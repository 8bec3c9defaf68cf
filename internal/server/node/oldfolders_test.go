package node

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"regionfast/internal/check/slowtest"
)

// Each folder is that of a lone node of the build that it is named for, which was given testdata/earlier.sql and then killed.
// Their rows are all still in the log. That of cb830dda also has prepared records without their outcomes.
func TestTheFoldersOfEarlierBuildsOpenWhole(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	for _, build := range []string{"a1363c0", "85308f66", "5e2a1ea6", "cb830dda"} {
		t.Run(build, func(t *testing.T) {
			t.Parallel()
			folder, err := zip.OpenReader(filepath.Join("testdata", "folders", build+".zip"))
			ok(t, err)
			defer folder.Close()
			n := newTestNode(t, "local")
			ok(t, os.CopyFS(n.Data, folder))
			n.start().awaitReady()
			n.awaitValue("SELECT bool_and(indisvalid) FROM pg_index", "t")
			n.awaitValue("SELECT bool_and(convalidated) FROM pg_constraint", "t")

			n.expect("SELECT a::text FROM ledger.accounts a WHERE name = 'rené7'", "(7,rené7,shut,7.50,rené)")
			n.expect("SELECT count(*) || ' ' || sum((details ->> 'n')::int) FROM ledger.entries WHERE at >= '2026-02-01 00:00Z'", "20 810")
			n.expect("TABLE ledger.total", "1275.50")
			n.expect("SELECT has_table_privilege('books', 'ledger.total', 'SELECT')", "t")
			n.expect("INSERT INTO ledger.accounts (name) VALUES ('new51') RETURNING id > 50", "t")
			client := n.openSession()
			client.ends("INSERT INTO ledger.accounts (name) VALUES ('other7')", "23505")
			client.ends("DELETE FROM ledger.accounts WHERE id = 1", "23503")
			client.ends("BEGIN; SET LOCAL regionfast.idempotency_key = 'paid'; COMMIT", "23505")
		})
	}
}
