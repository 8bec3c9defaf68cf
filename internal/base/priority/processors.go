package priority

// Go gets more processors than there are cores only beside long statements. At any other time those do harm on a full
// node. The kernel takes the core from a thread in the middle of its work, and the goroutines, timers and locks of that
// thread wait with it: see journal/loss-under-load.md and journal/tail.md.

import (
	"runtime"
	"sync"
)

// SpareProcessors is how many processors Go may have beyond the cores.
const SpareProcessors = 2

var processors struct {
	sync.Mutex
	wanted    int // zero leaves GOMAXPROCS alone
	borrowers int
	tasks     int // see AddTasks
	mostTasks int // since wanted was last set
}

// WantProcessors sets GOMAXPROCS, as far as there are cores. Zero leaves it alone from then on.
func WantProcessors(wanted int) {
	changeProcessors(func() {
		processors.wanted = wanted
		processors.mostTasks = processors.tasks
	})
}

// AddTasks gives so many busy tasks a processor each at once, or with a negative number says that they have ended.
// Otherwise short work would queue behind them until the load had been measured. The processors stay until the next
// WantProcessors, since each change stops the world.
func AddTasks(tasks int) {
	changeProcessors(func() {
		processors.tasks += tasks
		processors.mostTasks = max(processors.mostTasks, processors.tasks)
	})
}

// BorrowProcessor allows the spare processors until ReturnProcessor. Both may stop the world for a moment.
func BorrowProcessor() { changeProcessors(func() { processors.borrowers++ }) }

// ReturnProcessor undoes BorrowProcessor.
func ReturnProcessor() { changeProcessors(func() { processors.borrowers-- }) }

func changeProcessors(change func()) {
	processors.Lock()
	defer processors.Unlock()
	change()
	most := Cores()
	if processors.borrowers > 0 {
		most += SpareProcessors
	}
	if processors.wanted > 0 {
		runtime.GOMAXPROCS(min(processors.wanted+processors.mostTasks, most))
	}
}
