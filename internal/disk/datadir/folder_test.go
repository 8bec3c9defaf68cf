package datadir

import (
	"os"
	"slices"
	"testing"
)

func TestTheParentOfEachNewFolderIsSynced(t *testing.T) {
	root := t.TempDir()
	for _, want := range [][]string{{root + "/a/b", root + "/a", root}, nil} {
		var synced []string
		err := makeFolder(root+"/a/b/c/", func(paths ...string) error {
			synced = append(synced, paths...)
			_, err := os.Stat(root + "/a/b/c")
			return err
		})
		if err != nil || !slices.Equal(synced, want) {
			t.Errorf("it synced %v, and not %v: %v", synced, want, err)
		}
	}
}
