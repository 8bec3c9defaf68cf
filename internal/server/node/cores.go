package node

import (
	"math"
	"os"
	"sync"
	"time"

	"regionfast/internal/base/priority"
)

// cpuAllowance is the CPU that the system lets the process use. An operator may change it while the node runs.
type cpuAllowance struct {
	affinity int     // how many cores it may run on
	quota    float64 // how many cores' worth of time it may use, which may be infinite
}

func ownCPUAllowance() cpuAllowance {
	return cpuAllowance{affinity: affinity(), quota: groupQuota(os.DirFS("/"))}
}

// cores counts as Go does at the start of a program. Go stops counting once the program has set GOMAXPROCS.
func (a cpuAllowance) cores() int { return int(min(float64(a.affinity), max(math.Ceil(a.quota), 2))) }

var perCore struct {
	sync.Mutex
	counted, sum time.Duration // cpuTime at the last call, and the answer then
}

// cpuTimePerCore is cpuTime, with each stretch divided by the cores that the process had then.
func cpuTimePerCore() time.Duration {
	perCore.Lock()
	defer perCore.Unlock()
	used := cpuTime()
	perCore.sum += (used - perCore.counted) / time.Duration(priority.Cores())
	perCore.counted = used
	return perCore.sum
}
