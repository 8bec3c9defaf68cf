package priority

// A demoted thread keeps its processor while it waits for a core, so Go then needs more processors than there are
// cores. At any other time those do harm on a full node. The kernel takes the core from a thread in the middle of its
// work, and the goroutines, timers and locks of that thread wait with it: see journal/loss-under-load.md.

import (
	"runtime"
	"sync"
)

// SpareProcessors is how many processors Go may have beyond the cores: one for a flush, and one for a compaction.
const SpareProcessors = 2

var processors struct {
	sync.Mutex
	wanted    int // zero leaves GOMAXPROCS alone
	borrowers int
}

// WantProcessors sets GOMAXPROCS, as far as there are cores. Zero leaves it alone from then on.
func WantProcessors(wanted int) { changeProcessors(func() { processors.wanted = wanted }) }

// BorrowProcessor allows the spare processors until ReturnProcessor. Both may stop the world for a moment.
func BorrowProcessor() { changeProcessors(func() { processors.borrowers++ }) }

// ReturnProcessor undoes BorrowProcessor soon. The caller may be demoted, so the world must not wait for it.
func ReturnProcessor() { go changeProcessors(func() { processors.borrowers-- }) }

func changeProcessors(change func()) {
	processors.Lock()
	defer processors.Unlock()
	change()
	most := cores
	if processors.borrowers > 0 {
		most += SpareProcessors
	}
	runtime.GOMAXPROCS(min(processors.wanted, most))
}
