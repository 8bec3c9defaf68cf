// Package probe marks rare paths, so that a long run of the simulator can show that it has reached them. The idea is
// FoundationDB's CODE_PROBE. Unlike a planted bug, which matches a piece of source text, a mark moves with its code.
//
//	probe.Hit("a follower's tail is replaced")
//
// The simulator finds the marks by reading the source, so the name must be a literal.
package probe

import (
	"sync"
	"sync/atomic"
)

var (
	counting bool
	counts   sync.Map // from a mark's name to an *atomic.Int64
)

// Hit marks a path. In a server it costs the test of one flag.
func Hit(name string) {
	if counting {
		count(name)
	}
}

// HitIf marks a case that has no branch of its own.
func HitIf(reached bool, name string) {
	if counting && reached {
		count(name)
	}
}

func count(name string) {
	counter, ok := counts.Load(name)
	if !ok {
		counter, _ = counts.LoadOrStore(name, new(atomic.Int64))
	}
	counter.(*atomic.Int64).Add(1)
}

// StartCounting must be called before any goroutine can reach a mark.
func StartCounting() { counting = true }

// Hits returns how often the process has reached a mark.
func Hits(name string) int64 {
	if counter, ok := counts.Load(name); ok {
		return counter.(*atomic.Int64).Load()
	}
	return 0
}
