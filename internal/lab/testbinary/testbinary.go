// Package testbinary builds the program for tests that run it as real processes.
package testbinary

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"regionfast/internal/check/slowtest"
)

var (
	mu     sync.Mutex
	latest = map[string]string{} // by the flags of a build, the last path that Build returned for them
)

// Build builds regionfast with any extra flags for `go build`, and returns its path. With -short it skips the test.
// Tests that run at once share one file, which they must not write. If each linked its own, dozens of linkers would
// starve the first clusters as they start.
func Build(t testing.TB, flags ...string) string {
	slowtest.Skip(t)
	binary := filepath.Join(t.TempDir(), "regionfast")
	key := strings.Join(flags, " ")
	mu.Lock()
	defer mu.Unlock()
	earlier := latest[key]
	latest[key] = binary
	if os.Link(earlier, binary) == nil { // it fails if there was none, or if its test has ended
		return binary
	}
	args := append([]string{"build", "-o", binary}, flags...)
	if out, err := exec.Command("go", append(args, "regionfast/cmd/regionfast")...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}
