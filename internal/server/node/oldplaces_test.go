package node

import (
	"path/filepath"
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/server/backup"
)

// Each place was written by the build that it is named for. It has a full and an incremental backup, and an archive if
// that build could keep one.
func TestThePlacesOfEarlierBuildsAreRestored(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	for build, archived := range map[string]bool{
		"eb4638d": false, "a1363c0": true, "85308f66": true, "5e2a1ea6": true, "cb830dda": true,
	} {
		a := openArchive(t, filepath.Join("testdata", "places", build))
		chain, want := chainOf(t, a, 0), "full incremental"
		if archived {
			chain, want = awaitChain(t, a, backup.Moment{}), want+" archived"
		}
		n := newTestNode(t, "east").start().awaitReady()
		_, err := chain.Restore(t.Context(), n.backups(), backup.Options{})
		ok(t, err)
		n.expect("SELECT string_agg(name, ' ' ORDER BY id) FROM pay", want)
		n.expect("SELECT id FROM pay WHERE name = 'incremental'", "2")
		n.stop()
	}
}
