package certs

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestARenewedKeyKeepsItsPlaceAndWhoMayReadIt(t *testing.T) {
	dir := t.TempDir()
	ok(t, CreateAuthority(dir, time.Hour))
	ok(t, CreateNode(dir, dir, []string{"localhost"}, time.Hour))
	link, kept := filepath.Join(dir, "node.key"), filepath.Join(t.TempDir(), "key")
	ok(t, os.Rename(link, kept))
	ok(t, os.Symlink(kept, link))
	ok(t, os.Chmod(kept, 0o640))
	ok(t, CreateNode(dir, dir, []string{"localhost"}, time.Hour))
	_, err := os.Readlink(link)
	ok(t, err)
	_, err = EndOf(dir, "node")
	ok(t, err)
	for name, want := range map[string]fs.FileMode{"node.key": 0o640, "node.crt": 0o644, "ca.key": 0o600} {
		info, err := os.Stat(filepath.Join(dir, name))
		ok(t, err)
		if info.Mode() != want {
			t.Errorf("%s has the mode %v", name, info.Mode())
		}
	}
}

// The link leads to a volume that is not mounted.
func TestANewAuthorityDoesNotReplaceALinkThatLeadsNowhere(t *testing.T) {
	dir := t.TempDir()
	ok(t, os.Symlink(filepath.Join(t.TempDir(), "absent"), filepath.Join(dir, "ca.key")))
	if CreateAuthority(dir, time.Hour) == nil {
		t.Error("a key has been written in its place")
	}
}
