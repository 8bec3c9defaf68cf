package ledger

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/wan"
)

// maxWorkers bounds the requests under way: five seconds' worth at 10,000 a second, in some 500 MB.
// Beyond it requests start late, and their waits still count from when they were due.
const maxWorkers = 50_000

// Flow is load that is being sent. A bank has one at a time, or one for each region.
type Flow struct {
	Began time.Duration

	bank   *Bank
	from   []wan.Region    // whose clients it plays
	ctx    context.Context // ends when unanswered requests are given up
	giveUp context.CancelFunc
	stopAt atomic.Int64

	mu    sync.Mutex
	rates []rateChange // in order; the first is from Began
	next  atomic.Int64 // when the next transfer is due
	drawn atomic.Int64 // transfers

	maxWorkers int64
	jobs       chan job // unbuffered: a send succeeds only if a worker is idle
	workers    atomic.Int64
	pending    sync.WaitGroup // the scheduler and every request
	finished   atomic.Int64   // transfers
}

type rateChange struct {
	from time.Duration
	rate float64
}

// rateAt returns the rate at a time, which is in the past if the scheduler has fallen behind.
func (f *Flow) rateAt(t time.Duration) (rate float64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, change := range f.rates {
		if change.from <= t {
			rate = change.rate
		}
	}
	return rate
}

// dueBetween is how many transfers fall due between two times, on average.
func (f *Flow) dueBetween(from, to time.Duration) (due float64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, change := range slices.Backward(f.rates) {
		if start := max(from, change.from); start < to {
			due += change.rate * (to - start).Seconds()
			to = start
		}
	}
	return due
}

type job struct {
	transfer *transfer
	read     bool
}

// Warm opens the connections that a rate will need.
func (b *Bank) Warm(ctx context.Context, rate float64) error {
	// Little's law, from how many seconds a transfer and its read hold connections in the farthest region.
	held := 0.2
	if b.OneByOne || b.System != Regionfast {
		held = 0.35
	}
	if b.Schema == ORM {
		held = 1
	}
	return client.InParallel(ctx, wan.Regions, len(b.From), func(ctx context.Context, i int) error {
		return b.Clients.Warm(ctx, b.From[i], int(rate*held)/len(b.From))
	})
}

// Start begins to send so many transfers a second, as a Poisson process, each with its read.
func (b *Bank) Start(ctx context.Context, rate float64) *Flow {
	b.flowing = b.Now()
	return b.start(ctx, b.From, rate, maxWorkers)
}

// StartApart is Start with a flow for each region. In an overload, one flow's transfers all wait in one line for a
// worker, which would give the regions equal shares whatever the database did.
func (b *Bank) StartApart(ctx context.Context, rate float64) (flows Flows) {
	b.flowing = b.Now()
	for i := range b.From {
		flows = append(flows, b.start(ctx, b.From[i:][:1], rate/float64(len(b.From)), maxWorkers/int64(len(b.From))))
	}
	return flows
}

func (b *Bank) start(ctx context.Context, from []wan.Region, rate float64, workers int64) *Flow {
	f := &Flow{Began: b.Now(), bank: b, from: from, maxWorkers: workers, jobs: make(chan job)}
	f.rates = []rateChange{{f.Began, rate}}
	f.ctx, f.giveUp = context.WithCancel(ctx)
	f.stopAt.Store(1 << 62)
	d := b.newDrawer()
	f.pending.Go(func() { f.schedule(d) })
	return f
}

// schedule starts each transfer and each read when it is due.
func (f *Flow) schedule(d *drawer) {
	b := f.bank
	following := func(due time.Duration) time.Duration {
		due += time.Duration(d.random.ExpFloat64() / f.rateAt(due) * float64(time.Second))
		f.next.Store(int64(due))
		return due
	}
	var unread []*transfer
	for next := following(f.Began); ; {
		stop := time.Duration(f.stopAt.Load())
		if f.ctx.Err() != nil {
			stop = min(stop, b.Now())
		}
		now := b.Now()
		switch {
		case len(unread) > 0 && (unread[0].readDue() <= min(now, next) || next >= stop && unread[0].readDue() <= now):
			f.dispatch(job{unread[0], true})
			unread = unread[1:]
		case next <= now && next < stop:
			t := b.newTransfer()
			d.draw(t, f.from[d.random.IntN(len(f.from))], next)
			f.drawn.Add(1)
			f.dispatch(job{t, false})
			unread = append(unread, t)
			next = following(next)
		case next >= stop && len(unread) == 0:
			return
		default:
			wake := now + 10*time.Millisecond // to notice Stop
			if next < stop {
				wake = min(wake, next)
			}
			if len(unread) > 0 {
				wake = min(wake, unread[0].readDue())
			}
			nap(wake - now)
		}
	}
}

// nap sleeps in the kernel, which wakes within some 60 µs. Go's timers can be a millisecond late,
// and lateness counts as the database's wait.
func nap(d time.Duration) {
	t := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&t, nil) // if a signal cuts it short, the caller naps again
}

// dispatch gives a job to an idle worker, or a new one. Reusing workers saves growing a stack for each request.
func (f *Flow) dispatch(j job) {
	if f.ctx.Err() != nil {
		return
	}
	f.pending.Add(1)
	select {
	case f.jobs <- j:
		return
	default:
	}
	if f.workers.Load() >= f.maxWorkers {
		f.jobs <- j
		return
	}
	f.workers.Add(1)
	go func() {
		for more := true; more; j, more = <-f.jobs {
			f.work(j)
			f.pending.Done()
		}
	}()
}

func (f *Flow) work(j job) {
	b := f.bank
	t := j.transfer
	if j.read {
		b.sendRead(f.ctx, t)
		return
	}
	t.first.late = uint32(min(b.Now()-t.due, time.Hour).Microseconds())
	if t.twice {
		f.pending.Go(func() {
			const spread = 256 // ms: some copies race the first, and some come after its answer
			time.Sleep(time.Duration(t.random%spread) * time.Millisecond)
			b.send(f.ctx, t, t.secondFrom, &t.second)
		})
	}
	b.send(f.ctx, t, t.from, &t.first)
	f.finished.Add(1)
	if b.Watch != nil && t.first.answered() {
		b.Watch(t.from, t.first.ended-t.due)
	}
}

// Behind is roughly how many seconds' worth of transfers are due and not finished, if the rate has not changed.
func (f *Flow) Behind() time.Duration {
	return f.bank.Now() - f.Began - time.Duration(float64(f.finished.Load())/f.rateAt(f.Began)*float64(time.Second))
}

// Stop ends the arrivals, waits for answers for at most patience, and gives the rest up.
func (f *Flow) Stop(patience time.Duration) {
	f.stopAt.Store(int64(f.bank.Now()))
	timer := time.AfterFunc(patience, f.giveUp)
	f.pending.Wait()
	timer.Stop()
	f.giveUp()
	close(f.jobs)
}

// Flows are flows that run side by side, at equal rates.
type Flows []*Flow

// SetRate changes the rate of all together, from now on.
func (all Flows) SetRate(rate float64) {
	for _, f := range all {
		f.mu.Lock()
		f.rates = append(f.rates, rateChange{f.bank.Now(), rate / float64(len(all))})
		f.mu.Unlock()
	}
}

// Backlog is roughly how many transfers are due and not finished.
func (all Flows) Backlog() (sum int64) {
	for _, f := range all {
		undrawn := f.dueBetween(time.Duration(f.next.Load()), f.bank.Now())
		sum += int64(undrawn) + f.drawn.Load() - f.finished.Load()
	}
	return sum
}

// Stop stops all at once.
func (all Flows) Stop(patience time.Duration) {
	var wg sync.WaitGroup
	for _, f := range all {
		wg.Go(func() { f.Stop(patience) })
	}
	wg.Wait()
}

// Sweep has clients in from write to every range of region r, with as few transfers as can,
// spread over a period. It returns the time of the last acknowledgement, or fails if ctx ends
// first. It may run beside a flow and other sweeps.
func (b *Bank) Sweep(ctx context.Context, r, from wan.Region, spread time.Duration) (time.Duration, error) {
	start := b.Now()
	d := newDrawer(b.Workload, uint64(start)<<8|uint64(r))
	written := make([]time.Duration, b.Probes())
	var missed atomic.Int64
	var wg sync.WaitGroup
	for probe := range b.Probes() {
		t := b.newTransfer()
		d.drawProbe(t, r, probe, start+spread*time.Duration(probe)/time.Duration(b.Probes()))
		time.Sleep(t.due - b.Now())
		wg.Go(func() {
			b.send(ctx, t, from, &t.first)
			written[probe] = t.first.ended
			if !t.first.acknowledged() {
				missed.Add(1)
			}
		})
	}
	wg.Wait()
	if n := missed.Load(); n > 0 {
		return 0, fmt.Errorf("%d of the %d writes to the ranges of %v were not acknowledged in %v", n, len(written), r, (b.Now() - start).Round(time.Second))
	}
	return slices.Max(written), nil
}
