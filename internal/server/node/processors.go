package node

import (
	"context"
	"math"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"regionfast/internal/base/priority"
)

const (
	fewestProcessors = 4
	fitEvery         = 100 * time.Millisecond
	shrinkAfter      = 10 * time.Second
)

// fitProcessors keeps GOMAXPROCS a little above what the node uses, until ctx ends. Go's scheduler searches every
// idle processor for work at each wake-up, and its collector takes all of them at once, which costs a node that
// needs four cores of thirty-two a tenth of its CPU, and stalls whatever shares the machine.
func fitProcessors(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	current := fewestProcessors
	priority.WantProcessors(current)
	peak := 0
	at := time.Now()
	used := cpuTime()
	since := time.Now()
	for sleep(ctx, fitEvery) {
		now := time.Now()
		total := cpuTime()
		wanted := wantedProcessors(float64(total-used)/float64(now.Sub(at)), priority.Cores()+priority.SpareProcessors)
		at = now
		used = total
		peak = max(peak, wanted)
		// Each change stops the world for a moment, so it rises at once and falls seldom.
		if wanted > current || now.Sub(since) > shrinkAfter {
			current = peak
			peak = 0
			since = now
			priority.WantProcessors(current)
		}
	}
}

func wantedProcessors(coresInUse float64, most int) int {
	return min(max(int(math.Ceil(coresInUse*1.4))+1, fewestProcessors), most)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for another first argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// processCPU is the health.CPU of this process.
type processCPU struct{ supply *cpuSupply }

func (p processCPU) Offered() time.Duration {
	_, offered := p.supply.read()
	return offered
}

func (processCPU) Used() time.Duration { return cpuTime() }

// CanGet spins for several periods of a container's CPU quota. It asks for no more than the process could ever use.
func (processCPU) CanGet(cpu time.Duration) bool {
	const trial = 500 * time.Millisecond
	processors := min(runtime.GOMAXPROCS(0), priority.Cores())
	cores := min(cpu.Seconds(), 0.8*float64(processors))
	start := time.Now()
	before := cpuTime()
	var spinners sync.WaitGroup
	for range min(int(math.Ceil(cores*1.25)), processors) {
		spinners.Go(func() {
			for time.Since(start) < trial {
				runtime.Gosched() // the node's real work goes first
			}
		})
	}
	spinners.Wait()
	return (cpuTime() - before).Seconds() >= cores*time.Since(start).Seconds()
}
