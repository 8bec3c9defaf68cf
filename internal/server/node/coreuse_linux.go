package node

import (
	"bytes"
	"io"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A busy node asks for its cores' times over ten times a second. To parse all of /proc/stat for that, as a library does,
// took a hundredth of a core, and thousands of allocations.

// machineTimes is /proc/stat, and room for the lines of the 1,024 cores that a unix.CPUSet can name.
var machineTimes struct {
	sync.Mutex
	file *os.File // nil until it could be opened
	text [128 << 10]byte
}

func readCoreUse() coreUse {
	unknown := coreUse{at: time.Now()}
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(os.Getpid(), &allowed) != nil {
		return unknown
	}
	m := &machineTimes
	m.Lock()
	defer m.Unlock()
	if m.file == nil {
		file, err := os.Open("/proc/stat")
		if err != nil {
			return unknown
		}
		m.file = file
	}
	n, err := m.file.ReadAt(m.text[:], 0)
	if err != nil && err != io.EOF {
		return unknown
	}
	use := sumCoreTimes(m.text[:n], &allowed)
	use.at = time.Now()
	return use
}

// sumCoreTimes adds up the lines of some cores. Each is like "cpu7 user nice system idle iowait irq softirq steal ...".
func sumCoreTimes(stat []byte, cores *unix.CPUSet) coreUse {
	const tick = 10 * time.Millisecond
	const core, nice, idle, iowait, steal = 0, 2, 4, 5, 8
	use := coreUse{cores: cores.Count()}
	for line := range bytes.Lines(stat) {
		rest, isOfCores := bytes.CutPrefix(line, []byte("cpu"))
		if !isOfCores || bytes.HasPrefix(rest, []byte(" ")) { // that is the total of all
			continue
		}
		var fields [steal + 1]int64
		i := 0
		for field := range bytes.FieldsSeq(rest) {
			if i == len(fields) || i > core && !cores.IsSet(int(fields[core])) {
				break
			}
			fields[i], _ = strconv.ParseInt(string(field), 10, 64) // the kernel writes only numbers
			i++
		}
		use.idle += time.Duration(fields[idle]+fields[iowait]) * tick
		use.niced += time.Duration(fields[nice]) * tick
		use.stolen += time.Duration(fields[steal]) * tick
	}
	return use
}
