package syncstamp

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAPrivateFolderIsTrusted(t *testing.T) {
	in := func(name string) string { return filepath.Join(t.TempDir(), name) }
	fresh, open, link, file := in("fresh"), in("open"), in("link"), in("file")
	err := errors.Join(os.Mkdir(open, 0o700), os.Chmod(open, 0o777), os.Symlink(fresh, link), os.WriteFile(file, nil, 0o600))
	if err != nil {
		t.Fatal(err)
	}
	if err := makePrivateDir(fresh, true); err != nil || !exists(fresh) {
		t.Errorf("a new folder: %v", err)
	}
	distrusted := []string{open, link, file}
	if theirs := t.TempDir(); os.Chown(theirs, os.Getuid()+1, -1) == nil { // which takes root
		distrusted = append(distrusted, theirs)
	}
	for _, dir := range distrusted {
		if makePrivateDir(dir, true) == nil {
			t.Errorf("%s is trusted", dir)
		}
	}
}
