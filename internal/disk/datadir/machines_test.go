package datadir

import (
	"syscall"
	"testing"
)

func TestSpaceIsCountedInFragments(t *testing.T) {
	got := spaceOf(&syscall.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 10, Bavail: 3})
	if want := (Space{Free: 3 * 4096, Total: 10 * 4096}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// The folders and files of /proc answer fsync with EINVAL.
func TestOnlyAFolderMayHaveNoFsync(t *testing.T) {
	if err := syncPaths("/proc"); err != nil {
		t.Errorf("a folder: %v", err)
	}
	if err := syncPaths("/proc/version"); err == nil {
		t.Error("a file that cannot be synced passes for durable")
	}
}
