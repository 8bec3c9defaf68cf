package session

import (
	"slices"
	"testing"
	"time"
)

// benchmarkCold times a batch as a node meets it, with its code and its data out of the processor's caches.
func benchmarkCold(b *testing.B, calls []call) {
	run := pipeline(b, calls, true)
	other := make([]byte, 64<<20)
	var took []time.Duration
	for b.Loop() {
		for i := 0; i < len(other); i += 64 {
			other[i]++
		}
		began := time.Now()
		run()
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)/2]), "ns/op") // the median, since some have lost their core
}

func BenchmarkColdTransfer(b *testing.B) { benchmarkCold(b, transferCalls) }
func BenchmarkColdBalance(b *testing.B)  { benchmarkCold(b, readCalls) }
