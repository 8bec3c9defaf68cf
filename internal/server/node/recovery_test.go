package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/server/backup"
	"regionfast/internal/sql/feed"
)

// archiveTo runs an archiver until stop is called.
func (n *testNode) archiveTo(a *backup.Archive) (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	archiver := backup.Archiver{Node: n.backups(), Archive: a, Every: 200 * time.Millisecond,
		Log: n.Log.With(slog.Bool("archiver", true))}
	ended := make(chan error, 1)
	go func() { ended <- archiver.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			n.t.Error(err)
		}
	})
	n.t.Cleanup(stop)
	return stop
}

func (n *testNode) moment() backup.Moment {
	lsn, err := feed.ParseLSN(n.value("SELECT pg_current_wal_lsn()"))
	ok(n.t, err)
	return backup.Moment{LSN: lsn}
}

func awaitChain(t *testing.T, a *backup.Archive, moment backup.Moment) (chain *backup.Chain) {
	t.Helper()
	eventually(t, func() (err error) {
		chain, err = a.ChainTo(t.Context(), moment)
		return err
	})
	return chain
}

func TestAnyMomentOfTheArchiveIsRestored(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	source, a := ledgerNode(t), openArchive(t, folder)
	tooEarly := source.moment()
	stop := source.archiveTo(a)
	source.awaitLog("the backup has finished")

	var moments []backup.Moment
	var digests []string
	for i, change := range []string{
		"UPDATE accounts SET balance = id; DELETE FROM accounts WHERE id % 3 = 0",
		"INSERT INTO accounts VALUES (3, 3, 'back'); DROP TABLE bare; CREATE TABLE bare AS SELECT 77 AS id",
		"UPDATE accounts SET balance = 0; ALTER TABLE accounts ALTER balance TYPE numeric",
	} {
		if i == 1 { // this change is made while no archiver runs
			stop()
		}
		source.run(change)
		moments = append(moments, source.moment())
		digests = append(digests, source.value(digest))
		if i == 1 {
			source.archiveTo(a)
		}
	}
	small := backup.Options{Workers: 2, ReplayBytes: 50_000} // so that there are several steps
	for _, i := range []int{0, 2} {
		target := newTestNode(t, "east").start().awaitReady()
		_, err := awaitChain(t, a, moments[i]).Restore(t.Context(), target.backups(), small)
		ok(t, err)
		target.expect(digest, digests[i])
	}

	// The wrong UPDATE is undone in the cluster that is in use.
	conn := source.connect("admin").PgConn()
	table := backup.TableOptions{Database: "regionfast", Table: "accounts", As: "before"}
	rows, err := awaitChain(t, a, moments[1]).RestoreTable(t.Context(), conn, table, small)
	if rows != 2001 || err != nil {
		t.Fatalf("it restored %d rows: %v", rows, err)
	}
	source.run("UPDATE accounts SET balance = before.balance FROM before WHERE before.id = accounts.id")
	source.expect(digest, digests[1])
	_, err = awaitChain(t, a, moments[1]).RestoreTable(t.Context(), conn, table, small)
	fails(t, err, "already exists")

	_, err = a.ChainTo(t.Context(), tooEarly)
	fails(t, err, "does not have that moment")
	_, err = a.ChainTo(t.Context(), backup.Moment{Wall: time.Now().Add(time.Hour)})
	fails(t, err, "does not have that moment")
	checkDamagedSegmentsAreNoticed(t, a, folder, moments[2])
}

func checkDamagedSegmentsAreNoticed(t *testing.T, a *backup.Archive, folder string, moment backup.Moment) {
	chain := awaitChain(t, a, moment)
	segments, _ := filepath.Glob(filepath.Join(folder, "changes", "*", "*.changes"))
	var needed string
	for _, file := range segments {
		var after, through int64
		_, err := fmt.Sscanf(filepath.Base(file), "%x-%x", &after, &through)
		ok(t, err)
		if at := int64(chain.Manifests[0].At); after <= at && at < through {
			needed = file
			ok(t, os.Truncate(file, 40))
		}
	}
	fails(t, chain.Verify(t.Context(), backup.Options{}), "is corrupt")
	ok(t, os.Remove(needed))
	if chain, err := a.ChainTo(t.Context(), moment); err == nil && chain.Verify(t.Context(), backup.Options{}) == nil {
		t.Error("a moment after a gap can be restored")
	}
}

// If it compared with its parent's rows, it would miss them.
func TestAnIncrementalBackupReadsOnlyWhatChanged(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	folder := t.TempDir()
	source, a := ledgerNode(t), openArchive(t, folder)
	_, err := backup.Take(t.Context(), source.backups(), a, nil, backup.Options{})
	ok(t, err)
	files, _ := filepath.Glob(filepath.Join(folder, "000001", "*.rows"))
	for _, file := range files {
		ok(t, os.Truncate(file, 1)) // so that any reading of it fails
	}
	source.run("UPDATE accounts SET balance = 1 WHERE id = 5; DELETE FROM bare WHERE id = 1")
	m, err := backup.Take(t.Context(), source.backups(), a, chainOf(t, a, 0), backup.Options{})
	ok(t, err)
	if rows, _ := m.Size(); rows != 2 {
		t.Errorf("two rows changed, and the backup has %d", rows)
	}
}

func TestAPartitionedTableComesBackWithItsPartitionsRows(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE entries (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
		CREATE TABLE early PARTITION OF entries FOR VALUES FROM (0) TO (10);
		CREATE TABLE late PARTITION OF entries DEFAULT`,
		"INSERT INTO entries VALUES (1, 'a'), (20, 'b')")
	place := openArchive(t, t.TempDir())
	_, err := backup.Take(t.Context(), n.backups(), place, nil, backup.Options{})
	ok(t, err)
	wanted := backup.TableOptions{Database: "regionfast", Table: "entries", As: "again"}
	_, err = chainOf(t, place, 0).RestoreTable(t.Context(), n.connect("admin").PgConn(), wanted, backup.Options{})
	ok(t, err)
	n.expect("SELECT string_agg(id || note, ' ' ORDER BY id) FROM again", "1a 20b")
}

// Had the backup's hold lapsed, the entries would be gone, and the moment would be restored with an empty index.
func TestNoMomentIsRestoredFromABackupThatMayLackANewIndex(t *testing.T) {
	t.Parallel()
	source, a := ledgerNode(t), openArchive(t, t.TempDir())
	source.archiveTo(a)
	source.awaitLog("the backup has finished")
	migration := source.connect("admin")
	_, err := migration.Exec(t.Context(), "BEGIN; CREATE INDEX brief ON accounts (balance)")
	ok(t, err)
	var moment backup.Moment
	_, err = backup.Take(t.Context(), source.backups(), a, nil, meanwhile("backing up", func() {
		_, err := migration.Exec(t.Context(), "COMMIT")
		ok(t, err)
		moment = source.moment()
		source.run("DROP INDEX brief")
	}))
	fails(t, err, `"accounts", or an index of it, was dropped`)

	target := newTestNode(t, "east").start().awaitReady()
	_, err = awaitChain(t, a, moment).Restore(t.Context(), target.backups(), backup.Options{})
	ok(t, err)
	target.expect("SELECT count(*) FROM pg_indexes WHERE indexname = 'brief'", "1")
	target.expect("SELECT count(*) FROM accounts WHERE balance = 100", "3000")
}

// The index shares its table's range until it is discarded, and the table is written all the while.
func TestTheArchiveGoesOnWhenAnIndexOfABusyTableIsDropped(t *testing.T) {
	t.Parallel()
	source, a := newTestNode(t, "east").start().awaitReady(), openArchive(t, t.TempDir())
	source.run("CREATE TABLE busy (id int PRIMARY KEY, n int); CREATE INDEX brief ON busy (n)",
		"INSERT INTO busy VALUES (1, 0)")
	source.archiveTo(a)
	source.awaitLog("the backup has finished")
	const ranges = "SELECT count(*) FROM regionfast.ranges"
	before := source.value(ranges)
	source.run("DROP INDEX brief")
	eventually(t, func() error {
		source.run("UPDATE busy SET n = n + 1")
		if source.value(ranges) == before {
			return errors.New("the index has not been discarded yet")
		}
		return nil
	})
	awaitChain(t, a, source.moment())
}
