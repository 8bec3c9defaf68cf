package node

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"regionfast/internal/base/priority"
)

// cpuSupply is core.Config.CPUSupply for this process. What the process could have had is what it used and what its
// cores spent idle, so time that went to other programs, or that a hypervisor stole, does not count.
type cpuSupply struct {
	mu         sync.Mutex
	at         time.Time
	used, idle time.Duration // the readings at that time
	offered    time.Duration
}

func (s *cpuSupply) read() (used, offered time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	used = cpuTime()
	idle, known := idleTime()
	if !s.at.IsZero() {
		most := now.Sub(s.at) * time.Duration(priority.Cores()) // a container's limit may be below its cores
		if known && idle >= s.idle {
			most = min(most, used-s.used+idle-s.idle)
		}
		s.offered += most
	}
	s.at = now
	s.used = used
	s.idle = idle
	return used, s.offered
}

// idleTime returns for how long the cores that this process may run on have been idle, if the system says.
func idleTime() (idle time.Duration, known bool) {
	idle, _, _ = coreTimes()
	return idle, idle > 0
}

// coreTimes returns for how long those cores have been idle, for how long they have run threads of low priority, and
// how many they are. All are zero if the system does not say.
func coreTimes() (idle, niced time.Duration, cores int) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0, 0
	}
	machine, err := fs.Stat()
	if err != nil {
		return 0, 0, 0
	}
	self, err := fs.Self()
	if err != nil {
		return 0, 0, 0
	}
	status, err := self.NewStatus()
	if err != nil {
		return 0, 0, 0
	}
	for _, core := range status.CpusAllowedList {
		times := machine.CPU[int64(core)]
		idle += time.Duration((times.Idle + times.Iowait) * float64(time.Second))
		niced += time.Duration(times.Nice * float64(time.Second))
	}
	return idle, niced, len(status.CpusAllowedList)
}
