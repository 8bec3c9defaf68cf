package sim

import (
	"flag"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/base/probe"
)

var showMarks = flag.Bool("marks", false, "have TestSeeds say how often it reached each probe.Hit, and fail for any that it did not")

func init() { probe.StartCounting() }

var markCall = regexp.MustCompile(`probe\.Hit(?:If)?\([^"]*"([^"]+)"\)`)

// marks returns the names of all marks in the source.
func marks(t *testing.T) (names []string) {
	internal := os.DirFS("..")
	err := fs.WalkDir(internal, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasPrefix(path, "base/probe/") {
			return err
		}
		source, err := fs.ReadFile(internal, path)
		for _, match := range markCall.FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
		return err
	})
	if err != nil || len(names) == 0 {
		t.Fatalf("cannot read the marks; run this in the package's folder (%v)", err)
	}
	slices.Sort(names)
	return names
}

// reportMarks fails for the rare paths that no seed has reached.
func reportMarks(t *testing.T) {
	for _, name := range marks(t) {
		if hits := probe.Hits(name); hits == 0 {
			t.Errorf("no seed has reached %q; add a fault that does, or take the mark out", name)
		} else {
			t.Logf("%9d %s", hits, name)
		}
	}
}

func TestNoTwoMarksShareAName(t *testing.T) {
	names := marks(t)
	for i := 1; i < len(names); i++ {
		if names[i] == names[i-1] {
			t.Errorf("two paths are marked %q, so one could hide that the other is never reached", names[i])
		}
	}
}
