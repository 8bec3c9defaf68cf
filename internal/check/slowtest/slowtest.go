// Package slowtest decides which tests `go test -short` leaves out, so that the rest pass in five minutes on four cores.
//
// A test that takes over 3 s calls Skip. So do the helpers that start nodes, since a node needs 2 s to start. A few of
// the tests that use those helpers call Keep first, so that each part of a real node is still tried.
package slowtest

import (
	"strings"
	"sync"
	"testing"
)

// kept has the names of the tests that have called Keep.
var kept sync.Map

// Skip skips a test under -short, unless the test has called Keep.
func Skip(t testing.TB) {
	t.Helper()
	if _, ok := kept.Load(topLevel(t)); testing.Short() && !ok {
		t.Skip("-short leaves out the slow tests")
	}
}

// Keep has a test and its subtests run under -short, though a helper of theirs calls Skip.
func Keep(t testing.TB) { kept.Store(topLevel(t), true) }

func topLevel(t testing.TB) string {
	name, _, _ := strings.Cut(t.Name(), "/")
	return name
}
