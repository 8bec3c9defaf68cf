package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/disk/datadir"
	"regionfast/internal/disk/raftlog"
)

// smallDisk has a size, against which it counts the blocks of a real folder. A write that needs more of them fails.
type smallDisk struct {
	vfs.FS
	folder       string
	size, others atomic.Int64 // others is what other programs have taken
}

func onSmallDisk(t *testing.T, size int64) (*testNode, *smallDisk) {
	n := newTestNode(t, "")
	disk := &smallDisk{FS: vfs.Default, folder: n.Data}
	disk.size.Store(size)
	n.disk = disk
	return n, disk
}

func blocksOf(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks * 512 }

func (d *smallDisk) free() int64 {
	free := d.size.Load() - d.others.Load()
	_ = filepath.Walk(d.folder, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			free -= blocksOf(info)
		}
		return nil
	})
	return free
}

// leave has another program take all but so many bytes.
func (d *smallDisk) leave(bytes int64) { d.others.Add(d.free() - bytes) }

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(d.free(), 0)), TotalBytes: uint64(d.size.Load())}, nil
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return &smallDiskFile{File: file, disk: d}, err
}

func (d *smallDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, opts...)
	return &smallDiskFile{File: file, disk: d}, err
}

type smallDiskFile struct {
	vfs.File
	disk     *smallDisk
	position int64
}

func (f *smallDiskFile) growTo(end int64) error {
	info, err := f.Stat()
	if err == nil && end > max(info.Size(), blocksOf(info)+max(f.disk.free(), 0)) {
		return syscall.ENOSPC
	}
	return err
}

func (f *smallDiskFile) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *smallDiskFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.growTo(offset + int64(len(p))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}

func (f *smallDiskFile) Preallocate(offset, length int64) error {
	if err := f.growTo(offset + length); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

// insertKeys adds half a megabyte that does not compress.
const insertKeys = `INSERT INTO t SELECT string_agg(md5(random()::text), '') FROM generate_series(0, 15999) g GROUP BY g / 32`

// untilRefused repeats a statement, and fails unless that ends for lack of room.
func (n *testNode) untilRefused(statement string) {
	n.t.Helper()
	var err error
	for i := 0; i < 1000 && err == nil; i++ {
		_, err = n.query(statement)
	}
	fails(n.t, err, "53100")
}

func (n *testNode) dropMustGiveRoom() {
	n.t.Helper()
	n.expect("DROP TABLE t", "")
	eventually(n.t, func() error {
		_, err := n.query("INSERT INTO small VALUES (1)")
		return err
	})
}

func (n *testNode) awaitFull() {
	n.t.Helper()
	eventually(n.t, func() error {
		if _, err := n.query("INSERT INTO small VALUES (0)"); err == nil || !strings.Contains(err.Error(), "53100") {
			return fmt.Errorf("an INSERT gives %w", err)
		}
		return nil
	})
}

func (n *testNode) createTables(inserts int) {
	n.expect("CREATE TABLE t (key text PRIMARY KEY); CREATE TABLE small (n int)", "")
	for range inserts {
		n.expect(insertKeys, "")
	}
}

func TestNeitherInsertsNorDeletionsTakeTheRoomThatADropNeeds(t *testing.T) {
	t.Parallel()
	n, _ := onSmallDisk(t, 60<<20)
	n.start().awaitReady().createTables(0)
	n.untilRefused(insertKeys)
	for deleted := "some"; deleted != ""; {
		var err error
		deleted, err = n.query("DELETE FROM t WHERE key IN (SELECT key FROM t LIMIT 300) RETURNING 1")
		if err != nil {
			fails(t, err, "53100")
		}
	}
	n.dropMustGiveRoom()
}

func TestANodeStartsOnADiskWithNoRoomAndNoBallast(t *testing.T) {
	t.Parallel()
	probe := filepath.Join(t.TempDir(), "probe")
	ok(t, os.WriteFile(probe, make([]byte, 2), 0o600))
	if err := datadir.Punch(probe, 0, 1, 2); errors.Is(err, errors.ErrUnsupported) {
		t.Skip("this file system has no holes")
	}
	n, disk := onSmallDisk(t, 1<<30)
	n.start().awaitReady().createTables(24)
	n.stop()
	// This is what 5e2a1ea6 left: a log with a copy of itself.
	log, err := raftlog.Open(raftlog.Options{Dir: filepath.Join(n.Data, "n1", "log")})
	ok(t, err)
	for _, id := range log.Groups() {
		log.Group(id).Relocate()
	}
	_, err = log.Sync()
	ok(t, errors.Join(err, log.Close()))
	if err := os.Remove(filepath.Join(n.Data, "ballast")); !errors.Is(err, os.ErrNotExist) {
		ok(t, err)
	}
	disk.size.Store(40 << 20)
	disk.leave(0)
	n.start().awaitReady().expect("SELECT count(*) FROM t", "12000")
	n.dropMustGiveRoom()
}

func TestAFullDiskTakesTheAuditEntriesOfWhatMakesRoom(t *testing.T) {
	t.Parallel()
	n, disk := onSmallDisk(t, 1<<30)
	n.start().awaitReady().createTables(1)
	n.expect("ALTER SYSTEM SET regionfast.audit_log = 'on'", "")
	disk.leave(20 << 20)
	n.awaitFull()
	for _, statement := range []string{
		"DELETE FROM regionfast.audit_log", "TRUNCATE t", "DROP TABLE t", "ALTER SYSTEM SET regionfast.audit_log = 'off'",
	} {
		n.expect(statement, "")
	}
	n.expect("SELECT count(*) FROM regionfast.audit_log WHERE statement IS NOT NULL", "4")
	_, err := n.query("BEGIN; CREATE TABLE u (n int); INSERT INTO small VALUES (1); COMMIT")
	fails(t, err, "53100")
}

func TestNewObjectsDoNotTakeTheRoomThatADropNeeds(t *testing.T) {
	t.Parallel()
	n, disk := onSmallDisk(t, 1<<30)
	n.start().awaitReady().createTables(0)
	disk.leave(20 << 20)
	n.awaitFull()
	ok(t, os.Remove(filepath.Join(n.Data, "ballast")))
	disk.leave(4 << 20)
	eventually(t, func() error {
		if !strings.Contains(n.logged.text(), "reserve spent") {
			return errors.New("the node has not noticed")
		}
		return nil
	})
	n.untilRefused(`DO $$ BEGIN EXECUTE format('CREATE VIEW %I AS SELECT %L::text', random(),
		(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 4000))); END $$`)
	n.expect("TRUNCATE t", "")
	n.expect("DROP TABLE t", "")
}
