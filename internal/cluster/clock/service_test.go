package clock

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
)

// onMachine starts a one-node cluster on the real clock and real goroutines.
func onMachine(t testing.TB) *Service {
	s := New(Config{
		Self: base.Process{Node: 1, Incarnation: 1}, Host: host.Machine{}, Monotonic: Monotonic, Founder: true,
		Members: func() []Node { return []Node{{ID: 1, Live: true}} },
		Save:    func(Record) error { return nil },
	})
	s.Start(t.Context())
	for !s.Status().Ready {
		time.Sleep(time.Millisecond)
	}
	return s
}

func TestNowKeepsItsPromiseAcrossGoroutines(t *testing.T) {
	s := onMachine(t)
	var past atomic.Int64
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for i := range 20000 {
				if i%100 == 0 {
					s.pollNow.Notify()
				}
				before := base.Timestamp(past.Load())
				now, ok := s.Now()
				if ok && (now.Earliest < before || now.Latest < now.Earliest) {
					t.Errorf("read %v after an Earliest of %d", now, before)
					return
				}
				raise(&past, now.Earliest)
			}
		})
	}
	readers.Wait()
	if past.Load() == 0 {
		t.Error("there was never any time")
	}
}

func TestWallOffsetFollowsItsFile(t *testing.T) {
	w, now := wallOffset{path: filepath.Join(t.TempDir(), "offset")}, time.Now()
	want := func(offset time.Duration) {
		t.Helper()
		if now = now.Add(100 * ms); w.at(now) != offset {
			t.Errorf("the offset is %v, not %v", w.at(now), offset)
		}
	}
	want(0)
	for _, step := range []struct {
		text   string
		offset time.Duration
	}{{"300ms\n", 300 * ms}, {"", 300 * ms}, {"-2h", -2 * time.Hour}} {
		if err := os.WriteFile(w.path, []byte(step.text), 0o600); err != nil {
			t.Fatal(err)
		}
		want(step.offset)
	}
	if err := os.Remove(w.path); err != nil {
		t.Fatal(err)
	}
	want(0)
}

func FuzzReceive(f *testing.F) {
	reply := &message{isReply: true, speaking: 0xff, invited: 0xff, servers: serverTable{epoch: clockEpoch{round: 9}}}
	f.Add(codec.Append([]byte{byte(messageTag)}, reply))
	f.Add(codec.Append([]byte{byte(answerTag)}, &timeAnswer{hasTime: true, latest: base.MaxTimestamp}))
	f.Add([]byte{0x80})
	f.Fuzz(func(t *testing.T, data []byte) {
		c := newCluster(t, 1)
		c.Run(5 * ms)
		c.nodes[0].Receive(base.Process{Node: 2}, data)
	})
}

func BenchmarkMonotonic(b *testing.B) {
	for b.Loop() {
		Monotonic()
	}
}

func BenchmarkNow(b *testing.B) {
	s := onMachine(b)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			s.Now()
		}
	})
}
