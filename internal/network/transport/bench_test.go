package transport

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/network/certs"
)

func cpuTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkSteadyLoad sends 200-byte messages at a steady rate from one node to a few peers. The sender spins to keep
// time, so one core is taken off the CPU figure. Run it with -benchtime 1x.
func BenchmarkSteadyLoad(b *testing.B) {
	const peers, runFor = 8, time.Second
	for _, rate := range []int{2000, 10_000, 40_000, 200_000} {
		for _, gap := range []time.Duration{0, 200 * time.Microsecond, 500 * time.Microsecond, 1000 * time.Microsecond, 2000 * time.Microsecond} {
			b.Run(fmt.Sprintf("rate=%d/gap=%v", rate, gap), func(b *testing.B) {
				var (
					mu     sync.Mutex
					delays []time.Duration
				)
				receive := func(_ base.Process, _ host.Port, m []byte) {
					delay := time.Since(epoch) - time.Duration(binary.BigEndian.Uint64(m))
					mu.Lock()
					delays = append(delays, delay)
					mu.Unlock()
				}
				from := startNode(b, 1, options{configure: func(n *Network) { n.SetTick(gap) }})
				for i := range peers {
					from.members.Merge(startNode(b, base.NodeID(i+2), options{receive: receive}).member)
				}
				message, sent, cpu, start := make([]byte, 200), 0, cpuTime(), time.Since(epoch)
				for due := start; due < start+runFor; due += time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate)) {
					for time.Since(epoch) < due {
					}
					binary.BigEndian.PutUint64(message, uint64(time.Since(epoch)))
					from.Send(base.NodeID(2+rand.IntN(peers)), host.Live, 0, message)
					sent++
				}
				cpu = cpuTime() - cpu - (time.Since(epoch) - start)
				eventually(b, "all messages", func() bool { mu.Lock(); defer mu.Unlock(); return len(delays) == sent })
				slices.Sort(delays)
				b.ReportMetric(float64(cpu.Microseconds())/float64(sent), "cpu-µs/message")
				b.ReportMetric(float64(sent)/float64(from.Traffic(host.Live).SentFrames), "messages/frame")
				b.ReportMetric(float64(delays[sent/2].Microseconds()), "p50-µs")
				b.ReportMetric(float64(delays[sent*99/100].Microseconds()), "p99-µs")
			})
		}
	}
}

// BenchmarkFlood sends as fast as one connection will take, from many goroutines.
func BenchmarkFlood(b *testing.B) {
	for _, name := range []string{"plain", "tls"} {
		b.Run(name, func(b *testing.B) {
			var keyring *certs.Keyring
			if name == "tls" {
				keyring = newAuthority(b).node()
			}
			var received atomic.Int64
			from := startNode(b, 1, options{keyring: keyring})
			from.members.Merge(startNode(b, 2, options{keyring: keyring, receive: func(base.Process, host.Port, []byte) { received.Add(1) }}).member)
			b.ReportAllocs()
			b.RunParallel(func(pb *testing.PB) {
				for i, message := 0, make([]byte, 200); pb.Next(); i++ {
					for i%256 == 0 && from.Queued(2, host.Live) > 4<<20 {
						time.Sleep(time.Millisecond)
					}
					from.Send(2, host.Live, 0, message)
				}
			})
			eventually(b, "all messages", func() bool { return received.Load() == int64(b.N) })
		})
	}
}
