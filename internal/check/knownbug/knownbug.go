// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// Such a test really runs. Its set-up uses the test's own T, so a broken set-up fails as usual. Only the verdict goes
// through this package:
//
//	_, err := client.Play("SELECT ...")
//	knownbug.Expect(t, "Q7", err) // nil means that the bug did not show
//
// Each bug is listed under "Open" in journal/bugs/README.md. With REGIONFAST_KNOWN_BUGS=fail in the
// environment a bug that shows fails its test, which is how to work on it.
package knownbug

import (
	"os"
	"testing"
)

// Expect takes the symptom of a bug. It fails the test if there is none, so that whoever mends the bug turns the test
// into an ordinary one. A test of a bug that depends on a seed must try seeds until it shows.
func Expect(t testing.TB, bug string, symptom error) {
	t.Helper()
	strict := os.Getenv("REGIONFAST_KNOWN_BUGS") == "fail"
	switch {
	case symptom == nil && !strict:
		t.Errorf("known bug %s did not show; if it is mended, make this an ordinary test, and update docs/known-issues.md", bug)
	case symptom != nil && strict:
		t.Errorf("known bug %s: %v", bug, symptom)
	case symptom != nil:
		t.Logf("expected failure, known bug %s: %v", bug, symptom)
	}
}
