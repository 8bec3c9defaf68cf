package mvcc

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
)

// BenchmarkUpkeepOnAFullNode writes at a steady rate on a node that has no CPU to spare, with arenas that fill twice
// a second. One operation is a second: use -benchtime 90x. It reports the runs that a read must ask, and the cores that
// flushes and merges take in the median second and in the busiest.
func BenchmarkUpkeepOnAFullNode(b *testing.B) {
	const batchesPerSecond, rowsPerBatch, cores = 20, 3000, 0.5
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	scheduler := priority.NewScheduler(host.Machine{}, cores)
	s, err := Open(Options{Dir: b.TempDir(), Memory: 64 << 20, Scheduler: scheduler})
	must(b, err)
	defer s.Close()
	rng := rand.New(rand.NewPCG(1, 1))
	batch := s.NewBatch()
	began := time.Now()
	tick := time.NewTicker(time.Second / batchesPerSecond)
	defer tick.Stop()
	var upkeep, runs []float64
	for b.Loop() {
		before := otherThreadsTime()
		for range batchesPerSecond {
			<-tick.C
			scheduler.Observe(priority.Load{Serving: true, Used: time.Since(began)})
			for range rowsPerBatch {
				key := binary.BigEndian.AppendUint64([]byte{1}, rng.Uint64())
				batch.Put(base.Key(key), base.Version{Time: 1}, key)
			}
			must(b, batch.Commit())
		}
		upkeep = append(upkeep, (otherThreadsTime() - before).Seconds())
		runs = append(runs, float64(len(s.view.Load().files.spaces)))
	}
	b.Logf("runs %.0f\ncores %.2f", runs, upkeep)
	for name, samples := range map[string][]float64{"cores": upkeep, "runs": runs} {
		slices.Sort(samples)
		b.ReportMetric(samples[len(samples)/2], "median-"+name)
		b.ReportMetric(samples[len(samples)-1], "most-"+name)
	}
}

func otherThreadsTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t)
	return time.Duration(t.Nano()) - threadTime()
}
