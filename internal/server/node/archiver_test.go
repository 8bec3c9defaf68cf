package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"regionfast/internal/server/backup"
)

func TestTheArchiverTakesItsFirstBackupAgain(t *testing.T) {
	t.Parallel()
	n, a := ledgerNode(t), openArchive(t, t.TempDir())
	archiver := backup.Archiver{Node: n.backups(), Archive: a, Every: 200 * time.Millisecond, Log: n.Log}
	archiver.Backup = meanwhile("backing up", sync.OnceFunc(func() { n.run("DROP TABLE bare") }))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		defer stop()
		eventually(t, func() error {
			if periods, _ := a.Periods(ctx); len(periods) == 0 && ctx.Err() == nil {
				return errors.New("no moment can be restored")
			}
			return nil
		})
	}()
	if err := archiver.Run(ctx); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}

func TestTheArchiverRefusesAnotherClustersChanges(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	old, other, a := newTestNode(t, "east").start(), newTestNode(t, "east").start(), openArchive(t, folder)
	stop := old.awaitReady().archiveTo(a)
	old.awaitLog("the backup has finished")
	awaitChain(t, a, old.moment())
	stop()
	ok(t, os.RemoveAll(filepath.Join(folder, "000001")))
	archiver := backup.Archiver{Node: other.awaitReady().backups(), Archive: a, Every: time.Second, Log: other.Log}
	for range 2 { // the second time the place is as earlier versions left it
		ctx, cancel := context.WithCancel(t.Context())
		archiver.Backup = meanwhile("backing up", cancel)
		fails(t, archiver.Run(ctx), "holds the archive of cluster")
		cancel()
		ok(t, os.RemoveAll(filepath.Join(folder, "changes", "cluster")))
	}
}

func TestTheArchiverTakesABackupIfSegmentsHaveBeenLost(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	n, a := newTestNode(t, "east").start().awaitReady(), openArchive(t, folder)
	stop := n.archiveTo(a)
	n.awaitLog("the backup has finished")
	lsn := n.value("SELECT pg_current_wal_lsn()")
	eventually(t, func() error {
		if n.value("SELECT lsn > '"+lsn+"' FROM regionfast.history_holds WHERE name LIKE 'archive%'") != "t" {
			return errors.New("the hold has not moved")
		}
		return nil
	})
	stop()
	segments, _ := filepath.Glob(filepath.Join(folder, "changes", "*", "*.changes"))
	for _, file := range segments {
		ok(t, os.Remove(file))
	}
	n.archiveTo(a)
	awaitChain(t, a, backup.Moment{})
}

// A folder that is renamed stands in for a disk that is unmounted.
func TestTheArchiverWaitsWhileItsPlaceIsAway(t *testing.T) {
	t.Parallel()
	folder := filepath.Join(t.TempDir(), "place")
	n, a := newTestNode(t, "east").start().awaitReady(), openArchive(t, folder)
	n.archiveTo(a)
	n.awaitLog("the backup has finished")
	ok(t, os.Rename(folder, folder+".away"))
	eventually(t, func() error {
		if strays, _ := filepath.Glob(filepath.Join(folder, "changes", "*", "*.changes")); len(strays) > 1 {
			t.Fatal("the archive goes on in an empty folder")
		} else if !strings.Contains(n.logged.text(), "no longer has this archive") {
			return errors.New("the archiver has not noticed")
		}
		return nil
	})
	ok(t, errors.Join(os.RemoveAll(folder), os.Rename(folder+".away", folder)))
	ok(t, awaitChain(t, a, n.moment()).Verify(t.Context(), backup.Options{}))
}

func TestTheArchiverPassesOverAnAddressThatHasAnotherCluster(t *testing.T) {
	t.Parallel()
	own, other, a := newTestNode(t, "east").start(), newTestNode(t, "east").start().awaitReady(), openArchive(t, t.TempDir())
	archive := func(host, fallback *testNode, meanwhile func()) {
		archiver := backup.Archiver{Node: host.awaitReady().backups(), Fallbacks: []string{fallback.Listen}, Archive: a,
			Every: 200 * time.Millisecond, Log: own.Log}
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() { ended <- archiver.Run(ctx) }()
		meanwhile()
		now := own.moment()
		eventually(t, func() (err error) {
			if len(ended) == 0 {
				_, err = a.ChainTo(ctx, now)
			}
			return err
		})
		cancel()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
	}
	archive(own, other, func() {
		own.awaitLog("the backup has finished")
		own.stop()
		own.awaitLog("the archive is falling behind")
		own.start().awaitReady()
	})
	archive(other, own, func() {})
	other.expect("SELECT count(*) FROM regionfast.history_holds", "0")
}

func TestAnArchiveIsNotStoppedAtAnotherCluster(t *testing.T) {
	t.Parallel()
	own, other, a := newTestNode(t, "east").start(), newTestNode(t, "east").start().awaitReady(), openArchive(t, t.TempDir())
	archiver := backup.Archiver{Node: own.awaitReady().backups(), Archive: a, Every: 200 * time.Millisecond, Log: own.Log}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- archiver.Run(ctx) }()
	own.awaitLog("the backup has finished")
	cancel()
	<-ended

	const holds = "SELECT count(*) FROM regionfast.history_holds WHERE name LIKE 'archive/%'"
	if err := backup.StopArchive(t.Context(), other.backups(), a); err == nil || !strings.Contains(err.Error(), "the archive of cluster") {
		t.Errorf("at another cluster, the stop gives %v", err)
	}
	own.expect(holds, "1")
	for range 2 {
		if err := backup.StopArchive(t.Context(), own.backups(), a); err != nil {
			t.Fatal(err)
		}
	}
	own.expect(holds, "0")
}
