package encryption

import (
	"os"
	"path/filepath"
	"testing"
)

// The link leads to a tmpfs that has yet to be filled.
func TestANewKeyDoesNotReplaceALinkThatLeadsNowhere(t *testing.T) {
	link := filepath.Join(t.TempDir(), "key")
	if err := os.Symlink(filepath.Join(t.TempDir(), "absent"), link); err != nil {
		t.Fatal(err)
	}
	if CreateKeyFile(link) == nil {
		t.Error("a key has been written in its place")
	}
}
