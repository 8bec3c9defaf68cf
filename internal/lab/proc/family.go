package proc

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// FamilyUsage measures a server that forks, with its children, living and ended. Its memory is what each process has to
// itself, and the most that any one has of shared memory. That is a lower bound, which costs no walk of page tables.
func (p *Process) FamilyUsage() (sum Usage) {
	parent := strconv.Itoa(p.PID())
	children, _ := os.ReadFile("/proc/" + parent + "/task/" + parent + "/children") // none, if it has ended
	var ownPages, sharedPages int64
	for _, pid := range append([]string{parent}, strings.Fields(string(children))...) {
		stat, err := readStat(pid)
		if err != nil {
			continue // it has just ended
		}
		sum.CPU += time.Duration(stat(utime)+stat(stime)+stat(childrenUtime)+stat(childrenStime)) * tick
		var size, resident, shared int64
		statm, _ := os.ReadFile("/proc/" + pid + "/statm") // all are zero, if it has just ended
		_, _ = fmt.Sscan(string(statm), &size, &resident, &shared)
		ownPages += resident - shared
		sharedPages = max(sharedPages, shared)
	}
	sum.RSS = (ownPages + sharedPages) * int64(os.Getpagesize())
	return sum
}
