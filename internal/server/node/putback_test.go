package node

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"regionfast/internal/server/backup"
)

func TestAnArchiverEndsIfItsClustersFolderIsPutBack(t *testing.T) {
	t.Parallel()
	n, a := newTestNode(t, "east").start().awaitReady(), openArchive(t, t.TempDir())
	n.run("CREATE TABLE pay (name text)")
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	archiver := backup.Archiver{Node: n.backups(), Archive: a, Every: 200 * time.Millisecond, Log: n.Log}
	ended := make(chan error, 1)
	go func() { ended <- archiver.Run(ctx) }()
	n.awaitLog("the backup has finished")

	n.stop()
	earlier := filepath.Join(t.TempDir(), "copy")
	ok(t, os.RemoveAll(filepath.Join(n.Data, "ballast")))
	ok(t, os.CopyFS(earlier, os.DirFS(n.Data)))
	n.start().awaitReady().run("INSERT INTO pay VALUES ('undone')")
	awaitChain(t, a, n.moment()) // a restart alone does not end it

	n.stop()
	ok(t, os.RemoveAll(n.Data))
	ok(t, os.Rename(earlier, n.Data))
	n.start().awaitReady()
	fails(t, <-ended, "put back")
	_, err := backup.Take(t.Context(), n.backups(), a, chainOf(t, a, 0), backup.Options{})
	fails(t, err, "put back")
	_, err = backup.Take(t.Context(), n.backups(), openArchive(t, t.TempDir()), nil, backup.Options{})
	ok(t, err)
}
