package lint

import (
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"
)

func TestFakeTimeGoesThroughOnePackage(t *testing.T) {
	tree := os.DirFS(internal)
	err := fs.WalkDir(tree, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || strings.HasPrefix(name, "check/") {
			return err
		}
		text, err := fs.ReadFile(tree, name)
		if strings.Contains(string(text), "synctest.Test(") {
			t.Errorf("%s: call faketime.Test, since synctest.Test can crash under the race detector", name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
