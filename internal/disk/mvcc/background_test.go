package mvcc

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stuckFS makes no table for some kind of work until it is freed.
type stuckFS struct {
	vfs.FS
	category vfs.DiskWriteCategory
	freed    chan struct{}
}

func (fs stuckFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isStaged(name) && category == fs.category {
		<-fs.freed
	}
	return fs.FS.Create(name, category)
}

func TestAStoreIsBehindLongBeforeAWriteWaits(t *testing.T) {
	for _, stuck := range []vfs.DiskWriteCategory{compactionWrites, vfs.WriteCategoryUnspecified} {
		fs := stuckFS{vfs.NewMem(), stuck, make(chan struct{})}
		s, err := Open(Options{FS: fs, Memory: 32 << 20})
		must(t, err)
		for i := 0; !s.Behind(); i++ { // a write that waited would hang here
			fill(t, s, 0, 100, i+1)
			if stuck == compactionWrites {
				must(t, s.Flush())
			}
		}
		if runs := s.Metrics().ReadAmplification; runs > maxRuns/3 {
			t.Errorf("the store is behind only with %d runs", runs)
		}
		close(fs.freed)
		must(t, s.Flush())
		for deadline := time.Now().Add(time.Minute); s.Behind(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the store stays behind")
			}
		}
		must(t, s.Close())
	}
}
