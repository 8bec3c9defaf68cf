package encryption

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAReplacedFileKeepsItsPlaceOwnerAndMode(t *testing.T) {
	file, link := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "link")
	owner := os.Geteuid()
	if owner == 0 {
		owner = 65534
	}
	err := errors.Join(os.WriteFile(file, []byte("old"), 0o400), os.Chown(file, owner, -1), os.Symlink(file, link),
		ReplaceFile(link, []byte("new")))
	if err != nil {
		t.Fatal(err)
	}
	if data, err := os.ReadFile(file); string(data) != "new" {
		t.Errorf("the link's target has %q: %v", data, err)
	}
	info, err := os.Stat(link)
	if err != nil {
		t.Fatal(err)
	}
	if uid := info.Sys().(*syscall.Stat_t).Uid; int(uid) != owner || info.Mode() != 0o400 {
		t.Errorf("the file belongs to %d, with the mode %v", uid, info.Mode())
	}
}
