package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/encryption"
	"regionfast/internal/kv"
	"regionfast/internal/kv/walltime"
)

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newPlace(t *testing.T) *Archive {
	a, err := Open(t.Context(), t.TempDir(), true)
	ok(t, err)
	t.Cleanup(a.Close)
	return a
}

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

func second(n int) base.Timestamp { return base.Timestamp(time.Duration(n) * time.Second) }

// stored puts a segment of cluster "c" that has one change in each second, and returns its file.
func stored(t *testing.T, a *Archive, after, through int, marks ...walltime.Mark) string {
	t.Helper()
	s := &segment{format: segmentFormat, cluster: "c", after: second(after), through: second(through), timeline: marks}
	if marks == nil {
		s.timeline = walltime.Timeline{{Wall: noon}}
	}
	for i := after + 1; i <= through; i++ {
		s.changes = append(s.changes, kv.Change{Key: kv.FirstTableKey, Version: base.Version{Time: second(i)}})
	}
	name, err := a.putSegment(t.Context(), s)
	ok(t, err)
	return filepath.Join(a.folder, name.String())
}

// backedUp puts an empty backup of cluster "c".
func backedUp(t *testing.T, a *Archive, number, parent, at int) {
	t.Helper()
	m := &Manifest{Number: number, Parent: parent, Cluster: "c", At: second(at)}
	m.Taken = noon.Add(time.Duration(m.At))
	if parent != 0 {
		p, err := a.Manifest(t.Context(), parent)
		ok(t, err)
		m.ParentSum = p.sum
	}
	ok(t, a.putManifest(t.Context(), m))
}

func countChanges(t *testing.T, a *Archive, moment Moment) (n int, _ error) {
	c, err := a.ChainTo(t.Context(), moment)
	if err != nil {
		return 0, err
	}
	err = c.eachChange(t.Context(), "", Options{}, func(*kv.Change) error {
		n++
		return nil
	})
	return n, err
}

// A limit on the size of files stands in for a full disk.
func TestAFailedWriteLeavesNoFile(t *testing.T) {
	a := newPlace(t)
	data := make([]byte, 32<<20)
	var limit syscall.Rlimit
	ok(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	ok(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 16 << 20, Max: limit.Max}))
	err := a.put(t.Context(), "folder/file", data)
	ok(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
	if left, _ := os.ReadDir(filepath.Join(a.folder, "folder")); err == nil || len(left) > 0 {
		t.Fatalf("the write returned %v, and left %v", err, left)
	}
	ok(t, a.put(t.Context(), "folder/file", data))
	if err := a.put(t.Context(), "folder/file", nil); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second write of one name returned %v", err)
	}
}

func TestASegmentCanBeStoredAgain(t *testing.T) {
	a := newPlace(t)
	backedUp(t, a, 1, 0, 10)
	stored(t, a, 10, 12)
	file := stored(t, a, 10, 12)
	ok(t, os.Truncate(file, 20))
	stored(t, a, 10, 12)
	if n, err := countChanges(t, a, Moment{}); n != 2 || err != nil {
		t.Errorf("the archive has %d changes: %v", n, err)
	}
}

// Earlier versions left such a file when the disk was full, and wrote a longer segment after a restart.
func TestADamagedSegmentThatOthersCoverIsPassedOver(t *testing.T) {
	a := newPlace(t)
	backedUp(t, a, 1, 0, 10)
	stored(t, a, 10, 12)
	ok(t, os.Truncate(stored(t, a, 12, 14), 20))
	cover := stored(t, a, 12, 20)
	stored(t, a, 20, 22)
	if n, err := countChanges(t, a, Moment{}); n != 12 || err != nil {
		t.Errorf("the archive has %d changes: %v", n, err)
	}
	ok(t, os.Truncate(cover, 20))
	if _, err := countChanges(t, a, Moment{}); err == nil || !strings.Contains(err.Error(), "is corrupt") {
		t.Errorf("with no whole segment for some seconds, it returned %v", err)
	}
}

// Earlier versions left these when the disk was full.
func TestAnEmptyManifestOrKeyRingWasNeverWritten(t *testing.T) {
	a := newPlace(t)
	path := filepath.Join(t.TempDir(), "key")
	ok(t, encryption.CreateKeyFile(path))
	keys, err := encryption.LoadKeyFile(path)
	ok(t, err)
	ok(t, a.Unlock(t.Context(), keys, true))
	backedUp(t, a, 1, 0, 10)
	ok(t, a.putAsIs(t.Context(), ringName(2), nil))
	ok(t, a.putAsIs(t.Context(), manifestName(2), nil))
	ok(t, a.Unlock(t.Context(), keys, false))
	chain, err := a.Chain(t.Context(), 0)
	ok(t, err)
	if chain.Manifests[0].Number != 1 || len(chain.Skipped) != 1 {
		t.Errorf("it has chosen backup %d, and passed over %v", chain.Manifests[0].Number, chain.Skipped)
	}
}

// Each command has seen the place empty. With two rings, one command's files could never be read.
func TestTwoCommandsThatEncryptOnePlaceShareARing(t *testing.T) {
	first := newPlace(t)
	second, err := Open(t.Context(), first.folder, false)
	ok(t, err)
	defer second.Close()
	path := filepath.Join(t.TempDir(), "key")
	ok(t, encryption.CreateKeyFile(path))
	keys, err := encryption.LoadKeyFile(path)
	ok(t, err)
	ok(t, first.encryptIfEmpty(t.Context(), keys, true))
	ok(t, second.encryptIfEmpty(t.Context(), keys, true))
	ok(t, second.put(t.Context(), "file", []byte("rows")))
	_, err = first.get(t.Context(), "file")
	ok(t, err)
}
