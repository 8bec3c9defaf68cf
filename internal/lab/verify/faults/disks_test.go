package faults

import (
	"os"
	"path/filepath"
	"testing"
)

// If the end of the log were misplaced, torn-log would damage nothing that matters and still pass.
func TestLastWriteIsFoundInAReusedFile(t *testing.T) {
	dir := t.TempDir()
	older, head, spare := filepath.Join(dir, "1"), filepath.Join(dir, "2"), filepath.Join(dir, "3")
	before := map[string][]byte{older: []byte("aaaa...."), head: []byte("old junk")}
	for path, now := range map[string]string{older: "aaaabbbb", head: "ccc junk", spare: "\x00\x00"} {
		if err := os.WriteFile(path, []byte(now), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if path, end := lastWrite([]string{older, head, spare}, before); path != head || end != 3 {
		t.Errorf("got %s at %d", path, end)
	}
}
