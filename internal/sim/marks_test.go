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

// seldomReached is the marks that 3,000 seeds reached once or never. The random runs do not guard those paths, so
// each has a test of its own: see journal/audit-of-the-tests.md.
var seldomReached = []string{
	"a commit has lost its record with the majority",
	"a follower needs an entry that is compacted",
	"a snapshot from beyond a merge is given up",
	"a snapshot overtakes a split's new half",
	"one prepare is acknowledged as two entries",
}

// reportMarks fails for the rare paths that no seed has reached.
func reportMarks(t *testing.T) {
	for _, name := range marks(t) {
		if hits := probe.Hits(name); hits == 0 && !slices.Contains(seldomReached, name) {
			t.Errorf("no seed has reached %q; add a fault that does", name)
		} else {
			t.Logf("%9d %s", hits, name)
		}
	}
}

func TestEachMarkNamesOnePath(t *testing.T) {
	names := marks(t)
	for _, name := range seldomReached {
		if !slices.Contains(names, name) {
			t.Errorf("no path is marked %q any more", name)
		}
	}
	for i := 1; i < len(names); i++ {
		if names[i] == names[i-1] {
			t.Errorf("two paths are marked %q, so one could hide that the other is never reached", names[i])
		}
	}
}
