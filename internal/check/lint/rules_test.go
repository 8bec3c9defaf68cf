package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/check/planted"
)

// rule is a safety rule of the protocol, with a planted bug that takes it out and the test that must notice.
type rule struct {
	says string
	// test is a package under internal, a dot, and a test's name without "Test". With no name, any test will do.
	test string
	// The bug replaces the text right with the text wrong, in a file under internal.
	file, right, wrong string
}

// TestSafetyRulesStillFit is quick, and names the rules that a change to the code has left behind.
func TestSafetyRulesStillFit(t *testing.T) {
	for _, r := range rules {
		planted.Source(t, internal+r.file, r.right)
	}
	if t.Failed() {
		t.Log("If you have moved or reworded a rule's code, bring its entry in rules_list_test.go up to date.")
	}
}

// The bugs are planted only on request, so nothing else would notice soon that a rule's test had been deleted.
func TestSafetyRulesStillHaveTheirTests(t *testing.T) {
	for _, r := range rules {
		folder, name, _ := strings.Cut(r.test, ".")
		declaration := regexp.MustCompile("\nfunc Test(" + name + ")")
		files, _ := filepath.Glob(internal + folder + "/*_test.go") // which fails only for a bad pattern
		declares := func(file string) bool {
			text, err := os.ReadFile(file)
			return err == nil && declaration.Match(text)
		}
		if !slices.ContainsFunc(files, declares) {
			t.Errorf("%s has no Test%s for the rule %q", folder, name, r.says)
		}
	}
}
