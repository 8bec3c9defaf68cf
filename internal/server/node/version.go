package node

import (
	"runtime/debug"
	"sync"
)

// release ends in -dev in every commit but a release's own. CONTRIBUTING.md has the steps.
const release = "0.1.1-dev"

// The latest release in CHANGELOG.md before this commit. This build must be able to serve beside it.
const (
	LastRelease       = "0.1.0"
	LastReleaseCommit = "e1194d8c"
)

// Version names this build by its release and, where the compiler has noted it, its commit: 0.1.0+3f2a9c41d0.
var Version = sync.OnceValue(func() string {
	var commit, changed string
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				commit = "+" + s.Value[:min(len(s.Value), 10)]
			} else if s.Key == "vcs.modified" && s.Value == "true" {
				changed = ".modified"
			}
		}
	}
	return release + commit + changed
})
