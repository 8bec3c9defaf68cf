// Package testbinary builds the program for tests that run it as real processes.
package testbinary

import (
	"os/exec"
	"path/filepath"
	"testing"

	"regionfast/internal/check/slowtest"
)

// Build builds regionfast with any extra flags for `go build`, and returns its path. With -short it skips the test.
func Build(t testing.TB, flags ...string) string {
	slowtest.Skip(t)
	binary := filepath.Join(t.TempDir(), "regionfast")
	args := append([]string{"build", "-o", binary}, flags...)
	if out, err := exec.Command("go", append(args, "regionfast/cmd/regionfast")...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}
