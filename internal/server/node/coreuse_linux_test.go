package node

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func TestOnlyTheAllowedCoresTimesAreAddedUp(t *testing.T) {
	const stat = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 1 2 3 4 5 6 7 8 0 0\ncpu1 9 9 9 9 9 9 9 9 9 9\n" +
		"cpu12 10 20 30 40 50 60 70 80 0 0\nintr 1 2 3 4 5 6 7 8 9\n"
	var cores unix.CPUSet
	cores.Set(0)
	cores.Set(12)
	const tick = 10 * time.Millisecond
	want := coreUse{cores: 2, idle: 99 * tick, niced: 22 * tick, stolen: 88 * tick}
	if got := sumCoreTimes([]byte(stat), &cores); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestTheCoresTimesAreThoseThatALibraryReads(t *testing.T) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		t.Skip(err)
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	before := readCoreUse()
	machine, err := fs.Stat()
	if err != nil {
		t.Fatal(err)
	}
	after := readCoreUse()
	var seconds float64
	for core, times := range machine.CPU {
		if allowed.IsSet(int(core)) {
			seconds += times.Idle + times.Iowait + times.Nice + times.Steal
		}
	}
	between := time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
	sum := func(u coreUse) time.Duration { return u.idle + u.niced + u.stolen }
	slack := time.Duration(allowed.Count()) * 10 * time.Millisecond // idle time and iowait are rounded apart
	if between < sum(before)-slack || between > sum(after)+slack || after.cores != allowed.Count() {
		t.Errorf("%v is not between %+v and %+v", between, before, after)
	}
	if allocations := testing.AllocsPerRun(10, func() { readCoreUse() }); allocations > 0 {
		t.Errorf("a reading takes %v allocations", allocations)
	}
}
