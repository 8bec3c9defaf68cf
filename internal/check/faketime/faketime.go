// Package faketime runs a test on the clock of testing/synctest, in a way that the race detector survives.
package faketime

import (
	"testing"
	"testing/synctest"
)

// Test is [synctest.Test].
func Test(t *testing.T, f func(*testing.T)) {
	t.Helper()
	release := confine()
	defer release()
	synctest.Test(t, f)
}
