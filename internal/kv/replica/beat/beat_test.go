package beat

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/base/workerpool"
	"regionfast/internal/check/faketime"
)

const period = 4 * time.Millisecond

// node is a beat with made-up shards, disk and network, on synctest's clock.
type node struct {
	host.Machine
	start time.Time
	beat  *Beat
	pool  *workerpool.Pool
	jobs  []*workerpool.Job

	period, syncTime atomic.Int64

	mu     sync.Mutex
	events []string
}

func (n *node) Now() time.Duration    { return time.Since(n.start) + time.Second }
func (n *node) Period() time.Duration { return time.Duration(n.period.Load()) }
func (n *node) EndBeat()              { n.note("frames") }
func (n *node) Hurry()                {}

func (n *node) Soon() {
	time.AfterFunc(time.Duration(n.syncTime.Load()), func() {
		n.note("sync")
		n.jobs[0].WakeOnBeat()
		n.beat.Synced()
	})
}

func (n *node) note(event string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.events = append(n.events, event)
}

// after waits, and returns what has happened since the last call.
func (n *node) after(wait time.Duration) []string {
	time.Sleep(wait)
	synctest.Wait()
	n.mu.Lock()
	defer n.mu.Unlock()
	events := n.events
	n.events = nil
	return events
}

// startNode returns just after a beat.
func startNode(t *testing.T, turns ...func(*node)) *node {
	n := &node{start: time.Now()}
	n.period.Store(int64(period))
	n.syncTime.Store(int64(period / 8))
	n.pool = workerpool.New(n, 1)
	n.beat = New(n, n.pool, n)
	var started atomic.Bool
	for _, turn := range turns {
		n.jobs = append(n.jobs, n.pool.Add(func() time.Duration {
			if started.Load() {
				turn(n)
			}
			return n.Now() + time.Hour
		}))
	}
	n.pool.Start(t.Context(), func() {})
	synctest.Wait()
	go n.beat.Run(t.Context(), n)
	n.after(0)
	started.Store(true)
	return n
}

func expect(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("saw %q, want %q", got, want)
	}
}

// follower appends in one turn, and acknowledges in the next.
func follower() func(*node) {
	appended := false
	return func(n *node) {
		appended = !appended
		if appended {
			n.note("append")
			n.beat.Sync()
		} else {
			n.note("acknowledge")
		}
	}
}

func TestOneBeatAppendsSyncsAndAcknowledges(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		n := startNode(t, follower())
		for range 10 {
			n.jobs[0].WakeOnBeat()
		}
		expect(t, n.after(period/2))
		expect(t, n.after(period), "append", "sync", "acknowledge", "frames")
	})
}

func TestAHurriedBeatComesAtOnce(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		n := startNode(t, follower())
		n.jobs[0].WakeOnBeat()
		n.beat.Hurry()
		expect(t, n.after(period/4), "append", "sync", "acknowledge", "frames")
	})
}

func TestASlowDiskDoesNotStopTheFrames(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		n := startNode(t, follower())
		n.syncTime.Store(int64(time.Minute))
		n.jobs[0].WakeOnBeat()
		expect(t, slices.Compact(n.after(2*period+period/2)), "append", "frames")
	})
}

func TestAShardThatIsStuckInTheBeatHoldsUpNoOther(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		n := startNode(t, follower(), func(*node) { <-t.Context().Done() })
		n.jobs[1].WakeOnBeat()
		expect(t, n.after(2*period))
		n.jobs[0].WakeOnBeat()
		expect(t, n.after(host.BeatOverdue+period), "append", "sync", "acknowledge")
	})
}

func TestNoWakeIsLostWhileTheBeatStartsAndStops(t *testing.T) {
	for seed := range uint64(50) {
		faketime.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			var askedAt [4]atomic.Int64 // or zero
			var turns []func(*node)
			for i := range askedAt {
				takes := time.Duration(random.IntN(1500)) * time.Microsecond
				turns = append(turns, func(*node) {
					askedAt[i].Store(0)
					time.Sleep(takes)
				})
			}
			n := startNode(t, turns...)
			for range 500 {
				i := random.IntN(len(turns))
				askedAt[i].CompareAndSwap(0, int64(n.Now()))
				if random.IntN(4) == 0 {
					n.jobs[i].Wake()
				} else {
					n.jobs[i].WakeOnBeat()
				}
				if random.IntN(30) == 0 {
					n.period.Store(random.Int64N(3) * int64(period))
				}
				time.Sleep(time.Duration(random.ExpFloat64() * float64(period)))
				for i := range askedAt {
					at := time.Duration(askedAt[i].Load())
					if at != 0 && n.Now()-at > host.BeatOverdue+2*period {
						t.Fatalf("seed %d: job %d has waited for %v", seed, i, n.Now()-at)
					}
				}
			}
			time.Sleep(time.Second)
		})
	}
}

func TestOneCoreGetsASecondWorkerOnlyForALongTurn(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		n := startNode(t, func(n *node) { n.note("read") }, func(*node) { <-t.Context().Done() })
		n.jobs[1].WakeOnBeat()
		expect(t, n.after(period+period/4))
		n.jobs[0].Wake()
		time.Sleep(period)
		n.jobs[0].Wake()
		expect(t, n.after(period))
		n.jobs[0].Wake()
		expect(t, n.after(0), "read")
	})
}
