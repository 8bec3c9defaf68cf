package proc

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// Activity is what a process has asked of the kernel so far.
type Activity struct {
	Reads, Writes int64 // system calls, on files and sockets; the kernel counts no other kind
	Sleeps        int64 // times that a thread gave up its core, and so had to be woken
	Preemptions   int64 // times that a thread had its core taken
}

// threadSwitches remembers the latest counts of each thread, because the kernel forgets a thread that has ended.
type threadSwitches struct {
	mu   sync.Mutex
	byID map[int]switches
}

type switches struct{ sleeps, preemptions int64 }

// Activity measures the running process. A thread that has ended counts with what the last call saw of it, so that no
// count falls.
func (p *Process) Activity() (Activity, error) {
	process, err := procfs.NewProc(p.PID())
	if err != nil {
		return Activity{}, err
	}
	io, err := process.IO()
	if err != nil {
		return Activity{}, err
	}
	threads, err := procfs.AllThreads(p.PID())
	if err != nil {
		return Activity{}, err
	}
	a := Activity{Reads: int64(io.SyscR), Writes: int64(io.SyscW)}
	seen := &p.threads
	seen.mu.Lock()
	defer seen.mu.Unlock()
	if seen.byID == nil {
		seen.byID = map[int]switches{}
	}
	for _, thread := range threads {
		if status, err := thread.NewStatus(); err == nil { // or else it has just ended
			seen.byID[thread.PID] = switches{int64(status.VoluntaryCtxtSwitches), int64(status.NonVoluntaryCtxtSwitches)}
		}
	}
	for _, s := range seen.byID {
		a.Sleeps += s.sleeps
		a.Preemptions += s.preemptions
	}
	return a, nil
}

// Idle returns for how long the cores have had nothing to run, in all, since the machine started.
func (c Cores) Idle() (time.Duration, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := fs.Stat()
	if err != nil {
		return 0, err
	}
	var seconds float64
	for _, core := range c {
		seconds += stat.CPU[int64(core)].Idle + stat.CPU[int64(core)].Iowait
	}
	return time.Duration(seconds * float64(time.Second)), nil
}
