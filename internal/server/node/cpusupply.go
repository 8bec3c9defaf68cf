package node

import (
	"sync"
	"time"
)

// cpuSupply is core.Config.CPUSupply for this process. What the process could have had is what it used and what its
// cores spent idle or on work of low priority, so time that went to other programs, or that a hypervisor stole, does not count.
type cpuSupply struct {
	cores func() float64 // that it may use; a container's limit may be below those that it runs on

	mu          sync.Mutex
	at          time.Time
	used, spare time.Duration // the readings at that time
	runsOn      int           // so many cores
	offered     time.Duration
}

func (s *cpuSupply) read() (used, offered time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	used = cpuTime()
	use := readCoreUse()
	spare := use.idle + use.niced
	if !s.at.IsZero() {
		most := time.Duration(float64(now.Sub(s.at)) * s.cores())
		if use.cores > 0 && use.cores == s.runsOn && spare >= s.spare {
			most = min(most, used-s.used+spare-s.spare)
		}
		s.offered += most
	}
	s.at = now
	s.used = used
	s.spare = spare
	s.runsOn = use.cores
	return used, s.offered
}

// coreUse is how the cores that this process may run on have spent their time. It has no cores if the system does not
// say.
type coreUse struct {
	at    time.Time
	cores int
	// They have been idle, have run threads of low priority, and have waited for a hypervisor.
	idle, niced, stolen time.Duration
}

// coreShares are parts of all the cores' time, from 0 to 1.
type coreShares struct{ idle, niced, stolen float64 }

// since returns the shares between two readings, or zeros if those cannot be compared.
func (u coreUse) since(before coreUse) coreShares {
	if u.cores == 0 || u.cores != before.cores {
		return coreShares{}
	}
	whole := float64(u.at.Sub(before.at)) * float64(u.cores)
	return coreShares{
		idle:   float64(u.idle-before.idle) / whole,
		niced:  float64(u.niced-before.niced) / whole,
		stolen: float64(u.stolen-before.stolen) / whole,
	}
}
