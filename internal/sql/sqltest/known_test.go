package sqltest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv/memkv"
)

// Each script in testdata/known has PostgreSQL's answers, and shows a bug that is still open. Only its last step may
// get another answer, and that one must. Once the bug is mended, the script moves up to testdata.
func TestScriptsOfKnownBugs(t *testing.T) {
	paths, _ := filepath.Glob("testdata/known/*.sql")
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			steps := ParseScript(string(text))
			last := steps[len(steps)-1]
			client := connect(t, serve(t, memkv.New()), "admin")
			replay(t, client, path, steps[:len(steps)-1], func(Step) {})
			got, symptom := client.Play(last.Input)
			if symptom == nil && !slices.Equal(got, last.Output) {
				symptom = fmt.Errorf("%s gave %q, and PostgreSQL %q", last.Input, got, last.Output)
			}
			knownbug.Expect(t, filepath.Base(path), symptom)
		})
	}
}
