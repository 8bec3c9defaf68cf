package node

import (
	"time"

	"github.com/prometheus/procfs"

	"regionfast/internal/base/priority"
)

// cpuSupply is core.Config.CPUSupply for this process. What the process could have had is what it used and what its
// cores spent idle, so time that went to other programs, or that a hypervisor stole, does not count.
type cpuSupply struct {
	at         time.Time
	used, idle time.Duration // the readings at that time
	offered    time.Duration
}

func (s *cpuSupply) read() (used, offered time.Duration) {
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
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, false
	}
	machine, err := fs.Stat()
	if err != nil {
		return 0, false
	}
	self, err := fs.Self()
	if err != nil {
		return 0, false
	}
	status, err := self.NewStatus()
	if err != nil {
		return 0, false
	}
	for _, core := range status.CpusAllowedList {
		times := machine.CPU[int64(core)]
		idle += time.Duration((times.Idle + times.Iowait) * float64(time.Second))
	}
	return idle, idle > 0
}
