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

// wrongAnswers has what the last step of each script gives while its bug is open.
var wrongAnswers = map[string][]string{
	"descriptions.sql":             {"pg_get_constraintdef:text", "CHECK ((state <> 'x'))", "SELECT 1"},
	"k44_accepted.sql":             {"?column?:int4", "1", "SELECT 1"},
	"k44_column_beside_a_star.sql": {"ERROR 2BP01"},
}

// Each script in testdata/known has PostgreSQL's answers, and shows a bug that is still open. Only its last step may
// get another answer, which must be the one above. Once the bug is mended, the script moves up to testdata.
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
			got, err := client.Play(last.Input)
			var symptom error
			switch wrong := wrongAnswers[filepath.Base(path)]; {
			case err != nil:
				t.Fatal(err)
			case slices.Equal(got, last.Output):
			case !slices.Equal(got, wrong):
				t.Fatalf("%s gave %q, and the known bug gives %q", last.Input, got, wrong)
			default:
				symptom = fmt.Errorf("%s gave %q, and PostgreSQL %q", last.Input, got, last.Output)
			}
			knownbug.Expect(t, filepath.Base(path), symptom)
		})
	}
}
