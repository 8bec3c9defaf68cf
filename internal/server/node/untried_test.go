package node

import (
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"regionfast/internal/server/backup"
)

func TestTwoArchiversShareAPlaceInS3(t *testing.T) {
	store := s3mem.New()
	ok(t, store.CreateBucket("backups"))
	server := httptest.NewServer(gofakes3.New(store).Server())
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	place := "s3://backups/ledger?region=us-east-1&use_path_style=true&endpoint=" + server.URL
	source, a := ledgerNode(t), openArchive(t, place)
	stop := source.archiveTo(a)
	awaitChain(t, a, backup.Moment{})
	source.archiveTo(openArchive(t, place))
	source.run("DELETE FROM accounts WHERE id % 7 = 0")
	awaitChain(t, a, source.moment())
	stop()
	source.run("UPDATE accounts SET balance = 5 WHERE id = 1")
	want := source.value(digest)
	chain := awaitChain(t, a, source.moment())

	target := newTestNode(t, "east").start().awaitReady()
	_, err := chain.Restore(t.Context(), target.backups(), backup.Options{})
	ok(t, err)
	target.expect(digest, want)
}

func TestARestoreFailsIfItsFilesArePrunedMeanwhile(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	source, a := ledgerNode(t), openArchive(t, folder)
	stop := source.archiveTo(a)
	awaitChain(t, a, backup.Moment{})
	source.run("DELETE FROM accounts WHERE id % 7 = 0")
	want := source.value(digest)
	chain := awaitChain(t, a, source.moment())
	stop()

	target := newTestNode(t, "east").start().awaitReady()
	for _, name := range []string{"000001", "changes"} {
		path := filepath.Join(folder, name)
		prune := meanwhile("restoring", func() { ok(t, os.Rename(path, path+".gone")) })
		_, err := chain.Restore(t.Context(), target.backups(), prune)
		fails(t, err, "is missing")
		target.expect("SELECT count(*) FROM pg_tables WHERE schemaname = 'public'", "0")
		ok(t, os.Rename(path+".gone", path))
	}
	_, err := chain.Restore(t.Context(), target.backups(), backup.Options{})
	ok(t, err)
	target.expect(digest, want)
	// As after a command that was killed before it could say so.
	_, err = chain.Restore(t.Context(), target.backups(), backup.Options{})
	fails(t, err, "an earlier run has finished restoring this backup")
}

func TestThePastOfATableThatHasLostAColumnIsRefused(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int, secret text); INSERT INTO t VALUES (1, 'secret')")
	asOf := "options=-cregionfast.as_of%3D" + n.value("SELECT pg_current_wal_lsn()")
	n.run("ALTER TABLE t DROP secret")
	_, err := n.query("SELECT t::text FROM t", asOf)
	fails(t, err, "72000")
}
