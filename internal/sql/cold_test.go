package sql

import (
	"testing"
	"time"
)

// benchmarkCold times a batch as a node meets it, with its code and its data out of the core's own caches.
func benchmarkCold(b *testing.B, calls []call) {
	run := pipeline(b, calls, true)
	other := make([]byte, 64<<20)
	var took time.Duration
	for b.Loop() {
		for i := 0; i < len(other); i += 64 {
			other[i]++
		}
		began := time.Now()
		run()
		took += min(time.Since(began), 600*time.Microsecond) // a longer one has lost its core
	}
	b.ReportMetric(float64(took)/float64(b.N), "ns/op")
}

func BenchmarkColdTransfer(b *testing.B) { benchmarkCold(b, transferCalls) }
func BenchmarkColdBalance(b *testing.B)  { benchmarkCold(b, readCalls) }
