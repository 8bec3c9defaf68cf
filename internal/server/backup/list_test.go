package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderIsListedWhileItsFilesAreRenamed(t *testing.T) {
	const files = 1000
	a := newPlace(t)
	path := func(i int) string { return filepath.Join(a.folder, fmt.Sprint(i)) }
	for i := range files {
		if err := os.WriteFile(path(i)+".tmp", nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	renamed := make(chan struct{})
	go func() {
		defer close(renamed)
		for i := range files {
			if err := os.Rename(path(i)+".tmp", path(i)); err != nil {
				t.Error(err)
			}
		}
	}()
	for {
		if _, err := a.list(t.Context(), ""); err != nil {
			t.Error(err)
		}
		select {
		case <-renamed:
			return
		default:
		}
	}
}
